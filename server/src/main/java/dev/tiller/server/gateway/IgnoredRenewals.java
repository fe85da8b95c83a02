package dev.tiller.server.gateway;

import dev.tiller.core.model.Members;
import dev.tiller.core.state.ClusterState;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Measures for how long the leader has been confirming batches without applying their renewals.
 * Thread-safe.
 */
final class IgnoredRenewals {
  /** Workers leave a gateway that grants nothing, so their silence does not clear the leader. */
  private static final long SILENT_MEMORY_NANOS = 10_000_000_000L;

  private static final long GRANTED_MEMORY_NANOS = 500_000_000;

  /** The leaders that have declined a worker since its renewal at {@code renewalSequence}. */
  private record Declines(long renewalSequence, IntSet leaderIds) {}

  private final Int2ObjectMap<Declines> declinesByWorkerId = new Int2ObjectOpenHashMap<>();
  private volatile int leaderId;
  private volatile boolean ignoring;
  private volatile long firstIgnoredNanos;
  private long lastIgnoredNanos;
  private volatile boolean grantedSinceIgnored;

  long getUngrantedNanos(long nowNanos) {
    return ignoring ? nowNanos - firstIgnoredNanos : 0;
  }

  void clear(int newLeaderId) {
    leaderId = newLeaderId;
    ignoring = false;
  }

  void recordGrant() {
    grantedSinceIgnored = true;
  }

  /**
   * Counts against the leader unless a majority of the voters has declined this worker as leaders.
   * One of those is healthy, so another election would not help.
   */
  synchronized void recordDeclinedRenewal(ClusterState state, int workerId, long nowNanos) {
    long renewalSequence = state.getRenewalSequence(workerId);
    Declines declines = declinesByWorkerId.get(workerId);
    if (declines == null || declines.renewalSequence() != renewalSequence) {
      declines = new Declines(renewalSequence, new IntArraySet());
      declinesByWorkerId.put(workerId, declines);
    }
    IntSet leaderIds = declines.leaderIds();
    leaderIds.add(leaderId);
    if (!Members.isVoterMajority(state.getClusterInfo().getMembersList(), leaderIds::contains)) {
      recordIgnoredRenewal(nowNanos);
    }
  }

  synchronized void recordIgnoredRenewal(long nowNanos) {
    lastIgnoredNanos = nowNanos;
    grantedSinceIgnored = false;
    if (!ignoring) {
      firstIgnoredNanos = nowNanos;
      ignoring = true;
    }
  }

  synchronized void handleTimers(long nowNanos) {
    long memoryNanos = grantedSinceIgnored ? GRANTED_MEMORY_NANOS : SILENT_MEMORY_NANOS;
    if (ignoring && nowNanos - lastIgnoredNanos > memoryNanos) {
      ignoring = false;
    }
  }
}
