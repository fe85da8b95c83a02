package dev.tiller.core.jobs;

import dev.tiller.core.jobs.rollout.AvailabilityBudget;
import dev.tiller.core.model.JobVersion;

/**
 * The empty slots that need a task of one version. While canaries are missing, a slot can be a
 * vacancy of both versions, and gets the one that finds a worker first.
 *
 * @param canaryAllowance how many {@link SlotFlag#CANARY_CANDIDATE} slots may start the version
 * @param startAllowance see {@link JobGoal#countAllowedStarts}
 */
public record Vacancies(
    SlotTable table, JobVersion version, SlotFlag flag, int canaryAllowance, int startAllowance) {
  static Vacancies ofTarget(JobGoal goal, SlotTable table) {
    return new Vacancies(
        table,
        goal.target(),
        SlotFlag.TARGET_VACANCY,
        countAllowedCandidates(goal, table),
        goal.countAllowedStarts(table, goal.target()));
  }

  static Vacancies ofStable(JobGoal goal, SlotTable table) {
    return new Vacancies(
        table,
        goal.stable(),
        SlotFlag.STABLE_VACANCY,
        0,
        goal.countAllowedStarts(table, goal.stable()));
  }

  /** Returns whether the job requests a worker for any version. */
  static boolean hasAny(JobGoal goal, SlotTable table) {
    return countStartable(goal, table) > 0
        || (countAllowedCandidates(goal, table) > 0
            && goal.usableClusterResources().coversDemand(goal.getMinClusterDemand(goal.target())));
  }

  /** Returns how many vacancies of any version may start together. */
  static int countStartable(JobGoal goal, SlotTable table) {
    int count = Math.clamp(goal.countAllowedStarts(table), 0, table.countVacancies());
    return goal.needsClusterResources()
        ? Math.min(count, ofTarget(goal, table).countTasks() + ofStable(goal, table).countTasks())
        : count;
  }

  /** Only a current table tells how many canaries are missing. */
  private static int countAllowedCandidates(JobGoal goal, SlotTable table) {
    int candidateCount = table.getCount(SlotFlag.CANARY_CANDIDATE);
    return candidateCount > 0 && table.isCurrent()
        ? Math.clamp(AvailabilityBudget.countMissingCanaries(goal, table), 0, candidateCount)
        : 0;
  }

  int countSlots() {
    return table.getCount(flag)
        + (canaryAllowance > 0 ? table.getCount(SlotFlag.CANARY_CANDIDATE) : 0);
  }

  /** Returns how many of the slots may start the version together. */
  int countTasks() {
    return Math.clamp(startAllowance, 0, table.getCount(flag) + canaryAllowance);
  }

  boolean containsSlot(int index) {
    return table.hasFlag(index, flag)
        || (canaryAllowance > 0 && table.hasFlag(index, SlotFlag.CANARY_CANDIDATE));
  }

  /** Returns the lowest index from {@code fromIndex} up, or -1. */
  public int findNext(int fromIndex) {
    int index = table.findNext(flag, fromIndex);
    int candidate = canaryAllowance > 0 ? table.findNext(SlotFlag.CANARY_CANDIDATE, fromIndex) : -1;
    return index < 0 || (candidate >= 0 && candidate < index) ? candidate : index;
  }
}
