package dev.tiller.bench.replay;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import dev.tiller.bench.history.ObservedJob;
import dev.tiller.bench.trace.TraceConstraint;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobDetail;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobType;
import dev.tiller.core.model.Constraint.Operator;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Converts between a trace's jobs and the HTTP API's. */
public final class JobDefinitions {
  private static final List<String> COMMAND = List.of("./simulated-task");

  private static final long DEFAULT_RESTART_DELAY_MS = 1_000;

  private static final int PADDING_VARIABLE_COUNT = 20;

  private JobDefinitions() {}

  public static JobDefinition defineJob(TraceJob job) {
    Map<String, String> env = new HashMap<>();
    env.put(TraceJob.REVISION_VARIABLE, String.valueOf(job.revision()));
    if (job.runForMs() != null) {
      env.put(SimulatedRuntime.RUN_MS, String.valueOf(job.runForMs()));
      env.put(SimulatedRuntime.EXIT_CODE, String.valueOf(job.exitCode()));
    }
    List<JobDefinition.InlineFile> files = new ArrayList<>();
    if (job.specBytes() > 0) {
      var random =
          new SplittableRandom(
              Hashing.farmHashFingerprint64().hashUnencodedChars(job.id()).asLong());
      for (int index = 0; index < PADDING_VARIABLE_COUNT; index++) {
        env.put(
            "SETTING_" + index, generateText(random, job.specBytes() / 2 / PADDING_VARIABLE_COUNT));
      }
      files.add(
          new JobDefinition.InlineFile(
              "settings.conf", generateText(random, job.specBytes() / 2), null));
    }
    if (job.renders() != null) {
      String template =
          "{{#services.%1$s}}{{task_id}} {{address}}:{{ports.%2$s}} check\n{{/services.%1$s}}"
              .formatted(job.renders(), TraceJob.RENDERED_PORT);
      files.add(
          new JobDefinition.InlineFile(TraceJob.RENDERED_FILE, null, null, template, "SIGHUP"));
    }
    if (job.identity()) {
      var identity = new JobDefinition.Identity("benchmark", null);
      files.add(
          new JobDefinition.InlineFile("identity.jwt", null, null, null, null, null, identity));
    }
    JobType type = JobType.valueOf(job.type().name());
    return JobDefinition.builder(job.id())
        .type(type)
        .count(type == JobType.SYSTEM ? null : job.count())
        .gang(job.gang() ? true : null)
        .parallelism(job.parallelism() == 0 ? null : job.parallelism())
        .command(COMMAND)
        .env(env)
        .files(files.isEmpty() ? null : files)
        .secrets(job.secret() == null ? null : Map.of("PASSWORD", job.secret()))
        .resources(
            new JobDefinition.Resources(
                job.cpu() + "m",
                job.memoryMb() + "MiB",
                job.ports().isEmpty()
                    ? null
                    : job.ports().stream().map(JobDefinition.Port::of).toList(),
                null,
                null,
                null,
                null,
                job.gpus() == 0 ? null : Map.of("gpu", job.gpus()),
                job.seats() == 0 ? null : Map.of("seats", job.seats())))
        .priority(job.priority())
        .dependsOn(job.dependsOn().isEmpty() ? null : job.dependsOn())
        .restart(
            job.maxRestartDelayMs() == null
                ? null
                : new JobDefinition.Restart(
                    null,
                    Math.min(DEFAULT_RESTART_DELAY_MS, job.maxRestartDelayMs()) + "ms",
                    job.maxRestartDelayMs() + "ms",
                    null))
        .datacenters(job.datacenters())
        .constraints(job.constraints().stream().map(JobDefinitions::defineConstraint).toList())
        .spread(job.spread() == null ? null : TraceConstraint.parseAttribute(job.spread()))
        .update(
            type == JobType.BATCH
                ? null
                : new JobDefinition.Update(
                    job.maxParallel(),
                    null,
                    null,
                    false,
                    null,
                    "0s",
                    job.maxSurge() == 0 ? null : job.maxSurge()))
        .lease(job.leaseMs() == 0 ? null : job.leaseMs() + "ms")
        .surgeAfter(job.surgeAfterMs() == 0 ? null : job.surgeAfterMs() + "ms")
        .maxUnavailable(job.maxUnavailable() == 0 ? null : job.maxUnavailable())
        .build();
  }

  static ObservedJob observeJob(JobDetail job) {
    JobStatus status = job.summary().status();
    Map<String, String> env = requireNonNullElse(job.definition().env(), Map.of());
    return new ObservedJob(
        job.summary().version(),
        Long.parseLong(env.getOrDefault(TraceJob.REVISION_VARIABLE, "-1")),
        requireNonNullElse(job.definition().count(), 0),
        status == JobStatus.STOPPING || status == JobStatus.STOPPED);
  }

  static String generateText(SplittableRandom random, int length) {
    var bytes = new byte[length * 3 / 4];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static JobDefinition.Constraint defineConstraint(TraceConstraint constraint) {
    Operator operator = constraint.parseOperator();
    if (operator == Operator.DISTINCT_HOSTS) {
      return new JobDefinition.Constraint(null, constraint.operator(), null, null);
    }
    return new JobDefinition.Constraint(
        constraint.parseAttribute(),
        constraint.operator(),
        operator == Operator.IN ? null : requireNonNull(constraint.value()),
        operator == Operator.IN ? constraint.parseValues() : null);
  }
}
