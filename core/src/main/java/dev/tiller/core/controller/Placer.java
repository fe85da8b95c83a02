package dev.tiller.core.controller;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Slot;
import dev.tiller.core.scheduler.Fit;
import dev.tiller.core.scheduler.Planner;
import dev.tiller.core.state.IntTrie;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Finds workers for the slots that reconciliation leaves without one. */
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

  private static final long SWEEP_INTERVAL_NANOS = 100_000_000;

  private final Tip tip;
  private final Client client;
  private final ControllerCounters counters;
  private final EvaluationDispatcher dispatcher;
  private final Planner planner;
  private final Preemptions preemptions;
  private final BlockedJobs blockedJobs;
  private final ArrayDeque<Plan> plans = new ArrayDeque<>();
  private final Set<String> timedOutNames = new HashSet<>();
  private final IntList improvedWorkerIds = new IntArrayList();
  private IntTrie<WorkerState> seenWorkers = IntTrie.empty();
  private long lastSweepNanos;
  // In hundredths of a job.
  private int sweepCredit;

  Placer(
      Tip tip,
      Client client,
      PlannerPool pool,
      RandomGenerator random,
      ControllerCounters counters) {
    this.tip = tip;
    this.client = client;
    this.counters = counters;
    this.dispatcher = new EvaluationDispatcher(tip, pool);
    this.planner = new Planner(random);
    this.preemptions = new Preemptions(tip);
    this.blockedJobs = new BlockedJobs(tip);
    preemptions.recordPriority(0);
  }

  Preemptions getPreemptions() {
    return preemptions;
  }

  int getPlanningJobCount() {
    return dispatcher.size();
  }

  int getBlockedJobCount() {
    return blockedJobs.size();
  }

  /** Replaces the job's previous request. */
  void requestWorkers(WorkerRequest request) {
    String jobName = request.jobName();
    boolean timedOut = !timedOutNames.isEmpty() && timedOutNames.remove(jobName);
    if (!dispatcher.isOutstanding(jobName) && !blockedJobs.isBlocked(jobName, request.spec())) {
      blockedJobs.removeJob(jobName);
      if (timedOut
          || request.spec().getType() == JobType.SYSTEM
          || !dispatcher.dispatchEvaluation(createEvaluation(request))) {
        planOnTip(request);
      }
    }
  }

  void cancelRequest(String jobName) {
    timedOutNames.remove(jobName);
    blockedJobs.removeJob(jobName);
  }

  /** Records that the job is a running system job, or with a null {@code spec} that it is not. */
  void setSystemJob(String jobName, @Nullable JobSpec spec) {}

  /** Returns whether the free capacity of {@code worker} is kept for a job that goes first. */
  boolean isReserved(WorkerState worker, JobState job) {
    return preemptions.isHeldAgainst(worker.id(), job.getSpec().getPriority());
  }

  /**
   * Returns the job's tasks that belong on another worker. If it returns null, the job is marked
   * dirty once the answer is known. An answer is kept while {@code key} stays the same.
   */
  @Nullable Moves findMoves(JobState job, long key) {
    return Moves.NONE;
  }

  void forgetMoves(String jobName) {}

  void addPlan(Plan plan) {
    plans.add(plan);
  }

  /** Lets the job be planned again, after decisions about it were discarded. */
  void retryJob(String jobName) {
    blockedJobs.removeJob(jobName);
    client.markDirty(jobName);
  }

  void abandonEvaluations(int serverId) {
    dispatcher.abandonEvaluations(serverId, client::markDirty);
  }

  void handleTimers() {
    String deferredName = preemptions.pollDeferredJob();
    if (deferredName != null) {
      retryJob(deferredName);
    }
    if (plans.isEmpty()) {
      dispatcher.expireEvaluations(jobName -> {
        counters.evaluationTimeouts.increment();
        timedOutNames.add(jobName);
        client.markDirty(jobName);
      });
    }
    if (lastSweepNanos == 0 || tip.getNowNanos() - lastSweepNanos >= SWEEP_INTERVAL_NANOS) {
      lastSweepNanos = tip.getNowNanos();
      sweepCredit = Math.min(sweepCredit + blockedJobs.size(), 100);
      if (sweepCredit == 100) {
        sweepCredit = 0;
        String jobName = blockedJobs.pollOldestJob();
        if (jobName != null) {
          client.markDirty(jobName);
        }
      }
    }
  }

  /** Does one unit of small work or of bulk work. Returns false if there was none. */
  boolean runUnit(boolean bulk) {
    if (bulk) {
      return false;
    }
    if (!wakeBlockedJobs()) {
      return true;
    }
    Plan plan = plans.poll();
    if (plan != null) {
      acceptPlan(plan);
    }
    return plan != null;
  }

  /** Sends the evaluations of this step. */
  void flush() {
    dispatcher.flush();
  }

  private boolean wakeBlockedJobs() {
    pollImprovedWorkers();
    List<String> releasedNames = new ArrayList<>();
    improvedWorkerIds.addAll(preemptions.releaseHolds(releasedNames::add));
    if (blockedJobs.size() > 0
        && !improvedWorkerIds.isEmpty()
        && !blockedJobs.wakeJobs(improvedWorkerIds, (jobName, _) -> planAgain(jobName))) {
      return false;
    }
    improvedWorkerIds.clear();
    releasedNames.forEach(this::retryJob);
    return true;
  }

  @SuppressWarnings("ReferenceEquality")
  private void pollImprovedWorkers() {
    IntTrie<WorkerState> workers = tip.getState().getWorkers();
    IntTrie<WorkerState> oldWorkers = seenWorkers;
    seenWorkers = workers;
    workers.forEachChangedKey(
        oldWorkers,
        workerId -> {
          WorkerState worker = workers.get(workerId);
          WorkerState old = oldWorkers.get(workerId);
          if (worker != null
              && (old == null || worker.worker() != old.worker() || hasFreed(old, worker))) {
            improvedWorkerIds.add(workerId);
          }
        });
  }

  private static boolean hasFreed(WorkerState old, WorkerState worker) {
    WorkerUsage freed = old.usage().minus(worker.usage());
    return freed.cpuMillis() > 0 || freed.memoryMib() > 0 || freed.portCount() > 0;
  }

  private void planAgain(String jobName) {
    client.runGuarded(jobName, () -> planRemainder(client.fillSlots(jobName, List.of())));
  }

  private void acceptPlan(Plan plan) {
    EvaluationDispatcher.Outstanding outstanding =
        dispatcher.completeEvaluation(plan.getEvaluationId());
    if (outstanding != null) {
      String jobName = outstanding.jobName();
      client.runGuarded(
          jobName, () -> planRemainder(client.fillSlots(jobName, plan.getWorkerIdsList())));
    }
  }

  private void planRemainder(@Nullable WorkerRequest request) {
    if (request != null) {
      planOnTip(request);
    }
  }

  private Evaluation.Builder createEvaluation(WorkerRequest request) {
    JobSpec spec = request.spec();
    Evaluation.Builder evaluation =
        Evaluation.newBuilder()
            .setJobName(request.jobName())
            .setResources(spec.getTask().getResources())
            .setPlacement(spec.getPlacement())
            .setTaskCount(Math.min(request.taskCount(), 500))
            .addAllAvoidedWorkerIds(request.avoidedWorkerIds());
    if (!spec.getPlacement().getSpread().isEmpty()
        || Fit.requiresDistinctHosts(spec.getPlacement())) {
      for (Slot slot : getJob(request.jobName()).slots().toList()) {
        if (slot.hasTask()) {
          evaluation.addOccupiedWorkerIds(slot.getTask().getWorkerId());
        }
      }
    }
    return evaluation;
  }

  private JobState getJob(String jobName) {
    return Objects.requireNonNull(tip.getState().findJob(jobName), jobName);
  }

  private void planOnTip(WorkerRequest request) {
    if (request.spec().getType() == JobType.SYSTEM) {
      blockJob(
          request,
          "%d eligible workers lack the CPU, memory or ports for the task"
              .formatted(request.taskCount()));
      return;
    }
    planner.synchronizeState(tip.getState());
    counters.plansOnTip.increment();
    Plan plan =
        planner.createPlan(
            createEvaluation(request)
                .addAllAvoidedWorkerIds(preemptions.getHeldWorkerIds())
                .build());
    long lastTaskId = tip.getState().getLastTaskId();
    WorkerRequest remaining =
        plan.getWorkerIdsCount() == 0
            ? request
            : client.fillSlots(request.jobName(), plan.getWorkerIdsList());
    if (remaining == null) {
      return;
    }
    if (!plan.getBlockedReason().isEmpty()) {
      blockJob(remaining, plan.getBlockedReason());
    } else if (lastTaskId == tip.getState().getLastTaskId()) {
      blockJob(remaining, "the free capacity is held for a job of higher priority");
    } else {
      client.markDirty(request.jobName());
    }
  }

  private void blockJob(WorkerRequest request, String reason) {
    String jobName = request.jobName();
    blockedJobs.addJob(jobName, request.spec());
    // Capacity that is freed later must be compared with the state that blocked this job.
    pollImprovedWorkers();
    preemptions.preemptTasks(request);
    String newReason =
        preemptions.hasExitingVictims(jobName) ? "waiting for preempted tasks to exit" : reason;
    JobState job = getJob(jobName);
    if (!job.job().getBlockedReason().equals(newReason)) {
      tip.commitTransaction(
          JobWrite.newBuilder()
              .setName(jobName)
              .setJob(job.job().toBuilder().setBlockedReason(newReason)));
    }
  }
}
