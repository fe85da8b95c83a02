package dev.tiller.server.promises;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.core.model.Clearance;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.ServerIdentity;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.Promise;
import dev.tiller.protocol.wire.PromiseBatch;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives this server's promises, and the clearances that bound them. It needs no disk, no state and
 * no replica thread, and never times a promise on its own clock. Thread-safe.
 */
public final class PromiseVoter {
  /** The sequence of an entry that was proposed after {@code sinceNanos}, once one is known. */
  private static final class Floor {
    /** Nobody attests it. */
    static final long UNKNOWN = Long.MAX_VALUE;

    final long sinceNanos;
    long sequence = UNKNOWN;

    Floor(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }

    void recordBarrier(long sentNanos, long passedSequence) {
      if (sequence == UNKNOWN && sentNanos - sinceNanos > 0) {
        sequence = passedSequence;
      }
    }
  }

  /** By then a worker's floor is normally attested to be as old as a promise. Safety needs none. */
  private static final long LISTING_NANOS = 2 * MILLISECONDS.toNanos(Promises.PROMISE_MILLIS);

  private final NodeContext context;

  /**
   * Since the last promise to a worker that {@link #floorsByWorker} lacks, or the start: an earlier
   * process may have promised just before it.
   */
  private Floor floor;

  /** Since the later promises, by the hash of the worker's name. The oldest is first. */
  private final SequencedMap<Integer, Floor> floorsByWorker = new LinkedHashMap<>();

  /** Since the newest connection to each server. */
  private final Map<Integer, Floor> floorsByPeer = new HashMap<>();

  private volatile long progressNanos;

  public PromiseVoter(NodeContext context) {
    this.context = context;
    this.floor = new Floor(context.readNanos());
    this.progressNanos = floor.sinceNanos - Timeouts.PROMISE_STALL_NANOS;
  }

  /**
   * Call it before the first message on a new connection. A machine that was restored with its
   * memory has forgotten its latest promises, and only a connection that it had before rules that
   * out.
   */
  public synchronized void recordConnection(int peerId) {
    floorsByPeer.put(peerId, new Floor(context.readNanos()));
  }

  /** Records that the leader has applied what this server had asked of it by {@code nanos}. */
  public void recordProgress(long nanos) {
    progressNanos = nanos;
  }

  /** Records that a barrier that was sent at {@code sentNanos} has passed by {@code sequence}. */
  public synchronized void recordBarrier(long sentNanos, long sequence) {
    floor.recordBarrier(sentNanos, sequence);
    floorsByWorker.values().forEach(workerFloor -> workerFloor.recordBarrier(sentNanos, sequence));
    floorsByPeer.values().forEach(peerFloor -> peerFloor.recordBarrier(sentNanos, sequence));
  }

  /** Promises only during a stall, because one gateway could otherwise prevent all losses. */
  public void answerBatch(int gatewayId, PromiseBatch batch) {
    if (context.readNanos() - progressNanos >= Timeouts.PROMISE_STALL_NANOS) {
      recordPromise(batch.getWorkerHashesList());
      context.sendMessage(
          gatewayId,
          PeerMessage.newBuilder()
              .setPromise(
                  Promise.newBuilder().setBatchId(batch.getBatchId()).setVoter(getIdentity())));
    }
  }

  private synchronized void recordPromise(List<Integer> workerHashes) {
    var promised = new Floor(context.readNanos());
    workerHashes.forEach(hash -> floorsByWorker.putLast(hash, promised));
    if (workerHashes.isEmpty() || floorsByWorker.size() > Promises.MAX_LISTED_WORKER_COUNT) {
      floorsByWorker.clear();
      floor = promised;
    }
  }

  /** Returns null while the floor of every worker is unknown. */
  public synchronized @Nullable Clearance createClearance(int leaderId) {
    long nowNanos = context.readNanos();
    while (!floorsByWorker.isEmpty()
        && nowNanos - floorsByWorker.firstEntry().getValue().sinceNanos >= LISTING_NANOS) {
      floor = floorsByWorker.pollFirstEntry().getValue();
    }
    long sequence = Math.max(floor.sequence, floorsByPeer.getOrDefault(leaderId, floor).sequence);
    if (sequence == Floor.UNKNOWN) {
      return null;
    }
    Clearance.Builder clearance =
        Clearance.newBuilder().setVoter(getIdentity()).setFloorSequence(sequence);
    if (!floorsByWorker.isEmpty()) {
      clearance
          .setFloorSequence(Math.max(sequence, floorsByWorker.lastEntry().getValue().sequence))
          .setUnlistedFloorSequence(sequence)
          .addAllListedWorkerHashes(floorsByWorker.keySet());
    }
    return clearance.build();
  }

  private ServerIdentity getIdentity() {
    return ServerIdentity.newBuilder()
        .setId(context.serverId())
        .setIncarnation(context.getLog().getIncarnation())
        .build();
  }
}
