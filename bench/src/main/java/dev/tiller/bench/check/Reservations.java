package dev.tiller.bench.check;

import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.core.model.StopReason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Infers from the workers' records for how long the servers reserved each task's resources. Under
 * faults that is much longer than the task ran.
 */
final class Reservations {
  /** The tasks that a worker loses to one crash or one expired lease stop within this time. */
  private static final long LOSS_SPREAD_US = 1_000_000;

  private record Slot(String jobId, int index) {}

  private Reservations() {}

  /** Sets {@code placedUs} and {@code releasedUs}. Each worker's runs are in order of start. */
  static void inferIntervals(List<List<Run>> runsByWorker) {
    inferPlacements(runsByWorker.stream().flatMap(List::stream).map(Run::task));
    runsByWorker.parallelStream()
        .forEach(runs -> {
          inferReleases(runs);
          separateSuccessors(runs);
        });
  }

  /**
   * Sets {@code firstRestartUs}. Until their loss is recorded, killed workers also hold the tasks
   * that were placed on them and never started, of which there is no record.
   */
  static void inferFirstRestart(FaultRecord fault, List<List<Run>> runsByWorker) {
    if (fault.event.kind().endsProcess()) {
      fault.firstRestartUs =
          fault.workers.stream()
              .boxed()
              .flatMap(workerIndex -> runsByWorker.get(workerIndex).stream())
              .filter(run ->
                  run.task().reason == StopReason.WORKER_STOPPED
                      && fault.coversTime(run.task().stopUs, 0))
              .mapToLong(Reservations::findRestartUs)
              .filter(restartUs -> restartUs != History.NEVER)
              .min()
              .orElse(0);
    }
  }

  /** Ids increase in the order of placement, so a task was placed before any later one started. */
  static void inferPlacements(Stream<TaskRecord> allTasks) {
    TaskRecord[] tasks = allTasks.toArray(TaskRecord[]::new);
    Arrays.parallelSort(tasks, Comparator.comparingLong(task -> task.id));
    long earliestStartUs = History.NEVER;
    for (TaskRecord task : Arrays.asList(tasks).reversed()) {
      earliestStartUs = Math.min(earliestStartUs, task.startUs);
      task.placedUs = earliestStartUs;
    }
  }

  /**
   * Tasks that ended without an order stay reserved until the servers record their loss, which
   * restarts of servers postpone. The first of their slots to start again bounds that time.
   */
  private static void inferReleases(List<Run> runs) {
    List<Run> lostRuns = new ArrayList<>();
    for (Run run : runs) {
      TaskRecord task = run.task();
      task.releasedUs = task.stopUs;
      if (task.reason == StopReason.WORKER_STOPPED || task.reason == StopReason.LEASE_EXPIRED) {
        lostRuns.add(run);
      }
    }
    lostRuns.sort(Comparator.comparingLong(run -> run.task().stopUs));
    while (!lostRuns.isEmpty()) {
      long lastStopUs = lostRuns.getFirst().task().stopUs + LOSS_SPREAD_US;
      List<Run> loss = lostRuns.stream().takeWhile(run -> run.task().stopUs <= lastStopUs).toList();
      long restartUs = loss.stream().mapToLong(Reservations::findRestartUs).min().orElseThrow();
      if (restartUs != History.NEVER) {
        loss.forEach(run -> run.task().releasedUs = Math.max(run.task().stopUs, restartUs));
      }
      lostRuns.subList(0, loss.size()).clear();
    }
  }

  private static long findRestartUs(Run run) {
    List<TaskRecord> tasks = run.cause().tasks;
    int nextIndex = tasks.indexOf(run.task()) + 1;
    return nextIndex < tasks.size() ? tasks.get(nextIndex).startUs : History.NEVER;
  }

  /** Successive tasks of one slot on one worker share a reservation. */
  private static void separateSuccessors(List<Run> runs) {
    Map<Slot, TaskRecord> predecessors = new HashMap<>();
    for (Run run : runs) {
      TaskRecord task = run.task();
      TaskRecord predecessor = predecessors.put(new Slot(task.jobId, task.slot), task);
      if (predecessor != null) {
        predecessor.releasedUs = Math.min(predecessor.releasedUs, task.startUs);
        task.placedUs = Math.max(task.placedUs, predecessor.releasedUs);
      }
    }
  }
}
