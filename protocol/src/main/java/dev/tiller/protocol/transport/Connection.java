package dev.tiller.protocol.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.tiller.protocol.tls.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * An authenticated, ordered stream of frames. Public methods never block, and are thread-safe
 * unless they name a thread.
 *
 * <p>Senders append to a queue, and only the first append since the last drain wakes the event
 * loop. Everything that accumulates until it runs shares one TLS record and one system call.
 */
public final class Connection {
  static final int LENGTH_BYTES = Integer.BYTES;

  private static final Logger logger = LoggerFactory.getLogger(Connection.class);
  private static final int MAX_QUEUED_MESSAGES = 1 << 18;

  /** Bounds the time for which one connection's output occupies a shared event loop. */
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** That of Ethernet. With larger segments, the estimated share of losses is too low. */
  private static final int SEGMENT_BYTES = 1448;

  /** Of {@code enum tcp_ca_state} in linux/tcp.h. Only {@code TCP_CA_Loss} is greater. */
  private static final int TCP_CA_RECOVERY = 3;

  /** Longer than Linux usually delays an acknowledgement, which is 40 ms. */
  private static final int STALL_MILLIS = 60;

  private record TrackedMessage(MessageLite message, Runnable onWritten) {}

  private final Channel channel;
  private final Identity peer;
  private final @Nullable X509Certificate peerCertificate;
  private final Limits limits;
  private final Queue<Object> messages = new ConcurrentLinkedQueue<>();
  private final AtomicInteger messageCount = new AtomicInteger();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private volatile boolean open = true;

  // Confined to the event loop.
  private int unwrittenBytes;
  private long writeCount;
  private long writtenBytes;
  private boolean isClosePrioritized;

  // Confined to the event loop. Null before the connection is accepted and after it is closed.
  private @Nullable ConnectionHandler handler;

  Connection(
      Channel channel, Identity peer, @Nullable X509Certificate peerCertificate, Limits limits) {
    this.channel = channel;
    this.peer = peer;
    this.peerCertificate = peerCertificate;
    this.limits = limits;
  }

  public Identity getPeer() {
    return peer;
  }

  /** Returns null if the peer is anonymous. */
  public @Nullable X509Certificate getPeerCertificate() {
    return peerCertificate;
  }

  public boolean isOpen() {
    return open;
  }

  /**
   * Queues {@code message}, which is serialized later on the event loop.
   *
   * @return false if the connection is closed; true does not imply delivery
   */
  public boolean sendMessage(MessageLite message) {
    return enqueueMessage(message);
  }

  /**
   * Like {@link #sendMessage(MessageLite)}. The caller must not modify {@code frame} afterwards.
   */
  public boolean sendMessage(byte[] frame) {
    return enqueueMessage(frame);
  }

  /**
   * Like {@link #sendMessage(MessageLite)}. Runs {@code onWritten} on the event loop once the
   * socket has taken the message, unless the connection closes first.
   */
  public boolean sendMessage(MessageLite message, Runnable onWritten) {
    return enqueueMessage(new TrackedMessage(message, onWritten));
  }

  /** Reads the kernel's {@code TCP_INFO}. Call it on the connection's event loop. */
  public LinkStatistics readStatistics() {
    if (!channel.isActive() || !(channel instanceof EpollSocketChannel socket)) {
      return LinkStatistics.NONE;
    }
    try {
      EpollTcpInfo info = socket.tcpInfo();
      boolean isStalled =
          info.unacked() > 0
              && (info.caState() >= TCP_CA_RECOVERY
                  || Math.min(info.lastAckRecv(), info.lastDataSent()) > STALL_MILLIS);
      return new LinkStatistics(
          writeCount + writtenBytes / SEGMENT_BYTES, info.totalRetrans(), isStalled);
    } catch (ChannelException e) {
      logger.debug("cannot read TCP_INFO of {}: {}", this, e.toString());
      return LinkStatistics.NONE;
    }
  }

  /**
   * Makes the kernel close this connection before the others if this process is killed. Call it on
   * the connection's event loop, and again later: the first calls in a process have no effect.
   */
  public void prioritizeClose() {
    if (isClosePrioritized
        || !channel.isActive()
        || !(channel instanceof EpollSocketChannel socket)) {
      return;
    }
    HighDescriptors descriptors = HighDescriptors.findInstance();
    if (descriptors != null) {
      isClosePrioritized = true;
      int duplicate = descriptors.duplicateDescriptor(socket.fd().intValue());
      var _ = channel.closeFuture().addListener(_ -> descriptors.closeDuplicate(duplicate));
    }
  }

  /** Writes the queued output that the socket accepts without waiting, and then closes. */
  public void close() {
    open = false;
    execute(() -> {
      while (!messages.isEmpty()) {
        writeBatch();
      }
      abortConnection(null);
    });
  }

  /** Closes without writing the queued output, and logs {@code reason}. */
  public void closeOnLimit(String reason) {
    open = false;
    execute(() -> failConnection(new IOException(reason)));
  }

  @Override
  public String toString() {
    return "%s at %s".formatted(peer, channel.remoteAddress());
  }

  /** Returns false if {@code factory} refused the connection. */
  boolean start(ConnectionHandler.Factory factory) {
    handler = factory.createHandler(this);
    return handler != null;
  }

  void deliverFrame(ByteBuffer frame) throws IOException {
    if (open && handler != null) {
      handler.onFrame(frame);
    }
  }

  /** Logs the limit or the handler's error for which this end closes, and closes at once. */
  void failConnection(Throwable cause) {
    if (handler != null) {
      // Anyone can connect anonymously, and must not be able to fill the log.
      logger
          .atLevel(peerCertificate == null ? Level.DEBUG : Level.WARN)
          .addKeyValue("peer", this)
          .addKeyValue("reason", cause.toString())
          .log("closing a connection");
    }
    abortConnection(cause);
  }

  /** Closes at once. Called on the event loop, any number of times. */
  void abortConnection(@Nullable Throwable cause) {
    open = false;
    messages.clear();
    ConnectionHandler closedHandler = handler;
    handler = null;
    var _ = channel.close();
    if (closedHandler != null) {
      closedHandler.onClosed(cause);
    }
  }

  private boolean enqueueMessage(Object message) {
    if (!open) {
      return false;
    }
    if (messageCount.incrementAndGet() > MAX_QUEUED_MESSAGES) {
      closeOnLimit("more than %d queued messages".formatted(MAX_QUEUED_MESSAGES));
      return false;
    }
    messages.add(message);
    scheduleDrain();
    return true;
  }

  private void scheduleDrain() {
    if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
      execute(this::drainMessages);
    }
  }

  private void drainMessages() {
    drainScheduled.set(false);
    writeBatch();
    if (!messages.isEmpty()) {
      scheduleDrain();
    }
  }

  private void writeBatch() {
    if (messages.isEmpty()) {
      return;
    }
    ByteBuf batch = channel.alloc().directBuffer();
    try {
      List<Runnable> writeCallbacks = new ArrayList<>(0);
      Object message;
      while (batch.readableBytes() < MAX_BATCH_BYTES && (message = messages.poll()) != null) {
        messageCount.decrementAndGet();
        if (message instanceof TrackedMessage tracked) {
          writeCallbacks.add(tracked.onWritten());
          message = tracked.message();
        }
        appendFrame(batch, message);
      }
      int batchBytes = batch.readableBytes();
      unwrittenBytes += batchBytes;
      writeCount++;
      writtenBytes += batchBytes;
      if (unwrittenBytes > limits.maxQueuedBytes()) {
        throw new IOException("unwritten output exceeds maxQueuedBytes=" + limits.maxQueuedBytes());
      }
      var _ =
          channel
              .writeAndFlush(batch.retain())
              .addListener(write -> {
                unwrittenBytes -= batchBytes;
                if (write.isSuccess()) {
                  writeCallbacks.forEach(Runnable::run);
                } else {
                  abortConnection(write.cause());
                }
              });
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      failConnection(e);
    } finally {
      batch.release();
    }
  }

  private void appendFrame(ByteBuf batch, Object message) throws IOException {
    int size =
        message instanceof MessageLite protobuf
            ? protobuf.getSerializedSize()
            : ((byte[]) message).length;
    if (size > limits.maxFrameBytes()) {
      throw new IOException(
          "outbound frame of %d bytes exceeds maxFrameBytes=%d"
              .formatted(size, limits.maxFrameBytes()));
    }
    batch.ensureWritable(LENGTH_BYTES + size).writeInt(size);
    if (message instanceof MessageLite protobuf) {
      var output = CodedOutputStream.newInstance(batch.nioBuffer(batch.writerIndex(), size));
      protobuf.writeTo(output);
      output.flush();
      batch.writerIndex(batch.writerIndex() + size);
    } else {
      batch.writeBytes((byte[]) message);
    }
  }

  private void execute(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      // The transport has shut down, which closed the channel.
      open = false;
    }
  }
}
