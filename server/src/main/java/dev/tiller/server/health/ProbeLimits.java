package dev.tiller.server.health;

import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * What a quorum achieves without one peer, and so what that peer's {@link Probe} must meet.
 *
 * @param delayNanos the longest round trip and write of a healthy peer
 * @param threadNanos the longest time that a healthy peer's replica thread loses
 * @param usualWriteNanos the longest recent write of the other voters, which does not count
 * @param lossRatio the highest share of retransmitted segments on a healthy peer's link
 * @param stuckNanos the longest time for which a healthy replica thread runs no timer
 * @param threadWeight at most 1; less if a thread must be slow for longer to be told from pauses
 */
record ProbeLimits(
    long delayNanos,
    long threadNanos,
    long usualWriteNanos,
    double lossRatio,
    long stuckNanos,
    double threadWeight) {
  private static final int QUORUM_RATIO = 4;

  /** TCP also retransmits some segments that were not lost. */
  private static final double MIN_LOSS_RATIO = 0.02;

  /**
   * @param others the voters that this server hears, without the peer
   * @param quorumRank the index of the one that completes a quorum, in ascending order
   * @param hasOtherLoss whether a link between two other voters has just lost a packet
   */
  static ProbeLimits create(
      List<PeerHealth> others,
      int quorumRank,
      long minDelayNanos,
      long ownWriteNanos,
      boolean hasOtherLoss,
      AdaptiveTimeouts timeouts) {
    long quorumNanos =
        selectNanos(others, quorumRank, peer -> peer.createProbe(0).computeTransportNanos());
    long threadNanos = selectNanos(others, quorumRank, peer -> peer.createProbe(0).threadNanos());
    // Beside a silent voter, the link that completes a quorum may be a faulty follower's.
    double bestLossRatio =
        others.stream().mapToDouble(peer -> peer.loss.getLossRatio()).min().orElse(0);
    double minLossRatio = MIN_LOSS_RATIO * minDelayNanos / Timeouts.SLOW_DELAY_NANOS;
    return new ProbeLimits(
        Math.max(minDelayNanos, QUORUM_RATIO * quorumNanos),
        // An idle thread has too little work to show what the machines' pauses take from it.
        timeouts.computeReplicaTimeoutNanos(
            Math.max(Timeouts.SLOW_DELAY_NANOS, QUORUM_RATIO * threadNanos)),
        // A voter that receives no entries writes nothing, so this server's own write counts too.
        Math.max(
            2 * ownWriteNanos, selectNanos(others, quorumRank, PeerHealth::getWorstWriteNanos)),
        Math.max((hasOtherLoss ? 2 : 1) * minLossRatio, QUORUM_RATIO * bestLossRatio),
        timeouts.computeReplicaTimeoutNanos(Timeouts.REPLICA_STALL_NANOS),
        Math.min(1, 2.0 * Timeouts.TICK_NANOS / timeouts.pauseNanos()));
  }

  /** Takes the slowest peer if there are too few, and a delay that nothing exceeds for none. */
  private static long selectNanos(
      List<PeerHealth> peers, int index, ToLongFunction<PeerHealth> getNanos) {
    long[] values = peers.stream().mapToLong(getNanos).sorted().toArray();
    return values.length == 0 ? Timeouts.STALL_NANOS : values[Math.min(index, values.length - 1)];
  }
}
