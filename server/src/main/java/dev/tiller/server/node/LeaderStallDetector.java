package dev.tiller.server.node;

import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.admission.CommandForwarder;
import dev.tiller.server.admission.ReadBarriers;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.gateway.Gateway;
import dev.tiller.server.health.HealthView;
import dev.tiller.server.health.PeerTable;
import dev.tiller.server.health.ServiceMonitor;
import dev.tiller.server.log.driver.ReplicatedLog.LogStatus;
import dev.tiller.server.replica.Replica;

/** Decides whether the leader has stopped serving this server's reads or its workers' renewals. */
public final class LeaderStallDetector {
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
  private long observedNanos;

  /** The part of the current wait for which the leader of {@code ledTerm} is responsible. */
  private long chargedNanos;

  private long stalledTerm;
  private long overdueTerm;

  /** The latest term whose leader this server has known. */
  private long ledTerm;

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
  }

  /** Returns the term whose leader is stalled, or 0. */
  public long getStalledTerm() {
    return stalledTerm;
  }

  /** Like {@link #getStalledTerm}, and also while only the backoff keeps that leader. */
  public long getOverdueTerm() {
    return overdueTerm;
  }

  public void describeStall(PeerStatus.Builder status) {
    status.setStalledTerm(stalledTerm).setRenewalsStalled(renewalsStalled);
  }

  /** Excludes the time before {@code nowNanos} from the leader's timeout. */
  public void restartTimeout(long nowNanos) {
    observedNanos = nowNanos;
    chargedNanos = 0;
  }

  public void detectStall(HealthView health, long nowNanos) {
    LogStatus log = context.getLog().getStatus();
    long term = log.term();
    AdaptiveTimeouts timeouts = health.timeouts();
    // A leader does not answer for the time that its election took.
    if (term != ledTerm && log.leaderId() != 0) {
      ledTerm = term;
      restartTimeout(nowNanos);
    }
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
    if (waitingNanos >= timeouts.computeProgressTimeoutNanos(Timeouts.STALL_NANOS)
        || reportedByPeers) {
      monitor.suspendAttestations(nowNanos);
    }
    if (previousChargedNanos < SHORT_LEASE_STALL_NANOS && chargedNanos >= SHORT_LEASE_STALL_NANOS) {
      hasShortLease = replica.getApplied().state().hasShortLeaseTask();
    }
    // Large entries delay all requests in order, and would do so under any successor.
    boolean isDelayedInOrder =
        gateway.getUngrantedNanos() < SHORT_LEASE_STALL_NANOS
            && batchNanos <= nowNanos - barriers.getPassedSentNanos();
    long baseNanos =
        hasShortLease && !isDelayedInOrder ? SHORT_LEASE_STALL_NANOS : Timeouts.STALL_NANOS;
    long progressNanos = computeTimeoutNanos(timeouts, baseNanos, nowNanos);
    boolean isOverdue =
        term == ledTerm && chargedNanos >= progressNanos && replica.getReloadReason() == null;
    boolean stalled =
        isOverdue
            && chargedNanos
                >= computeTimeoutNanos(
                    timeouts, timeouts.applyReplacementBackoff(baseNanos), nowNanos);
    overdueTerm = isOverdue || reportedByPeers ? term : 0;
    stalledTerm = stalled || reportedByPeers ? term : 0;
    renewalsStalled = stalled && barrierNanos < progressNanos / 2;
  }

  /**
   * A slow cluster delays all requests in order. So it does not explain the wait of a renewal that
   * is {@code minNanos} older than a barrier that has passed.
   */
  private long computeTimeoutNanos(AdaptiveTimeouts timeouts, long minNanos, long nowNanos) {
    long barrierAgeNanos = nowNanos - barriers.getPassedSentNanos();
    return Math.min(timeouts.computeProgressTimeoutNanos(minNanos), minNanos + barrierAgeNanos);
  }
}
