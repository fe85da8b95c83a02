package dev.tiller.server.leader;

import dev.tiller.core.decision.SealedEntry;
import dev.tiller.core.model.Entry;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.apply.EntrySummary;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An entry in flight, and the state that the leader predicts after it. */
final class Proposal {
  @SuppressWarnings("ArrayRecordComponent")
  private record Encoded(Entry entry, EntrySummary summary, byte[] bytes) {}

  final long proposedNanos;
  final int byteCount;

  private final SealedEntry sealed;
  private ClusterState stateAfter;
  private volatile @Nullable Encoded encoded;

  Proposal(SealedEntry sealed, ClusterState stateAfter, long proposedNanos, int byteCount) {
    this.byteCount = byteCount;
    this.sealed = sealed;
    this.stateAfter = stateAfter;
    this.proposedNanos = proposedNanos;
  }

  /** Returns the entry with provisional digests. */
  Entry getDraft() {
    return sealed.getDraft();
  }

  /** Call it once, on any thread, in the order of the proposals. */
  byte[] encodeEntry() {
    Entry entry = sealed.completeEntry();
    byte[] bytes = entry.toByteArray();
    encoded = new Encoded(entry, EntrySummary.summarizeEntry(entry), bytes);
    return bytes;
  }

  void transformState(UnaryOperator<ClusterState> function) {
    stateAfter = function.apply(stateAfter);
  }

  /**
   * Returns null unless {@code bytes} is this entry, and the prediction follows {@code applied}.
   */
  @Nullable PredictedEntry predictOutcome(byte[] bytes, ClusterState applied) {
    Encoded own = encoded;
    if (own == null
        || !Arrays.equals(own.bytes, bytes)
        || !own.entry.getPredecessor().equals(applied.getHead())) {
      return null;
    }
    ClusterState state = sealed.completeState(stateAfter);
    return own.entry.getDigest() == state.getDigest()
        ? new PredictedEntry(new EntryApplier.Applied(state, own.entry), own.summary)
        : null;
  }
}
