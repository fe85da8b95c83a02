package dev.tiller.core.reconcile;

import java.util.stream.IntStream;

/**
 * Moves a task when only its destination has room, with two extra slots. The first starts on the
 * destination, and the task stops. The second starts on the vacated worker, and the first stops,
 * which frees the destination. A new leader abandons a relay, and begins again.
 */
final class RebalanceRelay {
  static final int EXTRA_SLOT_COUNT = 2;

  /** With one of these, a slot needs the extra slots or the room for something else. */
  private static final long CONFLICTING_FLAGS =
      SlotFlag.createMask(
          SlotFlag.DRAINING,
          SlotFlag.MISPLACED,
          SlotFlag.OUTDATED,
          SlotFlag.UNREACHABLE,
          SlotFlag.BACKING_OFF,
          SlotFlag.ABANDONED);

  private final SlotTable table;
  private boolean isActive;

  RebalanceRelay(SlotTable table) {
    this.table = table;
  }

  static boolean isAllowed(JobGoal goal) {
    return Math.min(goal.getSpec().getUpdate().getMaxSurge(), goal.getSpec().getCount())
        >= EXTRA_SLOT_COUNT;
  }

  /** Returns whether one of the slots that a relay uses has a task. */
  static boolean hasExtraTask(JobGoal goal) {
    return isAllowed(goal)
        && IntStream.range(0, EXTRA_SLOT_COUNT)
            .mapToObj(offset -> goal.job().slots().get(goal.getSpec().getCount() + offset))
            .anyMatch(slot -> slot != null && slot.getTask().getExtra());
  }

  boolean isActive() {
    return isActive;
  }

  /** Returns whether the task has been told to stop, and its slot must stay empty for now. */
  boolean hasStoppedTask() {
    return isActive && table.getCount(SlotFlag.MOVING) > 0;
  }

  void end() {
    isActive = false;
  }

  /** Begins or abandons the relay, and returns whether it has done so. */
  boolean updateState(JobGoal goal, boolean hasDestinations) {
    int count = goal.getSpec().getCount();
    int movingCount = table.getCount(SlotFlag.MOVING);
    boolean wasActive = isActive;
    boolean isPossible =
        hasDestinations
            && isAllowed(goal)
            && !table.hasAny(CONFLICTING_FLAGS)
            && table.getCount(SlotFlag.UNAVAILABLE) == movingCount
            && table.getCount(movingCount == 0 ? SlotFlag.UNBALANCED : SlotFlag.EXTRA_AVAILABLE)
                > 0;
    isActive =
        isPossible
            && (wasActive
                || (movingCount == 0
                    && table.findNext(SlotFlag.LIVE, count) < 0
                    && !goal.job().job().getBlockedReason().isEmpty()));
    return isActive != wasActive;
  }
}
