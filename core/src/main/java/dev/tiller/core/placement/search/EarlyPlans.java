package dev.tiller.core.placement.search;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.EarlyPlan;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import dev.tiller.core.state.Digests;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The plans that arrived with job changes. One stands for a planner's answer only if the job then
 * has the very evaluation that it answers, and is checked like any other. See
 * journal/early-plans.md.
 */
public final class EarlyPlans {
  /** An older plan is likely to name capacity that is taken. */
  private static final long MAX_AGE_NANOS = 100_000_000;

  private record Received(EarlyPlan plan, long nanos) {}

  private final ProposedState proposed;
  private final SequencedMap<String, Received> plansByJob = new LinkedHashMap<>();

  public EarlyPlans(ProposedState proposed) {
    this.proposed = proposed;
  }

  /** Leaves out what only the leader knows, and affects no plan that places all its tasks. */
  public static long hashEvaluation(Evaluation.Builder evaluation) {
    return Digests.hashRecord(
        0,
        evaluation
            .clone()
            .clearId()
            .clearRank()
            .clearTokenName()
            .clearReservationCount()
            .clearRequestIndex()
            .build());
  }

  public void addPlan(EarlyPlan plan) {
    plansByJob.putLast(plan.getJobName(), new Received(plan, proposed.getNowNanos()));
  }

  /** Removes the job's plan, and returns it if it answers {@code evaluation}. */
  @Nullable Plan takePlan(Evaluation.Builder evaluation) {
    Received received = plansByJob.remove(evaluation.getJobName());
    EarlyPlan early = received == null ? null : received.plan();
    return early != null
            && early.getPlan().getWorkerIdsCount() == evaluation.getTaskCount()
            && early.getEvaluationHash() == hashEvaluation(evaluation)
        ? early.getPlan()
        : null;
  }

  public void expirePlans() {
    while (!plansByJob.isEmpty()
        && proposed.getNowNanos() - plansByJob.firstEntry().getValue().nanos() >= MAX_AGE_NANOS) {
      plansByJob.pollFirstEntry();
    }
  }
}
