package dev.tiller.core.jobs;

import dev.tiller.core.jobs.rollout.AvailabilityBudget;
import dev.tiller.core.jobs.rollout.Rollouts;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says why a job's healthy tasks do not stop yet, by the rules that the leader applies. Each call
 * visits every slot of the job, which must be visible.
 */
public final class WaitReasons {
  static final String START_HOLD =
      "the cluster was restored or recovered, and starts no task until every earlier lease has"
          + " run out, or `tiller cluster release-hold` is run";

  private WaitReasons() {}

  /** Returns null unless the job's rollout waits for its availability budget. */
  public static @Nullable String explainRollout(ClusterState state, JobState job) {
    return computeBudget(state, JobGoal.of(job)).describeUpdateWait();
  }

  /** Returns null if a task of the job may leave its worker now, for a drain or a rebalance. */
  public static @Nullable String explainMove(ClusterState state, JobState job) {
    JobGoal goal = JobGoal.of(job);
    if (goal.strategy().movesTasks() && Volumes.hasSlotVolume(goal.getSpec())) {
      return "its volume pins it to its worker, where it runs until the deadline";
    }
    String rule = goal.strategy().describeDrainRule();
    return rule != null ? rule : computeBudget(state, goal).describeMoveWait();
  }

  /** Returns a failing download that the stop of one of the job's tasks waits for, or null. */
  public static @Nullable SlotDownload findFailingDownload(JobState job) {
    return job.slots().toList().stream()
        .filter(slot -> slot.hasTask() && !Slots.isStopping(slot.getTask()))
        .map(Slot::getDownload)
        .filter(download -> download.getStatus() != SlotDownload.Status.FINISHED)
        .filter(download -> !download.getDetail().isEmpty())
        .findFirst()
        .orElse(null);
  }

  /** Returns the blocked reason of a job without vacancies, which is empty if it has none. */
  static String explainEmptySlots(JobState job, SlotTable table) {
    Rollout.Status status = job.record().getRollout().getStatus();
    if (status == Rollout.Status.FAILED
        && JobGoal.of(job).isFallbackDisabled()
        && table
            .streamIndexes(SlotFlag.REGULAR)
            .anyMatch(index ->
                !table.hasFlag(index, SlotFlag.LIVE)
                    && !table.hasFlag(index, SlotFlag.UPDATE_BEGUN))) {
      return "the rollout has failed, and no earlier version can start in the empty slots; submit"
          + " another version";
    }
    return Rollouts.hasOnlyUnplaceableSlots(table) && status == Rollout.Status.RUNNING
        ? Rollouts.NO_ELIGIBLE_WORKER
        : explainMissingVolumes(job, table);
  }

  /** Returns an empty string unless a slot waits for the directory of its volume. */
  private static String explainMissingVolumes(JobState job, SlotTable table) {
    int count = table.getCount(SlotFlag.VOLUME_MISSING);
    if (count == 0) {
      return "";
    }
    Slot slot = Objects.requireNonNull(job.slots().get(table.findNext(SlotFlag.VOLUME_MISSING, 0)));
    return ("volume %d of slot %d is missing on worker %s%s; put its directory back, adopt a copy, or start"
            + " empty with `tiller volume delete --id %1$d`")
        .formatted(
            slot.getVolume().getId(),
            slot.getIndex(),
            slot.getVolume().getWorkerName(),
            count == 1 ? "" : ", and %d more are missing".formatted(count - 1));
  }

  private static AvailabilityBudget computeBudget(ClusterState state, JobGoal goal) {
    // No count of unavailable slots depends on the time.
    var classifier = SlotClassifier.create(state, goal, null, 0, 0);
    var table = new SlotTable();
    AvailabilityBudget.refreshTable(goal, table, classifier, Long.MAX_VALUE);
    return new AvailabilityBudget(goal, table);
  }
}
