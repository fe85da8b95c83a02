package dev.tiller.core.model;

import org.jspecify.annotations.Nullable;

/** Functions on the volumes of slots. */
public final class Volumes {
  /** Bounds a worker's record. */
  public static final int MAX_UNCLAIMED_COUNT = 256;

  /** Bounds a worker's inventory, to about 2 MiB. */
  public static final int MAX_HELD_COUNT = 8192;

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

  /** Returns whether the slot's record exists only to keep its volume. */
  public static boolean hasOnlyVolume(Slot slot) {
    return slot.hasVolume() && !slot.hasTask() && !slot.hasLastEnd();
  }

  /** Returns whether entries that a restore has dropped took the directory from its slot. */
  public static boolean isReleased(ClusterInfo info, SlotVolume volume, VolumeManifest manifest) {
    return manifest.getReleaseSequence() > volume.getAdoptionSequence()
        && manifest.getReleaseSequence() < info.getEpochSequence();
  }

  public static @Nullable VolumeManifest findUnclaimed(WorkerOrBuilder worker, long volumeId) {
    for (VolumeManifest manifest : worker.getUnclaimedVolumesList()) {
      if (manifest.getId() == volumeId) {
        return manifest;
      }
    }
    return null;
  }

  /** A worker deletes by id, so it would delete both directories. */
  public static String describeSharedId(String workerName, long volumeId) {
    return "worker=%s has two directories with id=%d; rename the unclaimed one to an unused id first"
        .formatted(workerName, volumeId);
  }
}
