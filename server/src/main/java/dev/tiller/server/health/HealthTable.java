package dev.tiller.server.health;

import dev.tiller.core.model.Member;
import dev.tiller.core.model.Members;
import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.health.NetworkLoss.Link;
import dev.tiller.server.health.PeerHealth.Cause;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This server's measurements of its peers. It finds a peer slow only in comparison with the peer
 * that completes a quorum, so a cluster that is slow as a whole has no slow server.
 */
final class HealthTable {
  private static final int DELAY_RATIO = 4;
  private static final int SLOWDOWN_RATIO = 3;
  private static final int LOSS_RATIO = 4;
  private static final int PAUSE_RATIO = 3;

  /** TCP also retransmits some segments that were not lost, as probes. */
  private static final double MIN_LOSS = 0.04;

  /** The leader's busy links show a common loss sooner than idle ones, and several times higher. */
  private static final double MIN_LOSS_ON_LOSSY_NETWORK = 0.25;

  /** Applies while {@link NetworkLoss#isAmbiguous} holds. */
  private static final double MIN_AMBIGUOUS_LOSS = 0.12;

  /** The shortest timeout for silence while the leader replicates large commands. */
  private static final long SATURATED_SUSPICION_NANOS = 3 * Timeouts.SUSPICION_NANOS;

  private final int serverId;
  private final Map<Integer, PeerHealth> peers = new TreeMap<>();
  private final NetworkLoss networkLoss;
  private List<Member> members = List.of();
  private List<PeerHealth> voters = List.of();
  private List<Integer> voterIds = List.of();
  private List<Link> lossyLinks = List.of();
  private boolean isLossAmbiguous;
  private boolean isSaturated;
  private int quorumRank;
  private long updatedNanos;
  private long isolatedNanos;

  HealthTable(int serverId, long nowNanos) {
    this.serverId = serverId;
    networkLoss = new NetworkLoss(nowNanos);
    updatedNanos = nowNanos;
    isolatedNanos = nowNanos;
  }

  List<Member> getMembers() {
    return members;
  }

  void setMembers(List<Member> newMembers, long nowNanos) {
    if (newMembers.equals(members)) {
      return;
    }
    members = newMembers;
    List<Integer> ids = members.stream().map(Member::getId).filter(id -> id != serverId).toList();
    peers.keySet().retainAll(ids);
    ids.forEach(id -> peers.computeIfAbsent(id, _ -> new PeerHealth(id, nowNanos)));
    voterIds = members.stream().filter(Member::getVoter).map(Member::getId).toList();
    voters = peers.values().stream().filter(peer -> voterIds.contains(peer.id)).toList();
    quorumRank = Math.max(0, voterIds.size() / 2 - 1);
  }

  @Nullable PeerHealth findPeer(int id) {
    return peers.get(id);
  }

  Collection<PeerHealth> getPeers() {
    return peers.values();
  }

  /** Counts this server if {@code includesSelf}, and the peers that pass and are not silent. */
  boolean isSharedByMajority(boolean includesSelf, Predicate<PeerHealth> test) {
    return Members.isVoterMajority(
        members,
        id -> {
          PeerHealth peer = peers.get(id);
          return peer == null ? includesSelf : !peer.isSilent() && test.test(peer);
        });
  }

  boolean isIsolated() {
    return !isSharedByMajority(true, _ -> true);
  }

  /** Returns whether this server is isolated, or was recently. */
  boolean isCatchingUp() {
    return updatedNanos - isolatedNanos < Timeouts.CATCH_UP_NANOS;
  }

  /** Returns whether more than a minority loses packets, so that any link may stall. */
  boolean isNetworkLossy() {
    return networkLoss.isLossy(updatedNanos);
  }

  /** While the leader replicates large commands, no delay or loss on a link shows a fault. */
  void setSaturated(boolean isSaturated) {
    this.isSaturated = isSaturated;
  }

  /** See {@link NetworkLoss#isAmbiguous}. */
  boolean isLossAmbiguous() {
    return isLossAmbiguous;
  }

  /**
   * Returns whether {@code id} has lossy links with more voters than may be faulty beside {@code
   * leaderId}. That shows before its loss ratio does.
   */
  boolean hasLossyLinks(int id, int leaderId) {
    return !isNetworkLossy()
        && id != leaderId
        && voterIds.stream()
                .filter(otherId -> otherId != leaderId)
                .filter(otherId ->
                    lossyLinks.contains(new Link(id, otherId))
                        || lossyLinks.contains(new Link(otherId, id)))
                .count()
            >= Math.max(2, getMinorityCount());
  }

  int getVoterCount() {
    return voterIds.size();
  }

  /** Returns the reports of the voters that are not silent, which may include this server. */
  List<HealthReport> listVoterReports(HealthReport ownReport) {
    return Stream.concat(
            voterIds.contains(serverId) ? Stream.of(ownReport) : Stream.empty(),
            voters.stream().filter(peer -> !peer.isSilent()).map(peer -> peer.report))
        .toList();
  }

  int getMinorityCount() {
    return (voterIds.size() - 1) / 2;
  }

  private List<Link> listLossyLinks() {
    List<Link> links = new ArrayList<>();
    for (PeerHealth peer : voters) {
      if (peer.loss.hasRecentLoss(updatedNanos) && voterIds.contains(serverId)) {
        links.add(new Link(serverId, peer.id));
      }
      for (int receiverId : peer.report.getLossyLinkServerIdsList()) {
        if (voterIds.contains(receiverId)) {
          links.add(new Link(peer.id, receiverId));
        }
      }
    }
    return links;
  }

  /** Returns the value of the peer that completes a quorum, or infinity if too few are heard. */
  double selectQuorumValue(ToDoubleFunction<PeerHealth> getValue) {
    double[] values =
        voters.stream().filter(peer -> !peer.isSilent()).mapToDouble(getValue).sorted().toArray();
    return quorumRank < values.length ? values[quorumRank] : Double.POSITIVE_INFINITY;
  }

  /** Returns 0 if no voter is heard. */
  long findMinRoundTripNanos() {
    return voters.stream()
        .filter(peer -> !peer.isSilent())
        .mapToLong(PeerHealth::getRoundTripNanos)
        .min()
        .orElse(0);
  }

  /** A gap of more than two ticks since the last update is this server's pause, not a silence. */
  long computePauseNanos(long nowNanos) {
    return Math.max(0, nowNanos - updatedNanos - 2 * Timeouts.TICK_NANOS);
  }

  /** Call it at each tick. */
  void updateFindings(int leaderId, AdaptiveTimeouts timeouts, long nowNanos) {
    long pauseNanos = computePauseNanos(nowNanos);
    updatedNanos = nowNanos;
    lossyLinks = listLossyLinks();
    networkLoss.recordLinks(lossyLinks, getMinorityCount(), nowNanos);
    isLossAmbiguous = NetworkLoss.isAmbiguous(lossyLinks, leaderId);
    long minSilenceNanos = Math.max(getMinSilenceNanos(), PAUSE_RATIO * timeouts.pauseNanos());
    boolean hearsNoVoter =
        voters.size() > 1
            && voters.stream()
                .allMatch(peer -> peer.getSilentNanos(nowNanos) - pauseNanos >= minSilenceNanos);
    for (PeerHealth peer : peers.values()) {
      boolean isCorroborated =
          (hearsNoVoter
                  || voters.stream()
                      .anyMatch(other -> !other.isSilent() && other.reportsFaulty(peer.id)))
              && !isNetworkLossy();
      peer.updateSilence(pauseNanos, minSilenceNanos, isCorroborated, nowNanos);
    }
    isolatedNanos = isIsolated() ? nowNanos : isolatedNanos;
    double quorumLossRatio = selectQuorumValue(PeerHealth::getLossRatio);
    long stuckNanos = timeouts.computeReplicaTimeoutNanos(Timeouts.REPLICA_STALL_NANOS);
    var limits =
        new Limits(
            isSaturated,
            isCatchingUp() || isNetworkLossy(),
            Math.max(
                (double) Math.max(Timeouts.SLOW_DELAY_NANOS, DELAY_RATIO * timeouts.pauseNanos()),
                DELAY_RATIO * selectQuorumValue(peer -> (double) peer.getDelayNanos())),
            stuckNanos,
            computeSlowdownLimit(stuckNanos),
            computeLossLimit(quorumLossRatio),
            computeLossLimit(Math.min(quorumLossRatio, findBestFollowerLossRatio(leaderId))),
            isSharedByMajority(true, peer -> !peer.report.getIsIsolated()));
    for (PeerHealth peer : peers.values()) {
      boolean isLeader = peer.id == leaderId;
      // Beside a faulty follower, the verdict would wait for the link that has lost the least.
      boolean isCorroborated =
          isLeader
              && !isNetworkLossy()
              && !isLossAmbiguous
              && isSharedByMajority(true, other -> other.reportsFaulty(leaderId));
      peer.updateScore(limits.findExceeded(peer, isLeader, isCorroborated), isLeader, nowNanos);
    }
  }

  /**
   * An idle thread has too little work to show its slowdown. So once a majority's stalls have
   * lengthened {@code stuckNanos}, a busy server is compared by its stalls alone.
   */
  private double computeSlowdownLimit(long stuckNanos) {
    return stuckNanos > Timeouts.REPLICA_STALL_NANOS
        ? Double.POSITIVE_INFINITY
        : SLOWDOWN_RATIO * selectQuorumValue(PeerHealth::getSlowdown);
  }

  private double computeLossLimit(double referenceRatio) {
    return Math.max(getMinLossRatio(), LOSS_RATIO * referenceRatio);
  }

  /**
   * Returns the loss on this server's best link to a follower, or infinity unless a voter is
   * silent. Beside a silent voter, the link to a lossy leader may be the one that completes a
   * quorum.
   */
  private double findBestFollowerLossRatio(int leaderId) {
    if (voters.stream().noneMatch(peer -> peer.isSilent() && peer.id != leaderId)) {
      return Double.POSITIVE_INFINITY;
    }
    return voters.stream()
        .filter(peer -> !peer.isSilent() && peer.id != leaderId)
        .mapToDouble(peer -> peer.loss.getLossRatio())
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private long getMinSilenceNanos() {
    if (isSaturated) {
      return SATURATED_SUSPICION_NANOS;
    }
    return isNetworkLossy() ? Timeouts.LOSSY_SUSPICION_NANOS : Timeouts.SUSPICION_NANOS;
  }

  private double getMinLossRatio() {
    if (isNetworkLossy()) {
      return MIN_LOSS_ON_LOSSY_NETWORK;
    }
    return isLossAmbiguous ? MIN_AMBIGUOUS_LOSS : MIN_LOSS;
  }

  private record Limits(
      boolean isSaturated,
      boolean areOwnLinksDelayed,
      double delayNanos,
      long stuckNanos,
      double slowdown,
      double lossRatio,
      double leaderLossRatio,
      boolean isMajorityConnected) {
    @Nullable Cause findExceeded(PeerHealth peer, boolean isLeader, boolean isCorroborated) {
      // The estimate of an idle link is noisy, so a lossy peer must fall well below the limit.
      double lossLimit = isLeader ? leaderLossRatio : lossRatio;
      boolean wasLossy = peer.findSlownessCause() == Cause.PACKET_LOSS;
      if (!isSaturated
          && peer.getLossRatio() > (wasLossy || isCorroborated ? lossLimit / 2 : lossLimit)) {
        return Cause.PACKET_LOSS;
      }
      if (peer.report.getIsIsolated() && isMajorityConnected) {
        return Cause.ISOLATION;
      }
      // A follower whose replica thread is stuck lags, and leaves service for that.
      if (isLeader && peer.report.getReplicaStallNanos() > stuckNanos) {
        return Cause.STUCK_REPLICA;
      }
      if (peer.report.getUptimeNanos() < Timeouts.WARM_UP_NANOS) {
        return null;
      }
      // Missed entries and retransmissions rarely delay the peer's best link too.
      long minDelayNanos = peer.report.getMinRoundTripNanos() + peer.report.getWriteNanos();
      double limitNanos =
          areOwnLinksDelayed && (double) minDelayNanos <= delayNanos
              ? Math.max(delayNanos, (double) Timeouts.RESPONSIVE_NANOS)
              : delayNanos;
      long roundTripNanos = isSaturated ? 0 : peer.getRoundTripNanos();
      if ((double) roundTripNanos > limitNanos) {
        return Cause.NETWORK_DELAY;
      }
      if (peer.getSlowdown() > slowdown) {
        return Cause.PROCESSOR;
      }
      return (double) (roundTripNanos + peer.report.getWriteNanos()) > limitNanos
          ? Cause.DISK
          : null;
    }
  }
}
