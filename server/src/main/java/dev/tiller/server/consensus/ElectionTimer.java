package dev.tiller.server.consensus;

import java.util.random.RandomGenerator;

/**
 * Decides when a server suspects its leader and when it campaigns. It has no clock: time passes in
 * {@link #advanceTime}, on the event loop that also receives the leader's messages, so a local
 * pause does not count as the leader's silence.
 *
 * <p>The timeout is a multiple of the worst recent delay, of the leader's messages or of this event
 * loop. So it is short on a healthy machine and long on an overloaded one.
 */
final class ElectionTimer {
  static final int TICK_MILLIS = 10;

  private static final int MIN_TIMEOUT_MILLIS = 300;
  private static final int MAX_TIMEOUT_MILLIS = 2_000;
  private static final int DELAY_MULTIPLE = 3;
  private static final double DELAY_HALF_LIFE_MILLIS = 4_000;

  /** Covers class loading and interpreted code, before any delay has been observed. */
  private static final int INITIAL_DELAY_MILLIS = 500;

  /** Separates the voters' campaigns, so that votes are rarely split. */
  private static final int RANK_INTERVAL_MILLIS = 30;

  private static final int RETRY_MILLIS = 120;

  /** An election waits for several metadata writes in sequence. */
  private static final int ELECTION_WRITE_COUNT = 4;

  private static final int MAX_WRITE_ALLOWANCE_MILLIS = 10_000;

  private enum Phase {
    /** No leader is known, and no election has been seen. */
    STARTING,
    FOLLOWING,
    /** The leader is known to have failed. */
    SUSPECTING,
    ELECTING
  }

  private final RandomGenerator random;
  private Phase phase = Phase.STARTING;
  private double worstDelayMillis = INITIAL_DELAY_MILLIS;
  private long silentMillis;
  private long nextAttemptMillis;
  private long writeAllowanceMillis;

  ElectionTimer(RandomGenerator random) {
    this.random = random;
  }

  void advanceTime(long elapsedMillis) {
    worstDelayMillis *= Math.pow(0.5, elapsedMillis / DELAY_HALF_LIFE_MILLIS);
    recordDelay(elapsedMillis - TICK_MILLIS);
    silentMillis += Math.min(elapsedMillis, 2 * TICK_MILLIS);
  }

  /** Records a message from the leader of the current term, or that this server leads. */
  void recordLeaderContact(boolean isSameLeader) {
    if (isSameLeader && phase == Phase.FOLLOWING) {
      recordDelay(silentMillis);
    }
    enterPhase(Phase.FOLLOWING);
  }

  /** Records that the leader's connection closed, or that the leader is to be replaced. */
  void suspectLeader() {
    if (phase == Phase.FOLLOWING) {
      enterPhase(Phase.SUSPECTING);
    }
  }

  /** Records a new term without a known leader, in which an election may be in progress. */
  void recordNewTerm(long metadataWriteMillis) {
    enterPhase(Phase.ELECTING);
    writeAllowanceMillis =
        Math.min(ELECTION_WRITE_COUNT * metadataWriteMillis, MAX_WRITE_ALLOWANCE_MILLIS);
  }

  /** Gives a candidate that received this server's pre-vote the time to win. */
  void deferCampaign() {
    nextAttemptMillis = Math.max(nextAttemptMillis, silentMillis + RETRY_MILLIS);
  }

  /** Turns true before any voter with the same timeout campaigns. */
  boolean mayGrantPreVote() {
    return silentMillis >= computeTimeoutMillis() * 2 / 3;
  }

  /** Returns whether this server has seen neither a leader nor an election since it started. */
  boolean isStarting() {
    return phase == Phase.STARTING;
  }

  boolean isFollowingLeader() {
    return phase == Phase.FOLLOWING && !mayGrantPreVote();
  }

  /** Returns whether to start a pre-vote now. A voter with a lower {@code rank} starts earlier. */
  boolean pollCampaign(int rank) {
    long dueMillis = computeTimeoutMillis() + TICK_MILLIS + (long) rank * RANK_INTERVAL_MILLIS;
    if (silentMillis < Math.max(dueMillis, nextAttemptMillis)) {
      return false;
    }
    nextAttemptMillis = silentMillis + random.nextInt(RETRY_MILLIS, 2 * RETRY_MILLIS);
    return true;
  }

  private long computeTimeoutMillis() {
    long adaptiveMillis = Math.max(MIN_TIMEOUT_MILLIS, (long) (DELAY_MULTIPLE * worstDelayMillis));
    return switch (phase) {
      case STARTING -> MIN_TIMEOUT_MILLIS;
      case FOLLOWING -> adaptiveMillis;
      case SUSPECTING -> 0;
      case ELECTING -> adaptiveMillis + writeAllowanceMillis;
    };
  }

  private void recordDelay(long delayMillis) {
    double maxDelayMillis = (double) MAX_TIMEOUT_MILLIS / DELAY_MULTIPLE;
    worstDelayMillis = Math.max(worstDelayMillis, Math.min(maxDelayMillis, (double) delayMillis));
  }

  private void enterPhase(Phase newPhase) {
    phase = newPhase;
    silentMillis = 0;
    nextAttemptMillis = 0;
  }
}
