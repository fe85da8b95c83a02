package dev.tiller.core.placement;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.EarlyPlan;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Plan;
import dev.tiller.core.placement.reservation.ReservationLedger;
import dev.tiller.core.placement.search.EarlyPlans;
import dev.tiller.core.placement.search.EvaluationDispatcher;
import dev.tiller.core.placement.search.MoveSearches;
import dev.tiller.core.placement.search.Moves;
import dev.tiller.core.placement.search.PlannerPool;
import dev.tiller.core.placement.search.Searches;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that wait for workers, and the capacity that is kept for them. The reconciler adds its
 * requests here, and the {@link Placer} serves them.
 */
public final class PlacementQueue implements PlacementRequests {
  final WorkQueue work;
  final BlockedJobs blockedJobs;
  final ReservationLedger ledger;
  final Searches searches;
  final WaitingJobs waitingJobs;
  final CapacityOfferDispatcher offerDispatcher;

  private final JobQueue jobQueue;
  private final EvaluationDispatcher dispatcher;
  private final WorkerClassifier classifier;
  private final FaultyWorkers faultyWorkers;
  private final EarlyPlans earlyPlans;
  final MoveSearches moveSearches;

  public PlacementQueue(
      ProposedState proposed,
      JobQueue jobQueue,
      WorkQueue work,
      PlannerPool pool,
      ControllerCounters counters) {
    this.jobQueue = jobQueue;
    this.work = work;
    dispatcher = new EvaluationDispatcher(proposed, pool, counters);
    classifier = new WorkerClassifier(proposed, pool);
    blockedJobs = new BlockedJobs(proposed, classifier);
    faultyWorkers = new FaultyWorkers(proposed);
    ledger = new ReservationLedger(proposed, work, blockedJobs, classifier, this::requestSearch);
    earlyPlans = new EarlyPlans(proposed);
    searches =
        new Searches(proposed, dispatcher, work, earlyPlans, ledger, faultyWorkers, counters);
    waitingJobs = new WaitingJobs(proposed, searches, blockedJobs, ledger);
    offerDispatcher =
        new CapacityOfferDispatcher(
            proposed, work, waitingJobs, blockedJobs, classifier, ledger, faultyWorkers);
    moveSearches = new MoveSearches(proposed, dispatcher, jobQueue::markDirty);
  }

  public FaultyWorkers getFaultyWorkers() {
    return faultyWorkers;
  }

  /**
   * Returns whether the job is a running system job, whose steps claim capacity on every worker.
   */
  public boolean isSystemJob(String jobName) {
    return waitingJobs.isSystemJob(jobName);
  }

  /** Returns the job if it is a system job that has neither a request nor a claim yet. */
  public @Nullable JobState findUnannouncedSystemJob(ClusterState state, String jobName) {
    JobState job = state.findVisibleJob(jobName);
    return job != null
            && job.getSpec().getType() == JobType.SYSTEM
            && waitingJobs.findJob(jobName) == null
        ? job
        : null;
  }

  public int getPlanningJobCount() {
    return dispatcher.size();
  }

  public int getBlockedJobCount() {
    return waitingJobs.getBlockedCount();
  }

  @Override
  public void announceRequest(String jobName, JobSpec spec, int vacancyCount) {
    waitingJobs.announceRequest(jobName, spec, vacancyCount);
  }

  /** Keeps room for a system job on the workers that have just joined, until its next request. */
  public void claimNewWorkers(String jobName) {
    WaitingJob job = waitingJobs.findJob(jobName);
    if (job != null && job.isSystemJob) {
      ledger.claims.addClaim(job);
    }
  }

  @Override
  public void setRequests(String jobName, List<WorkerRequest> requests) {
    for (WaitingJob job : waitingJobs.updateRequests(jobName, requests)) {
      if (job.isSystemJob) {
        ledger.claims.setClaim(job, 0);
      }
    }
  }

  @Override
  public void setSystemJob(String jobName, @Nullable JobSpec spec) {
    if (waitingJobs.setSystemJob(jobName, spec)) {
      waitingJobs.updateRequests(jobName, List.of());
    }
  }

  @Override
  public void requireWorker(int workerId) {}

  /** Returns whether tasks are exiting whose capacity is kept for the job. */
  public boolean isAwaitingVictims(String jobName) {
    return ledger.holds.getAwaitedTaskCount(jobName) > 0;
  }

  @Override
  public boolean admitTask(JobState job, NewTask task, long workLimit) {
    long rank = computeRank(job);
    if (!ledger.mayRefuseTask(task.worker(), rank)) {
      return true;
    }
    offerDispatcher.pollChanges();
    return ledger.admitTask(task, findWaitingJob(task), rank, workLimit);
  }

  @Nullable WaitingJob findWaitingJob(NewTask task) {
    return waitingJobs.findJob(task.jobName(), job -> job.getResources().equals(task.resources()));
  }

  /** Returns whether the job has requested workers, and is not yet offered freed capacity. */
  public boolean isPlanning(String jobName) {
    return waitingJobs.listJobs(jobName).stream()
        .anyMatch(job ->
            job.getTaskCount() > 0
                && !job.hasSearchError
                && (!job.isBlocked() || job.unconfirmedSequence != 0));
  }

  /** Other jobs wait for this one, so its searches use the leader's planner. Null is no job. */
  public void setUrgentJob(@Nullable String jobName) {
    searches.urgentJobName = jobName;
  }

  @Override
  public long assignWaitingSinceMicros(String jobName) {
    return waitingJobs.assignWaitingSinceMicros(jobName);
  }

  /** See {@link Ranks}. {@code job} must be visible. */
  public long computeRank(JobState job) {
    JobSpec spec = job.getSpec();
    return Ranks.createRank(
        spec.getPriority(),
        spec.getType() == JobType.SYSTEM,
        waitingJobs.findWaitingSinceMicros(job));
  }

  @Override
  public @Nullable Moves findMoves(JobState job, long key) {
    return moveSearches.findMoves(job, key);
  }

  @Override
  public void forgetMoves(String jobName) {
    moveSearches.forgetMoves(jobName);
  }

  @Override
  public void requestPlan(Evaluation.Builder evaluation, Consumer<Plan> onPlan) {
    moveSearches.requestPlan(evaluation, onPlan);
  }

  public void addEarlyPlan(int serverId, EarlyPlan plan) {
    dispatcher.recordEarlyPlan(serverId);
    earlyPlans.addPlan(plan);
  }

  public void addPlan(Plan plan) {
    dispatcher.acceptPlan(plan);
  }

  /** Lets the job be planned again, after decisions about it were discarded. */
  public void retryJob(String jobName) {
    requestSearch(jobName);
    jobQueue.markDirty(jobName);
  }

  private void requestSearch(String jobName) {
    waitingJobs.listJobs(jobName).forEach(searches::requestSearch);
  }

  public void abandonEvaluations(int serverId) {
    dispatcher.abandonEvaluations(serverId);
  }

  public void handleTimers() {
    dispatcher.expireEvaluations();
    earlyPlans.expirePlans();
    faultyWorkers.retryWorkers();
    classifier.pollTimedOutWorkers().stream().forEach(ledger.offers::addWorker);
  }

  /** Sends this step's work to the planners. Returns whether an answer is already there. */
  public boolean flush() {
    int outstandingCount = dispatcher.size();
    dispatcher.flush();
    return classifier.flush() || dispatcher.size() < outstandingCount;
  }
}
