package dev.tiller.worker.agent;

import dev.tiller.core.model.HistoryPosition;

/** Keeps the position in the history that a worker follows, for its next agent. */
public interface HistoryStore {
  /** Returns the default instance if the worker has followed no history. */
  HistoryPosition getPosition();

  /** Never blocks, because a stalled disk must not delay renewals. */
  void storePosition(HistoryPosition position);

  /** Outlasts an agent, but not its process. */
  final class InMemory implements HistoryStore {
    private volatile HistoryPosition position = HistoryPosition.getDefaultInstance();

    @Override
    public HistoryPosition getPosition() {
      return position;
    }

    @Override
    public void storePosition(HistoryPosition newPosition) {
      position = newPosition;
    }
  }
}
