package dev.tiller.core.jobs;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.controller.queue.Steps;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.repair.JobRepair;
import dev.tiller.core.placement.Placer;
import dev.tiller.core.placement.WorkerRequest;
import dev.tiller.core.planner.WorkLimit;
import dev.tiller.core.state.JobState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reconciler. A job whose step throws or exceeds its {@link WorkLimit} is repaired or set
 * aside; others go on.
 */
public final class GuardedReconciler implements Placer.Client {
  private final ProposedState proposed;
  private final JobQueue queue;
  private final Steps steps;
  private final Reconciler reconciler;

  public GuardedReconciler(
      ProposedState proposed, JobQueue queue, Steps steps, Reconciler reconciler) {
    this.proposed = proposed;
    this.queue = queue;
    this.steps = steps;
    this.reconciler = reconciler;
  }

  /** Takes one step. Returns false if {@code jobName} is null. */
  public boolean reconcileJob(@Nullable String jobName) {
    if (jobName == null) {
      return false;
    }
    steps.beginStep(jobName);
    queue.unwatchJobs(jobName);
    runGuarded(jobName, () -> reconciler.reconcileJob(jobName));
    steps.endStep(StepKind.RECONCILIATION);
    return true;
  }

  /** Call it within the decision that has made {@code job} dirty. */
  public void announceSystemJob(JobState job) {
    reconciler.announceSystemJob(job);
  }

  @Override
  public List<WorkerRequest> fillSlots(String jobName, long revision, List<Integer> workerIds) {
    return reconciler.fillSlots(jobName, revision, workerIds);
  }

  @Override
  public void runGuarded(String jobName, Runnable action) {
    steps.setSubject(jobName);
    String failure = steps.tryDecision(() -> WorkLimit.runWithinLimit(proposed::addWork, action));
    if (failure == null) {
      return;
    }
    reconciler.forgetJob(jobName);
    JobState job = proposed.getState().findJob(jobName);
    if (job == null || !job.record().getQuarantineReason().isEmpty()) {
      return;
    }
    if (!JobRepair.repairJob(proposed, job)) {
      JobRepair.quarantineJob(proposed, job, failure);
    }
    queue.markDirty(jobName);
  }
}
