package dev.tiller.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tiller.bench.scenario.Target.atLeast;
import static dev.tiller.bench.scenario.Target.atMost;
import static dev.tiller.bench.trace.FaultTarget.FOLLOWER;
import static dev.tiller.bench.trace.FaultTarget.LEADER;
import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static dev.tiller.bench.trace.TraceEvent.Phase.SETUP;

import com.google.common.collect.Sets;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.core.model.Leases;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** The benchmark scenarios. docs/benchmarks.md describes each one. */
public enum Scenario {
  WAVE,
  FOLLOWER_RESTART,
  FOLLOWER_LAG,
  FOLLOWER_PAUSE,
  FOLLOWER_WIPE,
  LEADER_KILL,
  LEADER_PAUSE,
  LEADER_ISOLATE,
  LEADER_STALL,
  ROLLING_RESTART,
  DAMAGED_STATE,
  FALSE_REPORTS,
  WORKER_LOSS,
  QUORUM_LOSS,
  FLEET_START,
  THROUGHPUT,
  LARGE_FLEET,
  SOAK,
  OVERLOAD,
  IDLE,
  RECONNECT_STORM,
  LARGE_JOB,
  HARD_JOBS,
  CHAOS;

  private static final String P99 = "start_ms.p99";
  private static final String MAX = "start_ms.max";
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
    return generateTrace(scale, seed, Set.of());
  }

  /** The scenario's own events do not depend on {@code conditions}. */
  public Trace generateTrace(double scale, long seed, Set<Condition> conditions) {
    checkArgument(scale > 0 && scale <= 10, "scale=%s is not above 0 and at most 10", scale);
    ClusterSize size =
        this == LARGE_FLEET
            ? ClusterSize.scaleLargeFleet(scale)
            : ClusterSize.scaleReference(scale);
    var trace = new TraceBuilder(toString(), size, scale, seed);
    trace.addCluster(
        this == FLEET_START ? MEASURE : SETUP,
        this == OVERLOAD ? 100_000 : 0,
        Sets.immutableEnumSet(conditions));
    addLoad(trace);
    addFaults(trace);
    Sets.immutableEnumSet(conditions).forEach(condition -> condition.addEvents(trace));
    return trace.build();
  }

  private void addLoad(TraceBuilder trace) {
    switch (this) {
      case FLEET_START -> {}
      case IDLE -> trace.addWait(WAVE_SECONDS);
      case THROUGHPUT -> trace.addWave(WAVE_SECONDS, THROUGHPUT_CHANGES_PER_SECOND);
      case OVERLOAD -> trace.addWave(10, 10 * THROUGHPUT_CHANGES_PER_SECOND);
      case FALSE_REPORTS -> trace.addWave(2 * WAVE_SECONDS);
      case QUORUM_LOSS -> trace.addWave(100);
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
      case WAVE -> FaultSchedules.addSnapshots(trace);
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

  /** Returns the targets at full size, on one 32-core machine. */
  public List<Target> listTargets(List<String> conditionNames) {
    List<Target> targets = new ArrayList<>();
    targets.add(atMost("violations", 0));
    targets.add(atMost("never_started", 0));
    targets.add(atMost("healthy_tasks_stopped", 0));
    if (conditionNames.isEmpty() || (this != WAVE && this != LEADER_KILL)) {
      targets.addAll(listOwnTargets());
    } else if (this == LEADER_KILL) {
      targets.add(atMost(MAX, Condition.MAX_START_MS));
    } else {
      targets.add(atMost(P99, Condition.P99_START_MS));
      targets.add(atMost(MAX, Condition.MAX_START_MS));
      if (conditionNames.size() == 1) {
        Condition.findByName(conditionNames.getFirst())
            .ifPresent(condition -> targets.addAll(condition.listTargets()));
      }
    }
    return targets;
  }

  private List<Target> listOwnTargets() {
    return switch (this) {
      case WAVE ->
          List.of(
              atMost(P99, 25),
              atMost(MAX, 250),
              atLeast("min_plan_percent", 10),
              atLeast("snapshotted_servers", 1),
              atMost("server_cpu_s_per_1000", 1),
              atMost("server_live_heap_mib", 500),
              atMost("server_rss_mib", 2_048));
      case FOLLOWER_RESTART ->
          List.of(atMost(P99, 25), atMost(MAX, 500), atMost("serving_after_start_ms", 5_000));
      case FOLLOWER_LAG, FOLLOWER_PAUSE -> List.of(atMost(P99, 25), atMost(MAX, 500));
      case FOLLOWER_WIPE ->
          List.of(atMost(P99, 50), atMost(MAX, 1_000), atMost("serving_after_start_ms", 10_000));
      case LEADER_KILL, LEADER_PAUSE, LEADER_ISOLATE -> List.of(atMost(MAX, 1_000));
      case LEADER_STALL -> List.of(atMost(MAX, 3_000));
      case ROLLING_RESTART -> List.of(atMost(MAX, 500), atMost("failed_requests", 0));
      case DAMAGED_STATE -> List.of(atMost("repair_ms", 5_000), atMost(P99, 25));
      case FALSE_REPORTS -> List.of(atMost("lease_expired_tasks", 0), atMost(MAX, 3_000));
      case WORKER_LOSS ->
          List.of(atMost("worker_loss_recovery_ms", Leases.DEFAULT_LEASE_MILLIS + 3_000));
      case QUORUM_LOSS ->
          List.of(atMost("acks_without_quorum", 0), atMost("quorum_loss_recovery_ms", 15_000));
      case FLEET_START -> List.of(atMost(MAX, 5_000));
      case THROUGHPUT -> List.of(atMost(P99, 100));
      case LARGE_FLEET -> List.of(atMost(P99, 50), atMost(MAX, 1_500));
      case SOAK ->
          List.of(
              atMost("growth_percent.live_heap", 20),
              atMost("growth_percent.disk", 20),
              atMost("growth_percent.p99", 20));
      case OVERLOAD ->
          List.of(atLeast("overloaded_responses", 1), atMost("lease_expired_tasks", 0));
      case RECONNECT_STORM -> List.of(atMost("lease_expired_tasks", 0));
      case LARGE_JOB -> List.of(atMost(MAX, 2_000));
      case IDLE, CHAOS, HARD_JOBS -> List.of();
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
