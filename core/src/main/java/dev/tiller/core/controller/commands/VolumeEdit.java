package dev.tiller.core.controller.commands;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotVolume;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.DeferredDeletions;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.ForgottenVolumes;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.PendingDeletions;
import dev.tiller.core.state.SlotVolumes;
import dev.tiller.core.state.WorkerState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one decision on volumes. A slot is written at once, and each worker's record once,
 * by {@link #commitWorkers}.
 */
final class VolumeEdit {
  /** Further deletions become {@link DeferredDeletions}. */
  private static final int MAX_DELETED_COUNT = 256;

  private final ProposedState proposed;
  private final JobQueue queue;
  private final Map<String, Worker.Builder> workersByName = new LinkedHashMap<>();
  private final Map<String, Set<Long>> deferredIdsByWorker = new LinkedHashMap<>();

  VolumeEdit(ProposedState proposed, JobQueue queue) {
    this.proposed = proposed;
    this.queue = queue;
  }

  @Nullable Slot findSlot(String jobName, int index) {
    JobState job = proposed.getState().findJob(jobName);
    return job == null ? null : job.slots().get(index);
  }

  /** A job without a record gets that of a purged job, which keeps the slot for its name. */
  void putSlot(String jobName, Slot.Builder slot) {
    JobWrite.Builder write =
        JobWrite.newBuilder()
            .setName(jobName)
            .addPutSlots(slot)
            .addUnreportedSlotIndexes(slot.getIndex());
    if (proposed.getState().findJob(jobName) == null) {
      write.getJobBuilder().setPurged(true);
    }
    proposed.commitTransaction(createTransaction().addJobWrites(write).build());
    queue.markDirty(jobName);
  }

  /** Takes the slot's volume from it. Its data stays, as an unclaimed volume. */
  void releaseVolume(JobState job, Slot slot) {
    if (!slot.getVolume().getMissing()) {
      addUnclaimed(
          slot.getVolume().getWorkerName(),
          SlotVolumes.createManifest(proposed.getState(), job, slot));
    }
    putSlot(job.name(), slot.toBuilder().clearVolume());
  }

  /** Gives an existing directory to a slot, and releases the volume that the slot has. */
  void assignVolume(String jobName, int index, String workerName, long volumeId) {
    JobState job = proposed.getState().findJob(jobName);
    Slot slot = findSlot(jobName, index);
    WorkerState worker = proposed.getState().findWorker(workerName);
    VolumeManifest listed =
        worker == null ? null : Volumes.findUnclaimed(worker.worker(), volumeId);
    // Another cluster may have released the directory, at any sequence.
    long sequence =
        Math.max(proposed.getSequence(), listed == null ? 0 : listed.getReleaseSequence());
    removeUnclaimed(workerName, volumeId);
    reserveId(volumeId);
    if (job != null && slot != null && slot.hasVolume()) {
      releaseVolume(job, slot);
    }
    putSlot(
        jobName,
        (slot == null ? Slot.newBuilder().setIndex(index) : slot.toBuilder())
            .setVolume(
                SlotVolume.newBuilder()
                    .setId(volumeId)
                    .setWorkerName(workerName)
                    .setAdoptionSequence(sequence)));
  }

  /** A directory from another cluster can have an id that this one has yet to issue. */
  private void reserveId(long volumeId) {
    ClusterInfo info = proposed.getState().getClusterInfo();
    long lastTaskId = proposed.getState().getLastTaskId();
    if (volumeId > Math.max(lastTaskId, info.getEpochSequence())) {
      List<Long> ids =
          Stream.concat(info.getReservedVolumeIdsList().stream(), Stream.of(volumeId))
              .filter(id -> id > lastTaskId)
              .distinct()
              .toList();
      proposed.commitTransaction(
          createTransaction()
              .setClusterInfo(
                  info.toBuilder().clearReservedVolumeIds().addAllReservedVolumeIds(ids))
              .build());
    }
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
    if (proposed.getState().findWorker(workerName) == null) {
      deferDeletions(workerName, List.of(volumeId));
    }
    editWorker(
        workerName,
        worker -> {
          List<Long> ids = worker.addDeletedVolumeIds(volumeId).getDeletedVolumeIdsList();
          int excessCount = Math.max(0, ids.size() - MAX_DELETED_COUNT);
          deferDeletions(workerName, ids.subList(0, excessCount));
          worker
              .clearDeletedVolumeIds()
              .addAllDeletedVolumeIds(ids.subList(excessCount, ids.size()));
          if (FeatureLevels.hasLevel5(proposed.getState())) {
            worker.setDeletionEpochSequence(
                proposed.getState().getClusterInfo().getEpochSequence());
          }
        });
    ClusterInfo info = proposed.getState().getClusterInfo();
    if (ForgottenVolumes.containsId(info, volumeId)) {
      proposed.commitTransaction(
          createTransaction()
              .setClusterInfo(ForgottenVolumes.removeId(info.toBuilder(), volumeId))
              .build());
    }
  }

  void deferDeletions(String workerName, List<Long> volumeIds) {
    getDeferredIds(workerName).addAll(volumeIds);
  }

  boolean isDeletionDeferred(String workerName, long volumeId) {
    return getDeferredIds(workerName).contains(volumeId);
  }

  private Set<Long> getDeferredIds(String workerName) {
    return deferredIdsByWorker.computeIfAbsent(
        workerName,
        _ ->
            new LinkedHashSet<>(
                DeferredDeletions.listIds(proposed.getState().getClusterInfo(), workerName)));
  }

  /** Removes the volume from the worker's unclaimed and deleted ones, and drops void deletions. */
  void forgetDirectory(String workerName, long volumeId) {
    getDeferredIds(workerName).remove(volumeId);
    removeUnclaimed(workerName, volumeId);
    editWorker(
        workerName,
        worker -> {
          List<Long> ids =
              PendingDeletions.listIds(proposed.getState(), worker).stream()
                  .filter(id -> id != volumeId)
                  .toList();
          worker.clearDeletedVolumeIds().addAllDeletedVolumeIds(ids);
        });
  }

  void commitWorkers() {
    Transaction.Builder transaction = createTransaction();
    workersByName.forEach((name, builder) -> {
      WorkerState old = proposed.getState().findWorker(name);
      if (old != null && !old.worker().equals(builder.build())) {
        transaction.addPutWorkers(builder);
      }
    });
    ClusterInfo info = proposed.getState().getClusterInfo();
    for (Map.Entry<String, Set<Long>> entry : deferredIdsByWorker.entrySet()) {
      List<Long> ids = List.copyOf(entry.getValue());
      if (!ids.equals(DeferredDeletions.listIds(info, entry.getKey()))) {
        info = DeferredDeletions.replaceIds(info, entry.getKey(), ids);
        transaction.setClusterInfo(info);
      }
    }
    if (transaction.getPutWorkersCount() > 0 || transaction.hasClusterInfo()) {
      proposed.commitTransaction(transaction.build());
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
    WorkerState worker = proposed.getState().findWorker(name);
    if (worker != null) {
      change.accept(workersByName.computeIfAbsent(name, _ -> worker.worker().toBuilder()));
    }
  }

  private static Transaction.Builder createTransaction() {
    return Transaction.newBuilder().setWorkerChange(Transaction.WorkerChange.VOLUMES);
  }
}
