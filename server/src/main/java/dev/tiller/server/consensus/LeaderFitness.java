package dev.tiller.server.consensus;

import dev.tiller.server.config.Timeouts;

/**
 * Judges whether this server could work as leader. It runs on the consensus thread, which can win
 * an election while the apply thread is stuck. See journal/leader-replacement.md.
 */
final class LeaderFitness {
  /** A new leader must apply its backlog before it can serve. */
  private static final int SLOW_CANDIDATE_BACKLOG = 500;

  /** From this many changes of the leader in a row on, the cause is likely to be the load. */
  private static final int BACKOFF_CHANGE_COUNT = 2;

  private long appliedIndex;
  private long backlogEntryCount;
  private long recordedNanos;

  /** For how long committed entries have waited while none was applied. */
  private long applyStallNanos;

  private long lostLeadershipNanos;

  /** The latest term whose leader this server has known, and since when. */
  private long ledTerm;

  private long ledNanos;
  private int leaderChangeCount;

  LeaderFitness(long nowNanos) {
    recordedNanos = nowNanos;
    lostLeadershipNanos = nowNanos - Timeouts.BACKOFF_RESET_NANOS;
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

  /** Records that {@code term} has a leader. */
  void recordLeader(long term, long nowNanos) {
    if (nowNanos - ledNanos > Timeouts.BACKOFF_RESET_NANOS) {
      leaderChangeCount = 0;
    }
    if (term != ledTerm) {
      leaderChangeCount = ledTerm == 0 ? 0 : leaderChangeCount + 1;
      ledTerm = term;
      ledNanos = nowNanos;
    }
  }

  void recordLostLeadership(long nowNanos) {
    lostLeadershipNanos = nowNanos;
  }

  /** Voters campaign in the order of their ids, so two faulty ones would otherwise alternate. */
  boolean shouldCampaignLast(long nowNanos) {
    return backlogEntryCount > SLOW_CANDIDATE_BACKLOG
        || applyStallNanos > Timeouts.MAX_LAG_NANOS
        || nowNanos - lostLeadershipNanos < Timeouts.BACKOFF_RESET_NANOS;
  }

  boolean isApplyStuck() {
    return applyStallNanos
        > (leaderChangeCount < BACKOFF_CHANGE_COUNT
            ? Timeouts.STALL_NANOS
            : Timeouts.MAX_STALL_NANOS);
  }
}
