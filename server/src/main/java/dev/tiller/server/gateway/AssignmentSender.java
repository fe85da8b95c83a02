package dev.tiller.server.gateway;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.ChunkIndex;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Histories;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.PendingDeletions;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.LaunchRequest;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Standby;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.TaskLaunches;
import dev.tiller.server.gateway.Launches.Pending;
import dev.tiller.server.tracing.Hop;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds one connection's assignments from primary records, and remembers what it has sent. See
 * journal/worker-protocol.md.
 */
final class AssignmentSender {
  /**
   * An assignment lists the oldest pending tasks whose launches fit this size, and omits the rest
   * until the worker has reported on those. Every gateway omits the same, and a task that was
   * listed stays listed. With the ids of a full worker, this is within the frame limit.
   */
  private static final int LAUNCH_WINDOW_BYTES = 8 << 20;

  /** Assignments wait while the worker has not confirmed this much, which bounds the send queue. */
  private static final int MAX_UNCONFIRMED_BYTES = 8 << 20;

  /**
   * Launches are withheld beyond this many unconfirmed bytes, and an answer to a request ends after
   * as many. So little precedes a grant. See journal/redundant-paths.md.
   */
  private static final int LAUNCH_BURST_BYTES = 32 << 10;

  private static final int CONFIRMATION_BYTES = LAUNCH_BURST_BYTES / 2;

  private final WorkerConnection connection;
  private final LaunchVerifier verifier;
  private final PeerContents peerContents;
  private final ChunkIndex sentChunks = new ChunkIndex();

  /** The size of each launch that the last assignment lists. */
  private final Long2IntMap launchBytesByTask = new Long2IntOpenHashMap(0);

  private long launchBytes;
  private boolean launchesOmitted;
  private long sentVersion;
  private long lastLaunchId;
  private HistoryPosition workerPosition = HistoryPosition.getDefaultInstance();

  /** What the last assignment was built from; null if the next must be a full one. */
  private @Nullable WorkerState sentWorker;

  /** The worker expects every assignment on this connection, so deltas can follow each other. */
  private boolean subscribed;

  private boolean standby;
  private boolean mayWithholdLaunches;

  /** An agent applies no assignment before its first grant, and so could not apply a delta. */
  private boolean granted;

  /** Some task is to be started or stopped, and the worker has not been told. */
  private boolean urgent;

  // The bytes sent up to the assignment that awaits confirmation, and those sent after it.
  private long lastWrittenVersion;
  private long awaitedVersion;
  private long awaitedBytes;
  private long laterBytes;

  AssignmentSender(
      WorkerConnection connection, LaunchVerifier verifier, PeerContents peerContents) {
    this.peerContents = peerContents;
    this.verifier = verifier;
    this.connection = connection;
  }

  void recordRenewal(Renew renew) {
    standby = false;
    mayWithholdLaunches = renew.getRequestsLaunches();
    confirmVersion(
        renew.hasReceivedVersion() ? renew.getReceivedVersion() : renew.getAssignmentVersion());
    subscribe(renew.getPosition(), renew.getAssignmentVersion(), renew.getNeedsFullAssignment());
  }

  void recordStandby(Standby message) {
    standby = true;
    if (message.hasPosition()) {
      granted = true;
      mayWithholdLaunches = true;
      confirmVersion(message.getReceivedVersion());
      subscribe(
          message.getPosition(), message.getAssignmentVersion(), message.getNeedsFullAssignment());
    } else {
      subscribed = false;
    }
  }

  /** Returns the highest id of a task that the worker was told to start, or 0. */
  long getLastLaunchId() {
    return lastLaunchId;
  }

  boolean isSubscribed() {
    return subscribed;
  }

  /** Takes the worker's word for the version that it has, which may be from another gateway. */
  private void subscribe(HistoryPosition position, long appliedVersion, boolean needsFull) {
    workerPosition = position;
    if (!subscribed || appliedVersion == 0 || needsFull) {
      sentVersion = appliedVersion;
      sentWorker = null;
      urgent |= needsFull;
    }
    subscribed = true;
  }

  private void confirmVersion(long version) {
    if (version >= Math.min(awaitedVersion, lastWrittenVersion)) {
      awaitedBytes = version >= lastWrittenVersion ? 0 : laterBytes;
      awaitedVersion = lastWrittenVersion;
      laterBytes = 0;
    }
  }

  void recordPosition(HistoryPosition position) {
    workerPosition = position;
  }

  /** Returns the value of Assignment.contained_position, or null if that is absent. */
  @Nullable HistoryPosition findContainedPosition(ClusterState state, HistoryPosition position) {
    return workerPosition.getTermMarkId() == position.getTermMarkId()
        ? null
        : workerPosition.toBuilder()
            .setSequence(Histories.findTermEnd(state, workerPosition) - 1)
            .build();
  }

  /** Returns false if the worker has seen something that {@code state} does not follow from. */
  boolean isWorkerInHistory(ClusterState state) {
    return Histories.containsPosition(state, workerPosition);
  }

  void recordGrant() {
    granted = true;
  }

  /**
   * Sends the assignment only if it starts or stops a task, or if a repair has restored one that an
   * earlier assignment may have omitted. Other changes wait for a grant.
   *
   * @param checked the state of the worker that was last passed here, or null
   */
  void sendIfUrgent(ClusterState state, WorkerState worker, @Nullable WorkerState checked) {
    if (!urgent) {
      worker.forEachChangedTask(
          checked,
          (taskId, _, oldSlot, newSlot) ->
              urgent |= isOrder(taskId, oldSlot, newSlot) || (checked != null && oldSlot == null));
    }
    if (urgent || launchesOmitted) {
      sendIfNewer(state, worker);
    }
  }

  /**
   * Sends the assignment if the worker has not acted on every start and stop since {@code old}.
   *
   * @param delayNanos for how long the assignment was deferred
   */
  void sendIfUnconfirmed(
      ClusterState state, WorkerState worker, @Nullable WorkerState old, long delayNanos) {
    worker.forEachChangedTask(
        old,
        (taskId, _, oldSlot, newSlot) -> {
          Task task = Slots.findTask(newSlot, taskId);
          urgent |=
              task != null
                  && isOrder(taskId, oldSlot, newSlot)
                  && (mustStop(task) || task.getReportNumber() == 0);
        });
    if (urgent) {
      sendIfNewer(state, worker, delayNanos);
    }
  }

  /** Returns whether the change of the slot starts or stops the task. */
  static boolean isOrder(long taskId, @Nullable Slot oldSlot, @Nullable Slot newSlot) {
    Task task = Slots.findTask(newSlot, taskId);
    if (task == null || !mustStop(task)) {
      return task != null && oldSlot == null && !Slots.isStarted(task);
    }
    Task oldTask = Slots.findTask(oldSlot, taskId);
    return oldTask == null || !mustStop(oldTask);
  }

  /** A task keeps running during its shutdown delay. */
  private static boolean mustStop(Task task) {
    return Slots.isStopping(task) && task.getShutdownDelayMs() == 0;
  }

  /** Sends the assignment if the worker lacks its version. */
  void sendIfNewer(ClusterState state, WorkerState worker) {
    sendIfNewer(state, worker, 0);
  }

  private void sendIfNewer(ClusterState state, WorkerState worker, long delayNanos) {
    if (worker.assignmentVersion() <= sentVersion) {
      urgent = false;
      return;
    }
    if (awaitedBytes + laterBytes >= MAX_UNCONFIRMED_BYTES
        || !isWorkerInHistory(state)
        || hasLostLiveTask(state, worker)) {
      return;
    }
    boolean isDelta = granted && sentWorker != null && !launchesOmitted;
    Assignment.Builder assignment = createAssignment(state, worker, isDelta ? sentWorker : null);
    HistoryPosition contained = findContainedPosition(state, assignment.getPosition());
    if (contained != null) {
      assignment
          .setContainedPosition(contained)
          .addAllIntermediatePositions(Histories.listIntermediatePositions(state, contained));
    }
    Assignment built = assignment.setDelayNanos(delayNanos).build();
    laterBytes += built.getSerializedSize();
    if (awaitedBytes + laterBytes >= CONFIRMATION_BYTES) {
      built = assignment.setNeedsConfirmation(true).build();
    }
    sentVersion = worker.assignmentVersion();
    lastWrittenVersion = sentVersion;
    sentWorker = worker;
    urgent = false;
    connection.sendToWorker(GatewayMessage.newBuilder().setAssignment(built).build());
  }

  /**
   * Returns whether a task has left the worker's derived list, but not its job's slot. An
   * assignment would stop it, so none is sent until the scrubber has rebuilt the list.
   */
  private boolean hasLostLiveTask(ClusterState state, WorkerState worker) {
    boolean[] isLost = {false};
    if (sentWorker != null) {
      worker.forEachChangedTask(
          sentWorker,
          (taskId, jobName, oldSlot, newSlot) -> {
            JobState job = newSlot == null ? state.findJob(jobName) : null;
            if (job != null && oldSlot != null) {
              Task task = Slots.findTask(job.slots().get(oldSlot.getIndex()), taskId);
              isLost[0] |= task != null && task.getWorkerId() == worker.id();
            }
          });
    }
    return isLost[0];
  }

  /** Returns a delta from {@code base}, unless that is null or the launches exceed the window. */
  private Assignment.Builder createAssignment(
      ClusterState state, WorkerState worker, @Nullable WorkerState base) {
    Assignment.Builder assignment =
        Assignment.newBuilder()
            .setVersion(worker.assignmentVersion())
            .setPosition(Histories.getPosition(state));
    if (base == null) {
      launchBytesByTask.clear();
      launchBytes = 0;
    } else {
      assignment.setBaseVersion(sentVersion);
    }
    List<Long> deletedVolumeIds = PendingDeletions.listIds(state, worker.worker());
    if (base == null || !PendingDeletions.listIds(state, base.worker()).equals(deletedVolumeIds)) {
      assignment.addAllDeletedVolumeIds(deletedVolumeIds);
    }
    List<Pending> launches = new ArrayList<>();
    worker.forEachChangedTask(
        base,
        (taskId, jobName, _, slot) -> {
          Task task = Slots.findTask(slot, taskId);
          if (slot == null || task == null) {
            assignment.addRemovedTaskIds(taskId);
            launchBytes -= launchBytesByTask.remove(taskId);
          } else if (task.getIncarnation() == worker.incarnation()) {
            listTask(assignment, launches, state, jobName, slot, task);
          }
        });
    launches.sort(
        Comparator.comparing(AssignmentSender::isPreparing)
            .thenComparingLong(launch -> launch.task().getId()));
    int listedCount = admitLaunches(launches);
    launchesOmitted = false;
    for (Pending launch : launches.subList(listedCount, launches.size())) {
      if (!isPreparing(launch)) {
        launchesOmitted = true;
      } else {
        listWithoutLaunch(assignment, launch.task().getId());
      }
    }
    if (launchesOmitted && base != null) {
      return createAssignment(state, worker, null);
    }
    long unconfirmedBytes = awaitedBytes + laterBytes;
    boolean mayBeCopy = standby || base == null;
    for (Pending launch : launches.subList(0, listedCount)) {
      if (mayWithholdLaunches
          && (unconfirmedBytes >= LAUNCH_BURST_BYTES || (mayBeCopy && launch.isLarge()))) {
        assignment.addWithheldTaskIds(launch.task().getId());
      } else if (!verifier.isIntact(state, launch.job())) {
        listWithoutLaunch(assignment, launch.task().getId());
      } else {
        TaskLaunch complete = buildLaunch(state, launch);
        if (complete == null) {
          launchBytes -= launchBytesByTask.remove(launch.task().getId());
          assignment.addUnhealthyTaskIds(launch.task().getId());
        } else {
          unconfirmedBytes += complete.getSerializedSize();
          assignment.addLaunches(complete);
        }
      }
    }
    return assignment;
  }

  /**
   * A worker that lacks the launch requests it from its gateways. One that cannot ends the task.
   */
  private void listWithoutLaunch(Assignment.Builder assignment, long taskId) {
    if (mayWithholdLaunches) {
      assignment.addWithheldTaskIds(taskId);
    } else {
      assignment.addUnhealthyTaskIds(taskId);
    }
  }

  /** Returns whether the worker has reported on the pending task, and so has its launch. */
  private static boolean isPreparing(Pending launch) {
    return launch.task().getReportNumber() > 0;
  }

  /** Answers a LaunchRequest. {@code worker} is null if the connection does not hold its record. */
  void sendLaunches(ClusterState state, @Nullable WorkerState worker, LaunchRequest request) {
    List<Long> taskIds = request.getTaskIdsList();
    TaskLaunches.Builder answer = TaskLaunches.newBuilder().setPosition(request.getPosition());
    int byteCount = 0;
    for (int index = 0; index < taskIds.size() && byteCount < LAUNCH_BURST_BYTES; index++) {
      long taskId = taskIds.get(index);
      AssignedSlot assigned = worker == null ? null : worker.findSlotOfTask(taskId);
      Task task = assigned == null ? null : Slots.findTask(assigned.slot(), taskId);
      if (worker == null
          || assigned == null
          || task == null
          || task.getIncarnation() != worker.incarnation()
          || !isPending(state, task)) {
        continue;
      }
      Pending launch = Launches.findPending(state, assigned.jobName(), assigned.slot(), task);
      if (launch != null && !verifier.isIntact(state, launch.job())) {
        continue;
      }
      TaskLaunch complete = launch == null ? null : buildLaunch(state, launch);
      if (complete == null) {
        // The damage has changed no slot, so no assignment lists the task again.
        answer.addUnlaunchableTaskIds(taskId);
      } else {
        byteCount += complete.getSerializedSize();
        answer.addLaunches(complete);
      }
    }
    connection.sendToWorker(GatewayMessage.newBuilder().setLaunches(answer).build());
  }

  private static boolean isPending(ClusterState state, Task task) {
    return !Slots.isStopping(task)
        && !Slots.isStarted(task)
        && !Slots.isInDoubt(task, state.getClusterInfo());
  }

  private void listTask(
      Assignment.Builder assignment,
      List<Pending> launches,
      ClusterState state,
      String jobName,
      Slot slot,
      Task task) {
    if (isPending(state, task)) {
      if (launchBytesByTask.containsKey(task.getId())) {
        return;
      }
      Pending launch = Launches.findPending(state, jobName, slot, task);
      if (launch != null) {
        launches.add(launch);
        return;
      }
    }
    launchBytes -= launchBytesByTask.remove(task.getId());
    if (mustStop(task) || Slots.isInDoubt(task, state.getClusterInfo())) {
      assignment.addStoppingTaskIds(task.getId());
      if (task.getExpedited()) {
        assignment.addExpeditedTaskIds(task.getId());
      }
    } else if (task.getHealthy()) {
      assignment.addHealthyTaskIds(task.getId());
    } else {
      assignment.addUnhealthyTaskIds(task.getId());
      if (task.getCheckFailure() != CheckFailure.NO_CHECK_FAILURE) {
        assignment.putCheckFailuresValue(task.getId(), task.getCheckFailureValue());
      }
    }
  }

  /** Returns how many of the first {@code launches} fit the window. */
  private int admitLaunches(List<Pending> launches) {
    int count = 0;
    for (Pending launch : launches) {
      int byteCount = launch.maxBytes();
      if (launchBytes > 0 && launchBytes + byteCount > LAUNCH_WINDOW_BYTES) {
        break;
      }
      launchBytes += byteCount;
      lastLaunchId = Math.max(lastLaunchId, launch.task().getId());
      launchBytesByTask.put(launch.task().getId(), byteCount);
      count++;
    }
    return count;
  }

  /** Returns the launch with the chunks that the worker lacks, or null if a gang's peer is gone. */
  private @Nullable TaskLaunch buildLaunch(ClusterState state, Pending pending) {
    TaskLaunch launch = Launches.createLaunch(state, pending);
    if (pending.task().getGangSize() == 0) {
      return addContents(state, launch, Map.of());
    }
    PeerContents.Peers peers = peerContents.findPeers(state, pending);
    return peers == null
        ? null
        : addContents(
            state,
            launch.toBuilder().setTemplate(peers.appendTo(launch.getTemplate())).build(),
            peers.dataById());
  }

  private TaskLaunch addContents(
      ClusterState state, TaskLaunch launch, Map<ContentId, ByteString> peerChunks) {
    Hop.ASSIGNED.recordNumbers(launch.getTaskId(), 0);
    if (launch.getTemplate().getContentIds().isEmpty()) {
      return launch;
    }
    TaskLaunch.Builder builder = launch.toBuilder();
    sentChunks.useChunks(
        ContentId.listIds(launch.getTemplate()),
        (id, _) -> {
          ByteString data = peerChunks.get(id);
          builder.addContents(data == null ? state.getContents().getData(id) : data);
        });
    sentChunks.evictChunks(_ -> {});
    return builder.build();
  }
}
