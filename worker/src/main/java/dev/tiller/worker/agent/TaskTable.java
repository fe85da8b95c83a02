package dev.tiller.worker.agent;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Longs;
import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.EarlierTask;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.TaskReports;
import dev.tiller.worker.driver.Driver;
import dev.tiller.worker.driver.Driver.RetainedTask;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reconciles the driver's tasks with the assignment, and tracks which reports are unrecorded. */
final class TaskTable {
  /** A task starts only with this much of its lease left, or half if that is less. */
  private static final long SUFFICIENT_LEASE_NANOS = SECONDS.toNanos(5);

  /** An eighth of a gateway's window of launches. Below it, a waiting task costs no report. */
  private static final int MAX_UNREPORTED_LAUNCH_BYTES = 1 << 20;

  /** A start that takes longer is reported, because an update or a drain waits for a report. */
  private static final long SLOW_START_NANOS = SECONDS.toNanos(10);

  static final int MAX_REPORTS_PER_MESSAGE = 1000;

  /** So many ended batch tasks are remembered, in case a forced recovery loses their records. */
  private static final int MAX_REMOVED_TASK_COUNT = 1024;

  /** What the latest assignment says of a task. */
  private enum Listing {
    LAUNCH,
    HEALTHY,
    UNHEALTHY,
    STOPPING,
    ABSENT
  }

  private enum Phase {
    WAITING,
    /** The driver has the task, and has not reported its end. */
    STARTED,
    ENDED
  }

  private static final class TrackedTask {
    final long id;

    /** The default instance for a task whose launch this incarnation has not received. */
    TaskLaunch launch = TaskLaunch.getDefaultInstance();

    /** Lets the search for predecessors skip most tasks without loading their launch. */
    int slotHash;

    Phase phase = Phase.WAITING;
    Listing listing = Listing.LAUNCH;
    CheckFailure listedCheckFailure = CheckFailure.NO_CHECK_FAILURE;
    long listedVersion = -1;
    @Nullable TaskReport report;
    boolean queued;

    /** The servers mean another task by this id, so this one's health and result are not theirs. */
    boolean superseded;

    /** The index in {@code tasks}. */
    int position;

    /** The last renewal before the report was sent. */
    long precedingRequestId;

    /** Of the first renewal whose grant found the task starting, without a report. */
    @Nullable Long startingSinceNanos;

    TrackedTask(long id) {
      this.id = id;
    }

    void setLaunch(TaskLaunch launch) {
      this.launch = launch;
      this.slotHash = launch.getJobName().hashCode() * 31 + launch.getSlotIndex();
    }

    boolean hasUnrecordedReport() {
      if (report == null) {
        return false;
      } else if (report.getCompleted()) {
        // No assignment confirms a completion, so it is repeated at each renewal until the exit.
        return listing != Listing.ABSENT;
      }
      return switch (listing) {
        case LAUNCH -> true;
        case HEALTHY -> phase == Phase.ENDED || !report.getHealthy();
        case UNHEALTHY ->
            phase == Phase.ENDED
                || report.getHealthy()
                || report.getCheckFailure() != listedCheckFailure;
        case STOPPING -> phase == Phase.ENDED;
        case ABSENT -> false;
      };
    }

    boolean mayHaveRunBatchWork() {
      return launch.getWorkId() != 0
          && (report == null || report.getStopReason() != StopReason.START_FAILED);
    }

    EarlierTask toEarlierTask() {
      return EarlierTask.newBuilder()
          .setTaskId(id)
          .setJobName(launch.getJobName())
          .setSlotIndex(launch.getSlotIndex())
          .setWorkId(launch.getWorkId())
          .setCompleted(
              report != null
                  && (report.getCompleted() || report.getStopReason() == StopReason.COMPLETED))
          .build();
    }

    boolean isLaunchedBy(TaskLaunch other) {
      return launch.getJobName().equals(other.getJobName())
          && launch.getSlotIndex() == other.getSlotIndex()
          && launch.getJobVersion() == other.getJobVersion();
    }

    boolean precedesTask(TrackedTask other) {
      return slotHash == other.slotHash
          && id < other.id
          && launch.getSlotIndex() == other.launch.getSlotIndex()
          && launch.getJobName().equals(other.launch.getJobName());
    }
  }

  private final Driver driver;
  private final InputTable inputs;
  private final VolumeTable volumes;
  private final Long2ObjectSortedMap<TrackedTask> tasksById = new Long2ObjectRBTreeMap<>();

  /** The values of tasksById, for iteration without allocation. */
  private final List<TrackedTask> tasks = new ArrayList<>();

  private final Set<TrackedTask> absentTasks = new LinkedHashSet<>();

  /** The pending tasks whose launch a gateway has withheld. */
  private final LongSortedSet withheldIds = new LongRBTreeSet();

  private final List<TrackedTask> waitingTasks = new ArrayList<>();
  private final List<TrackedTask> reportQueue = new ArrayList<>();
  private final Queue<EarlierTask> removedBatchTasks = EvictingQueue.create(MAX_REMOVED_TASK_COUNT);
  private int shortestLeaseMs = Integer.MAX_VALUE;
  private boolean hasDeferredLease;

  TaskTable(Driver driver, InputTable inputs, VolumeTable volumes) {
    this.volumes = volumes;
    this.inputs = inputs;
    this.driver = driver;
  }

  void adoptTask(RetainedTask retained) {
    addTask(retained.launch().getTaskId(), retained.launch()).phase = Phase.STARTED;
    inputs.addTask(retained.launch(), true);
    recordReport(retained.report());
  }

  /** A task with an id above {@code baseLastTaskId} is absent unless the assignment lists it. */
  void applyAssignment(Assignment assignment, long baseLastTaskId) {
    long version = assignment.getVersion();
    for (int index = 0; index < assignment.getStoppingTaskIdsCount(); index++) {
      recordListing(assignment.getStoppingTaskIds(index), Listing.STOPPING, version);
    }
    for (int index = 0; index < assignment.getHealthyTaskIdsCount(); index++) {
      recordListing(assignment.getHealthyTaskIds(index), Listing.HEALTHY, version);
    }
    for (int index = 0; index < assignment.getUnhealthyTaskIdsCount(); index++) {
      long taskId = assignment.getUnhealthyTaskIds(index);
      recordListing(taskId, Listing.UNHEALTHY, version);
      requireNonNull(tasksById.get(taskId)).listedCheckFailure =
          assignment.getCheckFailuresOrDefault(taskId, CheckFailure.NO_CHECK_FAILURE);
    }
    for (int index = 0; index < assignment.getLaunchesCount(); index++) {
      TaskLaunch launch = assignment.getLaunches(index);
      TrackedTask known = tasksById.get(launch.getTaskId());
      if (known == null) {
        waitingTasks.add(addTask(launch.getTaskId(), launch));
        inputs.addTask(launch, false);
      } else if (isLaunchWithheld(known.id)) {
        addWithheldLaunch(launch);
      } else if (known.launch.hasTemplate() && !known.isLaunchedBy(launch)) {
        // A history that this worker has left gave the same id to another task.
        known.superseded = true;
        stopTask(known, StopReason.WORKER_STOPPED);
      }
      recordListing(launch.getTaskId(), Listing.LAUNCH, version);
    }
    for (int index = 0; index < assignment.getWithheldTaskIdsCount(); index++) {
      long taskId = assignment.getWithheldTaskIds(index);
      if (!tasksById.containsKey(taskId)) {
        addTask(taskId, TaskLaunch.getDefaultInstance());
        withheldIds.add(taskId);
      }
      recordListing(taskId, Listing.LAUNCH, version);
    }
    if (!tasksById.isEmpty() && tasksById.lastLongKey() > baseLastTaskId) {
      for (TrackedTask task : tasksById.tailMap(baseLastTaskId + 1).values()) {
        if (task.listedVersion != version) {
          absentTasks.add(task);
        }
      }
    }
    for (int index = 0; index < assignment.getRemovedTaskIdsCount(); index++) {
      TrackedTask task = tasksById.get(assignment.getRemovedTaskIds(index));
      if (task != null) {
        absentTasks.add(task);
      }
    }
    removeAbsentTasks();
    if (assignment.getDeletedVolumeIdsCount() > 0) {
      volumes.deleteVolumes(assignment.getDeletedVolumeIdsList());
    }
  }

  boolean isLaunchWithheld(long taskId) {
    return withheldIds.contains(taskId);
  }

  /** Returns a view in ascending order. */
  LongSortedSet getWithheldIds() {
    return withheldIds;
  }

  /** Ignores the launch unless its task is still waiting for it. */
  void addWithheldLaunch(TaskLaunch launch) {
    if (withheldIds.remove(launch.getTaskId())) {
      TrackedTask task = requireNonNull(tasksById.get(launch.getTaskId()));
      task.setLaunch(launch);
      includeLease(task);
      waitingTasks.add(task);
      inputs.addTask(launch, false);
    }
  }

  /** Ends the task if it is still waiting for its launch, which no gateway can build. */
  void endWithheldTask(long taskId) {
    if (isLaunchWithheld(taskId)) {
      endUnstartedTask(requireNonNull(tasksById.get(taskId)), StopReason.WORKER_STOPPED, "");
    }
  }

  /**
   * Starts each waiting task whose slot is free and whose lease suffices.
   *
   * @param renewalSequence that of the last honored grant
   * @return whether a task waits because too little of its lease is left
   */
  boolean startWaitingTasks(long leaseAgeNanos, long renewalSequence) {
    hasDeferredLease = false;
    boolean needsGrant = false;
    int retainedCount = 0;
    for (int index = 0; index < waitingTasks.size(); index++) {
      TrackedTask task = waitingTasks.get(index);
      if (task.phase != Phase.WAITING) {
        continue;
      }
      long leaseNanos = MILLISECONDS.toNanos(task.launch.getTemplate().getLeaseMs());
      boolean leaseSuffices =
          leaseNanos - leaseAgeNanos >= Math.min(leaseNanos / 2, SUFFICIENT_LEASE_NANOS);
      needsGrant |= !leaseSuffices;
      long leaseAfterSequence = task.launch.getLeaseAfterSequence();
      boolean hasLease = leaseAfterSequence == 0 || renewalSequence > leaseAfterSequence;
      hasDeferredLease |= !hasLease;
      TaskInputs taskInputs = inputs.findInputs(task.id);
      if (taskInputs != null && !taskInputs.getError().isEmpty()) {
        endUnstartedTask(task, StopReason.START_FAILED, taskInputs.getError());
      } else if (taskInputs != null
          && hasLease
          && leaseSuffices
          && !hasLivePredecessor(task)
          && isVolumeReady(task)) {
        task.phase = Phase.STARTED;
        String error = inputs.startTask(task.launch, taskInputs);
        if (error != null) {
          endUnstartedTask(task, StopReason.START_FAILED, error);
        }
      } else {
        waitingTasks.set(retainedCount++, task);
      }
    }
    while (waitingTasks.size() > retainedCount) {
      waitingTasks.removeLast();
    }
    reportWaitingTasks();
    return needsGrant;
  }

  /** Returns whether the last {@link #startWaitingTasks} left a task whose lease has not begun. */
  boolean hasDeferredLease() {
    return hasDeferredLease;
  }

  /** A gateway holds back later launches until the worker has reported on the earlier ones. */
  private void reportWaitingTasks() {
    long unreportedBytes = 0;
    for (int index = 0; index < waitingTasks.size(); index++) {
      TrackedTask task = waitingTasks.get(index);
      if (task.phase != Phase.WAITING || task.report != null) {
        continue;
      }
      unreportedBytes += task.launch.getSerializedSize();
      if (unreportedBytes > MAX_UNREPORTED_LAUNCH_BYTES
          && hasLivePredecessor(task)
          && inputs.tryReserveLaunch(task.launch)) {
        reportWait(task, "waiting for the exit of the slot's previous task");
      }
    }
  }

  /**
   * Reports the tasks that hang in their volume's check or in the driver, as on an unresponsive
   * file system. Call it at each grant, with the time at which its renewal was sent.
   */
  void reportSlowStarts(long sentNanos) {
    for (int index = 0; index < tasks.size(); index++) {
      TrackedTask task = tasks.get(index);
      boolean isInDriver = task.phase == Phase.STARTED;
      if (task.report != null
          || task.listing != Listing.LAUNCH
          || !(isInDriver || volumes.isCheckPending(task.id))) {
        continue;
      }
      if (task.startingSinceNanos == null) {
        task.startingSinceNanos = sentNanos;
      } else if (sentNanos - task.startingSinceNanos >= SLOW_START_NANOS
          && (isInDriver || inputs.tryReserveLaunch(task.launch))) {
        reportWait(
            task,
            isInDriver
                ? "waiting for the program to start"
                : "waiting for the check of its volume");
      }
    }
  }

  private void reportWait(TrackedTask task, String detail) {
    recordReport(
        TaskReport.newBuilder()
            .setTaskId(task.id)
            .setPreparing(true)
            .setDetail(detail)
            .setReportNumber(Driver.WAITING_REPORT_NUMBER)
            .build());
  }

  /** Makes no structural change to the table, since the driver calls it during iterations. */
  void recordReport(TaskReport report) {
    TrackedTask task = tasksById.get(report.getTaskId());
    if (task == null) {
      return;
    }
    task.report =
        report.getStopReason() == StopReason.COMPLETED
            ? report.toBuilder().setWorkId(task.launch.getWorkId()).build()
            : report;
    if (report.getStopReason() != StopReason.NONE) {
      task.phase = Phase.ENDED;
      withheldIds.remove(task.id);
      inputs.removeTask(task.id);
      if (task.listing == Listing.ABSENT) {
        driver.releaseTask(task.id);
      }
    } else if (!report.getPreparing()) {
      inputs.recordRunning(task.id);
    }
    queueReport(task);
  }

  /** Queues each unrecorded report that was sent before the renewal {@code requestId}. */
  void queueReportsSentBefore(long requestId) {
    for (int index = 0; index < tasks.size(); index++) {
      if (tasks.get(index).precedingRequestId < requestId) {
        queueReport(tasks.get(index));
      }
    }
  }

  /** Returns the next message of queued reports, or null if there is none. */
  TaskReports.@Nullable Builder pollReports(long lastRequestId) {
    if (reportQueue.isEmpty()) {
      return null;
    }
    TaskReports.Builder builder = TaskReports.newBuilder();
    List<TrackedTask> batch =
        reportQueue.subList(0, Math.min(reportQueue.size(), MAX_REPORTS_PER_MESSAGE));
    for (TrackedTask task : batch) {
      task.queued = false;
      task.precedingRequestId = lastRequestId;
      if (!task.superseded) {
        builder.addReports(requireNonNull(task.report));
      } else if (task.phase == Phase.ENDED) {
        builder.addReportsBuilder().setTaskId(task.id).setStopReason(StopReason.WORKER_STOPPED);
      }
    }
    batch.clear();
    return builder;
  }

  boolean hasEarlierTasks() {
    return !removedBatchTasks.isEmpty()
        || tasks.stream().anyMatch(TrackedTask::mayHaveRunBatchWork);
  }

  /** Returns the latest removed batch tasks, and then the present ones. */
  List<EarlierTask> listEarlierTasks() {
    return Stream.concat(
            removedBatchTasks.stream(),
            tasksById.values().stream()
                .filter(TrackedTask::mayHaveRunBatchWork)
                .map(TrackedTask::toEarlierTask))
        .toList();
  }

  void stopAllTasks() {
    tasks.forEach(task -> stopTask(task, StopReason.WORKER_STOPPED));
  }

  boolean hasStartedTasks() {
    return tasks.stream().anyMatch(task -> task.phase == Phase.STARTED);
  }

  boolean hasEnded(long taskId) {
    TrackedTask task = tasksById.get(taskId);
    return task == null || task.phase == Phase.ENDED;
  }

  /**
   * Returns about how long it is until a running task gets the stop signal for its lease, or
   * Long.MAX_VALUE if no task can still be saved.
   */
  long findLeaseHeadroomNanos(long leaseAgeNanos, long promisedNanos) {
    long shortestNanos = Long.MAX_VALUE;
    for (TrackedTask task : tasks) {
      long leaseNanos = MILLISECONDS.toNanos(task.launch.getTemplate().getLeaseMs());
      if (task.phase == Phase.STARTED && (leaseAgeNanos < leaseNanos || promisedNanos > 0)) {
        long promisedHeadroomNanos =
            promisedNanos - MILLISECONDS.toNanos(Promises.PROMISE_MILLIS) / 5;
        shortestNanos =
            Math.min(
                shortestNanos,
                Longs.max(0, leaseNanos * 4 / 5 - leaseAgeNanos, promisedHeadroomNanos));
      }
    }
    return shortestNanos;
  }

  /** Returns 24 days if there is no task. */
  long getShortestLeaseNanos() {
    return MILLISECONDS.toNanos(shortestLeaseMs);
  }

  private TrackedTask addTask(long taskId, TaskLaunch launch) {
    var task = new TrackedTask(taskId);
    task.setLaunch(launch);
    tasksById.put(taskId, task);
    task.position = tasks.size();
    tasks.add(task);
    includeLease(task);
    return task;
  }

  private void includeLease(TrackedTask task) {
    if (task.launch.hasTemplate()) {
      shortestLeaseMs = Math.min(shortestLeaseMs, task.launch.getTemplate().getLeaseMs());
    }
  }

  private void recordListing(long taskId, Listing listing, long version) {
    TrackedTask task = tasksById.get(taskId);
    boolean isUnknown =
        task == null
            || (listing != Listing.LAUNCH
                && listing != Listing.STOPPING
                && isLaunchWithheld(taskId));
    if (task == null) {
      task = addTask(taskId, TaskLaunch.getDefaultInstance());
    }
    boolean newlyStopping = listing == Listing.STOPPING && task.listing != Listing.STOPPING;
    absentTasks.remove(task);
    task.listing = listing;
    task.listedVersion = version;
    if (isUnknown) {
      endUnstartedTask(task, StopReason.WORKER_STOPPED, "");
    } else if (newlyStopping) {
      // The controller records its own reason.
      stopTask(task, StopReason.JOB_STOPPED);
    }
  }

  private void stopTask(TrackedTask task, StopReason reason) {
    switch (task.phase) {
      case WAITING -> endUnstartedTask(task, reason, "");
      case STARTED -> driver.stopTask(task.id, reason);
      case ENDED -> {}
    }
  }

  private void endUnstartedTask(TrackedTask task, StopReason reason, String detail) {
    endUnstartedTask(task, TaskReport.newBuilder().setStopReason(reason).setDetail(detail));
  }

  /** The report may arrive after this agent's end, so the next one must not start the task. */
  private void endUnstartedTask(TrackedTask task, TaskReport.Builder builder) {
    TaskReport report = builder.setTaskId(task.id).setReportNumber(Integer.MAX_VALUE).build();
    if (task.listing == Listing.LAUNCH) {
      task.phase = Phase.STARTED;
      withheldIds.remove(task.id);
      driver.rejectTask(task.launch.toBuilder().setTaskId(task.id).clearTemplate().build(), report);
    } else {
      recordReport(report);
    }
  }

  /** An absent task that still runs stays until it has exited, to hold back its successor. */
  private void removeAbsentTasks() {
    boolean removedShortestLease = false;
    for (Iterator<TrackedTask> iterator = absentTasks.iterator(); iterator.hasNext(); ) {
      TrackedTask task = iterator.next();
      boolean newlyAbsent = task.listing != Listing.ABSENT;
      task.listing = Listing.ABSENT;
      if (newlyAbsent && task.phase == Phase.STARTED) {
        driver.killTask(task.id, StopReason.LOST);
      }
      if (task.phase != Phase.STARTED) {
        task.phase = Phase.ENDED;
        driver.releaseTask(task.id);
        tasksById.remove(task.id);
        if (task.mayHaveRunBatchWork()) {
          removedBatchTasks.add(task.toEarlierTask());
        }
        withheldIds.remove(task.id);
        volumes.removeTask(task.id);
        inputs.removeTask(task.id);
        iterator.remove();
        tasks.getLast().position = task.position;
        tasks.set(task.position, tasks.getLast());
        tasks.removeLast();
        removedShortestLease |= task.launch.getTemplate().getLeaseMs() == shortestLeaseMs;
      }
    }
    if (removedShortestLease) {
      updateShortestLease();
    }
  }

  private void updateShortestLease() {
    int previousLeaseMs = shortestLeaseMs;
    shortestLeaseMs = Integer.MAX_VALUE;
    for (int index = 0; index < tasks.size() && shortestLeaseMs != previousLeaseMs; index++) {
      includeLease(tasks.get(index));
    }
  }

  /** Ends the task if its volume is unusable. */
  private boolean isVolumeReady(TrackedTask task) {
    TaskReport check = volumes.pollCheck(task.launch);
    if (check != null && check.getStopReason() != StopReason.NONE) {
      endUnstartedTask(task, check.toBuilder());
    }
    return check != null && task.phase == Phase.WAITING;
  }

  private boolean hasLivePredecessor(TrackedTask task) {
    for (int index = 0; index < tasks.size(); index++) {
      TrackedTask other = tasks.get(index);
      if (other.phase != Phase.ENDED && other.precedesTask(task)) {
        return true;
      }
    }
    return false;
  }

  private void queueReport(TrackedTask task) {
    if (!task.queued && task.hasUnrecordedReport()) {
      task.queued = true;
      reportQueue.add(task);
    }
  }
}
