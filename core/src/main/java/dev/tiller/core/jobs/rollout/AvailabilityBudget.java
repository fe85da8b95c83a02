package dev.tiller.core.jobs.rollout;

import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.SlotClassifier;
import dev.tiller.core.jobs.SlotDownloads;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.jobs.SlotTable;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.placement.FaultyWorkers;
import dev.tiller.core.state.collections.IntTrie;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from one count of unavailable slots how many available tasks may stop, and how many extra
 * slots a job needs. Rollouts, drains, moves and scale-downs all draw on it.
 */
public final class AvailabilityBudget {
  private final JobGoal goal;
  private final JobSpec spec;
  private final SlotTable table;
  // Available extra slots that stand in for silent ones, and the remaining available ones.
  private final int substituteCount;
  private final int spareCount;
  private final int surgeCount;
  private int stoppedCount;
  private int updatedCount;

  /** {@code table} must be current. */
  public AvailabilityBudget(JobGoal goal, SlotTable table) {
    this.goal = goal;
    this.spec = goal.getSpec();
    this.table = table;
    int availableExtraCount = table.getCount(SlotFlag.EXTRA_AVAILABLE);
    this.substituteCount = Math.min(availableExtraCount, table.getCount(SlotFlag.SILENT));
    this.spareCount = availableExtraCount - substituteCount;
    this.surgeCount = countSurgeSlots();
  }

  /**
   * Makes {@code table} current, with the extra slots that the job needs now. Returns false if the
   * classifier's work reached {@code workLimit} first.
   */
  public static boolean refreshTable(
      JobGoal goal, SlotTable table, SlotClassifier classifier, long workLimit) {
    if (!table.refreshSlots(classifier, workLimit)) {
      return false;
    }
    int extraCount = new AvailabilityBudget(goal, table).countExtraSlots();
    if (extraCount == table.getExtraCount()) {
      return true;
    }
    table.setExtraCount(extraCount);
    return table.refreshSlots(classifier, workLimit);
  }

  private int countExtraSlots() {
    int extraCount = surgeCount + table.getCount(SlotFlag.SILENT);
    for (int index = table.findNext(SlotFlag.EXTRA_SILENT, 0);
        index >= 0 && index < spec.getCount() + extraCount;
        index = table.findNext(SlotFlag.EXTRA_SILENT, index + 1)) {
      extraCount++;
    }
    return surgeCount == 0 ? extraCount : limitToMaxSurge(extraCount);
  }

  /**
   * A scale-down can leave extra tasks above the extra slots. While they are kept, they count
   * towards {@code max_surge}, and empty extra slots wait.
   */
  private int limitToMaxSurge(int extraCount) {
    int endIndex = spec.getCount() + extraCount;
    if (table.findNext(SlotFlag.SURPLUS_EXTRA, endIndex) < 0) {
      return extraCount;
    }
    long keptCount =
        table.streamIndexes(SlotFlag.SURPLUS_EXTRA).filter(index -> index >= endIndex).count();
    long excessCount = keptCount + surgeCount - spec.getUpdate().getMaxSurge();
    int firstEmptyIndex =
        IntStream.range(spec.getCount(), endIndex)
            .filter(this::isEmpty)
            .findFirst()
            .orElse(endIndex);
    int index = endIndex;
    while (excessCount > 0 && index > Math.max(firstEmptyIndex, endIndex - surgeCount)) {
      excessCount -= isEmpty(--index) ? 1 : 0;
    }
    return index - spec.getCount();
  }

  private boolean isEmpty(int index) {
    Slot slot = goal.job().slots().get(index);
    return slot == null || !slot.hasTask() || Slots.isStopping(slot.getTask());
  }

  /** Returns how many more slots may desire an unpromoted revision. It is negative for too many. */
  public static int countMissingCanaries(JobGoal goal, SlotTable table) {
    boolean failed = goal.job().record().getRollout().getStatus() == Rollout.Status.FAILED;
    return (failed ? 0 : goal.getSpec().getUpdate().getCanary())
        - table.getCount(SlotFlag.UPDATE_BEGUN);
  }

  /** Returns how many more slots the rollout may take, available or not. */
  public int getRolloutAllowance() {
    Rollout rollout = goal.job().record().getRollout();
    if (rollout.getStatus() == Rollout.Status.FAILED) {
      return 0;
    }
    return rollout.getPromoted()
        ? Integer.MAX_VALUE
        : Math.max(0, countMissingCanaries(goal, table) - updatedCount);
  }

  /** Returns whether the rollout may stop one more available task. */
  public boolean allowsUpdate() {
    return getRolloutAllowance() > 0
        && !hasUntriedExtraSlot()
        && allowsStop(getUpdateLimit(), spareCount);
  }

  /** Returns whether the rollout may replace the outdated task of an extra slot, which is spare. */
  public boolean allowsExtraUpdate() {
    return getRolloutAllowance() > 0 && hasUntriedExtraSlot() && getUnavailableCount() < spareCount;
  }

  /**
   * An old task in an extra slot, as after a lowered count, does not show that the target works.
   */
  private boolean hasUntriedExtraSlot() {
    return surgeCount > 0
        && table.getCount(SlotFlag.EXTRA_OUTDATED) > 0
        && table.getCount(SlotFlag.UPDATED) + table.getCount(SlotFlag.EXTRA_UPDATED) == 0
        && goal.isTargetUnproven();
  }

  /** Returns whether a drain or a move may stop one more available task. */
  public boolean allowsMove() {
    return allowsStop(spec.getMaxUnavailable(), countExtraTasksForMoves());
  }

  /**
   * An extra task that a scale-down has left above the extra slots replaces one that {@link
   * #limitToMaxSurge} leaves empty. An update cannot use it, because it does not try the target.
   */
  private int countExtraTasksForMoves() {
    return Math.max(
        spareCount, Math.min(surgeCount, spareCount + table.getCount(SlotFlag.SURPLUS_EXTRA)));
  }

  /**
   * Returns how many more tasks may be restarted for a failed health check. Such a task is
   * unavailable already, so only the other restarts count.
   */
  public int countAllowedRestarts(LongConsumer workMeter) {
    int restartCount = table.getCount(SlotFlag.RESTARTING) - countDisplacedRestarts(workMeter);
    return Math.max(0, spec.getMaxUnavailable() - restartCount);
  }

  /**
   * Counts the restarted slots that wait for a worker while a task that started after their stop is
   * healthy. That task may have taken their capacity, and it shows that a restart can succeed.
   */
  private int countDisplacedRestarts(LongConsumer workMeter) {
    IntTrie<Slot> slots = goal.job().slots();
    List<Slot> vacantSlots =
        table
            .streamIndexes(SlotFlag.RESTARTING)
            .filter(index ->
                table.hasFlag(index, SlotFlag.TARGET_VACANCY)
                    || table.hasFlag(index, SlotFlag.STABLE_VACANCY))
            .mapToObj(index -> Objects.requireNonNull(slots.get(index)))
            .toList();
    if (vacantSlots.isEmpty()) {
      return 0;
    }
    workMeter.accept(slots.size() / 4);
    long lastStartMillis =
        slots.toList().stream()
            .map(Slot::getTask)
            .filter(Task::getHealthy)
            .mapToLong(Task::getStartedAtMs)
            .max()
            .orElse(0);
    return (int)
        vacantSlots.stream().filter(slot -> slot.getUnhealthyStopAtMs() < lastStartMillis).count();
  }

  /** Returns how many more downloads the rollout may start. It passes a few that have failed. */
  public int countAllowedDownloads() {
    int passedCount =
        Math.min(
            table.getCount(SlotFlag.DOWNLOAD_FAILED),
            FaultyWorkers.getLimit(table.getCount(SlotFlag.REGULAR)));
    return getUpdateLimit() - (table.getCount(SlotFlag.DOWNLOADING) - passedCount);
  }

  /** Records that an available task was told to stop. */
  public void recordStop() {
    stoppedCount++;
  }

  /** Records that the rollout took a slot. */
  public void recordUpdate() {
    updatedCount++;
  }

  /**
   * Returns the end of the indexes with {@code flag} whose tasks may stop. An extra slot's task is
   * left alone while it covers for a regular slot that waits to stop.
   */
  public int getIndexLimit(SlotFlag flag) {
    boolean onlyExtraSlots =
        table.getCount(SlotFlag.SILENT) > 0 && table.findNext(flag, 0) >= spec.getCount();
    return onlyExtraSlots || table.getExtraCount() == 0 ? Integer.MAX_VALUE : spec.getCount();
  }

  /** Returns how many unavailable slots no extra slot covers for. */
  public int countMissingSlots() {
    return Math.max(0, getUnavailableCount() - spareCount);
  }

  /** A scale-down keeps an available task only for a slot whose own task is on its way. */
  public int countSlotsKeptByScaleDown() {
    boolean blocked = !goal.job().record().getBlockedReason().isEmpty();
    int startingCount =
        table.getCount(SlotFlag.STARTING) + stoppedCount + (blocked ? 0 : table.countVacancies());
    return Math.clamp(
        countMissingSlots() - table.getCount(SlotFlag.SURPLUS_EXTRA), 0, startingCount);
  }

  /** Says why the rollout stops no further available task; null if it has none to stop, or may. */
  public @Nullable String describeUpdateWait() {
    if (table.getCount(SlotFlag.REGULAR) == 0 && table.hasAny(Rollouts.INELIGIBLE_FLAGS)) {
      return Rollouts.NO_ELIGIBLE_WORKER;
    }
    if (table.getCount(SlotFlag.UPDATE_BLOCKED) > 0 && countWaitingUpdates() == 0) {
      return "%d tasks cannot leave workers that have disk_pressure"
          .formatted(table.getCount(SlotFlag.UPDATE_BLOCKED));
    }
    return countWaitingUpdates() == 0
        ? describeReportWait()
        : describeWait("max_parallel", getUpdateLimit(), spareCount);
  }

  /** The same for a drain or a move. */
  public @Nullable String describeMoveWait() {
    String wait =
        describeWait("max_unavailable", spec.getMaxUnavailable(), countExtraTasksForMoves());
    return wait != null ? wait : describeReportWait();
  }

  private @Nullable String describeReportWait() {
    int count = table.getCount(SlotFlag.UNREPORTED);
    return count == 0
        ? null
        : "%d tasks have not been reported by their workers yet".formatted(count);
  }

  private @Nullable String describeWait(String limitName, int limit, int extraCount) {
    if (allowsStop(limit, extraCount)) {
      return SlotDownloads.describeWait(table);
    }
    if (extraCount < surgeCount && goal.isFallbackDisabled() && getRolloutAllowance() == 0) {
      return "the previous version cannot start in an extra slot; set canary or max_surge to 0";
    } else if (extraCount < surgeCount) {
      return "%d of %d extra slots are healthy, and max_surge is %d"
          .formatted(extraCount, surgeCount, spec.getUpdate().getMaxSurge());
    }
    return "%d of %d slots are unavailable, and %s is %d"
        .formatted(getUnavailableCount(), table.getCount(SlotFlag.REGULAR), limitName, limit);
  }

  /**
   * With {@code max_surge}, a task stops only once an extra slot covers for it, or all are healthy.
   */
  private boolean allowsStop(int limit, int extraCount) {
    int allowedCount = extraCount < surgeCount ? extraCount : Math.max(limit, extraCount);
    return getUnavailableCount() < allowedCount;
  }

  private int getUnavailableCount() {
    return table.getCount(SlotFlag.UNAVAILABLE) - substituteCount + stoppedCount;
  }

  private int getUpdateLimit() {
    int maxParallel = spec.getUpdate().getMaxParallel();
    return maxParallel == 0 ? Integer.MAX_VALUE : maxParallel;
  }

  private int countSurgeSlots() {
    int maxSurge = Math.min(spec.getUpdate().getMaxSurge(), spec.getCount());
    if (maxSurge == 0 || !goal.allowsExtraSlots() || !goal.active()) {
      return 0;
    }
    int waitingCount =
        (goal.allowsExtraCanaries() ? countExtraCanarySlots() : countWaitingUpdates())
            + countWaitingSlots(SlotFlag.DRAINING)
            + countWaitingSlots(SlotFlag.MISPLACED)
            + countWaitingSlots(SlotFlag.UNBALANCED);
    return Math.min(
        maxSurge,
        waitingCount == 0
            ? countSuspendedSurgeSlots(maxSurge)
            : waitingCount + getUnavailableCount());
  }

  /**
   * A task that is unreachable keeps the extra task that has started for it, but gets no new one.
   */
  private int countSuspendedSurgeSlots(int maxSurge) {
    int limit = Math.min(maxSurge, table.getCount(SlotFlag.REPLACEMENT_SUSPENDED));
    int firstIndex = spec.getCount() + table.getCount(SlotFlag.SILENT);
    for (int count = 0; count < limit; count++) {
      Slot slot = goal.job().slots().get(firstIndex + count);
      if (slot == null || !slot.getTask().getExtra() || Slots.isStopping(slot.getTask())) {
        return count;
      }
    }
    return limit;
  }

  /** A canary in an extra slot uses up the rollout's allowance, and must still keep that slot. */
  private int countExtraCanarySlots() {
    long regularCanaryCount =
        table.streamIndexes(SlotFlag.UPDATE_BEGUN).takeWhile(index -> !goal.isExtra(index)).count();
    return Math.clamp(
        spec.getUpdate().getCanary() - regularCanaryCount, 0, countWaitingSlots(SlotFlag.OUTDATED));
  }

  private int countWaitingUpdates() {
    return Math.min(getRolloutAllowance(), countWaitingSlots(SlotFlag.OUTDATED));
  }

  private int countWaitingSlots(SlotFlag flag) {
    return table.findNext(flag, 0) < getIndexLimit(flag) ? table.getCount(flag) : 0;
  }
}
