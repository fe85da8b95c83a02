package dev.tiller.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StandbyDelayTest {
  private final StandbyDelay delay = new StandbyDelay();
  private long nowNanos;

  @Test
  void delayFollowsASlowClusterAndReturnsAfterwards() {
    assertThat(runWindows(50, 150, 150, 150)).isBetween(130L, 230L);
    assertThat(runWindows(50, 5_000, 5_000, 5_000)).isEqualTo(400);
    assertThat(runWindows(50, 10, 10, 10)).isEqualTo(40);
  }

  @Test
  void slowPrimariesDoNotLengthenTheDelayWhileOneIsFast() {
    assertThat(runWindows(50, 5_000, 5_000, 10)).isEqualTo(40);
  }

  @Test
  void fewSlowStartsDoNotLengthenTheDelay() {
    assertThat(runWindows(10, 150, 150, 150)).isEqualTo(40);
  }

  /** Returns the delay in ms, after each primary's starts have taken its latency for 10 s. */
  private long runWindows(int startCount, long... latenciesMillis) {
    for (int window = 0; window < 40; window++) {
      long delayNanos = delay.updateDelay(nowNanos);
      for (int primaryId = 0; primaryId < latenciesMillis.length; primaryId++) {
        for (int start = 0; start < startCount; start++) {
          delay.recordStart(
              primaryId, MILLISECONDS.toNanos(latenciesMillis[primaryId]) > delayNanos);
        }
      }
      nowNanos += StandbyDelay.WINDOW_NANOS;
    }
    return delay.updateDelay(nowNanos) / 1_000_000;
  }
}
