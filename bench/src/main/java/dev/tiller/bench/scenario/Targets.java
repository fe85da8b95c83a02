package dev.tiller.bench.scenario;

import static dev.tiller.bench.scenario.Target.atLeast;
import static dev.tiller.bench.scenario.Target.atMost;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.core.model.Leases;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The targets of each scenario at full size, on one 32-core machine. */
public final class Targets {
  private static final String P99 = "start_ms.p99";
  private static final String MAX = "start_ms.max";
  private static final String SERVING = "serving_after_start_ms";
  private static final Target NO_LEASE_EXPIRES = atMost("lease_expired_tasks", 0);

  /** The p99 while one follower is out of service. */
  private static final int DEGRADED_P99_MS = 15;

  /** The time from a worker's loss until its tasks must run again. */
  public static final int WORKER_LOSS_RECOVERY_MS = Leases.DEFAULT_LEASE_MILLIS + 3_000;

  /** The time from the end of a lost site's leases until its tasks must run again. */
  public static final int SITE_LOSS_MARGIN_MS = 5_000;

  private static final int MIXED_CHANGES_PER_SECOND = 7_000;
  private static final int SATURATION_CHANGES_PER_SECOND = 20_000;

  private Targets() {}

  /** Returns nothing for a scenario that is not one of {@link Scenario}. */
  public static List<Target> listTargets(TraceEvent.Configure configuration) {
    Benchmark benchmark = Benchmark.findByName(configuration.scenario()).orElse(null);
    if (benchmark == null) {
      return List.of();
    }
    Scenario scenario = benchmark.scenario();
    List<Target> targets = new ArrayList<>();
    targets.add(atMost("violations", 0));
    targets.add(atMost("never_started", 0));
    targets.add(atMost("healthy_tasks_stopped", 0));
    if (configuration.conditions().isEmpty()
        || !EnumSet.of(Scenario.WAVE, Scenario.LEADER_KILL).contains(scenario)) {
      targets.addAll(
          configuration.rate() == 0 || configuration.rate() == 1
              ? listBenchmarkTargets(benchmark, configuration)
              : listRateTargets(benchmark, configuration.rate()));
    } else {
      targets.addAll(listConditionTargets(configuration, scenario == Scenario.LEADER_KILL));
    }
    return targets;
  }

  private static List<Target> listConditionTargets(
      TraceEvent.Configure configuration, boolean killsLeader) {
    Set<Condition> conditions =
        configuration.conditions().stream()
            .flatMap(name -> Condition.findByName(name).stream())
            .collect(toSet());
    boolean unweightedAll = conditions.containsAll(Condition.ALL) && configuration.weight() <= 1;
    List<String> figures = new ArrayList<>();
    if (!unweightedAll) {
      figures.add("start_ms");
    }
    if (conditions.contains(Condition.PROBE)) {
      figures.add("conditions.probe.start_ms");
    }
    List<Target> targets = new ArrayList<>();
    for (String figure : figures) {
      if (!killsLeader) {
        targets.add(atMost(figure + ".p99", Condition.P99_START_MS));
      }
      targets.add(atMost(figure + ".max", Condition.MAX_START_MS));
    }
    Set<Condition> others = Sets.difference(conditions, Set.of(Condition.PROBE));
    if (!killsLeader && unweightedAll) {
      targets.add(atMost("unrequested_elections", 0));
    } else if (!killsLeader && others.size() == 1) {
      targets.addAll(others.iterator().next().listTargets());
    }
    return targets;
  }

  /** A rate must exceed a saturation target in order to show it. */
  private static List<Target> listRateTargets(Benchmark benchmark, double rate) {
    if (benchmark.equals(new Benchmark(Scenario.WAVE, JobMix.MIXED))) {
      return List.of(
          rate <= 3 ? atMost(P99, 100) : atLeast("changes_per_s", MIXED_CHANGES_PER_SECOND));
    }
    boolean saturates =
        benchmark.equals(new Benchmark(Scenario.THROUGHPUT, JobMix.TINY))
            || benchmark.equals(new Benchmark(Scenario.WAVE, JobMix.TARGET));
    return saturates && rate > 2
        ? List.of(atLeast("changes_per_s", SATURATION_CHANGES_PER_SECOND))
        : List.of();
  }

  /** Where a job mix has no target of its own, the scenario's applies. */
  private static List<Target> listBenchmarkTargets(
      Benchmark benchmark, TraceEvent.Configure configuration) {
    Scenario scenario = benchmark.scenario();
    List<Target> ownTargets = listScenarioTargets(scenario, configuration);
    return switch (benchmark.jobs()) {
      case TINY -> ownTargets;
      case MIXED, IDENTITY ->
          switch (scenario) {
            case WAVE ->
                List.of(atMost(P99, 25), atMost(MAX, 250), atMost("server_cpu_s_per_1000", 1.2));
            case LEADER_KILL -> List.of(atMost(MAX, 250), atMost(SERVING, 3_000));
            case SLOW_LEADER -> List.of(atMost(MAX, 500));
            default -> ownTargets;
          };
      case TARGET ->
          switch (scenario) {
            case WAVE ->
                List.of(
                    atMost(P99, 50),
                    atMost(MAX, 250),
                    atMost("elections", 0),
                    atMost("excluded_servers", 0));
            case SLOW_FOLLOWER, FOLLOWER_RESTART, FOLLOWER_LAG, FOLLOWER_PAUSE, FOLLOWER_WIPE ->
                List.of(atMost(MAX, 250));
            case LEADER_KILL -> List.of(atMost(MAX, 500), atMost(SERVING, 5_000));
            case SLOW_LEADER -> List.of(atMost(MAX, 500));
            case SITE_LOSS -> listSiteLossTargets(15_000);
            default -> ownTargets;
          };
    };
  }

  private static List<Target> listSiteLossTargets(int leaseMarginMs) {
    return List.of(
        atMost("site_loss.later_start_ms.max", 1_000),
        atMost("site_loss.earlier_start_ms.max", 5_000),
        atMost("worker_loss_recovery_ms", Leases.DEFAULT_LEASE_MILLIS + leaseMarginMs));
  }

  private static List<Target> listScenarioTargets(
      Scenario scenario, TraceEvent.Configure configuration) {
    return switch (scenario) {
      case WAVE, MIXED_WAVE, TARGET_WAVE ->
          List.of(
              atMost(P99, 12),
              atMost(MAX, 100),
              atLeast("min_plan_percent", 10),
              atLeast("snapshotted_servers", 1),
              atMost("server_cpu_s_per_1000", 0.7),
              atMost("server_live_heap_mib", 500),
              atMost("server_rss_mib", 3_072));
      case WAVE_ON_NETWORK -> List.of(atMost("start_ms.p50", 10), atMost(P99, 25));
      case SLOW_NETWORK ->
          List.of(atMost("elections", 0), atMost(P99, 6 * Scenario.SLOW_ROUND_TRIP_MS));
      case SLOW_LEADER -> List.of(atMost(MAX, 500), atMost("slow_server_p99_ms", DEGRADED_P99_MS));
      case SLOW_FOLLOWER ->
          List.of(atMost(MAX, 100), atMost("slow_server_p99_ms", DEGRADED_P99_MS));
      case TWO_SERVER_LOSS -> List.of(atMost(MAX, 500));
      case FOLLOWER_RESTART, FOLLOWER_WIPE ->
          List.of(atMost(P99, DEGRADED_P99_MS), atMost(MAX, 100), atMost(SERVING, 2_000));
      case FOLLOWER_LAG, FOLLOWER_PAUSE -> List.of(atMost(P99, DEGRADED_P99_MS), atMost(MAX, 100));
      case LEADER_KILL -> List.of(atMost(MAX, 150), atMost(SERVING, 2_000));
      case LEADER_PAUSE, LEADER_ISOLATE -> List.of(atMost(MAX, 350));
      case LEADER_STALL -> List.of(atMost(MAX, 1_000));
      case ROLLING_RESTART -> List.of(atMost(MAX, 150), atMost("failed_requests", 0));
      case FULL_RESTART -> List.of(atMost(SERVING, 5_000), NO_LEASE_EXPIRES);
      case DAMAGED_STATE -> List.of(atMost("repair_ms", 5_000), atMost(P99, 25));
      case FALSE_REPORTS -> List.of(NO_LEASE_EXPIRES, atMost(MAX, 1_000));
      case WORKER_LOSS -> List.of(atMost("worker_loss_recovery_ms", WORKER_LOSS_RECOVERY_MS));
      case SITE_LOSS -> listSiteLossTargets(SITE_LOSS_MARGIN_MS);
      case LEADERLESS -> List.of(NO_LEASE_EXPIRES, atMost("writes_during_stall", 0));
      case SLOW_DISKS ->
          List.of(
              NO_LEASE_EXPIRES, atMost("write_resume_ms", 1_000 + 12 * FaultKind.SLOW_SYNC_MILLIS));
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
              atLeast(
                  "changes_per_s",
                  configuration.sustainedChangesPerS() == 0
                      ? SATURATION_CHANGES_PER_SECOND
                      : configuration.sustainedChangesPerS() * 9 / 10.0),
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
