package dev.tiller.server.concurrent;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A task that is queued at most once. It runs after whatever is already queued on its executor,
 * which batches work under load and adds no delay otherwise.
 */
public final class CoalescedTask {
  private final Executor executor;
  private final Runnable wrappedTask;
  private final AtomicBoolean scheduled = new AtomicBoolean();

  public CoalescedTask(Executor executor, Runnable task) {
    this.executor = executor;
    this.wrappedTask =
        () -> {
          scheduled.set(false);
          task.run();
        };
  }

  public void scheduleRun() {
    if (!scheduled.getAndSet(true)) {
      executor.execute(wrappedTask);
    }
  }
}
