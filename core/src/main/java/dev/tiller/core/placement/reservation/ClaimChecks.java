package dev.tiller.core.placement.reservation;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Resources;
import dev.tiller.core.placement.NewTask;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.WorkerTenants;
import dev.tiller.core.placement.reservation.ClaimConflictIndex.Refusal;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tests new tasks against the {@link Claims} of earlier jobs. What a claim comes to spare goes to
 * the jobs that it has refused, in the order of their ranks.
 */
public final class ClaimChecks {
  /** After this many refused workers, a search leaves out all that the refusing claims can use. */
  private static final int MAX_REFUSED_WORKER_COUNT = 4;

  private static final int SURVEY_WORK_PER_SEARCH = Work.MILLISECOND / 3;

  private final ProposedState proposed;
  private final Claims claims;
  private final IntConsumer onOfferDue;

  /** {@code onOfferDue} gets a worker that a refused job may now be able to use. */
  ClaimChecks(ProposedState proposed, Claims claims, IntConsumer onOfferDue) {
    this.proposed = proposed;
    this.claims = claims;
    this.onOfferDue = onOfferDue;
  }

  /**
   * Returns whether the claims before {@code rank}, and the earlier jobs that they have refused,
   * leave room for the task, and if so counts it as placed. It refuses a task for which the surveys
   * are not far enough at {@code workLimit}. {@code job} is the task's, if that waits for workers.
   */
  boolean admitTask(NewTask task, @Nullable WaitingJob job, long rank, long workLimit) {
    int workerId = task.worker().id();
    var tenants = new WorkerTenants(proposed, task.worker());
    WorkerUsage free = Fit.getFreeResources(task.worker());
    List<ClaimShare> shares = new ArrayList<>();
    boolean costsCapacity = false;
    proposed.addWork(claims.getClaims().size() / 2);
    for (Claim claim : claims.getClaims()) {
      int fitCount = claim.job.rank < rank ? claim.countFits(tenants, free) : 0;
      if (fitCount == 0) {
        continue;
      }
      WorkerUsage remaining = claim.subtractHolds(task.worker(), free).minus(task.addedUsage());
      int lostCount =
          fitCount - (sharesPort(claim, task.resources()) ? 0 : claim.job.countFits(remaining));
      if (!claim.job.isSystemJob) {
        claim.fits.setExactCount(workerId, fitCount);
        shares.add(new ClaimShare(claim, free, fitCount, lostCount));
        WorkerUsage demand = claim.job.demand;
        costsCapacity |=
            lostCount > 0 || Fit.countFits(remaining, demand) < Fit.countFits(free, demand);
      } else if (lostCount > 0 || hasRefusedEarlierJob(claim, workerId, rank)) {
        recordRefusedTask(claim, task, job, rank);
        return false;
      }
      free = Claims.subtractSystemTask(free, claim, fitCount);
    }
    boolean isAdmitted = !costsCapacity || surveyUntilSpared(shares, rank, workLimit);
    if (isAdmitted && hasDueJobForWorker(shares, tenants, rank)) {
      onOfferDue.accept(workerId);
      isAdmitted = false;
    }
    if (!isAdmitted) {
      recordRefusals(shares, task, job, rank);
      return false;
    }
    // The next task of the same edit is checked before the proposed state has this one.
    for (ClaimShare share : shares) {
      share.claim().fits.setExactCount(workerId, share.fitCount() - share.lostCount());
    }
    return true;
  }

  private static boolean sharesPort(Claim claim, Resources resources) {
    for (int port : claim.job.getResources().getStaticPortsList()) {
      if (port != 0 && resources.getStaticPortsList().contains(port)) {
        return true;
      }
    }
    return false;
  }

  /** That job is first again if the system task is not placed after all. */
  private static boolean hasRefusedEarlierJob(Claim claim, int workerId, long rank) {
    return claim.firstRefusedRank < rank && claim.refusedWorkerIds.get(workerId);
  }

  /** Returns whether the claims can spare the task, as far as {@code workLimit} lets it survey. */
  private boolean surveyUntilSpared(List<ClaimShare> shares, long rank, long workLimit) {
    boolean hasAdvanced = true;
    while (hasAdvanced) {
      proposed.addWork(shares.size() / 2);
      if (ClaimShare.areSatisfiable(shares) && !mayDisplaceRefusedJob(shares, rank)) {
        return true;
      }
      hasAdvanced = false;
      for (ClaimShare share : shares) {
        if (proposed.getWork() < workLimit && !claims.isSurveyComplete(share.claim())) {
          claims.advanceSurvey(share.claim());
          hasAdvanced = true;
        }
      }
    }
    return false;
  }

  /** Returns whether the task may take spare fits that a refused job before {@code rank} needs. */
  private boolean mayDisplaceRefusedJob(List<ClaimShare> shares, long rank) {
    for (ClaimShare share : shares) {
      Claim claim = share.claim();
      if (share.lostCount() > 0
          && claim.conflicts.hasJobBefore(rank)
          && claim.getSpareCount() - share.lostCount() < claim.conflicts.getNeededFitCount()
          && (!claims.isSurveyComplete(claim)
              || claim.conflicts.hasDueJob(claim.getSpareCount(), rank, _ -> true))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a blocked job before {@code rank}, whose refusal is due, fits the worker. */
  private boolean hasDueJobForWorker(List<ClaimShare> shares, WorkerTenants tenants, long rank) {
    for (ClaimShare share : shares) {
      Claim claim = share.claim();
      if (claim.conflicts.hasJobBefore(rank)
          && claim.conflicts.hasDueJob(
              claim.getSpareCount(),
              rank,
              job ->
                  job.position != null
                      && job.position.workerClass().containsWorker(tenants.worker.id())
                      && job.countFits(share.free()) > 0
                      && job.countFits(tenants.worker) > 0
                      && job.acceptsWorker(proposed.getState(), tenants))) {
        return true;
      }
    }
    return false;
  }

  private void recordRefusals(
      List<ClaimShare> shares, NewTask task, @Nullable WaitingJob job, long rank) {
    shares.forEach(share -> recordRefusedTask(share.claim(), task, job, rank));
    // A job with a claim keeps its turn by that.
    if (job == null || job.claim != null) {
      return;
    }
    boolean onlyYields = ClaimShare.areSatisfiable(shares);
    List<ClaimShare> lacking = shares.stream().filter(ClaimShare::lacksFits).toList();
    for (ClaimShare share : lacking.isEmpty() ? shares : lacking) {
      // Rounding may make the same task cost one fit less on another worker.
      int minSpareCount = Math.max(1, share.lostCount() - 1);
      if (!onlyYields) {
        minSpareCount = Math.max(minSpareCount, share.claim().getSpareCount() + 1);
      }
      long neededFitCount = (long) Math.max(1, share.lostCount()) * job.getTaskCount();
      claims.putRefusal(
          share.claim(), new Refusal(job, task.worker().id(), minSpareCount, neededFitCount));
    }
  }

  private static void recordRefusedTask(
      Claim claim, NewTask task, @Nullable WaitingJob job, long rank) {
    claim.firstRefusedRank = Math.min(claim.firstRefusedRank, rank);
    claim.refusedJobNames.add(task.jobName());
    claim.refusedWorkerIds.set(task.worker().id());
    if (job != null) {
      job.wasRefused = true;
    }
  }

  /** Returns whether a claim that has refused one of the job's tasks still exists. */
  public boolean isRefused(WaitingJob job) {
    return job.wasRefused
        && claims.getClaims().stream().anyMatch(claim -> claim.refusedJobNames.contains(job.name));
  }

  /**
   * Returns a job to search for, because it is the first whose refusal is due. A claim wakes one
   * job at a time, so a gain of one fit does not cost a search for each refused job.
   */
  public @Nullable WaitingJob pollDueJob() {
    for (Claim claim : claims.getClaims()) {
      if (claim.conflicts.isEmpty()) {
        continue;
      }
      claims.queueSurvey(claim);
      Refusal first = claim.conflicts.findFirstDue(claim.getSpareCount());
      if (first != null && first.state == ClaimConflictIndex.State.WAITING) {
        first.state = ClaimConflictIndex.State.SEARCH_REQUESTED;
        onOfferDue.accept(first.workerId);
        return first.job;
      }
    }
    return null;
  }

  /**
   * Call it for each search. If claims keep refusing the job, it keeps {@code evaluation} off the
   * workers that they can use, and returns true.
   */
  public boolean prepareSearch(WaitingJob job, Evaluation.Builder evaluation) {
    boolean isRetry = false;
    for (int index = 0; job.wasRefused && index < claims.getClaims().size(); index++) {
      Claim claim = claims.getClaims().get(index);
      Refusal refusal = claim.conflicts.findRefusal(job);
      if (refusal != null && refusal.state != ClaimConflictIndex.State.WAITING) {
        boolean isDue = refusal.isDue(claim.getSpareCount());
        refusal.state =
            isDue ? ClaimConflictIndex.State.SEARCH_STARTED : ClaimConflictIndex.State.WAITING;
        isRetry |= isDue;
      }
    }
    return !isRetry
        && job.conflictingWorkerIds.size() >= MAX_REFUSED_WORKER_COUNT
        && excludeClaimedWorkers(job, evaluation);
  }

  /** Ends the refusals that the job's search has retried without a new refusal. */
  public void finishSearch(WaitingJob job) {
    for (int index = 0; job.wasRefused && index < claims.getClaims().size(); index++) {
      ClaimConflictIndex conflicts = claims.getClaims().get(index).conflicts;
      Refusal refusal = conflicts.findRefusal(job);
      if (refusal != null && refusal.state == ClaimConflictIndex.State.SEARCH_STARTED) {
        conflicts.removeRefusal(job);
      }
    }
  }

  private boolean excludeClaimedWorkers(WaitingJob job, Evaluation.Builder evaluation) {
    long workLimit = proposed.getWork() + SURVEY_WORK_PER_SEARCH;
    var workerIds = new BitSet();
    for (Claim claim : claims.getClaims()) {
      if (claim.refusedJobNames.contains(job.name)) {
        if (!claims.advanceSurveyUntil(claim, workLimit)) {
          // The job may have been refused only because this survey is incomplete.
          return false;
        }
        claim.fits.collectUsableWorkers(workerIds);
      }
    }
    proposed.addWork(workerIds.cardinality() / 8);
    workerIds.stream().forEach(evaluation::addConflictingWorkerIds);
    return !workerIds.isEmpty();
  }
}
