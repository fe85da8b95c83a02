package dev.tiller.server.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.server.context.NodeStatus;

/**
 * Decides whether this server asks its workers and clients to use other servers. See
 * journal/leader-offload.md.
 */
final class LeaderOffload {
  /** One other server would get all the load that the two can share. */
  private static final int MIN_OTHER_SERVING_COUNT = 2;

  /**
   * The moves must not add to the backlog of a failover, or follow a server that comes and goes.
   */
  private static final long DELAY_NANOS = SECONDS.toNanos(2);

  private long agreedNanos;
  private volatile boolean isActive;

  LeaderOffload(long nowNanos) {
    agreedNanos = nowNanos;
  }

  /**
   * The request also outlasts the leadership by the delay: a leader that was replaced as slow
   * leaves service only later, and its clients must not return meanwhile.
   */
  void recordStatus(NodeStatus status, long nowNanos) {
    boolean hasOthers = status.countServingPeers() >= MIN_OTHER_SERVING_COUNT;
    boolean isEligible = hasOthers && status.leaderId() == status.serverId();
    if (isEligible == isActive || !hasOthers || nowNanos - agreedNanos >= DELAY_NANOS) {
      isActive = isEligible;
      agreedNanos = nowNanos;
    }
  }

  /** Thread-safe. */
  boolean isActive() {
    return isActive;
  }
}
