package dev.tiller.bench.scenario;

import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;

import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import org.jspecify.annotations.Nullable;

/** Jobs of a size or churn that the wave does not have. */
final class HardJobs {
  private HardJobs() {}

  static void addLargeJob(TraceBuilder trace, int atMs) {
    submitJob(trace, atMs, "large", JobType.SERVICE, trace.scaleCount(10_000), 1, null);
  }

  /** One workload every five seconds or more, so that a timeline shows what each costs the wave. */
  static void addHardJobs(TraceBuilder trace) {
    addLargeJob(trace, 5_000);
    submitJob(trace, 10_000, "agent", JobType.SYSTEM, 0, 1, null);
    submitJob(trace, 15_000, "agent", JobType.SYSTEM, 0, 2, null);

    int hugeCount = trace.scaleCount(100_000);
    trace.addEvent(new TraceEvent.Scale(20_000, MEASURE, "large", hugeCount));
    for (int step = 1; step <= 50; step++) {
      trace.addEvent(new TraceEvent.Scale(30_000 + 100 * step, MEASURE, "large", hugeCount + step));
    }
    submitJob(trace, 37_000, "large", JobType.SERVICE, hugeCount, 2, null);
    trace.addEvent(new TraceEvent.Stop(47_000, MEASURE, "large", true));

    int batchCount = trace.scaleCount(4_000);
    for (int index = 0; index < batchCount; index++) {
      int atMs = 55_000 + 4_000 * index / batchCount;
      submitJob(trace, atMs, "short-" + index, JobType.BATCH, 3, 1, 50L);
    }
  }

  private static void submitJob(
      TraceBuilder trace,
      int atMs,
      String id,
      JobType type,
      int count,
      long revision,
      @Nullable Long runForMs) {
    // A system task must also start on a worker that is full.
    int priority = type == JobType.SYSTEM ? 100 : 50;
    TraceJob job =
        TraceJob.builder(id, 20, 32)
            .type(type)
            .priority(priority)
            .count(count)
            .revision(revision)
            .runForMs(runForMs)
            .build();
    trace.addEvent(new TraceEvent.Submit(atMs, MEASURE, job));
  }
}
