package dev.tiller.core.planner;

import dev.tiller.core.model.Occupancy;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.state.JobState;

/** Lists where a job's tasks are. */
public final class Occupancies {
  private Occupancies() {}

  /** Takes time in proportion to the job's slots. */
  public static Occupancy listTasks(JobState job, int slotCount) {
    Occupancy.Builder occupancy = Occupancy.newBuilder();
    job.slots()
        .forEach(slot -> {
          if (hasLastingTask(slot, slotCount)) {
            occupancy.addLastingWorkerIds(slot.getTask().getWorkerId());
          } else if (slot.hasTask()) {
            occupancy.addTemporaryWorkerIds(slot.getTask().getWorkerId());
          }
        });
    return occupancy.build();
  }

  static boolean hasLastingTask(Slot slot, int slotCount) {
    return slot.hasTask() && slot.getIndex() < slotCount && !Slots.isStopping(slot.getTask());
  }
}
