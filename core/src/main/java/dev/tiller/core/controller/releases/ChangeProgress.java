package dev.tiller.core.controller.releases;

import dev.tiller.core.jobs.versions.JobVersions;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseChange.Status;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import org.jspecify.annotations.Nullable;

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

  static ChangeProgress evaluateChange(ReleaseChange change, @Nullable JobState job) {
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
    return job.getSpec().getType() == JobType.BATCH ? SUCCEEDED : evaluateRollout(change, job);
  }

  private static ChangeProgress evaluateRollout(ReleaseChange change, JobState job) {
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
    // Another count needs no rollout. Only a rollout has judged the slots that have failed.
    boolean isScaling = rollout.getVersion() < change.getJobVersion();
    JobSummary slots = job.getSummary();
    int count = job.getSpec().getCount();
    int startedCount =
        slots.runningCount() + slots.completedCount() + (isScaling ? 0 : slots.failedCount());
    if (startedCount < count) {
      return new ChangeProgress(Status.ROLLING, "", true, count - startedCount);
    }
    // Surplus tasks hold the quota and the workers that the next changes may need.
    boolean hasSurplus =
        isScaling && job.getSpec().getType() == JobType.SERVICE && slots.getLiveSlotCount() > count;
    return hasSurplus ? ROLLING : SUCCEEDED;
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
