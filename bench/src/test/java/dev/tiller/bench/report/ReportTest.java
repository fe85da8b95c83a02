package dev.tiller.bench.report;

import static dev.tiller.bench.history.HistoryBuilder.stopTask;
import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.FileVersion;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.HistoryBuilder;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJson;
import dev.tiller.core.model.StopReason;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class ReportTest {
  private final HistoryBuilder builder = new HistoryBuilder();
  private final Measurements measurements = new Measurements();

  @Test
  void latencyCountsFromTheScheduledTime() {
    RequestRecord change = builder.submitJob(100, "j", "");
    change.sendUs = 400_000;
    change.ackUs = 402_000;
    builder.startTask(405, "j", 0, 1, 0);

    JsonNode result = buildResult();
    assertThat(result.at("/start_ms/max").asDouble()).isEqualTo(305);
    assertThat(result.at("/targets_met/start_ms.max <= 100").toString()).isEqualTo("false");
    assertThat(result.at("/targets_met/violations <= 0").asBoolean()).isTrue();
  }

  @Test
  void taskThatNeverStartsIsInfinite() {
    builder.submitJob(0, "j", "'count':2");
    builder.startTask(5, "j", 0, 1, 0);

    JsonNode result = buildResult();
    assertThat(result.get("never_started").asInt()).isEqualTo(1);
    assertThat(result.at("/start_ms/p50").asDouble()).isEqualTo(5);
    assertThat(Double.parseDouble(result.at("/start_ms/max").toString())).isInfinite();
    assertThat(result.at("/targets_met/start_ms.max <= 100").toString()).isEqualTo("false");
  }

  @Test
  void supersededTaskWaitsUntilItsSuccessorStarts() {
    builder.submitJob(0, "j", "");
    builder.submitJob(10, "j", "'revision':2");
    builder.submitJob(40, "j", "'revision':3");
    stopTask(builder.startTask(20, "j", 0, 1, 0), 42);
    builder.startTask(43, "j", 0, 3, 0);

    JsonNode result = buildResult();
    assertThat(result.get("superseded").asInt()).isEqualTo(1);
    assertThat(result.get("superseded_max_wait_ms").asDouble()).isEqualTo(30);
    assertThat(result.get("placements").asInt()).isEqualTo(2);
    assertThat(result.at("/start_ms/max").asDouble()).isEqualTo(33);
  }

  @Test
  void taskOfRemovedSlotWaitsUntilTheRemovalIsAcknowledged() {
    builder.submitJob(0, "j", "");
    builder.stopJob(1, "j", false).ackUs = 700_000;

    assertThat(buildResult().at("/start_ms/max").asDouble()).isEqualTo(700);
  }

  @Test
  void taskThatFitsNowhereIsBlockedUnlessItCouldPreempt() {
    builder.submitJob(0, "full", "'count':2,'cpu':1000");
    builder.startTask(5, "full", 0, 1, 0);
    builder.startTask(5, "full", 1, 1, 1);
    builder.submitJob(10, "equal", "'count':3");
    builder.submitJob(10, "ineligible", "'priority':60,'datacenters':['dc9']");
    assertThat(buildResult().at("/start_ms/max").asDouble()).isEqualTo(5);

    builder.submitJob(10, "higher", "'priority':60");
    JsonNode result = buildResult();

    assertThat(result.get("blocked").asInt()).isEqualTo(4);
    assertThat(result.get("never_started").asInt()).isEqualTo(1);
  }

  @Test
  void conditionHasItsOwnFiguresAndTargets() {
    builder.submitJob(0, "other", "");
    builder.startTask(5, "other", 0, 1, 0);
    builder.submitJob(0, "pinned", "'condition':'blocked-jobs','datacenters':['dc2']");
    measurements.reasonSamples.add(new ReasonSample("pinned", 0, 1_200_000));
    builder.addWorker(30_000, "c", "dc2");
    builder.startTask(30_080, "pinned", 0, 1, 2);

    JsonNode result = buildResult("blocked-jobs");

    assertThat(result.at("/start_ms/max").asDouble()).isEqualTo(5);
    assertThat(result.get("placements").asInt()).isEqualTo(2);
    assertThat(result.at("/conditions/blocked-jobs/start_ms/max").asDouble()).isEqualTo(80);
    assertThat(result.get("targets_met").toString())
        .contains(
            "\"start_ms.p99 <= 30\":true",
            "blocked-jobs.start_ms.max <= 100\":true",
            "blocked-jobs.reason_ms.max <= 1000\":false");
  }

  @Test
  void dependentJobWaitsFromTheCompletionOfItsDependency() {
    builder.submitJob(0, "first", "'type':'batch'");
    builder.submitJob(0, "second", "'type':'batch','depends_on':['first']");
    builder.submitJob(0, "third", "'type':'batch','depends_on':['second']");
    stopTask(builder.startTask(5, "first", 0, 1, 0), 900, StopReason.COMPLETED);
    builder.startTask(907, "second", 0, 1, 0);

    JsonNode result = buildResult();
    assertThat(result.at("/start_ms/max").asDouble()).isEqualTo(7);
    assertThat(result.get("violations").asInt()).isZero();

    builder.startTask(950, "third", 0, 1, 0);
    assertThat(buildResult().at("/violations_by_kind/dependency_violated").asInt()).isEqualTo(1);
  }

  @Test
  void restartsCountUntilTheConditionIsStopped() {
    builder.submitJob(0, "crash", "'condition':'crash-loop'");
    builder.stopJob(2_000, "crash", true);
    for (int atMs = 0; atMs <= 2_000; atMs += 400) {
      stopTask(builder.startTask(atMs, "crash", 0, 1, 0), atMs + 1, StopReason.FAILED);
    }

    assertThat(buildResult().at("/conditions/crash-loop/restarts_per_s").asDouble()).isEqualTo(2);
  }

  @Test
  void drainLastsUntilItsLastTaskHasStopped() {
    builder.addFault(FaultKind.DRAIN, "workers:a", 1_000, 9_000);
    builder.submitJob(0, "j", "'count':2");
    stopTask(builder.startTask(5, "j", 0, 1, 0), 1_100);
    builder.startTask(1_110, "j", 0, 1, 1);
    TaskRecord last = builder.startTask(5, "j", 1, 1, 0);
    assertThat(Double.parseDouble(buildResult().get("drain_excess_ms").toString())).isInfinite();

    stopTask(last, 1_500);
    builder.startTask(1_510, "j", 1, 1, 1);
    JsonNode result = buildResult();

    assertThat(result.get("drain_ms").asDouble()).isEqualTo(500);
    assertThat(result.get("drain_excess_ms").asDouble()).isEqualTo(460);
  }

  @Test
  void serverThatOnlyRefusesReadersMissesTheirTarget() {
    var loop = new TraceEvent.Readers(0, MEASURE, TraceEvent.ReaderKind.LIST, 1, 100);
    measurements.readerSamples.add(
        new ReaderSample(loop, URI.create("http://one/"), 200, 0, 3_000, 90_000));
    assertThat(buildResult().at("/readers/min_server_responses_per_s").asDouble()).isEqualTo(10);

    measurements.readerSamples.add(
        new ReaderSample(loop, URI.create("http://two/"), 429, 0, 4_000, 4_000));
    JsonNode result = buildResult();

    assertThat(result.at("/readers/min_server_responses_per_s").asDouble()).isZero();
    assertThat(result.at("/readers/first_byte_ms/max").asDouble()).isEqualTo(4);
  }

  @Test
  void replacementsBeyondMaxParallelAreHeldBack() {
    builder.submitJob(0, "j", "'count':3");
    builder.submitJob(100, "j", "'count':3,'revision':2,'max_parallel':2");
    for (int slot = 0; slot < 3; slot++) {
      stopTask(builder.startTask(1, "j", slot, 1, 0), 110 + slot * 10);
      builder.startTask(110 + slot * 10, "j", slot, 2, 0);
    }

    JsonNode result = buildResult();
    assertThat(result.get("held_back").asInt()).isEqualTo(1);
    assertThat(result.at("/start_ms/max").asDouble()).isEqualTo(20);
  }

  @Test
  void onlySlotsOfFaultedWorkersAreLeftOut() {
    FaultRecord fault = builder.addFault(FaultKind.ISOLATE, "workers:a", 1_000, 41_000);
    fault.assignedUntilUs.put(new FaultRecord.SlotId("faulted", 0), 23_000_000L);
    builder.submitJob(0, "moved", "");
    stopTask(builder.startTask(5, "moved", 0, 1, 0), 20_000, StopReason.LEASE_EXPIRED);
    builder.startTask(22_500, "moved", 0, 1, 1);
    builder.submitJob(2_000, "faulted", "");
    builder.startTask(23_000, "faulted", 0, 1, 1);
    builder.submitJob(2_000, "slow", "");
    builder.startTask(2_700, "slow", 0, 1, 1);

    JsonNode result = buildResult();
    assertThat(result.get("worker_faulted").asInt()).isEqualTo(1);
    assertThat(result.at("/start_ms/max").asDouble()).isEqualTo(700);
    assertThat(result.get("worker_loss_recovery_ms").asDouble()).isEqualTo(21_500);
  }

  @Test
  void tasksOfFaultedWorkersHaveTheirOwnStartLatency() {
    FaultRecord fault = builder.addFault(FaultKind.ISOLATE, "workers:a", 1_000, 41_000);
    fault.assignedUntilUs.put(new FaultRecord.SlotId("lost", 0), 23_000_000L);
    fault.assignedUntilUs.put(new FaultRecord.SlotId("updated", 0), 23_000_000L);
    builder.submitJob(1_500, "updated", "'cpu':1");
    builder.submitJob(9_000, "updated", "'cpu':1,'revision':2");
    builder.startTask(23_500, "updated", 0, 2, 1);
    builder.submitJob(2_000, "lost", "'cpu':1");
    builder.startTask(23_000, "lost", 0, 1, 1);
    builder.submitJob(2_000, "unaffected", "'cpu':1");
    builder.startTask(2_007, "unaffected", 0, 1, 1);

    JsonNode result = buildResult();
    assertThat(result.get("worker_faulted").asInt()).isEqualTo(3);
    assertThat(result.at("/worker_faulted_start_ms/p50").asDouble()).isEqualTo(21_000);
    assertThat(result.at("/worker_faulted_start_ms/max").asDouble())
        .as("a superseded task waits until its successor starts")
        .isEqualTo(22_000);
    assertThat(result.at("/start_ms/max").asDouble()).isEqualTo(7);
  }

  @Test
  void runWithoutWorkerFaultReportsZeroFaultedTasks() {
    builder.submitJob(0, "j", "");
    builder.startTask(5, "j", 0, 1, 0);

    JsonNode result = buildResult();
    assertThat(result.get("worker_faulted").asInt()).isZero();
    assertThat(result.get("worker_faulted_start_ms").toString())
        .isEqualTo("{\"p50\":0.0,\"p99\":0.0,\"max\":0.0}");
  }

  @Test
  void worstWindowShowsAnOutageThatTheWholeRunHides() {
    for (int i = 0; i < 600; i++) {
      builder.submitJob(i * 100L, "j" + i, "'cpu':1,'memory_mb':1");
      builder.startTask(i * 100L + (i == 300 ? 900 : 5), "j" + i, 0, 1, 0);
    }

    JsonNode result = buildResult();
    assertThat(result.at("/start_ms/p99").asDouble()).isEqualTo(5);
    assertThat(result.get("worst_window_p99_ms").asDouble()).isEqualTo(900);
    assertThat(result.get("changes_per_s").asDouble()).isEqualTo(10);
  }

  @Test
  void slowServerHasTwoSecondsToLeaveThePath() {
    builder.addFault(FaultKind.SLOW_DISK, "server:1", 5_000, 20_000);
    for (int second = 0; second < 25; second++) {
      builder.submitJob(second * 1_000L, "j" + second, "'cpu':1,'memory_mb':1");
      builder.startTask(second * 1_000L + (second == 6 ? 900 : second), "j" + second, 0, 1, 0);
    }

    assertThat(buildResult().get("slow_server_p99_ms").asDouble()).isEqualTo(19);
  }

  @Test
  void fullCountReturnsWithTheLastExtraTask() {
    builder.addFault(FaultKind.ISOLATE, "workers:a", 1_000, 41_000);
    builder.submitJob(0, "j", "'count':3,'lease_ms':3600000,'surge_after_ms':20000");
    builder.startTask(5, "j", 0, 1, 0);
    builder.startTask(5, "j", 1, 1, 0);
    builder.startTask(5, "j", 2, 1, 1);
    stopTask(builder.startTask(21_000, "j", 3, 1, 1), 42_000);
    assertThat(Double.parseDouble(buildResult().get("full_count_recovery_ms").toString()))
        .isInfinite();

    stopTask(builder.startTask(22_000, "j", 4, 1, 1), 42_000);
    JsonNode result = buildResult();

    assertThat(result.get("full_count_recovery_ms").asDouble()).isEqualTo(21_000);
    assertThat(result.get("violations").asInt()).isZero();
  }

  @Test
  void costsCoverAllServersAndNoOtherProcess() {
    builder.submitJob(0, "j", "'count':2");
    builder.startTask(5, "j", 0, 1, 0);
    builder.startTask(5, "j", 1, 1, 0);

    JsonNode result = buildResult();
    assertThat(result.get("server_cpu_s_per_1000").asDouble()).isEqualTo(3.5);
    assertThat(result.get("server_rss_mib").asDouble()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"true, 2500", "false, 9000"})
  void fileIsStaleFromTheStartOfATaskThatItLacks(boolean updated, double expectedAgeMs) {
    builder.submitJob(0, "backend", "");
    builder.submitJob(0, "proxy", "'renders':'backend','condition':'templates'");
    TaskRecord first = builder.startTask(5, "backend", 0, 1, 0);
    TaskRecord proxy = builder.startTask(10, "proxy", 0, 1, 1);
    builder.scaleJob(995, "backend", 2);
    TaskRecord second = builder.startTask(1_000, "backend", 1, 1, 0);
    History history = builder.build();
    history.endUs = 10_000_000;
    // A version that still lacks the task does not reset the age.
    history.fileVersions.put(
        proxy,
        List.of(
            new FileVersion(10_000, first.id),
            new FileVersion(2_000_000, first.id),
            new FileVersion(3_500_000, updated ? second.id : first.id)));

    JsonNode result = buildResult("templates");
    assertThat(result.at("/conditions/templates/file_age_ms/max").asDouble())
        .isEqualTo(expectedAgeMs);
    assertThat(result.get("targets_met").toString()).contains("file_age_ms.max <= 2000\":false");
  }

  @ParameterizedTest
  @CsvSource({"500, 41000", "501, 22000"})
  void zoneLossTargetOmitsOnlyReplacementsThatDoNotFit(int cpu, double expectedRecoveryMs) {
    builder.submitJob(0, "early", "'cpu':500");
    builder.submitJob(0, "late", "'cpu':" + cpu);
    builder.addWorker(0, "a2", "dc1");
    builder.addFault(FaultKind.ISOLATE, "workers:a,a2", 10_000, 50_000);
    stopTask(builder.startTask(5, "early", 0, 1, 0), 29_000, StopReason.LEASE_EXPIRED);
    stopTask(builder.startTask(5, "late", 0, 1, 2), 29_000, StopReason.LEASE_EXPIRED);
    builder.startTask(32_000, "early", 0, 1, 1);
    builder.startTask(51_000, "late", 0, 1, 0);

    JsonNode result = buildResult("zone-loss");
    assertThat(result.get("fitting_recovery_ms").asDouble()).isEqualTo(expectedRecoveryMs);
    assertThat(result.get("worker_loss_recovery_ms").asDouble()).isEqualTo(41_000);
  }

  private JsonNode buildResult(String... conditions) {
    measurements.traceUs = 60_000_000;
    measurements.elapsedUs = 60_000_000;
    measurements.processSamples.add(
        new TreeMap<>(Map.of("server-1", new ProcessSample(100, 0, 0))));
    measurements.processSamples.add(
        new TreeMap<>(
            Map.of(
                "server-1", new ProcessSample(103, 0, 2 << 20),
                "server-2", new ProcessSample(4, 0, 3 << 20),
                "fleet-1", new ProcessSample(50, 0, 9 << 20))));
    JsonNode result =
        new Report(builder.build(), measurements)
            .buildResult(TraceEvent.Configure.of("wave", List.of(conditions)));
    assertThat(TraceJson.MAPPER.writeValueAsString(result)).doesNotContain("\n", "Infinity", "NaN");
    return result;
  }
}
