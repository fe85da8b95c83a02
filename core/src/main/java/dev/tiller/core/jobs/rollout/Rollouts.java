package dev.tiller.core.jobs.rollout;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.JobEdit;
import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.jobs.SlotTable;
import dev.tiller.core.jobs.TrackedJob;
import dev.tiller.core.jobs.versions.AutomaticReverts;
import dev.tiller.core.jobs.versions.JobVersions;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Rollout.Status;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.placement.FaultyWorkers;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides when a job's move to a new revision is promoted, has succeeded or has failed. */
public final class Rollouts {
  public static final String NO_ELIGIBLE_WORKER =
      "no ready worker satisfies the new version's constraints";

  /** A leader change loses at most one of this many parts of a progress deadline. */
  private static final int CHECKPOINT_COUNT = 4;

  private static final long UNFINISHED_FLAGS =
      SlotFlag.createMask(
          SlotFlag.AWAITED, SlotFlag.EVICTED, SlotFlag.OBSOLETE, SlotFlag.LOCAL_VACANCY);
  private static final long OUTDATED_FLAGS =
      SlotFlag.createMask(
          SlotFlag.OUTDATED,
          SlotFlag.OUTDATED_UNAVAILABLE,
          SlotFlag.UNREACHABLE,
          SlotFlag.UPDATE_BLOCKED,
          SlotFlag.RETAINED);

  /** A system job's slots that are not regular, but have a task or may get one. */
  static final long INELIGIBLE_FLAGS = SlotFlag.createMask(SlotFlag.RETAINED, SlotFlag.UNPLACEABLE);

  private final ProposedState proposed;
  private final JobQueue queue;

  public Rollouts(ProposedState proposed, JobQueue queue) {
    this.proposed = proposed;
    this.queue = queue;
  }

  /**
   * Moves the job's rollout to its next status, if one is due.
   *
   * @return whether the job changed, so that {@code goal} is out of date
   */
  public boolean advanceRollout(JobGoal goal, TrackedJob tracked) {
    JobState job = goal.job();
    if (!job.record().hasRollout()) {
      return false;
    }
    Rollout rollout = job.record().getRollout();
    SlotTable table = tracked.table;
    boolean hasSlots = table.getCount(SlotFlag.REGULAR) > 0;
    if (rollout.getStatus() == Status.SUCCEEDED) {
      if (AutomaticReverts.hasDeferredSlots(job)
          && table.getCount(SlotFlag.LIVE) <= table.getCount(SlotFlag.REGULAR)
          && job.getSummary().stoppingCount() == 0) {
        AutomaticReverts.finishRevert(proposed, job);
        return true;
      }
      // A rollout without slots proved nothing, so it resumes with the first.
      return hasSlots
          && !isStable(goal)
          && commitRollout(job, tracked, rollout.toBuilder().setStatus(Status.RUNNING));
    }
    if (table.hasAny(SlotFlag.PENDING_CANARY.mask) && releaseCanaries(goal, table)) {
      return true;
    }
    boolean mayPromote = !rollout.getPromoted() && isPromotionDue(goal, table);
    if (!hasSlots && rollout.getStatus() == Status.RUNNING && !table.hasAny(INELIGIBLE_FLAGS)) {
      return commitRollout(
          job,
          tracked,
          rollout.toBuilder()
              .setStatus(Status.SUCCEEDED)
              .setPromoted(rollout.getPromoted() || mayPromote));
    }
    boolean maySucceed =
        rollout.getStatus() == Status.FAILED
            ? (rollout.getPromoted() || mayPromote) && (!goal.isHeld() || areAllSlotsUpdated(table))
            : rollout.getPromoted();
    if (maySucceed
        && isFinished(
            job, table, stable -> Fit.coversRequirements(stable.getSpec(), job.getSpec()))) {
      return commitSuccess(job, tracked);
    }
    if (rollout.getStatus() == Status.FAILED) {
      return false;
    }
    Slot failing = findFailingSlot(job, table);
    if (failing != null) {
      return exemptFailingWorker(goal, table, failing.getLastEnd().getWorkerId())
          || failRollout(job, tracked, describeFailure(failing));
    }
    int failingIndex =
        hasFailedOnManyWorkers(table)
            ? table
                .streamIndexes(SlotFlag.FAILED_ON_NEW_WORKER)
                .filter(index -> table.hasFlag(index, SlotFlag.FAILING_EXEMPT))
                .skip(getFailureLimit(table))
                .findFirst()
                .orElse(-1)
            : -1;
    failing = job.slots().get(failingIndex);
    if (failing != null) {
      return failRollout(job, tracked, describeFailure(failing));
    }
    if (mayPromote) {
      return commitRollout(
          job, tracked, rollout.toBuilder().setStatus(Status.RUNNING).setPromoted(true));
    }
    Slot exempt = job.slots().get(table.findNext(SlotFlag.FAILING_EXEMPT, 0));
    if (exempt != null && goal.isLimitedToCanaries() && restoreSlot(goal, exempt)) {
      return true;
    }
    Status status = awaitsPromotion(goal, table) ? Status.AWAITING_PROMOTION : Status.RUNNING;
    if (status != rollout.getStatus()) {
      return commitRollout(job, tracked, rollout.toBuilder().setStatus(status));
    }
    return status == Status.RUNNING && checkDeadline(goal, tracked);
  }

  /**
   * A slot that fitted nowhere before the rollout, and still does not, says nothing about it.
   *
   * @param isBlockedToo tests whether the stable version would fill no more slots than the target
   */
  private static boolean isFinished(
      JobState job, SlotTable table, Predicate<JobVersion> isBlockedToo) {
    int awaitedCount = table.getCount(SlotFlag.AWAITED);
    if (table.hasAny(UNFINISHED_FLAGS & ~SlotFlag.AWAITED.mask)
        || hasFailedOnManyWorkers(table)
        || table.getCount(SlotFlag.EXTRA_UPDATED) < table.getCount(SlotFlag.SILENT)
        || countUpdatedSlots(table) == 0) {
      return false;
    }
    JobVersion stable = job.findVersion(job.record().getStableVersion());
    return awaitedCount == 0
        || (awaitedCount == table.getCount(SlotFlag.PRIOR_VACANCY)
            && !job.record().getBlockedReason().isEmpty()
            && stable != null
            && isBlockedToo.test(stable));
  }

  /** Returns whether the workers of all remaining slots take no task, whatever its version. */
  private static boolean awaitsWorkers(JobGoal goal, SlotTable table) {
    int blockedCount = table.getCount(SlotFlag.UPDATE_BLOCKED);
    if (!goal.strategy().hasSlotPerWorker()) {
      return blockedCount > 0 && blockedCount == table.getCount(SlotFlag.AWAITED);
    }
    return (table.getCount(SlotFlag.REGULAR) > 0 || hasOnlyUnplaceableSlots(table))
        && table.getCount(SlotFlag.RESTORED) == 0
        && table.getCount(SlotFlag.UPDATE_DEFERRED) + blockedCount
            == table.getCount(SlotFlag.REGULAR);
  }

  public static boolean hasOnlyUnplaceableSlots(SlotTable table) {
    return table.getCount(SlotFlag.UNPLACEABLE) > 0
        && !table.hasAny(SlotFlag.REGULAR.mask | SlotFlag.RETAINED.mask);
  }

  /** Returns how many failing workers a system job's rollout may pass. */
  private static int getFailureLimit(SlotTable table) {
    return FaultyWorkers.getLimit(table.getCount(SlotFlag.REGULAR));
  }

  private static boolean hasFailedOnManyWorkers(SlotTable table) {
    return table.getCount(SlotFlag.FAILED_ON_NEW_WORKER) > getFailureLimit(table);
  }

  /** Returns whether the rollout goes beyond its canaries without {@code job promote}. */
  private static boolean isPromotionDue(JobGoal goal, SlotTable table) {
    UpdatePolicy policy = goal.getSpec().getUpdate();
    // Only a rollout from below feature level 3 has no other version.
    boolean nothingToProtect = !goal.isHeld() && !table.hasAny(OUTDATED_FLAGS);
    return policy.getCanary() == 0
        || isStable(goal)
        || (policy.getAutoPromote() && areCanariesUpdated(goal, table))
        || (goal.job().record().getRollout().getStatus() != Status.AWAITING_PROMOTION
            && (nothingToProtect || hasOnlyCanaries(goal, table)));
  }

  /** Returns false if the other slots are gone only through a scale-down or their workers. */
  private static boolean hasOnlyCanaries(JobGoal goal, SlotTable table) {
    JobState job = goal.job();
    int canaryCount = goal.getSpec().getUpdate().getCanary();
    long firstVersion = job.record().getRollout().getVersion();
    return areAllSlotsUpdated(table)
        && table.getCount(SlotFlag.UPDATED) <= canaryCount
        && !table.hasAny(INELIGIBLE_FLAGS)
        && job.findVersion(firstVersion) != null
        && job.versions().stream()
            .allMatch(version ->
                version.getVersion() < firstVersion || version.getSpec().getCount() <= canaryCount);
  }

  private static boolean areAllSlotsUpdated(SlotTable table) {
    return table.getCount(SlotFlag.UPDATED) > 0
        && table.getCount(SlotFlag.UPDATED)
            == table.getCount(SlotFlag.REGULAR) + table.getCount(SlotFlag.UNPLACEABLE);
  }

  /** A job may have fewer usable slots than {@code canary}. */
  private static boolean areCanariesUpdated(JobGoal goal, SlotTable table) {
    int updatedCount = table.getCount(SlotFlag.UPDATED);
    return updatedCount >= goal.getSpec().getUpdate().getCanary()
        || (updatedCount > 0 && !table.hasAny(UNFINISHED_FLAGS));
  }

  /** No flag that this reads depends on the status, so the status cannot alternate. */
  private static boolean awaitsPromotion(JobGoal goal, SlotTable table) {
    boolean hasAwaited = goal.job().record().getRollout().getStatus() == Status.AWAITING_PROMOTION;
    int healthyCount = table.getCount(SlotFlag.HEALTHY_CANARY);
    if (healthyCount == 0) {
      // A job without slots has nothing to fail.
      return hasAwaited && !table.hasAny(SlotFlag.REGULAR.mask | INELIGIBLE_FLAGS);
    }
    // Without an extra task to cover for it, max_surge lets no healthy task become a canary.
    boolean hasAllUsableSlots =
        !table.hasAny(UNFINISHED_FLAGS)
            || (goal.isFallbackDisabled()
                && table.getExtraCount() > 0
                && table.getCount(SlotFlag.UNAVAILABLE) == 0);
    return healthyCount >= goal.getSpec().getUpdate().getCanary()
        || (healthyCount == table.getCount(SlotFlag.UPDATE_BEGUN)
            && (hasAwaited || hasAllUsableSlots));
  }

  /** Returns vacated slots to the stable version, after a failure or a lowered {@code canary}. */
  private boolean releaseCanaries(JobGoal goal, SlotTable table) {
    int excessCount = -AvailabilityBudget.countMissingCanaries(goal, table);
    if (excessCount <= 0) {
      return false;
    }
    JobWrite.Builder write = JobWrite.newBuilder().setName(goal.job().name());
    table
        .streamIndexes(SlotFlag.PENDING_CANARY)
        .limit(Math.min(excessCount, JobEdit.MAX_SLOT_COUNT))
        .mapToObj(index -> Objects.requireNonNull(goal.job().slots().get(index)))
        .forEach(slot ->
            write
                .addPutSlots(slot.toBuilder().setDesiredRevision(goal.stable().getRevision()))
                .addUnreportedSlotIndexes(slot.getIndex()));
    proposed.commitTransaction(write);
    return true;
  }

  private static boolean isStable(JobGoal goal) {
    return JobVersions.isStable(goal.job(), goal.target().getRevision());
  }

  private static int countUpdatedSlots(SlotTable table) {
    return table.getCount(SlotFlag.UPDATED) + table.getCount(SlotFlag.EXTRA_UPDATED);
  }

  /** Slots that failed before the rollout began fail it only if no slot does better. */
  private static @Nullable Slot findFailingSlot(JobState job, SlotTable table) {
    boolean allFail = countSkippedSlots(table) == table.getCount(SlotFlag.REGULAR);
    SlotFlag flag =
        allFail && !table.hasAny(SlotFlag.FAILING.mask)
            ? SlotFlag.FAILING_EXEMPT
            : SlotFlag.FAILING;
    return job.slots().get(table.findNext(flag, 0));
  }

  /** Returns how many slots have failed with the target revision without failing the rollout. */
  private static int countSkippedSlots(SlotTable table) {
    return table.getCount(SlotFlag.FAILING_EXEMPT) + table.getCount(SlotFlag.RESTORED);
  }

  private static Rollout.Builder describeFailure(Slot slot) {
    TaskEnd end = slot.getLastEnd();
    return Rollout.newBuilder()
        .setFailedTask(end)
        .setFailedSlotIndex(slot.getIndex())
        .setDetail(
            "task %d ended as %s%s, and its slot keeps failing"
                .formatted(end.getTaskId(), end.getReason(), Slots.formatExitCode(end)));
  }

  /**
   * A system task cannot leave a worker on which it fails. If the worker is known to be faulty, or
   * the revision is healthy on others, or it has failed on no other and some are still awaited, the
   * slot counts as unavailable from before the rollout. While the revision is healthy nowhere or is
   * limited to canaries, the slot returns to the stable version instead.
   */
  private boolean exemptFailingWorker(JobGoal goal, SlotTable table, int workerId) {
    Slot slot = goal.job().slots().get(workerId);
    WorkerState worker = proposed.getState().findWorker(workerId);
    // The failing slot is one of the awaited.
    boolean awaitsSecondWorker =
        table.getCount(SlotFlag.FAILING) + countSkippedSlots(table) == 1
            && table.getCount(SlotFlag.AWAITED) > 1;
    if (!goal.strategy().hasSlotPerWorker()
        || slot == null
        || worker == null
        || goal.strategy().isExempt(goal.job(), slot)
        || (table.getCount(SlotFlag.UPDATED) == 0 && !Fit.isFaulty(worker) && !awaitsSecondWorker)
        || countSkippedSlots(table) >= getFailureLimit(table)) {
      return false;
    }
    boolean isUnproven = table.getCount(SlotFlag.UPDATED) == 0 || goal.isLimitedToCanaries();
    if (!(isUnproven && restoreSlot(goal, slot))) {
      commitSlot(goal, slot.toBuilder().clearInterruptedVersion());
    }
    return true;
  }

  /** Returns false if {@code slot} cannot return to the stable version, or has done so before. */
  private boolean restoreSlot(JobGoal goal, Slot slot) {
    if (slot.hasTask()
        || goal.wasRestored(slot)
        || goal.isFallbackDisabled()
        || goal.stable().getRevision() == goal.target().getRevision()) {
      return false;
    }
    commitSlot(
        goal,
        slot.toBuilder()
            .clearFailureCount()
            .clearWorkerFailureCount()
            .setDesiredRevision(goal.stable().getRevision())
            .setRestoredRolloutVersion(goal.job().record().getRollout().getVersion()));
    return true;
  }

  private void commitSlot(JobGoal goal, Slot.Builder slot) {
    proposed.commitTransaction(JobWrite.newBuilder().setName(goal.job().name()).addPutSlots(slot));
  }

  private boolean checkDeadline(JobGoal goal, TrackedJob tracked) {
    JobState job = goal.job();
    UpdatePolicy policy = job.getSpec().getUpdate();
    long version = job.record().getRollout().getVersion();
    int updatedCount = countUpdatedSlots(tracked.table);
    long taskId = tracked.table.getNewestUpdatedTaskId();
    if (tracked.progressVersion != version) {
      // The empty slots may fit with this version.
      tracked.extraSlots.reset();
      Rollout.Progress stored = job.record().getRollout().getLastProgress();
      tracked.progress.start(proposed.getNowNanos() - stored.getStalledMs() * 1_000_000);
      tracked.progressVersion = version;
      tracked.progressCount = stored.getUpdatedCount();
      tracked.progressTaskId = stored.getTaskId();
    }
    if (tracked.progressCount < updatedCount || tracked.progressTaskId < taskId) {
      tracked.progress.reset();
      tracked.progressCount = updatedCount;
      tracked.progressTaskId = taskId;
    }
    if (awaitsWorkers(goal, tracked.table)
        || awaitsShutdownDelay(tracked.table)
        || awaitsExtraSlots(job, tracked.table)
        || mayExtraTaskHoldCapacity(job, tracked.table)) {
      // The new task cannot start yet. The end of the delay or extra task causes another pass.
      tracked.progress.reset();
      return storeProgress(job, tracked, 0);
    }
    long limitMillis = getDeadlineMillis(job, tracked, policy);
    long remainingMillis = tracked.progress.getRemainingMillis(proposed.getNowNanos(), limitMillis);
    if (remainingMillis > 0) {
      long stalledMillis = limitMillis - remainingMillis;
      long periodMillis = Math.ceilDiv(limitMillis, CHECKPOINT_COUNT);
      queue.markDirtyAfter(
          job.name(), Math.min(remainingMillis, periodMillis - stalledMillis % periodMillis));
      return storeProgress(job, tracked, stalledMillis - stalledMillis % periodMillis);
    }
    // This test is too expensive for every pass.
    if (job.record().getRollout().getPromoted()
        && isFinished(
            job,
            tracked.table,
            stable ->
                StableCapacity.countFillableSlots(proposed, job, stable.getSpec())
                    <= updatedCount)) {
      return commitSuccess(job, tracked);
    }
    int slotCount = tracked.table.getCount(SlotFlag.REGULAR);
    String progress =
        slotCount == 0
            ? NO_ELIGIBLE_WORKER
            : "%d of %d are healthy".formatted(tracked.table.getCount(SlotFlag.UPDATED), slotCount);
    return failRollout(
        job,
        tracked,
        Rollout.newBuilder()
            .setDetail(
                "no task became healthy within progress_deadline=%dms; %s"
                    .formatted(policy.getProgressDeadlineMs(), progress)));
  }

  /** A task that the rollout did not stop counts only while such tasks alone use up the budget. */
  private static boolean awaitsShutdownDelay(SlotTable table) {
    return table.getCount(SlotFlag.UPDATE_DELAYED) > 0
        || (table.getCount(SlotFlag.UNAVAILABLE) > 0
            && table
                .streamIndexes(SlotFlag.UNAVAILABLE)
                .allMatch(index -> table.hasFlag(index, SlotFlag.STOP_DELAYED)));
  }

  /**
   * Returns whether only the {@code shutdown_delay} of each extra slot's last task is in the way.
   */
  private static boolean awaitsExtraSlots(JobState job, SlotTable table) {
    int firstIndex = job.getSpec().getCount();
    return table.getExtraCount() > 0
        && table.getCount(SlotFlag.UNAVAILABLE) == 0
        && IntStream.range(firstIndex, firstIndex + table.getExtraCount())
            .allMatch(index -> table.hasFlag(index, SlotFlag.STOP_DELAYED));
  }

  private boolean storeProgress(JobState job, TrackedJob tracked, long stalledMillis) {
    Rollout rollout = job.record().getRollout();
    if (stalledMillis == rollout.getLastProgress().getStalledMs()
        || !FeatureLevels.hasLevel4(proposed.getState())) {
      return false;
    }
    Rollout.Builder changed = rollout.toBuilder().clearLastProgress();
    if (stalledMillis > 0) {
      changed
          .getLastProgressBuilder()
          .setUpdatedCount(tracked.progressCount)
          .setTaskId(tracked.progressTaskId)
          .setStalledMs(stalledMillis);
    }
    proposed.commitTransaction(
        JobWrite.newBuilder()
            .setName(job.name())
            .setJob(job.record().toBuilder().setRollout(changed))
            .setRecordUnreported(true));
    return true;
  }

  /** Returns the time without progress after which the rollout fails. */
  private long getDeadlineMillis(JobState job, TrackedJob tracked, UpdatePolicy policy) {
    long nowNanos = proposed.getNowNanos();
    long deadlineMillis = policy.getProgressDeadlineMs();
    boolean isOverdue = tracked.progress.getRemainingMillis(nowNanos, deadlineMillis) <= 0;
    long launchDeadlineMillis = isOverdue ? findLaunchDeadlineMillis(job, policy) : 0;
    if (tracked.isProgressExtended && isOverdue && launchDeadlineMillis == 0) {
      // The task has ended, and its successor needs the current min_healthy.
      tracked.progress.reset();
    }
    tracked.isProgressExtended = launchDeadlineMillis > 0;
    return Math.max(deadlineMillis, launchDeadlineMillis);
  }

  /**
   * A task keeps the {@code min_healthy} of its launch. Returns the longest deadline of a starting
   * task with a longer one than {@code policy} has, or else 0.
   */
  private long findLaunchDeadlineMillis(JobState job, UpdatePolicy policy) {
    long revision = job.getCurrentVersion().getRevision();
    proposed.addWork(job.slots().size() / 4);
    return job.slots().toList().stream()
        .map(Slot::getTask)
        .filter(
            task -> task.getRevision() == revision && !task.getHealthy() && !Slots.isStopping(task))
        .map(task -> getLaunchPolicy(job, task))
        .filter(launchPolicy -> launchPolicy.getMinHealthyMs() > policy.getMinHealthyMs())
        .mapToLong(UpdatePolicy::getProgressDeadlineMs)
        .max()
        .orElse(0);
  }

  /** A task from below feature level 4 stores no policy, but its version may be in the history. */
  private static UpdatePolicy getLaunchPolicy(JobState job, Task task) {
    JobVersion version = task.getMinHealthyMs() > 0 ? null : job.findVersion(task.getJobVersion());
    return version != null
        ? version.getSpec().getUpdate()
        : UpdatePolicy.newBuilder()
            .setMinHealthyMs(task.getMinHealthyMs())
            .setProgressDeadlineMs(task.getProgressDeadlineMs())
            .build();
  }

  /** Such a task shows that the version works, and is stopped after a deadline of its own. */
  private static boolean mayExtraTaskHoldCapacity(JobState job, SlotTable table) {
    long revision = job.getCurrentVersion().getRevision();
    return table.getCount(SlotFlag.TARGET_VACANCY) > 0
        && table
            .streamIndexes(SlotFlag.SURPLUS_EXTRA)
            .mapToObj(job.slots()::get)
            .anyMatch(slot -> slot != null && slot.getTask().getRevision() == revision);
  }

  /** {@code cause} has only the detail and the failed task. */
  private boolean failRollout(JobState job, TrackedJob tracked, Rollout.Builder cause) {
    tracked.extraSlots.reset();
    return AutomaticReverts.revertJob(proposed, job, cause)
        || commitRollout(
            job,
            tracked,
            job.record().getRollout().toBuilder()
                .clearFailedTask()
                .clearFailedSlotIndex()
                .mergeFrom(cause.build())
                .setStatus(Status.FAILED));
  }

  private boolean commitSuccess(JobState job, TrackedJob tracked) {
    Job.Builder record = job.record().toBuilder().setStableVersion(job.record().getVersion());
    record.getRolloutBuilder().setStatus(Status.SUCCEEDED).setPromoted(true);
    return commitRecord(job, tracked, record);
  }

  private boolean commitRollout(JobState job, TrackedJob tracked, Rollout.Builder rollout) {
    return commitRecord(job, tracked, job.record().toBuilder().setRollout(rollout));
  }

  /** The pass that follows sets again the timers that the job still needs. */
  private boolean commitRecord(JobState job, TrackedJob tracked, Job.Builder record) {
    tracked.progressVersion = 0;
    record.getRolloutBuilder().clearLastProgress();
    queue.cancelTimers(job.name());
    proposed.commitTransaction(JobWrite.newBuilder().setName(job.name()).setJob(record));
    return true;
  }
}
