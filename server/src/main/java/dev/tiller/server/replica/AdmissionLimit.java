package dev.tiller.server.replica;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the requests in progress. The bound falls while answers are slow, so that an overloaded
 * cluster refuses new requests instead of letting the accepted ones time out. Thread-safe.
 */
final class AdmissionLimit {
  private static final int MIN_LIMIT = 16;
  private static final long SLOW_NANOS = 1_000_000_000;

  private final int maxLimit;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final AtomicInteger limit;

  AdmissionLimit(int maxLimit) {
    this.maxLimit = maxLimit;
    this.limit = new AtomicInteger(maxLimit);
  }

  boolean tryAcquire() {
    if (pendingCount.incrementAndGet() <= limit.get()) {
      return true;
    }
    pendingCount.decrementAndGet();
    return false;
  }

  void releasePermit(long latencyNanos) {
    pendingCount.decrementAndGet();
    int step = latencyNanos < SLOW_NANOS ? 1 : -1;
    limit.updateAndGet(current -> Math.clamp((long) current + step, MIN_LIMIT, maxLimit));
  }

  int getPendingCount() {
    return pendingCount.get();
  }
}
