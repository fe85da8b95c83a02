package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.core.model.HistoryPosition;

/** The history whose assignments and grants a worker accepts. See journal/epochs-and-forks.md. */
final class FollowedHistory {
  /** Longer than a healthy cluster leaves a worker without a grant. */
  private static final long ABANDONED_NANOS = SECONDS.toNanos(5);

  private HistoryPosition position = HistoryPosition.getDefaultInstance();
  private long minGeneration;

  HistoryPosition getPosition() {
    return position;
  }

  /** Returns false for a message from a history that this worker has left. */
  boolean acceptPosition(HistoryPosition received) {
    if (received.getGeneration() < minGeneration) {
      return false;
    }
    if (received.getSequence() > position.getSequence()) {
      position = received;
    }
    return true;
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
    minGeneration = other.getGeneration();
    return true;
  }
}
