package dev.tiller.core.placement.search;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import dev.tiller.core.planner.Effort;
import dev.tiller.core.planner.Planner;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Plans on the caller's thread and on its proposed state, for a controller on a private copy of the
 * state.
 */
public class InlinePlanners implements PlannerPool {
  private final ProposedState proposed;
  private final Planner planner;
  private Consumer<Plan> planReceiver = _ -> {};

  public InlinePlanners(ProposedState proposed, RandomGenerator random) {
    this.proposed = proposed;
    this.planner = new Planner(random, Effort.UNLIMITED);
  }

  public void setPlanReceiver(Consumer<Plan> receiver) {
    planReceiver = receiver;
  }

  @Override
  public List<Integer> getCaughtUpServerIds() {
    return List.of(0);
  }

  @Override
  public void sendEvaluations(int serverId, List<Evaluation> evaluations) {
    for (Evaluation sent : evaluations) {
      // The proposed state already has them, although its sequence is that of the last sealed
      // entry.
      Evaluation evaluation = sent.toBuilder().clearRecentPlacements().build();
      planReceiver.accept(
          Objects.requireNonNull(
              planner.createPlan(proposed.getState(), evaluation, proposed.getNowNanos())));
    }
  }

  @Override
  public <T> void runLocally(Supplier<T> task, Consumer<T> onDone) {
    onDone.accept(task.get());
  }
}
