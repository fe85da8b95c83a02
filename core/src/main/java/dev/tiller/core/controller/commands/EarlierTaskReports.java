package dev.tiller.core.controller.commands;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.model.EarlierTask;
import dev.tiller.core.model.EarlierTaskReport;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ForgottenVolumes;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkIds;
import dev.tiller.core.state.WorkerState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records what a new epoch has lost of a worker's batch tasks: a completion, or the start of a task
 * that may run only once. See journal/bug-N1976-at-most-once-after-recovery.md.
 */
public final class EarlierTaskReports {
  private EarlierTaskReports() {}

  /** Returns whether {@code earlier} would change its slot. */
  public static boolean isUnrecorded(ClusterState state, EarlierTask earlier) {
    return updateSlot(state, earlier, 0, 0) != null;
  }

  /** Call it before the worker's other reports, which may end these tasks without their results. */
  public static void recordReport(
      ProposedState proposed, JobQueue queue, EarlierTaskReport report) {
    WorkerState worker = proposed.getState().findWorker(report.getWorkerName());
    if (worker == null || worker.isRevoked()) {
      return;
    }
    for (EarlierTask earlier : report.getTasksList()) {
      Slot slot = updateSlot(proposed.getState(), earlier, worker.id(), proposed.getWallMillis());
      if (slot != null) {
        proposed.commitTransaction(
            Transaction.newBuilder()
                .addJobWrites(
                    JobWrite.newBuilder()
                        .setName(earlier.getJobName())
                        .addPutSlots(slot)
                        .addUnreportedSlotIndexes(slot.getIndex()))
                .build());
        queue.markDirty(earlier.getJobName());
      }
    }
  }

  /** Returns null if the slot stays as it is. */
  private static @Nullable Slot updateSlot(
      ClusterState state, EarlierTask earlier, int workerId, long wallMillis) {
    JobState job = state.findJob(earlier.getJobName());
    int index = earlier.getSlotIndex();
    if (job == null
        || !job.isVisible()
        || job.record().getStopped()
        || job.getSpec().getType() != JobType.BATCH
        || index < 0
        || index >= job.getSpec().getCount()) {
      return null;
    }
    Slot slot =
        Objects.requireNonNullElse(
            job.slots().get(index), Slot.newBuilder().setIndex(index).build());
    Task recorded = slot.getTask();
    if (slot.hasTask()
        && recorded.getId() == earlier.getTaskId()
        && earlier.getWorkId() == WorkIds.computeId(job, index, recorded.getRevision())) {
      return earlier.getCompleted() && !recorded.getCompleted()
          ? slot.toBuilder().setTask(recorded.toBuilder().setCompleted(true)).build()
          : null;
    }
    long revision = job.getCurrentVersion().getRevision();
    boolean isForgotten =
        ForgottenVolumes.containsId(state.getClusterInfo(), earlier.getTaskId())
            && earlier.getTaskId() > slot.getLastEnd().getTaskId()
            && earlier.getWorkId() == WorkIds.computeId(job, index, revision);
    // A gang runs its completed slots again, unless all have completed.
    boolean preventsRun =
        earlier.getCompleted()
            ? !job.getSpec().getGang() || (TaskEnds.isAtMostOnce(job) && !slot.hasTask())
            : TaskEnds.isAtMostOnce(job) && !slot.hasTask();
    if (!isForgotten || !preventsRun) {
      return null;
    }
    Task task =
        Task.newBuilder()
            .setId(earlier.getTaskId())
            .setWorkerId(workerId)
            .setRevision(revision)
            .setJobVersion(job.record().getVersion())
            .setStartedAtMs(wallMillis)
            .build();
    boolean isCompletion = earlier.getCompleted() && !job.getSpec().getGang();
    TaskEnd end =
        TaskEnds.createEnd(task, isCompletion ? StopReason.COMPLETED : StopReason.LOST, wallMillis)
            .setDetail("a restore or a forced recovery lost the record of this task")
            .build();
    return TaskEnds.endTask(
        job,
        slot.hasTask() ? slot : slot.toBuilder().setTask(task).build(),
        end,
        JobWrite.newBuilder());
  }
}
