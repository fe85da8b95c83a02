package dev.tiller.protocol.transport;

import dev.tiller.protocol.tls.Identity;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Applies a {@link LinkFilter} between the socket and TLS. Withheld output counts against the
 * connection's limits, and withheld input stops further reads, so both queues are bounded.
 */
final class LinkFilterHandler extends ChannelDuplexHandler {
  private static final int POLL_INTERVAL_MILLIS = 20;

  /** Thousands of workers' connections can be blocked on one thread. */
  private static final int WORKER_POLL_INTERVAL_MILLIS = 200;

  private final LinkFilter filter;
  private final Identity local;
  private final Supplier<Identity> remote;
  private final Queue<Runnable> inbound = new ArrayDeque<>(0);
  private final Queue<Runnable> outbound = new ArrayDeque<>(0);
  private boolean pollScheduled;

  LinkFilterHandler(LinkFilter filter, Identity local, Supplier<Identity> remote) {
    this.filter = filter;
    this.local = local;
    this.remote = remote;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    filterInbound(context, () -> context.fireChannelRead(bytes));
  }

  /** Keeps the channel open when the peer closes, so that the close can be withheld. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      filterInbound(
          context,
          () -> {
            var _ = context.close();
          });
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    filterInbound(context, context::fireChannelInactive);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    filterInbound(context, () -> context.fireExceptionCaught(cause));
  }

  @Override
  public void read(ChannelHandlerContext context) {
    if (inbound.isEmpty()) {
      context.read();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    filterOutbound(
        context,
        () -> {
          var _ = context.write(bytes, promise);
        });
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    filterOutbound(
        context,
        () -> {
          context.flush();
          var _ = context.close(promise);
        });
  }

  /** The socket is gone, so the withheld operations only release their buffers and promises. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    runAll(inbound);
    runAll(outbound);
  }

  private void filterInbound(ChannelHandlerContext context, Runnable event) {
    if (inbound.isEmpty() && !filter.isBlocked(remote.get(), local)) {
      event.run();
      return;
    }
    inbound.add(event);
    context.channel().config().setAutoRead(false);
    schedulePoll(context);
  }

  private void filterOutbound(ChannelHandlerContext context, Runnable operation) {
    if (outbound.isEmpty() && !filter.isBlocked(local, remote.get())) {
      operation.run();
      return;
    }
    outbound.add(operation);
    schedulePoll(context);
  }

  private void schedulePoll(ChannelHandlerContext context) {
    if (!pollScheduled) {
      pollScheduled = true;
      int intervalMillis =
          local instanceof Identity.Worker || remote.get() instanceof Identity.Worker
              ? WORKER_POLL_INTERVAL_MILLIS
              : POLL_INTERVAL_MILLIS;
      var _ =
          context
              .executor()
              .schedule(() -> pollFilter(context), intervalMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void pollFilter(ChannelHandlerContext context) {
    if (!context.channel().eventLoop().inEventLoop()) {
      // The channel has moved to a data event loop since the poll was scheduled.
      context.channel().eventLoop().execute(() -> pollFilter(context));
      return;
    }
    pollScheduled = false;
    if (!outbound.isEmpty() && !filter.isBlocked(local, remote.get())) {
      runAll(outbound);
      context.flush();
    }
    if (!inbound.isEmpty() && !filter.isBlocked(remote.get(), local)) {
      runAll(inbound);
      context.fireChannelReadComplete();
      context.channel().config().setAutoRead(true);
    }
    if (!inbound.isEmpty() || !outbound.isEmpty()) {
      schedulePoll(context);
    }
  }

  private static void runAll(Queue<Runnable> operations) {
    Runnable operation;
    while ((operation = operations.poll()) != null) {
      operation.run();
    }
  }
}
