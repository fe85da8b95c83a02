package dev.tiller.bench.check;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.TraceConstraint;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The capacity that each worker had free throughout an interval. Thread-safe. */
final class FreeCapacity {
  /** The time that an order or a report may take. */
  private static final long RESERVATION_MARGIN_US = 250_000;

  /** All of a job that decides where it fits. */
  private record Shape(
      int cpu,
      int memoryMb,
      List<String> datacenters,
      List<TraceConstraint> constraints,
      String distinctJobId) {}

  private final Map<Shape, Optional<WorkerRecord>> hostsByShape = new ConcurrentHashMap<>();
  private final History history;
  private final List<WorkerRecord> workers;
  private final List<List<Run>> runsByWorker;
  private final List<Usage> peakUsages;
  private final BitSet unavailableWorkers = new BitSet();

  FreeCapacity(History history, List<List<Run>> allRunsByWorker, long fromUs, long toUs) {
    this.history = history;
    workers = List.copyOf(history.workers);
    runsByWorker =
        allRunsByWorker.parallelStream()
            .map(runs -> runs.stream().filter(run -> isReserved(run, fromUs, toUs)).toList())
            .toList();
    peakUsages = runsByWorker.parallelStream().map(runs -> findPeakUsage(runs, fromUs)).toList();
    history.faults.stream()
        .filter(fault -> fault.event.kind() != FaultKind.CORRUPT && fault.startUs <= toUs)
        .filter(fault ->
            fromUs - StopCauses.getAftermathUs(fault) <= fault.endUs
                || fromUs - RESERVATION_MARGIN_US <= fault.firstRestartUs)
        .forEach(fault -> unavailableWorkers.or(fault.workers));
  }

  /** Returns a worker on which the expectation's task would have fitted. */
  Optional<WorkerRecord> findHost(Expectation expectation) {
    TraceJob job = expectation.job;
    if (job.type() == JobType.SYSTEM) {
      return Optional.of(workers.get(expectation.slot)).filter(worker -> canHost(worker, job));
    }
    var shape =
        new Shape(
            job.cpu(),
            job.memoryMb(),
            job.datacenters(),
            job.constraints(),
            job.requiresDistinctHosts() ? job.id() : "");
    return hostsByShape.computeIfAbsent(
        shape,
        _ ->
            history.findEligibleWorkers(job).stream()
                .mapToObj(workers::get)
                .filter(worker -> canHost(worker, job))
                .findFirst());
  }

  private boolean canHost(WorkerRecord worker, TraceJob job) {
    return peakUsages.get(worker.index()).addTasks(job, 1).fitsWorker(worker)
        && !unavailableWorkers.get(worker.index())
        && !(job.requiresDistinctHosts()
            && runsByWorker.get(worker.index()).stream()
                .anyMatch(run -> run.task().jobId.equals(job.id())));
  }

  private static Usage findPeakUsage(List<Run> runs, long fromUs) {
    Usage peak = sumUsage(runs, fromUs);
    for (Run run : runs) {
      if (run.task().placedUs - RESERVATION_MARGIN_US > fromUs) {
        peak = peak.max(sumUsage(runs, run.task().placedUs - RESERVATION_MARGIN_US));
      }
    }
    return peak;
  }

  private static Usage sumUsage(List<Run> runs, long timeUs) {
    Usage usage = Usage.NONE;
    for (Run run : runs) {
      if (isReserved(run, timeUs, timeUs)) {
        usage = usage.addTasks(run.cause().job, 1);
      }
    }
    return usage;
  }

  private static boolean isReserved(Run run, long fromUs, long toUs) {
    return run.task().placedUs - RESERVATION_MARGIN_US <= toUs
        && run.task().releasedUs > fromUs - RESERVATION_MARGIN_US;
  }
}
