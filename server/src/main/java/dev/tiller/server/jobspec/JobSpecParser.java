package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;
import static dev.tiller.server.jobspec.Fields.parseInteger;
import static dev.tiller.server.jobspec.Units.DAY;
import static dev.tiller.server.jobspec.Units.HOUR;
import static dev.tiller.server.jobspec.Units.MINUTE;
import static dev.tiller.server.jobspec.Units.SECOND;
import static dev.tiller.server.jobspec.Units.parseDuration;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Message;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.jobs.schedule.CronSchedule;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Parameters;
import dev.tiller.core.model.RestartPolicy;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.UpdatePolicy;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates a job definition and fills in its defaults. */
public final class JobSpecParser {
  public static final int MAX_TASK_COUNT = 100_000;
  static final int MAX_SPEC_BYTES = 256 << 10;

  private static final JobDefinition.Update DEFAULT_UPDATE =
      new JobDefinition.Update(null, null, null, null, null, null);
  private static final JobDefinition.Restart DEFAULT_RESTART =
      new JobDefinition.Restart(null, null, null, null);

  private JobSpecParser() {}

  /**
   * Returns the canonical spec of {@code job}, whose names lack their namespace.
   *
   * @param name the name to use; the definition may omit its own, but not contradict it
   * @throws InvalidFieldException for the first invalid field
   */
  public static JobSpec parseJob(@Nullable String name, JobDefinition job) {
    if (job.name() != null && !job.name().equals(name)) {
      throw new InvalidFieldException(
          "name",
          "is %s in the body but %s in the URL"
              .formatted(quoteValue(job.name()), quoteValue(name)));
    }
    if (job.namespace() != null) {
      Fields.parseName("namespace", job.namespace());
    }
    JobType type = job.type() == null ? JobType.SERVICE : JobType.valueOf(job.type().name());
    TaskTemplate task = TaskTemplateParser.parseTask(job);
    JobSpec.Builder builder =
        JobSpec.newBuilder()
            .setName(Fields.parseName("name", name))
            .setType(type)
            .setCount(parseCount(type, job.count()))
            .setPriority(parseInteger("priority", job.priority(), 50, 0, 1000))
            .setTask(task)
            // Only a job with an image can lack a command.
            .setUsesImageStopSignal(job.stopSignal() == null && job.command() == null)
            .setOverridesImageStopSignal(
                job.stopSignal() != null
                    && task.getStopSignal().equals("SIGTERM")
                    && job.command() == null)
            .setPlacement(PlacementParser.parsePlacement(job, task))
            .addAllAffinities(AffinityFields.parseAffinities(name, job))
            .setUpdate(parseUpdate(requireNonNullElse(job.update(), DEFAULT_UPDATE)))
            .setRestart(parseRestart(type, requireNonNullElse(job.restart(), DEFAULT_RESTART)))
            .addAllLabels(Labels.parseLabels(job.labels()))
            .addAllTags(ExportFields.parseTags(job.tags()))
            .setMaxUnavailable(
                parseInteger("max_unavailable", job.maxUnavailable(), 1, 1, MAX_TASK_COUNT));
    ExportFields.parseExport(job.export(), builder);
    parseAvailabilityFields(job, builder);
    parseBatchFields(job, builder);
    GangFields.parseGang(job, builder);
    VolumeFields.checkSlotVolumes(job, builder);
    InputParser.checkSelfListing(builder.getName(), task);
    JobSpec spec = builder.build();
    TemplateVariables.checkNames(spec);
    checkSize("", spec);
    return spec;
  }

  /** Bounds a job's spec, or the parameters that a dispatch adds to one. */
  public static void checkSize(String field, Message message) {
    if (message.getSerializedSize() > MAX_SPEC_BYTES) {
      throw new InvalidFieldException(
          field,
          "the command, variables and files total %d bytes; the limit is %d"
              .formatted(message.getSerializedSize(), MAX_SPEC_BYTES));
    }
  }

  private static int parseCount(JobType type, @Nullable Integer count) {
    if (type != JobType.SYSTEM) {
      return parseInteger("count", count, 1, 0, MAX_TASK_COUNT);
    }
    if (count != null && count != 1) {
      throw new InvalidFieldException(
          "count", "does not apply to a system job, which has one task on each eligible worker");
    }
    return 0;
  }

  private static UpdatePolicy parseUpdate(JobDefinition.Update update) {
    long minHealthyMillis =
        parseDuration("update.min_healthy", update.minHealthy(), 3 * SECOND, 0, HOUR);
    long deadlineMillis =
        parseDuration(
            "update.progress_deadline", update.progressDeadline(), 10 * MINUTE, SECOND, 7 * DAY);
    if (deadlineMillis <= minHealthyMillis) {
      throw new InvalidFieldException(
          "update.progress_deadline",
          "must exceed update.min_healthy (%s), or every rollout fails"
              .formatted(Units.formatDuration(minHealthyMillis)));
    }
    return UpdatePolicy.newBuilder()
        .setMaxParallel(
            parseInteger("update.max_parallel", update.maxParallel(), 1, 0, Integer.MAX_VALUE))
        .setCanary(parseInteger("update.canary", update.canary(), 0, 0, MAX_TASK_COUNT))
        .setAutoPromote(requireNonNullElse(update.autoPromote(), false))
        .setAutoRevert(requireNonNullElse(update.autoRevert(), true))
        .setProgressDeadlineMs(deadlineMillis)
        .setMinHealthyMs((int) minHealthyMillis)
        .setMaxSurge(parseInteger("update.max_surge", update.maxSurge(), 0, 0, MAX_TASK_COUNT))
        .build();
  }

  private static RestartPolicy parseRestart(JobType type, JobDefinition.Restart restart) {
    long delayMillis = parseDuration("restart.delay", restart.delay(), SECOND, 10, DAY);
    return RestartPolicy.newBuilder()
        .setMaxAttempts(parseAttempts(type, restart))
        .setAtMostOnce(Boolean.TRUE.equals(restart.atMostOnce()))
        .setDelayMs(delayMillis)
        .setMaxDelayMs(
            parseDuration(
                "restart.max_delay",
                restart.maxDelay(),
                Math.max(delayMillis, MINUTE),
                delayMillis,
                DAY))
        .setAttemptsPerWorker(
            parseInteger(
                "restart.attempts_per_worker", restart.attemptsPerWorker(), 2, 1, 1_000_000))
        .build();
  }

  /** Returns 0 for unlimited attempts. */
  private static int parseAttempts(JobType type, JobDefinition.Restart restart) {
    Integer attempts = restart.attempts();
    if (Boolean.TRUE.equals(restart.atMostOnce())) {
      if (type != JobType.BATCH) {
        throw new InvalidFieldException("restart.at_most_once", "requires type: batch");
      } else if (attempts != null && attempts != 1) {
        throw new InvalidFieldException(
            "restart.attempts", "must be 1 or omitted with restart.at_most_once");
      }
      return 1;
    } else if (attempts == null) {
      return type == JobType.BATCH ? 3 : 0;
    } else if (attempts == 0 && type == JobType.BATCH) {
      throw new InvalidFieldException(
          "restart.attempts",
          "0 is ambiguous for a batch job; write 1 to give up at the first failure, or unlimited");
    }
    return attempts == JobDefinition.Restart.UNLIMITED_ATTEMPTS
        ? 0
        : Fields.requireRange("restart.attempts", attempts, 0, 1_000_000);
  }

  private static void parseAvailabilityFields(JobDefinition job, JobSpec.Builder builder) {
    long defaultDelayMillis = builder.hasExport() ? ExportFields.DEFAULT_SHUTDOWN_DELAY_MILLIS : 0;
    builder.setShutdownDelayMs(
        (int) parseDuration("shutdown_delay", job.shutdownDelay(), defaultDelayMillis, 0, HOUR));
    if (job.surgeAfter() != null) {
      // A worker renews several times within the shortest lease, so a shorter silence is normal.
      builder.setSurgeAfterMs(
          parseDuration("surge_after", job.surgeAfter(), 0, Leases.MIN_LEASE_MILLIS, 7 * DAY));
    }
    if (builder.getType() != JobType.SERVICE) {
      String reason = "requires type: service";
      int maxSurge = builder.getUpdate().getMaxSurge();
      Fields.requireAbsent("surge_after", job.surgeAfter(), reason);
      Fields.requireAbsent("update.max_surge", maxSurge == 0 ? null : maxSurge, reason);
    }
  }

  private static void parseBatchFields(JobDefinition job, JobSpec.Builder builder) {
    builder.addAllDependsOn(Fields.parseSet("depends_on", job.dependsOn(), 64, Fields::parseName));
    if (builder.getType() != JobType.BATCH) {
      String reason = "requires type: batch";
      Fields.requireAbsent("parallelism", job.parallelism(), reason);
      Fields.requireAbsent("schedule", job.schedule(), reason);
      Fields.requireAbsent("parameters", job.parameters(), reason);
      Fields.requireAbsent(
          "timeout", builder.getTask().getTimeoutMs() == 0 ? null : job.timeout(), reason);
      Fields.requireAbsent(
          "depends_on", builder.getDependsOnCount() == 0 ? null : job.dependsOn(), reason);
    }
    builder.setParallelism(parseInteger("parallelism", job.parallelism(), 0, 1, MAX_TASK_COUNT));
    if (builder.getDependsOnList().contains(builder.getName())) {
      throw new InvalidFieldException("depends_on", "a job cannot depend on itself");
    }
    if (job.schedule() != null) {
      builder.setSchedule(parseSchedule(job.schedule()));
    }
    if (job.parameters() != null) {
      builder.setParameters(parseParameters(job.parameters()));
    }
    if (builder.hasSchedule() && builder.getParameters().getRequiredCount() > 0) {
      throw new InvalidFieldException(
          "parameters.required", "a scheduled launch cannot supply required parameters");
    }
  }

  private static Schedule parseSchedule(JobDefinition.Schedule definition) {
    String timeZone = requireNonNullElse(definition.timeZone(), "UTC");
    try {
      timeZone = ZoneId.of(timeZone).getId();
    } catch (DateTimeException _) {
      throw new InvalidFieldException(
          "schedule.time_zone",
          "expected an IANA name such as America/New_York, found " + quoteValue(timeZone));
    }
    Schedule schedule =
        Schedule.newBuilder()
            .setCron(
                Fields.parseText(
                    "schedule.cron",
                    Fields.requirePresent("schedule.cron", definition.cron()),
                    256))
            .setTimeZone(timeZone)
            .setOverlap(
                Schedule.Overlap.valueOf(
                    requireNonNullElse(definition.overlap(), JobDefinition.Overlap.SKIP).name()))
            .build();
    try {
      CronSchedule.validateSchedule(schedule);
    } catch (IllegalArgumentException invalid) {
      throw new InvalidFieldException("schedule.cron", String.valueOf(invalid.getMessage()));
    }
    return schedule;
  }

  private static Parameters parseParameters(JobDefinition.Parameters parameters) {
    List<String> required = parseParameterNames("parameters.required", parameters.required());
    List<String> optional = parseParameterNames("parameters.optional", parameters.optional());
    for (String name : optional) {
      if (required.contains(name)) {
        throw new InvalidFieldException(
            "parameters.optional", quoteValue(name) + " is also required");
      }
    }
    return Parameters.newBuilder().addAllRequired(required).addAllOptional(optional).build();
  }

  private static List<String> parseParameterNames(String field, @Nullable List<String> names) {
    return Fields.parseSet(
        field,
        names,
        TaskTemplateParser.MAX_VARIABLE_COUNT,
        TaskTemplateParser::parseParameterName);
  }
}
