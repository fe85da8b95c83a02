package dev.tiller.server.replica;

import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.consensus.ReplicatedLog.LogStatus;
import dev.tiller.server.gateway.Gateway;

/** Decides whether the leader has stopped serving this server's reads or its workers' renewals. */
final class LeaderStallDetector {
  private static final int MAX_STALL_BACKOFF_COUNT = 3;
  private static final int BACKLOG_ENTRY_COUNT = 32;

  private final NodeContext context;
  private final PeerTable peers;
  private final Replica replica;
  private final CommandForwarder forwarder;
  private final ReadBarriers barriers;
  private final Gateway gateway;
  private final ServiceMonitor monitor;
  private long observedTerm;
  private long observedTermNanos;
  private long observedIndex;
  private long stalledTerm;
  private int stallBackoffCount;
  private long replacedNanos;
  private boolean renewalsStalled;

  LeaderStallDetector(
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
    this.observedTermNanos = context.readNanos();
  }

  /** Returns the term whose leader is stalled, or 0. */
  long getStalledTerm() {
    return stalledTerm;
  }

  void describeStall(PeerStatus.Builder status) {
    status.setStalledTerm(stalledTerm).setRenewalsStalled(renewalsStalled);
  }

  /** Excludes the time before {@code nowNanos} from the leader's timeout. */
  void restartTimeout(long nowNanos) {
    observedTermNanos = nowNanos;
  }

  /** {@code leaderTerm} is the term of the leader that this server follows. */
  void detectStall(long leaderTerm, long nowNanos) {
    LogStatus log = context.getLog().getStatus();
    long term = log.term();
    long previousIndex = observedIndex;
    observedIndex = replica.getApplied().appliedIndex();
    boolean catchingUp = monitor.isLagging() && observedIndex != previousIndex;
    // A server that is behind with apply cannot tell whether the leader is at fault.
    if (term != observedTerm || log.backlogEntryCount() > BACKLOG_ENTRY_COUNT || catchingUp) {
      if (term != observedTerm && stalledTerm != 0) {
        stallBackoffCount = Math.min(stallBackoffCount + 1, MAX_STALL_BACKOFF_COUNT);
        replacedNanos = nowNanos;
      }
      observedTerm = term;
      observedTermNanos = nowNanos;
    }
    long barrierNanos = nowNanos - barriers.getPassedNanos();
    long renewalNanos =
        Math.max(forwarder.getBatchWaitNanos(nowNanos), gateway.getUngrantedNanos());
    long waitingNanos = Math.max(barrierNanos, renewalNanos);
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
    PeerTable.Peer leader = peers.findPeer(replica.getLeaderId());
    boolean silent =
        stallBackoffCount == 0
            && leader != null
            && leaderTerm == term
            && nowNanos - leader.heardNanos >= Timeouts.SILENT_STALL_NANOS;
    // Replacing each new leader of a cluster that is short of CPU would let every lease run out.
    long timeoutNanos =
        silent
            ? Timeouts.SILENT_STALL_NANOS
            : Timeouts.STALL_NANOS << Math.max(0, stallBackoffCount - 1);
    boolean stalled =
        Math.min(waitingNanos, nowNanos - observedTermNanos) >= timeoutNanos
            && replica.getReloadReason() == null;
    stalledTerm = stalled || reportedByPeers ? term : 0;
    renewalsStalled = stalled && !silent && barrierNanos < Timeouts.STALL_NANOS / 2;
  }
}
