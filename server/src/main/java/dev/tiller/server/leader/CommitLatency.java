package dev.tiller.server.leader;

import dev.tiller.server.config.Timeouts;

/**
 * Estimates the part of a commit's duration that does not depend on its size: the round trip and
 * the disks' syncs. The samples are entries that no large command precedes in flight.
 */
final class CommitLatency {
  /** The estimate is the minimum of the last two intervals that have a sample. */
  private static final long INTERVAL_NANOS = 2_000_000_000L;

  /** Bounds the effect of an overestimate, which admits too many large commands. */
  private static final long MAX_LATENCY_NANOS = Timeouts.STALL_NANOS / 4;

  private static final long NO_SEQUENCE = Long.MAX_VALUE;

  private long sampleSequence = NO_SEQUENCE;
  private long sampleProposedNanos;
  private boolean hasSample;
  private long intervalStartNanos;
  private long intervalEndNanos;
  private long currentMinimumNanos;
  private long previousMinimumNanos;

  /** Measures the entry {@code sequence}, unless an earlier one is being measured. */
  void startSample(long sequence, long nowNanos) {
    if (sampleSequence == NO_SEQUENCE) {
      sampleSequence = sequence;
      sampleProposedNanos = nowNanos;
    }
  }

  /** Returns whether the measured entry precedes {@code oldestSequence}, and is now recorded. */
  boolean finishSample(long oldestSequence, long nowNanos) {
    if (sampleSequence >= oldestSequence) {
      return false;
    }
    sampleSequence = NO_SEQUENCE;
    long durationNanos = Math.min(MAX_LATENCY_NANOS, nowNanos - sampleProposedNanos);
    if (isStale(nowNanos)) {
      previousMinimumNanos = currentMinimumNanos;
      currentMinimumNanos = durationNanos;
      // After a gap the previous interval is outdated, so the next sample replaces it.
      boolean followsGap = !hasSample || nowNanos - intervalStartNanos >= 2 * INTERVAL_NANOS;
      intervalStartNanos = nowNanos;
      intervalEndNanos = followsGap ? nowNanos : nowNanos + INTERVAL_NANOS;
      hasSample = true;
    } else {
      currentMinimumNanos = Math.min(currentMinimumNanos, durationNanos);
    }
    return true;
  }

  /** Returns whether the next sample starts a new interval. */
  boolean isStale(long nowNanos) {
    return !hasSample || nowNanos - intervalEndNanos >= 0;
  }

  /** Returns 0 until two intervals have a sample, so that one slow commit never sets the value. */
  long getLatencyNanos() {
    return Math.min(previousMinimumNanos, currentMinimumNanos);
  }
}
