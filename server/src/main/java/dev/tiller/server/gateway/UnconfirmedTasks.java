package dev.tiller.server.gateway;

import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.ReportsApplied;
import dev.tiller.protocol.wire.TaskReports;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one connection that wait for the end of their start lease. The worker repeats the
 * report of one that gets no confirmation.
 */
final class UnconfirmedTasks {
  private static final int MAX_COUNT = 65_536;

  private final LongList taskIds = new LongArrayList(0);

  void addTasks(TaskReports reports) {
    for (int index = 0;
        index < reports.getUnconfirmedTaskIdsCount() && taskIds.size() < MAX_COUNT;
        index++) {
      taskIds.add(reports.getUnconfirmedTaskIds(index));
    }
  }

  /** Adds those to {@code answer} whose report {@code state} has recorded. */
  void confirmTasks(Session session, ClusterState state, ReportsApplied.Builder answer) {
    if (taskIds.isEmpty() || !session.assignments.isWorkerInHistory(state)) {
      return;
    }
    WorkerState worker = session.findWorker(state);
    taskIds.removeIf(taskId -> {
      Task task = worker == null ? null : findTask(worker, taskId);
      if (task != null && task.getStartLeaseMs() != 0) {
        // Its report may be in a later batch.
        return false;
      }
      if (task != null) {
        answer.addConfirmedTaskIds(taskId);
      }
      return true;
    });
  }

  private static @Nullable Task findTask(WorkerState worker, long taskId) {
    AssignedSlot assigned = worker.findSlotOfTask(taskId);
    return assigned == null ? null : Slots.findTask(assigned.slot(), taskId);
  }
}
