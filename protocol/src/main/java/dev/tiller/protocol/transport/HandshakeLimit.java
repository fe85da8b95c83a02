package dev.tiller.protocol.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A handler of one server channel that limits its pending sockets: those that it has accepted, and
 * that {@link #releaseSocket} has not passed to another limit. At the limit, a new socket displaces
 * one whose client has stalled. If none has, new sockets wait in the kernel's queue, so clients
 * that wait for a busy server never displace each other. Thread-safe. See
 * journal/bug-N810-unfinished-handshakes.md.
 */
public final class HandshakeLimit extends ChannelInboundHandlerAdapter {
  /** A client sends its first message without waiting for the server. */
  private static final int FIRST_MESSAGE_TIMEOUT_MILLIS = 250;

  /** From the server's first answer. It covers a round trip, a retransmission and a slow client. */
  private static final int COMPLETION_TIMEOUT_MILLIS = 3_000;

  private static final int MIN_DEFAULT_COUNT = 16;
  private static final int MAX_DEFAULT_COUNT = 2048;
  private static final int FILES_PER_PENDING_SOCKET = 32;

  private final Channel serverChannel;
  private final int maxCount;
  private final Executor tlsExecutor;
  private final Set<PendingSocket> activeSockets = new HashSet<>();
  private final SequencedSet<PendingSocket> stalledSockets = new LinkedHashSet<>();

  /**
   * @param tlsExecutor the first-in first-out executor of the sockets' delegated TLS tasks, or a
   *     direct one if their event loops run those
   */
  public HandshakeLimit(Channel serverChannel, int maxCount, Executor tlsExecutor) {
    this.serverChannel = serverChannel;
    this.maxCount = maxCount;
    this.tlsExecutor = tlsExecutor;
  }

  /** Returns the {@code maxCount} of one port, from the process's limit of open files. */
  public static int getDefaultMaxCount() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return Math.clamp(
        system.getMaxFileDescriptorCount() / FILES_PER_PENDING_SOCKET,
        MIN_DEFAULT_COUNT,
        MAX_DEFAULT_COUNT);
  }

  /** Stops counting {@code socket}, if it is pending. Only on its event loop. */
  public static void releaseSocket(Channel socket) {
    PendingSocket pending = socket.pipeline().get(PendingSocket.class);
    if (pending != null) {
      socket.pipeline().remove(pending);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var pending = new PendingSocket();
    addSocket(pending);
    ((Channel) message).pipeline().addFirst(pending);
    context.fireChannelRead(message);
  }

  private synchronized void addSocket(PendingSocket socket) {
    activeSockets.add(socket);
    while (activeSockets.size() + stalledSockets.size() > maxCount && !stalledSockets.isEmpty()) {
      stalledSockets.removeFirst().closeSocket();
    }
    updateAccepting();
  }

  private synchronized void removeSocket(PendingSocket socket) {
    activeSockets.remove(socket);
    stalledSockets.remove(socket);
    updateAccepting();
  }

  private synchronized void setStalled(PendingSocket socket, boolean isStalled) {
    if ((isStalled ? activeSockets : stalledSockets).remove(socket)) {
      (isStalled ? stalledSockets : activeSockets).add(socket);
      updateAccepting();
    }
  }

  private void updateAccepting() {
    if (serverChannel.isOpen()) {
      serverChannel.config().setAutoRead(activeSockets.size() < maxCount);
    }
  }

  /** The first handler of a socket. Except for {@link #closeSocket}, confined to its event loop. */
  private final class PendingSocket extends ChannelOutboundHandlerAdapter {
    private volatile @Nullable ChannelHandlerContext socketContext;
    private @Nullable Future<?> timer;
    private boolean isAnswered;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      socketContext = context;
      startTimer(context, FIRST_MESSAGE_TIMEOUT_MILLIS);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      // SslHandler also writes empty buffers, when it has nothing to answer.
      if (!isAnswered && message instanceof ByteBuf data && data.isReadable()) {
        isAnswered = true;
        setStalled(this, false);
        startTimer(context, COMPLETION_TIMEOUT_MILLIS);
      }
      var _ = context.write(message, promise);
    }

    /** Netty also removes the handlers of a closed socket. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      cancelTimer();
      removeSocket(this);
    }

    /** Sends no TLS alert, for which a client could make the socket wait. */
    void closeSocket() {
      ChannelHandlerContext context = socketContext;
      if (context != null) {
        var _ = context.close();
      }
    }

    /**
     * The server's own delay must not count. So the timeout takes effect only after the event loop
     * has polled the socket again, and {@code tlsExecutor} has reached what the client had sent.
     */
    private void startTimer(ChannelHandlerContext context, int timeoutMillis) {
      cancelTimer();
      boolean wasAnswered = isAnswered;
      Runnable expiry =
          () -> {
            if (isAnswered == wasAnswered) {
              setStalled(this, true);
            }
          };
      Runnable barrier = () -> tlsExecutor.execute(() -> context.executor().execute(expiry));
      scheduleTask(context, () -> scheduleTask(context, barrier, 1), timeoutMillis);
    }

    private void scheduleTask(ChannelHandlerContext context, Runnable task, int delayMillis) {
      timer = context.executor().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel(false);
      }
    }
  }
}
