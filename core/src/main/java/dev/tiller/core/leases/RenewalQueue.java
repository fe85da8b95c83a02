package dev.tiller.core.leases;

import dev.tiller.core.state.ClusterState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;

/**
 * Orders worker ids by a lower bound of their last renewal, so that a scan visits a worker only if
 * its lease could have run out since the last visit. A renewal costs nothing here.
 */
final class RenewalQueue {
  /** The key of the workers that the next scan visits in any case. */
  static final long DUE = Long.MIN_VALUE;

  private final Long2ObjectSortedMap<IntList> idsBySequence = new Long2ObjectRBTreeMap<>();

  private final IntSet expeditedIds = new IntOpenHashSet();

  /** Each lower id, also one without a worker, is queued or has been polled. */
  private int idCount;

  /** Makes every worker due. */
  void clear() {
    idsBySequence.clear();
    idCount = 0;
  }

  /**
   * Removes the ids that are queued at or below {@code sequence}, and returns them with those of
   * new workers, in ascending order. The caller must add each again.
   */
  IntList pollDueIds(ClusterState state, long sequence) {
    var dueIds = new IntArrayList();
    while (!idsBySequence.isEmpty() && idsBySequence.firstLongKey() <= sequence) {
      dueIds.addAll(idsBySequence.remove(idsBySequence.firstLongKey()));
    }
    if (!expeditedIds.isEmpty()) {
      idsBySequence
          .values()
          .forEach(ids -> ids.removeIf(id -> expeditedIds.contains(id) && dueIds.add(id)));
      expeditedIds.clear();
    }
    for (int endId = state.getWorkers().findLastKey() + 1; idCount < endId; idCount++) {
      dueIds.add(idCount);
    }
    dueIds.unstableSort(null);
    return dueIds;
  }

  void addId(int workerId, long sequence) {
    idsBySequence.computeIfAbsent(sequence, _ -> new IntArrayList()).add(workerId);
  }

  /** Makes a worker due at the next poll. */
  void expediteId(int workerId) {
    expeditedIds.add(workerId);
  }
}
