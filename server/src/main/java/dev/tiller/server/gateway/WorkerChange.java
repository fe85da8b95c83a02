package dev.tiller.server.gateway;

import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How one worker differs between two states.
 *
 * @param old null if the worker is new
 * @param current null if it was removed
 * @param promptTaskId a new task that waits for no predecessor, or 0
 */
record WorkerChange(
    int workerId,
    @Nullable WorkerState old,
    @Nullable WorkerState current,
    Urgency urgency,
    long promptTaskId) {
  /** Which of the worker's connections must carry the change at once. */
  enum Urgency {
    /** It starts and stops no task. */
    NONE,
    /** It stops or starts tasks, but a standby would withhold every launch. */
    PRIMARY,
    ALL
  }

  static WorkerChange compareStates(ClusterState state, WorkerState old, WorkerState current) {
    var finder =
        new Object() {
          boolean hasDeferrableOrder;
          boolean hasOtherTask;
          long promptTaskId;
        };
    current.forEachChangedTask(
        old,
        (taskId, jobName, oldSlot, newSlot) -> {
          Task task = Slots.findTask(newSlot, taskId);
          if (oldSlot != null || task == null) {
            finder.hasDeferrableOrder |= AssignmentSender.isOrder(taskId, oldSlot, newSlot);
          } else if (!Slots.isStarted(task) && Launches.isLarge(state, jobName, task)) {
            finder.hasDeferrableOrder = true;
            if (Objects.requireNonNull(newSlot).getPredecessorsCount() == 0) {
              finder.promptTaskId = taskId;
            }
          } else {
            finder.hasOtherTask = true;
          }
        });
    Urgency urgency =
        finder.hasOtherTask
            ? Urgency.ALL
            : finder.hasDeferrableOrder ? Urgency.PRIMARY : Urgency.NONE;
    return new WorkerChange(current.id(), old, current, urgency, finder.promptTaskId);
  }

  boolean changesResponsiveness() {
    return (old != null && old.isUnresponsive()) != (current != null && current.isUnresponsive());
  }

  boolean revokesKey() {
    return old != null && (current == null || (current.isRevoked() && !old.isRevoked()));
  }
}
