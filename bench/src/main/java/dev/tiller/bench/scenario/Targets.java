package dev.tiller.bench.scenario;

import static dev.tiller.bench.scenario.Target.atLeast;
import static dev.tiller.bench.scenario.Target.atMost;

import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.core.model.Leases;
import java.util.ArrayList;
import java.util.List;

/** The targets of each scenario at full size, on one 32-core machine. */
public final class Targets {
  private static final String P99 = "start_ms.p99";
  private static final String MAX = "start_ms.max";
  private static final String SERVING = "serving_after_start_ms";
  private static final Target NO_LEASE_EXPIRES = atMost("lease_expired_tasks", 0);

  /** The p99 while one follower is out of service. */
  private static final int DEGRADED_P99_MS = 15;

  private Targets() {}

  /** Returns nothing for a scenario that is not one of {@link Scenario}. */
  public static List<Target> listTargets(TraceEvent.Configure configuration) {
    Scenario scenario = Scenario.findByName(configuration.scenario()).orElse(null);
    if (scenario == null) {
      return List.of();
    }
    List<String> conditionNames = configuration.conditions();
    List<Target> targets = new ArrayList<>();
    targets.add(atMost("violations", 0));
    targets.add(atMost("never_started", 0));
    targets.add(atMost("healthy_tasks_stopped", 0));
    if (conditionNames.isEmpty()
        || (scenario != Scenario.WAVE && scenario != Scenario.LEADER_KILL)) {
      targets.addAll(listScenarioTargets(scenario));
    } else if (scenario == Scenario.LEADER_KILL) {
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

  private static List<Target> listScenarioTargets(Scenario scenario) {
    return switch (scenario) {
      case WAVE ->
          List.of(
              atMost(P99, 12),
              atMost(MAX, 100),
              atLeast("min_plan_percent", 10),
              atLeast("snapshotted_servers", 1),
              atMost("server_cpu_s_per_1000", 0.7),
              atMost("server_live_heap_mib", 500),
              atMost("server_rss_mib", 2_048));
      case WAVE_ON_NETWORK -> List.of(atMost("start_ms.p50", 10), atMost(P99, 25));
      case SLOW_NETWORK ->
          List.of(atMost("elections", 0), atMost(P99, 6 * Scenario.SLOW_ROUND_TRIP_MS));
      case SLOW_LEADER ->
          List.of(atMost(MAX, 1_000), atMost("slow_server_p99_ms", DEGRADED_P99_MS));
      case SLOW_FOLLOWER ->
          List.of(atMost(MAX, 500), atMost("slow_server_p99_ms", DEGRADED_P99_MS));
      case TWO_SERVER_LOSS -> List.of(atMost(MAX, 1_500));
      case FOLLOWER_RESTART, FOLLOWER_WIPE ->
          List.of(atMost(P99, DEGRADED_P99_MS), atMost(MAX, 250), atMost(SERVING, 2_000));
      case FOLLOWER_LAG, FOLLOWER_PAUSE -> List.of(atMost(P99, DEGRADED_P99_MS), atMost(MAX, 250));
      case LEADER_KILL -> List.of(atMost(MAX, 150), atMost(SERVING, 2_000));
      case LEADER_PAUSE, LEADER_ISOLATE -> List.of(atMost(MAX, 500));
      case LEADER_STALL -> List.of(atMost(MAX, 1_000));
      case ROLLING_RESTART -> List.of(atMost(MAX, 150), atMost("failed_requests", 0));
      case FULL_RESTART -> List.of(atMost(SERVING, 5_000), NO_LEASE_EXPIRES);
      case DAMAGED_STATE -> List.of(atMost("repair_ms", 5_000), atMost(P99, 25));
      case FALSE_REPORTS -> List.of(NO_LEASE_EXPIRES, atMost(MAX, 1_000));
      case WORKER_LOSS ->
          List.of(atMost("worker_loss_recovery_ms", Leases.DEFAULT_LEASE_MILLIS + 3_000));
      case QUORUM_LOSS ->
          List.of(atMost("acks_without_quorum", 0), atMost("quorum_loss_recovery_ms", 8_000));
      case LONG_LEASE -> List.of(NO_LEASE_EXPIRES, atMost("full_count_recovery_ms", 25_000));
      case FLEET_START -> List.of(atMost(MAX, 3_000));
      case THROUGHPUT -> List.of(atMost(P99, 50));
      case LARGE_FLEET -> List.of(atMost(P99, 50), atMost(MAX, 1_000), atMost(SERVING, 10_000));
      case SOAK ->
          List.of(
              atMost("growth_percent.live_heap", 20),
              atMost("growth_percent.disk", 20),
              atMost("growth_percent.p99", 20));
      case OVERLOAD ->
          List.of(
              atLeast("changes_per_s", 20_000),
              atLeast("overloaded_responses", 1),
              NO_LEASE_EXPIRES);
      case IDLE -> List.of(atMost("server_cores", 1));
      case RECONNECT_STORM -> List.of(NO_LEASE_EXPIRES);
      case LARGE_JOB -> List.of(atMost(MAX, 2_000));
      case LARGE_SPECS ->
          List.of(atMost(P99, 25), atMost("server_live_heap_mib", 1_024), atMost(SERVING, 5_000));
      case CHAOS, HARD_JOBS, ROLLOUTS -> List.of();
    };
  }
}
