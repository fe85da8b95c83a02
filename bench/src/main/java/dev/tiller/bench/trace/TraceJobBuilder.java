package dev.tiller.bench.trace;

import dev.tiller.core.model.JobType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a {@link TraceJob}; each method sets the component of its name. */
public final class TraceJobBuilder {
  private final String id;
  private final int cpu;
  private final int memoryMb;
  private JobType type = JobType.SERVICE;
  private int priority = TraceJob.DEFAULT_PRIORITY;
  private List<String> datacenters = List.of();
  private int count = 1;
  private long revision = 1;
  private List<TraceConstraint> constraints = List.of();
  private @Nullable String spread;
  private int maxParallel;
  private @Nullable Long runForMs;
  private int exitCode;
  private List<String> ports = List.of();
  private List<String> dependsOn = List.of();
  private @Nullable Long maxRestartDelayMs;
  private int specBytes;
  private int leaseMs;
  private int surgeAfterMs;
  private int maxSurge;
  private int maxUnavailable;
  private boolean gang;
  private int parallelism;
  private int gpus;
  private int seats;
  private @Nullable String secret;
  private @Nullable String renders;
  private boolean identity;
  private @Nullable String condition;

  TraceJobBuilder(String id, int cpu, int memoryMb) {
    this.id = id;
    this.cpu = cpu;
    this.memoryMb = memoryMb;
  }

  public TraceJobBuilder type(JobType type) {
    this.type = type;
    return this;
  }

  public TraceJobBuilder priority(int priority) {
    this.priority = priority;
    return this;
  }

  public TraceJobBuilder datacenters(List<String> datacenters) {
    this.datacenters = datacenters;
    return this;
  }

  public TraceJobBuilder count(int count) {
    this.count = count;
    return this;
  }

  public TraceJobBuilder revision(long revision) {
    this.revision = revision;
    return this;
  }

  public TraceJobBuilder constraints(List<TraceConstraint> constraints) {
    this.constraints = constraints;
    return this;
  }

  public TraceJobBuilder spread(@Nullable String spread) {
    this.spread = spread;
    return this;
  }

  public TraceJobBuilder maxParallel(int maxParallel) {
    this.maxParallel = maxParallel;
    return this;
  }

  public TraceJobBuilder runForMs(@Nullable Long runForMs) {
    this.runForMs = runForMs;
    return this;
  }

  public TraceJobBuilder exitCode(int exitCode) {
    this.exitCode = exitCode;
    return this;
  }

  public TraceJobBuilder ports(List<String> ports) {
    this.ports = ports;
    return this;
  }

  public TraceJobBuilder dependsOn(List<String> dependsOn) {
    this.dependsOn = dependsOn;
    return this;
  }

  public TraceJobBuilder maxRestartDelayMs(@Nullable Long maxRestartDelayMs) {
    this.maxRestartDelayMs = maxRestartDelayMs;
    return this;
  }

  public TraceJobBuilder specBytes(int specBytes) {
    this.specBytes = specBytes;
    return this;
  }

  public TraceJobBuilder leaseMs(int leaseMs) {
    this.leaseMs = leaseMs;
    return this;
  }

  public TraceJobBuilder surgeAfterMs(int surgeAfterMs) {
    this.surgeAfterMs = surgeAfterMs;
    return this;
  }

  public TraceJobBuilder maxSurge(int maxSurge) {
    this.maxSurge = maxSurge;
    return this;
  }

  public TraceJobBuilder maxUnavailable(int maxUnavailable) {
    this.maxUnavailable = maxUnavailable;
    return this;
  }

  public TraceJobBuilder parallelism(int parallelism) {
    this.parallelism = parallelism;
    return this;
  }

  public TraceJobBuilder gpus(int gpus) {
    this.gpus = gpus;
    return this;
  }

  public TraceJobBuilder seats(int seats) {
    this.seats = seats;
    return this;
  }

  public TraceJobBuilder gang(boolean gang) {
    this.gang = gang;
    return this;
  }

  public TraceJobBuilder secret(@Nullable String secret) {
    this.secret = secret;
    return this;
  }

  public TraceJobBuilder identity(boolean identity) {
    this.identity = identity;
    return this;
  }

  public TraceJobBuilder renders(@Nullable String renders) {
    this.renders = renders;
    return this;
  }

  public TraceJobBuilder condition(@Nullable String condition) {
    this.condition = condition;
    return this;
  }

  public TraceJob build() {
    return new TraceJob(
        id,
        type,
        priority,
        datacenters,
        count,
        cpu,
        memoryMb,
        revision,
        constraints,
        spread,
        maxParallel,
        runForMs,
        exitCode,
        ports,
        dependsOn,
        maxRestartDelayMs,
        specBytes,
        leaseMs,
        surgeAfterMs,
        maxSurge,
        maxUnavailable,
        gang,
        parallelism,
        gpus,
        seats,
        secret,
        renders,
        identity,
        condition);
  }
}
