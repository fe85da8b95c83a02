package dev.tiller.core.placement;

import com.google.common.base.CharMatcher;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Shortage;
import dev.tiller.core.placement.preemption.PreemptionDeferrals;
import dev.tiller.core.placement.preemption.Preemptions;
import dev.tiller.core.placement.reservation.ClaimChecks;
import dev.tiller.core.placement.reservation.Holds;
import dev.tiller.core.placement.reservation.StarvationGuard;
import dev.tiller.core.placement.reservation.WaitingGangs;
import dev.tiller.core.placement.search.NextSearch;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.JobState;
import java.util.BitSet;
import java.util.Objects;

/**
 * Acts on a plan that found no worker for some tasks: it blocks the job, preempts or reserves for
 * it, records the reason, and returns the time of the next search. Freed capacity needs no search;
 * a later one finds new victims, reserves workers, and refreshes the reason.
 */
final class BlockedPlanHandler {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;

  /** A claim passes on to further workers without freeing any, which wakes no job. */
  private static final long MIN_CLAIM_RETRY_NANOS = 100 * MILLISECOND;

  /** A reason that differs only in its numbers is rewritten at most this often. */
  private static final long REASON_REFRESH_NANOS = 60 * SECOND;

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private final ProposedState proposed;
  private final WaitingJobs waitingJobs;
  private final BlockedJobs blockedJobs;
  private final CapacityOfferDispatcher offerDispatcher;
  private final Holds holds;
  private final StarvationGuard starvation;
  private final ClaimChecks claimChecks;
  private final WaitingGangs gangs;
  private final GangHolds gangHolds;
  private final Preemptions preemptions;
  private final PreemptionDeferrals deferrals;

  BlockedPlanHandler(
      ProposedState proposed,
      PlacementQueue queue,
      Preemptions preemptions,
      GangHolds gangHolds,
      PreemptionDeferrals deferrals) {
    this.proposed = proposed;
    this.waitingJobs = queue.waitingJobs;
    this.blockedJobs = queue.blockedJobs;
    this.offerDispatcher = queue.offerDispatcher;
    this.holds = queue.ledger.holds;
    this.starvation = queue.ledger.starvation;
    this.claimChecks = queue.ledger.claimChecks;
    this.gangs = queue.ledger.gangs;
    this.gangHolds = gangHolds;
    this.preemptions = preemptions;
    this.deferrals = deferrals;
  }

  /** The plan's placements must have been applied. */
  NextSearch blockJob(WaitingJob job, Plan plan) {
    Shortage shortage = plan.getShortage();
    boolean wasBlocked = job.isBlocked();
    long knownSequence = job.getKnownSequence(plan);
    job.usesFaultyWorkers = shortage.getUsesFaultyWorkers();
    if (shortage.getUsesFailedWorkers()) {
      job.failedWorkerIds.clear();
    }
    job.isUnsatisfiable = shortage.getUnsatisfiable();
    WorkerClass workerClass =
        blockedJobs.addJob(job, BitSet.valueOf(shortage.getMatchingWorkers().toByteArray()));
    CapacityOfferDispatcher.MissedFits missed =
        offerDispatcher.enqueueMissedWorkers(job, workerClass, knownSequence);
    PreemptionDeferrals.Deferral deferral = deferrals.continueDeferral(job.deferral);
    job.deferral = null;
    boolean hadConflicts = !job.conflictingWorkerIds.isEmpty();
    boolean isRefused = hadConflicts && claimChecks.isRefused(job);
    job.conflictingWorkerIds.clear();
    if (!wasBlocked) {
      holds.requestChecks(job.name);
      offerDispatcher.enqueueCordonedWorkers(job, workerClass);
    }
    if (job.isGang) {
      return blockGang(job, workerClass, plan, hadConflicts, wasBlocked);
    }
    if (missed.isComplete() || (wasBlocked && plan.getSequence() >= job.unconfirmedSequence)) {
      job.unconfirmedSequence = 0;
    } else if (!wasBlocked) {
      job.unconfirmedSequence = proposed.getSequence();
    }
    // A system job's plan does not list the workers whose slots were refused before it was blocked.
    if (job.isSystemJob && !wasBlocked && job.getTaskCount() > 0) {
      return NextSearch.NOW;
    }
    int shortCount = job.getTaskCount() - missed.fitCount();
    if (shortCount <= 0 || job.unconfirmedSequence != 0) {
      // The missed workers include those that a claim refuses for as long as it lasts.
      // Without a reason, each declined offer would start the periodic search again at once.
      boolean keepsConflicting =
          hadConflicts && NextSearch.createRetry(job, proposed.getNowNanos()).isPeriodic();
      if ((isRefused || keepsConflicting)
          && job.unconfirmedSequence == 0
          && job.getTaskCount() > 0) {
        recordReason(job, formatReason(job, shortage), wasBlocked);
      }
      return job.unconfirmedSequence != 0 || job.getTaskCount() > 0
          ? NextSearch.createRetry(job, proposed.getNowNanos())
          : NextSearch.NEVER;
    }
    if (job.excludesClaimedWorkers) {
      // The claims may leave room, so no task is stopped and no worker reserved before they end.
      recordReason(job, formatReason(job, shortage), wasBlocked);
      long delayNanos =
          Math.clamp(job.getWaitedNanos(proposed), MIN_CLAIM_RETRY_NANOS, 10 * SECOND);
      return new NextSearch(delayNanos, /* isPeriodic= */ true);
    }
    int uncoveredCount = shortCount - holds.getAwaitedTaskCount(job.name);
    // No task is stopped while the job may still fit without that. A system task has one worker.
    boolean isUndecided =
        missed.undecidedCount() > 0
            && uncoveredCount > 0
            && shortage.getPreemptionsCount() > 0
            && !job.isSystemJob;
    boolean isDeferred = isUndecided && deferrals.mustWait(deferral, plan);
    uncoveredCount -= isDeferred ? missed.undecidedCount() : 0;
    int preemptedCount =
        preemptions.preemptTasks(job, shortage.getPreemptionsList(), uncoveredCount);
    if (isDeferred || (isUndecided && preemptedCount < uncoveredCount)) {
      job.deferral = deferral;
    }
    offerDispatcher.pollChanges();
    starvation.expireReservations(job);
    starvation.reserveWorkers(job, workerClass, shortage.getReservableWorkerIdsList());
    offerDispatcher.pollChanges();
    recordReason(job, formatReason(job, shortage), wasBlocked);

    boolean mayFindMoreVictims = shortage.getContended() || shortage.getPreemptionsCount() > 0;
    if (preemptedCount > 0 && preemptedCount < uncoveredCount) {
      return NextSearch.NOW;
    }
    if (isDeferred) {
      return deferrals.getNextSearch(deferral);
    }
    if (mayFindMoreVictims && preemptedCount < uncoveredCount) {
      return NextSearch.createRetry(job, proposed.getNowNanos());
    }
    return createPeriodicSearch(job);
  }

  private NextSearch blockGang(
      WaitingJob gang,
      WorkerClass workerClass,
      Plan plan,
      boolean hadConflicts,
      boolean wasBlocked) {
    NextSearch retry = gangs.findRetry(gang, plan.getSequence(), hadConflicts);
    if (retry != null) {
      return retry;
    }
    gangs.addGang(gang, workerClass, gangHolds.hasHolds(gang));
    // Nothing is stopped or reserved for a gang that may fit in what its plan has not seen.
    boolean isSettled =
        !hadConflicts
            && !gangs.hasRoom(gang)
            && gangHolds.updateHolds(gang, workerClass, plan.getShortage());
    if (gangHolds.hasHolds(gang) && !gangs.isHolder(gang)) {
      gangs.addGang(gang, workerClass, true);
    }
    recordReason(gang, formatReason(gang, plan.getShortage()), wasBlocked);
    return isSettled
        ? createPeriodicSearch(gang)
        : NextSearch.createRetry(gang, proposed.getNowNanos());
  }

  private NextSearch createPeriodicSearch(WaitingJob job) {
    long waitedNanos = job.getWaitedNanos(proposed);
    long delayNanos =
        job.isUnsatisfiable
            ? 4 * Math.clamp(waitedNanos, SECOND, 15 * SECOND)
            : Math.clamp(waitedNanos, SECOND, 10 * SECOND);
    return new NextSearch(delayNanos, /* isPeriodic= */ true);
  }

  private String formatReason(WaitingJob job, Shortage shortage) {
    if (holds.getAwaitedTaskCount(job.name) > 0
        || (job.isGang && shortage.getPreemptionsCount() > 0 && gangHolds.hasHolds(job))) {
      return "waiting for stopping or preempted tasks to exit";
    }
    return job.isSystemJob
        ? "%d eligible workers lack the CPU, memory or ports for the task"
            .formatted(job.getTaskCount())
        : (job.request.isPinned() ? "the slots' volumes pin them to their workers; " : "")
            + shortage.getReason()
            + job.request.reasonSuffix();
  }

  void recordReason(WaitingJob job, String reason, boolean isRefresh) {
    if (!waitingJobs.givesReason(job)) {
      return;
    }
    JobState state = Objects.requireNonNull(proposed.getState().findJob(job.name), job.name);
    Job record = state.record();
    long waitingSinceMicros = Ranks.getWaitingSinceMicros(job.rank);
    String oldReason = record.getBlockedReason();
    if (record.getWaitingSinceUs() == waitingSinceMicros
        && (oldReason.equals(reason)
            || (isRefresh
                && !job.isSystemJob
                && proposed.getNowNanos() - job.reasonWrittenAtNanos < REASON_REFRESH_NANOS
                && DIGIT.removeFrom(oldReason).equals(DIGIT.removeFrom(reason))))) {
      return;
    }
    job.reasonWrittenAtNanos = proposed.getNowNanos();
    proposed.commitTransaction(
        JobWrite.newBuilder()
            .setName(job.name)
            .setJob(
                record.toBuilder().setBlockedReason(reason).setWaitingSinceUs(waitingSinceMicros)));
  }
}
