package dev.tiller.server.config;

/**
 * Lengthens the {@link Timeouts} that wait for a disk or a peer to what a quorum has recently
 * needed, so that a cluster that is slow as a whole stays up. On a healthy one each is its minimum.
 * See journal/timeouts-follow-the-quorum.md.
 *
 * @param commitNanos the time of a round trip and one log write
 * @param pauseNanos the longest time for which the consensus thread has repeatedly not run
 * @param linkPauseNanos the time for which loss or large commands hold up every link
 * @param replicaStallNanos the longest delay of the replica thread's timers, without such pauses
 * @param haveReplacementsFailed whether more leaders in a row were faulty than a minority explains
 */
public record AdaptiveTimeouts(
    long commitNanos,
    long pauseNanos,
    long linkPauseNanos,
    long replicaStallNanos,
    boolean haveReplacementsFailed) {
  public static final AdaptiveTimeouts MINIMUM = new AdaptiveTimeouts(0, 0, 0, 0, false);

  /** A request may wait behind two writes, of which one starts a segment with three syncs. */
  private static final int COMMITS_PER_REQUEST = 6;

  private static final int STALL_RATIO = 4;

  /** A request passes the leader's replica thread up to three times, and its origin's too. */
  private static final int STALLS_PER_REQUEST = 3 * STALL_RATIO + 3;

  private long getStallNanos() {
    return Math.max(replicaStallNanos, pauseNanos - Timeouts.PAUSE_NANOS);
  }

  /** Returns for how long one server's replica thread may be late before that is its own fault. */
  public long computeReplicaTimeoutNanos(long minNanos) {
    return Math.max(minNanos, STALL_RATIO * getStallNanos());
  }

  /** Returns the timeout for a request to be applied, or for a log write. */
  public long computeProgressTimeoutNanos(long minNanos) {
    return Math.max(
        minNanos, COMMITS_PER_REQUEST * commitNanos + STALLS_PER_REQUEST * getStallNanos());
  }

  /** Returns for how long a leader may apply no request before it is replaced. */
  public long computeLeaderTimeoutNanos(long minNanos) {
    return computeProgressTimeoutNanos(applyReplacementBackoff(minNanos));
  }

  /** Returns the minimum of a leader's timeout, which is longer once replacements have failed. */
  public long applyReplacementBackoff(long minNanos) {
    return haveReplacementsFailed ? Timeouts.MAX_STALL_NANOS : minNanos;
  }
}
