package dev.tiller.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tiller.bench.trace.FaultTarget.FOLLOWER;
import static dev.tiller.bench.trace.FaultTarget.LEADER;
import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static dev.tiller.bench.trace.TraceEvent.Phase.SETUP;
import static java.util.Objects.requireNonNullElse;

import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.FaultTarget;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Leases;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** The benchmark scenarios. docs/benchmarks.md describes each one. */
public enum Scenario {
  WAVE,
  MIXED_WAVE,
  TARGET_WAVE,
  WAVE_ON_NETWORK,
  SLOW_NETWORK,
  SLOW_LEADER,
  SLOW_FOLLOWER,
  TWO_SERVER_LOSS,
  FOLLOWER_RESTART,
  FOLLOWER_LAG,
  FOLLOWER_PAUSE,
  FOLLOWER_WIPE,
  LEADER_KILL,
  LEADER_PAUSE,
  LEADER_ISOLATE,
  LEADER_STALL,
  ROLLING_RESTART,
  FULL_RESTART,
  DAMAGED_STATE,
  FALSE_REPORTS,
  WORKER_LOSS,
  SITE_LOSS,
  QUORUM_LOSS,
  LEADERLESS,
  SLOW_DISKS,
  LONG_LEASE,
  ROLLOUTS,
  FLEET_START,
  THROUGHPUT,
  LARGE_FLEET,
  SOAK,
  OVERLOAD,
  IDLE,
  RECONNECT_STORM,
  LARGE_JOB,
  LARGE_SPECS,
  HARD_JOBS,
  CHAOS;

  static final int SLOW_ROUND_TRIP_MS = 40;

  private static final int WAVE_SECONDS = 60;
  private static final int TARGET_WAVE_SECONDS = 90;
  private static final int LARGE_SERVER_HEAP_MIB = 20_480;
  private static final int SOAK_SECONDS = 1_800;
  private static final int FAULT_AT_MS = 20_000;
  private static final int FAULT_MS = 20_000;
  private static final int THROUGHPUT_CHANGES_PER_SECOND = 10_000;

  public static Optional<Scenario> findByName(String name) {
    return Arrays.stream(values()).filter(scenario -> scenario.toString().equals(name)).findAny();
  }

  /** Equal arguments give equal traces. {@code scale} multiplies counts and rates, not times. */
  public Trace generateTrace(double scale, long seed) {
    return generateTrace(scale, seed, Variant.of(Set.of()));
  }

  /** The scenario's own events do not depend on the conditions of {@code variant}. */
  public Trace generateTrace(double scale, long seed, Variant variant) {
    checkArgument(scale > 0 && scale <= 10, "scale=%s is not above 0 and at most 10", scale);
    JobMix jobs = requireNonNullElse(variant.jobs(), getDefaultJobs());
    ClusterSize size = selectSize(jobs, scale);
    var trace = new TraceBuilder(size, scale, variant, jobs, seed);
    trace.addCluster(
        createConfiguration(size, variant, jobs), this == FLEET_START ? MEASURE : SETUP);
    addWave(trace, jobs);
    if (jobs != JobMix.TINY) {
      MixedJobs.mixJobs(trace, jobs);
    }
    addSpecialJobs(trace);
    addFaults(trace);
    variant.conditions().forEach(condition -> condition.addEvents(trace));
    return trace.build();
  }

  JobMix getDefaultJobs() {
    return switch (this) {
      case MIXED_WAVE, SITE_LOSS, LEADERLESS, SLOW_DISKS -> JobMix.MIXED;
      case TARGET_WAVE -> JobMix.TARGET;
      default -> JobMix.TINY;
    };
  }

  private ClusterSize selectSize(JobMix jobs, double scale) {
    if (this == LARGE_FLEET) {
      return ClusterSize.scaleLargeFleet(scale);
    }
    ClusterSize size =
        jobs == JobMix.TARGET ? ClusterSize.scaleTarget(scale) : ClusterSize.scaleReference(scale);
    return this == SITE_LOSS ? size.addSpareDatacenter() : size;
  }

  private TraceEvent.Configure createConfiguration(ClusterSize size, Variant variant, JobMix jobs) {
    boolean hasNamespace =
        jobs != JobMix.TINY || variant.weight() > 0 || !variant.conditions().isEmpty();
    int serverHeapMib =
        variant.conditions().containsAll(Condition.ALL) ? Condition.ALL_SERVER_HEAP_MIB : 0;
    if (jobs != JobMix.TINY && size.jobCount() > ClusterSize.scaleReference(1).jobCount()) {
      serverHeapMib = LARGE_SERVER_HEAP_MIB;
    }
    return new TraceEvent.Configure(
        0,
        SETUP,
        new Benchmark(this, jobs).toString(),
        variant.conditions().stream().map(Condition::toString).toList(),
        TraceBuilder.countNonVoters(size),
        this == OVERLOAD ? 100_000 : 0,
        getRoundTripMs(),
        hasNamespace ? "wave" : null,
        variant.weight(),
        serverHeapMib,
        variant.rate() == 1 ? 0 : variant.rate(),
        variant.sustainedChangesPerSecond());
  }

  private int getRoundTripMs() {
    return switch (this) {
      case WAVE_ON_NETWORK -> 2;
      case SLOW_NETWORK -> SLOW_ROUND_TRIP_MS;
      default -> 0;
    };
  }

  private void addWave(TraceBuilder trace, JobMix jobs) {
    int waveSeconds = jobs == JobMix.TARGET ? TARGET_WAVE_SECONDS : WAVE_SECONDS;
    switch (this) {
      case FLEET_START, LONG_LEASE -> {}
      case IDLE -> trace.addWait(WAVE_SECONDS);
      case THROUGHPUT -> trace.addWave(waveSeconds, THROUGHPUT_CHANGES_PER_SECOND);
      case OVERLOAD -> trace.addWave(10, 10 * THROUGHPUT_CHANGES_PER_SECOND);
      case FALSE_REPORTS -> trace.addWave(2 * WAVE_SECONDS);
      case QUORUM_LOSS, SLOW_LEADER, SLOW_FOLLOWER -> trace.addWave(100);
      case LEADERLESS -> trace.addWave(140);
      case SLOW_DISKS -> trace.addWave(70);
      case SOAK -> trace.addWave(SOAK_SECONDS);
      case LARGE_JOB -> trace.addWave(20);
      default -> trace.addWave(waveSeconds);
    }
  }

  /** Changes the jobs of the cluster and the wave, or adds jobs that do not follow the mix. */
  private void addSpecialJobs(TraceBuilder trace) {
    switch (this) {
      case LONG_LEASE ->
          trace.changeJobs(job ->
              job.toBuilder()
                  .leaseMs(3_600_000)
                  .surgeAfterMs(job.type() == JobType.SERVICE ? 20_000 : 0)
                  .build());
      case ROLLOUTS -> trace.changeJobs(MixedJobs::addRolloutPolicy);
      case SITE_LOSS -> trace.changeJobs(FaultSchedules::permitOtherSites);
      case LARGE_SPECS -> trace.enlargeSpecs(10_000);
      case SOAK -> trace.addBatchJobs(SOAK_SECONDS);
      case CHAOS -> trace.addBatchJobs(WAVE_SECONDS);
      case LARGE_JOB -> HardJobs.addLargeJob(trace, 10_000);
      case HARD_JOBS -> HardJobs.addHardJobs(trace);
      default -> {}
    }
  }

  private void addFaults(TraceBuilder trace) {
    switch (this) {
      case FLEET_START, THROUGHPUT, OVERLOAD, IDLE, LARGE_JOB, HARD_JOBS -> {}
      case WAVE, MIXED_WAVE, TARGET_WAVE, WAVE_ON_NETWORK, SLOW_NETWORK ->
          FaultSchedules.addSnapshots(trace);
      case SLOW_LEADER -> FaultSchedules.addSlowness(trace, LEADER);
      case SLOW_FOLLOWER -> FaultSchedules.addSlowness(trace, FOLLOWER);
      case TWO_SERVER_LOSS ->
          trace
              .addFault(FAULT_AT_MS, FaultKind.CUT_OFF, LEADER, FAULT_MS)
              .addFault(FAULT_AT_MS, FaultKind.CUT_OFF, FOLLOWER, FAULT_MS);
      case SITE_LOSS -> FaultSchedules.addSiteLoss(trace, 10_000, 40_000);
      case LEADERLESS -> trace.addFault(10_000, FaultKind.STALL_DISK, FaultTarget.SERVERS, 120_000);
      case SLOW_DISKS -> FaultSchedules.addSlowDisks(trace);
      case LONG_LEASE -> FaultSchedules.addOutageAndWorkerLoss(trace);
      case ROLLOUTS ->
          trace
              .addFault(10_000, FaultKind.DRAIN, TraceBuilder.targetZone(0), FAULT_MS)
              .addFault(FAULT_AT_MS, FaultKind.KILL, LEADER, 5_000);
      case FULL_RESTART -> FaultSchedules.addFullRestart(trace);
      case LARGE_SPECS -> trace.addFault(FAULT_AT_MS, FaultKind.KILL, FOLLOWER, 5_000);
      case FOLLOWER_RESTART ->
          trace.addEvent(
              new TraceEvent.Fault(
                  10_000, MEASURE, FaultKind.KILL, FOLLOWER, 5_000L, trace.scaleCount(5_000)));
      case FOLLOWER_LAG -> trace.addFault(FAULT_AT_MS, FaultKind.LAG, FOLLOWER, FAULT_MS);
      case FOLLOWER_PAUSE -> trace.addFault(FAULT_AT_MS, FaultKind.PAUSE, FOLLOWER, FAULT_MS);
      case FOLLOWER_WIPE -> trace.addFault(FAULT_AT_MS, FaultKind.WIPE, FOLLOWER, 5_000);
      case LEADER_KILL, LARGE_FLEET ->
          trace.addFault(FAULT_AT_MS, FaultKind.KILL, LEADER, FAULT_MS);
      case LEADER_PAUSE -> trace.addFault(FAULT_AT_MS, FaultKind.PAUSE, LEADER, FAULT_MS);
      case LEADER_ISOLATE -> trace.addFault(FAULT_AT_MS, FaultKind.ISOLATE, LEADER, FAULT_MS);
      case LEADER_STALL ->
          trace
              .addFault(5_000, FaultKind.STALL_CONTROLLER, LEADER, 15_000)
              .addFault(35_000, FaultKind.STALL_DISK, LEADER, 15_000);
      case ROLLING_RESTART -> FaultSchedules.addRollingRestart(trace);
      case DAMAGED_STATE -> FaultSchedules.addStateDamage(trace);
      case FALSE_REPORTS -> FaultSchedules.addFalseReports(trace);
      case WORKER_LOSS ->
          trace.addFault(
              10_000,
              FaultKind.ISOLATE,
              TraceBuilder.targetZone(0),
              2L * Leases.DEFAULT_LEASE_MILLIS);
      case QUORUM_LOSS -> {
        FaultSchedules.addQuorumLoss(trace, 10_000, 5_000);
        FaultSchedules.addQuorumLoss(trace, 40_000, 2L * Leases.DEFAULT_LEASE_MILLIS);
      }
      case RECONNECT_STORM ->
          trace.addFault(FAULT_AT_MS, FaultKind.DISCONNECT, TraceBuilder.ALL_WORKERS, 0);
      case SOAK -> FaultSchedules.addRandomFaults(trace, SOAK_SECONDS * 1_000, 60_000, 15_000);
      case CHAOS -> {
        FaultSchedules.addRandomFaults(trace, WAVE_SECONDS * 1_000, 2_200, 12_000);
        FaultSchedules.addRandomClusterFaults(trace, WAVE_SECONDS * 1_000, 12_000);
      }
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
