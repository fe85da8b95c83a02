package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.worker.driver.EventLoop;
import org.junit.jupiter.api.Test;

class StartLeaseTimingTest implements EventLoop {
  private static final long START_LEASE_NANOS = MILLISECONDS.toNanos(3_500);

  private long nowNanos;

  @Test
  void grantMustLeaveHeadroomBesideTheKillMargin() {
    var timing = new StartLeaseTiming(this, true);

    assertThat(mayStart(timing, 2_350, 1)).isTrue();
    assertThat(mayStart(timing, 2_351, 1)).isFalse();
    assertThat(mayStart(timing, 1_900, 100)).isTrue();
    assertThat(mayStart(timing, 1_901, 100)).isFalse();
  }

  @Test
  void coldSupervisorStartsOnlyConfirmedTasks() {
    var timing = new StartLeaseTiming(this, false);
    assertThat(mayStart(timing, 0, 1)).isFalse();

    timing.recordStart(nowNanos);
    assertThat(mayStart(timing, 0, 1)).isTrue();
  }

  @Test
  void slowStartMakesTasksWaitForTwentySeconds() {
    var timing = new StartLeaseTiming(this, true);
    timing.recordStart(nowNanos - MILLISECONDS.toNanos(301));

    nowNanos += SECONDS.toNanos(20) - 1;
    assertThat(mayStart(timing, 0, 1)).isFalse();
    nowNanos++;
    assertThat(mayStart(timing, 0, 1)).isTrue();
  }

  @Test
  void secondLateGrantInARowMakesTasksWait() {
    var timing = new StartLeaseTiming(this, true);
    timing.recordGrant(MILLISECONDS.toNanos(500), SECONDS.toNanos(2));
    assertThat(mayStart(timing, 0, 1)).isTrue();

    timing.recordGrant(MILLISECONDS.toNanos(500), SECONDS.toNanos(2));
    assertThat(mayStart(timing, 0, 1)).isFalse();
  }

  @Test
  void gapBetweenGrantsThatOutlastsAStartLeaseMakesTasksWait() {
    var timing = new StartLeaseTiming(this, true);
    timing.recordGrant(0, MILLISECONDS.toNanos(3_250));

    assertThat(mayStart(timing, 0, 1)).isFalse();
  }

  private static boolean mayStart(StartLeaseTiming timing, long leaseAgeMillis, int taskCount) {
    return timing.mayStartUnconfirmed(
        MILLISECONDS.toNanos(leaseAgeMillis), START_LEASE_NANOS, taskCount);
  }

  @Override
  public long readNanos() {
    return nowNanos;
  }

  @Override
  public long readRawNanos() {
    return nowNanos;
  }

  @Override
  public Timer scheduleAction(long delayNanos, Runnable action) {
    throw new UnsupportedOperationException("StartLeaseTiming sets no timer");
  }
}
