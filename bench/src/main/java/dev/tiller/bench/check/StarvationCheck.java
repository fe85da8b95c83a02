package dev.tiller.bench.check;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  private final History history;
  private final StopCauses stopCauses;
  private final List<List<Run>> runsByWorker;
  private final Consumer<Violation> violations;
  private final Map<Long, FreeCapacity> capacityByTime = new HashMap<>();
  private final Map<Integer, List<Run>> placementsByMaxPriority = new HashMap<>();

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
    longestByChange.values().forEach(this::checkTask);
  }

  /** A system task has only this worker, so it goes before every other task of its priority. */
  private void checkSystemTask(Expectation waiting) {
    WorkerRecord worker = history.workers.get(waiting.slot);
    runsByWorker.get(waiting.slot).stream()
        .filter(run ->
            isNewPlacement(run)
                && couldServe(run, waiting)
                && run.task().startUs - StopCauses.REACTION_US > waiting.change.ackUs)
        .filter(
            run -> !stopCauses.wasDraining(worker, run.task().startUs) && fitsNowhere(waiting, run))
        .findFirst()
        .ifPresent(run -> reportViolation(waiting, run));
  }

  private void checkTask(Expectation waiting) {
    BitSet eligible = history.findEligibleWorkers(waiting.job);
    Set<Long> seconds = new HashSet<>();
    for (Run run :
        placementsByMaxPriority.computeIfAbsent(waiting.job.priority(), this::listPlacements)) {
      long second = run.task().startUs / SECOND_US;
      if (run.cause().change.sendUs > findWaitStartUs(waiting)
          && run.task().startUs - StopCauses.REACTION_US > findWaitStartUs(waiting)
          && couldServe(run, waiting)
          && eligible.get(run.task().worker.index())
          && !seconds.contains(second)
          && !hasTaskOfDistinctJob(waiting, run)
          && fitsNowhere(waiting, run)
          && seconds.add(second)
          && seconds.size() == MIN_OVERTAKEN_SECONDS) {
        reportViolation(waiting, run);
        return;
      }
    }
  }

  private List<Run> listPlacements(int maxPriority) {
    return runsByWorker.stream()
        .flatMap(List::stream)
        .filter(run -> run.cause().job.priority() <= maxPriority && isNewPlacement(run))
        .toList();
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
    return job.priority() <= waiting.job.priority()
        && job.cpu() >= waiting.job.cpu()
        && job.memoryMb() >= waiting.job.memoryMb()
        && !job.id().equals(waiting.job.id())
        && run.task().startUs + StopCauses.REACTION_US < findWaitEndUs(waiting);
  }

  private boolean hasTaskOfDistinctJob(Expectation waiting, Run run) {
    return waiting.job.requiresDistinctHosts()
        && runsByWorker.get(run.task().worker.index()).stream()
            .anyMatch(other -> other.task().jobId.equals(waiting.job.id()));
  }

  /** A task that fits somewhere waits for the leader's time, which priority does not decide. */
  private boolean fitsNowhere(Expectation waiting, Run run) {
    long timeUs = (run.task().startUs / SECOND_US + 1) * SECOND_US;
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

  private void reportViolation(Expectation waiting, Run run) {
    violations.accept(
        new Violation(
            Violation.Kind.TASK_STARVED, "%s was overtaken by %s".formatted(waiting, run.task())));
  }
}
