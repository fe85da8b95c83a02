package dev.tiller.simulator;

import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.DownloadOrder;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.simulated.TaskObserver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Watches the processes on every machine: P3, single starts, capacity, ports and constraints. */
final class TaskChecker {
  /** One execution of a task. */
  static final class Run {
    final Machine machine;
    final TaskLaunch launch;
    final long startNanos;
    StopReason stopReason = StopReason.NONE;
    long stopNanos;

    private Run(Machine machine, TaskLaunch launch, long startNanos) {
      this.machine = machine;
      this.launch = launch;
      this.startNanos = startNanos;
    }

    boolean isRunning() {
      return stopReason == StopReason.NONE;
    }

    @Override
    public String toString() {
      return "task %d of %s[%d] on %s"
          .formatted(launch.getTaskId(), launch.getJobName(), launch.getSlotIndex(), machine);
    }
  }

  /** A download that finished before a task needed it. */
  record Download(Machine machine, DownloadOrder order, long endNanos) {}

  private record SlotKey(String jobName, int index) {}

  final List<Download> downloads = new ArrayList<>();

  /** Selects the machines whose leases must never run out (P5). */
  Predicate<Machine> mustKeepLease = _ -> false;

  private final EventQueue events;
  private final CommittedLog committedLog;
  private final Map<Long, Run> runsByTaskId = new LinkedHashMap<>();
  private final Map<SlotKey, Run> latestRunsBySlot = new HashMap<>();
  private final Map<Machine, List<Run>> runningByMachine = new LinkedHashMap<>();

  TaskChecker(EventQueue events, CommittedLog committedLog) {
    this.events = events;
    this.committedLog = committedLog;
  }

  Run findRun(long taskId) {
    return runsByTaskId.get(taskId);
  }

  /** Returns every execution of the job's tasks, in the order of their starts. */
  List<Run> getRuns(String jobName) {
    return runsByTaskId.values().stream()
        .filter(run -> run.launch.getJobName().equals(jobName))
        .toList();
  }

  List<Run> getRunning(String jobName) {
    return getRuns(jobName).stream().filter(Run::isRunning).toList();
  }

  List<Run> getRunning(Machine machine) {
    return runningByMachine.getOrDefault(machine, List.of());
  }

  int getStartCount() {
    return runsByTaskId.size();
  }

  TaskObserver createObserver(Machine machine) {
    return new TaskObserver() {
      @Override
      public void onTaskStarted(String workerName, TaskLaunch launch, long nanos) {
        recordStart(new Run(machine, launch, events.getNowNanos()));
      }

      @Override
      public void onTaskStopped(
          String workerName, TaskLaunch launch, StopReason reason, long nanos) {
        recordStop(runsByTaskId.get(launch.getTaskId()), reason);
      }

      @Override
      public void onDownloaded(String workerName, DownloadOrder order) {
        events.traceLine(() -> machine + " has downloaded for " + order.getJobName());
        downloads.add(new Download(machine, order, events.getNowNanos()));
      }
    };
  }

  private void recordStart(Run run) {
    events.traceLine(() -> run + " starts");
    events.recordHistory(run.launch.getTaskId());
    GangChecker.checkStart(run);
    Run earlier = runsByTaskId.put(run.launch.getTaskId(), run);
    if (earlier != null && !isRestartInPlace(earlier, run)) {
      throw new Violation("%s starts twice", run);
    }
    Run previous =
        latestRunsBySlot.put(new SlotKey(run.launch.getJobName(), run.launch.getSlotIndex()), run);
    if (previous != null && previous.isRunning()) {
      throw new Violation("P3: %s starts beside %s", run, previous);
    }
    if (previous != null && previous.launch.getTaskId() > run.launch.getTaskId()) {
      throw new Violation(
          "P3: the fencing token of %s is below that of the earlier %s", run, previous);
    }
    if (run.launch.getTaskId() > committedLog.getLastTaskId()) {
      throw new Violation("P1: %s starts before it is committed", run);
    }
    List<Run> running = runningByMachine.computeIfAbsent(run.machine, _ -> new ArrayList<>());
    for (Run other : running) {
      if (!Collections.disjoint(other.launch.getPortsList(), run.launch.getPortsList())) {
        throw new Violation("%s shares a port with %s", run, other);
      }
      if (!Collections.disjoint(other.launch.getDevicesList(), run.launch.getDevicesList())) {
        throw new Violation("%s shares a device with %s", run, other);
      }
    }
    if (run.launch.getDevicesCount()
            != Placements.countDevices(run.launch.getTemplate().getResources())
        || !run.machine.info.getDevicesList().containsAll(run.launch.getDevicesList())) {
      throw new Violation("%s starts with devices=%s", run, run.launch.getDevicesList());
    }
    running.add(run);
    if (Placements.countSeats(run.launch.getTemplate().getResources()) > 0
        && countUsedSeats() > Placements.SEAT_COUNT) {
      throw new Violation("%s raises the used seats to %d", run, countUsedSeats());
    }
    if (!Placements.hasCapacity(run.machine.info, getRequests(run.machine))) {
      throw new Violation("%s exceeds the worker's capacity, with %s", run, running);
    }
  }

  /** Only the supervisor that ran a task may repeat its id, after the task has exited by itself. */
  private static boolean isRestartInPlace(Run earlier, Run run) {
    return earlier.machine == run.machine
        && run.launch.getJobType() != JobType.BATCH
        && run.launch.getRestartCount() == earlier.launch.getRestartCount() + 1
        && (earlier.stopReason == StopReason.FAILED || earlier.stopReason == StopReason.COMPLETED);
  }

  int countUsedSeats() {
    return runningByMachine.keySet().stream()
        .flatMap(machine -> getRequests(machine).stream())
        .mapToInt(Placements::countSeats)
        .sum();
  }

  List<Resources> getRequests(Machine machine) {
    return getRunning(machine).stream()
        .map(run -> run.launch.getTemplate().getResources())
        .toList();
  }

  private void recordStop(Run run, StopReason reason) {
    events.traceLine(() -> run + " stops as " + reason);
    run.stopReason = reason;
    run.stopNanos = events.getNowNanos();
    runningByMachine.get(run.machine).remove(run);
    if ((reason == StopReason.LEASE_EXPIRED || reason == StopReason.LOST)
        && mustKeepLease.test(run.machine)) {
      throw new Violation(
          "P5: %s stops as %s, although its worker and a quorum are healthy", run, reason);
    }
  }
}
