package dev.tiller.core.controller;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Plan;
import dev.tiller.core.scheduler.Fit;
import dev.tiller.core.scheduler.Ranks;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds workers for the slots that reconciliation leaves without one. Planners do every search;
 * this thread checks their plans, and offers freed capacity to the jobs that fit nowhere.
 */
final class Placer {
  /** The reconciler, as the placer sees it. */
  interface Client {
    /**
     * Starts the job's waiting slots on those of {@code workerIds} that pass every check against
     * the tip. Returns the slots that still wait, or null if there is none.
     */
    @Nullable WorkerRequest fillSlots(String jobName, List<Integer> workerIds);

    void markDirty(String jobName);

    /** Runs {@code action}. If it throws, its writes are rolled back and the job is repaired. */
    void runGuarded(String jobName, Runnable action);
  }

  private static final int PLACEMENTS_PER_UNIT = 64;
  private static final int CHECK_WORK_PER_UNIT = Work.MILLISECOND;
  private static final int MAX_CONFLICT_COUNT = 1024;

  /** A plan whose first {@code appliedCount} placements have been offered to its job. */
  private record QueuedPlan(WaitingJob job, Plan plan, int appliedCount) {}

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

  private final Tip tip;
  private final Client client;
  private final ControllerCounters counters;
  private final EvaluationDispatcher dispatcher;
  private final SearchTimers timers;
  private final WorkerClassifier classifier;
  private final WaitingJobs waitingJobs;
  private final Holds holds;
  private final FaultyWorkers faultyWorkers;
  private final WakeUps wakeUps;
  private final Shortages shortages;
  private final MoveSearches moveSearches;
  private final ArrayDeque<QueuedPlan> smallPlans = new ArrayDeque<>();
  private final ArrayDeque<QueuedPlan> largePlans = new ArrayDeque<>();
  private final ArrayDeque<QueuedPlan> hugePlans = new ArrayDeque<>();
  private final ArrayDeque<QueuedPlan> backgroundPlans = new ArrayDeque<>();
  private final Rotation smallWork;
  private final Rotation bulkWork;

  Placer(Tip tip, Client client, PlannerPool pool, ControllerCounters counters) {
    this.tip = tip;
    this.client = client;
    this.counters = counters;
    dispatcher = new EvaluationDispatcher(tip, pool, counters);
    timers = new SearchTimers(tip);
    classifier = new WorkerClassifier(tip, pool);
    BlockedJobs blockedJobs = new BlockedJobs(tip, classifier);
    faultyWorkers = new FaultyWorkers(tip);
    holds = new Holds(tip, this::requestSearch);
    waitingJobs = new WaitingJobs(tip, dispatcher, timers, blockedJobs, holds);
    wakeUps = new WakeUps(tip, blockedJobs, classifier, holds, faultyWorkers);
    Preemptions preemptions = new Preemptions(tip, holds, client::markDirty);
    shortages = new Shortages(tip, blockedJobs, wakeUps, holds, preemptions, timers);
    moveSearches = new MoveSearches(tip, dispatcher, client::markDirty);
    smallWork =
        new Rotation(
            () -> wakeUps.applyNextMatch() || offerNextWorker(false),
            () -> applyNextPlan(smallPlans),
            () -> startNextSearch(false),
            this::checkNextHold);
    bulkWork =
        new Rotation(
            () -> offerNextWorker(true),
            () -> applyNextPlan(largePlans),
            () -> applyNextPlan(hugePlans),
            () -> applyNextPlan(backgroundPlans),
            () -> startNextSearch(true));
  }

  FaultyWorkers getFaultyWorkers() {
    return faultyWorkers;
  }

  int getPlanningJobCount() {
    return dispatcher.size();
  }

  int getBlockedJobCount() {
    return waitingJobs.getBlockedCount();
  }

  /** Replaces the job's previous request. */
  void requestWorkers(WorkerRequest request) {
    updateRequest(request.jobName(), request);
  }

  void cancelRequest(String jobName) {
    updateRequest(jobName, null);
  }

  /** Records that the job is a running system job, or with a null {@code spec} that it is not. */
  void setSystemJob(String jobName, @Nullable JobSpec spec) {
    if (waitingJobs.setSystemJob(jobName, spec)) {
      cancelRequest(jobName);
    }
  }

  private @Nullable WaitingJob updateRequest(String jobName, @Nullable WorkerRequest request) {
    WaitingJob job = waitingJobs.updateRequest(jobName, request);
    if (job != null && job.needsAnotherSearch && job.evaluationId == 0) {
      startSearch(job, job.isRecovered);
    }
    return job;
  }

  /** Returns whether the free capacity of {@code worker} is kept for a job that goes first. */
  boolean isReserved(WorkerState worker, JobState job) {
    JobSpec spec = job.getSpec();
    long rank =
        Ranks.createRank(
            spec.getPriority(),
            spec.getType() == JobType.SYSTEM,
            waitingJobs.findWaitingSinceMicros(job));
    return Fit.isHeldAgainst(worker, job.name(), rank) || wakeUps.isOwed(worker, rank);
  }

  /**
   * Returns the job's tasks that belong on another worker. If it returns null, the job is marked
   * dirty once the answer is known. An answer is kept while {@code key} stays the same.
   */
  @Nullable Moves findMoves(JobState job, long key) {
    return moveSearches.findMoves(job, key);
  }

  void forgetMoves(String jobName) {
    moveSearches.forgetMoves(jobName);
  }

  void addPlan(Plan plan) {
    dispatcher.acceptPlan(plan);
  }

  /** Lets the job be planned again, after decisions about it were discarded. */
  void retryJob(String jobName) {
    requestSearch(jobName);
    client.markDirty(jobName);
  }

  private void requestSearch(String jobName) {
    WaitingJob job = waitingJobs.findJob(jobName);
    if (job != null) {
      timers.requestSearch(job);
    }
  }

  void abandonEvaluations(int serverId) {
    dispatcher.abandonEvaluations(serverId);
  }

  void handleTimers() {
    dispatcher.expireEvaluations();
    faultyWorkers.retryWorkers();
  }

  /** Does one unit of small work or of bulk work. Returns false if there was none. */
  boolean runUnit(boolean bulk) {
    wakeUps.pollChanges();
    return (bulk ? bulkWork : smallWork).runUnit();
  }

  /** Sends this step's work to the planners. Returns whether an answer is already there. */
  boolean flush() {
    int outstandingCount = dispatcher.size();
    dispatcher.flush();
    return classifier.flush() || dispatcher.size() < outstandingCount;
  }

  private boolean startNextSearch(boolean isPeriodic) {
    WaitingJob job = timers.pollDueJob(isPeriodic);
    if (job != null) {
      startSearch(job, isPeriodic);
    }
    return job != null;
  }

  private void startSearch(WaitingJob job, boolean background) {
    timers.cancelTimer(job);
    job.needsAnotherSearch = false;
    job.isRecovered = false;
    Evaluation.Builder evaluation =
        job.createEvaluation(tip, faultyWorkers.getSuspectIds())
            .setBackground(background || job.isHuge())
            .setAwaitedTaskCount(holds.getAwaitedTaskCount(job.name))
            .setReservationCount(holds.countAllowedReservations(job));
    boolean hasConflicts = !job.conflictingWorkerIds.isEmpty();
    counters.repeatedEvaluations.add(hasConflicts ? 1 : 0);
    job.evaluationId =
        dispatcher.dispatchEvaluation(
            evaluation,
            /* prefersLocal= */ hasConflicts && !job.isBulk(),
            plan -> choosePlanQueue(job, plan, background).add(new QueuedPlan(job, plan, 0)));
  }

  private Queue<QueuedPlan> choosePlanQueue(WaitingJob job, Plan plan, boolean background) {
    if (job.isBulk() && plan.getWorkerIdsCount() > PLACEMENTS_PER_UNIT) {
      return job.isHuge() ? hugePlans : largePlans;
    }
    return background && plan.getWorkerIdsCount() == 0 ? backgroundPlans : smallPlans;
  }

  private boolean applyNextPlan(ArrayDeque<QueuedPlan> plans) {
    QueuedPlan queued = plans.poll();
    if (queued == null) {
      return false;
    }
    WaitingJob job = queued.job();
    Plan plan = queued.plan();
    int endIndex = findUnitEnd(job, plan.getWorkerIdsList(), queued.appliedCount());
    if (job.evaluationId != plan.getEvaluationId()) {
      return true;
    }
    boolean isLast = endIndex == plan.getWorkerIdsCount();
    client.runGuarded(
        job.name,
        () -> {
          List<Integer> workerIds =
              plan.getWorkerIdsList().subList(queued.appliedCount(), endIndex);
          int placedCount = offerWorkers(job, workerIds);
          if (job.evaluationId != plan.getEvaluationId()) {
            return;
          }
          if (placedCount < workerIds.size() && !job.isSystemJob) {
            counters.placementConflicts.add(workerIds.size() - placedCount);
            recordConflicts(job, workerIds, placedCount);
          }
          if (isLast) {
            finishPlan(job, plan);
          }
        });
    if (!isLast) {
      plans.add(new QueuedPlan(job, plan, endIndex));
    } else if (job.evaluationId == plan.getEvaluationId()) {
      // The decision was rolled back.
      job.evaluationId = 0;
      shortages.retrySoon(job);
    }
    return true;
  }

  /** Returns the end of the placements from {@code startIndex} that one step may check. */
  private int findUnitEnd(WaitingJob job, List<Integer> workerIds, int startIndex) {
    int indexLimit = Math.min(workerIds.size(), startIndex + PLACEMENTS_PER_UNIT);
    int index = startIndex;
    for (int work = 0; index < indexLimit && work < CHECK_WORK_PER_UNIT; index++) {
      work +=
          Work.estimatePlacement(
              job.request.spec(), tip.getState().findWorker(workerIds.get(index)));
    }
    return index;
  }

  /** Returns how many tasks were placed. */
  private int offerWorkers(WaitingJob job, List<Integer> workerIds) {
    long lastTaskId = tip.getState().getLastTaskId();
    WorkerRequest remaining = client.fillSlots(job.name, workerIds);
    int placedCount = (int) (tip.getState().getLastTaskId() - lastTaskId);
    if (remaining != null && placedCount > 0) {
      job.recordPlacements(tip.getSequence(), workerIds);
    }
    updateRequest(job.name, remaining);
    return placedCount;
  }

  private void recordConflicts(WaitingJob job, List<Integer> workerIds, int placedCount) {
    for (int workerId : workerIds) {
      WorkerState worker = tip.getState().findWorker(workerId);
      if (placedCount == 0
          || worker == null
          || job.countFits(worker) == 0
          || !job.acceptsWorker(tip, worker)
          || wakeUps.isOwed(worker, job.rank)) {
        job.conflictingWorkerIds.add(workerId);
      }
    }
  }

  private void finishPlan(WaitingJob job, Plan plan) {
    job.forgetPlacements(plan.getSequence() - WaitingJob.MAX_PLANNER_LAG);
    if (!plan.getError().isEmpty()) {
      shortages.recordReason(job, "the search for workers failed: " + plan.getError(), true);
      shortages.retrySoon(job);
    } else if (plan.hasShortage()) {
      shortages.blockJob(job, plan);
    } else if (job.conflictingWorkerIds.size() > MAX_CONFLICT_COUNT) {
      // The planners' snapshots need time to catch up.
      job.conflictingWorkerIds.clear();
      timers.setTimer(job, Shortages.MIN_RETRY_NANOS, /* isPeriodic= */ false);
    } else {
      job.needsAnotherSearch = true;
    }
    job.evaluationId = 0;
    waitingJobs.updateBlockedCount(job);
    if (job.needsAnotherSearch) {
      startSearch(job, false);
    }
  }

  private boolean offerNextWorker(boolean bulk) {
    if (!wakeUps.hasQueuedWorkers(bulk)) {
      return false;
    }
    WakeUps.Offer offer = wakeUps.findOffer(bulk);
    if (offer != null) {
      WaitingJob job = offer.job();
      long lastTaskId = tip.getState().getLastTaskId();
      List<Integer> offeredIds = Collections.nCopies(offer.taskCount(), offer.worker().id());
      List<Integer> workerIds = offeredIds.subList(0, findUnitEnd(job, offeredIds, 0));
      client.runGuarded(job.name, () -> offerWorkers(job, workerIds));
      if (tip.getState().getLastTaskId() == lastTaskId) {
        wakeUps.declineOffer(offer);
      } else if (job.isUnsatisfiable && job.position != null && job.getTaskCount() > 0) {
        job.isUnsatisfiable = false;
        timers.requestSearch(job);
      }
    }
    return true;
  }

  private boolean checkNextHold() {
    WorkerState held = holds.pollUncheckedWorker();
    if (held == null) {
      return false;
    }
    String jobName = held.worker().getHold().getJobName();
    if (waitingJobs.findJob(jobName) == null) {
      // A new leader may not have reconciled the job yet.
      client.runGuarded(jobName, () -> resumeJob(jobName));
    }
    // The job gets its offer first, after which the worker is checked again.
    if (!wakeUps.isQueued(held.id())) {
      holds.checkHold(held, waitingJobs.findJob(jobName));
    }
    return true;
  }

  private void resumeJob(String jobName) {
    WorkerRequest request = client.fillSlots(jobName, List.of());
    if (request != null) {
      updateRequest(jobName, request);
    }
  }
}
