package dev.tiller.server.admission;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The workers' batches and read barriers that wait for the controller. They belong to no flow, and
 * each server bounds its own. One that its server sends again is queued once.
 */
public final class UrgentQueue {
  private final SequencedMap<Long, QueuedCommand> queuedById = new LinkedHashMap<>();

  public void addCommand(QueuedCommand command) {
    queuedById.put(command.message().getRequestId(), command);
  }

  public boolean isEmpty() {
    return queuedById.isEmpty();
  }

  /** Skips the commands whose server has stopped asking for them. */
  public @Nullable QueuedCommand pollCommand(long nowNanos) {
    while (!queuedById.isEmpty()) {
      QueuedCommand first = queuedById.pollFirstEntry().getValue();
      if (!first.isAbandoned(nowNanos)) {
        return first;
      }
    }
    return null;
  }
}
