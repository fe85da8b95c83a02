package dev.tiller.server.inputs;

import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.node.ServerNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the jobs of tasks whose {@code on_change: restart} files are out of date. A rollout does
 * it, because all tasks of a job see the change at once, and must not all stop at once.
 */
final class StaleTasks {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  /**
   * One secret can make thousands of jobs stale, whose restarts must not displace users' writes.
   */
  private static final int MAX_RESTARTS_PER_INTERVAL = 100;

  private record StaleTask(String workerName, long taskId) {}

  private final ServerNode node;
  private final Set<StaleTask> tasks = ConcurrentHashMap.newKeySet();
  private long checkedNanos;

  StaleTasks(ServerNode node) {
    this.node = node;
    this.checkedNanos = node.getShares().clock().getAsLong();
  }

  /** Thread-safe. */
  void addTask(String workerName, long taskId) {
    var stale = new StaleTask(workerName, taskId);
    if (findSlot(node.getLocalState(), stale) != null) {
      tasks.add(stale);
    }
  }

  /** Repeats until each task has ended. The expected version makes all but one request fail. */
  void restartJobs(InputSubscriptions subscriptions, long nowNanos) {
    if (nowNanos - checkedNanos < INTERVAL_NANOS) {
      return;
    }
    checkedNanos = nowNanos;
    ClusterState state = node.getLocalState();
    Set<String> staleNames = new HashSet<>();
    var restarts =
        new FairQueue<JobState>(state.getNamespaces()::getWeight, MAX_RESTARTS_PER_INTERVAL);
    // A fixed order would let restarts that are always refused take every turn.
    List<StaleTask> shuffled = new ArrayList<>(tasks);
    Collections.shuffle(shuffled);
    for (StaleTask stale : shuffled) {
      AssignedSlot assigned = findSlot(state, stale);
      JobState job = assigned == null ? null : state.findVisibleJob(assigned.jobName());
      if (assigned == null || job == null) {
        tasks.remove(stale);
      } else if (assigned.slot().getTask().getId() == stale.taskId()
          && needsRestart(job, assigned.slot().getTask(), subscriptions)
          && staleNames.add(job.name())) {
        restarts.addItem(new Flow(Namespaces.getNamespace(job.name()), ""), "", job);
      }
    }
    for (int count = 0; count < MAX_RESTARTS_PER_INTERVAL && !restarts.isEmpty(); count++) {
      var entry = Objects.requireNonNull(restarts.pollEntry());
      restarts.chargeFlow(entry.getFlow(), 1);
      JobState job = entry.getItem();
      var _ =
          node.submitCommand(
              Command.newBuilder()
                  .setRestartJob(
                      RestartJob.newBuilder()
                          .setName(job.name())
                          .setForChangedInputs(true)
                          .setExpectedVersion(job.record().getVersion()))
                  .build());
    }
  }

  /**
   * A rollout that has not succeeded is left alone, so that no restart hides its failure. So is a
   * task whose inputs have an error, because its successor could not start.
   */
  static boolean needsRestart(JobState job, Task newestTask, InputSubscriptions subscriptions) {
    return !Slots.isStopping(newestTask)
        && newestTask.getRevision() == job.getCurrentVersion().getRevision()
        && job.record().getRollout().getStatus() == Rollout.Status.SUCCEEDED
        && subscriptions.hasCompleteInputs(job.name(), newestTask)
        && !hasRevertedRestart(job, subscriptions.getChangeVersion(job.name(), newestTask));
  }

  /**
   * Returns whether a restart after {@code changeVersion} has failed. If it did so in an extra
   * slot, its revert succeeds with the stale tasks.
   */
  private static boolean hasRevertedRestart(JobState job, long changeVersion) {
    JobVersion failed = job.findVersion(job.record().getRollout().getFailedVersion());
    return failed != null
        && failed.getVersion() > changeVersion
        && failed.getSpec().getRestartId() == failed.getVersion();
  }

  private static @Nullable AssignedSlot findSlot(ClusterState state, StaleTask stale) {
    WorkerState worker = state.findWorker(stale.workerName());
    return worker == null ? null : worker.findSlotOfTask(stale.taskId());
  }
}
