package dev.tiller.bench.report;

import static dev.tiller.bench.history.HistoryBuilder.SYSTEM_SLOT;
import static dev.tiller.bench.history.HistoryBuilder.stopTask;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.bench.history.HistoryBuilder;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.core.model.StopReason;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class FaultScenarioFiguresTest {
  private static final int LOST_WORKER = 0;
  private static final int HEALTHY_WORKER = 1;

  private final HistoryBuilder builder = new HistoryBuilder();
  private final Measurements measurements = new Measurements();

  @Test
  void siteLossCountsTasksThatWereAssignedToALostWorker() {
    builder.addFault(FaultKind.ISOLATE, "workers:a", 10_000, 50_000);
    builder.submitJob(10_999, "earlier", "");
    builder.startTask(14_999, "earlier", 0, 1, HEALTHY_WORKER);
    builder.submitJob(11_000, "later", "");
    builder.startTask(50_100, "later", 0, 1, LOST_WORKER);

    JsonNode result = buildResult("site-loss");
    assertThat(result.get("worker_faulted").asInt()).isEqualTo(1);
    assertThat(result.at("/start_ms/max").asDouble()).isEqualTo(4_000);
    assertThat(result.at("/site_loss/earlier_start_ms/max").asDouble()).isEqualTo(4_000);
    assertThat(result.at("/site_loss/later_start_ms/max").asDouble()).isEqualTo(39_100);
    assertThat(result.at("/site_loss/slowest_later_starts").findValuesAsString("job"))
        .containsExactly("later");
    assertThat(result.at("/targets_met/site_loss.later_start_ms.max <= 1000")).hasToString("false");
  }

  @Test
  void replacementOfALostTaskIsBoundByItsLeaseButAScaleUpIsNot() {
    builder.addFault(FaultKind.ISOLATE, "workers:a", 10_000, 50_000);
    for (String id : List.of("updated", "scaled")) {
      builder.submitJob(0, id, "");
      stopTask(builder.startTask(5, id, 0, 1, LOST_WORKER), 28_000, StopReason.LEASE_EXPIRED);
    }
    builder.submitJob(12_000, "updated", "'revision':2");
    builder.startTask(32_000, "updated", 0, 2, HEALTHY_WORKER);
    builder.scaleJob(12_000, "scaled", 2);
    builder.startTask(12_300, "scaled", 1, 1, HEALTHY_WORKER);
    builder.startTask(33_000, "scaled", 0, 1, HEALTHY_WORKER);

    JsonNode result = buildResult("site-loss");
    assertThat(result.at("/site_loss/lost_tasks").asInt()).isEqualTo(2);
    assertThat(result.at("/site_loss/lease_bound_start_ms/max").asDouble()).isEqualTo(20_000);
    assertThat(result.at("/site_loss/later_start_ms/max").asDouble()).isEqualTo(300);
    assertThat(result.get("worker_loss_recovery_ms").asDouble()).isEqualTo(23_000);
  }

  @Test
  void systemTaskOfALostWorkerHasNoRecoveryTime() {
    builder.addFault(FaultKind.ISOLATE, "workers:a", 10_000, 50_000);
    builder.submitJob(0, "daemon", "'type':'system'");
    stopTask(
        builder.startTask(5, "daemon", SYSTEM_SLOT, 1, LOST_WORKER),
        28_000,
        StopReason.LEASE_EXPIRED);
    builder.startTask(5, "daemon", SYSTEM_SLOT, 1, HEALTHY_WORKER);
    builder.startTask(50_100, "daemon", SYSTEM_SLOT, 1, LOST_WORKER);

    assertThat(buildResult("site-loss").has("worker_loss_recovery_ms")).isFalse();
  }

  /** The second stop is at the default {@code max_lease} of 300 s. */
  @ParameterizedTest
  @CsvSource({"28000, 1", "308000, 0"})
  void stallOfAllDisksExplainsAnExpiredLeaseOnlyNearMaxLease(long stopMs, int expectedCount) {
    builder.addFault(FaultKind.STALL_DISK, "servers", 10_000, 400_000);
    builder.submitJob(0, "j", "");
    stopTask(builder.startTask(5, "j", 0, 1, 0), stopMs, StopReason.LEASE_EXPIRED);
    builder.startTask(402_000, "j", 0, 1, 0);

    assertThat(buildResult("leaderless").get("healthy_tasks_stopped").asInt())
        .isEqualTo(expectedCount);
  }

  @Test
  void writesResumeWithTheFirstChangeThatWasSentAfterTheStallBegan() {
    builder.addFault(FaultKind.STALL_DISK, "servers", 10_000, 20_000);
    builder.submitJob(9_999, "in-flight", "'count':0");
    builder.submitJob(11_000, "waiting", "'count':0").ackUs = 20_700_000;

    JsonNode result = buildResult("leaderless");
    assertThat(result.get("write_resume_ms").asDouble()).isEqualTo(700);
    assertThat(result.get("writes_during_stall").asInt()).isZero();

    builder.submitJob(12_000, "unsaved", "'count':0");
    assertThat(buildResult("leaderless").get("writes_during_stall").asInt()).isEqualTo(1);
  }

  @Test
  void threadsOfAPoolAreSummedForAChangeButAreBusyOneByOne() {
    builder.submitJob(0, "first", "'count':0");
    builder.submitJob(1, "second", "'count':0");
    measurements.loadUs = 100_000;
    measurements.threadUsages =
        List.of(
            new ThreadUsage("server-1", "fleet-0-io-3-1", 30),
            new ThreadUsage("server-1", "fleet-1-io-4-1", 40),
            new ThreadUsage("server-1", "replica", 50));

    JsonNode result = buildResult("mixed-wave");
    assertThat(result.at("/cpu_us_per_change/server-1"))
        .hasToString("{\"total\":60000,\"fleet-io\":35000,\"replica\":25000}");
    assertThat(result.at("/busiest_threads/0"))
        .hasToString("{\"process\":\"server-1\",\"thread\":\"replica\",\"percent\":50}");
  }

  private JsonNode buildResult(String scenario) {
    measurements.processSamples.add(new TreeMap<>());
    return new Report(builder.build(), measurements)
        .buildResult(TraceEvent.Configure.of(scenario, List.of()));
  }
}
