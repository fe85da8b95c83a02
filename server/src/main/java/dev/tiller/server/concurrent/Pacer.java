package dev.tiller.server.concurrent;

/**
 * A token bucket that lets rare actions pass at once and makes frequent ones batch. It has no
 * timer: under load the next event comes soon, and otherwise the next tick does. Thread-safe.
 */
public final class Pacer {
  private final long intervalNanos;
  private final long burstNanos;
  private long readyNanos;

  public Pacer(long intervalNanos, int burstCount, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.burstNanos = intervalNanos * (burstCount - 1);
    this.readyNanos = nowNanos - burstNanos;
  }

  public synchronized boolean tryAcquire(long nowNanos) {
    long creditNanos = nowNanos - readyNanos;
    if (creditNanos < 0) {
      return false;
    }
    readyNanos = nowNanos - Math.min(creditNanos, burstNanos) + intervalNanos;
    return true;
  }
}
