package dev.tiller.core.state.scrub;

import com.google.common.collect.Lists;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.HashTrie;
import dev.tiller.core.state.collections.IntTrie;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.collections.Partitioned;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Derives each worker's list of slots from the jobs' slots. */
public final class SlotLists {
  private static final int JOBS_PER_TASK = 1024;
  private static final int WORKERS_PER_TASK = 128;

  private record WorkerSlot(int workerId, AssignedSlot slot) {}

  private SlotLists() {}

  /** Returns the workers whose lists hold {@code slot}: several only if it is damaged. */
  private static int[] getWorkerIds(Slot slot) {
    return slot.hasTask() && slot.getPredecessorsCount() == 0
        ? new int[] {slot.getTask().getWorkerId()}
        : Slots.getLiveTasks(slot).stream().mapToInt(Task::getWorkerId).distinct().toArray();
  }

  public static ClusterState rebuildSlotLists(ClusterState state, ListMapper mapper) {
    List<List<JobState>> jobGroups =
        Lists.partition(Lists.newArrayList(state.getJobs()), JOBS_PER_TASK);
    List<Int2ObjectMap<List<AssignedSlot>>> shards =
        Partitioned.mapPartitions(
            mapper, mapper.mapAll(jobGroups, SlotLists::listSlots), SlotLists::groupByWorker);
    List<WorkerState> workers = new ArrayList<>(state.workers.size());
    mapper
        .mapAll(
            Lists.partition(state.workers.toList(), WORKERS_PER_TASK),
            group -> group.stream().map(worker -> rebuildWorker(state, worker, shards)).toList())
        .forEach(workers::addAll);
    ClusterState rebuilt = new ClusterState(state);
    rebuilt.setWorkers(IntTrie.copyOfSorted(workers, WorkerState::id));
    return rebuilt;
  }

  private static int getShardIndex(int workerId) {
    return Math.floorMod(workerId, HashTrie.PARTITION_COUNT);
  }

  private static Partitioned<WorkerSlot> listSlots(List<JobState> jobs) {
    var slots = new Partitioned<WorkerSlot>();
    for (JobState job : jobs) {
      job.slots()
          .forEach(slot -> {
            for (int workerId : getWorkerIds(slot)) {
              var assigned = new AssignedSlot(job.name(), slot);
              slots.addValue(getShardIndex(workerId), new WorkerSlot(workerId, assigned));
            }
          });
    }
    return slots;
  }

  private static Int2ObjectMap<List<AssignedSlot>> groupByWorker(List<WorkerSlot> slots) {
    Int2ObjectMap<List<AssignedSlot>> slotsByWorker = new Int2ObjectOpenHashMap<>();
    for (WorkerSlot each : slots) {
      slotsByWorker.computeIfAbsent(each.workerId(), _ -> new ArrayList<>()).add(each.slot());
    }
    return slotsByWorker;
  }

  private static WorkerState rebuildWorker(
      ClusterState state, WorkerState worker, List<Int2ObjectMap<List<AssignedSlot>>> shards) {
    return WorkerState.create(
        worker.worker(),
        shards.get(getShardIndex(worker.id())).getOrDefault(worker.id(), List.of()),
        // The leader's proposed state has versions that are ahead of its head.
        Math.max(state.getSequence(), worker.assignmentVersion()));
  }
}
