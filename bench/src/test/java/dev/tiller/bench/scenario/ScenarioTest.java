package dev.tiller.bench.scenario;

import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static dev.tiller.bench.trace.TraceEvent.Phase.SETUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        .anyMatch(event ->
            event instanceof TraceEvent.Submit submit
                && condition.toString().equals(submit.job().condition()));
    assertThat(events.size() - wave.size()).isBetween(1, 500);
  }

  private static List<TraceEvent> listEvents(double scale, Set<Condition> conditions) {
    return Scenario.WAVE
        .generateTrace(scale, 3, conditions)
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
        .hasSizeGreaterThanOrEqualTo(FaultKind.values().length - 2);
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
