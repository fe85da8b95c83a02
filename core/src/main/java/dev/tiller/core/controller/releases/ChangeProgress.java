package dev.tiller.core.controller.releases;

import dev.tiller.core.jobs.versions.JobVersions;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseChange.Status;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import dev.tiller.core.state.WorkerState;

/**
 * What a job's records say about the change that a release has submitted. This is the only
 * definition of when a change is done; {@code ReleaseJob.unfinished} records its result.
 *
 * @param mayLackTasks whether the job may lack tasks because of the change, so that it counts
 *     towards the limit of parallel jobs
 * @param unstartedCount the tasks that it awaits outside a rollout, whose deadline the caller times
 */
record ChangeProgress(Status status, String detail, boolean mayLackTasks, int unstartedCount) {
  private static final ChangeProgress ROLLING = new ChangeProgress(Status.ROLLING, "", true);
  static final ChangeProgress SUCCEEDED = new ChangeProgress(Status.SUCCEEDED, "", false);

  private ChangeProgress(Status status, String detail, boolean mayLackTasks) {
    this(status, detail, mayLackTasks, 0);
  }

  /**
   * Returns whether the change from {@code before} to {@code submitted} starts and stops no task,
   * and follows one that is done.
   */
  static boolean isDoneAtOnce(ClusterState before, JobState submitted) {
    JobState old = before.findVisibleJob(submitted.name());
    return old != null
        && FeatureLevels.hasLevel5(before)
        && Releases.isSettled(before, old)
        && Releases.isSettled(before, submitted)
        && old.getSpec().getCount() == submitted.getSpec().getCount();
  }

  static ChangeProgress evaluateChange(ClusterState state, ReleaseChange change) {
    JobState job = state.findJob(change.getJobName());
    if (Releases.isPrune(change)) {
      // A user may have run the job again.
      boolean isStopping =
          job != null
              && (job.record().getStopped() || job.record().getPurged())
              && job.getSummary().getLiveSlotCount() > 0;
      return isStopping ? ROLLING : SUCCEEDED;
    } else if (job == null || !job.isVisible()) {
      return createFailure("it was deleted during its rollout");
    } else if (job.record().getStopped()) {
      return createFailure("it was stopped during its rollout, by token " + job.getTokenName());
    } else if (!job.record().getQuarantineReason().isEmpty()) {
      return createFailure("it is quarantined: " + job.record().getQuarantineReason());
    }
    return job.getSpec().getType() == JobType.BATCH
        ? SUCCEEDED
        : evaluateRollout(state, change, job);
  }

  private static ChangeProgress evaluateRollout(
      ClusterState state, ReleaseChange change, JobState job) {
    Rollout rollout = job.record().getRollout();
    if (rollout.getFailedVersion() >= change.getJobVersion()) {
      return createFailure("its rollout failed and is reverted: " + rollout.getDetail());
    } else if (rollout.getStatus() == Rollout.Status.FAILED) {
      return createFailure("its rollout failed: " + rollout.getDetail());
    } else if (!hasSubmittedTasks(change, job)) {
      return createFailure(
          "version %d was superseded by version %d, by token %s"
              .formatted(change.getJobVersion(), job.record().getVersion(), job.getTokenName()));
    } else if (rollout.getStatus() == Rollout.Status.AWAITING_PROMOTION) {
      return new ChangeProgress(Status.AWAITING_PROMOTION, "", false);
    }
    boolean isRolledOut = rollout.getStatus() == Rollout.Status.SUCCEEDED;
    if (!job.record().getBlockedReason().isEmpty()) {
      return new ChangeProgress(Status.BLOCKED, "", !isRolledOut);
    }
    if (!isRolledOut) {
      return ROLLING;
    }
    JobSummary slots = job.getSummary();
    int count = job.getSpec().getCount();
    int previousCount = findPreviousCount(change, job);
    int startedCount = slots.runningCount() + slots.completedCount() + slots.failedCount();
    // Another count needs no rollout, so none has judged the failures of the added slots.
    if (rollout.getVersion() < change.getJobVersion() && slots.failedCount() > 0) {
      startedCount -= countFailedSlots(job, previousCount, count);
    }
    if (startedCount < count) {
      return new ChangeProgress(Status.ROLLING, "", true, count - startedCount);
    }
    // Surplus tasks hold the quota and the workers that the next changes may need.
    return previousCount > count && hasSurplusTask(state, job) ? ROLLING : SUCCEEDED;
  }

  /** Returns the count before {@code change}, or the present one if the change has kept it. */
  private static int findPreviousCount(ReleaseChange change, JobState job) {
    int count = job.getSpec().getCount();
    long rolloutVersion = job.record().getRollout().getVersion();
    long firstVersion = Math.min(change.getJobVersion() - 1, rolloutVersion);
    return job.versions().reversed().stream()
        .filter(version ->
            version.getVersion() >= firstVersion && version.getVersion() < change.getJobVersion())
        .mapToInt(version -> version.getSpec().getCount())
        .filter(earlierCount -> earlierCount != count)
        .findFirst()
        .orElse(count);
  }

  private static int countFailedSlots(JobState job, int startIndex, int endIndex) {
    int failedCount = 0;
    for (int index = startIndex; index < endIndex; index++) {
      Slot slot = job.slots().get(index);
      if (slot != null && !slot.hasTask() && Slots.isFailure(slot.getLastEnd().getReason())) {
        failedCount++;
      }
    }
    return failedCount;
  }

  /**
   * A task on a worker that is down ends only with its lease, which may last for days. So neither
   * it nor the extra slot that substitutes for it is awaited.
   */
  private static boolean hasSurplusTask(ClusterState state, JobState job) {
    int count = job.getSpec().getCount();
    if (job.getSpec().getType() != JobType.SERVICE
        || job.getSummary().getLiveSlotCount() <= count) {
      return false;
    }
    int surplusCount = 0;
    for (int index = job.slots().findLastKey(); index >= 0; index--) {
      Slot slot = job.slots().get(index);
      if (slot == null || !slot.hasTask()) {
        continue;
      }
      WorkerState worker = state.findWorker(slot.getTask().getWorkerId());
      if (worker == null || worker.status() == Worker.Status.DOWN) {
        surplusCount -= index < count ? 1 : 0;
      } else if (index >= count) {
        if (Slots.isStopping(slot.getTask())) {
          return true;
        }
        surplusCount++;
      }
    }
    return surplusCount > 0;
  }

  /** A restart changes the revision, but not what the tasks run. */
  private static boolean hasSubmittedTasks(ReleaseChange change, JobState job) {
    if (job.getCurrentVersion().getRevision() == change.getRevision()) {
      return true;
    }
    JobVersion submitted = job.findRevision(change.getRevision());
    return submitted != null && JobVersions.isRestartOf(job.getSpec(), submitted.getSpec());
  }

  static ChangeProgress createFailure(String detail) {
    return new ChangeProgress(Status.FAILED, detail, false);
  }
}
