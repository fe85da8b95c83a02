package dev.tiller.core.placement.reservation;

import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.model.Plan;
import dev.tiller.core.placement.WaitingJob;

/** A plan that awaits its check. Its first {@code appliedCount} placements have had theirs. */
public final class QueuedPlan implements PlacementStep {
  /** The most placements that one step checks. */
  public static final int PLACEMENTS_PER_UNIT = 64;

  private enum Kind {
    SMALL,
    LARGE,
    HUGE,
    BACKGROUND
  }

  public final WaitingJob job;
  public final Plan plan;
  public int appliedCount;

  /** How often a partitioned round has put it back into the fair queue. */
  public int returnCount;

  private final Kind kind;
  private final int priority;

  /** A plan with a {@code priority} replaces the tasks of a worker, at the cluster's expense. */
  public QueuedPlan(WaitingJob job, Plan plan, boolean background, int priority) {
    this.priority = priority;
    this.job = job;
    this.plan = plan;
    if (job.isBulk() && plan.getWorkerIdsCount() > PLACEMENTS_PER_UNIT) {
      kind = job.isHuge() ? Kind.HUGE : Kind.LARGE;
    } else {
      kind = background && plan.getWorkerIdsCount() == 0 ? Kind.BACKGROUND : Kind.SMALL;
    }
  }

  @Override
  public Enum<?> getKind() {
    return kind;
  }

  @Override
  public int getPriority() {
    return priority;
  }

  @Override
  public boolean isCausedByFlow() {
    return priority == WorkQueue.NO_PRIORITY;
  }

  @Override
  public boolean isBulk() {
    return kind != Kind.SMALL;
  }
}
