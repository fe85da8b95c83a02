package dev.tiller.core.reconcile;

import dev.tiller.core.decision.JobQueue;
import dev.tiller.core.decision.JobVersions;
import dev.tiller.core.decision.Tip;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Rollout.Status;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.placement.FaultyWorkers;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import org.jspecify.annotations.Nullable;

/** Decides when a job's move to a new revision is promoted, has succeeded or has failed. */
final class Rollouts {
  private static final long UNFINISHED_FLAGS =
      SlotFlag.createMask(
          SlotFlag.AWAITED, SlotFlag.EVICTED, SlotFlag.OBSOLETE, SlotFlag.LOCAL_VACANCY);
  private static final long OUTDATED_FLAGS =
      SlotFlag.createMask(SlotFlag.OUTDATED, SlotFlag.OUTDATED_UNAVAILABLE);

  private final Tip tip;
  private final JobQueue queue;

  Rollouts(Tip tip, JobQueue queue) {
    this.tip = tip;
    this.queue = queue;
  }

  /**
   * Moves the job's rollout to its next status, if one is due.
   *
   * @return whether the job changed, so that {@code goal} is out of date
   */
  boolean advanceRollout(JobGoal goal, TrackedJob tracked) {
    JobState job = goal.job();
    if (!job.job().hasRollout()) {
      return false;
    }
    Rollout rollout = job.job().getRollout();
    SlotTable table = tracked.table;
    boolean hasSlots = table.getCount(SlotFlag.REGULAR) > 0;
    if (rollout.getStatus() == Status.SUCCEEDED) {
      // A rollout without slots proved nothing, so it resumes with the first.
      return hasSlots
          && !isStable(goal)
          && commitRollout(job, tracked, rollout.toBuilder().setStatus(Status.RUNNING));
    }
    if (!table.hasAny(UNFINISHED_FLAGS)
        && table.getCount(SlotFlag.EXTRA_UPDATED) >= table.getCount(SlotFlag.SILENT)
        && (countUpdatedSlots(table) > 0 || !hasSlots)) {
      Job.Builder record = job.job().toBuilder();
      if (hasSlots) {
        record.setStableVersion(record.getVersion());
      }
      record.getRolloutBuilder().setStatus(Status.SUCCEEDED).setPromoted(true);
      return commitRecord(job, tracked, record);
    }
    if (rollout.getStatus() == Status.FAILED) {
      return false;
    }
    Slot failing = findFailingSlot(job, table);
    if (failing != null) {
      return exemptFailingWorker(goal, table, failing.getLastEnd().getWorkerId())
          || failRollout(job, tracked, describeFailure(failing));
    }
    if (rollout.getStatus() == Status.AWAITING_PROMOTION) {
      return false;
    }
    UpdatePolicy policy = job.getSpec().getUpdate();
    boolean nothingToProtect = !table.hasAny(OUTDATED_FLAGS) && job.job().getStableVersion() == 0;
    if (!rollout.getPromoted()
        && (table.getCount(SlotFlag.UPDATED) >= policy.getCanary() || nothingToProtect)) {
      return commitRollout(
          job,
          tracked,
          policy.getAutoPromote() || nothingToProtect
              ? rollout.toBuilder().setPromoted(true)
              : rollout.toBuilder().setStatus(Status.AWAITING_PROMOTION));
    }
    return checkDeadline(job, tracked, policy);
  }

  private static boolean isStable(JobGoal goal) {
    JobVersion stable = goal.job().findVersion(goal.job().job().getStableVersion());
    return stable != null && stable.getRevision() == goal.target().getRevision();
  }

  private static int countUpdatedSlots(SlotTable table) {
    return table.getCount(SlotFlag.UPDATED) + table.getCount(SlotFlag.EXTRA_UPDATED);
  }

  /** Slots that failed before the rollout began fail it only if no slot does better. */
  private static @Nullable Slot findFailingSlot(JobState job, SlotTable table) {
    boolean allFail = table.getCount(SlotFlag.FAILING_EXEMPT) == table.getCount(SlotFlag.REGULAR);
    SlotFlag flag =
        allFail && !table.hasAny(SlotFlag.FAILING.mask)
            ? SlotFlag.FAILING_EXEMPT
            : SlotFlag.FAILING;
    return job.slots().get(table.findNext(flag, 0));
  }

  private static Rollout.Builder describeFailure(Slot slot) {
    TaskEnd end = slot.getLastEnd();
    return Rollout.newBuilder()
        .setFailedTask(end)
        .setFailedSlotIndex(slot.getIndex())
        .setDetail(
            "task %d ended as %s with exit code %d, and its slot keeps failing"
                .formatted(end.getTaskId(), end.getReason(), end.getExitCode()));
  }

  /**
   * A system task cannot leave a worker on which it fails. If the worker is known to be faulty, or
   * the revision is healthy on others, or it has failed on no other and some are still awaited, the
   * slot counts as unavailable from before the rollout.
   */
  private boolean exemptFailingWorker(JobGoal goal, SlotTable table, int workerId) {
    Slot slot = goal.job().slots().get(workerId);
    WorkerState worker = tip.getState().findWorker(workerId);
    // The failing slot is one of the awaited.
    boolean awaitsSecondWorker =
        table.getCount(SlotFlag.FAILING) + table.getCount(SlotFlag.FAILING_EXEMPT) == 1
            && table.getCount(SlotFlag.AWAITED) > 1;
    if (!goal.strategy().hasSlotPerWorker()
        || slot == null
        || worker == null
        || goal.strategy().isExempt(goal.job(), slot)
        || (table.getCount(SlotFlag.UPDATED) == 0 && !Fit.isFaulty(worker) && !awaitsSecondWorker)
        || table.getCount(SlotFlag.FAILING_EXEMPT)
            >= FaultyWorkers.getLimit(table.getCount(SlotFlag.REGULAR))) {
      return false;
    }
    tip.commitTransaction(
        JobWrite.newBuilder()
            .setName(goal.job().name())
            .addPutSlots(slot.toBuilder().clearInterruptedVersion()));
    return true;
  }

  private boolean checkDeadline(JobState job, TrackedJob tracked, UpdatePolicy policy) {
    long version = job.job().getRollout().getVersion();
    int updatedCount = countUpdatedSlots(tracked.table);
    if (tracked.progressVersion != version || tracked.progressCount < updatedCount) {
      tracked.progress.reset();
      tracked.progressVersion = version;
      tracked.progressCount = updatedCount;
    }
    long remainingMillis =
        tracked.progress.getRemainingMillis(tip.getNowNanos(), policy.getProgressDeadlineMs());
    if (remainingMillis > 0) {
      queue.markDirtyAfter(job.name(), remainingMillis);
      return false;
    }
    return failRollout(
        job,
        tracked,
        Rollout.newBuilder()
            .setDetail(
                "no task became healthy within progress_deadline=%dms; %d of %d are healthy"
                    .formatted(
                        policy.getProgressDeadlineMs(),
                        tracked.table.getCount(SlotFlag.UPDATED),
                        tracked.table.getCount(SlotFlag.REGULAR))));
  }

  /** {@code cause} has only the detail and the failed task. */
  private boolean failRollout(JobState job, TrackedJob tracked, Rollout.Builder cause) {
    JobVersion stable = job.findVersion(job.job().getStableVersion());
    if (stable == null
        || !job.getSpec().getUpdate().getAutoRevert()
        || stable.getRevision() == job.getCurrentVersion().getRevision()) {
      return commitRollout(
          job,
          tracked,
          job.job().getRollout().toBuilder()
              .clearFailedTask()
              .clearFailedSlotIndex()
              .mergeFrom(cause.build())
              .setStatus(Status.FAILED));
    }
    JobWrite.Builder write =
        JobVersions.writeRevert(tip, job, getRevertedSpec(job, stable), stable);
    write
        .getJobBuilder()
        .getRolloutBuilder()
        .mergeFrom(cause.build())
        .setFailedVersion(job.job().getRollout().getVersion());
    tip.commitTransaction(write);
    return true;
  }

  /** Undoes the failed change, but leaves a count that this change did not set. */
  private static JobSpec getRevertedSpec(JobState job, JobVersion stable) {
    JobVersion failed = job.findVersion(job.job().getRollout().getVersion());
    boolean setsCount =
        failed != null
            && failed.getCountOrigin() == JobVersion.CountOrigin.DEFINITION
            && failed.getSpec().getCount() == job.getSpec().getCount();
    return setsCount ? stable.getSpec() : JobVersions.withCurrentCount(job, stable);
  }

  private boolean commitRollout(JobState job, TrackedJob tracked, Rollout.Builder rollout) {
    return commitRecord(job, tracked, job.job().toBuilder().setRollout(rollout));
  }

  /** The pass that follows sets again the timers that the job still needs. */
  private boolean commitRecord(JobState job, TrackedJob tracked, Job.Builder record) {
    tracked.progressVersion = 0;
    queue.cancelTimers(job.name());
    tip.commitTransaction(JobWrite.newBuilder().setName(job.name()).setJob(record));
    return true;
  }
}
