package dev.tiller.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tiller.bench.trace.FaultTarget.FOLLOWER;
import static dev.tiller.bench.trace.FaultTarget.LEADER;
import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static dev.tiller.bench.trace.TraceEvent.Phase.SETUP;

import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.core.model.Leases;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** The benchmark scenarios. docs/benchmarks.md describes each one. */
public enum Scenario {
  WAVE,
  MIXED_WAVE,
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
  QUORUM_LOSS,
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
    ClusterSize size =
        this == LARGE_FLEET
            ? ClusterSize.scaleLargeFleet(scale)
            : ClusterSize.scaleReference(scale);
    var trace = new TraceBuilder(size, scale, variant, seed);
    trace.addCluster(createConfiguration(size, variant), this == FLEET_START ? MEASURE : SETUP);
    addLoad(trace);
    addFaults(trace);
    variant.conditions().forEach(condition -> condition.addEvents(trace));
    return trace.build();
  }

  private TraceEvent.Configure createConfiguration(ClusterSize size, Variant variant) {
    boolean hasNamespace =
        this == MIXED_WAVE || variant.weight() > 0 || !variant.conditions().isEmpty();
    return new TraceEvent.Configure(
        0,
        SETUP,
        toString(),
        variant.conditions().stream().map(Condition::toString).toList(),
        TraceBuilder.countNonVoters(size),
        this == OVERLOAD ? 100_000 : 0,
        getRoundTripMs(),
        hasNamespace ? "wave" : null,
        variant.weight(),
        variant.conditions().containsAll(Condition.ALL) ? Condition.ALL_SERVER_HEAP_MIB : 0,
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

  private void addLoad(TraceBuilder trace) {
    switch (this) {
      case FLEET_START -> {}
      case LONG_LEASE ->
          trace.changeJobs(job -> job.toBuilder().leaseMs(3_600_000).surgeAfterMs(20_000).build());
      case ROLLOUTS -> trace.addWave(WAVE_SECONDS).changeJobs(MixedJobs::addRolloutPolicy);
      case MIXED_WAVE ->
          MixedJobs.mixJobs(trace.addWave(WAVE_SECONDS, TraceBuilder.WAVE_CHANGES_PER_SECOND, 0.5));
      case IDLE -> trace.addWait(WAVE_SECONDS);
      case THROUGHPUT -> trace.addWave(WAVE_SECONDS, THROUGHPUT_CHANGES_PER_SECOND, 0);
      case OVERLOAD -> trace.addWave(10, 10 * THROUGHPUT_CHANGES_PER_SECOND, 0);
      case FALSE_REPORTS -> trace.addWave(2 * WAVE_SECONDS);
      case QUORUM_LOSS -> trace.addWave(100);
      case SLOW_LEADER, SLOW_FOLLOWER -> trace.addWave(100);
      case LARGE_SPECS -> trace.addWave(WAVE_SECONDS).enlargeSpecs(10_000);
      case SOAK -> trace.addWave(SOAK_SECONDS).addBatchJobs(SOAK_SECONDS);
      case CHAOS -> trace.addWave(WAVE_SECONDS).addBatchJobs(WAVE_SECONDS);
      case LARGE_JOB -> HardJobs.addLargeJob(trace.addWave(20), 10_000);
      case HARD_JOBS -> HardJobs.addHardJobs(trace.addWave(WAVE_SECONDS));
      default -> trace.addWave(WAVE_SECONDS);
    }
  }

  private void addFaults(TraceBuilder trace) {
    switch (this) {
      case FLEET_START, THROUGHPUT, OVERLOAD, IDLE, LARGE_JOB, HARD_JOBS -> {}
      case WAVE, MIXED_WAVE, WAVE_ON_NETWORK, SLOW_NETWORK -> FaultSchedules.addSnapshots(trace);
      case SLOW_LEADER -> FaultSchedules.addSlowness(trace, LEADER);
      case SLOW_FOLLOWER -> FaultSchedules.addSlowness(trace, FOLLOWER);
      case TWO_SERVER_LOSS ->
          trace
              .addFault(FAULT_AT_MS, FaultKind.CUT_OFF, LEADER, FAULT_MS)
              .addFault(FAULT_AT_MS, FaultKind.CUT_OFF, FOLLOWER, FAULT_MS);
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
      case CHAOS -> FaultSchedules.addRandomFaults(trace, WAVE_SECONDS * 1_000, 2_200, 12_000);
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
