package dev.tiller.server.http.views;

import dev.tiller.client.model.JobSummary.TaskCounts;
import dev.tiller.core.decision.BatchRuns;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;

/**
 * Tells the tasks whose last report still holds from those of a silent worker, which stay on record
 * until their lease ends.
 */
final class LeaseStates {
  private LeaseStates() {}

  static boolean isRenewed(ClusterState state, Task task) {
    WorkerState worker = state.findWorker(task.getWorkerId());
    return worker != null
        && worker.status() == Worker.Status.READY
        && worker.incarnation() == task.getIncarnation();
  }

  static boolean isHealthy(ClusterState state, Task task) {
    return task.getHealthy() && isRenewed(state, task);
  }

  /** A stopping task is that by the controller's order, which needs no report. */
  static boolean isUnknown(ClusterState state, Task task) {
    return !Slots.isStopping(task) && !isRenewed(state, task);
  }

  /** Visits every slot of a job that has a live task. */
  static TaskCounts countTasks(ClusterState state, JobState job) {
    var summary = job.getSummary();
    int startingCount = summary.pendingCount();
    int runningCount = summary.runningCount();
    int healthyCount = summary.healthyCount();
    int unknownCount = 0;
    if (startingCount + runningCount > 0) {
      for (Slot slot : job.slots().toList()) {
        Task task = slot.getTask();
        if (slot.hasTask() && isUnknown(state, task)) {
          boolean hasStarted = task.getHealthy() || Slots.isStarted(task);
          unknownCount++;
          startingCount -= hasStarted ? 0 : 1;
          runningCount -= hasStarted ? 1 : 0;
          healthyCount -= task.getHealthy() ? 1 : 0;
        }
      }
    }
    BatchRuns.EndCounts ends = BatchRuns.countEnds(job);
    return new TaskCounts(
        startingCount,
        runningCount,
        healthyCount,
        summary.stoppingCount(),
        ends.completedCount(),
        ends.failedCount(),
        unknownCount);
  }
}
