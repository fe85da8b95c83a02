package dev.tiller.server.leader;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.wire.LargeTransfer;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.health.PeerTable;

/**
 * Tells all servers while the leader replicates large commands. On slow links its heartbeats wait
 * behind them, as those of any successor would. See journal/bug-N23-saturated-links.md.
 */
final class LargeTransferAnnouncer {
  /** At 10 Mbit/s, four copies of this take about as long as a leader may be silent. */
  private static final int MIN_BYTES_IN_FLIGHT = 48 << 10;

  /**
   * 4 Mbit/s. A leader with a slower uplink is replaced, because a successor is likely to be
   * faster.
   */
  private static final long MAX_NANOS_PER_BYTE = 2_000;

  private static final long MAX_CATCH_UP_NANOS = 15 * Timeouts.RESPONSIVE_NANOS;

  private final NodeContext context;
  private final PeerTable peers;
  private boolean wasActive;
  private long peakBytes;
  private long updatedNanos;

  /** A commit needs only a quorum, so the other followers may need as long again to catch up. */
  private long catchUpNanos;

  private long announcedNanos;

  LargeTransferAnnouncer(NodeContext context, PeerTable peers) {
    this.context = context;
    this.peers = peers;
    updatedNanos = context.readNanos();
  }

  /** Call it before the commands' entry is proposed, so that the announcement precedes it. */
  void announceIfDue(int bytesInFlight) {
    long nowNanos = context.readNanos();
    boolean isActive = bytesInFlight >= MIN_BYTES_IN_FLIGHT;
    long elapsedNanos = nowNanos - updatedNanos;
    updatedNanos = nowNanos;
    catchUpNanos =
        Math.clamp(
            catchUpNanos + (wasActive ? elapsedNanos : -elapsedNanos), 0, MAX_CATCH_UP_NANOS);
    peakBytes = Math.max(bytesInFlight, wasActive || catchUpNanos > 0 ? peakBytes : 0);
    if (isActive == wasActive
        && (!isActive || nowNanos - announcedNanos < Timeouts.STATUS_INTERVAL_NANOS)) {
      return;
    }
    announcedNanos = nowNanos;
    wasActive = isActive;
    long remainingNanos = catchUpNanos + (isActive ? Timeouts.RESPONSIVE_NANOS : 0);
    LargeTransfer transfer =
        LargeTransfer.newBuilder()
            .setEndNanos(nowNanos + remainingNanos)
            .setMaxDelayNanos(peakBytes * (peers.getMembers().size() - 1) * MAX_NANOS_PER_BYTE)
            .build();
    for (Member member : peers.getMembers()) {
      context.sendMessage(member.getId(), PeerMessage.newBuilder().setLargeTransfer(transfer));
    }
  }
}
