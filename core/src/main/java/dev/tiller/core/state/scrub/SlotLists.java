package dev.tiller.core.state.scrub;

import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.IntTrie;
import dev.tiller.core.state.collections.ListMapper;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Derives each worker's list of slots from the jobs' slots. */
public final class SlotLists {
  private SlotLists() {}

  /** Returns the workers whose lists hold {@code slot}: several only if it is damaged. */
  private static int[] getWorkerIds(Slot slot) {
    return slot.hasTask() && slot.getPredecessorsCount() == 0
        ? new int[] {slot.getTask().getWorkerId()}
        : Slots.getLiveTasks(slot).stream().mapToInt(Task::getWorkerId).distinct().toArray();
  }

  public static ClusterState rebuildSlotLists(ClusterState state, ListMapper mapper) {
    Int2ObjectMap<List<AssignedSlot>> slotsByWorker = new Int2ObjectOpenHashMap<>();
    for (JobState job : state.getJobs()) {
      job.slots()
          .forEach(slot -> {
            for (int workerId : getWorkerIds(slot)) {
              slotsByWorker
                  .computeIfAbsent(workerId, _ -> new ArrayList<>())
                  .add(new AssignedSlot(job.name(), slot));
            }
          });
    }
    List<WorkerState> workers =
        mapper.mapAll(
            state.workers.toList(),
            worker ->
                WorkerState.create(
                    worker.worker(),
                    slotsByWorker.getOrDefault(worker.id(), List.of()),
                    // The leader's proposed state has versions that are ahead of its head.
                    Math.max(state.getSequence(), worker.assignmentVersion())));
    ClusterState rebuilt = new ClusterState(state);
    rebuilt.setWorkers(IntTrie.copyOfSorted(workers, WorkerState::id));
    return rebuilt;
  }
}
