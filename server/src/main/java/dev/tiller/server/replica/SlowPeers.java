package dev.tiller.server.replica;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.protocol.wire.StatusEcho;
import dev.tiller.server.config.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Finds the peers that are much slower than a quorum: in the round trip of a status, in a write to
 * their log, or in running their replica thread. A cluster that is slow as a whole has none.
 */
final class SlowPeers {
  private static final int DELAY_RATIO = 4;
  private static final int SLOWDOWN_RATIO = 3;

  /** A peer's score rises if more than a third of its samples are slow, as under packet loss. */
  private static final int SLOW_SAMPLE_WEIGHT = 2;

  private static final int SLOW_SCORE =
      (int) (SLOW_SAMPLE_WEIGHT * Timeouts.SLOW_DETECTION_NANOS / Timeouts.STATUS_INTERVAL_NANOS);
  private static final int MAX_SCORE = SLOW_SCORE * 3 / 2;

  private final int serverId;
  private final PeerTable peers;

  SlowPeers(int serverId, PeerTable peers) {
    this.serverId = serverId;
    this.peers = peers;
  }

  /** Measures the round trip of the status of this server that {@code status} echoes. */
  void recordStatus(PeerTable.Peer peer, PeerStatus status, long nowNanos) {
    peer.statusNanos = nowNanos;
    for (StatusEcho echo : status.getEchoesList()) {
      if (echo.getServerId() == serverId) {
        long delayNanos = Math.max(0, nowNanos - echo.getSentNanos()) + status.getWriteNanos();
        peer.delayNanos = peer.hasNewDelay ? Math.max(peer.delayNanos, delayNanos) : delayNanos;
        peer.hasNewDelay = true;
      }
    }
  }

  /** Takes one sample of each peer that has sent a status. So a single pause counts only once. */
  void updateScores(long nowNanos) {
    List<PeerTable.Peer> voters = new ArrayList<>();
    int voterCount = 0;
    for (Member member : peers.getMembers()) {
      PeerTable.Peer peer = peers.findPeer(member.getId());
      voterCount += member.getVoter() ? 1 : 0;
      if (member.getVoter() && peer != null && peer.isResponsive(nowNanos)) {
        voters.add(peer);
      }
    }
    int quorumRank = Math.max(0, voterCount / 2 - 1);
    double maxDelayNanos =
        Math.max(
            (double) Timeouts.SLOW_DELAY_NANOS,
            DELAY_RATIO * selectValue(voters, quorumRank, peer -> (double) peer.delayNanos));
    double maxSlowdown = SLOWDOWN_RATIO * selectValue(voters, quorumRank, SlowPeers::getSlowdown);
    for (PeerTable.Peer peer : peers.getPeers()) {
      if (!peer.isResponsive(nowNanos)) {
        peer.slowScore = 0;
      } else if (peer.hasNewDelay) {
        boolean isSlow =
            (double) peer.delayNanos > maxDelayNanos || getSlowdown(peer) > maxSlowdown;
        peer.slowScore =
            Math.clamp(peer.slowScore + (isSlow ? SLOW_SAMPLE_WEIGHT : -1L), 0, MAX_SCORE);
      }
      peer.hasNewDelay = false;
    }
  }

  void describePeers(PeerStatus.Builder status, long nowNanos) {
    status.setSentNanos(nowNanos);
    for (PeerTable.Peer peer : peers.getPeers()) {
      if (peer.status != null && peer.isResponsive(nowNanos)) {
        status.addEchoes(
            StatusEcho.newBuilder()
                .setServerId(peer.id)
                .setSentNanos(peer.status.getSentNanos() + (nowNanos - peer.statusNanos)));
      }
      if (peer.slowScore >= SLOW_SCORE) {
        status.addSlowServerIds(peer.id);
      }
    }
  }

  private static double getSlowdown(PeerTable.Peer peer) {
    return peer.status == null ? 1 : Math.max(1, peer.status.getThreadSlowdown());
  }

  /** Returns the value at {@code rank} in ascending order, or infinity if there are too few. */
  private static double selectValue(
      List<PeerTable.Peer> voters, int rank, ToDoubleFunction<PeerTable.Peer> getValue) {
    return voters.stream()
        .mapToDouble(getValue)
        .sorted()
        .skip(rank)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }
}
