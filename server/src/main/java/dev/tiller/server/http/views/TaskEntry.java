package dev.tiller.server.http.views;

import static com.google.common.base.Strings.emptyToNull;
import static dev.tiller.server.http.views.Values.toInstantOrNull;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.Device;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A reference to a live or ended task, cheap enough to create for every task of the cluster. */
public sealed interface TaskEntry {
  long getId();

  int getWorkerId();

  TaskState getState();

  String jobName();

  TaskInfo renderTask(ClusterState state, Visibility visibility, LeaseEnds leaseEnds);

  /**
   * Visits the live tasks of {@code job}, the ended tasks that its slots record, and the task that
   * failed its rollout.
   */
  static void forEachOfJob(JobState job, Consumer<TaskEntry> action) {
    job.slots()
        .forEach(slot -> {
          for (Task task : Slots.getLiveTasks(slot)) {
            action.accept(new Live(job.name(), slot, task));
          }
          for (TaskEnd end : slot.getEarlierFailuresList()) {
            if (end.getTaskId() != slot.getLastEnd().getTaskId()) {
              action.accept(new Ended(job.name(), slot.getIndex(), end, 0));
            }
          }
          if (slot.hasLastEnd()) {
            action.accept(
                new Ended(job.name(), slot.getIndex(), slot.getLastEnd(), slot.getFailureCount()));
          }
        });
    Rollout rollout = job.record().getRollout();
    if (rollout.getFailedTask().getTaskId() != 0) {
      var failed = new Ended(job.name(), rollout.getFailedSlotIndex(), rollout.getFailedTask(), 0);
      if (!failed.isRecordedInSlot(job)) {
        action.accept(failed);
      }
    }
  }

  /** Returns "" if the task's worker was removed, although another may have its id now. */
  static String getWorkerName(ClusterState state, int workerId, long taskId) {
    WorkerState worker = state.findWorker(workerId);
    return worker != null && ranOn(worker, taskId) ? worker.info().getName() : "";
  }

  private static boolean ranOn(WorkerState worker, long taskId) {
    return taskId > worker.worker().getPrecedingTaskId();
  }

  default boolean isOnWorker(WorkerState worker) {
    return getWorkerId() == worker.id() && ranOn(worker, getId());
  }

  /** A task that has not been recorded as stopped. */
  record Live(String jobName, Slot slot, Task task) implements TaskEntry {
    @Override
    public long getId() {
      return task.getId();
    }

    @Override
    public int getWorkerId() {
      return task.getWorkerId();
    }

    @Override
    public TaskState getState() {
      return Slots.isStopping(task)
          ? TaskState.STOPPING
          : Slots.isStarted(task) ? TaskState.RUNNING : TaskState.STARTING;
    }

    @Override
    public TaskInfo renderTask(ClusterState state, Visibility visibility, LeaseEnds leaseEnds) {
      return new TaskInfo(
          task.getId(),
          Namespaces.getLocalName(jobName),
          slot.getIndex(),
          task.getJobVersion(),
          getWorkerName(state, task.getWorkerId(), task.getId()),
          getState(),
          LeaseStates.isHealthy(state, task),
          getPorts(state),
          toInstantOrNull(task.getStartedAtMs()),
          null,
          Slots.isStopping(task) ? ApiJson.formatEnum(task.getStopReason()) : null,
          null,
          task.getCheckFailure() == CheckFailure.AT_THRESHOLD && !Slots.isStopping(task)
              ? "its health check keeps failing; its restart waits for others (max_unavailable)"
              : emptyToNull(TaskText.ofActivity(task).formatFor(visibility)),
          slot.getFailureCount(),
          Namespaces.getNamespace(jobName),
          LeaseStates.isUnknown(state, task) ? true : null,
          LeaseStates.isRenewed(state, task) ? null : leaseEnds.estimateEnd(state, task),
          task.getDevicesCount() == 0
              ? null
              : task.getDevicesList().stream().map(Device::getPath).toList());
    }

    public Map<String, Integer> getPorts(ClusterState state) {
      JobState job = task.getPortsCount() == 0 ? null : state.findJob(jobName);
      JobVersion version = job == null ? null : job.findRevision(task.getRevision());
      if (version == null) {
        return Map.of();
      }
      List<String> names = version.getSpec().getTask().getResources().getPortNamesList();
      Map<String, Integer> ports = new LinkedHashMap<>();
      for (int index = 0; index < Math.min(names.size(), task.getPortsCount()); index++) {
        ports.put(names.get(index), task.getPorts(index));
      }
      return ports;
    }
  }

  /** A task that was recorded as stopped or lost. */
  record Ended(String jobName, int slotIndex, TaskEnd end, int failureCount) implements TaskEntry {
    /** Returns whether {@link TaskEntry#forEachOfJob} visits this task. */
    public boolean isRecordedIn(ClusterState state) {
      JobState job = state.findJob(jobName);
      return job != null
          && (isRecordedInSlot(job)
              || job.record().getRollout().getFailedTask().getTaskId() == getId());
    }

    /** Returns whether the task was of a purged job that had the name of {@code job}. */
    public boolean precedesJob(JobState job) {
      // Versions start at 1 again, but a revision includes the job's run id.
      return job.findRevision(end.getRevision()) == null
          && (end.getJobVersion() > job.record().getVersion()
              || job.findVersion(end.getJobVersion()) != null);
    }

    private boolean isRecordedInSlot(JobState job) {
      Slot slot = job.slots().get(slotIndex);
      return slot != null
          && (slot.getLastEnd().getTaskId() == getId()
              || slot.getEarlierFailuresList().stream()
                  .anyMatch(earlier -> earlier.getTaskId() == getId()));
    }

    /** Returns whether the task has failed, and its slot has had no task since. */
    public boolean isUnresolvedFailure(ClusterState state) {
      JobState job = failureCount == 0 ? null : state.findVisibleJob(jobName);
      Slot slot = job == null ? null : job.slots().get(slotIndex);
      return job != null
          && slot != null
          && !slot.hasTask()
          && (TaskEnds.isFailure(end.getReason(), job.getSpec().getType())
              || (end.getReason() != StopReason.COMPLETED
                  && TaskEnds.hasExhaustedAttempts(job, slot)));
    }

    @Override
    public long getId() {
      return end.getTaskId();
    }

    @Override
    public int getWorkerId() {
      return end.getWorkerId();
    }

    @Override
    public TaskState getState() {
      return TaskState.STOPPED;
    }

    @Override
    public TaskInfo renderTask(ClusterState state, Visibility visibility, LeaseEnds leaseEnds) {
      return new TaskInfo(
          end.getTaskId(),
          Namespaces.getLocalName(jobName),
          slotIndex,
          end.getJobVersion(),
          getWorkerName(state, end.getWorkerId(), end.getTaskId()),
          TaskState.STOPPED,
          false,
          Map.of(),
          toInstantOrNull(end.getStartedAtMs()),
          toInstantOrNull(end.getEndedAtMs()),
          ApiJson.formatEnum(end.getReason()),
          Slots.hasExitCode(end) ? end.getExitCode() : null,
          emptyToNull(TaskText.ofDetail(end).formatFor(visibility)),
          failureCount,
          Namespaces.getNamespace(jobName),
          null,
          null,
          null);
    }
  }
}
