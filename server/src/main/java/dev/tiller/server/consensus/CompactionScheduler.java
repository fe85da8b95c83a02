package dev.tiller.server.consensus;

import dev.tiller.server.consensus.storage.DataDirectory;
import dev.tiller.server.consensus.storage.SnapshotStore.Snapshot;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Starts snapshots as a {@link CompactionPolicy} prescribes. Polled on the event loop. */
final class CompactionScheduler {
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Small entries take long to replay before they fill {@code minLogBytes}. */
  private static final int MAX_REPLAY_ENTRY_COUNT = 20_000;

  private static final int MAX_CAUGHT_UP_BACKLOG = 500;

  private final CompactionPolicy policy;
  private final RaftNode node;
  private final DataDirectory storage;
  private final OutboundRpc outbound;
  private final Executor blockingExecutor;
  private final AtomicBoolean isRequested;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private volatile long earliestStartNanos = System.nanoTime();
  private final long startNanos = System.nanoTime();
  private long observedSnapshotIndex;
  private long lastSnapshotNanos;

  CompactionScheduler(
      CompactionPolicy policy,
      RaftNode node,
      DataDirectory storage,
      OutboundRpc outbound,
      Executor blockingExecutor,
      AtomicBoolean isRequested) {
    this.policy = policy;
    this.node = node;
    this.storage = storage;
    this.outbound = outbound;
    this.blockingExecutor = blockingExecutor;
    this.isRequested = isRequested;
  }

  void startSnapshotIfDue() {
    Snapshot latest = storage.getSnapshots().getLatest();
    long snapshotIndex = latest == null ? 0 : latest.getIndex();
    long nowNanos = System.nanoTime();
    if (latest != null && snapshotIndex != observedSnapshotIndex) {
      observedSnapshotIndex = snapshotIndex;
      // The snapshot may predate this process. Restarts must not postpone the next one.
      long ageMillis = System.currentTimeMillis() - latest.writtenWallMillis();
      lastSnapshotNanos =
          nowNanos
              - TimeUnit.MILLISECONDS.toNanos(
                  Math.clamp(ageMillis, 0, policy.minInterval().toMillis()));
    }
    // Asked for a snapshot without new entries, JRaft deletes the whole log instead.
    if (isRunning.get()
        || nowNanos - earliestStartNanos < 0
        || node.getFsmCaller().getLastAppliedIndex() <= snapshotIndex) {
      return;
    }
    long logBytes = storage.getLog().countBytesAfter(snapshotIndex);
    boolean isDue =
        (logBytes >= Math.max(policy.minLogBytes(), latest == null ? 0 : latest.bodyBytes() / 2)
                || node.getFsmCaller().getLastAppliedIndex() - snapshotIndex
                    >= MAX_REPLAY_ENTRY_COUNT)
            && (latest == null || nowNanos - lastSnapshotNanos >= policy.minInterval().toNanos())
            && !isReplayingAfterStart(nowNanos)
            && isOwnSlot();
    // A follower that installs this snapshot resumes from the log that the next one would delete.
    boolean isDeferred = latest != null && outbound.isLogNeeded(snapshotIndex);
    if (logBytes >= policy.maxLogBytes() || ((isDue || isRequested.get()) && !isDeferred)) {
      startSnapshot();
    }
  }

  /** A snapshot in the middle of the replay would be old when it is written. */
  private boolean isReplayingAfterStart(long nowNanos) {
    return nowNanos - startNanos < policy.minInterval().toNanos()
        && storage.getLastPosition().getIndex() - node.getFsmCaller().getLastAppliedIndex()
            > MAX_CAUGHT_UP_BACKLOG;
  }

  /** The wall clock only spreads the work; if clocks differ, snapshots may coincide. */
  private boolean isOwnSlot() {
    int selfId = RaftMembers.getServerId(node.getServerId());
    var voters = node.getConfiguration().getConf().getPeers();
    long rank = voters.stream().filter(voter -> RaftMembers.getServerId(voter) < selfId).count();
    int slotCount = Math.max(1, voters.size());
    return System.currentTimeMillis() / policy.staggerSlot().toMillis() % slotCount
        == rank % slotCount;
  }

  private void startSnapshot() {
    isRunning.set(true);
    boolean wasRequested = isRequested.getAndSet(false);
    blockingExecutor.execute(() ->
        node.snapshot(status -> {
          if (!status.isOk()) {
            earliestStartNanos = System.nanoTime() + RETRY_NANOS;
            isRequested.compareAndSet(false, wasRequested);
          }
          isRunning.set(false);
        }));
  }
}
