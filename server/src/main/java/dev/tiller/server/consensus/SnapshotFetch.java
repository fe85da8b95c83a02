package dev.tiller.server.consensus;

import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.SnapshotInfo;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.consensus.LogEnvironment.LogThread;
import dev.tiller.server.consensus.model.PeerFrame;
import dev.tiller.server.consensus.model.SnapshotChunk;
import dev.tiller.server.consensus.model.SnapshotRequest;
import dev.tiller.server.consensus.storage.SnapshotStore.Download;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to copy a peer's snapshot file to the local disk. */
final class SnapshotFetch {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotFetch.class);

  private static final int MAX_UNWRITTEN_CHUNK_COUNT = 4;

  private final SessionContext context;
  private final Peer source;
  private final long transferId;
  private final BiConsumer<SnapshotFetch, SnapshotInfo> onStored;
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  // The least acceptable index, and from the first chunk on that of the snapshot.
  private long index;
  private long offset;
  private int unwrittenChunkCount;
  private boolean isAwaitingChunk;
  private boolean hasLastChunk;
  private boolean isStored;
  private long requestedNanos;
  private long heardNanos;
  private long progressNanos;

  // Confined to the snapshot thread.
  private @Nullable Download download;
  private boolean hasFailed;

  SnapshotFetch(
      SessionContext context,
      Peer source,
      long minIndex,
      long transferId,
      BiConsumer<SnapshotFetch, SnapshotInfo> onStored) {
    this.context = context;
    this.source = source;
    this.index = minIndex;
    this.transferId = transferId;
    this.onStored = onStored;
    requestNextChunk();
  }

  /** Completes with true, whatever the outcome. */
  CompletableFuture<Boolean> getEnd() {
    return end;
  }

  /** Returns whether chunks wait to be written. */
  boolean isReceiving() {
    return unwrittenChunkCount > 0 && !isStored && !end.isDone();
  }

  long getIndex() {
    return index;
  }

  void handleTimers(long nowNanos) {
    if (!isAwaitingChunk) {
      return;
    }
    if (nowNanos - heardNanos > Timeouts.STALL_NANOS
        || nowNanos - progressNanos > Timeouts.SNAPSHOT_PROGRESS_NANOS) {
      abandonFetch("it did not answer in time");
    } else if (nowNanos - requestedNanos > Timeouts.RESEND_NANOS) {
      sendRequest();
    }
  }

  void handleChunk(SnapshotChunk chunk) {
    if (!isAwaitingChunk || chunk.getTransferId() != transferId || chunk.getOffset() != offset) {
      return;
    }
    heardNanos = context.readNanos();
    if (!chunk.getRefusal().isEmpty()) {
      abandonFetch(chunk.getRefusal());
    } else if (!chunk.getData().isEmpty()) {
      index = chunk.getIndex();
      offset += chunk.getData().size();
      isAwaitingChunk = false;
      hasLastChunk = chunk.getIsLast();
      unwrittenChunkCount++;
      context.runOnDisk(LogThread.SNAPSHOTS, () -> writeChunk(chunk));
      requestNextChunk();
    }
  }

  void abandonFetch(String reason) {
    if (!end.isDone()) {
      logger.info("stopped fetching the snapshot of serverId={}: {}", source.getId(), reason);
      isAwaitingChunk = false;
      context.environment.getExecutor(LogThread.SNAPSHOTS).execute(this::deleteDownload);
      end.complete(true);
    }
  }

  private void requestNextChunk() {
    if (!isAwaitingChunk
        && !hasLastChunk
        && !end.isDone()
        && unwrittenChunkCount < MAX_UNWRITTEN_CHUNK_COUNT) {
      isAwaitingChunk = true;
      heardNanos = context.readNanos();
      progressNanos = heardNanos;
      sendRequest();
    }
  }

  private void sendRequest() {
    requestedNanos = context.readNanos();
    context.environment.sendFrame(
        source,
        PeerFrame.newBuilder()
            .setEpoch(context.directory.getEpoch())
            .setSnapshotRequest(
                SnapshotRequest.newBuilder()
                    .setTransferId(transferId)
                    .setIndex(index)
                    .setOffset(offset))
            .build());
  }

  private void writeChunk(SnapshotChunk chunk) {
    if (hasFailed) {
      return;
    }
    try {
      Download file = download == null ? context.storage.getSnapshots().beginDownload() : download;
      download = file;
      file.appendChunk(chunk.getData());
      if (chunk.getIsLast()) {
        SnapshotInfo snapshot = file.publishSnapshot();
        context.runOnConsensus(() -> {
          logger.info("fetched the snapshot at index={} of serverId={}", index, source.getId());
          isStored = true;
          onStored.accept(this, snapshot);
        });
      } else {
        context.runOnConsensus(() -> {
          unwrittenChunkCount--;
          requestNextChunk();
        });
      }
    } catch (IOException e) {
      hasFailed = true;
      context.runOnConsensus(() -> abandonFetch(e.toString()));
    }
  }

  private void deleteDownload() {
    try {
      if (download != null) {
        download.close();
      }
    } catch (IOException e) {
      logger.debug("the next start deletes the partial snapshot: {}", e.toString());
    }
  }
}
