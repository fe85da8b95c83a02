package dev.tiller.server.inputs;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.replica.ServerNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the jobs of tasks whose {@code on_change: restart} files are out of date. A rollout does
 * it, because all tasks of a job see the change at once, and must not all stop at once.
 */
final class StaleTasks {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  private record StaleTask(String workerName, long taskId) {}

  private final ServerNode node;
  private final Set<StaleTask> tasks = ConcurrentHashMap.newKeySet();
  private long checkedNanos = System.nanoTime();

  StaleTasks(ServerNode node) {
    this.node = node;
  }

  /** Thread-safe. */
  void addTask(String workerName, long taskId) {
    var stale = new StaleTask(workerName, taskId);
    if (findSlot(node.getLocalState(), stale) != null) {
      tasks.add(stale);
    }
  }

  /** Repeats until each task has ended. The expected version makes all but one request fail. */
  void restartJobs(long nowNanos) {
    if (nowNanos - checkedNanos < INTERVAL_NANOS) {
      return;
    }
    checkedNanos = nowNanos;
    ClusterState state = node.getLocalState();
    Set<String> restartedNames = new HashSet<>();
    for (StaleTask stale : List.copyOf(tasks)) {
      AssignedSlot assigned = findSlot(state, stale);
      JobState job = assigned == null ? null : state.findVisibleJob(assigned.jobName());
      if (assigned == null || job == null) {
        tasks.remove(stale);
      } else if (needsRestart(job, assigned.slot().getTask(), stale)
          && restartedNames.add(job.name())) {
        var _ =
            node.submitCommand(
                Command.newBuilder()
                    .setRestartJob(
                        RestartJob.newBuilder()
                            .setName(job.name())
                            .setExpectedVersion(job.job().getVersion()))
                    .build());
      }
    }
  }

  /** A rollout that has not succeeded is left alone, so that no restart hides its failure. */
  private static boolean needsRestart(JobState job, Task newestTask, StaleTask stale) {
    return newestTask.getId() == stale.taskId()
        && !Slots.isStopping(newestTask)
        && newestTask.getRevision() == job.getCurrentVersion().getRevision()
        && job.job().getRollout().getStatus() == Rollout.Status.SUCCEEDED;
  }

  private static @Nullable AssignedSlot findSlot(ClusterState state, StaleTask stale) {
    WorkerState worker = state.findWorker(stale.workerName());
    return worker == null ? null : worker.findSlotOfTask(stale.taskId());
  }
}
