package dev.tiller.server.log.driver;

import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;

/**
 * Judges whether this server could work as leader. It runs on the consensus thread, which can win
 * an election while the apply thread is stuck. See journal/leader-replacement.md.
 */
final class LeaderFitness {
  /** A new leader must apply its backlog before it can serve. */
  private static final int SLOW_CANDIDATE_BACKLOG = 500;

  private long appliedIndex;
  private long backlogEntryCount;
  private long recordedNanos;

  /** For how long committed entries have waited while none was applied. */
  private long applyStallNanos;

  private long lostLeadershipNanos;

  LeaderFitness(long nowNanos) {
    recordedNanos = nowNanos;
    lostLeadershipNanos = nowNanos - Timeouts.FORMER_LEADER_BACKOFF_NANOS;
  }

  /** A long gap between two calls is a pause of the whole process, and does not count. */
  void recordApply(long newAppliedIndex, long newBacklogEntryCount, long nowNanos) {
    applyStallNanos =
        newAppliedIndex == appliedIndex && backlogEntryCount > 0
            ? applyStallNanos + Math.min(nowNanos - recordedNanos, Timeouts.PAUSE_NANOS)
            : 0;
    appliedIndex = newAppliedIndex;
    backlogEntryCount = newBacklogEntryCount;
    recordedNanos = nowNanos;
  }

  void recordLostLeadership(long nowNanos) {
    lostLeadershipNanos = nowNanos;
  }

  /** Voters campaign in the order of their ids, so two faulty ones would otherwise alternate. */
  boolean shouldCampaignLast(long nowNanos) {
    return backlogEntryCount > SLOW_CANDIDATE_BACKLOG
        || applyStallNanos > Timeouts.MAX_LAG_NANOS
        || nowNanos - lostLeadershipNanos < Timeouts.FORMER_LEADER_BACKOFF_NANOS;
  }

  boolean isApplyStuck(AdaptiveTimeouts timeouts) {
    return applyStallNanos > timeouts.computeLeaderTimeoutNanos(Timeouts.STALL_NANOS);
  }
}
