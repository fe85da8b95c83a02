package dev.tiller.bench.check;

import static java.util.Objects.requireNonNull;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.JobHistory;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a rollout or a drain stops a healthy task only within the job's budget of unavailable
 * slots. Of several slots that are empty at once, the servers emptied one last, and knew of the
 * others then, so the order of their decisions need not be known.
 */
final class BudgetCheck {
  /**
   * A time in which a slot needed a task and had none.
   *
   * @param run the task whose end began it; null for a new slot
   */
  private record Gap(long fromUs, long toUs, @Nullable Run run) {}

  private final History history;
  private final StopCauses stopCauses;
  private final Predicate<Run> wasPreempted;
  private final Consumer<Violation> violations;

  BudgetCheck(
      History history,
      StopCauses stopCauses,
      Predicate<Run> wasPreempted,
      Consumer<Violation> violations) {
    this.history = history;
    this.stopCauses = stopCauses;
    this.wasPreempted = wasPreempted;
    this.violations = violations;
  }

  /** If the job's limits change, the highest of each applies. */
  void checkJob(MatchedJob job) {
    List<TraceJob> versions =
        job.job().listStates().stream()
            .map(JobHistory.State::job)
            .filter(Objects::nonNull)
            .toList();
    if (versions.isEmpty()
        || versions.stream().anyMatch(version -> version.type() == JobType.BATCH)) {
      return;
    }
    boolean system = versions.getFirst().type() == JobType.SYSTEM;
    int rolloutLimit =
        versions.stream().anyMatch(version -> version.maxParallel() == 0)
            ? 0
            : versions.stream().mapToInt(TraceJob::maxParallel).max().orElseThrow();
    int drainLimit =
        system ? 0 : versions.stream().mapToInt(TraceJob::maxUnavailable).reduce(1, Math::max);
    List<Gap> gaps = listGaps(job);
    Map<Gap, Integer> limits = new LinkedHashMap<>();
    List<Gap> longGaps = new ArrayList<>();
    for (Gap gap : gaps) {
      int limit = gap.run() == null ? 0 : findLimit(gap.run(), rolloutLimit, drainLimit);
      if (limit > 0) {
        limits.put(gap, limit);
      } else if (!system && gap.toUs() - StopCauses.REACTION_US > gap.fromUs()) {
        longGaps.add(gap);
      }
    }
    if (!limits.isEmpty()) {
      checkStops(job, limits, longGaps);
    }
  }

  private void checkStops(MatchedJob job, Map<Gap, Integer> limits, List<Gap> longGaps) {
    List<Expectation> surplus =
        job.expectations().stream()
            .filter(expectation ->
                expectation.extra
                    || !expectation.surplusIntervalsUs.isEmpty()
                    || findRemovalUs(expectation) != History.NEVER)
            .toList();
    var open = new PriorityQueue<>(Comparator.comparingLong(Gap::toUs));
    limits.forEach((gap, _) -> {
      open.add(gap);
      while (!open.isEmpty() && open.element().toUs() - 2 * history.clockErrorUs <= gap.fromUs()) {
        open.remove();
      }
      TaskRecord task = requireNonNull(gap.run()).task();
      long orderUs = stopCauses.findEarliestOrderUs(task, StopCauses.REACTION_US);
      long emptyCount =
          open.size()
              + longGaps.stream()
                  .filter(other -> other.fromUs() < orderUs && other.toUs() > task.stopUs)
                  .count();
      if (open.isEmpty() || emptyCount <= limits.getOrDefault(gap, 0)) {
        return;
      }
      int limit = open.stream().mapToInt(limits::get).max().orElseThrow();
      long unavailableCount = emptyCount - countSurplusTasks(surplus, orderUs, task.stopUs);
      if (unavailableCount > limit
          && open.stream().noneMatch(other -> wasPreempted.test(requireNonNull(other.run())))) {
        violations.accept(
            new Violation(
                Violation.Kind.BUDGET_EXCEEDED,
                "unavailableCount=%d limit=%d after the stop of %s"
                    .formatted(unavailableCount, limit, task)));
      }
    });
  }

  /** Counts the slots from the job's count up that had a task at some time in the interval. */
  private static long countSurplusTasks(List<Expectation> surplus, long fromUs, long toUs) {
    return surplus.stream()
        .filter(expectation ->
            expectation.extra
                || expectation.surplusIntervalsUs.stream()
                    .anyMatch(
                        range -> range.lowerEndpoint() <= toUs && range.upperEndpoint() >= fromUs)
                || findRemovalUs(expectation) <= toUs)
        .filter(expectation ->
            expectation.tasks.stream()
                .anyMatch(task -> task.startUs <= toUs && task.stopUs >= fromUs))
        .mapToInt(expectation -> expectation.slot)
        .distinct()
        .count();
  }

  /** Returns 0 unless the servers certainly stopped a healthy task for a rollout or a drain. */
  private int findLimit(Run run, int rolloutLimit, int drainLimit) {
    TaskRecord task = run.task();
    boolean outdated = run.cause().supersededUs <= task.stopUs + history.clockErrorUs;
    boolean draining = stopCauses.wasDraining(task.worker, task.stopUs);
    if (task.reason != StopReason.JOB_STOPPED
        || (outdated && rolloutLimit == 0)
        || (draining && drainLimit == 0)
        || !(outdated || draining)) {
      return 0;
    }
    boolean healthy =
        task.startUs < stopCauses.findEarliestOrderUs(task, StopCauses.REACTION_US)
            && !stopCauses.wasWorkerInDoubt(task);
    return healthy ? Math.max(outdated ? rolloutLimit : 0, draining ? drainLimit : 0) : 0;
  }

  /** Returns the gaps by start, without those of which the servers may not have known. */
  private static List<Gap> listGaps(MatchedJob job) {
    List<Gap> gaps = new ArrayList<>();
    Map<Expectation, Long> nextStartsUs = new HashMap<>();
    for (Expectation expectation : job.expectations().reversed()) {
      // After its last task, the slot is empty until a successor starts or the slot is removed.
      long endUs =
          expectation.successor == null
              ? expectation.supersededUs
              : nextStartsUs.getOrDefault(expectation.successor, History.NEVER);
      for (TaskRecord task : expectation.tasks.reversed()) {
        if (!expectation.extra
            && task.stopUs < endUs
            && (task.hasExited() || task.reason == StopReason.JOB_STOPPED)) {
          gaps.add(new Gap(task.stopUs, endUs, new Run(task, expectation)));
        }
        endUs = task.startUs;
      }
      nextStartsUs.put(expectation, endUs);
      if (!expectation.extra && !expectation.replacement && expectation.change.ackUs < endUs) {
        gaps.add(new Gap(expectation.change.ackUs, endUs, null));
      }
    }
    gaps.sort(Comparator.comparingLong(Gap::fromUs));
    return gaps;
  }

  /** Returns when the change was sent that removed the slot, or {@link History#NEVER}. */
  private static long findRemovalUs(Expectation expectation) {
    Expectation last = expectation;
    while (last.successor != null) {
      last = last.successor;
    }
    return last.supersededUs;
  }
}
