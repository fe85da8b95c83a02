package dev.tiller.bench.trace;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import dev.tiller.core.model.JobType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A job as a trace describes it.
 *
 * @param cpu millicores
 * @param maxParallel 0 replaces all tasks at once
 * @param runForMs absent if the tasks run until they are stopped
 */
public record TraceJob(
    String id,
    JobType type,
    Integer priority,
    List<String> datacenters,
    int count,
    int cpu,
    int memoryMb,
    long revision,
    List<TraceConstraint> constraints,
    @Nullable String spread,
    @JsonInclude(Include.NON_DEFAULT) int maxParallel,
    @Nullable Long runForMs,
    @JsonInclude(Include.NON_DEFAULT) int exitCode) {
  /** Carries the revision to the tasks, whose workers report it. */
  public static final String REVISION_VARIABLE = "TILLER_BENCH_REVISION";

  private static final int DEFAULT_PRIORITY = 50;

  public TraceJob {
    checkArgument(id != null, "job.id is required");
    checkArgument(cpu > 0 && memoryMb > 0, "job.cpu and job.memory_mb must be positive");
    type = requireNonNullElse(type, JobType.SERVICE);
    priority = requireNonNullElse(priority, DEFAULT_PRIORITY);
    datacenters = List.copyOf(requireNonNullElse(datacenters, List.of()));
    constraints = List.copyOf(requireNonNullElse(constraints, List.of()));
  }

  public TraceJob withCount(int newCount) {
    return createCopy(newCount, revision);
  }

  public TraceJob withRevision(long newRevision) {
    return createCopy(count, newRevision);
  }

  /** Whether a change from {@code other} to this job keeps the running tasks. */
  public boolean keepsTasksOf(TraceJob other) {
    return revision == other.revision
        && type == other.type
        && cpu == other.cpu
        && memoryMb == other.memoryMb
        && exitCode == other.exitCode
        && datacenters.equals(other.datacenters)
        && constraints.equals(other.constraints)
        && Objects.equals(spread, other.spread)
        && Objects.equals(runForMs, other.runForMs);
  }

  public boolean requiresDistinctHosts() {
    return constraints.stream().anyMatch(TraceConstraint::requiresDistinctHosts);
  }

  private TraceJob createCopy(int newCount, long newRevision) {
    return new TraceJob(
        id,
        type,
        priority,
        datacenters,
        newCount,
        cpu,
        memoryMb,
        newRevision,
        constraints,
        spread,
        maxParallel,
        runForMs,
        exitCode);
  }
}
