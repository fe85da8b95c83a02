package dev.tiller.server.health;

import dev.tiller.server.config.Timeouts;

/** The longest of the recent durations. It halves in each {@link Timeouts#HALF_LIFE_NANOS}. */
final class RecentMaximum {
  private final long limitNanos;
  private double maximumNanos;
  private long updatedNanos;

  /** A longer sample than {@code limitNanos} is an outage, and counts as that limit. */
  RecentMaximum(long limitNanos, long nowNanos) {
    this.limitNanos = limitNanos;
    updatedNanos = nowNanos;
  }

  /** Returns the maximum, which includes {@code sampleNanos}. */
  long addSample(long sampleNanos, long nowNanos) {
    double halfLifeCount = (double) (nowNanos - updatedNanos) / Timeouts.HALF_LIFE_NANOS;
    updatedNanos = nowNanos;
    maximumNanos =
        Math.max(
            maximumNanos * StrictMath.pow(0.5, halfLifeCount),
            (double) Math.min(sampleNanos, limitNanos));
    return (long) maximumNanos;
  }
}
