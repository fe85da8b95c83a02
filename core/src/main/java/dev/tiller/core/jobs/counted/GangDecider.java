package dev.tiller.core.jobs.counted;

import dev.tiller.core.decision.FailedAttempts;
import dev.tiller.core.jobs.JobDecision;
import dev.tiller.core.jobs.JobFacts;
import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.SlotDecisions;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.jobs.SlotTable;
import dev.tiller.core.jobs.rollout.AvailabilityBudget;
import dev.tiller.core.jobs.rollout.Rollouts;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;

/**
 * Decides for a gang. An attempt begins when all slots get a task in one transaction. Once one of
 * them has ended without completing, or must stop, all stop. journal/gangs.md has the reasons.
 */
public final class GangDecider {
  private static final long OUTDATED_FLAGS =
      SlotFlag.createMask(
          SlotFlag.OBSOLETE,
          SlotFlag.OUTDATED,
          SlotFlag.OUTDATED_UNAVAILABLE,
          SlotFlag.UPDATE_BLOCKED);
  private static final long MOVE_FLAGS =
      SlotFlag.createMask(SlotFlag.EVICTED, SlotFlag.DRAINING, SlotFlag.MISPLACED);
  private static final long NOT_READY_FLAGS =
      SlotFlag.createMask(SlotFlag.LIVE, SlotFlag.BACKING_OFF, SlotFlag.ABANDONED);

  private final JobFacts facts;
  private final JobGoal goal;
  private final SlotTable table;
  private final JobDecision.Builder decision;
  private final SlotDecisions slots;

  public GangDecider(JobFacts facts, JobDecision.Builder decision) {
    this.facts = facts;
    this.goal = facts.goal();
    this.table = facts.table();
    this.decision = decision;
    this.slots = new SlotDecisions(facts, decision, new AvailabilityBudget(goal, table));
  }

  /** Returns whether the gang's next attempt waits only for workers. */
  public static boolean mayStart(JobGoal goal, SlotTable table) {
    return table.isCurrent()
        && !table.hasAny(NOT_READY_FLAGS)
        && table.getCount(SlotFlag.COMPLETED) < goal.getSpec().getCount();
  }

  /** Each attempt begins with one count in all slots, so the highest is that of the gang. */
  public static int countFailedAttempts(JobGoal goal) {
    return goal.job().slots().toList().stream()
        .filter(slot -> slot.getLastEnd().getRevision() == goal.target().getRevision())
        .mapToInt(slot -> FailedAttempts.countFailures(goal.job(), slot))
        .max()
        .orElse(0);
  }

  public void decideJob() {
    if (facts.mayReplace()
        && new Rollouts(facts, decision, new CountedDecider(facts, decision)).advanceRollout()) {
      return;
    }
    slots.endShutdownDelays();
    if (!facts.mayStop()) {
      return;
    }
    boolean hasEnded = goal.active() && table.hasAny(SlotFlag.LIVE.mask) && hasAttemptEnded();
    slots.stopUnwantedTasks();
    if (hasEnded) {
      slots.forEachSlot(SlotFlag.RUNNING, this::stopTask);
    }
  }

  private boolean hasAttemptEnded() {
    int count = goal.getSpec().getCount();
    int runningIndex = table.findNext(SlotFlag.RUNNING, 0);
    return runningIndex >= 0
        && (table.getCount(SlotFlag.RUNNING) + table.getCount(SlotFlag.COMPLETED) != count
            || isResized(facts.getSlot(runningIndex))
            || table.hasAny(OUTDATED_FLAGS | MOVE_FLAGS | SlotFlag.RESTART_DUE.mask));
  }

  private boolean isResized(Slot slot) {
    return slot.getTask().getGangSize() != goal.getSpec().getCount();
  }

  private void stopTask(Slot slot) {
    int index = slot.getIndex();
    if (index >= goal.getSpec().getCount()) {
      slots.stopTask(slot, StopReason.SCALED_DOWN);
    } else if (isResized(slot) || slot.getTask().getRevision() != goal.target().getRevision()) {
      slots.stopTask(slot, StopReason.UPDATED);
    } else if (table.hasFlag(index, SlotFlag.RESTART_DUE)) {
      slots.stopTask(slot, StopReason.UNHEALTHY);
    } else if (table.hasFlag(index, SlotFlag.DRAINING)
        || table.hasFlag(index, SlotFlag.MISPLACED)) {
      slots.evictTask(slot);
    } else {
      slots.stopTask(slot, StopReason.PEER_STOPPED);
    }
  }
}
