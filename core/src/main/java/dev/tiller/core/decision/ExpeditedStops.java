package dev.tiller.core.decision;

import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import java.util.List;

/**
 * Shortens the {@code shutdown_delay} and {@code stop_timeout} of stopping tasks whose capacity a
 * higher priority or an operator demands. The job must be reconciled afterwards.
 */
public final class ExpeditedStops {
  private static final int MAX_SHUTDOWN_DELAY_MILLIS = 10_000;

  private ExpeditedStops() {}

  /** Returns whether {@link #expediteStops} changes {@code slot}. */
  public static boolean hasLongStop(ClusterState state, JobState job, Slot slot) {
    return Slots.getLiveTasks(slot).stream()
        .anyMatch(task ->
            task.getShutdownDelayMs() > MAX_SHUTDOWN_DELAY_MILLIS
                || hasLongTimeout(state, job, task));
  }

  public static Slot expediteStops(ClusterState state, JobState job, Slot slot) {
    List<Task> tasks =
        Slots.getLiveTasks(slot).stream()
            .map(task ->
                task.toBuilder()
                    .setShutdownDelayMs(
                        Math.min(task.getShutdownDelayMs(), MAX_SHUTDOWN_DELAY_MILLIS))
                    .setExpedited(task.getExpedited() || hasLongTimeout(state, job, task))
                    .build())
            .toList();
    return Slots.replaceLiveTasks(slot, tasks).build();
  }

  /** The version of a task is gone if a new job has replaced its purged one. */
  private static boolean hasLongTimeout(ClusterState state, JobState job, Task task) {
    if (!Slots.isStopping(task) || task.getExpedited() || !FeatureLevels.hasLevel3(state)) {
      return false;
    }
    JobVersion version = job.findRevision(task.getRevision());
    return version == null
        || version.getSpec().getTask().getStopTimeoutMs() > Slots.EXPEDITED_STOP_TIMEOUT_MILLIS;
  }
}
