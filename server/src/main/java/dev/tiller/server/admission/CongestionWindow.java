package dev.tiller.server.admission;

import dev.tiller.server.config.Timeouts;

/**
 * Limits the bytes of large commands in flight to what the leader decides quickly. Heartbeats and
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

  /**
   * After a quick decision the limit grows, up to twice the bytes in flight, because a smaller load
   * proves nothing about the link. After a slow one it admits no further command.
   */
  void release(int byteCount, long decisionNanos) {
    long grownBytes = Math.max(limitBytes, Math.min(limitBytes + byteCount, 2 * inFlightBytes));
    inFlightBytes -= byteCount;
    long adjustedBytes =
        decisionNanos < Timeouts.RESEND_NANOS ? grownBytes : Math.min(limitBytes, inFlightBytes);
    limitBytes = Math.clamp(adjustedBytes, MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
  }
}
