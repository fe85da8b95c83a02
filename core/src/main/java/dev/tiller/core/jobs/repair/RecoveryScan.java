package dev.tiller.core.jobs.repair;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.controller.queue.Lane;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.HeldJobs;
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
public final class RecoveryScan {
  private static final int JOBS_PER_STEP = 2_048;
  private static final int WORK_PER_JOB = 2;

  /** For this long the scan yields to a backlog, such as the commands that awaited an election. */
  private static final long MAX_YIELD_NANOS = 300_000_000;

  private final ProposedState proposed;
  private final JobQueue queue;
  private final HeldJobs heldJobs;
  private Iterator<JobState> unscannedJobs = Collections.emptyIterator();
  private Iterator<JobState> unvisitedJobs = Collections.emptyIterator();
  private long startNanos;
  private boolean hasSeenBacklog;
  private boolean isYielding;

  public RecoveryScan(ProposedState proposed, JobQueue queue, HeldJobs heldJobs) {
    this.heldJobs = heldJobs;
    this.proposed = proposed;
    this.queue = queue;
  }

  public void restartScan() {
    startNanos = proposed.getNowNanos();
    // The first round shows whether there is a backlog.
    isYielding = true;
    hasSeenBacklog = false;
    unscannedJobs = proposed.getState().getJobs().iterator();
    unvisitedJobs = proposed.getState().getJobs().iterator();
  }

  public boolean isQuickScanDone() {
    return !unscannedJobs.hasNext();
  }

  public boolean isDone() {
    return !unscannedJobs.hasNext() && !unvisitedJobs.hasNext();
  }

  /**
   * Records whether the last round has left a backlog of small work. An idle round does not end a
   * backlog, whose plans and reports are still to come.
   */
  public void setLeaderBusy(boolean isBusy) {
    hasSeenBacklog |= isBusy;
    isYielding = isBehindBacklog();
  }

  private boolean isBehindBacklog() {
    return hasSeenBacklog && proposed.getNowNanos() - startNanos < MAX_YIELD_NANOS;
  }

  /**
   * Takes one step of the quick scan unless it yields, and returns whether it needs another round
   * now.
   */
  public boolean queueUnsettledJobs() {
    boolean needsRound = unscannedJobs.hasNext() && !isBehindBacklog();
    for (int count = 0; !isYielding && count < JOBS_PER_STEP && unscannedJobs.hasNext(); count++) {
      queueIfUnsettled(unscannedJobs.next());
    }
    return needsRound;
  }

  /** Does nothing if no job has {@code jobName}. */
  public void queueIfUnsettled(String jobName) {
    JobState job = proposed.getState().findJob(jobName);
    if (job != null) {
      queueIfUnsettled(job);
    }
  }

  private void queueIfUnsettled(JobState job) {
    proposed.addWork(WORK_PER_JOB);
    heldJobs.recoverJob(job);
    Lane lane = findLane(job);
    if (lane != null) {
      queue.markDirty(job.name(), lane);
    }
  }

  /** Returns the name of the next job to visit, once the quick scan is over. */
  public @Nullable String pollJob() {
    return isYielding || unscannedJobs.hasNext() || !unvisitedJobs.hasNext()
        ? null
        : unvisitedJobs.next().name();
  }

  /** Returns null if the job seems to need nothing. */
  private static @Nullable Lane findLane(JobState job) {
    Job record = job.record();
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
