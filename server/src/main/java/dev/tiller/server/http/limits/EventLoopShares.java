package dev.tiller.server.http.limits;

import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.server.admission.ShareContext;
import java.util.concurrent.Executor;

/**
 * Shares the time of one event loop among flows. The loop polls its sockets after each slice of
 * work, so a request waits for a slice, and not for every request that arrived before it. Confined
 * to that loop.
 */
public final class EventLoopShares {
  static final long SLICE_NANOS = 500_000;

  /** An estimate of what a task causes outside its run: decoding, encryption and system calls. */
  static final long TASK_OVERHEAD_NANOS = 20_000;

  /** Bounds the charge for a task during which the process was paused. */
  private static final long MAX_DEBT_NANOS = 5_000_000;

  private record QueuedTask(Runnable task, long queuedNanos) {}

  private final ShareContext context;
  private final Executor afterPoll;
  private final FairQueue<QueuedTask> queue;
  private long remainingNanos = SLICE_NANOS;
  private boolean running;

  /** {@code afterPoll} runs a task on the loop, once that has polled its sockets again. */
  public EventLoopShares(ShareContext context, Executor afterPoll) {
    this.context = context;
    this.afterPoll = afterPoll;
    this.queue = new FairQueue<>(context.weights(), MAX_DEBT_NANOS);
  }

  /** The tasks of one flow keep their order, except that a nested one runs at once. */
  public void executeTask(Flow flow, Runnable task) {
    if (running) {
      task.run();
    } else if (remainingNanos > 0) {
      runTask(flow, task, context.clock().getAsLong());
    } else {
      queue.addItem(flow, flow, new QueuedTask(task, context.clock().getAsLong()));
    }
  }

  private void runSlice() {
    remainingNanos = SLICE_NANOS;
    while (remainingNanos > 0) {
      var entry = queue.pollEntry();
      if (entry == null) {
        return;
      }
      runTask(entry.getFlow(), entry.getItem().task(), entry.getItem().queuedNanos());
    }
  }

  private void runTask(Flow flow, Runnable task, long queuedNanos) {
    long startNanos = context.clock().getAsLong();
    running = true;
    try {
      task.run();
    } finally {
      running = false;
      long costNanos = context.clock().getAsLong() - startNanos + TASK_OVERHEAD_NANOS;
      var meter = context.meters().getMeter(ShareMeters.Resource.EVENT_LOOPS, flow);
      meter.recordWait(startNanos - queuedNanos);
      meter.usedNanos.add(costNanos);
      if (!queue.isEmpty()) {
        queue.chargeFlow(flow, costNanos);
      }
      remainingNanos -= costNanos;
      if (remainingNanos <= 0) {
        afterPoll.execute(this::runSlice);
      }
    }
  }
}
