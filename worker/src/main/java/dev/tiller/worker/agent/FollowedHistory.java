package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import dev.tiller.core.model.HistoryPosition;
import java.util.Collection;
import java.util.Queue;

/** The history whose assignments and grants a worker accepts. See journal/epochs-and-forks.md. */
final class FollowedHistory {
  /** Longer than a healthy cluster leaves a worker without a grant. */
  private static final long ABANDONED_NANOS = SECONDS.toNanos(5);

  private static final int MAX_TERM_END_COUNT = 32;

  private final Queue<HistoryPosition> termEnds = EvictingQueue.create(MAX_TERM_END_COUNT);
  private final HistoryStore store;
  private final Runnable termListener;
  private HistoryPosition position;
  private long minGeneration;

  /** {@code termListener} runs when an accepted position is of another term. */
  FollowedHistory(HistoryStore store, Runnable termListener) {
    this.termListener = termListener;
    this.store = store;
    position = store.getPosition();
  }

  HistoryPosition getPosition() {
    return position;
  }

  /**
   * Returns whether a gateway with {@code proof} is known to be in this history. The gateway has
   * checked a position of this worker, but another gateway may have advanced that since.
   */
  boolean isContinuedBy(HistoryProof proof) {
    // A change of members raises the generation within a term.
    long termMarkId = position.getTermMarkId();
    return termMarkId == 0
        || proof.position().getTermMarkId() == termMarkId
        || isWithinTerms(position, proof.termEnds());
  }

  /**
   * Returns whether {@code other} is in an earlier term of this history. A recovery skips
   * sequences, which its former majority may still use, so the generation must be the current one.
   */
  boolean containsEarlierPosition(HistoryPosition other) {
    return other.getGeneration() == position.getGeneration() && isWithinTerms(other, termEnds);
  }

  private static boolean isWithinTerms(HistoryPosition other, Collection<HistoryPosition> ends) {
    return ends.stream()
        .anyMatch(end ->
            end.getTermMarkId() == other.getTermMarkId()
                && end.getSequence() >= other.getSequence());
  }

  boolean hasLeft(HistoryPosition other) {
    return other.getGeneration() < minGeneration;
  }

  /** Returns false for a message from a history that this worker has left. */
  boolean acceptPosition(HistoryProof proof) {
    HistoryPosition received = proof.position();
    if (hasLeft(received)) {
      return false;
    }
    if (received.getSequence() > position.getSequence()) {
      boolean isSameTerm =
          received.getGeneration() == position.getGeneration()
              && received.getTermMarkId() == position.getTermMarkId();
      position = received;
      if (!isSameTerm) {
        termEnds.addAll(proof.termEnds());
        storePosition();
        termListener.run();
      }
    }
    return true;
  }

  /** Within a term only an assignment is worth a write; grants advance the position constantly. */
  void storePosition() {
    store.storePosition(position);
  }

  /**
   * Moves to the history of {@code other} if that is newer, and the present one has granted nothing
   * for {@code ungrantedNanos}, which suggests that it has ended. Returns whether it moved.
   */
  boolean tryMoveTo(HistoryPosition other, long ungrantedNanos) {
    if (other.getGeneration() <= position.getGeneration() || ungrantedNanos < ABANDONED_NANOS) {
      return false;
    }
    position = other;
    termEnds.clear();
    minGeneration = other.getGeneration();
    storePosition();
    return true;
  }
}
