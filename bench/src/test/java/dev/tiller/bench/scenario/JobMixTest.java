package dev.tiller.bench.scenario;

import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static dev.tiller.bench.trace.TraceEvent.Phase.SETUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.math.Quantiles;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.replay.JobDefinitions;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.FaultTarget;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import dev.tiller.server.jobspec.JobSpecParser;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JobMixTest {
  @ParameterizedTest
  @EnumSource
  void everyScenarioHasValidMixedJobsAndItsTargets(Scenario scenario) {
    Trace trace = generateTrace(scenario, JobMix.MIXED);

    assertThat(trace.selectEvents(TraceEvent.Submit.class).limit(1_000))
        .allMatch(submit ->
            JobSpecParser.parseJob(submit.jobId(), JobDefinitions.defineJob(submit.job()))
                .hasTask())
        .anyMatch(submit -> submit.job().specBytes() > 0 && !submit.job().ports().isEmpty());
    assertThat(listTargets(trace)).contains("violations <= 0");
  }

  @Test
  void mixSelectsTheNameAndTheTargets() {
    Trace trace = generateTrace(Scenario.LEADER_KILL, JobMix.MIXED);

    assertThat(trace.getConfiguration().scenario()).isEqualTo("mixed-leader-kill");
    assertThat(listTargets(trace)).contains("start_ms.max <= 250");
    assertThat(listTargets(generateTrace(Scenario.LEADER_KILL, JobMix.TARGET)))
        .contains("start_ms.max <= 500");
    assertThat(generateTrace(Scenario.WAVE, JobMix.MIXED))
        .isEqualTo(Scenario.MIXED_WAVE.generateTrace(0.002, 3));
  }

  @Test
  void shortWaveIsNotExtendedByItsSnapshots() {
    Trace trace = Scenario.MIXED_WAVE.generateTrace(0.002, 3, new Variant(Set.of(), 5, 15, 0, 0));

    assertThat(trace.selectPhase(MEASURE).getLast().event().atMs()).isEqualTo(15_000);
    assertThat(listTargets(trace)).contains("changes_per_s >= 7000");
  }

  @Test
  void targetWaveIsAsDefinedAtAFiftiethOfItsSize() {
    Trace trace = Scenario.TARGET_WAVE.generateTrace(0.02, 7);
    List<TraceJob> services =
        listJobs(trace, SETUP).stream().filter(job -> job.id().startsWith("j")).toList();
    List<TraceJob> submitted = listJobs(trace, MEASURE);

    assertThat(addWorkers(trace).workers).hasSize(400);
    assertThat(services).hasSize(3_200);
    assertThat(services.stream().mapToInt(TraceJob::count).sum()).isEqualTo(20_000);
    assertThat(Quantiles.median().compute(submitted.stream().map(TraceJob::specBytes).toList()))
        .isCloseTo(2_000, within(150.0));
    assertThat(trace.selectEvents(TraceEvent.JobEvent.class))
        .filteredOn(event -> event.phase() == MEASURE && !(event instanceof TraceEvent.Read))
        .hasSize(18_000);
    assertThat(submitted)
        .filteredOn(job -> job.type() == JobType.BATCH)
        .hasSize(7_200)
        .allMatch(job -> JobSpecParser.parseJob(job.id(), JobDefinitions.defineJob(job)).hasTask());
  }

  @Test
  void siteLossCutsOffAThirdOfTheWorkersWhoseTasksFitElsewhere() {
    Trace trace = Scenario.SITE_LOSS.generateTrace(0.03, 7);
    History history = addWorkers(trace);
    List<TraceEvent.Fault> faults = trace.selectEvents(TraceEvent.Fault.class).toList();
    BitSet lostWorkers = history.selectWorkers(faults.getLast().target().getArgument());
    double remainingCpuMillis =
        history.workers.stream()
            .filter(worker -> !lostWorkers.get(worker.index()))
            .map(WorkerRecord::group)
            .mapToLong(TraceEvent.AddWorkers::cpu)
            .sum();

    assertThat(faults)
        .map(TraceEvent.Fault::kind)
        .containsExactly(FaultKind.CUT_OFF, FaultKind.CUT_OFF, FaultKind.ISOLATE);
    assertThat(lostWorkers.cardinality()).isEqualTo(80);
    assertThat(
            listJobs(trace, SETUP).stream().mapToLong(JobFactory::sumCpu).sum()
                / remainingCpuMillis)
        .isCloseTo(0.85, within(0.005));
    assertThat(trace.selectEvents(TraceEvent.Submit.class))
        .allMatch(submit ->
            history.findEligibleWorkers(submit.job()).stream()
                .anyMatch(index -> !lostWorkers.get(index)));
  }

  @Test
  void chaosHasTheFaultsOfAllServers() {
    assertThat(Scenario.CHAOS.generateTrace(0.002, 1).selectEvents(TraceEvent.Fault.class))
        .filteredOn(fault -> fault.target().equals(FaultTarget.SERVERS))
        .map(TraceEvent.Fault::kind)
        .containsExactlyInAnyOrder(FaultKind.STALL_DISK, FaultKind.SLOW_SYNC);
  }

  private static Trace generateTrace(Scenario scenario, JobMix jobs) {
    return scenario.generateTrace(0.002, 3, new Variant(Set.of(), 1, 0, 0, 0, jobs));
  }

  private static List<String> listTargets(Trace trace) {
    return Targets.listTargets(trace.getConfiguration()).stream().map(Target::toString).toList();
  }

  private static List<TraceJob> listJobs(Trace trace, TraceEvent.Phase phase) {
    return trace
        .selectEvents(TraceEvent.Submit.class)
        .filter(submit -> submit.phase() == phase)
        .map(TraceEvent.Submit::job)
        .toList();
  }

  private static History addWorkers(Trace trace) {
    var history = new History(5);
    trace.selectEvents(TraceEvent.AddWorkers.class).forEach(group -> history.addWorkers(group, 0));
    return history;
  }
}
