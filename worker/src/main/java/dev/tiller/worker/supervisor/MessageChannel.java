package dev.tiller.worker.supervisor;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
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
  private final BlockingQueue<MessageLite> outbound =
      new LinkedBlockingQueue<>(MAX_QUEUED_MESSAGES);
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
  public void sendMessage(MessageLite message) {
    if (!outbound.offer(message)) {
      close();
    }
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

  private void writeMessages() {
    try (OutputStream output = Channels.newOutputStream(socket)) {
      while (true) {
        outbound.take().writeDelimitedTo(output);
      }
    } catch (IOException | InterruptedException e) {
      logger.debug("channel writer ended", e);
    }
  }
}
