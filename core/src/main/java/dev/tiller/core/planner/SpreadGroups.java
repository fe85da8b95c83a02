package dev.tiller.core.planner;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds workers in the group with the fewest tasks of the job, among the groups where a task fits.
 * A group is the workers that share one value of the spread attribute, or all if there is none.
 */
final class SpreadGroups {
  private static final int UNITS_PER_GROUP = 4;

  private record Group(CandidatePool pool, int taskCount, int tieBreaker)
      implements Comparable<Group> {
    @Override
    public int compareTo(Group other) {
      return taskCount != other.taskCount
          ? Integer.compare(taskCount, other.taskCount)
          : Integer.compare(tieBreaker, other.tieBreaker);
    }
  }

  private final Candidates candidates;
  private final @Nullable AttributeColumn column;
  private final IntArrayList groupIds;
  private final IntFunction<IntArrayList> getWorkerIds;
  private final Int2IntOpenHashMap taskCountsByGroupId = new Int2IntOpenHashMap(4);
  private final PriorityQueue<Group> openedGroups = new PriorityQueue<>();
  private int openedCount;

  /** It may reorder {@code workerIds}, which must contain every eligible worker. */
  SpreadGroups(Candidates candidates, IntArrayList workerIds) {
    this.candidates = candidates;
    String spread = candidates.evaluation.getPlacement().getSpread();
    column = spread.isEmpty() ? null : candidates.attributes.getColumn(spread);
    if (column == null) {
      groupIds = IntArrayList.of(0);
      getWorkerIds = _ -> workerIds;
    } else if (workerIds.size()
        > candidates.attributes.getWorkerIds().size() / Candidates.SELECTIVITY) {
      groupIds = column.getValueIds();
      getWorkerIds = column::getWorkerIds;
    } else {
      var groups = new Int2ObjectOpenHashMap<IntArrayList>();
      workerIds.forEach(workerId ->
          groups.computeIfAbsent(getGroupId(workerId), _ -> new IntArrayList()).add(workerId));
      groupIds = new IntArrayList(groups.keySet());
      getWorkerIds = groups::get;
    }
    IntList peerIds = candidates.getPeerWorkerIds();
    for (int i = 0; i < peerIds.size(); i++) {
      taskCountsByGroupId.addTo(
          getGroupId(peerIds.getInt(i)), candidates.capacities.getPeerCount(peerIds.getInt(i)));
    }
  }

  int getGroupId(int workerId) {
    return column == null ? 0 : column.getValueId(workerId);
  }

  /** Returns a new pool of the group's workers. It invalidates every earlier one of that group. */
  CandidatePool createPool(int groupId) {
    IntArrayList workerIds = getWorkerIds.apply(groupId);
    return new CandidatePool(candidates, workerIds == null ? new IntArrayList() : workerIds);
  }

  /**
   * Adds a task to a group that has at most {@code maxTaskCount}. Returns false if it fits in none.
   */
  boolean placeTask(int maxTaskCount) {
    while (true) {
      // Groups are opened in random order until one has no task, so a small job visits only a few.
      while (openedCount < groupIds.size()
          && (openedGroups.isEmpty() || openedGroups.element().taskCount() > 0)) {
        openGroup();
      }
      if (openedGroups.isEmpty() || openedGroups.element().taskCount() > maxTaskCount) {
        return false;
      }
      Group group = openedGroups.remove();
      int workerId = group.pool().findWorker();
      if (workerId != CandidatePool.NO_WORKER) {
        candidates.chooseWorker(workerId);
        openedGroups.add(new Group(group.pool(), group.taskCount() + 1, group.tieBreaker()));
        return true;
      }
    }
  }

  private void openGroup() {
    candidates.meter.addUnits(UNITS_PER_GROUP);
    int groupId = candidates.drawElement(groupIds, openedCount++);
    openedGroups.add(
        new Group(
            createPool(groupId), taskCountsByGroupId.get(groupId), candidates.random.nextInt()));
  }
}
