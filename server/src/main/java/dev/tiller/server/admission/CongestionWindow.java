package dev.tiller.server.admission;

import dev.tiller.server.config.Timeouts;

/**
 * Limits the bytes of large commands in flight to what the cluster commits quickly. Heartbeats and
 * renewals wait behind those bytes, on the link to the leader and on the leader's own.
 */
final class CongestionWindow {
  private static final long MIN_LIMIT_BYTES = 256 << 10;
  private static final long MAX_LIMIT_BYTES = 8 << 20;

  private long limitBytes = MIN_LIMIT_BYTES;
  private long inFlightBytes;

  /** An empty window admits a command of any size. */
  boolean tryAcquire(int byteCount) {
    if (inFlightBytes > 0 && inFlightBytes + byteCount > limitBytes) {
      return false;
    }
    inFlightBytes += byteCount;
    return true;
  }

  void release(int byteCount, long latencyNanos) {
    inFlightBytes -= byteCount;
    long adjustedBytes =
        latencyNanos < Timeouts.RESEND_NANOS ? limitBytes + byteCount : limitBytes / 2;
    limitBytes = Math.clamp(adjustedBytes, MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
  }
}
