package dev.tiller.server.health;

import dev.tiller.core.model.Member;
import dev.tiller.core.model.Members;
import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.health.LossyLinks.Link;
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
  private static final int PAUSE_RATIO = 2;

  private final int serverId;
  private final Map<Integer, PeerHealth> peers = new TreeMap<>();
  private List<Member> members = List.of();
  private List<PeerHealth> voters = List.of();
  private List<Integer> voterIds = List.of();
  private LossyLinks lossyLinks = new LossyLinks(List.of());
  private int quorumRank;
  private long updatedNanos;
  private long lastTickGapNanos;
  private long isolatedNanos;
  // The last tick at which this server heard a majority.
  private long connectedNanos;
  private long outageEndNanos;

  HealthTable(int serverId, long nowNanos) {
    this.serverId = serverId;
    updatedNanos = nowNanos;
    isolatedNanos = nowNanos;
    connectedNanos = nowNanos;
    outageEndNanos = nowNanos;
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

  /** Returns whether this server has just returned from a long pause or isolation. */
  boolean hasRecentOutage() {
    return updatedNanos - outageEndNanos < Timeouts.CATCH_UP_NANOS;
  }

  /** Returns whether every quorum has a link that has just lost a packet. */
  boolean isEveryQuorumLossy() {
    return !lossyLinks.isExplainedBy(getMinorityCount());
  }

  /**
   * Returns whether {@code id} has lossy links with more voters than may be faulty beside {@code
   * leaderId}. That shows before its loss ratio does.
   */
  boolean hasLossyLinks(int id, int leaderId) {
    return !isEveryQuorumLossy()
        && lossyLinks.removeServer(leaderId).countPeers(id) >= Math.max(2, getMinorityCount());
  }

  int getVoterCount() {
    return voterIds.size();
  }

  /** Returns the reports of the voters that are not silent, which may include this server. */
  List<HealthReport> listVoterReports(HealthReport ownReport) {
    return Stream.concat(
            voterIds.contains(serverId) ? Stream.of(ownReport) : Stream.empty(),
            streamHeardVoters().map(peer -> peer.report))
        .toList();
  }

  int getMinorityCount() {
    return (voterIds.size() - 1) / 2;
  }

  private LossyLinks listLossyLinks() {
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
    return new LossyLinks(links);
  }

  /** Returns the value of the peer that completes a quorum, or infinity if too few are heard. */
  double selectQuorumValue(ToDoubleFunction<PeerHealth> getValue) {
    double[] values = streamHeardVoters().mapToDouble(getValue).sorted().toArray();
    return quorumRank < values.length ? values[quorumRank] : Double.POSITIVE_INFINITY;
  }

  private Stream<PeerHealth> streamHeardVoters() {
    return voters.stream().filter(peer -> !peer.isSilent());
  }

  /** A gap of more than two ticks since the last update is this server's pause, not a silence. */
  long computePauseNanos(long nowNanos) {
    return Math.max(0, nowNanos - updatedNanos - 2 * Timeouts.TICK_NANOS);
  }

  /** Returns for how long a message that arrives now may have waited for this thread. */
  long computeWaitNanos(long nowNanos) {
    return Math.max(0, Math.max(nowNanos - updatedNanos, lastTickGapNanos) - Timeouts.TICK_NANOS);
  }

  /** Call it at each tick. */
  void updateFindings(int leaderId, long ownWriteNanos, AdaptiveTimeouts timeouts, long nowNanos) {
    long pauseNanos = computePauseNanos(nowNanos);
    lastTickGapNanos = nowNanos - updatedNanos;
    updatedNanos = nowNanos;
    lossyLinks = listLossyLinks();
    long minSilenceNanos =
        Math.max(
            Timeouts.SUSPICION_NANOS,
            PAUSE_RATIO * Math.max(timeouts.pauseNanos(), timeouts.linkPauseNanos()));
    boolean hearsNoVoter =
        voters.size() > 1
            && voters.stream()
                .allMatch(peer -> peer.getSilentNanos(nowNanos) - pauseNanos >= minSilenceNanos);
    for (PeerHealth peer : peers.values()) {
      boolean isCorroborated =
          hearsNoVoter || streamHeardVoters().anyMatch(other -> other.reportsFaulty(peer.id));
      peer.updateSilence(pauseNanos, minSilenceNanos, isCorroborated, nowNanos);
    }
    outageEndNanos =
        nowNanos - connectedNanos >= Timeouts.RESPONSIVE_NANOS ? nowNanos : outageEndNanos;
    if (isIsolated()) {
      isolatedNanos = nowNanos;
    } else {
      connectedNanos = nowNanos;
    }
    // After an outage, this server's links carry the entries that it has missed.
    long minLimitNanos =
        Math.max((isCatchingUp() ? 2 : 1) * Timeouts.SLOW_DELAY_NANOS, timeouts.linkPauseNanos());
    for (PeerHealth peer : peers.values()) {
      var limits =
          ProbeLimits.create(
              streamHeardVoters().filter(other -> other.id != peer.id).toList(),
              quorumRank,
              minLimitNanos,
              ownWriteNanos,
              !lossyLinks.removeServer(peer.id).links().isEmpty(),
              timeouts);
      peer.updateScore(limits, peer.id == leaderId, lastTickGapNanos - pauseNanos);
    }
  }
}
