package dev.tiller.core.controller;

import com.google.common.base.CharMatcher;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Shortage;
import dev.tiller.core.scheduler.Ranks;
import dev.tiller.core.state.JobState;
import java.util.BitSet;
import java.util.Objects;

/**
 * Acts on a plan that found no worker for some tasks: it blocks the job, preempts or reserves for
 * it, records the reason, and sets the time of the next search. Freed capacity needs no search; a
 * later one finds new victims, reserves workers, and refreshes the reason.
 */
final class Shortages {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  static final long MIN_RETRY_NANOS = 5 * MILLISECOND;

  /** A reason that differs only in its numbers is rewritten at most this often. */
  private static final long REASON_REFRESH_NANOS = 60 * SECOND;

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private final Tip tip;
  private final BlockedJobs blockedJobs;
  private final WakeUps wakeUps;
  private final Holds holds;
  private final Preemptions preemptions;
  private final SearchTimers timers;

  Shortages(
      Tip tip,
      BlockedJobs blockedJobs,
      WakeUps wakeUps,
      Holds holds,
      Preemptions preemptions,
      SearchTimers timers) {
    this.tip = tip;
    this.blockedJobs = blockedJobs;
    this.wakeUps = wakeUps;
    this.holds = holds;
    this.preemptions = preemptions;
    this.timers = timers;
  }

  /** The plan's placements must have been applied. */
  void blockJob(WaitingJob job, Plan plan) {
    Shortage shortage = plan.getShortage();
    boolean wasBlocked = job.position != null;
    job.usesFaultyWorkers = shortage.getUsesFaultyWorkers();
    if (shortage.getUsesFailedWorkers()) {
      job.failedWorkerIds.clear();
    }
    job.isUnsatisfiable = shortage.getUnsatisfiable();
    WorkerClass workerClass =
        blockedJobs.addJob(job, BitSet.valueOf(shortage.getMatchingWorkers().toByteArray()));
    int missedFitCount = wakeUps.enqueueMissedWorkers(job, workerClass, plan.getSequence());
    job.conflictingWorkerIds.clear();
    if (!wasBlocked) {
      holds.requestChecks(job.name);
    }
    if (missedFitCount != WakeUps.UNKNOWN
        || (wasBlocked && plan.getSequence() >= job.unconfirmedSequence)) {
      job.unconfirmedSequence = 0;
    } else if (!wasBlocked) {
      job.unconfirmedSequence = tip.getSequence();
    }
    // A system job's plan does not list the workers whose slots were refused before it was blocked.
    if (job.isSystemJob && !wasBlocked && job.getTaskCount() > 0) {
      job.needsAnotherSearch = true;
      return;
    }
    int shortCount = job.getTaskCount() - Math.max(0, missedFitCount);
    if (shortCount <= 0 || job.unconfirmedSequence != 0) {
      if (job.unconfirmedSequence != 0 || job.getTaskCount() > 0) {
        retrySoon(job);
      }
      return;
    }
    // No task is stopped while the job may still fit without that.
    boolean isCertain =
        wasBlocked
            || shortage.getPreemptionsCount() == 0
            || !wakeUps.hasNewWorkerAfter(plan.getSequence());
    int uncoveredCount = shortCount - holds.getAwaitedTaskCount(job.name);
    int preemptedCount =
        isCertain
            ? preemptions.preemptTasks(job, shortage.getPreemptionsList(), uncoveredCount)
            : 0;
    wakeUps.pollChanges();
    holds.expireReservations(job);
    wakeUps.pollChanges();
    holds.reserveWorkers(job, workerClass, shortage.getReservableWorkerIdsList());
    wakeUps.pollChanges();
    recordReason(job, formatReason(job, shortage), wasBlocked);

    boolean mayFindMoreVictims = shortage.getContended() || shortage.getPreemptionsCount() > 0;
    if (preemptedCount > 0 && preemptedCount < uncoveredCount) {
      job.needsAnotherSearch = true;
    } else if (!isCertain || (mayFindMoreVictims && preemptedCount < uncoveredCount)) {
      retrySoon(job);
    } else {
      long waitedNanos = job.getWaitedNanos(tip);
      long delayNanos =
          job.isUnsatisfiable
              ? 4 * Math.clamp(waitedNanos, SECOND, 15 * SECOND)
              : Math.clamp(waitedNanos, SECOND, 10 * SECOND);
      timers.setTimer(job, delayNanos, /* isPeriodic= */ true);
    }
  }

  /** The delay grows with the wait, which bounds the rate of a search that keeps failing. */
  void retrySoon(WaitingJob job) {
    long delayNanos =
        Math.clamp((tip.getNowNanos() - job.createdAtNanos) / 4, MIN_RETRY_NANOS, SECOND);
    timers.setTimer(job, delayNanos, /* isPeriodic= */ delayNanos == SECOND);
  }

  private String formatReason(WaitingJob job, Shortage shortage) {
    if (holds.getAwaitedTaskCount(job.name) > 0) {
      return "waiting for stopping or preempted tasks to exit";
    }
    return job.isSystemJob
        ? "%d eligible workers lack the CPU, memory or ports for the task"
            .formatted(job.getTaskCount())
        : (job.request.isPinned() ? "the slots' volumes pin them to their workers; " : "")
            + shortage.getReason();
  }

  void recordReason(WaitingJob job, String reason, boolean isRefresh) {
    JobState state = Objects.requireNonNull(tip.getState().findJob(job.name), job.name);
    Job record = state.job();
    long waitingSinceMicros = Ranks.getWaitingSinceMicros(job.rank);
    String oldReason = record.getBlockedReason();
    if (record.getWaitingSinceUs() == waitingSinceMicros
        && (oldReason.equals(reason)
            || (isRefresh
                && !job.isSystemJob
                && tip.getNowNanos() - job.reasonWrittenAtNanos < REASON_REFRESH_NANOS
                && DIGIT.removeFrom(oldReason).equals(DIGIT.removeFrom(reason))))) {
      return;
    }
    job.reasonWrittenAtNanos = tip.getNowNanos();
    tip.commitTransaction(
        JobWrite.newBuilder()
            .setName(job.name)
            .setJob(
                record.toBuilder().setBlockedReason(reason).setWaitingSinceUs(waitingSinceMicros)));
  }
}
