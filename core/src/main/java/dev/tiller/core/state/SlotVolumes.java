package dev.tiller.core.state;

import dev.tiller.core.model.HeldVolume;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotVolume;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.Volumes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the slots that have their volumes on one worker, in one state. */
public final class SlotVolumes {
  private final ClusterState state;
  private final WorkerState worker;

  /** A job's slots are searched at most once. */
  private final Map<String, List<Slot>> slotsByJob = new HashMap<>();

  public SlotVolumes(ClusterState state, WorkerState worker) {
    this.state = state;
    this.worker = worker;
  }

  public static VolumeManifest createManifest(ClusterState state, JobState job, Slot slot) {
    JobVersion version = job.findVersion(job.record().getVersion());
    return VolumeManifest.newBuilder()
        .setId(slot.getVolume().getId())
        .setJobName(job.name())
        .setSlotIndex(slot.getIndex())
        .setNamespaceCreationId(state.getNamespaces().getCreationId(job.name()))
        .setPerWorker(version != null && version.getSpec().getType() == JobType.SYSTEM)
        .build();
  }

  /** Returns false if the volume's namespace is gone, also if another has its name now. */
  public static boolean isInCurrentNamespace(ClusterState state, VolumeManifest manifest) {
    Namespace namespace =
        state.getNamespaces().findNamespace(Namespaces.getNamespace(manifest.getJobName()));
    return namespace != null && namespace.getCreationId() == manifest.getNamespaceCreationId();
  }

  /** Returns the slot that has the volume. It is quick if the manifest's index is right. */
  public @Nullable Slot findSlot(VolumeManifest manifest) {
    JobState job = state.findJob(manifest.getJobName());
    Slot named = job == null ? null : job.slots().get(manifest.getSlotIndex());
    if (named != null && hasVolume(named, manifest.getId())) {
      return named;
    }
    return listSlots(manifest.getJobName()).stream()
        .filter(slot -> hasVolume(slot, manifest.getId()))
        .findAny()
        .orElse(null);
  }

  /** Returns the index of the slot that an unknown volume belongs in. */
  public int selectSlotIndex(VolumeManifest manifest) {
    JobState job = state.findJob(manifest.getJobName());
    if (!manifest.getPerWorker()) {
      return manifest.getSlotIndex();
    } else if (job == null) {
      return worker.id();
    } else if (!listSlots(job.name()).isEmpty()) {
      return listSlots(job.name()).getFirst().getIndex();
    }
    // A removed worker's volume may occupy this worker's slot, until the reconciler moves it.
    for (int index = worker.id(); ; index++) {
      Slot slot = job.slots().get(index);
      if (slot == null || !(slot.hasVolume() || (slot.hasTask() && index != worker.id()))) {
        return index;
      }
    }
  }

  private List<Slot> listSlots(String jobName) {
    JobState job = state.findJob(jobName);
    return job == null
        ? List.of()
        : slotsByJob.computeIfAbsent(jobName, _ -> streamSlots(job, worker).toList());
  }

  /** Returns the slots of {@code job} whose volumes are on {@code worker}, in ascending order. */
  public static Stream<Slot> streamSlots(JobState job, WorkerState worker) {
    return job.volumes()
        .streamSlotIndexes(worker.info().getName())
        .mapToObj(index -> Objects.requireNonNull(job.slots().get(index)))
        .filter(slot -> Volumes.isOnWorker(slot, worker.info()));
  }

  private boolean hasVolume(Slot slot, long volumeId) {
    return slot.getVolume().getId() == volumeId && Volumes.isOnWorker(slot, worker.info());
  }

  /** Returns whether {@code held}, which is the directory of {@code volume}, changes its record. */
  public static boolean awaitsReport(ClusterState state, SlotVolume volume, HeldVolume held) {
    if (Volumes.isReleased(state.getClusterInfo(), volume, held.getManifest())) {
      return !volume.getMissing();
    }
    return (volume.getCreationPending() || volume.getMissing()) && !lacksMountedVolume(state, held);
  }

  /** Until a rollout is promoted, and after it has failed, a slot may start the stable version. */
  private static boolean lacksMountedVolume(ClusterState state, HeldVolume held) {
    JobState job = state.findJob(held.getManifest().getJobName());
    if (job == null) {
      return false;
    }
    Job record = job.record();
    boolean isHeld =
        !record.getRollout().getPromoted()
            || record.getRollout().getStatus() == Rollout.Status.FAILED;
    return job.versions().stream()
        .filter(version ->
            version.getVersion() == record.getVersion()
                || (isHeld && Objects.equals(version, job.findStableOrFallbackVersion())))
        .flatMap(version -> version.getSpec().getTask().getVolumesList().stream())
        .anyMatch(mount -> held.getMissingNamesList().contains(mount.getName()));
  }

  /**
   * Returns whether a forgotten volume may return to its slot. Above the state budget it may do so
   * only if its job is already charged for that slot.
   */
  public boolean mayRecover(VolumeManifest manifest) {
    return ForgottenVolumes.isRecoverable(state, manifest)
        && (!StateBudget.isExhausted(state) || isSlotCharged(manifest));
  }

  /** Returns whether the slot that an unknown volume belongs in would start on a new one. */
  public boolean isSlotWithoutVolume(VolumeManifest manifest) {
    JobState job = state.findJob(manifest.getJobName());
    Slot slot = job == null ? null : job.slots().get(selectSlotIndex(manifest));
    return slot == null || !slot.hasVolume();
  }

  private boolean isSlotCharged(VolumeManifest manifest) {
    JobState job = state.findJob(manifest.getJobName());
    return job != null && StateBudget.isSlotCharged(job, selectSlotIndex(manifest));
  }
}
