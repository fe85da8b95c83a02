package dev.tiller.raft;

import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Decides when a server suspects its leader and when it campaigns. The timeout is a multiple of the
 * worst recent delay, of the leader's messages or of this server itself. So it is short on a
 * healthy machine and long on an overloaded one. A wait for an election also covers the time that
 * the voters' disks need.
 */
final class ElectionTimer {
  private static final int DELAY_MULTIPLE = 3;
  private static final int MAX_BACKOFF_EXPONENT = 5;
  private static final double LN_2 = StrictMath.log(2);

  private enum Phase {
    /** No leader is known, and no election has been seen. */
    STARTING,
    FOLLOWING,
    /** The leader is known to have failed, or is to be replaced. */
    SUSPECTING,
    /** The term has no known leader, and an election may be in progress. */
    ELECTING
  }

  private final Node node;
  private final RaftOptions.Timing timing;
  private final RandomGenerator random;
  private Phase phase = Phase.STARTING;
  private long phaseStartMillis;
  private long nextAttemptMillis;
  private long leaderRejectedUntilMillis;
  private int electionCount;
  private final Set<Integer> deferredToIds = new HashSet<>();
  private boolean ignoresRank;
  private double worstDelayMillis;
  private long worstDelayAtMillis;

  ElectionTimer(Node node, RandomGenerator random) {
    this.node = node;
    this.timing = node.getTiming();
    this.random = random;
    // Covers class loading and interpreted code, before any delay has been observed.
    recordDelay(timing.getMaxElectionTimeoutMillis() / 4);
  }

  void recordDelay(long delayMillis) {
    if (delayMillis * DELAY_MULTIPLE > timing.getMinElectionTimeoutMillis()) {
      double maxDelayMillis = (double) timing.getMaxElectionTimeoutMillis() / DELAY_MULTIPLE;
      worstDelayMillis =
          Math.max(computeWorstDelayMillis(), Math.min(maxDelayMillis, (double) delayMillis));
      worstDelayAtMillis = node.getMillis();
    }
  }

  /** Records a message from the leader, and returns false if that leader is being replaced. */
  boolean recordLeaderContact() {
    if (isLeaderRejected()) {
      return false;
    }
    if (phase == Phase.FOLLOWING) {
      recordDelay(getSilentMillis());
    }
    electionCount = 0;
    enterPhase(Phase.FOLLOWING);
    return true;
  }

  boolean isLeaderRejected() {
    return node.getMillis() < leaderRejectedUntilMillis;
  }

  /** A candidate that lacks this server's last entries may fail, so this one does not wait. */
  void expediteCampaign() {
    ignoresRank |= mayGrantPreVote();
  }

  /** Ends the wait for the leader, and disregards its messages for {@code durationMillis}. */
  void suspectLeader(long durationMillis) {
    leaderRejectedUntilMillis =
        Math.max(leaderRejectedUntilMillis, node.getMillis() + durationMillis);
    if (phase == Phase.FOLLOWING) {
      enterPhase(Phase.SUSPECTING);
    }
  }

  /** Starts the wait for a leader anew, after a new term or this server's own leadership. */
  void awaitLeader() {
    leaderRejectedUntilMillis = 0;
    enterPhase(Phase.ELECTING);
  }

  /** Like {@link #awaitLeader}, but the time that has already passed without a leader counts. */
  void forgetLeader() {
    leaderRejectedUntilMillis = 0;
    nextAttemptMillis = 0;
    if (phase == Phase.FOLLOWING) {
      phase = Phase.ELECTING;
    }
  }

  /** Records this server's vote. Each election that fails doubles the time for the next. */
  void recordVote() {
    electionCount++;
    awaitLeader();
  }

  /**
   * Waits only briefly for a candidate that this server has refused, also on slow disks: if a
   * quorum has voted for it, that quorum refuses this server's pre-vote.
   */
  void expectFailedElection() {
    enterPhase(Phase.SUSPECTING);
    nextAttemptMillis = node.getMillis() + timing.getMinElectionTimeoutMillis() / 2;
  }

  /** Lets the other voters campaign first, even if their first election fails. */
  void postponeCampaign() {
    nextAttemptMillis = node.getMillis() + 3 * computeElectingTimeoutMillis();
  }

  /** Gives a leader that may exist the time to contact a server that has just recovered. */
  void restart() {
    enterPhase(Phase.STARTING);
  }

  /**
   * Gives {@code candidateId} the time to store its vote, and returns whether it did so. It does so
   * once for each candidate and phase, because that one may be unable to reach a quorum.
   */
  boolean deferCampaign(int candidateId) {
    if (!deferredToIds.add(candidateId)) {
      return false;
    }
    nextAttemptMillis =
        node.getMillis() + node.computeVoteTimeoutMillis(timing.getMinElectionTimeoutMillis() / 5);
    return true;
  }

  /** Turns true before any voter with the same timeout campaigns. */
  boolean mayGrantPreVote() {
    return getSilentMillis() >= computeTimeoutMillis() * 2 / 3;
  }

  boolean isFollowingLeader() {
    return phase == Phase.FOLLOWING && !mayGrantPreVote();
  }

  boolean isExpired() {
    return node.getMillis() >= nextAttemptMillis && getSilentMillis() >= computeTimeoutMillis();
  }

  /** Returns whether to start a pre-vote now. A voter with a lower {@code rank} starts earlier. */
  boolean pollCampaign(int rank) {
    long rankMillis = ignoresRank ? 0 : rank * timing.getCampaignIntervalMillis();
    // Voters that deferred to the same candidate would otherwise campaign at once, and split the
    // vote.
    if (getSilentMillis() < computeTimeoutMillis() + rankMillis
        || (!deferredToIds.isEmpty() && node.getMillis() < nextAttemptMillis + rankMillis)) {
      return false;
    }
    long retryMillis = Math.max(computeTimeoutMillis(), timing.getMinElectionTimeoutMillis());
    nextAttemptMillis = node.getMillis() + random.nextLong(retryMillis, 2 * retryMillis);
    return true;
  }

  long computeAdaptiveTimeoutMillis() {
    return Math.max(
        timing.getMinElectionTimeoutMillis()
            << Math.clamp(electionCount - 1, 0, MAX_BACKOFF_EXPONENT),
        (long) (DELAY_MULTIPLE * computeWorstDelayMillis()));
  }

  /** Returns how long to wait for the next step of another server's campaign. */
  long computeCandidateTimeoutMillis() {
    return node.computeVoteTimeoutMillis(timing.getMinElectionTimeoutMillis() / 2);
  }

  private long computeElectingTimeoutMillis() {
    return node.computeElectionTimeoutMillis(computeAdaptiveTimeoutMillis());
  }

  private long getSilentMillis() {
    return node.getMillis() - phaseStartMillis;
  }

  private long computeTimeoutMillis() {
    return switch (phase) {
      case STARTING -> timing.getMinElectionTimeoutMillis();
      case SUSPECTING -> 0;
      case FOLLOWING -> computeAdaptiveTimeoutMillis();
      case ELECTING -> computeElectingTimeoutMillis();
    };
  }

  private double computeWorstDelayMillis() {
    double halfLifeMillis = 2.0 * timing.getMaxElectionTimeoutMillis();
    return worstDelayMillis
        * StrictMath.exp(-LN_2 * (node.getMillis() - worstDelayAtMillis) / halfLifeMillis);
  }

  private void enterPhase(Phase newPhase) {
    phase = newPhase;
    phaseStartMillis = node.getMillis();
    nextAttemptMillis = 0;
    deferredToIds.clear();
    ignoresRank = false;
  }
}
