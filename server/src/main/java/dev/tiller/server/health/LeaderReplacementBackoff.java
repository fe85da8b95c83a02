package dev.tiller.server.health;

import dev.tiller.server.config.Timeouts;

/**
 * Counts the leaders in a row that were replaced while they seemed faulty. If the successor is no
 * better, the cause may be the load, which follows the leadership. So it stays for a time, which
 * grows with the count.
 */
final class LeaderReplacementBackoff {
  private static final int MAX_EXPONENT = 3;

  private int replacedCount;
  private long ledTerm;
  private long ledNanos;
  private long healthySinceNanos;
  private boolean wasSuspected;

  /**
   * Call it at each tick.
   *
   * @param term the current term if its leader is known, and otherwise 0
   * @param isSuspected whether the leader that was known before this call is silent, slow or
   *     stalled
   * @param resetNanos for how long a leader must be free of suspicion to reset the count
   */
  void recordLeader(long term, boolean isSuspected, long resetNanos, long nowNanos) {
    wasSuspected |= isSuspected;
    if (term != 0 && term != ledTerm) {
      replacedCount += wasSuspected && ledTerm != 0 ? 1 : 0;
      wasSuspected = false;
      ledTerm = term;
      ledNanos = nowNanos;
      healthySinceNanos = nowNanos;
    } else if (isSuspected || term == 0) {
      healthySinceNanos = nowNanos;
    } else if (nowNanos - healthySinceNanos >= resetNanos) {
      wasSuspected = false;
      replacedCount = 0;
    }
  }

  /** A faulty minority can supply the first two leaders, or more in a cluster of seven voters. */
  boolean haveReplacementsFailed(int minorityCount) {
    return replacedCount >= Math.max(2, minorityCount);
  }

  /**
   * Returns whether a slow leader stays. Load makes a probe late, but rarely makes it fail, so
   * after a failed probe the leader stays only if a faulty minority cannot explain that.
   */
  boolean toleratesLeader(boolean hasProbeFailed, int minorityCount, long nowNanos) {
    return (hasProbeFailed ? haveReplacementsFailed(minorityCount) : replacedCount > 0)
        && nowNanos - ledNanos
            < Timeouts.SLOW_SUCCESSOR_NANOS << (2 * Math.min(replacedCount - 1, MAX_EXPONENT));
  }
}
