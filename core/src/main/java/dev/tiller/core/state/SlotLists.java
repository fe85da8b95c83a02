package dev.tiller.core.state;

import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Derives each worker's list of slots from the jobs' slots. */
final class SlotLists {
  private SlotLists() {}

  /** Returns the workers whose lists hold {@code slot}: several only if it is damaged. */
  private static int[] getWorkerIds(Slot slot) {
    return slot.hasTask() && slot.getPredecessorsCount() == 0
        ? new int[] {slot.getTask().getWorkerId()}
        : Slots.getLiveTasks(slot).stream().mapToInt(Task::getWorkerId).distinct().toArray();
  }

  static ClusterState rebuildSlotLists(ClusterState state) {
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
    ClusterState rebuilt = state;
    for (WorkerState worker : state.workers.toList()) {
      // The leader's tip has versions that are ahead of its head.
      long version = Math.max(state.getSequence(), worker.assignmentVersion());
      List<AssignedSlot> slots = slotsByWorker.getOrDefault(worker.id(), List.of());
      rebuilt = rebuilt.withWorker(WorkerState.create(worker.worker(), slots, version));
    }
    return rebuilt;
  }
}
