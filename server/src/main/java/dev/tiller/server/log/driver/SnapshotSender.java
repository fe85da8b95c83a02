package dev.tiller.server.log.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import dev.tiller.raft.RaftOptions;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import dev.tiller.server.log.model.PeerFrame;
import dev.tiller.server.log.model.SnapshotChunk;
import dev.tiller.server.log.model.SnapshotRequest;
import dev.tiller.server.log.storage.StoredSnapshot;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Answers peers' requests with parts of the stored snapshot. A request for a later index waits for
 * the next snapshot, which it makes due.
 */
final class SnapshotSender {
  /** By default these 2 MiB delay the heartbeats to the receiver by 17 ms at 1 Gbit/s. */
  static final int CHUNKS_PER_REQUEST = 4;

  private record Waiting(SnapshotRequest request, long receivedNanos) {}

  private final SessionContext context;
  private final int chunkBytes;
  private final Map<Peer, Waiting> waitingByPeer = new LinkedHashMap<>();
  private final Set<Peer> readingPeers = new HashSet<>();
  private long sendingEndNanos;

  /** The transfer of each peer that may defer the next snapshot. */
  private final Map<Peer, Long> deferringTransferIds = new HashMap<>();

  private boolean isSnapshotDeferred;

  /** Of the snapshot that each peer has received whole. */
  private final Map<Peer, Long> sentIndexesByPeer = new HashMap<>();

  SnapshotSender(SessionContext context, RaftOptions.Limits limits) {
    chunkBytes = 2 * limits.maxMessageBytes();
    this.context = context;
    sendingEndNanos = context.readNanos();
  }

  /** Returns whether a peer waits for a snapshot that {@code index} would satisfy. */
  boolean isAwaited(long index) {
    long nowNanos = context.readNanos();
    waitingByPeer
        .values()
        .removeIf(waiting -> nowNanos - waiting.receivedNanos() > Timeouts.RESPONSIVE_NANOS);
    return waitingByPeer.values().stream()
        .anyMatch(waiting -> waiting.request().getIndex() <= index);
  }

  /**
   * Returns whether a due snapshot must wait for a transfer. Transfers that begin afterwards do not
   * prolong the wait, or a peer whose fetches keep failing would prevent every snapshot.
   */
  boolean deferSnapshot(long nowNanos) {
    boolean isSending =
        readingPeers.stream().anyMatch(deferringTransferIds::containsKey)
            || nowNanos - sendingEndNanos < 0;
    isSnapshotDeferred |= isSending;
    return isSending;
  }

  /** Returns the index of the last snapshot that {@code peer} has fetched here, or 0. */
  long getSentIndex(Peer peer) {
    return sentIndexesByPeer.getOrDefault(peer, 0L);
  }

  /** Forgets the fetches of {@code peer}, which has caught up. */
  void forgetSentIndex(Peer peer) {
    sentIndexesByPeer.remove(peer);
  }

  void handleRequest(Peer peer, SnapshotRequest request) {
    waitingByPeer.remove(peer);
    long latestIndex = context.storage.getSnapshots().getLatest().getIndex();
    if (request.getOffset() == 0 && latestIndex < Math.max(1, request.getIndex())) {
      waitingByPeer.put(peer, new Waiting(request, context.readNanos()));
    } else if (readingPeers.add(peer)) {
      if (!isSnapshotDeferred && (request.getOffset() == 0 || request.getIndex() == latestIndex)) {
        deferringTransferIds.put(peer, request.getTransferId());
      } else if (!Objects.equals(deferringTransferIds.get(peer), request.getTransferId())) {
        deferringTransferIds.remove(peer);
      }
      context.runOnDisk(LogThread.SNAPSHOTS, () -> readChunk(peer, request));
      return;
    }
    sendChunk(peer, request, SnapshotChunk.newBuilder());
  }

  void onSnapshotStored() {
    isSnapshotDeferred = false;
    deferringTransferIds.clear();
    sendingEndNanos = context.readNanos();
    for (Map.Entry<Peer, Waiting> waiting : List.copyOf(waitingByPeer.entrySet())) {
      handleRequest(waiting.getKey(), waiting.getValue().request());
    }
  }

  void refuseWaitingRequests(String reason) {
    waitingByPeer.forEach((peer, waiting) -> refuseRequest(peer, waiting.request(), reason));
    waitingByPeer.clear();
  }

  void refuseRequest(Peer peer, SnapshotRequest request, String reason) {
    sendChunk(peer, request, SnapshotChunk.newBuilder().setRefusal(reason));
  }

  private void readChunk(Peer peer, SnapshotRequest request) throws IOException {
    StoredSnapshot snapshot = context.storage.getSnapshots().getLatest();
    long offset = request.getOffset();
    SnapshotChunk.Builder chunk = SnapshotChunk.newBuilder().setIndex(snapshot.getIndex());
    if (offset < 0
        || offset >= snapshot.getTransferBytes()
        || (offset > 0 && request.getIndex() != snapshot.getIndex())) {
      chunk.setRefusal("no snapshot has index=%d offset=%d".formatted(request.getIndex(), offset));
    } else {
      int maxBytes =
          request.getMaxChunkBytes() > 0
              ? Math.min(request.getMaxChunkBytes(), chunkBytes)
              : chunkBytes;
      ByteString data = context.storage.getSnapshots().readChunk(snapshot, offset, maxBytes);
      chunk.setData(data).setIsLast(offset + data.size() == snapshot.getTransferBytes());
    }
    int extraCount = Math.min(request.getExtraChunkCount(), CHUNKS_PER_REQUEST - 1);
    boolean hasNext = extraCount > 0 && chunk.getRefusal().isEmpty() && !chunk.getIsLast();
    long nextOffset = offset + chunk.getData().size();
    context.runOnConsensus(() -> {
      if (!hasNext) {
        readingPeers.remove(peer);
      }
      if (chunk.getIsLast()) {
        sentIndexesByPeer.put(peer, snapshot.getIndex());
      }
      if (deferringTransferIds.containsKey(peer)) {
        long nowNanos = context.readNanos();
        long timeoutNanos =
            Math.clamp(
                MILLISECONDS.toNanos(request.getTimeoutMillis()),
                Timeouts.STALL_NANOS,
                Timeouts.SNAPSHOT_PROGRESS_NANOS);
        sendingEndNanos = nowNanos + Math.max(timeoutNanos, sendingEndNanos - nowNanos);
      }
      sendChunk(peer, request, chunk.setHasNext(hasNext));
    });
    if (hasNext) {
      readChunk(
          peer,
          request.toBuilder()
              .setIndex(snapshot.getIndex())
              .setOffset(nextOffset)
              .setExtraChunkCount(extraCount - 1)
              .build());
    }
  }

  private void sendChunk(Peer peer, SnapshotRequest request, SnapshotChunk.Builder chunk) {
    chunk.setTransferId(request.getTransferId()).setOffset(request.getOffset());
    context.environment.sendFrame(peer, PeerFrame.newBuilder().setSnapshotChunk(chunk).build());
  }
}
