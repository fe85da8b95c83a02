package dev.tiller.bench.trace;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Leases;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A job as a trace describes it.
 *
 * @param cpu millicores
 * @param maxParallel 0 replaces all tasks at once
 * @param runForMs absent if the tasks run until they are stopped
 * @param maxRestartDelayMs absent for the default
 * @param specBytes the size of further variables and files, whose content depends only on the id
 * @param leaseMs 0 for the default, as with {@code surgeAfterMs}, {@code maxSurge} and {@code
 *     maxUnavailable}
 * @param gpus the devices of each task
 * @param seats each task's part of the cluster's {@link #SEAT_COUNT}
 * @param secret the name of a secret that the tasks get as a variable
 * @param renders the id of a job whose addresses the tasks get in a template
 * @param identity the tasks get a JWT
 * @param condition names the separate figures in which the job counts; absent for the main figures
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
    @JsonInclude(Include.NON_DEFAULT) int exitCode,
    List<String> ports,
    List<String> dependsOn,
    @Nullable Long maxRestartDelayMs,
    @JsonInclude(Include.NON_DEFAULT) int specBytes,
    @JsonInclude(Include.NON_DEFAULT) int leaseMs,
    @JsonInclude(Include.NON_DEFAULT) int surgeAfterMs,
    @JsonInclude(Include.NON_DEFAULT) int maxSurge,
    @JsonInclude(Include.NON_DEFAULT) int maxUnavailable,
    @JsonInclude(Include.NON_DEFAULT) boolean gang,
    @JsonInclude(Include.NON_DEFAULT) int parallelism,
    @JsonInclude(Include.NON_DEFAULT) int gpus,
    @JsonInclude(Include.NON_DEFAULT) int seats,
    @Nullable String secret,
    @Nullable String renders,
    @JsonInclude(Include.NON_DEFAULT) boolean identity,
    @Nullable String condition) {
  /** Carries the revision to the tasks, whose workers report it. */
  public static final String REVISION_VARIABLE = "TILLER_BENCH_REVISION";

  /** The file of {@code renders}. Each line begins with a task id. */
  public static final String RENDERED_FILE = "addresses.conf";

  /** The port that the job in {@code renders} must have. */
  public static final String RENDERED_PORT = "http";

  /** The limit of the cluster's only counted resource. */
  public static final int SEAT_COUNT = 20;

  static final int DEFAULT_PRIORITY = 50;

  public TraceJob {
    checkArgument(id != null, "job.id is required");
    checkArgument(cpu > 0 && memoryMb > 0, "job.cpu and job.memory_mb must be positive");
    checkArgument(
        specBytes >= 0 && specBytes <= 1 << 20,
        "job.spec_bytes=%s is not from 0 to 1 MiB",
        specBytes);
    type = requireNonNullElse(type, JobType.SERVICE);
    priority = requireNonNullElse(priority, DEFAULT_PRIORITY);
    datacenters = List.copyOf(requireNonNullElse(datacenters, List.of()));
    constraints = List.copyOf(requireNonNullElse(constraints, List.of()));
    ports = List.copyOf(requireNonNullElse(ports, List.of()));
    dependsOn = List.copyOf(requireNonNullElse(dependsOn, List.of()));
  }

  /** Starts with a service of one task at revision 1, which any worker may run. */
  public static TraceJobBuilder builder(String id, int cpu, int memoryMb) {
    return new TraceJobBuilder(id, cpu, memoryMb);
  }

  public TraceJobBuilder toBuilder() {
    return builder(id, cpu, memoryMb)
        .type(type)
        .priority(priority)
        .datacenters(datacenters)
        .count(count)
        .revision(revision)
        .constraints(constraints)
        .spread(spread)
        .maxParallel(maxParallel)
        .runForMs(runForMs)
        .exitCode(exitCode)
        .ports(ports)
        .dependsOn(dependsOn)
        .maxRestartDelayMs(maxRestartDelayMs)
        .specBytes(specBytes)
        .leaseMs(leaseMs)
        .surgeAfterMs(surgeAfterMs)
        .maxSurge(maxSurge)
        .maxUnavailable(maxUnavailable)
        .gang(gang)
        .parallelism(parallelism)
        .gpus(gpus)
        .seats(seats)
        .secret(secret)
        .renders(renders)
        .identity(identity)
        .condition(condition);
  }

  public TraceJob withCount(int newCount) {
    return toBuilder().count(newCount).build();
  }

  public TraceJob withRevision(long newRevision) {
    return toBuilder().revision(newRevision).build();
  }

  /** Whether a change from {@code other} to this job keeps the running tasks. */
  public boolean keepsTasksOf(TraceJob other) {
    return revision == other.revision
        && type == other.type
        && (!gang || count == other.count)
        && cpu == other.cpu
        && gpus == other.gpus
        && seats == other.seats
        && memoryMb == other.memoryMb
        && exitCode == other.exitCode
        && specBytes == other.specBytes
        && leaseMs == other.leaseMs
        && identity == other.identity
        && datacenters.equals(other.datacenters)
        && constraints.equals(other.constraints)
        && ports.equals(other.ports)
        && Objects.equals(spread, other.spread)
        && Objects.equals(secret, other.secret)
        && Objects.equals(renders, other.renders)
        && Objects.equals(runForMs, other.runForMs);
  }

  public int resolveLeaseMs() {
    return leaseMs == 0 ? Leases.DEFAULT_LEASE_MILLIS : leaseMs;
  }

  /** Whether its slots may wait although a worker has the CPU and memory for them. */
  public boolean hasLimits() {
    return parallelism > 0 || gpus > 0 || seats > 0;
  }

  public boolean allowsExtraSlots() {
    return maxSurge > 0 || surgeAfterMs > 0;
  }

  public boolean requiresDistinctHosts() {
    return constraints.stream().anyMatch(TraceConstraint::requiresDistinctHosts);
  }
}
