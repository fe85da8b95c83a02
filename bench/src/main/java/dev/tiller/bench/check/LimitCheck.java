package dev.tiller.bench.check;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.TraceJob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Checks that no device or seat is used twice, and that no job exceeds its parallelism. */
final class LimitCheck {
  private record DeviceKey(int workerIndex, String path) {}

  private final History history;
  private final Consumer<Violation> violations;

  LimitCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkJobs(List<MatchedJob> jobs) {
    Map<DeviceKey, List<Run>> runsByDevice = new HashMap<>();
    List<Run> runsWithSeats = new ArrayList<>();
    for (MatchedJob job : jobs) {
      if (job.expectations().stream().noneMatch(expectation -> expectation.job.hasLimits())) {
        continue;
      }
      List<Run> runs = new ArrayList<>();
      // A start may race with a change of the limit, so the job's highest one counts.
      int parallelism = 0;
      for (Expectation expectation : job.expectations()) {
        expectation.tasks.forEach(task -> runs.add(new Run(task, expectation)));
        int limit = expectation.job.parallelism();
        parallelism = Math.max(parallelism, limit == 0 ? Integer.MAX_VALUE : limit);
      }
      checkLimit(
          runs, _ -> 1, parallelism, 2 * history.clockErrorUs, Violation.Kind.PARALLELISM_EXCEEDED);
      for (Run run : runs) {
        TaskRecord task = run.task();
        if (task.devicePaths.stream().distinct().count() != run.cause().job.gpus()) {
          violations.accept(
              new Violation(
                  Violation.Kind.CONSTRAINT_VIOLATED,
                  "(%s) has devices=%s".formatted(task, task.devicePaths)));
        }
        task.devicePaths.forEach(path ->
            runsByDevice
                .computeIfAbsent(new DeviceKey(task.worker.index(), path), _ -> new ArrayList<>())
                .add(run));
        if (run.cause().job.seats() > 0) {
          runsWithSeats.add(run);
        }
      }
    }
    runsByDevice
        .values()
        .forEach(runs -> checkLimit(runs, _ -> 1, 1, 0, Violation.Kind.DEVICE_SHARED));
    checkLimit(
        runsWithSeats,
        run -> run.cause().job.seats(),
        TraceJob.SEAT_COUNT,
        2 * history.clockErrorUs,
        Violation.Kind.SEATS_EXCEEDED);
  }

  /** Sorts {@code runs}. Tasks that overlap by up to {@code toleranceUs} count as sequential. */
  private void checkLimit(
      List<Run> runs,
      ToIntFunction<Run> getAmount,
      int limit,
      long toleranceUs,
      Violation.Kind kind) {
    runs.sort(Comparator.comparingLong(run -> run.task().startUs));
    var running = new PriorityQueue<Run>(Comparator.comparingLong(run -> run.task().stopUs));
    int usedAmount = 0;
    for (Run run : runs) {
      while (!running.isEmpty()
          && running.element().task().stopUs <= run.task().startUs + toleranceUs) {
        usedAmount -= getAmount.applyAsInt(running.remove());
      }
      running.add(run);
      usedAmount += getAmount.applyAsInt(run);
      if (usedAmount > limit) {
        violations.accept(
            new Violation(
                kind,
                "used=%d exceeds limit=%d at the start of %s"
                    .formatted(usedAmount, limit, run.task())));
      }
    }
  }
}
