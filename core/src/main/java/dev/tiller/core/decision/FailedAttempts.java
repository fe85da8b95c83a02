package dev.tiller.core.decision;

import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotOrBuilder;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.StateBudget;

/** Counts a slot's failed tasks, and keeps the records of the latest. */
public final class FailedAttempts {
  static final int MAX_EARLIER_FAILURE_COUNT = 3;

  private FailedAttempts() {}

  /** Returns the consecutive failures since the last {@code job restart --failed}. */
  public static int countFailures(JobState job, SlotOrBuilder slot) {
    return slot.getAttemptGeneration() == job.record().getAttemptGeneration()
        ? slot.getFailureCount()
        : 0;
  }

  /** Precedes the start of a task in {@code slot}, whose end will replace {@code last_end}. */
  public static void retainLastFailure(ClusterState state, JobState job, Slot.Builder slot) {
    TaskEnd end = slot.getLastEnd();
    if (slot.getFailureCount() == 0
        || slot.hasTask()
        || job.getSpec().getType() != JobType.BATCH
        || !(Slots.isFailure(end.getReason()) || TaskEnds.isAtMostOnce(job))
        || !FeatureLevels.hasLevel4(state)
        || StateBudget.getSlotGrowthAllowance(state) <= 0) {
      return;
    }
    if (slot.getEarlierFailuresCount() == MAX_EARLIER_FAILURE_COUNT) {
      slot.removeEarlierFailures(0);
    }
    slot.addEarlierFailures(end);
  }
}
