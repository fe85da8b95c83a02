package dev.tiller.client;

/** A rate limiter that starts full. It has no timer: the caller tries again later. Thread-safe. */
public final class TokenBucket {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final long intervalNanos;
  private final long capacityNanos;

  /** The time at which the bucket would have been empty, had it never been full since. */
  private long emptyNanos;

  /** Holds one second's permits. */
  public TokenBucket(int permitsPerSecond, long nowNanos) {
    this(NANOS_PER_SECOND / permitsPerSecond, permitsPerSecond, nowNanos);
  }

  public TokenBucket(long intervalNanos, int burstCount, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.capacityNanos = intervalNanos * burstCount;
    this.emptyNanos = nowNanos - capacityNanos;
  }

  public synchronized boolean tryAcquire(long nowNanos) {
    long availableNanos = Math.min(nowNanos - emptyNanos, capacityNanos);
    if (availableNanos < intervalNanos) {
      return false;
    }
    emptyNanos = nowNanos - availableNanos + intervalNanos;
    return true;
  }
}
