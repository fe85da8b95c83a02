package dev.tiller.core.placement.search;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks planners which of a job's tasks belong on other workers, and keeps their answers. */
public final class MoveSearches {
  /** {@code moves} is null until the plan of {@code evaluationId} has arrived. */
  private record Search(long key, long evaluationId, @Nullable Moves moves) {}

  private final ProposedState proposed;
  private final EvaluationDispatcher dispatcher;
  private final Consumer<String> onAnswered;
  private final Map<String, Search> searchesByJob = new HashMap<>();

  public MoveSearches(
      ProposedState proposed, EvaluationDispatcher dispatcher, Consumer<String> onAnswered) {
    this.proposed = proposed;
    this.dispatcher = dispatcher;
    this.onAnswered = onAnswered;
  }

  public boolean hasSearch(String jobName, long key) {
    Search search = searchesByJob.get(jobName);
    return search != null && search.key() == key;
  }

  /** Changes nothing if the job {@link #hasSearch}. */
  public @Nullable Moves findMoves(JobState job, long key) {
    if (!hasSearch(job.name(), key)) {
      startSearch(job.name(), key, createEvaluation(proposed, job));
    }
    return Objects.requireNonNull(searchesByJob.get(job.name())).moves();
  }

  public void forgetMoves(String jobName) {
    Search search = searchesByJob.isEmpty() ? null : searchesByJob.remove(jobName);
    if (search != null) {
      dispatcher.cancelEvaluation(search.evaluationId());
    }
  }

  /** Unlike the moves of a job, this plan is not kept. */
  public void requestPlan(Evaluation.Builder evaluation, Consumer<Plan> onPlan) {
    String jobName = evaluation.getJobName();
    dispatcher.dispatchEvaluation(
        evaluation, /* prefersLocal= */ true, onPlan.andThen(_ -> onAnswered.accept(jobName)));
  }

  /** Returns null if the job has no moves, which needs no planner. */
  public static Evaluation.@Nullable Builder createEvaluation(
      ProposedState proposed, JobState job) {
    JobSpec spec = job.getSpec();
    if (spec.getType() == JobType.SYSTEM || Volumes.hasSlotVolume(spec)) {
      return null;
    }
    long rank = Ranks.createRank(spec.getPriority(), false, Ranks.NOT_WAITING);
    Evaluation.Builder evaluation =
        WaitingJob.createEvaluation(proposed, job.name(), spec, rank)
            .setKind(Evaluation.Kind.MOVES);
    return evaluation.hasOccupancy()
            && areAllApart(proposed, evaluation.getOccupancy().getLastingWorkerIdsList(), spec)
        ? null
        : evaluation;
  }

  /** Replaces the job's search. {@code evaluation} is the result of {@link #createEvaluation}. */
  public void startSearch(String jobName, long key, Evaluation.@Nullable Builder evaluation) {
    forgetMoves(jobName);
    if (evaluation == null) {
      searchesByJob.put(jobName, new Search(key, 0, Moves.NONE));
      return;
    }
    long evaluationId =
        dispatcher.dispatchEvaluation(
            evaluation,
            /* prefersLocal= */ true,
            plan -> {
              searchesByJob.put(
                  jobName,
                  new Search(
                      key, 0, new Moves(plan.getMisplacedTaskIdsList(), plan.getWorkerIdsList())));
              onAnswered.accept(jobName);
            });
    searchesByJob.put(jobName, new Search(key, evaluationId, null));
  }

  /** Returns whether no two tasks share a value of the spread attribute, or else a worker. */
  private static boolean areAllApart(
      ProposedState proposed, List<Integer> workerIds, JobSpec spec) {
    String spread = spec.getPlacement().getSpread();
    Set<@Nullable Object> groups = new HashSet<>();
    for (int workerId : workerIds) {
      WorkerState worker = spread.isEmpty() ? null : proposed.getState().findWorker(workerId);
      if (!groups.add(worker == null ? workerId : Fit.getAttribute(worker.info(), spread))) {
        return false;
      }
    }
    return true;
  }
}
