package dev.tiller.server.jvm;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Schedules periodic tasks. An executor alone would end one silently at its first exception. */
public final class PeriodicTasks {
  private PeriodicTasks() {}

  /** Passes every failure of {@code task} to {@code failureHandler}, and keeps running the task. */
  public static void scheduleTask(
      ScheduledExecutorService executor,
      Runnable task,
      Duration interval,
      Consumer<Throwable> failureHandler) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
          }
        };
    long nanos = interval.toNanos();
    var _ = executor.scheduleWithFixedDelay(guardedTask, nanos, nanos, TimeUnit.NANOSECONDS);
  }
}
