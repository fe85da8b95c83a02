package dev.tiller.server.replica;

import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.snapshot.DamagedStateException;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.health.PeerTable;
import dev.tiller.server.log.storage.SnapshotContent;
import dev.tiller.server.log.storage.SnapshotOutput;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Releases a captured state to the log only once a majority has computed the same one. The log
 * sends snapshots to other servers, so an unchecked one would spread one server's damage.
 */
final class SnapshotGate {
  private record Capture(
      Snapshot snapshot, long index, CompletableFuture<SnapshotContent> future, long nanos) {}

  private final NodeContext context;
  private final PeerTable peers;
  private final DivergenceDetector divergence;
  private final Runnable onDamage;
  private final Runnable onRelease;
  private final SnapshotEncoder encoder = new SnapshotEncoder();
  private @Nullable Capture capture;

  /**
   * On the replica's thread, {@code onDamage} runs if a snapshot finds the state damaged, and
   * {@code onRelease} when a majority has confirmed a state.
   */
  SnapshotGate(
      NodeContext context,
      PeerTable peers,
      DivergenceDetector divergence,
      Runnable onDamage,
      Runnable onRelease) {
    this.onRelease = onRelease;
    this.onDamage = onDamage;
    this.context = context;
    this.peers = peers;
    this.divergence = divergence;
  }

  SnapshotEncoder getEncoder() {
    return encoder;
  }

  /**
   * Whoever loads the snapshot resumes after {@code logIndex}. Agreement before that index would
   * not reveal an entry that this server has missed in between.
   */
  void holdSnapshot(Snapshot snapshot, long logIndex, CompletableFuture<SnapshotContent> future) {
    abandonSnapshot("a newer snapshot was requested");
    capture =
        new Capture(
            snapshot, Math.max(logIndex, snapshot.appliedIndex()), future, context.readNanos());
    divergence.restartConfirmation(snapshot);
    releaseIfConfirmed();
  }

  /** Returns whether a majority has had this server's state at {@code index} or later. */
  private boolean isConfirmed(long index) {
    return peers.isVoterMajority(
        id -> id == context.serverId() || divergence.hasConfirmed(id, index));
  }

  void releaseIfConfirmed() {
    Capture held = capture;
    if (held == null) {
      return;
    }
    if (isConfirmed(held.index())) {
      capture = null;
      onRelease.run();
      ListMapper mapper = chooseMapper(held.index());
      held.future().complete(output -> writeSnapshot(held.snapshot(), output, mapper));
    } else if (context.readNanos() - held.nanos() >= Timeouts.CONFIRMATION_NANOS) {
      abandonSnapshot("no majority has confirmed the digest at index=" + held.index());
    }
  }

  private void writeSnapshot(Snapshot snapshot, SnapshotOutput output, ListMapper mapper)
      throws IOException {
    try {
      encoder.writeSnapshot(snapshot, output, mapper);
    } catch (DamagedStateException e) {
      context.runOnReplica(onDamage);
      throw e;
    }
  }

  /** A parallel write competes with requests, so it is only for a peer that may be waiting. */
  private ListMapper chooseMapper(long index) {
    long lagIndex = index - context.environment().getMinFetchLagEntryCount();
    for (PeerTable.Peer peer : peers.getPeers()) {
      if (peer.status != null
          && peer.status.getAppliedIndex() <= lagIndex
          && !peers.isSilent(peer)) {
        return context.environment().getListMapper();
      }
    }
    return ListMapper.SEQUENTIAL;
  }

  void abandonSnapshot(String reason) {
    if (capture != null) {
      capture.future().completeExceptionally(new IOException(reason));
      capture = null;
    }
  }
}
