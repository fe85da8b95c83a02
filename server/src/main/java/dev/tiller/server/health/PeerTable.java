package dev.tiller.server.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Members;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.config.Timeouts;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The members, and the latest that this server has heard from each of the others. */
public final class PeerTable {
  private static final long MAX_WALL_CLOCK_SKEW_MILLIS = 10_000;

  public static final class Peer {
    public final int id;
    public @Nullable PeerStatus status;
    public long heardNanos;
    public ChainHead head = ChainHead.getDefaultInstance();
    public long statusNanos;

    Peer(int id, long nowNanos) {
      this.id = id;
      this.heardNanos = nowNanos;
    }

    public boolean isResponsive(long nowNanos) {
      return status != null && nowNanos - heardNanos < Timeouts.RESPONSIVE_NANOS;
    }

    public boolean isServing() {
      return status != null && status.getUnavailableReason().isEmpty();
    }
  }

  private final int serverId;
  private final Supplier<HealthView> health;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private List<Member> members = List.of();
  // The last wall time that a majority confirmed, or 0, and the monotonic time of that.
  private long confirmedWallMillis;
  private long confirmedNanos;
  // That of the latest entry that this process has applied, or 0.
  private long loggedWallMillis;
  // While every known clock is behind the log: the wall time less the monotonic one.
  private long loggedOffsetMillis = Long.MIN_VALUE;
  // The end of the last pause that was long enough to outdate the peers' wall times.
  private OptionalLong resumedNanos = OptionalLong.empty();
  // The last call of correctWallMillis, which each tick makes.
  private OptionalLong correctedNanos = OptionalLong.empty();

  public PeerTable(int serverId, Supplier<HealthView> health) {
    this.serverId = serverId;
    this.health = health;
  }

  public List<Member> getMembers() {
    return members;
  }

  public void setMembers(List<Member> newMembers, long nowNanos) {
    members = List.copyOf(newMembers);
    peers.keySet().removeIf(id -> !isMember(id));
    for (Member member : members) {
      if (member.getId() != serverId) {
        peers.computeIfAbsent(member.getId(), id -> new Peer(id, nowNanos));
      }
    }
  }

  public boolean isMember(int id) {
    return members.stream().anyMatch(member -> member.getId() == id);
  }

  public @Nullable Peer findPeer(int id) {
    return peers.get(id);
  }

  public Collection<Peer> getPeers() {
    return peers.values();
  }

  /** Peers were not silent during a time in which this server did not run. */
  public void discountPause(long pauseNanos, long nowNanos) {
    if (pauseNanos >= Timeouts.RESPONSIVE_NANOS) {
      resumedNanos = OptionalLong.of(nowNanos);
    }
    for (Peer peer : peers.values()) {
      peer.heardNanos += Math.min(pauseNanos, nowNanos - peer.heardNanos);
    }
  }

  /** Returns whether this server alone finds {@code peer} silent or stuck. */
  public boolean isSilent(Peer peer) {
    return health.get().silentIds().contains(peer.id);
  }

  /** Like {@link #isSilent}, and also if it finds {@code peer} slow. */
  public boolean isSuspected(Peer peer) {
    return isSilent(peer) || health.get().slowIds().contains(peer.id);
  }

  public boolean isVoterMajority(IntPredicate includesServerId) {
    return Members.isVoterMajority(members, includesServerId);
  }

  /** Counts this server if {@code includesSelf}, and the responsive peers whose status passes. */
  public boolean isSharedByMajority(
      boolean includesSelf, Predicate<PeerStatus> test, long nowNanos) {
    return isVoterMajority(id -> {
      Peer peer = peers.get(id);
      return peer == null
          ? includesSelf
          : peer.status != null && peer.isResponsive(nowNanos) && test.test(peer.status);
    });
  }

  /** Returns whether no follower with a lower id than this server's serves. */
  public boolean isFirstServingFollower(int leaderId) {
    for (Peer peer : peers.values()) {
      if (peer.id < serverId && peer.id != leaderId && peer.isServing() && !isSuspected(peer)) {
        return false;
      }
    }
    return true;
  }

  /** Returns true for this server. */
  public boolean isResponsive(int id, long nowNanos) {
    Peer peer = peers.get(id);
    return peer == null || peer.isResponsive(nowNanos);
  }

  /** Returns true for this server, and for one that is not a member yet. */
  public boolean isHealthy(int id, long nowNanos) {
    Peer peer = peers.get(id);
    return peer == null || (peer.isResponsive(nowNanos) && peer.isServing());
  }

  /** Returns the best other voter that serves and that {@code isAcceptable}, or 0. */
  public int findSuccessorId(IntPredicate isAcceptable, long nowNanos) {
    List<Integer> rankedIds = health.get().successorIds();
    return members.stream()
        .filter(Member::getVoter)
        .map(member -> peers.get(member.getId()))
        .filter(peer -> peer != null && isAcceptable.test(peer.id) && isHealthy(peer.id, nowNanos))
        .min(
            Comparator.<Peer, Boolean>comparing(peer -> !rankedIds.contains(peer.id))
                .thenComparingInt(peer -> rankedIds.indexOf(peer.id)))
        .map(peer -> peer.id)
        .orElse(0);
  }

  /** Counts the responsive peers whose status passes. */
  public int countPeers(Predicate<PeerStatus> test, long nowNanos) {
    int count = 0;
    for (Peer peer : peers.values()) {
      count += peer.status != null && peer.isResponsive(nowNanos) && test.test(peer.status) ? 1 : 0;
    }
    return count;
  }

  /** Returns the peers that the {@link HealthPolicy} finds faulty, or that do not serve. */
  public List<Integer> getFailedIds() {
    List<Integer> faultyIds = health.get().faultyIds();
    return peers.values().stream()
        .filter(peer -> !peer.isServing() || faultyIds.contains(peer.id))
        .map(peer -> peer.id)
        .toList();
  }

  /** Returns the median applied index of the responsive peers, so that one cannot distort it. */
  public long getMedianAppliedIndex(long nowNanos) {
    return getMedian(_ -> true, PeerStatus::getAppliedIndex, nowNanos);
  }

  public void recordLoggedWallMillis(long wallMillis) {
    loggedWallMillis = wallMillis;
  }

  /**
   * Like {@link #correctWallMillis}, but a leader that has yet to hear a majority's clocks does not
   * advance the log's time, because it deletes records by that.
   */
  public long correctLeaderWallMillis(long ownMillis, long nowNanos) {
    long correctedMillis = correctWallMillis(ownMillis, nowNanos);
    return confirmedWallMillis == 0
            && loggedWallMillis != 0
            && !isSharedByMajority(true, _ -> true, nowNanos)
        ? Math.min(correctedMillis, loggedWallMillis)
        : correctedMillis;
  }

  /**
   * Returns {@code ownMillis}, or the peers' median if a majority of the voters contradicts it. So
   * one wrong wall clock launches no schedule early, and shortens no drain or restart delay. While
   * no majority answers, a clock that has stepped yields to the last confirmed time and the time
   * since.
   */
  public long correctWallMillis(long ownMillis, long nowNanos) {
    Predicate<PeerStatus> contradicts =
        status ->
            status.getWallTimeMs() != 0
                && Math.abs(status.getWallTimeMs() - ownMillis) > MAX_WALL_CLOCK_SKEW_MILLIS;
    // A leader's round can precede the tick that calls discountPause.
    if (NANOSECONDS.toMillis(nowNanos - correctedNanos.orElse(nowNanos))
        >= MAX_WALL_CLOCK_SKEW_MILLIS / 2) {
      resumedNanos = OptionalLong.of(nowNanos);
    }
    correctedNanos = OptionalLong.of(nowNanos);
    boolean mayBeOutdated =
        resumedNanos.isPresent() && nowNanos - resumedNanos.getAsLong() < Timeouts.RESPONSIVE_NANOS;
    if (!mayBeOutdated && isSharedByMajority(true, contradicts.negate(), nowNanos)) {
      confirmedWallMillis = ownMillis;
    } else if (!mayBeOutdated && isSharedByMajority(false, contradicts, nowNanos)) {
      confirmedWallMillis = getMedian(Member::getVoter, PeerStatus::getWallTimeMs, nowNanos);
    } else if (confirmedWallMillis == 0) {
      return selectUnconfirmedWallMillis(ownMillis, nowNanos);
    } else {
      long expectedMillis = confirmedWallMillis + (nowNanos - confirmedNanos) / 1_000_000;
      return Math.abs(ownMillis - expectedMillis) > MAX_WALL_CLOCK_SKEW_MILLIS
          ? expectedMillis
          : ownMillis;
    }
    confirmedNanos = nowNanos;
    return confirmedWallMillis;
  }

  /**
   * Returns the earliest of the known clocks that is not behind the log. The log bounds the error
   * of a time that is too early, whereas nothing bounds that of one that is too late. Without such
   * a clock, the log's time continues at the rate of the monotonic clock.
   */
  private long selectUnconfirmedWallMillis(long ownMillis, long nowNanos) {
    LongStream peerMillis =
        peers.values().stream()
            .filter(peer -> peer.isResponsive(nowNanos))
            .mapToLong(peer -> peer.status == null ? 0 : peer.status.getWallTimeMs());
    OptionalLong knownMillis =
        LongStream.concat(LongStream.of(ownMillis), peerMillis)
            .filter(millis -> millis > Math.max(0, loggedWallMillis - MAX_WALL_CLOCK_SKEW_MILLIS))
            .min();
    long monotonicMillis = nowNanos / 1_000_000;
    loggedOffsetMillis =
        knownMillis.isPresent()
            ? Long.MIN_VALUE
            : Math.max(loggedOffsetMillis, loggedWallMillis - monotonicMillis);
    long earliestMillis = knownMillis.orElseGet(() -> loggedOffsetMillis + monotonicMillis);
    return Math.abs(earliestMillis - ownMillis) > MAX_WALL_CLOCK_SKEW_MILLIS
        ? earliestMillis
        : ownMillis;
  }

  private long getMedian(
      Predicate<Member> isCounted, ToLongFunction<PeerStatus> getValue, long nowNanos) {
    long[] values =
        members.stream()
            .filter(isCounted)
            .map(member -> peers.get(member.getId()))
            .filter(peer -> peer != null && peer.isResponsive(nowNanos))
            .mapToLong(peer -> peer.status == null ? 0 : getValue.applyAsLong(peer.status))
            .sorted()
            .toArray();
    return values.length == 0 ? 0 : values[values.length / 2];
  }
}
