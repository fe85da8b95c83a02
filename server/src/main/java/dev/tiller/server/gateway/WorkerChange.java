package dev.tiller.server.gateway;

import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import org.jspecify.annotations.Nullable;

/**
 * How one worker differs between two states.
 *
 * @param old null if the worker is new
 * @param current null if it was removed
 */
record WorkerChange(
    int workerId, @Nullable WorkerState old, @Nullable WorkerState current, Urgency urgency) {
  /** Which of the worker's connections must carry the change at once. */
  enum Urgency {
    /** It starts and stops no task. */
    NONE,
    /** It starts only tasks whose launches a standby would withhold. */
    PRIMARY,
    ALL
  }

  static Urgency findUrgency(ClusterState state, WorkerState old, WorkerState current) {
    var finder =
        new Object() {
          boolean hasStop;
          boolean hasLargeLaunch;
          boolean hasOtherTask;
        };
    current.forEachChangedTask(
        old,
        (taskId, jobName, oldSlot, newSlot) -> {
          Task task = Slots.findTask(newSlot, taskId);
          if (oldSlot != null || task == null) {
            finder.hasStop |= AssignmentSender.isOrder(taskId, oldSlot, newSlot);
          } else if (!Slots.isStarted(task) && Launches.isLarge(state, jobName, task)) {
            finder.hasLargeLaunch = true;
          } else {
            finder.hasOtherTask = true;
          }
        });
    if (finder.hasLargeLaunch && !finder.hasOtherTask) {
      return Urgency.PRIMARY;
    }
    return finder.hasOtherTask || finder.hasStop ? Urgency.ALL : Urgency.NONE;
  }

  boolean changesResponsiveness() {
    return (old != null && old.isUnresponsive()) != (current != null && current.isUnresponsive());
  }

  boolean revokesKey() {
    return old != null && (current == null || (current.isRevoked() && !old.isRevoked()));
  }
}
