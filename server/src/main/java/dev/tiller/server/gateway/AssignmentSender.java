package dev.tiller.server.gateway;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.TaskLaunch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds one connection's assignments from primary records, and remembers what it has sent. */
final class AssignmentSender {
  private long sentVersion;
  private long lastLaunchedTaskId;
  private List<Long> sentStoppingIds = List.of();
  // For each slot of sentWorker, the id of its only task if that is healthy, or else 0. Reading
  // every unchanged slot again would cost two cache misses each.
  private @Nullable WorkerState sentWorker;
  private long[] sentHealthyIds = {};

  /** Takes the worker's word for the version that it has, which may be from another gateway. */
  void resetVersion(long appliedVersion) {
    sentVersion = appliedVersion;
    lastLaunchedTaskId = 0;
    sentStoppingIds = List.of();
  }

  /** Sends the assignment if the worker lacks its version. */
  void sendIfNewer(Session session, ClusterState state, WorkerState worker) {
    if (worker.assignmentVersion() <= sentVersion) {
      return;
    }
    Assignment.Builder builder = Assignment.newBuilder().setVersion(worker.assignmentVersion());
    long[] healthyIds = new long[worker.getSlotCount()];
    for (int index = 0; index < healthyIds.length; index++) {
      if (sentWorker != null
          && worker.hasSameSlot(sentWorker, index)
          && sentHealthyIds[index] != 0) {
        healthyIds[index] = sentHealthyIds[index];
        builder.addHealthyTaskIds(healthyIds[index]);
        continue;
      }
      AssignedSlot assigned = worker.slots().get(index);
      List<Task> tasks = Slots.getLiveTasks(assigned.slot());
      int healthyCount = builder.getHealthyTaskIdsCount();
      for (Task task : tasks) {
        if (isOwnTask(task, worker)) {
          addTask(builder, state, assigned, task);
        }
      }
      if (tasks.size() == 1 && builder.getHealthyTaskIdsCount() > healthyCount) {
        healthyIds[index] = tasks.getFirst().getId();
      }
    }
    sentWorker = worker;
    sentHealthyIds = healthyIds;
    Assignment assignment = builder.build();
    sentVersion = assignment.getVersion();
    sentStoppingIds = assignment.getStoppingTaskIdsList();
    session.sendMessage(GatewayMessage.newBuilder().setAssignment(assignment));
  }

  /**
   * Sends the assignment only if it starts or stops a task. Other changes wait for a grant.
   *
   * @param checked an earlier state of the worker that was passed here, whose slots are skipped
   */
  void sendIfUrgent(
      Session session, ClusterState state, WorkerState worker, @Nullable WorkerState checked) {
    for (int index = 0; index < worker.getSlotCount(); index++) {
      if (checked != null && worker.hasSameSlot(checked, index)) {
        continue;
      }
      Slot slot = worker.getSlot(index);
      if (isUnsentOrder(slot.getTask(), worker)
          || (slot.getPredecessorsCount() > 0
              && slot.getPredecessorsList().stream().anyMatch(t -> isUnsentOrder(t, worker)))) {
        sendIfNewer(session, state, worker);
        return;
      }
    }
  }

  private boolean isUnsentOrder(Task task, WorkerState worker) {
    boolean unsent =
        Slots.isStopping(task)
            ? !sentStoppingIds.contains(task.getId())
            : !Slots.isStarted(task) && task.getId() > lastLaunchedTaskId;
    return unsent && isOwnTask(task, worker);
  }

  private static boolean isOwnTask(Task task, WorkerState worker) {
    return task.getIncarnation() == worker.incarnation() && task.getWorkerId() == worker.id();
  }

  private void addTask(
      Assignment.Builder assignment, ClusterState state, AssignedSlot assigned, Task task) {
    if (Slots.isStopping(task)) {
      assignment.addStoppingTaskIds(task.getId());
      return;
    }
    TaskLaunch launch = null;
    if (!Slots.isStarted(task)) {
      lastLaunchedTaskId = Math.max(lastLaunchedTaskId, task.getId());
      launch = createLaunch(state, assigned, task);
    }
    if (launch != null) {
      assignment.addLaunches(launch);
    } else if (task.getHealthy()) {
      assignment.addHealthyTaskIds(task.getId());
    } else {
      assignment.addUnhealthyTaskIds(task.getId());
    }
  }

  /** Returns null if the task's spec is gone, or if its slot holds a second task by damage. */
  private static @Nullable TaskLaunch createLaunch(
      ClusterState state, AssignedSlot assigned, Task task) {
    JobState job = state.findJob(assigned.jobName());
    JobVersion version = job == null ? null : job.findRevision(task.getRevision());
    if (version == null || !mayStart(assigned.slot(), task)) {
      return null;
    }
    JobSpec spec = version.getSpec();
    if (spec.getTask().getLeaseMs() != task.getLeaseMs()) {
      return null;
    }
    return TaskLaunch.newBuilder()
        .setTaskId(task.getId())
        .setJobName(assigned.jobName())
        .setSlotIndex(assigned.slot().getIndex())
        .setJobVersion(task.getJobVersion())
        .setJobType(spec.getType())
        .setTemplate(spec.getTask())
        .addAllPorts(task.getPortsList())
        .setMinHealthyMs(spec.getUpdate().getMinHealthyMs())
        .build();
  }

  private static boolean mayStart(Slot slot, Task task) {
    for (Task predecessor : slot.getPredecessorsList()) {
      if (!Slots.isStopping(predecessor)
          || predecessor.getWorkerId() != task.getWorkerId()
          || predecessor.getIncarnation() != task.getIncarnation()) {
        return false;
      }
    }
    return true;
  }
}
