package dev.tiller.worker.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.HealthCheck;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.EventLoop.Timer;
import dev.tiller.worker.driver.TaskRuntime.TaskProcess;
import org.jspecify.annotations.Nullable;

/** Derives one task's health from its health check, if it has one, and from min_healthy_ms. */
final class HealthMonitor {
  interface Listener {
    void onHealthChanged(boolean healthy, String detail);

    void onFailureThresholdReached(String detail);

    /** Replaces both calls for a failed check, once the controller decides on the task's stop. */
    void onCheckFailed(CheckFailure failure, String detail);
  }

  /** Bounds the check interval until the first pass, so that a rollout notices a quick start. */
  private static final long STARTUP_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final TaskLaunch launch;
  private final TaskProcess process;
  private final Listener listener;
  private final boolean isRestart;
  private final long startNanos;
  private @Nullable Timer checkTimer;
  private @Nullable Timer minHealthyTimer;
  private boolean passing;
  private boolean passedOnce;
  private boolean hasBeenHealthy;
  private boolean closed;
  private int failureCount;
  private long lastCountedFailureNanos;

  /** After a restart in place, no replacement could follow a stop for failed checks. */
  HealthMonitor(
      EventLoop loop,
      TaskLaunch launch,
      TaskProcess process,
      Listener listener,
      boolean isRestart) {
    this.isRestart = isRestart;
    this.loop = loop;
    this.launch = launch;
    this.process = process;
    this.listener = listener;
    this.startNanos = loop.readNanos();
    this.lastCountedFailureNanos = startNanos;
    if (launch.getTemplate().hasHealthCheck()) {
      scheduleCheck();
    } else {
      recordPass();
    }
  }

  static boolean isHealthyAtStart(TaskLaunch launch) {
    return launch.getMinHealthyMs() == 0 && !launch.getTemplate().hasHealthCheck();
  }

  void close() {
    closed = true;
    if (checkTimer != null) {
      checkTimer.cancel();
    }
    cancelMinHealthyTimer();
  }

  private void scheduleCheck() {
    long intervalNanos =
        MILLISECONDS.toNanos(launch.getTemplate().getHealthCheck().getIntervalMs());
    checkTimer =
        loop.scheduleAction(
            passedOnce ? intervalNanos : Math.min(intervalNanos, STARTUP_INTERVAL_NANOS),
            () -> process.checkHealth(this::recordResult));
  }

  private void recordResult(boolean passed, String detail) {
    if (closed) {
      return;
    }
    if (passed) {
      recordPass();
    } else {
      recordFailure(detail);
    }
    if (!closed) {
      scheduleCheck();
    }
  }

  private void recordPass() {
    failureCount = 0;
    passedOnce = true;
    if (!passing) {
      passing = true;
      minHealthyTimer =
          loop.scheduleAction(
              hasBeenHealthy ? 0 : MILLISECONDS.toNanos(launch.getMinHealthyMs()),
              this::reportHealthy);
    }
  }

  private void reportHealthy() {
    hasBeenHealthy = true;
    listener.onHealthChanged(true, "");
  }

  private void recordFailure(String detail) {
    HealthCheck check = launch.getTemplate().getHealthCheck();
    long nowNanos = loop.readNanos();
    // The extra checks before the first pass must not reach failure_threshold sooner.
    if (!passedOnce
        && (nowNanos - startNanos < MILLISECONDS.toNanos(check.getStartPeriodMs())
            || nowNanos - lastCountedFailureNanos < MILLISECONDS.toNanos(check.getIntervalMs()))) {
      return;
    }
    lastCountedFailureNanos = nowNanos;
    passing = false;
    cancelMinHealthyTimer();
    boolean isAtThreshold = ++failureCount >= check.getFailureThreshold();
    String summary = "health check failed %s times in a row: %s".formatted(failureCount, detail);
    // A task that has never been healthy serves nothing, so its stop needs no budget.
    if ((hasBeenHealthy || isRestart) && launch.getReportsCheckFailures()) {
      listener.onCheckFailed(
          isAtThreshold ? CheckFailure.AT_THRESHOLD : CheckFailure.BELOW_THRESHOLD, summary);
    } else if (isAtThreshold) {
      listener.onFailureThresholdReached(summary);
    } else {
      listener.onHealthChanged(false, detail);
    }
  }

  private void cancelMinHealthyTimer() {
    if (minHealthyTimer != null) {
      minHealthyTimer.cancel();
    }
  }
}
