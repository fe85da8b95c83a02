package dev.tiller.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitLatencyTest {
  private static final long MILLISECOND = 1_000_000;

  private final CommitLatency latency = new CommitLatency();
  private long nowNanos;
  private long sequence;

  /** Returns the estimate after the commit, in milliseconds. */
  private long commitEntry(long idleMillis, long commitMillis) {
    nowNanos += idleMillis * MILLISECOND;
    latency.startSample(++sequence, nowNanos);
    nowNanos += commitMillis * MILLISECOND;
    assertThat(latency.finishSample(sequence, nowNanos)).isFalse();
    assertThat(latency.finishSample(sequence + 1, nowNanos)).isTrue();
    return latency.getLatencyNanos() / MILLISECOND;
  }

  @Test
  void estimateRisesAfterTwoIntervalsAndFallsAtOnce() {
    assertThat(commitEntry(0, 10)).isZero();
    assertThat(commitEntry(0, 10)).isEqualTo(10);
    assertThat(commitEntry(2_000, 140)).isEqualTo(10);
    assertThat(commitEntry(0, 140)).isEqualTo(10);
    assertThat(commitEntry(2_000, 140)).isEqualTo(140);
    assertThat(commitEntry(0, 20)).isEqualTo(20);
  }

  @Test
  void twoSamplesReplaceTheEstimateAfterAGap() {
    commitEntry(0, 10);
    commitEntry(0, 10);

    assertThat(commitEntry(4_000, 140)).isEqualTo(10);
    assertThat(latency.isStale(nowNanos)).isTrue();
    assertThat(commitEntry(0, 150)).isEqualTo(140);
    assertThat(latency.isStale(nowNanos)).isFalse();
  }

  @Test
  void estimateIsAtMost500Milliseconds() {
    commitEntry(0, 900);

    assertThat(commitEntry(0, 900)).isEqualTo(500);
  }
}
