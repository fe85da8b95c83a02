package dev.tiller.bench.check;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Checks that the tasks of a gang start together and stop together, one attempt at a time. */
final class GangCheck {
  private final History history;
  private final StopCauses stopCauses;
  private final Consumer<Violation> violations;

  GangCheck(History history, StopCauses stopCauses, Consumer<Violation> violations) {
    this.history = history;
    this.stopCauses = stopCauses;
    this.violations = violations;
  }

  /** Tasks that are placed together have consecutive ids, in the order of their slots. */
  static long getAttemptId(TaskRecord task) {
    return task.id - task.slot;
  }

  static boolean endsAttempt(TaskRecord task, TraceJob job) {
    return !task.isRunning()
        && (job.type() != JobType.BATCH || task.reason != StopReason.COMPLETED);
  }

  void checkJob(MatchedJob job) {
    Map<Long, List<Run>> runsByAttempt = new TreeMap<>();
    for (Expectation expectation : job.expectations()) {
      for (TaskRecord task : expectation.job.gang() ? expectation.tasks : List.<TaskRecord>of()) {
        runsByAttempt
            .computeIfAbsent(getAttemptId(task), _ -> new ArrayList<>())
            .add(new Run(task, expectation));
      }
    }
    long previousStopUs = Long.MIN_VALUE;
    for (List<Run> runs : runsByAttempt.values()) {
      List<TaskRecord> tasks = runs.stream().map(Run::task).toList();
      TaskRecord first = Collections.min(tasks, Comparator.comparingLong(task -> task.startUs));
      TaskRecord last = Collections.max(tasks, Comparator.comparingLong(task -> task.stopUs));
      if (first.startUs + 2 * history.clockErrorUs < previousStopUs) {
        reportViolation("(%s) starts beside an earlier attempt".formatted(first));
      }
      previousStopUs = last.stopUs;
      checkAttempt(runs.getFirst().cause().job, tasks, first, last);
    }
  }

  private void checkAttempt(
      TraceJob job, List<TaskRecord> tasks, TaskRecord first, TaskRecord last) {
    long startDeadlineUs = first.startUs + StopCauses.REACTION_US;
    long lastStopUs = Math.min(last.stopUs, history.endUs);
    long startedCount = tasks.stream().filter(task -> task.startUs <= startDeadlineUs).count();
    long brokenUs =
        startedCount < job.count()
            ? first.startUs
            : tasks.stream()
                .filter(task -> endsAttempt(task, job))
                .mapToLong(task -> task.stopUs)
                .min()
                .orElse(lastStopUs);
    // The servers learn of a lost task only after its lease.
    long allowedUs = StopCauses.REACTION_US;
    if (stopCauses.mayDelayWorkers(brokenUs, brokenUs + allowedUs)) {
      allowedUs += job.resolveLeaseMs() * 1_000L + StopCauses.REACTION_US;
      allowedUs += Outages.measureUs(Outages.findPossible(history), brokenUs, lastStopUs);
      if (startedCount < job.count() && tasks.size() == job.count()) {
        return;
      }
    }
    if (lastStopUs - brokenUs > allowedUs) {
      reportViolation(
          "(%s) runs without all its peers from timeUs=%d; startedCount=%d count=%d"
              .formatted(last, brokenUs, startedCount, job.count()));
    }
  }

  private void reportViolation(String detail) {
    violations.accept(new Violation(Violation.Kind.PARTIAL_GANG, detail));
  }
}
