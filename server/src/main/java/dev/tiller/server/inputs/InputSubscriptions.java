package dev.tiller.server.inputs;

import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.server.gateway.WorkerConnection;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which connection has asked for the inputs of which tasks. Inputs go only to the worker on which
 * the state has a live task that names them. Confined to one thread.
 */
final class InputSubscriptions {
  private static final long SWEEP_INTERVAL_NANOS = 5_000_000_000L;

  private record Revision(String jobName, long revision) {}

  private record Group(RevisionInputs inputs, Map<WorkerConnection, Set<Long>> taskIds) {}

  private final SecretsKeyFile keyFile;
  private final ServiceCache services = new ServiceCache();
  private final Map<Revision, Group> groups = new HashMap<>();
  private final Set<WorkerConnection> closedConnections = new HashSet<>();
  private long sweptNanos;

  InputSubscriptions(SecretsKeyFile keyFile, long nowNanos) {
    this.keyFile = keyFile;
    this.sweptNanos = nowNanos;
  }

  /** Subscribes to those of {@code taskIds} that are the worker's, and sends their inputs. */
  void addTasks(
      ClusterState state, WorkerConnection connection, List<Long> taskIds, long nowNanos) {
    Map<Revision, Group> addedGroups = new LinkedHashMap<>();
    for (long taskId : taskIds) {
      AssignedSlot assigned = findSlot(state, connection, taskId);
      Task task = assigned == null ? null : Slots.findTask(assigned.slot(), taskId);
      JobState job = assigned == null ? null : state.findJob(assigned.jobName());
      JobVersion version =
          task == null || job == null ? null : job.findRevision(task.getRevision());
      if (job == null || version == null) {
        continue;
      }
      var revision = new Revision(job.name(), version.getRevision());
      Group group =
          groups.computeIfAbsent(
              revision,
              _ ->
                  new Group(
                      new RevisionInputs(
                          job.name(), state.unpackSpec(version.getSpec()).getTask(), keyFile),
                      new HashMap<>()));
      group.taskIds().computeIfAbsent(connection, _ -> new LinkedHashSet<>()).add(taskId);
      addedGroups.put(revision, group);
    }
    for (Group group : addedGroups.values()) {
      if (!sendIfChanged(state, group, nowNanos)) {
        sendInputs(state, group, connection);
      }
    }
  }

  void removeConnection(WorkerConnection connection) {
    closedConnections.add(connection);
  }

  void sendChanges(ClusterState state, long nowNanos) {
    if (nowNanos - sweptNanos >= SWEEP_INTERVAL_NANOS) {
      sweptNanos = nowNanos;
      dropEndedTasks(state);
      services.dropUnusedEntries(nowNanos);
    }
    groups.values().forEach(group -> sendIfChanged(state, group, nowNanos));
  }

  private void dropEndedTasks(ClusterState state) {
    for (Group group : groups.values()) {
      group
          .taskIds()
          .forEach(
              (connection, ids) -> ids.removeIf(id -> findSlot(state, connection, id) == null));
      group
          .taskIds()
          .entrySet()
          .removeIf(
              entry -> entry.getValue().isEmpty() || closedConnections.contains(entry.getKey()));
    }
    groups.values().removeIf(group -> group.taskIds().isEmpty());
    closedConnections.clear();
  }

  private boolean sendIfChanged(ClusterState state, Group group, long nowNanos) {
    boolean changed = group.inputs().refreshInputs(state, services, nowNanos);
    if (changed) {
      group.taskIds().keySet().forEach(connection -> sendInputs(state, group, connection));
    }
    return changed;
  }

  private static void sendInputs(ClusterState state, Group group, WorkerConnection connection) {
    List<Long> liveIds =
        group.taskIds().getOrDefault(connection, Set.of()).stream()
            .filter(id -> findSlot(state, connection, id) != null)
            .toList();
    if (!liveIds.isEmpty()) {
      connection.sendToWorker(
          GatewayMessage.newBuilder()
              .setTaskInputs(
                  group.inputs().getInputs().toBuilder()
                      .addAllTaskIds(liveIds)
                      .setSequence(state.getSequence()))
              .build());
    }
  }

  private static @Nullable AssignedSlot findSlot(
      ClusterState state, WorkerConnection connection, long taskId) {
    WorkerState worker = state.findWorker(connection.getWorkerName());
    return worker == null || worker.worker().getKeyRevoked() ? null : worker.findSlotOfTask(taskId);
  }
}
