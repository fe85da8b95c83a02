package dev.tiller.bench.check;

import static dev.tiller.bench.check.Violation.Kind.COMPLETED_SLOT_RESTARTED;
import static dev.tiller.bench.check.Violation.Kind.CONSTRAINT_VIOLATED;
import static dev.tiller.bench.check.Violation.Kind.FENCING_TOKEN_DECREASED;
import static dev.tiller.bench.check.Violation.Kind.SLOT_OVERLAP;
import static dev.tiller.bench.check.Violation.Kind.TASK_NOT_STOPPED;
import static dev.tiller.bench.check.Violation.Kind.TASK_STARTED_TWICE;
import static dev.tiller.bench.check.Violation.Kind.UNEXPECTED_TASK;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.core.model.StopReason;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks the tasks of each job: one at a time for each slot, started once, and well placed. */
final class SlotCheck {
  /** A worker waits at least this long for a grant before it restarts a task in place. */
  private static final long MIN_RESTART_DELAY_US = 5_000_000;

  private final History history;
  private final StopCauses stopCauses;
  private final Consumer<Violation> violations;
  private final LongSet taskIds = new LongOpenHashSet();

  SlotCheck(History history, StopCauses stopCauses, Consumer<Violation> violations) {
    this.stopCauses = stopCauses;
    this.history = history;
    this.violations = violations;
  }

  void checkJob(MatchedJob job) {
    job.unexpectedTasks().forEach(task -> reportViolation(UNEXPECTED_TASK, task.toString()));
    checkExclusive(job.job().tasks, task -> task.slot, SLOT_OVERLAP);
    checkExclusive(
        job.expectations().stream()
            .filter(expectation -> expectation.job.requiresDistinctHosts())
            .flatMap(expectation -> expectation.tasks.stream())
            .sorted(Comparator.comparingLong(task -> task.startUs))
            .toList(),
        task -> task.worker.index(),
        CONSTRAINT_VIOLATED);
    checkTaskIds(job.job().tasks, job.expectations().stream().anyMatch(Expectation::isBatch));
    job.expectations().forEach(this::checkExpectation);
  }

  /** Reports tasks with equal keys that ran at the same time. */
  private void checkExclusive(
      List<TaskRecord> tasksByStart, Function<TaskRecord, Integer> getKey, Violation.Kind kind) {
    Map<Integer, TaskRecord> lastToStop = new HashMap<>();
    for (TaskRecord task : tasksByStart) {
      TaskRecord previous = lastToStop.get(getKey.apply(task));
      if (previous != null && previous.stopUs > task.startUs + getToleranceUs(previous, task)) {
        reportViolation(kind, "concurrent tasks: (%s) and (%s)".formatted(previous, task));
      }
      if (previous == null || task.stopUs > previous.stopUs) {
        lastToStop.put(getKey.apply(task), task);
      }
    }
  }

  private void checkTaskIds(List<TaskRecord> tasksByStart, boolean isBatch) {
    Map<Integer, TaskRecord> lastBySlot = new HashMap<>();
    for (TaskRecord task : tasksByStart) {
      TaskRecord previous = lastBySlot.put(task.slot, task);
      if (!taskIds.add(task.id) && (isBatch || !isRestartInPlace(previous, task))) {
        reportViolation(TASK_STARTED_TWICE, task.toString());
      } else if (previous != null
          && previous.id > task.id
          && task.startUs - previous.startUs > getToleranceUs(previous, task)) {
        reportViolation(FENCING_TOKEN_DECREASED, "(%s) after (%s)".formatted(task, previous));
      }
    }
  }

  private static boolean isRestartInPlace(@Nullable TaskRecord previous, TaskRecord task) {
    return previous != null
        && previous.id == task.id
        && previous.worker.index() == task.worker.index()
        && task.startUs - previous.stopUs >= MIN_RESTART_DELAY_US
        && (previous.reason == StopReason.FAILED || previous.reason == StopReason.COMPLETED);
  }

  private void checkExpectation(Expectation expectation) {
    if (expectation.hasObsoleteTask()) {
      reportViolation(TASK_NOT_STOPPED, expectation.tasks.getLast().toString());
    }
    if (expectation.lacksTask() && !expectation.tasks.isEmpty()) {
      expectation.leased = stopCauses.isLeasedAtEnd(expectation.tasks.getLast(), expectation.job);
    }
    TaskRecord previous = null;
    for (TaskRecord task : expectation.tasks) {
      if (task.startUs + 2 * history.clockErrorUs < expectation.dependenciesMetUs) {
        reportViolation(Violation.Kind.DEPENDENCY_VIOLATED, task.toString());
      }
      if (!history.findEligibleWorkers(expectation.job).get(task.worker.index())) {
        reportViolation(CONSTRAINT_VIOLATED, "ineligible worker: " + task);
      }
      if (previous != null
          && expectation.isBatch()
          && !expectation.job.gang()
          && previous.reason == StopReason.COMPLETED
          && !stopCauses.explainsLostResult(previous, expectation.job)) {
        reportViolation(COMPLETED_SLOT_RESTARTED, "(%s) after (%s)".formatted(task, previous));
      }
      previous = task;
    }
  }

  private long getToleranceUs(TaskRecord first, TaskRecord second) {
    return first.worker.index() == second.worker.index() ? 0 : 2 * history.clockErrorUs;
  }

  private void reportViolation(Violation.Kind kind, String detail) {
    violations.accept(new Violation(kind, detail));
  }
}
