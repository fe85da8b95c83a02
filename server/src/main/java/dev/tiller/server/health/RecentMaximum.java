package dev.tiller.server.health;

/** The longest of the recent durations. It halves in each {@code halfLifeNanos}. */
final class RecentMaximum {
  private final long limitNanos;
  private final long halfLifeNanos;
  private double maximumNanos;
  private long updatedNanos;

  /** A longer sample than {@code limitNanos} is an outage, and counts as that limit. */
  RecentMaximum(long limitNanos, long halfLifeNanos, long nowNanos) {
    this.halfLifeNanos = halfLifeNanos;
    this.limitNanos = limitNanos;
    updatedNanos = nowNanos;
  }

  /** Returns the maximum, which includes {@code sampleNanos}. */
  long addSample(long sampleNanos, long nowNanos) {
    double halfLifeCount = (double) (nowNanos - updatedNanos) / halfLifeNanos;
    updatedNanos = nowNanos;
    maximumNanos =
        Math.max(
            maximumNanos * StrictMath.pow(0.5, halfLifeCount),
            (double) Math.min(sampleNanos, limitNanos));
    return (long) maximumNanos;
  }
}
