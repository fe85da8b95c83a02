package dev.tiller.server.leader;

import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.controller.queue.StepListener;
import dev.tiller.server.context.ServerEnvironment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the leader's steps, and logs the slow ones. */
final class StepTimer implements StepListener {
  private static final Logger LOG = LoggerFactory.getLogger(StepTimer.class);

  /** Ten times the bound of a step. A pause of the whole process also makes a step this slow. */
  private static final long SLOW_STEP_NANOS = 10_000_000;

  private static final long LOG_INTERVAL_NANOS = 1_000_000_000;

  private final ServerEnvironment environment;
  private long startNanos;
  private long totalNanos;
  private long loggedNanos;
  private long loggedDurationNanos;
  private int unloggedCount;

  StepTimer(ServerEnvironment environment) {
    this.environment = environment;
  }

  @Override
  public void onStepStarted() {
    startNanos = environment.readNanos();
  }

  /** Within a second of a logged step, only one that takes twice as long is logged too. */
  @Override
  public void onStepEnded(StepKind kind, String subject) {
    long nowNanos = environment.readNanos();
    long durationNanos = nowNanos - startNanos;
    totalNanos += durationNanos;
    environment.recordStep(kind, durationNanos);
    if (durationNanos < SLOW_STEP_NANOS) {
      return;
    }
    if (durationNanos < 2 * loggedDurationNanos && nowNanos - loggedNanos < LOG_INTERVAL_NANOS) {
      unloggedCount++;
      return;
    }
    LOG.warn(
        "a slow step held the leader: kind={} subject={} durationMillis={} unloggedSlowStepCount={}",
        kind,
        subject,
        durationNanos / 1_000_000,
        unloggedCount);
    loggedNanos = nowNanos;
    loggedDurationNanos = durationNanos;
    unloggedCount = 0;
  }

  @Override
  public long getTotalStepNanos() {
    return totalNanos;
  }
}
