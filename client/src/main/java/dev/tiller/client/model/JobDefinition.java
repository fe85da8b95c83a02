package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * A job as users write it; docs/job-file.md describes each field. A null field takes its default.
 * Durations are strings such as "20s" or "1h30m".
 */
public record JobDefinition(
    @Nullable String name,
    @Nullable JobType type,
    @Nullable Integer count,
    @Nullable Integer parallelism,
    @Nullable Boolean gang,
    @Nullable List<String> command,
    @Nullable Map<String, String> env,
    @Nullable Resources resources,
    @Nullable Integer priority,
    @Nullable List<String> datacenters,
    @Nullable List<Constraint> constraints,
    @Nullable List<Affinity> affinities,
    @Nullable String spread,
    @Nullable Update update,
    @Nullable String lease,
    @Nullable List<InlineFile> files,
    @Nullable String stopSignal,
    @Nullable String stopTimeout,
    @Nullable HealthCheck healthCheck,
    @Nullable String timeout,
    @Nullable Restart restart,
    @Nullable Integer maxUnavailable,
    @Nullable Schedule schedule,
    @Nullable Parameters parameters,
    @Nullable List<String> dependsOn,
    @Nullable Map<String, String> secrets,
    @Nullable List<String> tags,
    @Nullable Export export,
    @Nullable String surgeAfter,
    @Nullable String shutdownDelay,
    @Nullable String image,
    @Nullable String registrySecret,
    @Nullable String user,
    @Nullable List<String> args,
    @Nullable List<String> capAdd,
    @Nullable List<String> capDrop,
    @Nullable List<Artifact> artifacts,
    @Nullable List<Volume> volumes,
    @Nullable List<Command> init,
    @Nullable List<Command> sidecars,
    @Nullable String namespace,
    @Nullable Map<String, String> labels) {

  public static JobDefinitionBuilder builder(String name) {
    return new JobDefinitionBuilder(name);
  }

  /**
   * What one task reserves: {@code cpu} such as "500m" or "2", {@code memory} such as "256MiB". It
   * may use more, up to {@code cpuLimit}, which can be "unlimited", and {@code memoryLimit}.
   */
  public record Resources(
      @Nullable String cpu,
      @Nullable String memory,
      @Nullable List<Port> ports,
      @Nullable Integer processes,
      @Nullable String disk,
      @Nullable String cpuLimit,
      @Nullable String memoryLimit,
      @Nullable Map<String, Integer> devices,
      @Nullable Map<String, Integer> cluster) {
    public Resources(
        @Nullable String cpu,
        @Nullable String memory,
        @Nullable List<Port> ports,
        @Nullable Integer processes,
        @Nullable String disk) {
      this(cpu, memory, ports, processes, disk, null, null, null, null);
    }

    public Resources(@Nullable String cpu, @Nullable String memory, @Nullable List<String> ports) {
      this(cpu, memory, ports == null ? null : ports.stream().map(Port::of).toList(), null, null);
    }
  }

  /**
   * A port of the worker, which Tiller chooses unless it is static. It is forwarded to the port
   * {@code to} of a container if that is set.
   */
  public record Port(
      @Nullable String name,
      @JsonProperty("static") @Nullable Integer staticPort,
      @Nullable Integer to) {
    /** A port that has only a name is written as that name. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Port of(String name) {
      return new Port(name, null, null);
    }

    @JsonValue
    @Nullable Object toJson() {
      if (to == null && staticPort == null) {
        return name;
      }
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      fields.put("name", name);
      fields.put("static", staticPort);
      fields.put("to", to);
      fields.values().removeIf(Objects::isNull);
      return fields;
    }
  }

  /**
   * Offers the job's tags, {@code routes} such as "example.com/api", and the addresses of {@code
   * port} to the namespaces {@code to}.
   */
  public record Export(
      @Nullable List<String> to, @Nullable String port, @Nullable List<String> routes) {}

  /** A file that workers download. An archive is unpacked into the directory {@code path}. */
  public record Artifact(@Nullable String url, @Nullable String sha256, @Nullable String path) {}

  /**
   * A directory that appears at {@code path}, which may be relative to the task's directory. It is
   * either each slot's own, with a {@code name}, or a {@code hostVolume} of the worker. {@code
   * subPath} selects one of its files or subdirectories.
   */
  public record Volume(
      @Nullable String name,
      @Nullable String hostVolume,
      @Nullable String path,
      @Nullable Boolean readOnly,
      @Nullable String subPath) {
    public Volume(
        @Nullable String name,
        @Nullable String hostVolume,
        @Nullable String path,
        @Nullable Boolean readOnly) {
      this(name, hostVolume, path, readOnly, null);
    }
  }

  /** An init command or a sidecar. Without an {@code image}, it runs in the job's. */
  public record Command(
      @Nullable String name,
      @Nullable String image,
      @Nullable List<String> command,
      @Nullable Map<String, String> env,
      @Nullable List<String> args) {
    public Command(
        @Nullable String name,
        @Nullable String image,
        @Nullable List<String> command,
        @Nullable Map<String, String> env) {
      this(name, image, command, env, null);
    }
  }

  /**
   * {@code operator} is "=", "!=", "regexp" (with value), "in" (with values) or "distinct_hosts".
   */
  public record Constraint(
      @Nullable String attribute,
      @Nullable String operator,
      @Nullable String value,
      @Nullable List<String> values) {}

  /**
   * A preference for the workers that pass a condition, as in a {@link Constraint}, or for those
   * near the tasks of {@code job}. A negative {@code weight} prefers the other workers.
   */
  public record Affinity(
      @Nullable String job,
      @Nullable String attribute,
      @Nullable String operator,
      @Nullable String value,
      @Nullable List<String> values,
      @Nullable Integer weight) {}

  /** The rollout policy. A {@code maxParallel} of 0 replaces all tasks at once. */
  public record Update(
      @Nullable Integer maxParallel,
      @Nullable Integer canary,
      @Nullable Boolean autoPromote,
      @Nullable Boolean autoRevert,
      @Nullable String progressDeadline,
      @Nullable String minHealthy,
      @Nullable Integer maxSurge) {

    /** A policy that starts no extra slots. */
    public Update(
        @Nullable Integer maxParallel,
        @Nullable Integer canary,
        @Nullable Boolean autoPromote,
        @Nullable Boolean autoRevert,
        @Nullable String progressDeadline,
        @Nullable String minHealthy) {
      this(maxParallel, canary, autoPromote, autoRevert, progressDeadline, minHealthy, null);
    }
  }

  /**
   * A file that is written into the task's directory before the task starts. It has either {@code
   * content}, or a {@code template} and optionally {@code onChange}. With {@code env}, its lines
   * define variables.
   */
  public record InlineFile(
      @Nullable String path,
      @Nullable String content,
      @Nullable Boolean executable,
      @Nullable String template,
      @Nullable String onChange,
      @Nullable Boolean env,
      @Nullable Identity identity) {
    public InlineFile(
        @Nullable String path,
        @Nullable String content,
        @Nullable Boolean executable,
        @Nullable String template,
        @Nullable String onChange,
        @Nullable Boolean env) {
      this(path, content, executable, template, onChange, env, null);
    }

    public InlineFile(
        @Nullable String path,
        @Nullable String content,
        @Nullable Boolean executable,
        @Nullable String template,
        @Nullable String onChange) {
      this(path, content, executable, template, onChange, null);
    }

    public InlineFile(
        @Nullable String path, @Nullable String content, @Nullable Boolean executable) {
      this(path, content, executable, null, null);
    }
  }

  /**
   * A JWT for {@code audience} that says which task has it. It is renewed after half of {@code
   * ttl}.
   */
  public record Identity(@Nullable String audience, @Nullable String ttl) {}

  /** How the worker tests a task. {@code port} names one of {@link Resources#ports}. */
  public record HealthCheck(
      @Nullable HealthCheckType type,
      @Nullable String port,
      @Nullable String path,
      @Nullable List<String> command,
      @Nullable String interval,
      @Nullable String timeout,
      @Nullable String startPeriod,
      @Nullable Integer failureThreshold) {}

  /** The protocol of a health check. */
  public enum HealthCheckType {
    HTTP,
    TCP,
    COMMAND,
    /** A value of a newer server. Never valid as input. */
    @JsonEnumDefaultValue
    UNRECOGNIZED
  }

  /**
   * The restart policy of each slot.
   *
   * @param atMostOnce a batch job's slot is given up even if its task was only interrupted
   */
  public record Restart(
      @JsonDeserialize(using = AttemptsDeserializer.class) @Nullable Integer attempts,
      @Nullable String delay,
      @Nullable String maxDelay,
      @Nullable Integer attemptsPerWorker,
      @Nullable Boolean atMostOnce) {
    /** The value of {@code attempts} that job files spell "unlimited". */
    public static final int UNLIMITED_ATTEMPTS = -1;

    public Restart(
        @Nullable Integer attempts,
        @Nullable String delay,
        @Nullable String maxDelay,
        @Nullable Integer attemptsPerWorker) {
      this(attempts, delay, maxDelay, attemptsPerWorker, null);
    }
  }

  /** Launches a child job at each time that {@code cron} matches. */
  public record Schedule(
      @Nullable String cron, @Nullable String timeZone, @Nullable Overlap overlap) {}

  /** What a scheduled launch does while the previous child is unfinished. */
  public enum Overlap {
    SKIP,
    ALLOW,
    WAIT,
    /** A value of a newer server. Never valid as input. */
    @JsonEnumDefaultValue
    UNRECOGNIZED
  }

  /** The environment variables that a dispatch must or may set. */
  public record Parameters(@Nullable List<String> required, @Nullable List<String> optional) {}
}
