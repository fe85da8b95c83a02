package dev.tiller.bench.check;

import static java.util.stream.Collectors.groupingBy;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * Checks that capacity for which a task waits does not keep going to later tasks. A task overtakes
 * it if it is at least as large, has no higher priority, and starts on a worker that would have
 * served.
 */
final class StarvationCheck {
  /** A planner's snapshot may lack a waiting job, so single cases are races. */
  private static final int MIN_OVERTAKEN_SECONDS = 5;

  private static final long SECOND_US = 1_000_000;

  /** All of a job that decides whether its task can overtake another. */
  private record Size(int cpu, int memoryMb, int priority) {
    static Size of(TraceJob job) {
      return new Size(job.cpu(), job.memoryMb(), job.priority());
    }

    boolean canOvertake(TraceJob waiting) {
      return priority <= waiting.priority()
          && cpu >= waiting.cpu()
          && memoryMb >= waiting.memoryMb();
    }
  }

  /** The placements of one size in one second, and their workers. */
  private record Placements(Size size, List<Run> runs, BitSet workers) {}

  private final History history;
  private final StopCauses stopCauses;
  private final List<List<Run>> runsByWorker;
  private final Consumer<Violation> violations;
  private final Map<Long, FreeCapacity> capacityByTime = new ConcurrentHashMap<>();

  StarvationCheck(
      History history,
      StopCauses stopCauses,
      List<List<Run>> runsByWorker,
      Consumer<Violation> violations) {
    this.history = history;
    this.stopCauses = stopCauses;
    this.runsByWorker = runsByWorker;
    this.violations = violations;
  }

  /** The slots of one change are alike, so only the one that waited longest is checked. */
  void checkExpectations(List<Expectation> expectations) {
    Map<RequestRecord, Expectation> longestByChange = new LinkedHashMap<>();
    for (Expectation waiting : expectations) {
      if (waiting.extra
          || waiting.job.gang()
          || waiting.inherited
          || waiting.replacement
          || waiting.awaitsDependency()
          || findWaitEndUs(waiting) - 2 * StopCauses.REACTION_US < findWaitStartUs(waiting)) {
        continue;
      }
      if (waiting.job.type() == JobType.SYSTEM) {
        checkSystemTask(waiting);
      } else if (!history.findEligibleWorkers(waiting.job).isEmpty()) {
        longestByChange.merge(
            waiting.change,
            waiting,
            BinaryOperator.maxBy(Comparator.comparingLong(StarvationCheck::findWaitEndUs)));
      }
    }
    if (!longestByChange.isEmpty()) {
      NavigableMap<Long, List<Placements>> placementsBySecond = groupPlacements();
      longestByChange.values().parallelStream()
          .flatMap(waiting -> checkTask(waiting, placementsBySecond).stream())
          .toList()
          .forEach(violations);
    }
  }

  /** A system task has only this worker, so it goes before every other task of its priority. */
  private void checkSystemTask(Expectation waiting) {
    WorkerRecord worker = history.workers.get(waiting.slot);
    runsByWorker.get(waiting.slot).stream()
        .filter(run ->
            isNewPlacement(run)
                && couldServe(run, waiting)
                && run.task().startUs - StopCauses.REACTION_US > waiting.change.ackUs)
        .filter(run ->
            !stopCauses.wasDraining(worker, run.task().startUs)
                && fitsNowhere(waiting, getSecond(run)))
        .findFirst()
        .ifPresent(run -> violations.accept(createViolation(waiting, run)));
  }

  private Optional<Violation> checkTask(
      Expectation waiting, NavigableMap<Long, List<Placements>> placementsBySecond) {
    long startUs = findWaitStartUs(waiting);
    BitSet hosts = findPossibleHosts(waiting.job);
    return placementsBySecond
        .subMap(
            (startUs + StopCauses.REACTION_US) / SECOND_US,
            true,
            findWaitEndUs(waiting) / SECOND_US,
            true)
        .entrySet()
        .stream()
        .flatMap(entry ->
            entry.getValue().stream()
                .filter(group ->
                    group.size().canOvertake(waiting.job) && group.workers().intersects(hosts))
                .takeWhile(_ -> fitsNowhere(waiting, entry.getKey()))
                .flatMap(group -> group.runs().stream())
                .filter(run ->
                    run.cause().change.sendUs > startUs
                        && run.task().startUs - StopCauses.REACTION_US > startUs
                        && couldServe(run, waiting)
                        && hosts.get(run.task().worker.index()))
                .findFirst()
                .stream())
        .skip(MIN_OVERTAKEN_SECONDS - 1)
        .findFirst()
        .map(run -> createViolation(waiting, run));
  }

  private BitSet findPossibleHosts(TraceJob job) {
    var hosts = (BitSet) history.findEligibleWorkers(job).clone();
    if (job.requiresDistinctHosts()) {
      history.getJob(job.id()).tasks.forEach(task -> hosts.clear(task.worker.index()));
    }
    return hosts;
  }

  private NavigableMap<Long, List<Placements>> groupPlacements() {
    NavigableMap<Long, List<Placements>> placementsBySecond = new TreeMap<>();
    runsByWorker.stream()
        .flatMap(List::stream)
        .filter(StarvationCheck::isNewPlacement)
        .collect(
            groupingBy(StarvationCheck::getSecond, groupingBy(run -> Size.of(run.cause().job))))
        .forEach((second, runsBySize) ->
            runsBySize.forEach((size, runs) -> {
              var workers = new BitSet();
              runs.forEach(run -> workers.set(run.task().worker.index()));
              placementsBySecond
                  .computeIfAbsent(second, _ -> new ArrayList<>())
                  .add(new Placements(size, runs, workers));
            }));
    return placementsBySecond;
  }

  private static long getSecond(Run run) {
    return run.task().startUs / SECOND_US;
  }

  /** A replacement and a restart keep their slot's capacity. */
  private static boolean isNewPlacement(Run run) {
    return run.cause().job.type() != JobType.SYSTEM
        && !run.cause().replacement
        && run.cause().tasks.getFirst().equals(run.task());
  }

  /**
   * Whether {@code waiting} would have fitted in the run's capacity, and still waited long after.
   */
  private static boolean couldServe(Run run, Expectation waiting) {
    TraceJob job = run.cause().job;
    return Size.of(job).canOvertake(waiting.job)
        && !job.id().equals(waiting.job.id())
        && run.task().startUs + StopCauses.REACTION_US < findWaitEndUs(waiting);
  }

  /** A task that fits somewhere waits for the leader's time, which priority does not decide. */
  private boolean fitsNowhere(Expectation waiting, long second) {
    long timeUs = (second + 1) * SECOND_US;
    return capacityByTime
        .computeIfAbsent(timeUs, _ -> new FreeCapacity(history, runsByWorker, timeUs, timeUs))
        .findHost(waiting)
        .isEmpty();
  }

  private static long findWaitStartUs(Expectation waiting) {
    return Math.max(waiting.scheduledUs, waiting.change.ackUs);
  }

  private static long findWaitEndUs(Expectation waiting) {
    return Math.min(waiting.getFirstStartUs(), waiting.supersededUs);
  }

  private static Violation createViolation(Expectation waiting, Run run) {
    return new Violation(
        Violation.Kind.TASK_STARVED, "%s was overtaken by %s".formatted(waiting, run.task()));
  }
}
