package dev.tiller.server.leader;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.wire.LargeTransfer;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.health.PeerTable;

/**
 * Tells all servers while the leader replicates large commands. On narrow links these delay and
 * displace its reports, as they would any successor's. See journal/one-probe.md.
 */
final class LargeTransferAnnouncer {
  /** At 10 Mbit/s, four copies of this take about as long as a leader may be silent. */
  private static final int MIN_BYTES_IN_FLIGHT = 48 << 10;

  private final NodeContext context;
  private final PeerTable peers;
  private boolean wasActive;
  private long announcedNanos;

  LargeTransferAnnouncer(NodeContext context, PeerTable peers) {
    this.context = context;
    this.peers = peers;
  }

  /** Call it before the commands' entry is proposed, so that the announcement precedes it. */
  void announceIfDue(int bytesInFlight) {
    long nowNanos = context.readNanos();
    boolean isActive = bytesInFlight >= MIN_BYTES_IN_FLIGHT;
    if (isActive == wasActive && (!isActive || nowNanos - announcedNanos < Timeouts.RESEND_NANOS)) {
      return;
    }
    announcedNanos = nowNanos;
    wasActive = isActive;
    LargeTransfer transfer =
        LargeTransfer.newBuilder()
            .setEndNanos(nowNanos + (isActive ? Timeouts.STALL_NANOS : 0))
            .setMaxDelayNanos(Timeouts.STALL_NANOS)
            .build();
    for (Member member : peers.getMembers()) {
      context.sendMessage(member.getId(), PeerMessage.newBuilder().setLargeTransfer(transfer));
    }
  }
}
