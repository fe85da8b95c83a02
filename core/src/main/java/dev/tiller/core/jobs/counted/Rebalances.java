package dev.tiller.core.jobs.counted;

import dev.tiller.core.jobs.JobAction;
import dev.tiller.core.jobs.JobDecision;
import dev.tiller.core.jobs.JobEdit;
import dev.tiller.core.jobs.JobFacts;
import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.JobTimers.Timer;
import dev.tiller.core.jobs.SlotDecisions;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.jobs.SlotTable;
import dev.tiller.core.jobs.rollout.AvailabilityBudget;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;

/** Decides the next moves of a service's rebalance, and its end. */
final class Rebalances {
  /** Ends a rebalance whose moved tasks keep missing their destinations. */
  private static final int MAX_FINAL_SEARCH_COUNT = 3;

  private final JobFacts facts;
  private final JobGoal goal;
  private final SlotTable table;
  private final JobDecision.Builder decision;
  private final MoveDestinations destinations;

  private Rebalances(JobFacts facts, JobDecision.Builder decision, MoveDestinations destinations) {
    this.facts = facts;
    this.goal = facts.goal();
    this.table = facts.table();
    this.decision = decision;
    this.destinations = destinations;
  }

  static void advanceRebalance(
      JobFacts facts,
      JobDecision.Builder decision,
      SlotDecisions slots,
      AvailabilityBudget budget) {
    if (facts.destinations() != null) {
      new Rebalances(facts, decision, facts.destinations()).advanceRebalance(slots, budget);
    } else if (!facts.goal().isRebalancing()) {
      decision.stopTimer(Timer.REBALANCE);
    }
  }

  private void advanceRebalance(SlotDecisions slots, AvailabilityBudget budget) {
    // The extra slots may hold the capacity that the next move, or a slot in the budget, needs.
    boolean isMoving =
        table.streamIndexes(SlotFlag.MOVING).anyMatch(index -> table.hasFlag(index, SlotFlag.LIVE));
    if (decision.isOverdue(Timer.REBALANCE, table.getExtraCount() > 0 && !isMoving)) {
      endRebalance();
    } else if (table.hasAny(SlotFlag.UNBALANCED.mask)) {
      if (budget.allowsMove()) {
        moveTasks(slots, budget);
      }
    } else if (!table.hasAny(
        SlotFlag.UNBALANCED_UNREACHABLE.mask | SlotFlag.UNREPORTED.mask | SlotFlag.MOVING.mask)) {
      verifyMoves();
    }
  }

  /** Stops only as many tasks as their destinations can take now. */
  private void moveTasks(SlotDecisions slots, AvailabilityBudget budget) {
    int movingCount = table.getCount(SlotFlag.MOVING);
    int limit =
        Math.max(goal.getSpec().getMaxUnavailable(), goal.getSpec().getUpdate().getMaxSurge());
    int placeableCount =
        destinations.countPlaceableMoves(
            facts.state(), goal, Math.min(limit, JobEdit.MAX_SLOT_COUNT));
    int maxActionCount = decision.getSlotActionCount() + placeableCount - movingCount;
    slots.forEachSlot(
        SlotFlag.UNBALANCED,
        budget.getIndexLimit(SlotFlag.UNBALANCED),
        () ->
            budget.allowsMove()
                && (placeableCount == JobEdit.MAX_SLOT_COUNT
                    || decision.getSlotActionCount() < maxActionCount),
        slots::evictTask);
    if (placeableCount > 0 || movingCount > 0) {
      return;
    }
    // A changing extra slot may hold a destination's room, which a new search would take as lost.
    boolean hasChangingExtraSlot = hasChangingExtraSlot();
    boolean polls = hasChangingExtraSlot || destinations.hasRemainingMoves(facts.state(), goal);
    decision.wakeAfter(polls ? MoveDestinations.POLL_INTERVAL_MILLIS : 0);
    if (hasChangingExtraSlot || destinations.hasDisconnectedWorker(facts.state())) {
      return;
    }
    int extraIndex =
        table
            .streamIndexes(SlotFlag.EXTRA_AVAILABLE)
            .filter(
                index -> destinations.containsWorker(facts.getSlot(index).getTask().getWorkerId()))
            .findFirst()
            .orElse(-1);
    if (extraIndex < 0) {
      decision.addAction(new JobAction.DiscardMoves());
    } else if (table.getCount(SlotFlag.UNAVAILABLE) == 0 && decision.getSlotActionCount() == 0) {
      // It starts again on another worker, such as one that an earlier move has left.
      slots.stopTask(facts.getSlot(extraIndex), StopReason.SCALED_DOWN);
      budget.recordStop();
    }
  }

  private boolean hasChangingExtraSlot() {
    for (int index = table.findNext(SlotFlag.LIVE, goal.getSpec().getCount());
        index >= 0;
        index = table.findNext(SlotFlag.LIVE, index + 1)) {
      if (Slots.isStopping(facts.getSlot(index).getTask())
          || table.hasFlag(index, SlotFlag.SURPLUS_EXTRA)) {
        return true;
      }
    }
    return false;
  }

  /** If a moved task has missed its destination, the rebalance searches again instead of ending. */
  private void verifyMoves() {
    int searchCount = decision.getTimers().getFinalSearchCount();
    if (searchCount >= MAX_FINAL_SEARCH_COUNT
        || !destinations.hasRemainingMoves(facts.state(), goal)) {
      endRebalance();
    } else if (destinations.hasDisconnectedWorker(facts.state())) {
      decision.wakeAfter(MoveDestinations.POLL_INTERVAL_MILLIS);
    } else if (table.getExtraCount() > 0
        || table.findNext(SlotFlag.LIVE, goal.getSpec().getCount()) < 0) {
      // Otherwise the search waits for former extra slots, which may hold a destination's room.
      decision.setTimers(decision.getTimers().withFinalSearchCount(searchCount + 1));
      decision.addAction(new JobAction.DiscardMoves());
      decision.wakeAfter(0);
    }
  }

  private void endRebalance() {
    decision.setTimers(decision.getTimers().withFinalSearchCount(0));
    decision.stopTimer(Timer.REBALANCE);
    decision.addAction(new JobAction.EndRebalance());
    decision.wakeAfter(0);
  }
}
