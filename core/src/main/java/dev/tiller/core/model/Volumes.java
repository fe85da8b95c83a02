package dev.tiller.core.model;

/** Functions on the volumes of slots. */
public final class Volumes {
  private Volumes() {}

  /** Returns whether each slot of {@code spec} has a volume of its own. */
  public static boolean hasSlotVolume(JobSpecOrBuilder spec) {
    for (int index = 0; index < spec.getTask().getVolumesCount(); index++) {
      if (spec.getTask().getVolumes(index).hasName()) {
        return true;
      }
    }
    return false;
  }

  public static boolean isOnWorker(SlotOrBuilder slot, WorkerInfo worker) {
    return slot.hasVolume() && slot.getVolume().getWorkerName().equals(worker.getName());
  }
}
