package dev.tiller.core.controller.commands;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.AdoptVolume;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteVolume;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.RemoveWorker;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotVolume;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.ForgottenVolumes;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.PendingDeletions;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides what users' commands do to volumes. */
public final class VolumeCommands {
  /** Bounds the step that deletes a namespace. */
  private static final int MAX_RELEASED_COUNT = 256;

  private final ProposedState proposed;
  private final JobQueue queue;

  public VolumeCommands(ProposedState proposed, JobQueue queue) {
    this.proposed = proposed;
    this.queue = queue;
  }

  /** The job may be stopped or purged. If it runs, the slot starts again with an empty volume. */
  public CommandResult deleteVolume(DeleteVolume command) {
    var edit = new VolumeEdit(proposed, queue);
    String jobName = command.getJobName();
    Slot slot = edit.findSlot(jobName, command.getSlotIndex());
    if (!command.hasVolumeId()
        ? slot != null && slot.hasVolume()
        : hasVolume(slot, command.getWorkerName(), command.getVolumeId())) {
      return deleteSlotVolume(edit, jobName, Objects.requireNonNull(slot));
    } else if (!command.hasVolumeId()) {
      return Results.createError(
          Code.NOT_FOUND, "job=%s has no volume in slot=%d", jobName, command.getSlotIndex());
    } else if (!isUnclaimed(jobName, command.getWorkerName(), command.getVolumeId())) {
      return createNotFound(command.getVolumeId());
    }
    if (mayBeCopyOfSlotVolume(command)) {
      // The current copy may be moved there first, so the worker's next report decides.
      edit.forgetDirectory(command.getWorkerName(), command.getVolumeId());
      edit.deferDeletions(command.getWorkerName(), List.of(command.getVolumeId()));
    } else {
      edit.deleteDirectory(command.getWorkerName(), command.getVolumeId());
    }
    edit.commitWorkers();
    return Results.APPLIED;
  }

  /** {@code command} names an unclaimed directory. No index finds a slot by its volume's id. */
  private boolean mayBeCopyOfSlotVolume(DeleteVolume command) {
    ClusterState state = proposed.getState();
    JobState job = state.findJob(command.getJobName());
    WorkerState worker = Objects.requireNonNull(state.findWorker(command.getWorkerName()));
    VolumeManifest listed =
        Objects.requireNonNull(Volumes.findUnclaimed(worker.worker(), command.getVolumeId()));
    return job != null
        && job.volumes().size() > 0
        && FeatureLevels.hasLevel5(state)
        && !ForgottenVolumes.isForeign(state.getClusterInfo(), listed);
  }

  private CommandResult deleteSlotVolume(VolumeEdit edit, String jobName, Slot slot) {
    SlotVolume volume = slot.getVolume();
    WorkerState worker = proposed.getState().findWorker(volume.getWorkerName());
    if (slot.hasTask()) {
      return createLiveTaskConflict(jobName, slot);
    } else if (worker != null && Volumes.findUnclaimed(worker.worker(), volume.getId()) != null) {
      return Results.createError(
          Code.CONFLICT, "%s", Volumes.describeSharedId(volume.getWorkerName(), volume.getId()));
    }
    edit.putSlot(jobName, slot.toBuilder().clearVolume());
    edit.deleteDirectory(volume.getWorkerName(), volume.getId());
    edit.commitWorkers();
    return Results.APPLIED;
  }

  public CommandResult adoptVolume(AdoptVolume command) {
    var edit = new VolumeEdit(proposed, queue);
    String jobName = command.getJobName();
    String namespace = Namespaces.getNamespace(jobName);
    Slot slot = edit.findSlot(jobName, command.getSlotIndex());
    boolean isOwn = hasVolume(slot, command.getWorkerName(), command.getVolumeId());
    if (isOwn && slot != null && !slot.getVolume().getMissing()) {
      return Results.UNCHANGED;
    } else if (!isOwn && !isUnclaimed(jobName, command.getWorkerName(), command.getVolumeId())) {
      return createNotFound(command.getVolumeId());
    } else if (proposed.getState().getNamespaces().findNamespace(namespace) == null) {
      return NamespaceCommands.createNotFound(namespace);
    } else if (slot != null && slot.hasTask()) {
      return createLiveTaskConflict(jobName, slot);
    }
    edit.assignVolume(
        jobName, command.getSlotIndex(), command.getWorkerName(), command.getVolumeId());
    edit.commitWorkers();
    return Results.APPLIED;
  }

  /** Keeps the deletions that {@code worker} has not confirmed, before its record is deleted. */
  public static void deferDeletions(ProposedState proposed, JobQueue queue, WorkerState worker) {
    var edit = new VolumeEdit(proposed, queue);
    edit.deferDeletions(
        worker.info().getName(), PendingDeletions.listIds(proposed.getState(), worker.worker()));
    edit.commitWorkers();
  }

  /** Another machine may take the name, so each volume is missing until a worker reports it. */
  public void recordRemoval(RemoveWorker command) {
    var edit = new VolumeEdit(proposed, queue);
    for (VolumeManifest volume : command.getVolumesList()) {
      Slot slot = edit.findSlot(volume.getJobName(), volume.getSlotIndex());
      if (slot != null
          && hasVolume(slot, command.getName(), volume.getId())
          && !slot.getVolume().getCreationPending()) {
        Slot.Builder marked = slot.toBuilder();
        marked.getVolumeBuilder().setMissing(true);
        edit.putSlot(volume.getJobName(), marked);
      }
    }
  }

  /**
   * Makes the volumes of the namespace's purged jobs unclaimed, so that no later job of the same
   * name gets them. Returns a refusal, or null.
   */
  @Nullable CommandResult releaseVolumes(String namespace) {
    List<JobState> owners = new ArrayList<>();
    int volumeCount = 0;
    Iterator<JobState> remainingOwners = proposed.getState().getVolumeOwners(namespace).iterator();
    while (remainingOwners.hasNext() && volumeCount <= MAX_RELEASED_COUNT) {
      proposed.addWork(1);
      owners.add(remainingOwners.next());
      volumeCount += owners.getLast().volumes().size();
    }
    if (volumeCount > MAX_RELEASED_COUNT) {
      return Results.createError(
          Code.CONFLICT,
          "purged jobs of namespace=%s have %s%d volumes, such as job=%s; delete all but %d first",
          namespace,
          remainingOwners.hasNext() ? "more than " : "",
          volumeCount,
          Namespaces.getLocalName(owners.getFirst().name()),
          MAX_RELEASED_COUNT);
    }
    for (JobState job : owners) {
      for (int index : job.volumes().streamSlotIndexes().toArray()) {
        if (Objects.requireNonNull(job.slots().get(index)).hasTask()) {
          return Results.createError(
              Code.CONFLICT,
              "slot=%d of the purged job=%s has a volume and a live task; wait until it has exited",
              index,
              job.name());
        }
      }
    }
    var edit = new VolumeEdit(proposed, queue);
    for (JobState job : owners) {
      job.volumes()
          .streamSlotIndexes()
          .forEach(
              index -> edit.releaseVolume(job, Objects.requireNonNull(job.slots().get(index))));
    }
    edit.commitWorkers();
    return null;
  }

  private boolean isUnclaimed(String jobName, String workerName, long volumeId) {
    WorkerState worker = proposed.getState().findWorker(workerName);
    VolumeManifest listed =
        worker == null ? null : Volumes.findUnclaimed(worker.worker(), volumeId);
    return listed != null && listed.getJobName().equals(jobName);
  }

  private static boolean hasVolume(@Nullable Slot slot, String workerName, long volumeId) {
    if (slot == null || !slot.hasVolume()) {
      return false;
    }
    SlotVolume volume = slot.getVolume();
    return volume.getId() == volumeId && volume.getWorkerName().equals(workerName);
  }

  private static CommandResult createNotFound(long volumeId) {
    return Results.createError(Code.NOT_FOUND, "volume=%d does not exist", volumeId);
  }

  private static CommandResult createLiveTaskConflict(String jobName, Slot slot) {
    return Results.createError(
        Code.CONFLICT,
        "slot=%d of job=%s has a live task; stop the job or scale it down first",
        slot.getIndex(),
        jobName);
  }
}
