package dev.tiller.server.health;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.admission.CommandForwarder;
import dev.tiller.server.admission.ReadBarriers;
import dev.tiller.server.apply.Replica;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.consensus.ReplicatedLog.LogStatus;
import dev.tiller.server.gateway.Gateway;
import dev.tiller.server.replica.NodeContext;

/** Decides whether the leader has stopped serving this server's reads or its workers' renewals. */
public final class LeaderStallDetector {
  private static final int MAX_STALL_BACKOFF_COUNT = 3;
  private static final int BACKLOG_ENTRY_COUNT = 32;

  /** The shortest lease outlasts two leaders in a row that stall for this long. */
  private static final long SHORT_LEASE_STALL_NANOS = Timeouts.STALL_NANOS / 2;

  private final NodeContext context;
  private final PeerTable peers;
  private final Replica replica;
  private final CommandForwarder forwarder;
  private final ReadBarriers barriers;
  private final Gateway gateway;
  private final ServiceMonitor monitor;
  private final ShortLeaseTracker shortLeases = new ShortLeaseTracker();
  private long observedTerm;
  private long observedNanos;

  /** The part of the current wait for which the leader of {@code observedTerm} is responsible. */
  private long chargedNanos;

  private long stalledTerm;
  private int stallBackoffCount;
  private long replacedNanos;

  /** The latest term whose leader this server has known, and since when. */
  private long ledTerm;

  private long ledNanos;

  /** The changes of the leader since a barrier last passed. */
  private int replacedLeaderCount;

  private boolean renewalsStalled;

  /** Determined once for each wait that reaches SHORT_LEASE_STALL_NANOS. */
  private boolean hasShortLease;

  public LeaderStallDetector(
      NodeContext context,
      PeerTable peers,
      Replica replica,
      CommandForwarder forwarder,
      ReadBarriers barriers,
      Gateway gateway,
      ServiceMonitor monitor) {
    this.context = context;
    this.peers = peers;
    this.replica = replica;
    this.forwarder = forwarder;
    this.barriers = barriers;
    this.gateway = gateway;
    this.monitor = monitor;
    this.observedNanos = context.readNanos();
    this.ledNanos = observedNanos;
  }

  /** Returns the term whose leader is stalled, or 0. */
  public long getStalledTerm() {
    return stalledTerm;
  }

  public void describeStall(PeerStatus.Builder status) {
    status.setStalledTerm(stalledTerm).setRenewalsStalled(renewalsStalled);
  }

  /** Excludes the time before {@code nowNanos} from the leader's timeout. */
  public void restartTimeout(long nowNanos) {
    observedNanos = nowNanos;
    chargedNanos = 0;
  }

  public void detectStall(boolean isSaturated, long nowNanos) {
    LogStatus log = context.getLog().getStatus();
    long term = log.term();
    if (term != observedTerm) {
      if (stalledTerm != 0) {
        stallBackoffCount = Math.min(stallBackoffCount + 1, MAX_STALL_BACKOFF_COUNT);
        replacedNanos = nowNanos;
      }
      observedTerm = term;
      restartTimeout(nowNanos);
    }
    countReplacedLeaders(log, nowNanos);
    long barrierNanos = nowNanos - barriers.getPassedNanos();
    long batchNanos = forwarder.getBatchWaitNanos(nowNanos);
    long renewalNanos = Math.max(batchNanos, gateway.getUngrantedNanos());
    long waitingNanos = Math.max(barrierNanos, renewalNanos);
    // Only the time in which this server is behind with apply is its own fault. A lack of entries
    // can be the leader's, and any majority has a server that holds all committed ones.
    long elapsedNanos =
        log.backlogEntryCount() > BACKLOG_ENTRY_COUNT ? 0 : nowNanos - observedNanos;
    long previousChargedNanos = chargedNanos;
    chargedNanos = Math.min(waitingNanos, chargedNanos + elapsedNanos);
    observedNanos = nowNanos;
    // A server without workers cannot see that renewals are dropped, so it believes two others.
    boolean reportedByPeers =
        peers.countPeers(
                status -> status.getRenewalsStalled() && status.getStalledTerm() == term, nowNanos)
            >= 2;
    if (waitingNanos >= Timeouts.STALL_NANOS || reportedByPeers) {
      monitor.suspendAttestations(nowNanos);
    }
    if (nowNanos - replacedNanos > Timeouts.BACKOFF_RESET_NANOS) {
      stallBackoffCount = 0;
    }
    shortLeases.updateState(replica.getApplied().state());
    if (previousChargedNanos < SHORT_LEASE_STALL_NANOS && chargedNanos >= SHORT_LEASE_STALL_NANOS) {
      hasShortLease = shortLeases.hasShortLeaseTask();
    }
    // A large transfer delays all requests in order, and would do so under any successor.
    boolean isDelayedByTransfer =
        isSaturated
            && gateway.getUngrantedNanos() < SHORT_LEASE_STALL_NANOS
            && batchNanos <= nowNanos - barriers.getPassedSentNanos();
    long baseNanos =
        hasShortLease && stallBackoffCount <= 1 && !isDelayedByTransfer
            ? SHORT_LEASE_STALL_NANOS
            : Timeouts.STALL_NANOS;
    // Replacing each new leader of a cluster that is short of CPU would let every lease run out.
    long timeoutNanos =
        haveSeveralLeadersFailed()
            ? Timeouts.MAX_STALL_NANOS
            : baseNanos << Math.max(0, stallBackoffCount - 1);
    boolean stalled = chargedNanos >= timeoutNanos && replica.getReloadReason() == null;
    stalledTerm = stalled || reportedByPeers ? term : 0;
    renewalsStalled = stalled && barrierNanos < baseNanos / 2;
  }

  /** A faulty minority can supply the first two leaders, or more in a cluster of seven voters. */
  private boolean haveSeveralLeadersFailed() {
    long voterCount = peers.getMembers().stream().filter(Member::getVoter).count();
    return replacedLeaderCount >= Math.max(2, (voterCount - 1) / 2);
  }

  /** Unlike stallBackoffCount, this includes the leaders that were replaced as slow or silent. */
  private void countReplacedLeaders(LogStatus log, long nowNanos) {
    if (barriers.getPassedNanos() - ledNanos > 0) {
      replacedLeaderCount = 0;
    }
    if (log.leaderId() != 0 && log.term() != ledTerm) {
      replacedLeaderCount = ledTerm == 0 ? 0 : replacedLeaderCount + 1;
      ledTerm = log.term();
      ledNanos = nowNanos;
    }
  }
}
