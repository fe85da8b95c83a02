package dev.tiller.core.placement.reservation;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The workers on which a rollout has ended a task whose larger successor did not fit. If a job of
 * lower priority took that capacity before the successor's search, it would only be preempted.
 */
public final class VacatedWorkers {
  private final ProposedState proposed;
  private final Int2ObjectMap<String> jobNamesByWorker = new Int2ObjectOpenHashMap<>();

  public VacatedWorkers(ProposedState proposed) {
    this.proposed = proposed;
  }

  public void recordVacatedSlot(int workerId, AssignedSlot vacated) {
    if (vacated.slot().getTask().getStopReason() != StopReason.UPDATED) {
      return;
    }
    JobState job = proposed.getState().findVisibleJob(vacated.jobName());
    if (job != null
        && !Fit.coversDemand(
            WorkerUsage.ofSlot(vacated.slot()),
            Fit.getDemand(job.getSpec().getTask().getResources()))) {
      jobNamesByWorker.put(workerId, vacated.jobName());
    }
  }

  /**
   * Returns the job that has last vacated {@code workerId}, if it has more than {@code priority}.
   */
  public @Nullable String pollJobAbove(int workerId, int priority) {
    return hasJobAbove(workerId, priority) ? jobNamesByWorker.remove(workerId) : null;
  }

  public boolean hasJobAbove(int workerId, int priority) {
    String jobName = jobNamesByWorker.get(workerId);
    JobState job = jobName == null ? null : proposed.getState().findVisibleJob(jobName);
    return job != null && job.getSpec().getPriority() > priority;
  }
}
