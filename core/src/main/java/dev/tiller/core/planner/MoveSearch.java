package dev.tiller.core.planner;

import dev.tiller.core.model.Task;
import dev.tiller.core.state.JobState;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Finds the fewest tasks of a job whose move evens out its spread groups, and then the workers in
 * each group. A task is named only if there is capacity for it where it should go.
 */
final class MoveSearch {
  private static final int UNITS_PER_SLOT = 16;

  /** The job's tasks on one worker that have not been named. */
  private record Host(int workerId, LongArrayList taskIds) {}

  private static final class Group {
    final int id;
    final PriorityQueue<Host> hosts =
        new PriorityQueue<>(Comparator.comparingInt(host -> -host.taskIds().size()));
    int taskCount;

    Group(int id) {
      this.id = id;
    }
  }

  private final Candidates candidates;
  private final SpreadGroups spreadGroups;
  private final List<Group> groups = new ArrayList<>();
  private final LongArrayList misplacedTaskIds = new LongArrayList();

  MoveSearch(Candidates candidates) {
    this.candidates = candidates;
    this.spreadGroups = new SpreadGroups(candidates, candidates.listWorkers());
  }

  /** Call once. Returns the ids in ascending order. */
  List<Long> findMisplacedTasks() {
    JobState job = candidates.state.findJob(candidates.evaluation.getJobName());
    if (job != null) {
      groupTasks(job);
      balanceGroups();
      groups.forEach(this::balanceWorkers);
    }
    misplacedTaskIds.sort(null);
    return misplacedTaskIds;
  }

  private void groupTasks(JobState job) {
    candidates.meter.addUnits((long) UNITS_PER_SLOT * job.slots().size());
    Int2ObjectMap<Host> hosts = new Int2ObjectLinkedOpenHashMap<>();
    job.slots()
        .forEach(slot -> {
          Task task = slot.getTask();
          if (Occupancies.hasLastingTask(slot, candidates.evaluation.getSlotCount())
              && candidates.attributes.containsWorker(task.getWorkerId())) {
            hosts
                .computeIfAbsent(task.getWorkerId(), id -> new Host(id, new LongArrayList(1)))
                .taskIds()
                .add(task.getId());
          }
        });
    Int2ObjectMap<Group> groupsById = new Int2ObjectLinkedOpenHashMap<>();
    for (Host host : hosts.values()) {
      Group group =
          groupsById.computeIfAbsent(spreadGroups.getGroupId(host.workerId()), Group::new);
      group.hosts.add(host);
      group.taskCount += host.taskIds().size();
    }
    groups.addAll(groupsById.values());
  }

  private void balanceGroups() {
    var sources = new PriorityQueue<Group>(Comparator.comparingInt(group -> -group.taskCount));
    sources.addAll(groups);
    while (!sources.isEmpty() && spreadGroups.placeTask(sources.element().taskCount - 2)) {
      Group source = sources.remove();
      nameTask(source);
      source.taskCount--;
      sources.add(source);
    }
  }

  private void balanceWorkers(Group group) {
    CandidatePool pool = spreadGroups.createPool(group.id);
    while (group.hosts.element().taskIds().size() > 1) {
      int workerId = pool.findWorker();
      if (workerId == CandidatePool.NO_WORKER
          || candidates.capacities.getPeerCount(workerId)
              > group.hosts.element().taskIds().size() - 2) {
        return;
      }
      candidates.chooseWorker(workerId);
      nameTask(group);
    }
  }

  /** Names a task of the group's most crowded worker. */
  private void nameTask(Group group) {
    Host host = group.hosts.remove();
    misplacedTaskIds.add(host.taskIds().popLong());
    candidates.capacities.addPeers(host.workerId(), -1);
    group.hosts.add(host);
  }
}
