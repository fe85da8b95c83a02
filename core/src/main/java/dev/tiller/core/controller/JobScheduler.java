package dev.tiller.core.controller;

import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.state.EntryApplier;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Takes each dirty job through reconciliation, and hands its empty slots to the placer. */
final class JobScheduler implements Placer.Client {
  private static final int JOBS_PER_STEP = 128;
  private static final int RECOVERED_JOBS_PER_STEP = 64;

  private final Tip tip;
  private final JobQueue queue;
  private final Placer placer;
  private final FinishedJobs finishedJobs;
  private final WorkerWatcher workerWatcher;
  private final Reconciler reconciler;
  // Jobs that a new leader has not looked at yet, and that seem to need nothing.
  private final ArrayDeque<String> recoveredNames = new ArrayDeque<>();

  JobScheduler(
      Tip tip,
      JobQueue queue,
      PlannerPool pool,
      RandomGenerator random,
      ControllerCounters counters) {
    this.tip = tip;
    this.queue = queue;
    this.placer = new Placer(tip, this, pool, random, counters);
    this.finishedJobs = new FinishedJobs(tip, queue);
    this.workerWatcher = new WorkerWatcher(tip, queue);
    this.reconciler =
        new Reconciler(tip, queue, placer.getPreemptions(), finishedJobs, workerWatcher);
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
    placer.getPreemptions().recordPriority(0);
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
    return queue.size() + placer.getPlanningJobCount();
  }

  int getBlockedJobCount() {
    return placer.getBlockedJobCount();
  }

  boolean isAnyWorkerDraining() {
    return workerWatcher.isAnyWorkerDraining();
  }

  void addPlan(Plan plan) {
    placer.addPlan(plan);
  }

  /** Lets the job be planned again, after decisions about it were discarded. */
  void retryJob(String jobName) {
    placer.retryJob(jobName);
  }

  void abandonEvaluations(int serverId) {
    placer.abandonEvaluations(serverId);
  }

  void handleTimers() {
    queue.fireTimers();
    placer.handleTimers();
    if (recoveredNames.isEmpty() && queue.size() == 0) {
      finishedJobs.collectJobs();
    }
  }

  /** Does a bounded amount of work, and returns whether more is ready. */
  boolean scheduleJobs() {
    workerWatcher.pollChanges();
    int budget = JOBS_PER_STEP;
    boolean morePlacing = true;
    for (; budget > 0 && morePlacing && !tip.isEntryFull(); budget--) {
      morePlacing = placer.runUnit(false) || placer.runUnit(true);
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
    placer.flush();
    return morePlacing || queue.size() > 0 || !recoveredNames.isEmpty();
  }

  private void evaluateJob(String jobName) {
    runGuarded(
        jobName,
        () -> {
          WorkerRequest request = fillSlots(jobName, List.of());
          if (request == null) {
            placer.cancelRequest(jobName);
          } else {
            placer.requestWorkers(request);
          }
        });
  }

  @Override
  public @Nullable WorkerRequest fillSlots(String jobName, List<Integer> workerIds) {
    Demand demand = reconciler.reconcileJob(jobName, workerIds);
    return demand == null
        ? null
        : new WorkerRequest(
            jobName,
            demand.spec(),
            demand.evaluation().getTaskCount(),
            demand.evaluation().getAvoidedWorkerIdsList(),
            demand.mayUseWorker());
  }

  @Override
  public void markDirty(String jobName) {
    queue.markDirty(jobName);
  }

  /** A job whose records make the scheduler throw is repaired or set aside; others go on. */
  @Override
  public void runGuarded(String jobName, Runnable action) {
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
