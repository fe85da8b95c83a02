package dev.tiller.core.controller;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.scheduler.Planner;
import dev.tiller.core.state.EntryApplier;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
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

/**
 * Takes each dirty job through reconciliation and planning. A remote planner gets the first
 * attempt. Whatever it leaves is planned here, on the tip, so that no job starves and a job is
 * blocked only if it fits nowhere.
 */
final class JobScheduler {
  private static final int JOBS_PER_STEP = 128;
  private static final int RECOVERED_JOBS_PER_STEP = 64;

  /** A task that fits nowhere is tried on every worker, which takes as long as this many jobs. */
  private static final int BLOCKED_JOB_COST = 16;

  private static final long SWEEP_INTERVAL_NANOS = 100_000_000;

  private final Tip tip;
  private final JobQueue queue;
  private final ControllerCounters counters;
  private final EvaluationDispatcher dispatcher;
  private final Planner planner;
  private final Preemptions preemptions;
  private final BlockedJobs blockedJobs;
  private final FinishedJobs finishedJobs;
  private final WorkerWatcher workerWatcher;
  private final Reconciler reconciler;
  private final ArrayDeque<Plan> plans = new ArrayDeque<>();
  // Jobs that a new leader has not looked at yet, and that seem to need nothing.
  private final ArrayDeque<String> recoveredNames = new ArrayDeque<>();
  private final Set<String> timedOutNames = new HashSet<>();
  private final IntList improvedWorkerIds = new IntArrayList();
  // The jobs that the current step may still take.
  private int budget;
  private long lastSweepNanos;
  // In hundredths of a job.
  private int sweepCredit;

  JobScheduler(
      Tip tip,
      JobQueue queue,
      PlannerPool pool,
      RandomGenerator random,
      ControllerCounters counters) {
    this.tip = tip;
    this.queue = queue;
    this.counters = counters;
    this.dispatcher = new EvaluationDispatcher(tip, pool);
    this.planner = new Planner(random);
    this.preemptions = new Preemptions(tip);
    this.blockedJobs = new BlockedJobs(tip);
    this.finishedJobs = new FinishedJobs(tip, queue);
    this.workerWatcher = new WorkerWatcher(tip, queue);
    this.reconciler = new Reconciler(tip, queue, preemptions, finishedJobs, workerWatcher);
  }

  /** Queues every job. The derived summary decides only which go first. */
  void recoverQueue() {
    for (JobState job : tip.getState().getJobs()) {
      if (isSummaryConverged(job)) {
        recoveredNames.add(job.name());
      } else {
        queue.markDirty(job.name());
      }
    }
  }

  /** Lets a scheduler that does not {@link #recoverQueue} find victims among the other jobs. */
  void enableVictimSearch() {
    preemptions.recordPriority(0);
  }

  private static boolean isSummaryConverged(JobState job) {
    JobSummary summary = job.storedSummary();
    return job.isVisible()
        && (job.job().getFinishedAtMs() != 0
            || (summary != null
                && !job.job().getStopped()
                && job.job().getRollout().getStatus() == Rollout.Status.SUCCEEDED
                && summary.runningCount() == job.getSpec().getCount()
                && job.slots().size() == summary.runningCount()));
  }

  int getQueuedJobCount() {
    return queue.size() + dispatcher.size();
  }

  int getBlockedJobCount() {
    return blockedJobs.size();
  }

  boolean isAnyWorkerDraining() {
    return workerWatcher.isAnyWorkerDraining();
  }

  void addPlan(Plan plan) {
    plans.add(plan);
  }

  /** Lets the job be planned again, after decisions about it were discarded. */
  void retryJob(String jobName) {
    blockedJobs.removeJob(jobName);
    queue.markDirty(jobName);
  }

  void abandonEvaluations(int serverId) {
    dispatcher.abandonEvaluations(serverId, queue::markDirty);
  }

  void handleTimers() {
    queue.fireTimers();
    String deferredName = preemptions.pollDeferredJob();
    if (deferredName != null) {
      retryJob(deferredName);
    }
    if (plans.isEmpty()) {
      dispatcher.expireEvaluations(jobName -> {
        counters.evaluationTimeouts.increment();
        timedOutNames.add(jobName);
        queue.markDirty(jobName);
      });
    }
    if (recoveredNames.isEmpty() && queue.size() == 0) {
      finishedJobs.collectJobs();
    }
    if (lastSweepNanos == 0 || tip.getNowNanos() - lastSweepNanos >= SWEEP_INTERVAL_NANOS) {
      lastSweepNanos = tip.getNowNanos();
      sweepBlockedJobs();
    }
  }

  /** Checks each blocked job again every 10 s, but at most 10 a second. This retries preemption. */
  private void sweepBlockedJobs() {
    sweepCredit = Math.min(sweepCredit + blockedJobs.size(), 100);
    if (sweepCredit == 100) {
      sweepCredit = 0;
      String jobName = blockedJobs.pollOldestJob();
      if (jobName != null) {
        queue.markDirty(jobName);
      }
    }
  }

  /** Does a bounded amount of work, and returns whether more is ready. */
  boolean scheduleJobs() {
    boolean wakeUpsDone = wakeBlockedJobs();
    budget = wakeUpsDone ? JOBS_PER_STEP : 0;
    for (; budget > 0 && !plans.isEmpty() && !tip.isEntryFull(); budget--) {
      acceptPlan(plans.remove());
    }
    // A job that is marked dirty again waits for the next step, behind new commands.
    budget = Math.min(budget, queue.size());
    for (; budget > 0 && queue.size() > 0 && !tip.isEntryFull(); budget--) {
      evaluateJob(Objects.requireNonNull(queue.pollJob()));
    }
    budget = queue.size() == 0 ? RECOVERED_JOBS_PER_STEP : 0;
    for (;
        budget > 0 && queue.size() == 0 && !recoveredNames.isEmpty() && !tip.isEntryFull();
        budget--) {
      evaluateJob(recoveredNames.remove());
    }
    dispatcher.flush();
    return !wakeUpsDone || !plans.isEmpty() || queue.size() > 0 || !recoveredNames.isEmpty();
  }

  /** Returns false if some remain. Until then nothing else may take the freed capacity. */
  private boolean wakeBlockedJobs() {
    improvedWorkerIds.addAll(workerWatcher.pollChanges());
    List<String> releasedNames = new ArrayList<>();
    improvedWorkerIds.addAll(preemptions.releaseHolds(releasedNames::add));
    if (blockedJobs.size() > 0
        && !improvedWorkerIds.isEmpty()
        && !blockedJobs.wakeJobs(improvedWorkerIds, this::placeWokenJob)) {
      return false;
    }
    improvedWorkerIds.clear();
    releasedNames.forEach(this::retryJob);
    return true;
  }

  private void placeWokenJob(String jobName, BlockedJobs.Request request) {
    runGuarded(
        jobName,
        () -> {
          Demand demand = reconciler.reconcileJob(jobName, List.of());
          if (demand == null) {
            return;
          }
          if (demand.spec().getType() != JobType.SYSTEM
              && BlockedJobs.Request.of(jobName, demand.spec()).equals(request)) {
            planOnImprovedWorkers(jobName, demand);
          } else {
            planOnTip(jobName, demand);
          }
        });
  }

  /** The job fitted nowhere before, so a search of all workers would find no other capacity. */
  private void planOnImprovedWorkers(String jobName, Demand demand) {
    Evaluation evaluation = prepareEvaluation(demand);
    Plan plan = planner.createPlanAmong(evaluation, improvedWorkerIds);
    Demand remaining = applyPlan(jobName, demand, plan);
    if (remaining == null) {
      return;
    }
    int placedCount = remaining.placedCount();
    if (placedCount > 0
        && placedCount == plan.getWorkerIdsCount()
        && placedCount < evaluation.getTaskCount()) {
      awaitCapacity(jobName, demand.spec());
    } else {
      planOnTip(jobName, remaining);
    }
  }

  /** Returns what remains of {@code demand}, for which {@code plan} was made on the tip. */
  private @Nullable Demand applyPlan(String jobName, Demand demand, Plan plan) {
    return plan.getWorkerIdsCount() == 0
        ? demand
        : reconciler.reconcileJob(jobName, plan.getWorkerIdsList());
  }

  private Evaluation prepareEvaluation(Demand demand) {
    planner.synchronizeState(tip.getState());
    counters.plansOnTip.increment();
    return demand.evaluation().addAllAvoidedWorkerIds(preemptions.getHeldWorkerIds()).build();
  }

  private void awaitCapacity(String jobName, JobSpec spec) {
    blockedJobs.addJob(jobName, spec);
    // Capacity that is freed later must be compared with the state that blocked this job.
    improvedWorkerIds.addAll(workerWatcher.pollChanges());
  }

  private void evaluateJob(String jobName) {
    runGuarded(
        jobName,
        () -> {
          boolean timedOut = !timedOutNames.isEmpty() && timedOutNames.remove(jobName);
          Demand demand = reconciler.reconcileJob(jobName, List.of());
          if (demand == null) {
            blockedJobs.removeJob(jobName);
          } else if (!dispatcher.isOutstanding(jobName)
              && !blockedJobs.isBlocked(jobName, demand.spec())) {
            blockedJobs.removeJob(jobName);
            if (timedOut
                || demand.spec().getType() == JobType.SYSTEM
                || !dispatcher.dispatchEvaluation(demand.evaluation())) {
              planOnTip(jobName, demand);
            }
          }
        });
  }

  private void acceptPlan(Plan plan) {
    EvaluationDispatcher.Outstanding outstanding =
        dispatcher.completeEvaluation(plan.getEvaluationId());
    if (outstanding == null) {
      return;
    }
    String jobName = outstanding.jobName();
    runGuarded(
        jobName,
        () -> {
          Demand demand = reconciler.reconcileJob(jobName, plan.getWorkerIdsList());
          if (demand != null) {
            counters.placementConflicts.add(plan.getWorkerIdsCount() - demand.placedCount());
            planOnTip(jobName, demand);
          }
        });
  }

  private void planOnTip(String jobName, Demand demand) {
    if (demand.spec().getType() == JobType.SYSTEM) {
      blockJob(
          jobName,
          demand,
          "%d eligible workers lack the CPU, memory or ports for the task"
              .formatted(demand.evaluation().getTaskCount()));
      return;
    }
    Plan plan = planner.createPlan(prepareEvaluation(demand));
    Demand remaining = applyPlan(jobName, demand, plan);
    if (remaining == null) {
      return;
    }
    if (!plan.getBlockedReason().isEmpty()) {
      blockJob(jobName, remaining, plan.getBlockedReason());
    } else if (remaining.placedCount() == 0) {
      blockJob(jobName, remaining, "the free capacity is held for a job of higher priority");
      // The planner's choice can also fail on a stale derived record, which is rebuilt soon.
      if (preemptions.getHeldWorkerIds().isEmpty()) {
        retryAfterRebuild(jobName);
      }
    } else {
      queue.markDirty(jobName);
    }
  }

  private void retryAfterRebuild(String jobName) {
    blockedJobs.removeJob(jobName);
    queue.markDirtyAfter(jobName, 1);
  }

  private void blockJob(String jobName, Demand demand, String reason) {
    budget -= BLOCKED_JOB_COST;
    awaitCapacity(jobName, demand.spec());
    preemptions.preemptTasks(jobName, demand);
    JobEdit edit =
        new JobEdit(tip, Objects.requireNonNull(tip.getState().findJob(jobName)), preemptions);
    edit.setBlockedReason(
        preemptions.hasExitingVictims(jobName) ? "waiting for preempted tasks to exit" : reason);
    edit.commitWrite();
  }

  /** A job whose records make the scheduler throw is repaired or set aside; others go on. */
  private void runGuarded(String jobName, Runnable action) {
    Tip.Savepoint savepoint = tip.createSavepoint();
    try {
      action.run();
      tip.checkDecisionSize(savepoint);
    } catch (RuntimeException exception) {
      tip.rollBack(savepoint);
      JobState job = tip.getState().findJob(jobName);
      if (job != null && JobRepair.repairJob(tip, job)) {
        queue.markDirty(jobName);
      } else if (job != null) {
        JobRepair.quarantineJob(tip, job, EntryApplier.describeFailure(exception));
      }
    }
  }
}
