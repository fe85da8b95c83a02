package dev.tiller.core.jobs;

import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.counted.MoveDestinations;
import dev.tiller.core.model.Slot;
import dev.tiller.core.placement.search.Moves;
import dev.tiller.core.state.ClusterState;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a decision about one job reads, other than its {@link JobTimers}. A decision
 * changes none of it.
 *
 * @param table current for {@code goal} and {@code state}
 * @param mayStart false if the job is inactive, or the cluster's starts are frozen
 * @param mayStop false while {@code table} may miss a change of a worker. A start checks its worker
 *     in the state, but a stop and a rollout's status rely on the flags.
 * @param updateMoves the tasks that an update must not replace in place; null until they are known
 * @param destinations null unless the moves of the job's rebalance are known
 * @param workMeter receives the {@link Work} of the decision
 */
public record JobFacts(
    JobGoal goal,
    SlotTable table,
    ClusterState state,
    long nowNanos,
    long wallMillis,
    boolean mayStart,
    boolean mayStop,
    @Nullable Moves updateMoves,
    @Nullable MoveDestinations destinations,
    LongConsumer workMeter) {

  /** Returns whether tasks may be stopped for others, and the rollout may advance. */
  public boolean mayReplace() {
    return mayStart && mayStop;
  }

  public Slot getSlot(int index) {
    return Objects.requireNonNull(goal.job().slots().get(index));
  }
}
