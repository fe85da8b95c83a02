package dev.tiller.worker.supervisor;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.tiller.worker.wire.SupervisorRequest;
import dev.tiller.worker.wire.UpdateFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of the connection between an agent and its supervisor. Thread-safe. */
public final class MessageChannel<I> implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(MessageChannel.class);
  private static final int MAX_QUEUED_MESSAGES = 100_000;

  private final SocketChannel socket;
  private final Parser<I> parser;
  private final InputStream input;
  private final Deque<MessageLite> outbound = new ArrayDeque<>();
  private final SequencedMap<Long, UpdateFiles> pendingUpdates = new LinkedHashMap<>();
  private final Thread writer;

  public MessageChannel(SocketChannel socket, Parser<I> parser) {
    this.socket = socket;
    this.parser = parser;
    this.input = new BufferedInputStream(Channels.newInputStream(socket));
    this.writer = Thread.ofPlatform().daemon().name("channel-writer").start(this::writeMessages);
  }

  /**
   * Never blocks, so that a paused peer cannot stall the caller. A full queue closes the channel.
   */
  public synchronized void sendMessage(MessageLite message) {
    if (outbound.size() < MAX_QUEUED_MESSAGES) {
      outbound.add(message);
      notifyAll();
    } else {
      close();
    }
  }

  /** Sends {@code message} ahead of the last queued messages, while they pass the predicate. */
  public synchronized void sendAhead(MessageLite message, Predicate<MessageLite> mayOvertake) {
    Deque<MessageLite> overtaken = new ArrayDeque<>();
    while (!outbound.isEmpty() && mayOvertake.test(outbound.getLast())) {
      overtaken.addFirst(outbound.removeLast());
    }
    sendMessage(message);
    outbound.addAll(overtaken);
  }

  /**
   * Sends {@code update} once no other message waits, so that no volume of files delays a lease
   * extension. It supersedes the unsent content of the same files.
   */
  public synchronized void sendUpdate(UpdateFiles update) {
    pendingUpdates.merge(update.getTaskId(), update, PendingFiles::mergeUpdates);
    notifyAll();
  }

  /** Blocks, and returns null once either end has closed. */
  public @Nullable I receiveMessage() {
    try {
      return parser.parseDelimitedFrom(input);
    } catch (IOException e) {
      logger.debug("cannot read from the channel", e);
      return null;
    }
  }

  @Override
  public void close() {
    writer.interrupt();
    try {
      socket.close();
    } catch (IOException e) {
      logger.debug("cannot close the channel", e);
    }
  }

  private synchronized MessageLite takeMessage() throws InterruptedException {
    while (outbound.isEmpty() && pendingUpdates.isEmpty()) {
      wait();
    }
    return outbound.isEmpty()
        ? SupervisorRequest.newBuilder()
            .setUpdateFiles(pendingUpdates.pollFirstEntry().getValue())
            .build()
        : outbound.remove();
  }

  private void writeMessages() {
    try (OutputStream output = Channels.newOutputStream(socket)) {
      while (true) {
        takeMessage().writeDelimitedTo(output);
      }
    } catch (IOException | InterruptedException e) {
      logger.debug("channel writer ended", e);
    }
  }
}
