package dev.tiller.core.controller;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Has every job reconciled once, beside the leader's other work. A quick scan first queues the jobs
 * that seem to need something. It reads derived summaries, which decide only the order.
 */
final class RecoveryScan {
  private static final int JOBS_PER_STEP = 2_048;
  private static final int WORK_PER_JOB = 2;

  private final Tip tip;
  private final JobQueue queue;
  private Iterator<JobState> unscannedJobs = Collections.emptyIterator();
  private Iterator<JobState> unvisitedJobs = Collections.emptyIterator();

  RecoveryScan(Tip tip, JobQueue queue) {
    this.tip = tip;
    this.queue = queue;
  }

  void restartScan() {
    unscannedJobs = tip.getState().getJobs().iterator();
    unvisitedJobs = tip.getState().getJobs().iterator();
  }

  boolean isDone() {
    return !unscannedJobs.hasNext() && !unvisitedJobs.hasNext();
  }

  /** Takes one step of the quick scan, and returns whether there was one. */
  boolean queueUnsettledJobs() {
    int count = 0;
    for (; count < JOBS_PER_STEP && unscannedJobs.hasNext(); count++) {
      JobState job = unscannedJobs.next();
      Lane lane = findLane(job);
      if (lane != null) {
        queue.markDirty(job.name(), lane);
      }
    }
    tip.addWork((long) count * WORK_PER_JOB);
    return count > 0;
  }

  /** Returns the name of the next job to visit, once the quick scan is over. */
  @Nullable String pollJob() {
    return unscannedJobs.hasNext() || !unvisitedJobs.hasNext() ? null : unvisitedJobs.next().name();
  }

  /** Returns null if the job seems to need nothing. */
  private static @Nullable Lane findLane(JobState job) {
    Job record = job.job();
    JobSummary summary = job.storedSummary();
    if (record.getFinishedAtMs() != 0 && !record.getPurged()) {
      return null;
    }
    if (summary == null || !job.isVisible() || record.getStopped()) {
      return Lane.CHANGES;
    }
    if (JobSpecs.isTemplate(job.getSpec())) {
      return Lane.TIMERS;
    }
    if (!record.getBlockedReason().isEmpty()) {
      return Lane.RECOVERY;
    }
    Rollout.Status status =
        record.hasRollout() ? record.getRollout().getStatus() : Rollout.Status.SUCCEEDED;
    if (summary.failedCount() > 0 || status == Rollout.Status.FAILED) {
      return Lane.RESTARTS;
    }
    int filledCount = summary.runningCount() + (record.hasRollout() ? 0 : summary.completedCount());
    boolean settled =
        status == Rollout.Status.SUCCEEDED
            && summary.runningCount() > 0
            && filledCount == job.getSpec().getCount()
            && filledCount == job.slots().size();
    return settled ? null : Lane.CHANGES;
  }
}
