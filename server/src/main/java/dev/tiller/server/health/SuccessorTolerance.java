package dev.tiller.server.health;

import dev.tiller.server.config.Timeouts;
import dev.tiller.server.health.PeerHealth.Cause;

/**
 * If the successor of a slow leader is slow at once, the cause may be the load, which would follow
 * the leadership. So the successor stays for a time, which grows with each such leader in a row.
 */
final class SuccessorTolerance {
  private static final int MAX_BACKOFF_COUNT = 3;

  private int backoffCount;

  /** The last time at which a leader left as slow, or at which its successor was slow. */
  private long slowNanos;

  private long endNanos;

  SuccessorTolerance(long nowNanos) {
    slowNanos = nowNanos;
    endNanos = nowNanos - Timeouts.HEALTHY_SUCCESSOR_NANOS;
  }

  /** Records that a leader was replaced while it was slow. */
  void recordReplacement(long nowNanos) {
    // A leader that leaves long before or after the end of its tolerance was healthy in between.
    boolean isInARow = Math.abs(nowNanos - endNanos) < Timeouts.HEALTHY_SUCCESSOR_NANOS;
    backoffCount = isInARow ? Math.min(backoffCount + 1, MAX_BACKOFF_COUNT) : 0;
    slowNanos = nowNanos;
    endNanos = nowNanos + (Timeouts.SLOW_SUCCESSOR_NANOS << (2 * backoffCount));
  }

  /**
   * Records that the leader is slow, and returns whether it may stay. The first successor stays
   * only for a {@code cause} that is typical of load. It may have failed together with its
   * predecessor.
   */
  boolean tolerateCause(Cause cause, long nowNanos) {
    boolean isTypicalOfLoad =
        switch (cause) {
          case NETWORK_DELAY, DISK, PROCESSOR -> true;
          case PACKET_LOSS, ISOLATION, STUCK_REPLICA -> false;
        };
    return (isTypicalOfLoad || backoffCount > 0) && tolerateSlowness(nowNanos);
  }

  private boolean tolerateSlowness(long nowNanos) {
    if (nowNanos - endNanos >= 0 || nowNanos - slowNanos >= Timeouts.HEALTHY_SUCCESSOR_NANOS) {
      return false;
    }
    slowNanos = nowNanos;
    return true;
  }
}
