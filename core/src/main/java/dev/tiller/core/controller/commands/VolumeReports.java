package dev.tiller.core.controller.commands;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.HeldVolume;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.VolumeReport;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.ForgottenVolumes;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.PendingDeletions;
import dev.tiller.core.state.SlotVolumes;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.WorkerState;
import java.util.Comparator;

/** Records one worker's report of the volumes on its disk. It never stops a task. */
public final class VolumeReports {
  /** The volumes beyond it follow with the worker's next renewal. */
  private static final int MAX_ENTRY_BYTES = 2 << 20;

  private final ClusterState state;
  private final WorkerState worker;
  private final VolumeEdit edit;
  private final SlotVolumes slotVolumes;

  private VolumeReports(ProposedState proposed, JobQueue queue, WorkerState worker) {
    this.state = proposed.getState();
    this.worker = worker;
    this.edit = new VolumeEdit(proposed, queue);
    this.slotVolumes = new SlotVolumes(state, worker);
  }

  public static void recordReport(ProposedState proposed, JobQueue queue, VolumeReport report) {
    WorkerState worker = proposed.getState().findWorker(report.getWorkerName());
    if (worker == null || worker.incarnation() != report.getIncarnation() || worker.isRevoked()) {
      return;
    }
    var reports = new VolumeReports(proposed, queue, worker);
    report
        .getAbsentIdsList()
        .forEach(id -> reports.edit.forgetDirectory(report.getWorkerName(), id));
    // Of two volumes of one slot, the newer has the better claim.
    report.getHeldVolumesList().stream()
        .sorted(Comparator.comparingLong(held -> -held.getManifest().getId()))
        .takeWhile(_ -> proposed.getEntryBytes() < MAX_ENTRY_BYTES)
        .forEach(reports::recordVolume);
    reports.edit.commitWorkers();
  }

  private void recordVolume(HeldVolume held) {
    VolumeManifest manifest = held.getManifest();
    Slot slot = slotVolumes.findSlot(manifest);
    if (slot != null) {
      confirmVolume(held, slot.getIndex());
    } else if (edit.isDeletionDeferred(worker.info().getName(), manifest.getId())
        && isCurrentCopy(manifest)) {
      edit.forgetDirectory(worker.info().getName(), manifest.getId());
      edit.addUnclaimed(worker.info().getName(), manifest);
    } else if (!ForgottenVolumes.isForeign(state.getClusterInfo(), manifest)
        && edit.isDeletionDeferred(worker.info().getName(), manifest.getId())) {
      edit.deleteDirectory(worker.info().getName(), manifest.getId());
    } else if (!PendingDeletions.isDeletedOrUnclaimed(state, worker.worker(), manifest.getId())
        && !(slotVolumes.mayRecover(manifest) && tryRecoverVolume(manifest))
        && !StateBudget.isExhausted(state)) {
      edit.addUnclaimed(worker.info().getName(), manifest);
    }
  }

  /** Returns whether the directory may have been moved here from the worker of its slot. */
  private boolean isCurrentCopy(VolumeManifest manifest) {
    Slot slot = edit.findSlot(manifest.getJobName(), manifest.getSlotIndex());
    return FeatureLevels.hasLevel5(state)
        && slot != null
        && slot.getVolume().getId() == manifest.getId()
        && manifest.getReleaseSequence() == 0
        && manifest.getAdoptionSequence() == slot.getVolume().getAdoptionSequence();
  }

  private void confirmVolume(HeldVolume held, int index) {
    VolumeManifest manifest = held.getManifest();
    Slot slot = edit.findSlot(manifest.getJobName(), index);
    if (slot != null
        && slot.getVolume().getId() == manifest.getId()
        && SlotVolumes.awaitsReport(state, slot.getVolume(), held)) {
      Slot.Builder confirmed = slot.toBuilder();
      confirmed
          .getVolumeBuilder()
          .clearCreationPending()
          .setMissing(Volumes.isReleased(state.getClusterInfo(), slot.getVolume(), manifest));
      edit.putSlot(manifest.getJobName(), confirmed);
    }
  }

  private boolean tryRecoverVolume(VolumeManifest manifest) {
    String jobName = manifest.getJobName();
    int index = slotVolumes.selectSlotIndex(manifest);
    Slot slot = edit.findSlot(jobName, index);
    if (slot != null && slot.hasVolume() && !isSupersededBy(slot, manifest)) {
      return false;
    }
    edit.assignVolume(jobName, index, worker.info().getName(), manifest.getId());
    return true;
  }

  /**
   * A slot gets a newer volume only after a user has deleted the older. So a recovered volume that
   * no task has used since gives way to a newer one.
   */
  private boolean isSupersededBy(Slot slot, VolumeManifest manifest) {
    long id = slot.getVolume().getId();
    return id < manifest.getId()
        && ForgottenVolumes.containsId(state.getClusterInfo(), id)
        && Slots.getLiveTasks(slot).stream()
            .noneMatch(task -> mayMountVolumes(manifest, task.getRevision()))
        && (slot.getLastEnd().getTaskId() < id
            || !mayMountVolumes(manifest, slot.getLastEnd().getRevision()));
  }

  private boolean mayMountVolumes(VolumeManifest manifest, long revision) {
    JobState job = state.findJob(manifest.getJobName());
    JobVersion version = job == null ? null : job.findRevision(revision);
    return version == null || Volumes.hasSlotVolume(version.getSpec());
  }
}
