package dev.tiller.core.commands;

import dev.tiller.core.decision.JobQueue;
import dev.tiller.core.decision.Tip;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotVolume;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ForgottenVolumes;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.SlotVolumes;
import dev.tiller.core.state.WorkerState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one decision on volumes. A slot is written at once, and each worker's record once,
 * by {@link #commitWorkers}.
 */
final class VolumeEdit {
  /** A worker that misses more deletions than this reports the oldest as unclaimed. */
  private static final int MAX_DELETED_COUNT = 256;

  private final Tip tip;
  private final JobQueue queue;
  private final Map<String, Worker.Builder> workersByName = new LinkedHashMap<>();

  VolumeEdit(Tip tip, JobQueue queue) {
    this.tip = tip;
    this.queue = queue;
  }

  @Nullable Slot findSlot(String jobName, int index) {
    JobState job = tip.getState().findJob(jobName);
    return job == null ? null : job.slots().get(index);
  }

  /** A job without a record gets that of a purged job, which keeps the slot for its name. */
  void putSlot(String jobName, Slot.Builder slot) {
    JobWrite.Builder write =
        JobWrite.newBuilder()
            .setName(jobName)
            .addPutSlots(slot)
            .addUnreportedSlotIndexes(slot.getIndex());
    if (tip.getState().findJob(jobName) == null) {
      write.getJobBuilder().setPurged(true);
    }
    tip.commitTransaction(createTransaction().addJobWrites(write).build());
    queue.markDirty(jobName);
  }

  /** Takes the slot's volume from it. Its data stays, as an unclaimed volume. */
  void releaseVolume(JobState job, Slot slot) {
    if (!slot.getVolume().getMissing()) {
      addUnclaimed(
          slot.getVolume().getWorkerName(), SlotVolumes.createManifest(tip.getState(), job, slot));
    }
    putSlot(job.name(), slot.toBuilder().clearVolume());
  }

  /** Gives an existing directory to a slot, and releases the volume that the slot has. */
  void assignVolume(String jobName, int index, String workerName, long volumeId) {
    JobState job = tip.getState().findJob(jobName);
    Slot slot = findSlot(jobName, index);
    removeUnclaimed(workerName, volumeId);
    if (job != null && slot != null && slot.hasVolume()) {
      releaseVolume(job, slot);
    }
    putSlot(
        jobName,
        (slot == null ? Slot.newBuilder().setIndex(index) : slot.toBuilder())
            .setVolume(SlotVolume.newBuilder().setId(volumeId).setWorkerName(workerName)));
  }

  /** A volume beyond the limit is listed later, since its worker keeps reporting it. */
  void addUnclaimed(String workerName, VolumeManifest manifest) {
    editWorker(
        workerName,
        worker -> {
          if (Volumes.findUnclaimed(worker, manifest.getId()) == null
              && worker.getUnclaimedVolumesCount() < Volumes.MAX_UNCLAIMED_COUNT) {
            worker.addUnclaimedVolumes(manifest);
          }
        });
  }

  /** Tells the worker to delete the directory, and keeps it from returning to a slot. */
  void deleteDirectory(String workerName, long volumeId) {
    forgetDirectory(workerName, volumeId);
    editWorker(
        workerName,
        worker -> {
          List<Long> ids = worker.addDeletedVolumeIds(volumeId).getDeletedVolumeIdsList();
          worker
              .clearDeletedVolumeIds()
              .addAllDeletedVolumeIds(
                  ids.subList(Math.max(0, ids.size() - MAX_DELETED_COUNT), ids.size()));
        });
    ClusterInfo info = tip.getState().getClusterInfo();
    if (ForgottenVolumes.containsId(info, volumeId)) {
      tip.commitTransaction(
          createTransaction()
              .setClusterInfo(ForgottenVolumes.removeId(info.toBuilder(), volumeId))
              .build());
    }
  }

  /** Removes the volume from the worker's unclaimed and deleted ones. */
  void forgetDirectory(String workerName, long volumeId) {
    removeUnclaimed(workerName, volumeId);
    editWorker(
        workerName,
        worker -> {
          List<Long> ids =
              worker.getDeletedVolumeIdsList().stream().filter(id -> id != volumeId).toList();
          worker.clearDeletedVolumeIds().addAllDeletedVolumeIds(ids);
        });
  }

  void commitWorkers() {
    Transaction.Builder transaction = createTransaction();
    workersByName.forEach((name, builder) -> {
      WorkerState old = tip.getState().findWorker(name);
      if (old != null && !old.worker().equals(builder.build())) {
        transaction.addPutWorkers(builder);
      }
    });
    if (transaction.getPutWorkersCount() > 0) {
      tip.commitTransaction(transaction.build());
    }
  }

  private void removeUnclaimed(String workerName, long volumeId) {
    editWorker(
        workerName,
        worker -> {
          VolumeManifest listed = Volumes.findUnclaimed(worker, volumeId);
          if (listed != null) {
            worker.removeUnclaimedVolumes(worker.getUnclaimedVolumesList().indexOf(listed));
          }
        });
  }

  /** Does nothing for a worker that has been removed. */
  private void editWorker(String name, Consumer<Worker.Builder> change) {
    WorkerState worker = tip.getState().findWorker(name);
    if (worker != null) {
      change.accept(workersByName.computeIfAbsent(name, _ -> worker.worker().toBuilder()));
    }
  }

  private static Transaction.Builder createTransaction() {
    return Transaction.newBuilder().setWorkerChange(Transaction.WorkerChange.VOLUMES);
  }
}
