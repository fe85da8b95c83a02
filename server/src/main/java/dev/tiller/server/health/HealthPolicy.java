package dev.tiller.server.health;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.log.driver.ReplicatedLog.LogStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides from the {@link HealthTable} which servers this one reports, whether it leaves service,
 * whether the leader is replaced, and by whom. Every effect takes a majority of the voters (P5).
 */
final class HealthPolicy {
  private final int serverId;
  private final HealthTable table;
  private final ExclusionLimit exclusionLimit;
  private final SlowExclusion exclusion;
  private final LeaderReplacementBackoff backoff = new LeaderReplacementBackoff();
  private int leaderId;
  private long silenceHoldEndNanos;
  // The last time at which no peer found this server slow, or it handed its leadership over.
  private long unsuspectedNanos;
  private List<Integer> silentIds = List.of();
  private List<Integer> slowIds = List.of();

  HealthPolicy(int serverId, HealthTable table, ExclusionLimit exclusionLimit, long nowNanos) {
    this.serverId = serverId;
    this.table = table;
    this.exclusionLimit = exclusionLimit;
    silenceHoldEndNanos = nowNanos;
    unsuspectedNanos = nowNanos;
    exclusion = new SlowExclusion(nowNanos);
  }

  /**
   * {@code isLeaderStalled} is whether this server's requests to the leader are overdue, or on the
   * leader, whether its replica thread is stuck.
   */
  void updateDecisions(
      LogStatus log, boolean isLeaderStalled, AdaptiveTimeouts timeouts, long nowNanos) {
    backoff.recordLeader(
        log.leaderId() == 0 ? 0 : log.term(),
        isLeaderStalled || isLeaderSuspected(),
        timeouts.computeProgressTimeoutNanos(Timeouts.HEALTHY_SUCCESSOR_NANOS),
        nowNanos);
    if (log.leaderId() != 0 && log.leaderId() != leaderId) {
      leaderId = log.leaderId();
      silenceHoldEndNanos = nowNanos;
    }
    List<Integer> newSilentIds = new ArrayList<>();
    List<Integer> newSlowIds = new ArrayList<>();
    boolean isIsolated = table.isIsolated();
    for (PeerHealth peer : table.getPeers()) {
      boolean isSilent =
          peer.id == leaderId ? updateLeaderSilence(peer, nowNanos) : peer.isSilent();
      // The reports of an isolated server would be out of date when they arrive.
      if (isSilent && !isIsolated) {
        newSilentIds.add(peer.id);
      }
      if (peer.isSlow()
          && !(peer.id == leaderId
              && backoff.toleratesLeader(
                  peer.hasProbeFailed(), table.getMinorityCount(), nowNanos))) {
        newSlowIds.add(peer.id);
      }
    }
    silentIds = newSilentIds;
    slowIds = newSlowIds;
    exclusion.updateExclusion(
        isReportedSlow(serverId),
        exclusionLimit.permitsExclusion(serverId),
        table.hasRecentOutage(),
        exclusionLimit.getWorkerCount(),
        nowNanos);
    exclusionLimit.recordExclusions(exclusion.isExcluded(), nowNanos);
  }

  private boolean isLeaderSuspected() {
    PeerHealth leader = table.findPeer(leaderId);
    return table.isSharedByMajority(false, peer -> peer.reportsFaulty(leaderId))
        || (leader != null && (leader.isSilent() || leader.isSlow()));
  }

  boolean haveReplacementsFailed() {
    return backoff.haveReplacementsFailed(table.getMinorityCount());
  }

  /**
   * Returns whether {@code leader} is silent, or was just now. The links of a lossy leader stall at
   * different times, so a majority would rarely find it silent at one instant.
   */
  private boolean updateLeaderSilence(PeerHealth leader, long nowNanos) {
    if (table.isCatchingUp() || table.isEveryQuorumLossy()) {
      silenceHoldEndNanos = nowNanos;
    } else if (leader.isSilent()) {
      silenceHoldEndNanos = nowNanos + Timeouts.SILENCE_HOLD_NANOS;
    }
    return leader.isSilent() || nowNanos - silenceHoldEndNanos < 0;
  }

  void describeDecisions(HealthReport.Builder report) {
    report
        .addAllSilentServerIds(silentIds)
        .addAllSlowServerIds(slowIds)
        .setIsIsolated(table.isIsolated())
        .setMaxWorkerConnectionCount(exclusionLimit.getMaxConnectionCount())
        .setIsExcluded(exclusion.isExcluded());
  }

  /** Only servers that are not excluded count, so a majority always stays in service. */
  private boolean isReportedSlow(int id) {
    return table.isSharedByMajority(
        slowIds.contains(id) && !exclusion.isExcluded(),
        peer -> !peer.report.getIsExcluded() && peer.report.getSlowServerIdsList().contains(id));
  }

  /**
   * Returns whether a majority finds {@code id} silent or slow, in any combination: packet loss
   * shows as either. This server need not be among them, because the election needs its vote if one
   * of them is faulty too.
   */
  boolean shouldReplaceLeader(int id) {
    PeerHealth leader = table.findPeer(id);
    return leader != null
        && table.isSharedByMajority(
            slowIds.contains(id)
                || ((leader.isSilent() || id == leaderId) && silentIds.contains(id)),
            peer -> peer.reportsFaulty(id));
  }

  /**
   * Returns the follower to which this server, if it leads, must hand over, or 0. Followers that do
   * not hear each other form no majority, so a leader whose probes of all of them fail counts
   * itself, once they have had their time.
   */
  int pollHandoverTarget(List<Integer> successorIds, long nowNanos) {
    Predicate<PeerHealth> findsLeaderSlow =
        peer -> peer.report.getSlowServerIdsList().contains(serverId);
    if (leaderId != serverId || table.getPeers().stream().noneMatch(findsLeaderSlow)) {
      unsuspectedNanos = nowNanos;
    }
    if (nowNanos - unsuspectedNanos < Timeouts.RESPONSIVE_NANOS
        || !table.isSharedByMajority(true, findsLeaderSlow)
        || !table.getPeers().stream()
            .allMatch(peer -> peer.isSilent() || (peer.isSlow() && peer.hasProbeFailed()))) {
      return 0;
    }
    for (int id : successorIds) {
      PeerHealth peer = table.findPeer(id);
      if (peer != null && findsLeaderSlow.test(peer)) {
        unsuspectedNanos = nowNanos;
        return id;
      }
    }
    return 0;
  }

  /** A server leads better once its code is compiled, which takes up to about a minute. */
  private static long computeUptimeClass(HealthReport report) {
    return Long.highestOneBit(Math.min(report.getUptimeNanos() / Timeouts.WARM_UP_NANOS, 4));
  }

  private static boolean isStuck(HealthReport report, AdaptiveTimeouts timeouts) {
    return report.getReplicaStallNanos()
        >= timeouts.computeReplicaTimeoutNanos(Timeouts.SUSPICION_NANOS);
  }

  /** {@code ownReport} is the last that this server has sent. */
  HealthView createView(HealthReport ownReport, AdaptiveTimeouts timeouts) {
    List<Integer> unresponsiveIds = new ArrayList<>();
    List<Integer> faultyIds = new ArrayList<>();
    for (PeerHealth peer : table.getPeers()) {
      if (peer.isSilent() || isStuck(peer.report, timeouts)) {
        unresponsiveIds.add(peer.id);
      }
      if (isStuck(peer.report, timeouts)
          || table.isSharedByMajority(
              silentIds.contains(peer.id),
              other -> other.report.getSilentServerIdsList().contains(peer.id))) {
        faultyIds.add(peer.id);
      }
    }
    return new HealthView(
        exclusion.isExcluded(),
        table.isIsolated(),
        unresponsiveIds,
        slowIds,
        faultyIds,
        rankSuccessors(ownReport, timeouts),
        timeouts);
  }

  /**
   * Orders the voters by their own reports, which all servers share, so that they rarely campaign
   * at once. Delays count in powers of two, and below {@link Timeouts#TICK_NANOS} they are equal.
   */
  private List<Integer> rankSuccessors(HealthReport ownReport, AdaptiveTimeouts timeouts) {
    record Candidate(int id, HealthReport report) {}
    List<Candidate> candidates = new ArrayList<>();
    for (Member member : table.getMembers()) {
      PeerHealth peer = table.findPeer(member.getId());
      HealthReport report = peer == null ? ownReport : peer.report;
      if (member.getVoter()
          && (peer == null || !peer.isSilent())
          && !isStuck(report, timeouts)
          && !report.getIsExcluded()
          && !isReportedSlow(member.getId())
          && !table.hasLossyLinks(member.getId(), leaderId)) {
        candidates.add(new Candidate(member.getId(), report));
      }
    }
    candidates.sort(
        Comparator.<Candidate, Boolean>comparing(candidate -> candidate.report().getIsUnfitToLead())
            .thenComparingLong(candidate -> -computeUptimeClass(candidate.report()))
            .thenComparingLong(candidate ->
                Long.highestOneBit(candidate.report().getQuorumDelayNanos() / Timeouts.TICK_NANOS))
            .thenComparingInt(Candidate::id));
    return candidates.stream().map(Candidate::id).toList();
  }
}
