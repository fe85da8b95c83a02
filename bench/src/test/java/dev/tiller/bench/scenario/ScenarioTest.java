package dev.tiller.bench.scenario;

import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static dev.tiller.bench.trace.TraceEvent.Phase.SETUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.bench.history.History;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import java.util.DoubleSummaryStatistics;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ScenarioTest {
  private static final Trace WAVE = Scenario.WAVE.generateTrace(1, 7);
  private static final double CAPACITY_CPU_MILLIS = 8_000 * 32_000.0;

  @Test
  void referenceClusterIsAsDefined() {
    List<TraceJob> jobs = listInitialJobs();

    assertThat(
            WAVE.selectEvents(TraceEvent.AddWorkers.class).mapToInt(group -> group.count()).sum())
        .isEqualTo(8_000);
    assertThat(
            WAVE.selectEvents(TraceEvent.AddWorkers.class)
                .map(group -> group.datacenter())
                .distinct())
        .hasSize(3);
    assertThat(jobs).hasSize(40_000);
    assertThat(jobs.stream().mapToInt(TraceJob::count).sum()).isEqualTo(250_000);
    assertThat(jobs.stream().mapToInt(TraceJob::count).max()).hasValue(5_000);
    assertThat(jobs.stream().mapToLong(JobFactory::sumCpu).sum() / CAPACITY_CPU_MILLIS)
        .isCloseTo(0.85, within(0.001));
    assertThat(
            jobs.stream()
                .filter(job -> job.spread() != null || !job.constraints().isEmpty())
                .count())
        .isCloseTo(12_000, within(300L));
  }

  @Test
  void waveHasTheDefinedMixAndKeepsTheAllocation() {
    Map<String, TraceJob> running = new HashMap<>();
    listInitialJobs().forEach(job -> running.put(job.id(), job));
    long cpuMillis = running.values().stream().mapToLong(JobFactory::sumCpu).sum();
    Multiset<String> operations = HashMultiset.create();
    var allocation = new DoubleSummaryStatistics();
    int placementCount = 0;

    for (Trace.Line line : WAVE.selectPhase(MEASURE)) {
      if (!(line.event() instanceof TraceEvent.JobEvent event)) {
        continue;
      }
      TraceJob before = running.get(event.jobId());
      switch (event) {
        case TraceEvent.Submit submit -> {
          operations.add(before == null ? "create" : "update");
          assertThat(submit.job().count()).isLessThanOrEqualTo(100);
          assertThat(before == null || !submit.job().keepsTasksOf(before)).isTrue();
          running.put(event.jobId(), submit.job());
          placementCount += submit.job().count();
        }
        case TraceEvent.Scale scale -> {
          operations.add(scale.count() == before.count() ? "nothing" : "scale");
          running.put(event.jobId(), before.withCount(scale.count()));
          placementCount += Math.max(0, scale.count() - before.count());
        }
        case TraceEvent.Stop _ ->
            operations.add(running.remove(event.jobId()) == null ? "nothing" : "stop");
        case TraceEvent.Read _ -> operations.add("read");
      }
      cpuMillis += sumCpu(running.get(event.jobId())) - sumCpu(before);
      allocation.accept(cpuMillis / CAPACITY_CPU_MILLIS);
    }

    assertThat(
            List.of("update", "scale", "create", "stop", "read", "nothing").stream()
                .map(operations::count))
        .containsExactly(48_000, 24_000, 24_000, 24_000, 30_000, 0);
    assertThat(placementCount / 60).isGreaterThan(6_500);
    assertThat(allocation.getMin()).isGreaterThan(0.835);
    assertThat(allocation.getMax()).isLessThan(0.865);
  }

  @ParameterizedTest
  @EnumSource
  void traceDependsOnlyOnScaleAndSeed(Scenario scenario) {
    Trace trace = scenario.generateTrace(0.002, 3);

    assertThat(trace).isEqualTo(scenario.generateTrace(0.002, 3));
    assertThat(trace).isNotEqualTo(scenario.generateTrace(0.002, 4));
    assertThat(Scenario.findByName(trace.getConfiguration().scenario())).contains(scenario);
  }

  @ParameterizedTest
  @EnumSource
  void conditionScalesAndLeavesTheWaveUnchanged(Condition condition) {
    List<TraceEvent> wave = listEvents(0.01, Set.of());
    List<TraceEvent> events = listEvents(0.01, Set.of(condition));
    Set<TraceEvent> waveEvents = new HashSet<>(wave);

    assertThat(events.stream().filter(waveEvents::contains).toList()).isEqualTo(wave);
    assertThat(events)
        .filteredOn(event -> !waveEvents.contains(event))
        .anyMatch(event ->
            switch (event) {
              case TraceEvent.Submit submit ->
                  condition.toString().equals(submit.job().condition());
              case TraceEvent.Flood _ -> condition == Condition.FLOOD;
              case TraceEvent.Fault _ -> condition == Condition.ZONE_LOSS;
              default -> false;
            });
    assertThat(events.size() - wave.size()).isBetween(1, 500);
  }

  @Test
  void durationExtendsTheWaveAtTheSameRate() {
    List<TraceEvent.Read> reads =
        Scenario.WAVE
            .generateTrace(0.01, 7, new Variant(Set.of(), 1, 200, 0, 0))
            .selectEvents(TraceEvent.Read.class)
            .toList();

    assertThat(reads).hasSize(1_000);
    assertThat(reads.getLast().atMs()).isBetween(195_000.0, 200_000.0);
  }

  @Test
  void mixedWaveIsAsDefinedAtThreeTimesTheRate() {
    Trace trace = Scenario.MIXED_WAVE.generateTrace(0.1, 7, new Variant(Set.of(), 3, 0, 0, 0));
    List<TraceJob> jobs =
        trace
            .selectEvents(TraceEvent.Submit.class)
            .filter(submit -> submit.phase() == SETUP)
            .map(TraceEvent.Submit::job)
            .toList();
    List<TraceJob> services = jobs.stream().filter(job -> job.id().startsWith("j")).toList();
    Multiset<String> changeCounts = HashMultiset.create();
    trace
        .selectEvents(TraceEvent.JobEvent.class)
        .filter(event -> event.phase() == MEASURE && !(event instanceof TraceEvent.Read))
        .forEach(event -> changeCounts.add(event.jobId()));

    assertThat(changeCounts).hasSize(36_000);
    assertThat(services.stream().filter(job -> changeCounts.contains(job.id())).count())
        .as("half of the changes are uniform")
        .isGreaterThan(3_800);
    assertThat(jobs).filteredOn(job -> job.type() == JobType.SYSTEM).hasSize(5);
    assertThat(services)
        .hasSize(4_000)
        .allMatch(job ->
            job.specBytes() >= 1_000
                && job.specBytes() <= 10_000
                && !job.ports().isEmpty()
                && job.maxParallel() > 0);
    assertThat(
            services.stream().filter(job -> job.secret() != null || job.renders() != null).count())
        .isCloseTo(400, within(60L));
    assertThat(Targets.listTargets(trace.getConfiguration()))
        .map(Target::toString)
        .contains("start_ms.p99 <= 100");
  }

  @Test
  void zoneLossCutsOffAnEighthOfTheWorkers() {
    Trace trace = Scenario.IDLE.generateTrace(1, 7, Variant.of(Set.of(Condition.ZONE_LOSS)));
    var history = new History(5);
    trace.selectEvents(TraceEvent.AddWorkers.class).forEach(group -> history.addWorkers(group, 0));

    assertThat(
            trace
                .selectEvents(TraceEvent.Fault.class)
                .map(fault -> history.selectWorkers(fault.target().getArgument()).cardinality()))
        .containsExactly(1_000);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "20, true"})
  void waveHasATargetBesideAllConditionsOnlyWithAWeight(int weight, boolean expected) {
    TraceEvent.Configure configuration =
        Scenario.WAVE
            .generateTrace(0.002, 7, new Variant(Condition.ALL, 1, 0, weight, 0))
            .getConfiguration();
    List<String> targets =
        Targets.listTargets(configuration).stream().map(Target::toString).toList();

    assertThat(configuration.serverHeapMb()).isEqualTo(8_192);
    assertThat(targets).contains("conditions.probe.start_ms.p99 <= 30");
    assertThat(targets.contains("start_ms.p99 <= 30")).isEqualTo(expected);
  }

  private static List<TraceEvent> listEvents(double scale, Set<Condition> conditions) {
    return Scenario.WAVE
        .generateTrace(scale, 3, Variant.of(conditions))
        .selectEvents(TraceEvent.class)
        .skip(1)
        .toList();
  }

  @Test
  void chaosHasNearlyEveryFaultKind() {
    assertThat(
            Scenario.CHAOS
                .generateTrace(0.01, 1)
                .selectEvents(TraceEvent.Fault.class)
                .map(TraceEvent.Fault::kind)
                .distinct())
        .hasSizeGreaterThanOrEqualTo(
            EnumSet.complementOf(EnumSet.of(FaultKind.PACKET_LOSS)).size() - 2);
  }

  private static List<TraceJob> listInitialJobs() {
    return WAVE.selectEvents(TraceEvent.Submit.class)
        .filter(submit -> submit.phase() == SETUP)
        .map(TraceEvent.Submit::job)
        .toList();
  }

  private static long sumCpu(TraceJob job) {
    return job == null ? 0 : JobFactory.sumCpu(job);
  }
}
