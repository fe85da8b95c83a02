package dev.tiller.core.jobs;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import org.jspecify.annotations.Nullable;

/** What differs between the types of job. The defaults are those of a job with a count. */
public sealed interface JobStrategy {
  /** When a task leaves a worker. */
  enum Departure {
    NOW,
    /** At once if it is unavailable, or else when the availability budget allows. */
    WITHIN_BUDGET,
    AT_DEADLINE
  }

  static JobStrategy forType(JobType type) {
    return switch (type) {
      case SERVICE, UNRECOGNIZED -> Service.INSTANCE;
      case BATCH -> Batch.INSTANCE;
      case SYSTEM -> PerWorker.INSTANCE;
    };
  }

  Departure getDrainDeparture(ClusterState state, WorkerState worker);

  /** Says why a task does not leave a draining worker; null if the budget is the reason. */
  @Nullable String describeDrainRule();

  /** Returns whether the spec asks for the slot {@code index}. */
  default boolean isRegular(ClusterState state, JobSpec spec, int index, @Nullable Slot slot) {
    return index < spec.getCount();
  }

  /** Returns whether a slot's index is the id of its worker. */
  default boolean hasSlotPerWorker() {
    return false;
  }

  /** Returns whether an exit with 0 completes a slot. Otherwise it is a failure. */
  default boolean runsToCompletion() {
    return false;
  }

  /** Returns whether a healthy task may move to another worker, within the budget. */
  default boolean movesTasks() {
    return false;
  }

  /** Returns whether the rollout ignores that {@code slot} is unavailable. */
  default boolean isExempt(JobState job, @Nullable Slot slot) {
    return false;
  }

  default StopReason getSurplusReason() {
    return StopReason.SCALED_DOWN;
  }

  /** Keeps {@code count} tasks running. */
  enum Service implements JobStrategy {
    INSTANCE;

    @Override
    public Departure getDrainDeparture(ClusterState state, WorkerState worker) {
      return Departure.WITHIN_BUDGET;
    }

    @Override
    public @Nullable String describeDrainRule() {
      return null;
    }

    @Override
    public boolean movesTasks() {
      return true;
    }
  }

  /** Runs each of {@code count} slots until a task of it completes. */
  enum Batch implements JobStrategy {
    INSTANCE;

    @Override
    public Departure getDrainDeparture(ClusterState state, WorkerState worker) {
      return Departure.AT_DEADLINE;
    }

    @Override
    public String describeDrainRule() {
      return "a batch task may run until the deadline";
    }

    @Override
    public boolean runsToCompletion() {
      return true;
    }
  }

  /** Keeps one task on every eligible worker. */
  enum PerWorker implements JobStrategy {
    INSTANCE;

    @Override
    public Departure getDrainDeparture(ClusterState state, WorkerState worker) {
      boolean hasOtherTask =
          worker.hasTask((jobName, _) -> {
            JobState job = state.findVisibleJob(jobName);
            return job == null || job.getSpec().getType() != JobType.SYSTEM;
          });
      return hasOtherTask ? Departure.AT_DEADLINE : Departure.NOW;
    }

    @Override
    public String describeDrainRule() {
      return "a system task stops after the others";
    }

    @Override
    public boolean isRegular(ClusterState state, JobSpec spec, int index, @Nullable Slot slot) {
      WorkerState worker = state.findWorker(index);
      return worker != null
          && ((slot != null && slot.hasTask() && slot.getTask().getWorkerId() == index)
              || (slot == null ? Fit.isPlaceable(worker) : Fit.takesBoundTasks(worker)))
          && Fit.matchesPlacement(worker, JobSpecs.getEffectivePlacement(spec));
    }

    @Override
    public boolean hasSlotPerWorker() {
      return true;
    }

    /** A large fleet always has some unavailable slots, which must not stop every rollout. */
    @Override
    public boolean isExempt(JobState job, @Nullable Slot slot) {
      return slot == null || slot.getInterruptedVersion() < job.record().getRollout().getVersion();
    }

    @Override
    public StopReason getSurplusReason() {
      return StopReason.WORKER_INELIGIBLE;
    }
  }
}
