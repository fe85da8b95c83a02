package dev.tiller.server.consensus;

import dev.tiller.raft.RaftCore;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.SnapshotInfo;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.consensus.LogEnvironment.LogThread;
import dev.tiller.server.consensus.model.SnapshotChunk;
import dev.tiller.server.consensus.storage.SnapshotStore;
import dev.tiller.server.consensus.storage.SnapshotStore.Snapshot;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the stored snapshot into the listener, and fetches peers' snapshots, one at a time. That is
 * the only transfer of state: it serves a server whose entries were compacted, one that is far
 * behind, and one whose state is damaged.
 */
final class SnapshotInstaller {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotInstaller.class);

  private final SessionContext context;
  private final RaftCore core;
  private final Random random;
  private final Consumer<SnapshotInfo> onStored;
  private @Nullable SnapshotFetch fetch;
  private long earliestRetryNanos;
  private int pendingLoadCount;
  private String loadFailure = "";

  /** Set once a later snapshot is arriving, which makes the running load useless. */
  private AtomicBoolean loadCancellation = new AtomicBoolean();

  SnapshotInstaller(
      SessionContext context, RaftCore core, Random random, Consumer<SnapshotInfo> onStored) {
    this.context = context;
    this.core = core;
    this.random = random;
    this.onStored = onStored;
    earliestRetryNanos = context.readNanos();
    long index = context.storage.getSnapshots().getLatest().getIndex();
    if (index > context.feed.getDeliveredIndex()) {
      startLoad(new CompletableFuture<>());
    }
  }

  /** Returns whether the listener lacks the snapshot from which the core continues. */
  boolean isLoading() {
    return pendingLoadCount > 0 || loadCancellation.get() || !loadFailure.isEmpty();
  }

  /** Returns why the listener could not load the stored snapshot, or an empty string. */
  String getLoadFailure() {
    return loadFailure;
  }

  /** Begins a fetch unless one is running or has just begun. The caller repeats the call. */
  void ensureFetch(Peer source, long minIndex) {
    if (!isFetching() && context.readNanos() - earliestRetryNanos >= 0) {
      var _ = beginFetch(source, minIndex);
    }
  }

  /** Replaces a running fetch of an older snapshot. Completes when the attempt has ended. */
  CompletableFuture<Boolean> beginFetch(Peer source, long minIndex) {
    // A damaged state is replaced only by one that has every entry that the listener has seen.
    long index = Math.max(minIndex, context.feed.getDeliveredIndex());
    if (fetch != null && isFetching() && fetch.getIndex() >= index) {
      return fetch.getEnd();
    }
    abandonFetch("a later snapshot is needed");
    earliestRetryNanos = context.readNanos() + Timeouts.RESEND_NANOS;
    fetch = new SnapshotFetch(context, source, index, random.nextLong(), this::installSnapshot);
    return fetch.getEnd();
  }

  void abandonFetch(String reason) {
    if (fetch != null) {
      fetch.abandonFetch(reason);
    }
  }

  void handleChunk(SnapshotChunk chunk) {
    if (fetch != null) {
      fetch.handleChunk(chunk);
      if (pendingLoadCount > 0 && fetch.isReceiving()) {
        loadCancellation.set(true);
      }
    }
  }

  /** {@code leader} is null if there is none, or if it is this server. */
  void handleTimers(@Nullable Peer leader, long nowNanos) {
    if (fetch != null) {
      fetch.handleTimers(nowNanos);
    }
    if (loadCancellation.get() && pendingLoadCount == 0 && !isFetching()) {
      startLoad(new CompletableFuture<>());
    }
    if (!loadFailure.isEmpty() && pendingLoadCount == 0 && leader != null) {
      // If every server refuses its snapshot, as after a downgrade, none gets a later one.
      ensureFetch(leader, context.storage.getSnapshots().getLatest().getIndex() + 1);
    }
  }

  private boolean isFetching() {
    return fetch != null && !fetch.getEnd().isDone();
  }

  private void installSnapshot(SnapshotFetch finished, SnapshotInfo snapshot) {
    var _ = core.onSnapshotStored(snapshot);
    onStored.accept(snapshot);
    if (context.feed.needsSnapshot(snapshot.getPosition().getIndex())) {
      startLoad(finished.getEnd());
    } else {
      finished.getEnd().complete(true);
    }
  }

  private void startLoad(CompletableFuture<Boolean> end) {
    pendingLoadCount++;
    var cancellation = new AtomicBoolean();
    loadCancellation = cancellation;
    context.runOnDisk(
        LogThread.SNAPSHOTS,
        () -> {
          Runnable outcome = readSnapshot(cancellation);
          context.runOnConsensus(() -> {
            pendingLoadCount--;
            outcome.run();
            end.complete(true);
          });
        });
  }

  /** Returns what the consensus thread does next. */
  private Runnable readSnapshot(AtomicBoolean cancellation) throws IOException {
    SnapshotStore store = context.storage.getSnapshots();
    Snapshot snapshot = store.getLatest();
    try (InputStream body = store.openBody(snapshot, cancellation::get)) {
      Runnable installation = context.feed.getListener().readSnapshot(body);
      return () -> {
        loadFailure = "";
        cancellation.set(false);
        context.feed.deliverSnapshot(snapshot.getIndex(), installation);
      };
    } catch (IOException e) {
      if (cancellation.get()) {
        return () -> {};
      }
      logger.error("cannot load the snapshot at index={}", snapshot.getIndex(), e);
      store.preserveLatest();
      return () -> loadFailure = String.valueOf(e.getMessage());
    }
  }
}
