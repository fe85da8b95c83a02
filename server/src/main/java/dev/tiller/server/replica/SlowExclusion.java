package dev.tiller.server.replica;

import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.config.Timeouts;

/**
 * Takes this server out of service, and so out of leadership, while a majority of the voters finds
 * it slow. It keeps its vote. Only peers that serve count, so a majority always stays in service.
 */
final class SlowExclusion {
  static final String REASON = "a majority of the voters finds its network, disk or processor slow";

  private static final int MAX_BACKOFF_COUNT = 5;

  private final int serverId;
  private final PeerTable peers;
  private final long startNanos;
  private boolean isExcluded;
  private boolean wasExcluded;
  private int backoffCount;
  private long accusedNanos;
  private long slowLeaderNanos;
  private boolean isTolerated;

  SlowExclusion(int serverId, PeerTable peers, long nowNanos) {
    this.serverId = serverId;
    this.peers = peers;
    startNanos = nowNanos;
    accusedNanos = nowNanos;
    slowLeaderNanos = nowNanos;
  }

  boolean isExcluded() {
    return isExcluded;
  }

  void recordStatus(PeerStatus status, long nowNanos) {
    if (status.getLeaderTerm() != 0 && status.getSlowExclusion()) {
      slowLeaderNanos = nowNanos;
    }
  }

  void updateExclusion(boolean isLeading, long nowNanos) {
    // A server that has just started is slow until its code is compiled.
    boolean isAccused =
        nowNanos - startNanos >= Timeouts.BACKOFF_RESET_NANOS
            && peers.isSharedByMajority(
                false,
                status ->
                    status.getUnavailableReason().isEmpty()
                        && status.getSlowServerIdsList().contains(serverId),
                nowNanos);
    long wellNanos = nowNanos - accusedNanos;
    if (!isAccused) {
      isExcluded &= wellNanos < Timeouts.SLOW_RECOVERY_NANOS << backoffCount;
      isTolerated &= isLeading && wellNanos < Timeouts.SLOW_RECOVERY_NANOS << MAX_BACKOFF_COUNT;
      return;
    }
    // If the successor of a slow leader is slow at once, the cause is the load and not the server.
    isTolerated =
        isLeading && (isTolerated || nowNanos - slowLeaderNanos < Timeouts.RECONNECT_GRACE_NANOS);
    if (!isExcluded && !isTolerated) {
      // Some servers are slow only under load, so each relapse doubles the time out of service.
      boolean isRelapse =
          wasExcluded && wellNanos < Timeouts.SLOW_RECOVERY_NANOS << (MAX_BACKOFF_COUNT + 1);
      backoffCount = isRelapse ? Math.min(backoffCount + 1, MAX_BACKOFF_COUNT) : 0;
      isExcluded = true;
      wasExcluded = true;
    }
    accusedNanos = nowNanos;
  }
}
