package dev.tiller.core.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.Hold;
import dev.tiller.core.model.Plan;
import dev.tiller.core.placement.preemption.PreemptionDeferrals;
import dev.tiller.core.placement.preemption.Preemptions;
import dev.tiller.core.placement.reservation.Claims;
import dev.tiller.core.placement.reservation.PendingOffers;
import dev.tiller.core.placement.reservation.PlacementStep;
import dev.tiller.core.placement.reservation.QueuedPlan;
import dev.tiller.core.placement.reservation.ReservationLedger;
import dev.tiller.core.placement.search.NextSearch;
import dev.tiller.core.placement.search.Searches;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Finds workers for the slots that reconciliation leaves without one. Planners do every search;
 * this thread checks their plans, and offers freed capacity to the jobs that fit nowhere.
 */
public final class Placer {
  /** The reconciler, as the placer sees it. */
  public interface Client {
    /**
     * Starts the job's slots that wait for {@code revision} on those of {@code workerIds} that pass
     * every check against the proposed state. Returns the job's remaining requests.
     */
    List<WorkerRequest> fillSlots(String jobName, long revision, List<Integer> workerIds);

    /** Runs {@code action}. If it throws, its writes are rolled back and the job is repaired. */
    void runGuarded(String jobName, Runnable action);
  }

  private static final int CHECK_WORK_PER_UNIT = Work.MILLISECOND;
  private static final int MAX_CONFLICT_COUNT = 1024;

  /** Kinds of work that take turns. Each does one unit, and returns false if it has none. */
  private static final class Rotation {
    private final List<BooleanSupplier> kinds;
    private int turn;

    Rotation(BooleanSupplier... kinds) {
      this.kinds = List.of(kinds);
    }

    boolean runUnit() {
      for (int attempt = 0; attempt < kinds.size(); attempt++) {
        turn = (turn + 1) % kinds.size();
        if (kinds.get(turn).getAsBoolean()) {
          return true;
        }
      }
      return false;
    }
  }

  private final ProposedState proposed;
  private final Client client;
  private final WorkQueue work;
  private final ControllerCounters counters;
  private final Searches searches;
  private final WaitingJobs waitingJobs;
  private final ReservationLedger ledger;
  private final CapacityOfferDispatcher offerDispatcher;
  private final PreemptionDeferrals deferrals;
  private final Preemptions preemptions;
  private final GangHolds gangHolds;
  private final BlockedPlanHandler blockedPlans;
  private final Rotation smallWork;

  public Placer(
      ProposedState proposed,
      JobQueue jobQueue,
      PlacementQueue queue,
      Client client,
      ControllerCounters counters) {
    this.proposed = proposed;
    this.client = client;
    this.counters = counters;
    work = queue.work;
    searches = queue.searches;
    waitingJobs = queue.waitingJobs;
    ledger = queue.ledger;
    offerDispatcher = queue.offerDispatcher;
    preemptions = new Preemptions(proposed, ledger.holds, jobQueue::markDirty);
    deferrals = new PreemptionDeferrals(proposed, ledger.offers);
    gangHolds = new GangHolds(ledger, preemptions);
    blockedPlans = new BlockedPlanHandler(proposed, queue, preemptions, gangHolds, deferrals);
    smallWork =
        new Rotation(
            () -> offerDispatcher.applyNextMatch() || offerDispatcher.assignWorkers(),
            () -> wakeRefusedJob() || searches.startDueSearch(false),
            () -> continuePreemption() || writeGangHold() || checkNextHold() || recheckShortage());
  }

  /** Does one unit of the work that waits in no fair queue. Returns false if there was none. */
  public boolean runUnit() {
    offerDispatcher.pollChanges();
    return smallWork.runUnit();
  }

  /** Returns false if no periodic search is due. */
  public boolean startPeriodicSearch() {
    offerDispatcher.pollChanges();
    return searches.startDueSearch(true);
  }

  /** Reads the changes of workers, which would otherwise accumulate while entries are full. */
  public boolean pollWorkerChanges() {
    offerDispatcher.pollChanges();
    return true;
  }

  /** Returns a computation, for any thread, whose result spares the next poll its comparison. */
  public Supplier<WorkerChanges> prepareWorkerComparison() {
    return offerDispatcher.prepareComparison();
  }

  public boolean recordWorkerChanges(WorkerChanges changes) {
    offerDispatcher.recordChanges(changes);
    return true;
  }

  public boolean takeStep(PlacementStep step) {
    switch (step) {
      case QueuedPlan plan -> applyPlan(plan);
      case PendingOffers.QueuedOffer offer -> makeOffer(offer);
      case Claims.QueuedSurvey survey -> {
        offerDispatcher.pollChanges();
        ledger.claims.runSurveyStep(survey);
      }
    }
    return true;
  }

  /** Checks one unit of the plan's placements, and queues it again for the rest. */
  private void applyPlan(QueuedPlan queued) {
    offerDispatcher.pollChanges();
    WaitingJob job = queued.job;
    Plan plan = queued.plan;
    int endIndex = findUnitEnd(job, plan.getWorkerIdsList(), queued.appliedCount);
    if (!Searches.isAwaited(job, plan)) {
      return;
    }
    boolean isLast = endIndex == plan.getWorkerIdsCount();
    List<Integer> workerIds = plan.getWorkerIdsList().subList(queued.appliedCount, endIndex);
    workerIds.forEach(workerId -> holdVacatedWorker(workerId, job));
    client.runGuarded(
        job.name, () -> finishUnit(queued, workerIds, offerWorkers(job, workerIds), isLast));
    if (!isLast) {
      queued.appliedCount = endIndex;
      work.addItem(job.name, queued);
    }
  }

  private void finishUnit(
      QueuedPlan queued, List<Integer> workerIds, int placedCount, boolean isLast) {
    WaitingJob job = queued.job;
    if (!Searches.isAwaited(job, queued.plan)) {
      return;
    }
    if (placedCount < workerIds.size() && !job.isSystemJob) {
      counters.placementConflicts.add(workerIds.size() - placedCount);
      recordConflicts(job, workerIds, placedCount);
    }
    if (isLast) {
      finishPlan(job, queued.plan);
    }
  }

  /** Returns whether the plan is small, places all that it was asked to, and has not begun. */
  public static boolean isPartitionable(QueuedPlan queued) {
    int workerCount = queued.plan.getWorkerIdsCount();
    return !queued.job.isSystemJob
        && !queued.job.isGang
        && !queued.plan.hasShortage()
        && queued.appliedCount == 0
        && workerCount > 0
        && workerCount <= QueuedPlan.PLACEMENTS_PER_UNIT;
  }

  /**
   * Returns whether a partition may check the plan, provided that no other plan of the round has
   * one of its workers.
   */
  public boolean mayGrantWorkers(QueuedPlan queued) {
    return Searches.isAwaited(queued.job, queued.plan)
        && isPartitionable(queued)
        && queued.plan.getWorkerIdsList().stream()
            .noneMatch(workerId -> ledger.hasVacatingJob(workerId, queued.job.rank));
  }

  /** Returns whether one step may check all of the plan. It only reads. */
  public boolean isOneUnit(QueuedPlan queued) {
    List<Integer> workerIds = queued.plan.getWorkerIdsList();
    return findUnitEnd(queued.job, workerIds, 0) == workerIds.size();
  }

  /** Records that a partition has checked the plan. {@code remaining} are the slots that wait. */
  public void finishGrantedPlan(QueuedPlan queued, int placedCount, List<WorkerRequest> remaining) {
    List<Integer> workerIds = queued.plan.getWorkerIdsList();
    recordPlacements(queued.job, workerIds, placedCount, remaining);
    finishUnit(queued, workerIds, placedCount, /* isLast= */ true);
  }

  /** Returns the end of the placements from {@code startIndex} that one step may check. */
  private int findUnitEnd(WaitingJob job, List<Integer> workerIds, int startIndex) {
    if (job.isGang) {
      return workerIds.size();
    }
    int indexLimit = Math.min(workerIds.size(), startIndex + QueuedPlan.PLACEMENTS_PER_UNIT);
    int index = startIndex;
    for (int checkWork = 0; index < indexLimit && checkWork < CHECK_WORK_PER_UNIT; index++) {
      checkWork +=
          Work.estimatePlacement(
                  job.request.spec(), proposed.getState().findWorker(workerIds.get(index)))
              + ledger.claims.estimateCheck(job, workerIds.get(index));
    }
    return index;
  }

  /** Returns how many tasks were placed. */
  private int offerWorkers(WaitingJob job, List<Integer> workerIds) {
    long lastTaskId = proposed.getState().getLastTaskId();
    List<WorkerRequest> remaining = client.fillSlots(job.name, job.request.revision(), workerIds);
    int placedCount = (int) (proposed.getState().getLastTaskId() - lastTaskId);
    recordPlacements(job, workerIds, placedCount, remaining);
    return placedCount;
  }

  private void recordPlacements(
      WaitingJob job, List<Integer> workerIds, int placedCount, List<WorkerRequest> remaining) {
    if (!remaining.isEmpty() && placedCount > 0) {
      job.recordPlacements(proposed.getSequence(), workerIds);
    }
    waitingJobs.updateRequests(job.name, remaining);
  }

  /**
   * Holds the worker for the search of a job that has vacated it and could preempt {@code rival}.
   */
  private void holdVacatedWorker(int workerId, WaitingJob rival) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    long rank =
        worker != null && worker.hasHold()
            ? Math.min(rival.rank, worker.worker().getHold().getRank())
            : rival.rank;
    String jobName = ledger.pollVacatingJob(workerId, rank);
    if (jobName == null || worker == null) {
      return;
    }
    // The job may not have been reconciled since its task ended.
    client.runGuarded(jobName, () -> resumeJob(jobName));
    WaitingJob job = waitingJobs.findJob(jobName, waiting -> waiting.request.hasVacatedWorker());
    if (job != null && job.getTaskCount() > 0 && job.awaitsSearch()) {
      ledger.holds.addHold(workerId, job, 0, 0);
    }
  }

  private void recordConflicts(WaitingJob job, List<Integer> workerIds, int placedCount) {
    offerDispatcher.pollChanges();
    // A gang's plan is refused as a whole, although most of its workers may still have room.
    Multiset<Integer> unplacedIds = HashMultiset.create(job.isGang ? workerIds : List.of());
    int oldCount = job.conflictingWorkerIds.size();
    for (int workerId : workerIds) {
      WorkerState worker = proposed.getState().findWorker(workerId);
      if ((placedCount == 0 && !job.isGang)
          || worker == null
          || job.countFits(worker) < Math.max(1, unplacedIds.count(workerId))
          || !job.acceptsWorker(proposed, worker)
          || ledger.hasPendingOffer(worker, job.rank)) {
        job.conflictingWorkerIds.add(workerId);
      }
    }
    if (job.isGang && job.conflictingWorkerIds.size() == oldCount) {
      job.conflictingWorkerIds.addAll(workerIds);
    }
  }

  private void finishPlan(WaitingJob job, Plan plan) {
    job.forgetPlacements(plan.getSequence() - WaitingJob.MAX_PLANNER_LAG);
    job.hasSearchError = !plan.getError().isEmpty();
    ledger.claimChecks.finishSearch(job);
    IntList conflictingIds =
        plan.hasShortage() ? new IntArrayList(job.conflictingWorkerIds) : IntList.of();
    NextSearch next = NextSearch.NOW;
    if (job.hasSearchError) {
      blockedPlans.recordReason(job, "the search for workers failed: " + plan.getError(), true);
      ledger.gangs.removeGang(job);
      next = NextSearch.createRetry(job, proposed.getNowNanos());
    } else if (plan.hasShortage()) {
      next = blockedPlans.blockJob(job, plan);
    } else if (job.conflictingWorkerIds.size() > MAX_CONFLICT_COUNT) {
      // The planners' snapshots need time to catch up.
      job.conflictingWorkerIds.clear();
      next = NextSearch.SHORTLY;
    }
    waitingJobs.updateIndexes(job);
    searches.finishSearch(job, next);
    if (plan.hasShortage() && job.deferral != null) {
      deferrals.addRecheck(job, plan, conflictingIds);
    }
  }

  /** Preempts as soon as the offers that deferred a preemption are decided, if it is needed. */
  @SuppressWarnings("ReferenceEquality")
  private boolean recheckShortage() {
    PreemptionDeferrals.Recheck recheck = deferrals.pollRecheck();
    if (recheck != null && recheck.job().search == recheck.search()) {
      WaitingJob job = recheck.job();
      long startCost = work.readOwnCost();
      job.conflictingWorkerIds.addAll(recheck.conflictingWorkerIds());
      client.runGuarded(
          job.name, () -> searches.finishSearch(job, blockedPlans.blockJob(job, recheck.plan())));
      work.chargeJob(job.name, work.readOwnCost() - startCost);
    }
    return recheck != null;
  }

  private boolean continuePreemption() {
    Preemptions.Target target = preemptions.pollUnfinishedTarget();
    if (target != null && waitingJobs.listJobs(target.job.name).contains(target.job)) {
      long startCost = work.readOwnCost();
      client.runGuarded(target.job.name, () -> preemptions.continuePreemption(target));
      work.chargeJob(target.job.name, work.readOwnCost() - startCost);
    }
    return target != null;
  }

  private boolean writeGangHold() {
    GangHolds.Step step = gangHolds.pollStep();
    if (step != null && step.gang().isBlocked()) {
      long startCost = work.readOwnCost();
      client.runGuarded(step.gang().name, step.action());
      work.chargeJob(step.gang().name, work.readOwnCost() - startCost);
    }
    return step != null;
  }

  private boolean wakeRefusedJob() {
    WaitingJob job = ledger.claimChecks.pollDueJob();
    if (job != null) {
      searches.requestSearch(job);
    }
    return job != null;
  }

  private void makeOffer(PendingOffers.QueuedOffer queued) {
    CapacityOfferDispatcher.Offer offer = offerDispatcher.findOffer(queued);
    if (offer == null) {
      return;
    }
    WorkerState worker = offer.worker();
    WaitingJob job = offer.job();
    holdVacatedWorker(worker.id(), job);
    boolean hasPlaced = offerWorker(job, worker, offer.taskCount());
    // A declined worker passes the job's rank, which its other request shares.
    for (WaitingJob other : waitingJobs.listJobs(job.name)) {
      if (!hasPlaced
          && !other.equals(offer.job())
          && other.countFits(worker) > 0
          && other.acceptsWorker(proposed, worker)) {
        job = other;
        hasPlaced = offerWorker(other, worker, 1);
      }
    }
    if (!hasPlaced) {
      offerDispatcher.declineOffer(offer);
    } else if (job.isUnsatisfiable && job.isBlocked() && job.getTaskCount() > 0) {
      job.isUnsatisfiable = false;
      searches.requestSearch(job);
    }
  }

  /** Returns whether any of {@code taskCount} tasks was placed. */
  private boolean offerWorker(WaitingJob job, WorkerState worker, int taskCount) {
    long lastTaskId = proposed.getState().getLastTaskId();
    List<Integer> offeredIds = Collections.nCopies(taskCount, worker.id());
    List<Integer> workerIds = offeredIds.subList(0, findUnitEnd(job, offeredIds, 0));
    client.runGuarded(job.name, () -> offerWorkers(job, workerIds));
    int placedCount = (int) (proposed.getState().getLastTaskId() - lastTaskId);
    ledger.offers.recordPlacements(worker, job.demand, Math.min(placedCount, workerIds.size()));
    return placedCount > 0;
  }

  private boolean checkNextHold() {
    WorkerState held = ledger.holds.pollUncheckedWorker();
    if (held == null) {
      return false;
    }
    for (Hold hold : HoldQueues.listHolds(held)) {
      if (waitingJobs.findJob(hold.getJobName()) == null) {
        // A new leader may not have reconciled the job yet.
        client.runGuarded(hold.getJobName(), () -> resumeJob(hold.getJobName()));
      }
    }
    ledger.checkHolds(held, waitingJobs);
    return true;
  }

  private void resumeJob(String jobName) {
    List<WorkerRequest> requests = client.fillSlots(jobName, 0, List.of());
    if (!requests.isEmpty()) {
      waitingJobs.updateRequests(jobName, requests);
    }
  }
}
