package dev.tiller.core.state.apply;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Entry;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier.Cause;
import org.jspecify.annotations.Nullable;

/** Entries that follow each other and that a replica has not applied, with their effects. */
final class Branch {
  final long firstIndex;
  final long firstTerm;
  final ChainHead start;
  private final long firstSequence;
  private final long firstProposedAtMillis;
  private long lastProposedAtMillis;
  private int lastProposerId;
  private ChainHead head;
  private @Nullable ClusterState state;
  private EntryApplier.@Nullable Rejected firstRejection;
  private boolean failsOnlyDigests = true;
  private final boolean hasStartState;

  /** {@code startState} is that of the predecessor of {@code first}, or null if it is unknown. */
  Branch(long firstIndex, Entry first, @Nullable ClusterState startState) {
    this.firstIndex = firstIndex;
    firstTerm = first.getTerm();
    firstSequence = first.getSequence();
    firstProposedAtMillis = first.getProposedAtMs();
    start = first.getPredecessor();
    head = start;
    state = startState;
    hasStartState = startState != null;
    addEntry(first);
  }

  ChainHead getHead() {
    return head;
  }

  /** Returns the state after the entries, or null if it cannot be computed. */
  @Nullable ClusterState getState() {
    return state;
  }

  String describeDisagreement() {
    if (firstRejection != null) {
      return firstRejection.reason();
    }
    return "it follows term=%d sequence=%d".formatted(start.getTerm(), start.getSequence());
  }

  void addEntry(Entry entry) {
    head = EntryApplier.getHeadAfter(entry);
    lastProposerId = entry.getProposerId();
    lastProposedAtMillis = entry.getProposedAtMs();
    if (state == null) {
      return;
    }
    EntryApplier.Outcome outcome = EntryApplier.applyEntry(state, entry);
    state = outcome.state();
    if (outcome instanceof EntryApplier.Rejected rejected) {
      firstRejection = firstRejection == null ? rejected : firstRejection;
      failsOnlyDigests &= rejected.cause() == Cause.DIGEST;
      state = EntryApplier.forceEntry(state, entry);
    }
  }

  /**
   * Returns whether {@code next}, which follows this branch, shows that two replicas have applied
   * its first entry, or that a later leader has computed the same state from its effects.
   */
  boolean isConfirmedBy(Entry next) {
    if (next.getConfirmedSequence() >= firstSequence) {
      return true;
    }
    return next.getTerm() != head.getTerm()
        && (next.getProposerId() != lastProposerId
            || (state != null
                && state.digestOffset.unexplained() != 0
                && next.getBaseDigest() == state.digest));
  }

  /** Returns whether {@code peerHead} shows that a second replica has applied the first entry. */
  boolean isConfirmedBy(int peerId, ChainHead peerHead) {
    return peerId != lastProposerId
        && peerHead.getTerm() == head.getTerm()
        && peerHead.getSequence() >= firstSequence;
  }

  /** Returns false if no replica can have applied the first entry, whatever its memory held. */
  boolean mayHaveApplied() {
    return hasStartState
        && (firstRejection == null || firstRejection.cause() != Cause.PRECONDITION);
  }

  /** Returns whether an entry has another resulting digest, and all pass every other check. */
  boolean failsOnlyDigests() {
    return firstRejection != null && failsOnlyDigests;
  }

  long getDurationMillis() {
    return lastProposedAtMillis - firstProposedAtMillis;
  }
}
