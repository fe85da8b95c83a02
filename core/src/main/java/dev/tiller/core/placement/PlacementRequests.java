package dev.tiller.core.placement;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Plan;
import dev.tiller.core.placement.reservation.ReservationLedger;
import dev.tiller.core.placement.search.Moves;
import dev.tiller.core.state.JobState;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a job's step requests of the {@link PlacementQueue}, which all partitions share. */
public interface PlacementRequests {
  /**
   * Call it before a task gets capacity or a port of the worker that its slot does not hold. In a
   * partition it throws unless the worker is granted to the current step.
   */
  void requireWorker(int workerId);

  /**
   * Gives the job its rank, and claims capacity for it, while the reconciler has yet to visit all
   * its vacancies. {@code vacancyCount} are those that it has found so far.
   */
  void announceRequest(String jobName, JobSpec spec, int vacancyCount);

  /**
   * Replaces the job's previous requests and its announcement. The first gives its blocked reason.
   */
  void setRequests(String jobName, List<WorkerRequest> requests);

  /** Records that the job is a running system job, or with a null {@code spec} that it is not. */
  void setSystemJob(String jobName, @Nullable JobSpec spec);

  /** See {@link ReservationLedger#admitTask}. */
  boolean admitTask(JobState job, NewTask task, long workLimit);

  /** Returns since when the job has waited for workers, which is from now on if it has not. */
  long assignWaitingSinceMicros(String jobName);

  /**
   * Returns the job's tasks that belong on another worker. If it returns null, the job is marked
   * dirty once the answer is known. An answer is kept while {@code key} stays the same.
   */
  @Nullable Moves findMoves(JobState job, long key);

  void forgetMoves(String jobName);

  /** Asks a planner, and marks the job dirty after {@code onPlan}. In a partition it throws. */
  void requestPlan(Evaluation.Builder evaluation, Consumer<Plan> onPlan);
}
