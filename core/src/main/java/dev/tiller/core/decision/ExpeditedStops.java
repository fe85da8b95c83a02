package dev.tiller.core.decision;

import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.planner.LongStops;
import dev.tiller.core.state.JobState;
import java.util.List;

/**
 * Shortens the {@code shutdown_delay} and {@code stop_timeout} of stopping tasks whose capacity a
 * higher priority or an operator demands. The job must be reconciled afterwards.
 */
public final class ExpeditedStops {

  private ExpeditedStops() {}

  public static Slot expediteStops(JobState job, Slot slot) {
    List<Task> tasks =
        Slots.getLiveTasks(slot).stream()
            .map(task ->
                task.toBuilder()
                    .setShutdownDelayMs(
                        Math.min(task.getShutdownDelayMs(), LongStops.MAX_SHUTDOWN_DELAY_MILLIS))
                    .setExpedited(task.getExpedited() || LongStops.hasLongTimeout(job, task))
                    .build())
            .toList();
    return Slots.replaceLiveTasks(slot, tasks).build();
  }
}
