package dev.tiller.server.log.driver;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.SnapshotInfo;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import dev.tiller.server.log.model.PeerFrame;
import dev.tiller.server.log.model.SnapshotChunk;
import dev.tiller.server.log.model.SnapshotRequest;
import dev.tiller.server.log.storage.SnapshotStore.Download;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to copy a peer's snapshot to the local disk. The state is then loaded from that file,
 * because the heap has no room for the received bytes beside two states.
 */
final class SnapshotFetch {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotFetch.class);

  private static final int MAX_PENDING_CHUNK_COUNT = 2 * SnapshotSender.CHUNKS_PER_REQUEST;

  /**
   * The chunks double from this size up to the source's own. So the timeouts adapt to a slow link
   * before repeated chunks have filled it, and have delayed the source's heartbeats.
   */
  private static final int FIRST_CHUNK_BYTES = 16 << 10;

  private static final int LAST_DOUBLED_CHUNK_BYTES = 256 << 10;

  private final SessionContext context;
  private final Peer source;
  private final long transferId;
  private final FetchTimeouts timeouts;
  private final long startNanos;
  private final BiConsumer<SnapshotFetch, SnapshotInfo> onStored;
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  // The least acceptable index, and from the first chunk on that of the snapshot.
  private long index;
  private long offset;
  private int pendingChunkCount;
  private boolean isAwaitingChunk;
  private boolean hasLastChunk;
  private boolean isStored;
  private long requestedNanos;
  private int resendCount;
  private long heardNanos;
  private long progressNanos;
  private long firstChunkNanos;

  // Confined to the snapshot thread.
  private @Nullable Download download;
  private boolean hasFailed;

  SnapshotFetch(
      SessionContext context,
      Peer source,
      long minIndex,
      long transferId,
      FetchTimeouts timeouts,
      BiConsumer<SnapshotFetch, SnapshotInfo> onStored) {
    this.context = context;
    this.source = source;
    this.index = minIndex;
    this.transferId = transferId;
    this.timeouts = timeouts;
    this.onStored = onStored;
    startNanos = context.readNanos();
    requestNextChunk();
  }

  /** Completes with true, whatever the outcome. */
  CompletableFuture<Boolean> getEnd() {
    return end;
  }

  /** Returns whether the first chunk has arrived, and the last has not. */
  boolean isTransferring() {
    return offset > 0 && !hasLastChunk;
  }

  /** Returns whether chunks wait to be written. */
  boolean isReceiving() {
    return pendingChunkCount > 0 && !isStored && !end.isDone();
  }

  long getIndex() {
    return index;
  }

  void handleTimers(long nowNanos) {
    if (!isAwaitingChunk) {
      return;
    }
    if (nowNanos - heardNanos > timeouts.getSilenceNanos()
        || nowNanos - progressNanos > Timeouts.SNAPSHOT_PROGRESS_NANOS) {
      timeouts.recordTimeout();
      abandonFetch("it did not answer in time");
    } else if (nowNanos - requestedNanos > (timeouts.getResendNanos() << resendCount)) {
      resendCount++;
      sendRequest();
    }
  }

  void handleChunk(SnapshotChunk chunk) {
    recordArrival(chunk);
    if (!isAwaitingChunk || chunk.getTransferId() != transferId || chunk.getOffset() != offset) {
      return;
    }
    if (!chunk.getRefusal().isEmpty()) {
      abandonFetch(chunk.getRefusal());
    } else if (!chunk.getData().isEmpty()) {
      index = chunk.getIndex();
      if (offset == 0) {
        firstChunkNanos = heardNanos;
      }
      offset += chunk.getData().size();
      isAwaitingChunk = chunk.getHasNext();
      hasLastChunk = chunk.getIsLast();
      pendingChunkCount++;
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

  /** The awaited chunk is queued behind any duplicate or late one, so those restart the timers. */
  private void recordArrival(SnapshotChunk chunk) {
    boolean hasData = !chunk.getData().isEmpty();
    if (chunk.getTransferId() != transferId) {
      if (!hasData || !timeouts.recordObsoleteChunk()) {
        return;
      }
    } else if (hasData && isAwaitingChunk) {
      timeouts.recordChunk((context.readNanos() - heardNanos) * (getMaxChunkBytes() > 0 ? 2 : 1));
    }
    heardNanos = context.readNanos();
    resendCount = 0;
    if (hasData) {
      requestedNanos = heardNanos;
      progressNanos = heardNanos;
    }
  }

  private void requestNextChunk() {
    if (!isAwaitingChunk
        && !hasLastChunk
        && !end.isDone()
        && pendingChunkCount < MAX_PENDING_CHUNK_COUNT) {
      isAwaitingChunk = true;
      heardNanos = context.readNanos();
      progressNanos = heardNanos;
      sendRequest();
    }
  }

  /** Returns 0 once the chunks have their full size. */
  private int getMaxChunkBytes() {
    long byteCount = offset + FIRST_CHUNK_BYTES;
    return byteCount <= LAST_DOUBLED_CHUNK_BYTES ? (int) byteCount : 0;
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
                    .setOffset(offset)
                    .setMaxChunkBytes(getMaxChunkBytes())
                    .setExtraChunkCount(
                        resendCount > 0 || getMaxChunkBytes() > 0
                            ? 0
                            : timeouts.getExtraChunkCount())
                    .setTimeoutMillis(NANOSECONDS.toMillis(timeouts.getSilenceNanos())))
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
      context.runOnConsensus(() -> {
        pendingChunkCount--;
        requestNextChunk();
      });
      if (chunk.getIsLast()) {
        SnapshotInfo snapshot = file.publishSnapshot();
        context.runOnConsensus(() -> {
          logger.info(
              "fetched the snapshot at index={} of serverId={}: bytes={} waitMillis={} transferMillis={}",
              index,
              source.getId(),
              offset,
              NANOSECONDS.toMillis(firstChunkNanos - startNanos),
              NANOSECONDS.toMillis(context.readNanos() - firstChunkNanos));
          isStored = true;
          onStored.accept(this, snapshot);
        });
      }
    } catch (IOException e) {
      hasFailed = true;
      context.runOnConsensus(() -> {
        if (!end.isDone()) {
          timeouts.recordStoreFailure(e.toString(), context.readNanos());
        }
        abandonFetch(e.toString());
      });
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
