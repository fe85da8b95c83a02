package dev.tiller.core.jobs.rollout;

import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.SlotClassifier;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.jobs.SlotTable;
import dev.tiller.core.jobs.TrackedJob;
import dev.tiller.core.model.Rollout;

/**
 * Divides a job's empty slots between the stable and the target version. Either may fit nowhere,
 * and a job asks for workers for one version at a time, so the two alternate while slots stay
 * empty. Nothing of this is stored: a new leader selects again.
 */
public final class CanarySlots {
  private static final long MIN_PERIOD_MILLIS = 1_000;
  private static final long MAX_PERIOD_MILLIS = 32_000;

  private final SlotTable table;
  private final TrackedJob.Deadline period = new TrackedJob.Deadline();
  private long periodMillis = MIN_PERIOD_MILLIS;
  private boolean targetPreferred;
  private int releaseCount;
  private int stableVacancyCount;
  private int nextIndex;

  public CanarySlots(SlotTable table) {
    this.table = table;
  }

  /** Returns how many more slots the rollout may take. It is negative if it has too many. */
  static int countMissingCanaries(JobGoal goal, SlotTable table) {
    boolean failed = goal.job().record().getRollout().getStatus() == Rollout.Status.FAILED;
    return (failed ? 0 : goal.getSpec().getUpdate().getCanary())
        - table.getCount(SlotFlag.UPDATE_BEGUN);
  }

  public boolean isTargetPreferred() {
    return targetPreferred;
  }

  /**
   * Selects as many empty slots as canaries are missing: those that a rollout has vacated, and
   * while the target version is preferred any others. The table must be current.
   *
   * @return false if the classifier's work reached {@code workLimit} first
   */
  boolean selectSlots(JobGoal goal, SlotClassifier classifier, long workLimit) {
    while (goal.isLimitedToCanaries()) {
      int missingCount = countMissingCanaries(goal, table);
      releaseCount = Math.min(releaseCount, table.getCount(SlotFlag.SELECTED_CANARY));
      boolean releases = missingCount < 0 || releaseCount > 0;
      int index =
          releases
              ? table.findNext(SlotFlag.SELECTED_CANARY, 0)
              : missingCount > 0 ? findCandidate(goal) : -1;
      if (index < 0) {
        break;
      } else if (classifier.getWork() >= workLimit) {
        return false;
      }
      table.refreshSlot(classifier, index, !releases);
      releaseCount = Math.max(0, releaseCount - 1);
      nextIndex = index + 1;
    }
    return true;
  }

  /** The candidates rotate, because a pinned slot or a system job's fits on one worker at most. */
  private int findCandidate(JobGoal goal) {
    int index = table.findNext(SlotFlag.VACATED_CANDIDATE, 0);
    if (index >= 0 || !(targetPreferred || goal.isFallbackDisabled())) {
      return index;
    }
    index = table.findNext(SlotFlag.CANARY_CANDIDATE, nextIndex);
    return index >= 0 ? index : table.findNext(SlotFlag.CANARY_CANDIDATE, 0);
  }

  /**
   * Prefers the other version once the period is over. While {@code awaitsVictims} is true it does
   * not, since a new request would lose the capacity of the preempted tasks.
   *
   * @return the time until the job needs a pass, or Long.MAX_VALUE
   */
  public long alternateVersions(JobGoal goal, long nowNanos, boolean awaitsVictims) {
    boolean hasChoice =
        (table.getCount(SlotFlag.STABLE_VACANCY) > 0 && table.getCount(SlotFlag.TARGET_VACANCY) > 0)
            || table.getCount(SlotFlag.SELECTED_CANARY) > 0
            || (table.getCount(SlotFlag.CANARY_CANDIDATE) > 0
                && countMissingCanaries(goal, table) > 0);
    boolean hasNewStableVacancy = table.getCount(SlotFlag.STABLE_VACANCY) > stableVacancyCount;
    stableVacancyCount = table.getCount(SlotFlag.STABLE_VACANCY);
    if (!hasChoice) {
      period.reset();
      periodMillis = MIN_PERIOD_MILLIS;
      targetPreferred = false;
      return Long.MAX_VALUE;
    }
    // Without a version to alternate with, each period only rotates the candidates.
    targetPreferred |= goal.isFallbackDisabled();
    long remainingMillis = period.getRemainingMillis(nowNanos, periodMillis);
    if (remainingMillis > 0 && !(targetPreferred && hasNewStableVacancy)) {
      return remainingMillis;
    } else if (awaitsVictims) {
      return MIN_PERIOD_MILLIS;
    }
    if (targetPreferred) {
      releaseCount = table.getCount(SlotFlag.SELECTED_CANARY);
      periodMillis = Math.min(2 * periodMillis, MAX_PERIOD_MILLIS);
    }
    targetPreferred = !targetPreferred;
    period.reset();
    return 0;
  }
}
