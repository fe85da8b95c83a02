package dev.tiller.server.replica;

import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.health.PeerTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the log fetches a peer's snapshot, and whose: to reload a damaged state, or to catch
 * up in time that follows the size of the state instead of the lag. Replay continues during the
 * latter, so a fetch that fails delays nothing.
 */
final class StateFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(StateFetcher.class);
  private static final int CAUGHT_UP_ENTRY_COUNT = 100;

  /** Replaying one entry takes about as long as transferring this many jobs. */
  private static final int JOBS_PER_ENTRY = 2;

  /** The same for the jobs' content. See journal/catch-up.md. */
  private static final int CONTENT_BYTES_PER_ENTRY = 4 << 10;

  private final NodeContext context;
  private final PeerTable peers;
  private final int minLagEntryCount;
  private @Nullable String reloadReason;
  private long reloadStartNanos;
  private boolean isReloadOverdue;
  private boolean isFetching;
  private long earliestFetchNanos;

  // A server that cannot keep up would otherwise fetch the state again and again.
  private boolean fetchedSinceCaughtUp;

  StateFetcher(NodeContext context, PeerTable peers) {
    this.context = context;
    this.peers = peers;
    this.minLagEntryCount = context.environment().getMinFetchLagEntryCount();
    this.earliestFetchNanos = context.readNanos();
  }

  /** Returns why the state is being reloaded, or null. */
  @Nullable String getReloadReason() {
    return reloadReason != null && isReloadOverdue
        ? reloadReason + ", but no majority serves to confirm one" + DivergenceDetector.ADVICE
        : reloadReason;
  }

  void startReload(String reason) {
    reloadReason = reason;
    reloadStartNanos = context.readNanos();
    isReloadOverdue = false;
    // Peers first finish their own comparisons, so that a damaged one is not chosen.
    earliestFetchNanos = context.readNanos() + Timeouts.SUSPICION_NANOS;
    context.getLog().suspendDelivery();
  }

  /** Returns why the reload began, or null if there was none. */
  @Nullable String endReload() {
    String reason = reloadReason;
    reloadReason = null;
    return reason;
  }

  void handleTimers(long appliedIndex, long nowNanos) {
    isReloadOverdue =
        reloadReason != null
            && nowNanos - reloadStartNanos >= Timeouts.RECOVERY_ADVICE_NANOS
            && !peers.isSharedByMajority(
                false, status -> status.getUnavailableReason().isEmpty(), nowNanos);
    PeerStatus newest = findNewestStatus();
    long lagEntryCount = newest.getAppliedIndex() - appliedIndex;
    if (lagEntryCount <= Math.min(CAUGHT_UP_ENTRY_COUNT, minLagEntryCount / 2)) {
      fetchedSinceCaughtUp = false;
    }
    if (isFetching || nowNanos - earliestFetchNanos < 0) {
      return;
    }
    if (reloadReason != null) {
      startFetch(chooseSource(appliedIndex), appliedIndex);
      return;
    }
    if (!fetchedSinceCaughtUp
        && isFasterThanReplay(newest.getAppliedIndex(), newest, appliedIndex)) {
      // A peer's recent snapshot is nearly as good as a new one, and needs no time to write.
      long minIndex = newest.getAppliedIndex() - minLagEntryCount / 4;
      startFetch(chooseSource(minIndex), minIndex);
    }
    // After a restart of a majority, no peer can have a new snapshot confirmed. A stored one was.
    for (PeerTable.Peer peer : peers.getPeers()) {
      PeerStatus status = peer.status;
      if (!isFetching
          && !fetchedSinceCaughtUp
          && status != null
          && !peers.isSilent(peer)
          // A peer that is still loading its snapshot reports an empty state, as if a fetch were
          // free.
          && status.getAppliedIndex() > 0
          && isFasterThanReplay(status.getSnapshotIndex(), status, appliedIndex)) {
        startFetch(peer.id, status.getSnapshotIndex());
      }
    }
  }

  private void startFetch(int sourceId, long minIndex) {
    if (sourceId == 0) {
      return;
    }
    LOG.debug("fetching a snapshot at index={} or later from serverId={}", minIndex, sourceId);
    isFetching = true;
    var _ =
        context
            .getLog()
            .fetchSnapshot(sourceId, minIndex)
            .thenAccept(hasBegun ->
                context.runOnReplica(() -> {
                  isFetching = false;
                  fetchedSinceCaughtUp = hasBegun;
                }));
  }

  /** Returns a peer that agrees with a majority, or 0. */
  private int chooseSource(long minIndex) {
    List<Integer> candidateIds = new ArrayList<>();
    int leaderId = 0;
    for (PeerTable.Peer peer : peers.getPeers()) {
      PeerStatus status = peer.status;
      if (status != null
          && !peers.isSilent(peer)
          && status.getAppliedIndex() >= minIndex
          && peers.isVoterMajority(
              id -> id == peer.id || status.getAgreeingServerIdsList().contains(id))) {
        candidateIds.add(peer.id);
        leaderId = status.getLeaderTerm() == 0 ? leaderId : peer.id;
      }
    }
    // Serializing the state adds collector pauses, which on the leader delay every request.
    if (candidateIds.size() > 1) {
      candidateIds.remove(Integer.valueOf(leaderId));
    }
    return candidateIds.isEmpty()
        ? 0
        : candidateIds.get(context.random().nextInt(candidateIds.size()));
  }

  /** The local snapshot may still be loading. */
  private boolean isFasterThanReplay(long targetIndex, PeerStatus peer, long appliedIndex) {
    long localIndex = Math.max(appliedIndex, context.getLog().getStatus().snapshotIndex());
    long fetchCostEntryCount =
        peer.getJobCount() / JOBS_PER_ENTRY + peer.getContentBytes() / CONTENT_BYTES_PER_ENTRY;
    return targetIndex - localIndex >= Math.max(minLagEntryCount, fetchCostEntryCount);
  }

  private PeerStatus findNewestStatus() {
    PeerStatus newest = PeerStatus.getDefaultInstance();
    for (PeerTable.Peer peer : peers.getPeers()) {
      PeerStatus status = peer.status;
      if (status != null && status.getAppliedIndex() > newest.getAppliedIndex()) {
        newest = status;
      }
    }
    return newest;
  }
}
