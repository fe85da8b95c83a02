package dev.tiller.bench.scenario;

import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import java.util.List;
import java.util.SplittableRandom;

/** Gives jobs the fields that users write. Each depends only on the id, so all versions agree. */
final class MixedJobs {
  private static final int SECRET_COUNT = 100;
  private static final String RENDERED_JOB = "database";

  private MixedJobs() {}

  /** Changes every job so far, and adds five system jobs and the job that the templates list. */
  static void mixJobs(TraceBuilder trace, JobMix jobs) {
    trace.changeJobs(job -> addInputs(addRolloutPolicy(job), jobs));
    trace.addFirstJob(
        TraceJob.builder(RENDERED_JOB, 100, 128)
            .count(3)
            .priority(95)
            .ports(List.of(TraceJob.RENDERED_PORT))
            .build());
    for (int index = 0; index < 5; index++) {
      trace.addFirstJob(
          TraceJob.builder("daemon-" + index, 10, 64)
              .type(JobType.SYSTEM)
              .priority(95)
              .maxParallel(1)
              .specBytes(2_000)
              .build());
    }
  }

  static TraceJob addRolloutPolicy(TraceJob job) {
    if (job.type() != JobType.SERVICE) {
      return job;
    }
    int hash = job.id().hashCode() & Integer.MAX_VALUE;
    return job.toBuilder()
        .maxParallel(1 + hash % 3)
        .maxUnavailable(1 + hash / 3 % 2)
        .maxSurge(hash / 6 % 3)
        .build();
  }

  private static TraceJob addInputs(TraceJob job, JobMix jobs) {
    var random = new SplittableRandom(job.id().hashCode());
    int percentile = random.nextInt(100);
    return job.toBuilder()
        .specBytes(
            jobs == JobMix.TARGET ? drawSkewedSpecBytes(random) : random.nextInt(1_000, 10_001))
        .ports(random.nextBoolean() ? List.of("http") : List.of("http", "metrics"))
        .secret(percentile < 5 ? "secret-" + random.nextInt(SECRET_COUNT) : null)
        .identity(jobs == JobMix.IDENTITY)
        .renders(percentile >= 95 ? RENDERED_JOB : null)
        .build();
  }

  /** Draws from 1 to 10 KB, with a median of 2 KB: 10^(0.5^1.732) is 2. */
  private static int drawSkewedSpecBytes(SplittableRandom random) {
    return (int) (1_000 * StrictMath.pow(10, StrictMath.pow(random.nextDouble(), 1.732)));
  }
}
