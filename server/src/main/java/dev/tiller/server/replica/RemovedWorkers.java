package dev.tiller.server.replica;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The names of the latest removed workers, which entries refer to only by id. Thread-safe. */
public final class RemovedWorkers {
  /** Twice the workers of the largest supported cluster. */
  private static final int MAX_REMOVAL_COUNT = 16_384;

  /** The entry {@code sequence} removed the worker. */
  public record Removal(long sequence, int workerId, String name) {}

  // Oldest first, also for each key.
  private final ListMultimap<Integer, Removal> removalsById = LinkedListMultimap.create();
  private final ListMultimap<String, Removal> removalsByName = ArrayListMultimap.create();

  synchronized void addRemoval(long sequence, int workerId, String name) {
    var removal = new Removal(sequence, workerId, name);
    removalsById.put(workerId, removal);
    removalsByName.put(name, removal);
    if (removalsById.size() > MAX_REMOVAL_COUNT) {
      Removal oldest = removalsById.values().iterator().next();
      removalsById.remove(oldest.workerId(), oldest);
      removalsByName.remove(oldest.name(), oldest);
    }
  }

  /** Returns null unless the worker that had {@code workerId} at {@code sequence} was removed. */
  public synchronized @Nullable String findName(int workerId, long sequence) {
    return removalsById.get(workerId).stream()
        .filter(removal -> removal.sequence() >= sequence)
        .map(Removal::name)
        .findFirst()
        .orElse(null);
  }

  public synchronized List<Removal> listRemovals(String name) {
    return List.copyOf(removalsByName.get(name));
  }
}
