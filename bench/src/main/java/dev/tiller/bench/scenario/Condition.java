package dev.tiller.bench.scenario;

import static dev.tiller.bench.scenario.Target.atLeast;
import static dev.tiller.bench.scenario.Target.atMost;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Work that runs beside a scenario's own. docs/benchmarks.md describes each condition. */
public enum Condition {
  BLOCKED_JOBS,
  DRAIN,
  REGEXPS,
  LARGE_JOBS,
  CHAIN,
  CRASH_LOOP,
  HOT_JOB,
  READERS,
  FULL_CLUSTER,
  ZONE_LOSS,
  FLOOD,
  TEMPLATES,
  GANGS,
  DEVICES,
  /** Runs beside every other condition. */
  PROBE;

  /**
   * What {@code all} stands for. A full cluster has no capacity for the other conditions' tasks,
   * and they would take that of the gangs. The slots of {@link #DEVICES} wait by design.
   */
  public static final ImmutableSet<Condition> ALL =
      Sets.immutableEnumSet(EnumSet.complementOf(EnumSet.of(FULL_CLUSTER, GANGS, DEVICES)));

  /** The state of {@link #ALL} exceeds the budget of the default heap. */
  static final int ALL_SERVER_HEAP_MIB = 8_192;

  /** The targets of the wave and the probe. */
  static final int P99_START_MS = 30;

  static final int MAX_START_MS = 500;

  public static Optional<Condition> findByName(String name) {
    return Arrays.stream(values()).filter(condition -> condition.toString().equals(name)).findAny();
  }

  void addEvents(TraceBuilder trace) {
    var events = new ConditionEvents(trace, toString());
    switch (this) {
      case BLOCKED_JOBS -> events.addPinnedJobs();
      case DRAIN -> events.addDrains();
      case REGEXPS -> events.addRegexpJobs();
      case LARGE_JOBS -> events.addLargeJobs();
      case CHAIN -> events.addChain();
      case CRASH_LOOP -> events.addCrashLoops();
      case HOT_JOB -> events.addHotJob();
      case READERS -> events.addReaders();
      case FULL_CLUSTER -> events.addFullCluster();
      case ZONE_LOSS -> events.addZoneLoss();
      case FLOOD -> events.addFlood();
      case TEMPLATES -> events.addTemplates();
      case GANGS -> events.addGangs();
      case DEVICES -> events.addDevices();
      case PROBE -> events.addProbe();
    }
  }

  /**
   * Returns the targets of the condition's own work, at full size and by itself beside the wave.
   */
  List<Target> listTargets() {
    String prefix = "conditions." + this + ".";
    return switch (this) {
      case BLOCKED_JOBS ->
          List.of(atMost(prefix + "reason_ms.max", 1_000), atMost(prefix + "start_ms.max", 100));
      case DRAIN -> List.of(atMost("drain_excess_ms", 5_000));
      case REGEXPS -> List.of(atMost(prefix + "reason_ms.max", 5_000));
      case LARGE_JOBS -> List.of(atLeast(prefix + "placements_per_s", 25_000));
      case CHAIN -> List.of(atMost(prefix + "submit_ms.max", 5_000), atMost("refused_requests", 0));
      case CRASH_LOOP -> List.of(atLeast(prefix + "restarts_per_s", 3_000));
      case HOT_JOB ->
          List.of(
              atMost(prefix + "start_ms.p99", P99_START_MS),
              atMost(prefix + "start_ms.max", MAX_START_MS));
      case READERS ->
          List.of(
              atMost("readers.first_byte_ms.max", 1_000),
              atLeast("readers.min_server_responses_per_s", 2),
              atMost("readers.metrics_ms.max", 250),
              atMost("readers.failed", 0));
      case ZONE_LOSS -> List.of(atMost("fitting_recovery_ms", Targets.WORKER_LOSS_RECOVERY_MS));
      case FLOOD ->
          List.of(atLeast("flood.jobs.writes_per_s", 1), atLeast("flood.secrets.writes_per_s", 1));
      case TEMPLATES -> List.of(atMost(prefix + "file_age_ms.max", 2_000));
      case GANGS -> List.of(atMost(prefix + "gang_start_ms.max", 1_000));
      case DEVICES -> List.of(atMost(prefix + "blocked", 0));
      case FULL_CLUSTER, PROBE -> List.of();
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
