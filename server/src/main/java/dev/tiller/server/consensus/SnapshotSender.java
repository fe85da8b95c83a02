package dev.tiller.server.consensus;

import com.google.protobuf.ByteString;
import dev.tiller.raft.RaftOptions;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.consensus.LogEnvironment.LogThread;
import dev.tiller.server.consensus.model.PeerFrame;
import dev.tiller.server.consensus.model.SnapshotChunk;
import dev.tiller.server.consensus.model.SnapshotRequest;
import dev.tiller.server.consensus.storage.StoredSnapshot;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  boolean isSending(long nowNanos) {
    return !readingPeers.isEmpty() || nowNanos - sendingEndNanos < 0;
  }

  void handleRequest(Peer peer, SnapshotRequest request) {
    waitingByPeer.remove(peer);
    long latestIndex = context.storage.getSnapshots().getLatest().getIndex();
    if (request.getOffset() == 0 && latestIndex < Math.max(1, request.getIndex())) {
      waitingByPeer.put(peer, new Waiting(request, context.readNanos()));
    } else if (readingPeers.add(peer)) {
      context.runOnDisk(LogThread.SNAPSHOTS, () -> readChunk(peer, request));
      return;
    }
    sendChunk(peer, request, SnapshotChunk.newBuilder());
  }

  void answerWaitingRequests() {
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
      ByteString data = context.storage.getSnapshots().readChunk(snapshot, offset, chunkBytes);
      chunk.setData(data).setIsLast(offset + data.size() == snapshot.getTransferBytes());
    }
    int extraCount = Math.min(request.getExtraChunkCount(), CHUNKS_PER_REQUEST - 1);
    boolean hasNext = extraCount > 0 && chunk.getRefusal().isEmpty() && !chunk.getIsLast();
    long nextOffset = offset + chunk.getData().size();
    context.runOnConsensus(() -> {
      if (!hasNext) {
        readingPeers.remove(peer);
      }
      sendingEndNanos = context.readNanos() + Timeouts.STALL_NANOS;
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
