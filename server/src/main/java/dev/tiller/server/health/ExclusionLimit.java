package dev.tiller.server.health;

import dev.tiller.core.model.Member;
import dev.tiller.server.config.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether the other servers can take a slow server's workers. If they cannot, its exclusion
 * would only make them slow too. See journal/bug-N703-exclusion-fills-other-servers.md.
 */
final class ExclusionLimit {
  /**
   * Exclusions may raise a server's connections to this multiple of its share among all servers.
   */
  private static final int MAX_LOAD_FACTOR = 2;

  private final int serverId;
  private final HealthTable table;
  private final int maxConnectionCount;

  /** When each server was last seen excluded, for {@link SlowExclusion#RELAPSE_NANOS}. */
  private final Map<Integer, Long> excludedNanosById = new HashMap<>();

  /** When each current exclusion began. */
  private final Map<Integer, Long> startNanosById = new HashMap<>();

  private boolean isSelfExcluded;
  private volatile int workerCount;

  ExclusionLimit(int serverId, HealthTable table, int maxConnectionCount) {
    this.serverId = serverId;
    this.table = table;
    this.maxConnectionCount = maxConnectionCount;
  }

  /** Thread-safe. */
  void setWorkerCount(int count) {
    workerCount = count;
  }

  int getWorkerCount() {
    return workerCount;
  }

  int getMaxConnectionCount() {
    return maxConnectionCount;
  }

  void recordExclusions(boolean isExcluded, long nowNanos) {
    isSelfExcluded = isExcluded;
    for (Member member : table.getMembers()) {
      int id = member.getId();
      if (!isExcluded(id)) {
        startNanosById.remove(id);
      } else if (nowNanos - startNanosById.computeIfAbsent(id, _ -> nowNanos)
          >= Timeouts.SLOW_RECOVERY_NANOS / 2) {
        // A shorter exclusion was undone, because several had begun at once.
        excludedNanosById.put(id, nowNanos);
      }
    }
    excludedNanosById.values().removeIf(nanos -> nowNanos - nanos >= SlowExclusion.RELAPSE_NANOS);
  }

  /** Returns whether the server {@code id} may leave service, or if it is excluded, remain so. */
  boolean permitsExclusion(int id) {
    List<Member> members = table.getMembers();
    int remainingCount = 0;
    double smallestLimit = Double.POSITIVE_INFINITY;
    for (Member member : members) {
      if (member.getId() != id && canTakeWorkers(member.getId(), id)) {
        remainingCount++;
        smallestLimit = Math.min(smallestLimit, getConnectionLimit(member.getId()));
      }
    }
    // A worker's hash ignores the limits, so the smallest one is reached first.
    return computeConnectionCount(remainingCount)
        <= Math.min(smallestLimit, MAX_LOAD_FACTOR * computeConnectionCount(members.size()));
  }

  /**
   * A server that has just returned keeps its share of the limit, so slowness that follows the load
   * cannot move through the servers. If several leave at once, those with higher ids return.
   */
  private boolean canTakeWorkers(int id, int slowId) {
    PeerHealth peer = table.findPeer(id);
    if (peer != null && peer.isSilent()) {
      return false;
    } else if (isExcluded(slowId)) {
      return !isExcluded(id) || id > slowId;
    }
    return !isExcluded(id)
        && !excludedNanosById.containsKey(id)
        && (peer == null || !peer.report.getIsUnfitToLead());
  }

  private boolean isExcluded(int id) {
    PeerHealth peer = table.findPeer(id);
    return peer == null ? id == serverId && isSelfExcluded : peer.report.getIsExcluded();
  }

  /** A server of version 0.3.0 reports no limit. */
  private int getConnectionLimit(int id) {
    PeerHealth peer = table.findPeer(id);
    int reportedCount = peer == null ? 0 : peer.report.getMaxWorkerConnectionCount();
    return reportedCount > 0 ? reportedCount : maxConnectionCount;
  }

  /** Returns the connections of each of {@code serverCount} servers that hold all workers. */
  private double computeConnectionCount(int serverCount) {
    long voterCount = table.getMembers().stream().filter(Member::getVoter).count();
    long countPerWorker = 1 + Math.max(1, (voterCount - 1) / 2);
    return (double) workerCount * countPerWorker / (double) Math.max(serverCount, countPerWorker);
  }
}
