package dev.tiller.server.replica;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Members;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.config.Timeouts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The members, and the latest that this server has heard from each of the others. */
final class PeerTable {
  private static final long MAX_WALL_CLOCK_SKEW_MILLIS = 10_000;

  static final class Peer {
    final int id;
    @Nullable PeerStatus status;
    long heardNanos;
    ChainHead head = ChainHead.getDefaultInstance();

    // Maintained by SlowPeers.
    long statusNanos;
    long delayNanos;
    boolean hasNewDelay;
    int slowScore;

    Peer(int id, long nowNanos) {
      this.id = id;
      this.heardNanos = nowNanos;
    }

    boolean isResponsive(long nowNanos) {
      return status != null && nowNanos - heardNanos < Timeouts.RESPONSIVE_NANOS;
    }

    boolean isSilent(long nowNanos) {
      return nowNanos - heardNanos >= Timeouts.SUSPICION_NANOS;
    }

    void markSilent(long nowNanos) {
      if (!isSilent(nowNanos)) {
        heardNanos = nowNanos - Timeouts.SUSPICION_NANOS;
      }
    }

    boolean isServing() {
      return status != null && status.getUnavailableReason().isEmpty();
    }
  }

  private final int serverId;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private List<Member> members = List.of();

  PeerTable(int serverId) {
    this.serverId = serverId;
  }

  List<Member> getMembers() {
    return members;
  }

  void setMembers(List<Member> newMembers, long nowNanos) {
    members = List.copyOf(newMembers);
    peers.keySet().removeIf(id -> !isMember(id));
    for (Member member : members) {
      if (member.getId() != serverId) {
        peers.computeIfAbsent(member.getId(), id -> new Peer(id, nowNanos));
      }
    }
  }

  boolean isMember(int id) {
    return members.stream().anyMatch(member -> member.getId() == id);
  }

  @Nullable Peer findPeer(int id) {
    return peers.get(id);
  }

  Collection<Peer> getPeers() {
    return peers.values();
  }

  /** Peers were not silent during a time in which this server did not run. */
  void discountPause(long pauseNanos, long nowNanos) {
    for (Peer peer : peers.values()) {
      peer.heardNanos += Math.min(pauseNanos, nowNanos - peer.heardNanos);
    }
  }

  boolean isVoterMajority(IntPredicate includesServerId) {
    return Members.isVoterMajority(members, includesServerId);
  }

  /** Counts this server if {@code includesSelf}, and the responsive peers whose status passes. */
  boolean isSharedByMajority(boolean includesSelf, Predicate<PeerStatus> test, long nowNanos) {
    return isVoterMajority(id -> {
      Peer peer = peers.get(id);
      return peer == null
          ? includesSelf
          : peer.status != null && peer.isResponsive(nowNanos) && test.test(peer.status);
    });
  }

  /** Returns whether no follower with a lower id than this server's serves. */
  boolean isFirstServingFollower(int leaderId, long nowNanos) {
    for (Peer peer : peers.values()) {
      if (peer.id < serverId
          && peer.id != leaderId
          && peer.isServing()
          && !peer.isSilent(nowNanos)) {
        return false;
      }
    }
    return true;
  }

  /** Returns true for this server, and for one that is not a member yet. */
  boolean isHealthy(int id, long nowNanos) {
    Peer peer = peers.get(id);
    return peer == null || (peer.isResponsive(nowNanos) && peer.isServing());
  }

  /** Returns another voter that serves and that {@code isAcceptable}, or 0. */
  int findSuccessorId(IntPredicate isAcceptable, long nowNanos) {
    int successorId = 0;
    for (Member member : members) {
      Peer peer = peers.get(member.getId());
      if (member.getVoter()
          && peer != null
          && isAcceptable.test(peer.id)
          && isHealthy(peer.id, nowNanos)) {
        if (!peer.isSilent(nowNanos)) {
          return peer.id;
        }
        successorId = peer.id;
      }
    }
    return successorId;
  }

  /** Counts the responsive peers whose status passes. */
  int countPeers(Predicate<PeerStatus> test, long nowNanos) {
    int count = 0;
    for (Peer peer : peers.values()) {
      count += peer.status != null && peer.isResponsive(nowNanos) && test.test(peer.status) ? 1 : 0;
    }
    return count;
  }

  List<Integer> getSuspectedIds(long nowNanos) {
    List<Integer> ids = new ArrayList<>();
    for (Peer peer : peers.values()) {
      if (peer.isSilent(nowNanos)) {
        ids.add(peer.id);
      }
    }
    return ids;
  }

  /** Returns the peers that a majority finds silent, or that say that they do not serve. */
  List<Integer> getFailedIds(long nowNanos) {
    List<Integer> ids = new ArrayList<>();
    for (Peer peer : peers.values()) {
      if (!peer.isServing()
          || isSharedByMajority(
              peer.isSilent(nowNanos),
              status -> status.getSuspectedServerIdsList().contains(peer.id),
              nowNanos)) {
        ids.add(peer.id);
      }
    }
    return ids;
  }

  /** Returns the median applied index of the responsive peers, so that one cannot distort it. */
  long getMedianAppliedIndex(long nowNanos) {
    return getMedian(PeerStatus::getAppliedIndex, nowNanos);
  }

  /**
   * Returns {@code ownMillis}, or the peers' median if a majority of the voters contradicts it. So
   * one wrong wall clock launches no schedule early, and shortens no drain or restart delay.
   */
  long correctWallMillis(long ownMillis, long nowNanos) {
    Predicate<PeerStatus> contradicts =
        status ->
            status.getWallTimeMs() != 0
                && Math.abs(status.getWallTimeMs() - ownMillis) > MAX_WALL_CLOCK_SKEW_MILLIS;
    return isSharedByMajority(false, contradicts, nowNanos)
        ? getMedian(PeerStatus::getWallTimeMs, nowNanos)
        : ownMillis;
  }

  private long getMedian(ToLongFunction<PeerStatus> getValue, long nowNanos) {
    long[] values =
        peers.values().stream()
            .filter(peer -> peer.isResponsive(nowNanos))
            .mapToLong(peer -> peer.status == null ? 0 : getValue.applyAsLong(peer.status))
            .sorted()
            .toArray();
    return values.length == 0 ? 0 : values[values.length / 2];
  }
}
