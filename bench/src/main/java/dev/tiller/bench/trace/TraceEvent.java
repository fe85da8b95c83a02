package dev.tiller.bench.trace;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tiller.core.model.Namespaces;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One line of a trace. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "op")
@JsonSubTypes({
  @JsonSubTypes.Type(value = TraceEvent.Configure.class, name = "configure"),
  @JsonSubTypes.Type(value = TraceEvent.AddWorkers.class, name = "add_workers"),
  @JsonSubTypes.Type(value = TraceEvent.Submit.class, name = "submit"),
  @JsonSubTypes.Type(value = TraceEvent.Scale.class, name = "scale"),
  @JsonSubTypes.Type(value = TraceEvent.Stop.class, name = "stop"),
  @JsonSubTypes.Type(value = TraceEvent.Read.class, name = "read"),
  @JsonSubTypes.Type(value = TraceEvent.AwaitReason.class, name = "await_reason"),
  @JsonSubTypes.Type(value = TraceEvent.Readers.class, name = "readers"),
  @JsonSubTypes.Type(value = TraceEvent.Flood.class, name = "flood"),
  @JsonSubTypes.Type(value = TraceEvent.Wait.class, name = "wait"),
  @JsonSubTypes.Type(value = TraceEvent.Fault.class, name = "fault")
})
public sealed interface TraceEvent {
  double atMs();

  Phase phase();

  /** Setup events settle before the first measure event. */
  enum Phase {
    SETUP,
    MEASURE
  }

  /** An HTTP request about one job. */
  sealed interface JobEvent extends TraceEvent {
    String jobId();
  }

  /**
   * Names the scenario whose targets apply.
   *
   * @param conditions select the targets, together with {@code scenario}
   * @param nonVoters servers in addition to the five voters
   * @param maxInFlight the most unanswered requests of the measure phase; 0 for the default
   * @param roundTripMs added to every link between clients, servers and workers
   * @param namespace of the jobs without a condition. If it is set, they and each condition have a
   *     namespace and a token of their own; otherwise all use "default" and the admin token.
   * @param weight of {@code namespace}; 0 for the default
   * @param serverHeapMb the maximum heap of local servers; 0 for the default
   * @param rate the multiple of the scenario's rate of changes, which selects targets; 0 for 1
   * @param sustainedChangesPerS the highest rate that the cluster sustains, if it was measured
   */
  record Configure(
      double atMs,
      Phase phase,
      String scenario,
      List<String> conditions,
      @JsonInclude(Include.NON_DEFAULT) int nonVoters,
      @JsonInclude(Include.NON_DEFAULT) int maxInFlight,
      @JsonInclude(Include.NON_DEFAULT) double roundTripMs,
      @Nullable String namespace,
      @JsonInclude(Include.NON_DEFAULT) int weight,
      @JsonInclude(Include.NON_DEFAULT) int serverHeapMb,
      @JsonInclude(Include.NON_DEFAULT) double rate,
      @JsonInclude(Include.NON_DEFAULT) int sustainedChangesPerS)
      implements TraceEvent {
    public Configure {
      checkArgument(scenario != null, "scenario is required");
      conditions = List.copyOf(requireNonNullElse(conditions, List.of()));
      checkArgument(nonVoters >= 0 && maxInFlight >= 0, "non_voters or max_in_flight is negative");
      checkArgument(
          roundTripMs >= 0 && roundTripMs <= 1_000,
          "round_trip_ms=%s is not from 0 to 1000",
          roundTripMs);
      checkArgument(
          weight >= 0 && serverHeapMb >= 0 && rate >= 0 && sustainedChangesPerS >= 0,
          "weight, server_heap_mb, rate or sustained_changes_per_s is negative");
      checkArgument(weight == 0 || namespace != null, "weight requires namespace");
    }

    public static Configure of(String scenario, List<String> conditions) {
      return new Configure(0, Phase.SETUP, scenario, conditions, 0, 0, 0, null, 0, 0, 0, 0);
    }

    /** {@code condition} is null or empty for the scenario's own jobs. */
    public String resolveNamespace(@Nullable String condition) {
      if (namespace == null) {
        return Namespaces.DEFAULT;
      }
      return condition == null || condition.isEmpty() ? namespace : condition;
    }

    public long computeOneWayDelayNanos() {
      return Math.round(roundTripMs * 500_000);
    }
  }

  /** Starts the workers {@code prefix-0} to {@code prefix-(count - 1)}. */
  record AddWorkers(
      double atMs,
      Phase phase,
      int count,
      String prefix,
      String datacenter,
      int cpu,
      int memoryMb,
      Map<String, String> meta,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int gpus)
      implements TraceEvent {
    public AddWorkers(
        double atMs,
        Phase phase,
        int count,
        String prefix,
        String datacenter,
        int cpu,
        int memoryMb,
        Map<String, String> meta) {
      this(atMs, phase, count, prefix, datacenter, cpu, memoryMb, meta, 0);
    }

    public AddWorkers {
      checkArgument(prefix != null && datacenter != null, "prefix and datacenter are required");
      checkArgument(count >= 0, "count=%s is negative", count);
      checkArgument(cpu > 0 && memoryMb > 0, "cpu and memory_mb must be positive");
      meta = requireNonNullElse(meta, Map.of());
    }
  }

  /** Creates or replaces a job. */
  record Submit(double atMs, Phase phase, TraceJob job) implements JobEvent {
    public Submit {
      checkArgument(job != null, "job is required");
    }

    @Override
    public String jobId() {
      return job.id();
    }
  }

  /** Sets a job's count. */
  record Scale(double atMs, Phase phase, String jobId, Integer count) implements JobEvent {
    public Scale {
      checkArgument(jobId != null && count != null, "job_id and count are required");
    }
  }

  /** Stops a job, and deletes it if {@code purge} is set. */
  record Stop(double atMs, Phase phase, String jobId, boolean purge) implements JobEvent {
    public Stop {
      checkArgument(jobId != null, "job_id is required");
    }
  }

  /** A linearizable read, which is concurrent with the job's changes. */
  record Read(double atMs, Phase phase, String jobId) implements JobEvent {
    public Read {
      checkArgument(jobId != null, "job_id is required");
    }
  }

  /** Reads a job until it says why it is blocked. */
  record AwaitReason(double atMs, Phase phase, String jobId) implements TraceEvent {
    public AwaitReason {
      checkArgument(jobId != null, "job_id is required");
      checkArgument(phase != Phase.SETUP, "await_reason requires phase=measure");
    }
  }

  /** Runs {@code loops} closed loops of one expensive read against each server. */
  record Readers(double atMs, Phase phase, ReaderKind kind, int loops, long durationMs)
      implements TraceEvent {
    public Readers {
      checkArgument(kind != null, "kind is required");
      checkArgument(loops > 0 && durationMs > 0, "loops and duration_ms must be positive");
      checkArgument(phase != Phase.SETUP, "readers requires phase=measure");
    }
  }

  /** What a loop of {@link Readers} requests. */
  enum ReaderKind {
    /** All tasks, all jobs or all workers, in one page. */
    LIST,
    /** The plan of a job with as many tasks as a job may have. */
    PLAN,
    DISCOVERY,
    /** {@code /metrics}, once a second. */
    METRICS
  }

  /** Runs closed loops of plain HTTP writes, spread over the servers, in the namespace "flood". */
  record Flood(double atMs, Phase phase, FloodKind kind, int connections, long durationMs)
      implements TraceEvent {
    public Flood {
      checkArgument(kind != null, "kind is required");
      checkArgument(
          connections > 0 && durationMs > 0, "connections and duration_ms must be positive");
      checkArgument(phase != Phase.SETUP, "flood requires phase=measure");
    }
  }

  /** What each connection of a {@link Flood} writes. */
  enum FloodKind {
    /** New versions of a job without tasks. */
    JOBS,
    /** New values of a secret of 60 KB. */
    SECRETS
  }

  /** Extends the measure phase to {@code atMs}. */
  record Wait(double atMs, Phase phase) implements TraceEvent {}

  /**
   * Injects a fault, and reverts it after {@code durationMs}, or never if that is absent.
   *
   * @param minEntriesBehind delays a restart until the log has grown by this many entries
   */
  record Fault(
      double atMs,
      Phase phase,
      FaultKind kind,
      FaultTarget target,
      @Nullable Long durationMs,
      @JsonInclude(Include.NON_DEFAULT) int minEntriesBehind)
      implements TraceEvent {
    public Fault {
      checkArgument(kind != null && target != null, "kind and target are required");
      checkArgument(
          kind.getScopes().contains(target.getScope()),
          "kind=%s does not apply to target=%s",
          kind,
          target);
      checkArgument(durationMs == null || durationMs >= 0, "duration_ms is negative");
    }
  }
}
