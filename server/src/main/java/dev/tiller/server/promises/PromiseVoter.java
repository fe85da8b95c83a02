package dev.tiller.server.promises;

import dev.tiller.core.model.Clearance;
import dev.tiller.core.model.ServerIdentity;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.Promise;
import dev.tiller.protocol.wire.PromiseBatch;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives this server's promises, and the clearances that bound them. It needs no disk, no state and
 * no replica thread, and never times a promise on its own clock. Thread-safe.
 */
public final class PromiseVoter {
  private final NodeContext context;

  /** The sequence of an entry that was proposed after {@link #promisedNanos}, once one is known. */
  private OptionalLong floorSequence = OptionalLong.empty();

  /** The last promise, or the start: an earlier process may have promised just before it. */
  private long promisedNanos;

  private volatile long progressNanos;

  public PromiseVoter(NodeContext context) {
    this.context = context;
    this.promisedNanos = context.readNanos();
    this.progressNanos = promisedNanos - Timeouts.PROMISE_STALL_NANOS;
  }

  /** Records that the leader has applied what this server had asked of it by {@code nanos}. */
  public void recordProgress(long nanos) {
    progressNanos = nanos;
  }

  /** Records that a barrier that was sent at {@code sentNanos} has passed by {@code sequence}. */
  public synchronized void recordBarrier(long sentNanos, long sequence) {
    if (floorSequence.isEmpty() && sentNanos - promisedNanos > 0) {
      floorSequence = OptionalLong.of(sequence);
    }
  }

  /** Promises only during a stall, because one gateway could otherwise prevent all losses. */
  public void answerBatch(int gatewayId, PromiseBatch batch) {
    if (context.readNanos() - progressNanos >= Timeouts.PROMISE_STALL_NANOS) {
      recordPromise();
      context.sendMessage(
          gatewayId,
          PeerMessage.newBuilder()
              .setPromise(
                  Promise.newBuilder().setBatchId(batch.getBatchId()).setVoter(getIdentity())));
    }
  }

  private synchronized void recordPromise() {
    floorSequence = OptionalLong.empty();
    promisedNanos = context.readNanos();
  }

  /** Returns null while the floor is unknown. */
  public synchronized @Nullable Clearance createClearance() {
    return floorSequence.isEmpty()
        ? null
        : Clearance.newBuilder()
            .setVoter(getIdentity())
            .setFloorSequence(floorSequence.getAsLong())
            .build();
  }

  private ServerIdentity getIdentity() {
    return ServerIdentity.newBuilder()
        .setId(context.serverId())
        .setIncarnation(context.getLog().getIncarnation())
        .build();
  }
}
