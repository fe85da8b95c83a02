package dev.tiller.server.planning;

import dev.tiller.core.controller.commands.ExpectedEvaluations;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.EarlyPlan;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import dev.tiller.core.placement.search.EarlyPlans;
import dev.tiller.core.planner.Effort;
import dev.tiller.core.planner.Planner;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.context.ServerEnvironment.Stage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans a small job change on the follower that takes it, before it is forwarded, which saves the
 * round trip from the leader to a planner. It runs on the replica's thread, so a command never
 * waits for a planner's thread. See journal/early-plans.md.
 */
public final class EarlyPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyPlanner.class);

  /** Catching up with more entries may take milliseconds, so another thread does it. */
  private static final int MAX_LAG_ENTRY_COUNT = 256;

  private final NodeContext context;
  private final Supplier<ClusterState> stateSupplier;
  // Null while another thread has it.
  private @Nullable Planner idlePlanner;
  private long seenSequence = -1;
  private long seenNanos;

  public EarlyPlanner(NodeContext context, Supplier<ClusterState> stateSupplier) {
    this.context = context;
    this.stateSupplier = stateSupplier;
    resetPlanner();
  }

  private void resetPlanner() {
    idlePlanner = new Planner(context.random().split(), Effort.QUICK);
    seenSequence = -1;
  }

  /** Returns null unless a quick search places every task that {@code command} should start. */
  public @Nullable EarlyPlan createPlan(Command command) {
    Planner planner = idlePlanner;
    if (planner == null) {
      return null;
    }
    try {
      ClusterState state = stateSupplier.get();
      Evaluation.Builder evaluation = ExpectedEvaluations.predictEvaluation(state, command);
      return evaluation != null && catchUp(planner, state)
          ? searchWorkers(planner, state, evaluation)
          : null;
    } catch (RuntimeException exception) {
      LOG.error("cannot plan a command of kind={} early", command.getKindCase(), exception);
      resetPlanner();
      return null;
    }
  }

  /** Returns false if the planner has gone to another thread for that. */
  private boolean catchUp(Planner planner, ClusterState state) {
    boolean isRecent =
        seenSequence >= 0 && Math.abs(state.getSequence() - seenSequence) <= MAX_LAG_ENTRY_COUNT;
    seenSequence = state.getSequence();
    seenNanos = context.readNanos();
    if (!isRecent) {
      readInBackground(planner, state);
    }
    return isRecent;
  }

  private void readInBackground(Planner planner, ClusterState state) {
    idlePlanner = null;
    context.environment().getExecutor(Component.SEARCH).execute(() -> readState(planner, state));
  }

  private void readState(Planner planner, ClusterState state) {
    try {
      planner.synchronizeState(state);
      planner.releaseOldStates(state, context.readNanos());
      context.runOnReplica(() -> idlePlanner = planner);
    } catch (RuntimeException exception) {
      LOG.error("cannot read the workers at sequence={}", state.getSequence(), exception);
      context.runOnReplica(this::resetPlanner);
    }
  }

  private @Nullable EarlyPlan searchWorkers(
      Planner planner, ClusterState state, Evaluation.Builder evaluation) {
    long startNanos = context.readNanos();
    Plan plan = planner.createPlan(state, evaluation.build(), startNanos);
    if (plan == null || plan.hasShortage()) {
      return null;
    }
    context.counters().plans.increment();
    context.environment().recordLatency(Stage.PLAN, context.readNanos() - startNanos);
    return EarlyPlan.newBuilder()
        .setJobName(evaluation.getJobName())
        .setEvaluationHash(EarlyPlans.hashEvaluation(evaluation))
        .setPlan(plan)
        .build();
  }

  /** Keeps an idle planner from retaining an old state. */
  public void handleTimers() {
    Planner planner = idlePlanner;
    if (planner != null
        && seenSequence >= 0
        && context.readNanos() - seenNanos >= PlannerService.RELEASE_INTERVAL_NANOS) {
      ClusterState state = stateSupplier.get();
      if (catchUp(planner, state)) {
        readInBackground(planner, state);
      }
    }
  }
}
