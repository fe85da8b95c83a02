package dev.tiller.bench.check;

import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.TraceConstraint;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The capacity that each worker had free throughout an interval. Thread-safe. */
final class FreeCapacity {
  /** The time that an order or a report may take. */
  private static final long RESERVATION_MARGIN_US = 250_000;

  /** The default lease, less the age that it may have when its worker is cut off. */
  private static final long MIN_DOWN_DELAY_US = 14_000_000;

  /** All of a job that decides where it fits. */
  private record Shape(
      int cpu,
      int memoryMb,
      List<String> datacenters,
      List<TraceConstraint> constraints,
      String distinctJobId) {}

  private final Map<Shape, Optional<WorkerRecord>> hostsByShape = new ConcurrentHashMap<>();

  /** Of each set of workers that a search has exhausted, so that the next one is short. */
  private final Map<BitSet, List<WorkerRecord>> emptiestByEligible = new ConcurrentHashMap<>();

  private final Map<Shape, Long> fitCountsByShape = new ConcurrentHashMap<>();

  private final History history;
  private final List<List<Run>> runsByWorker;
  private final long fromUs;
  private final long toUs;
  private final int minPriority;

  /** Computed on demand, since most searches end at one of the first workers. */
  private final AtomicReferenceArray<@Nullable Usage> peakUsages;

  private final BitSet unavailableWorkers = new BitSet();

  FreeCapacity(History history, List<List<Run>> runsByWorker, long fromUs, long toUs) {
    this(history, runsByWorker, fromUs, toUs, Integer.MIN_VALUE);
  }

  /** Counts the capacity of tasks below {@code minPriority} as free. */
  FreeCapacity(
      History history, List<List<Run>> runsByWorker, long fromUs, long toUs, int minPriority) {
    this.history = history;
    this.runsByWorker = runsByWorker;
    this.fromUs = fromUs;
    this.toUs = toUs;
    this.minPriority = minPriority;
    peakUsages = new AtomicReferenceArray<>(runsByWorker.size());
    excludeWorkers(_ -> true);
  }

  /**
   * Counts the capacity of workers that are cut off and not yet {@code down}, since a task that
   * fits there preempts nothing. Call it before any search.
   */
  FreeCapacity includeDisconnectedWorkers() {
    excludeWorkers(fault -> !isOnlyDisconnected(fault));
    return this;
  }

  /** A task that was assigned during the fault has no record, so its capacity is unknown. */
  private boolean isOnlyDisconnected(FaultRecord fault) {
    return fault.event.kind().disablesNode()
        && !fault.event.kind().endsProcess()
        && toUs <= fault.startUs + MIN_DOWN_DELAY_US
        && fault.assignedUntilUs.keySet().stream().allMatch(slot -> hasRunBefore(fault, slot));
  }

  private boolean hasRunBefore(FaultRecord fault, FaultRecord.SlotId slot) {
    return history.getJob(slot.jobId()).tasks.stream()
        .anyMatch(task ->
            task.slot == slot.slot()
                && fault.workers.get(task.worker.index())
                && task.startUs < fault.startUs
                && task.stopUs > toUs);
  }

  private void excludeWorkers(Predicate<FaultRecord> isCounted) {
    unavailableWorkers.clear();
    history.faults.stream()
        .filter(fault -> fault.event.kind() != FaultKind.CORRUPT && fault.startUs <= toUs)
        .filter(fault ->
            fromUs - StopCauses.getAftermathUs(fault) <= fault.endUs
                || fromUs - RESERVATION_MARGIN_US <= fault.firstRestartUs)
        .filter(isCounted)
        .forEach(fault -> unavailableWorkers.or(fault.workers));
    history.workers.stream()
        .filter(worker -> worker.addedUs() > fromUs)
        .forEach(worker -> unavailableWorkers.set(worker.index()));
  }

  /** Returns a worker on which the expectation's task would have fitted, with all its gang. */
  Optional<WorkerRecord> findHost(Expectation expectation) {
    TraceJob job = expectation.job;
    if (job.hasLimits()) {
      return Optional.empty();
    } else if (job.type() == JobType.SYSTEM) {
      return Optional.of(history.workers.get(expectation.slot))
          .filter(worker -> canHost(worker, job));
    }
    var shape =
        new Shape(
            job.cpu(),
            job.memoryMb(),
            job.datacenters(),
            job.constraints(),
            job.requiresDistinctHosts() ? job.id() : "");
    return job.gang() && fitCountsByShape.computeIfAbsent(shape, _ -> countFits(job)) < job.count()
        ? Optional.empty()
        : hostsByShape.computeIfAbsent(shape, _ -> searchHost(job));
  }

  private long countFits(TraceJob job) {
    return history.findEligibleWorkers(job).stream()
        .mapToObj(history.workers::get)
        .filter(worker -> canHost(worker, job))
        .mapToLong(worker ->
            job.requiresDistinctHosts()
                ? 1
                : Math.min(
                    (worker.group().cpu() - getPeakUsage(worker).cpu()) / job.cpu(),
                    (worker.group().memoryMb() - getPeakUsage(worker).memoryMb()) / job.memoryMb()))
        .sum();
  }

  private Optional<WorkerRecord> searchHost(TraceJob job) {
    BitSet eligible = history.findEligibleWorkers(job);
    List<WorkerRecord> candidates = emptiestByEligible.get(eligible);
    if (candidates != null && candidates.stream().noneMatch(worker -> hasCapacity(worker, job))) {
      return Optional.empty();
    }
    Optional<WorkerRecord> host =
        eligible.stream()
            .mapToObj(history.workers::get)
            .filter(worker -> canHost(worker, job))
            .findFirst();
    if (host.isEmpty()) {
      emptiestByEligible.computeIfAbsent(eligible, this::listEmptiestWorkers);
    }
    return host;
  }

  /** Omits each worker for which another has at least as much free CPU and memory. */
  private List<WorkerRecord> listEmptiestWorkers(BitSet eligible) {
    List<WorkerRecord> emptiest = new ArrayList<>();
    eligible.stream()
        .filter(index -> !unavailableWorkers.get(index))
        .mapToObj(history.workers::get)
        .forEach(worker -> {
          if (emptiest.stream().noneMatch(other -> hasAsMuchFree(other, worker))) {
            emptiest.removeIf(other -> hasAsMuchFree(worker, other));
            emptiest.add(worker);
          }
        });
    return emptiest;
  }

  private boolean hasAsMuchFree(WorkerRecord worker, WorkerRecord other) {
    Usage usage = getPeakUsage(worker);
    Usage otherUsage = getPeakUsage(other);
    return worker.group().cpu() - usage.cpu() >= other.group().cpu() - otherUsage.cpu()
        && worker.group().memoryMb() - usage.memoryMb()
            >= other.group().memoryMb() - otherUsage.memoryMb();
  }

  /** Whether the task would have fitted on the worker of its predecessor, once that had stopped. */
  boolean fitsAsReplacement(Expectation expectation) {
    Run old = expectation.predecessor;
    if (old == null || !isReserved(old, fromUs, toUs)) {
      return false;
    }
    WorkerRecord worker = old.task().worker;
    List<Run> others =
        listReservedRuns(worker).filter(run -> !run.task().equals(old.task())).toList();
    return findPeakUsage(others, fromUs).addTasks(expectation.job, 1).fitsWorker(worker)
        && !unavailableWorkers.get(worker.index())
        && history.findEligibleWorkers(expectation.job).get(worker.index());
  }

  private boolean canHost(WorkerRecord worker, TraceJob job) {
    return hasCapacity(worker, job)
        && !unavailableWorkers.get(worker.index())
        && !(job.requiresDistinctHosts()
            && listReservedRuns(worker).anyMatch(run -> run.task().jobId.equals(job.id())));
  }

  private boolean hasCapacity(WorkerRecord worker, TraceJob job) {
    return getPeakUsage(worker).addTasks(job, 1).fitsWorker(worker);
  }

  private Usage getPeakUsage(WorkerRecord worker) {
    Usage peak = peakUsages.get(worker.index());
    if (peak == null) {
      peak = findPeakUsage(listReservedRuns(worker).toList(), fromUs);
      peakUsages.set(worker.index(), peak);
    }
    return peak;
  }

  private Stream<Run> listReservedRuns(WorkerRecord worker) {
    return runsByWorker.get(worker.index()).stream()
        .filter(run -> isReserved(run, fromUs, toUs) && run.cause().job.priority() >= minPriority);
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
