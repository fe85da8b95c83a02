package dev.tiller.core.controller;

import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteVolume;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.List;

/** Decides users' changes to the volumes of slots. */
final class VolumeCommands {
  /** A worker that misses more deletions than this keeps the oldest of those directories. */
  private static final int MAX_DELETED_VOLUME_COUNT = 256;

  private VolumeCommands() {}

  /** The job may be stopped or purged. If it runs, the slot starts again with an empty volume. */
  static CommandResult deleteVolume(Tip tip, JobQueue queue, DeleteVolume command) {
    JobState job = tip.getState().findJob(command.getJobName());
    Slot slot = job == null ? null : job.slots().get(command.getSlotIndex());
    if (slot == null || !slot.hasVolume()) {
      return Results.createError(
          Code.NOT_FOUND,
          "job=%s has no volume in slot=%d",
          command.getJobName(),
          command.getSlotIndex());
    }
    if (slot.hasTask()) {
      return Results.createError(
          Code.CONFLICT,
          "slot=%d of job=%s has a live task; stop the job or scale it down first",
          command.getSlotIndex(),
          command.getJobName());
    }
    Transaction.Builder transaction =
        Transaction.newBuilder()
            .setWorkerChange(Transaction.WorkerChange.VOLUMES)
            .addJobWrites(
                JobWrite.newBuilder()
                    .setName(command.getJobName())
                    .addPutSlots(slot.toBuilder().clearVolume()));
    WorkerState worker = tip.getState().findWorker(slot.getVolume().getWorkerName());
    if (worker != null) {
      List<Long> ids = worker.worker().getDeletedVolumeIdsList();
      transaction.addPutWorkers(
          worker.worker().toBuilder()
              .clearDeletedVolumeIds()
              .addAllDeletedVolumeIds(
                  ids.subList(Math.max(0, ids.size() + 1 - MAX_DELETED_VOLUME_COUNT), ids.size()))
              .addDeletedVolumeIds(slot.getVolume().getId()));
    }
    tip.commitTransaction(transaction.build());
    queue.markDirty(command.getJobName());
    return Results.APPLIED;
  }
}
