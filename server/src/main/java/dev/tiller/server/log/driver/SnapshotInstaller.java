package dev.tiller.server.log.driver;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tiller.raft.RaftCore;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.SnapshotInfo;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import dev.tiller.server.log.driver.ReplicatedLog.SnapshotParser;
import dev.tiller.server.log.model.SnapshotChunk;
import dev.tiller.server.log.storage.MappedSnapshot;
import dev.tiller.server.log.storage.SnapshotStore;
import dev.tiller.server.log.storage.StoredSnapshot;
import java.io.IOException;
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
  private final FetchTimeouts timeouts = new FetchTimeouts();
  private @Nullable SnapshotFetch fetch;
  private long requiredNanos;
  private boolean isFetchOptional;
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
    requiredNanos = earliestRetryNanos - Timeouts.STALL_NANOS;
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

  /** Returns why a snapshot that is still required could not be stored, or an empty string. */
  String getStoreFailure(long nowNanos) {
    return nowNanos - requiredNanos < Timeouts.STALL_NANOS ? timeouts.getStoreFailure() : "";
  }

  /** Begins a fetch unless one is running or has just begun. The caller repeats the call. */
  void ensureFetch(Peer source, long minIndex) {
    isFetchOptional = false;
    requiredNanos = context.readNanos();
    if (!isFetching()
        && requiredNanos - earliestRetryNanos >= 0
        && !timeouts.isBackingOff(requiredNanos)) {
      var _ = beginFetch(source, minIndex);
    }
  }

  /** Begins a fetch for the listener alone, which ends early if the replay overtakes it. */
  CompletableFuture<Boolean> beginOptionalFetch(Peer source, long minIndex) {
    boolean wasFetching = isFetching();
    CompletableFuture<Boolean> end = beginFetch(source, minIndex);
    isFetchOptional |= !wasFetching;
    return end;
  }

  /** Replaces a running fetch of an older snapshot. Completes when the attempt has ended. */
  private CompletableFuture<Boolean> beginFetch(Peer source, long minIndex) {
    // A damaged state is replaced only by one that has every entry that the listener has seen.
    // An intact one needs only a base for the log. A peer's stored snapshot is one, and a new
    // snapshot may lack a majority to confirm it until this server applies entries again.
    long index =
        context.feed.isSuspended()
            ? Math.max(minIndex, context.feed.getDeliveredIndex())
            : minIndex;
    if (fetch != null && isFetching() && fetch.getIndex() >= index) {
      return fetch.getEnd();
    }
    abandonFetch("a later snapshot is needed");
    earliestRetryNanos = context.readNanos() + Timeouts.RESEND_NANOS;
    fetch =
        new SnapshotFetch(
            context, source, index, random.nextLong(), timeouts, this::installSnapshot);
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
      if (isFetchOptional
          && fetch.isTransferring()
          && !context.feed.needsSnapshot(fetch.getIndex())) {
        abandonFetch("the replay has overtaken it");
      }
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
    timeouts.clearStoreFailure();
    var _ = core.onSnapshotStored(snapshot);
    onStored.accept(snapshot);
    long index = snapshot.getPosition().getIndex();
    if (!context.feed.needsSnapshot(index)) {
      finished.getEnd().complete(true);
    } else {
      startLoad(finished.getEnd());
    }
  }

  private void deliverSnapshot(
      long index, Runnable installation, AtomicBoolean cancellation, long startNanos) {
    logger.info(
        "loaded the snapshot at index={}: durationMillis={}",
        index,
        NANOSECONDS.toMillis(context.readNanos() - startNanos));
    loadFailure = "";
    cancellation.set(false);
    context.feed.deliverSnapshot(index, installation);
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
    StoredSnapshot snapshot = store.getLatest();
    long startNanos = context.readNanos();
    SnapshotParser parser = context.feed.getListener().createSnapshotParser();
    if (cancellation.get()) {
      return () -> {};
    }
    // A failure here ends the session, so that the files are verified and loaded again.
    MappedSnapshot body = store.mapBody(snapshot);
    try {
      Runnable installation = parser.parseStoredSnapshot(body);
      return () -> deliverSnapshot(snapshot.getIndex(), installation, cancellation, startNanos);
    } catch (IOException e) {
      logger.error("cannot load the snapshot at index={}", snapshot.getIndex(), e);
      store.preserveLatest();
      return () -> loadFailure = String.valueOf(e.getMessage());
    }
  }
}
