package dev.tiller.core.state.apply;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Entry;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier.Cause;
import org.jspecify.annotations.Nullable;

/**
 * An entry that a replica has not applied, and the successors that apply after its effects. A
 * successor that is rejected too begins a child, which needs a confirmation of its own.
 */
final class Branch {
  final long firstIndex;
  final long firstTerm;
  final long firstSequence;
  final ChainHead start;
  private final boolean hasStartState;
  private final EntryApplier.@Nullable Rejected rejection;
  @Nullable Branch parent;
  private int lastProposerId;
  private ChainHead head;
  private @Nullable ClusterState state;

  /** {@code startState} is that of the predecessor of {@code first}, or null if it is unknown. */
  Branch(long firstIndex, Entry first, @Nullable ClusterState startState) {
    this.firstIndex = firstIndex;
    firstTerm = first.getTerm();
    firstSequence = first.getSequence();
    start = first.getPredecessor();
    hasStartState = startState != null;
    head = EntryApplier.getHeadAfter(first);
    lastProposerId = first.getProposerId();
    EntryApplier.Outcome outcome =
        startState == null ? null : EntryApplier.applyEntry(startState, first);
    if (outcome instanceof EntryApplier.Rejected rejected) {
      rejection = rejected;
      state = EntryApplier.forceEntry(rejected.state(), first);
    } else {
      rejection = null;
      state = outcome == null ? null : outcome.state();
    }
  }

  ChainHead getHead() {
    return head;
  }

  /** Returns the state after the entries, or null if it cannot be computed. */
  @Nullable ClusterState getState() {
    return state;
  }

  Branch getRoot() {
    return parent == null ? this : parent.getRoot();
  }

  String describeDisagreement() {
    return rejection != null
        ? rejection.reason()
        : "it follows term=%d sequence=%d".formatted(start.getTerm(), start.getSequence());
  }

  /** Returns the branch that has {@code entry}, which follows the head: this one or a new child. */
  Branch addEntry(long index, Entry entry) {
    if (state != null) {
      if (!(EntryApplier.applyEntry(state, entry) instanceof EntryApplier.Applied applied)) {
        var child = new Branch(index, entry, state);
        child.parent = this;
        return child;
      }
      state = applied.state();
    }
    head = EntryApplier.getHeadAfter(entry);
    lastProposerId = entry.getProposerId();
    return this;
  }

  /**
   * Returns whether {@code next}, which follows the head, is of a later leader that has applied
   * this branch: another server, or one that has computed the same state from its effects.
   */
  boolean isContinuedBy(Entry next) {
    return next.getTerm() != head.getTerm()
        && (next.getProposerId() != lastProposerId
            || (failsOnlyDigest() && state != null && next.getBaseDigest() == state.digest));
  }

  /** Returns whether {@code peerHead} shows that a second replica has applied the first entry. */
  boolean isAppliedBy(int peerId, ChainHead peerHead) {
    return peerId != lastProposerId
        && peerHead.getTerm() == head.getTerm()
        && peerHead.getSequence() >= firstSequence;
  }

  /** Returns false if no replica can have applied the first entry, whatever its memory held. */
  boolean mayHaveApplied() {
    return hasStartState && (rejection == null || rejection.cause() != Cause.PRECONDITION);
  }

  /** Returns whether the first entry has another resulting digest, and passes every other check. */
  boolean failsOnlyDigest() {
    return rejection != null && rejection.cause() == Cause.DIGEST;
  }
}
