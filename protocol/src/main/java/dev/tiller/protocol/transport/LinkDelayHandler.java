package dev.tiller.protocol.transport;

import dev.tiller.protocol.tls.Identity;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Applies a {@link LinkFilter}'s delays next to the socket. Each queue holds what was sent or
 * received during one delay, as a long link would.
 */
final class LinkDelayHandler extends ChannelDuplexHandler {
  private record Delayed(long dueNanos, Runnable operation) {}

  private final Direction inbound;
  private final Direction outbound;

  LinkDelayHandler(LinkFilter filter, Identity local, Supplier<Identity> remote) {
    inbound =
        new Direction(
            () -> filter.getDelayNanos(remote.get(), local),
            ChannelHandlerContext::fireChannelReadComplete);
    outbound =
        new Direction(
            () -> filter.getDelayNanos(local, remote.get()), ChannelHandlerContext::flush);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    inbound.delayOperation(context, () -> context.fireChannelRead(bytes));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    inbound.delayOperation(context, () -> context.fireUserEventTriggered(event));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    inbound.delayOperation(context, () -> context.fireExceptionCaught(cause));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    inbound.delayOperation(context, context::fireChannelInactive);
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    outbound.delayOperation(
        context,
        () -> {
          var _ = context.write(bytes, promise);
        });
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    outbound.delayOperation(
        context,
        () -> {
          context.flush();
          var _ = context.close(promise);
        });
  }

  /** The socket is gone, so the handlers behind this one must get their events now. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    inbound.runOperations(_ -> true);
    outbound.runOperations(_ -> true);
  }

  private static final class Direction {
    private final LongSupplier delayNanos;
    private final Consumer<ChannelHandlerContext> endBatch;
    private final Queue<Delayed> queue = new ArrayDeque<>(0);
    private boolean timerScheduled;

    Direction(LongSupplier delayNanos, Consumer<ChannelHandlerContext> endBatch) {
      this.delayNanos = delayNanos;
      this.endBatch = endBatch;
    }

    void delayOperation(ChannelHandlerContext context, Runnable operation) {
      long nanos = delayNanos.getAsLong();
      if (nanos == 0 && queue.isEmpty()) {
        operation.run();
        return;
      }
      queue.add(new Delayed(System.nanoTime() + nanos, operation));
      scheduleTimer(context);
    }

    void runOperations(LongPredicate isDue) {
      while (!queue.isEmpty() && isDue.test(queue.element().dueNanos())) {
        queue.remove().operation().run();
      }
    }

    private void scheduleTimer(ChannelHandlerContext context) {
      if (!timerScheduled && !queue.isEmpty()) {
        timerScheduled = true;
        var _ =
            context
                .channel()
                .eventLoop()
                .schedule(
                    () -> handleTimer(context),
                    queue.element().dueNanos() - System.nanoTime(),
                    TimeUnit.NANOSECONDS);
      }
    }

    private void handleTimer(ChannelHandlerContext context) {
      if (!context.channel().eventLoop().inEventLoop()) {
        // The channel has moved to a data event loop since the timer was scheduled.
        context.channel().eventLoop().execute(() -> handleTimer(context));
        return;
      }
      long nowNanos = System.nanoTime();
      runOperations(dueNanos -> dueNanos - nowNanos <= 0);
      endBatch.accept(context);
      timerScheduled = false;
      scheduleTimer(context);
    }
  }
}
