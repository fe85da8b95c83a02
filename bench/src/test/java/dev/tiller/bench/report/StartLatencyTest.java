package dev.tiller.bench.report;

import static dev.tiller.bench.history.HistoryBuilder.stopTask;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.bench.history.ExternalFault;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.HistoryBuilder;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.Trace;
import dev.tiller.core.model.StopReason;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A wait counts only while a slot has no task that it could have, and then it always counts. */
class StartLatencyTest {
  private final HistoryBuilder builder = new HistoryBuilder();

  @Test
  void taskThatSurvivesScaleDownAndScaleUpCausesNoWait() {
    builder.submitJob(0, "j", "");
    TaskRecord kept = builder.startTask(5, "j", 0, 1, 0);
    for (int atMs : List.of(3_000, 4_000)) {
      builder.scaleJob(atMs, "j", 0);
      builder.scaleJob(atMs + 1, "j", 1);
    }
    assertMaxWithoutViolation(5);

    builder.submitJob(9_000, "j", "'revision':2");
    stopTask(kept, 9_003);
    builder.startTask(9_007, "j", 0, 2, 0);
    assertMaxWithoutViolation(7);
  }

  @Test
  void taskThatSurvivesARevertedUpdateCausesNoWait() {
    builder.submitJob(0, "j", "");
    builder.startTask(5, "j", 0, 1, 0);
    builder.submitJob(3_000, "j", "'revision':2");
    builder.submitJob(3_001, "j", "");

    assertMaxWithoutViolation(5);
  }

  @ParameterizedTest
  @CsvSource({"3003, 9000", "8990, 9000"})
  void slowStartAfterScaleDownAndScaleUpCounts(long stopMs, long startMs) {
    stopTask(scaleDownAndUp(), stopMs);
    builder.startTask(startMs, "j", 0, 1, 0);

    assertMaxWithoutViolation(5_999);
  }

  @Test
  void slotThatStaysEmptyAfterScaleDownAndScaleUpCounts() {
    stopTask(scaleDownAndUp(), 3_003);
    assertThat(buildResult().at("/violations_by_kind/task_missing").asInt()).isEqualTo(1);

    builder.stopJob(9_000, "j", true);
    assertMaxWithoutViolation(6_001);
  }

  @ParameterizedTest
  @ValueSource(strings = {"drain", "exit", "preemption"})
  void laterRestartOfASurvivingTaskIsNoSlowStart(String cause) {
    stopTask(
        scaleDownAndUp(), 9_000, cause.equals("exit") ? StopReason.FAILED : StopReason.JOB_STOPPED);
    if (cause.equals("drain")) {
      builder.addFault(FaultKind.DRAIN, "workers:a", 8_990, 20_000);
    } else if (cause.equals("preemption")) {
      builder.submitJob(
          8_998,
          "urgent",
          "'priority':90,'cpu':1000,'constraints':[{'attribute':'name','operator':'=','value':'a-0'}]");
      builder.startTask(9_003, "urgent", 0, 1, 0);
    }
    builder.startTask(9_010, "j", 0, 1, 1);

    assertMaxWithoutViolation(5);
  }

  @ParameterizedTest
  @CsvSource({"50, 20000, 5", "60, 20000, 10002", "50, 6000, 10002"})
  void stoppedJobCountsUnlessItNeverFittedEvenByPreemption(
      int priority, long capacityFreedMs, double expectedMaxMs) {
    builder.submitJob(0, "full", "'count':2,'cpu':1000");
    stopTask(builder.startTask(5, "full", 0, 1, 0), capacityFreedMs);
    stopTask(builder.startTask(5, "full", 1, 1, 1), capacityFreedMs);
    builder.stopJob(capacityFreedMs - 1, "full", true);
    builder.submitJob(1_000, "j", "'priority':" + priority);
    builder.stopJob(11_000, "j", true);

    assertMaxWithoutViolation(expectedMaxMs);
  }

  @Test
  void waitForCapacityCountsAndIsLabelled() {
    builder.submitJob(0, "full", "'count':2,'cpu':1000");
    stopTask(builder.startTask(5, "full", 1, 1, 0), 9_002);
    builder.startTask(5, "full", 0, 1, 1);
    builder.submitJob(1_000, "j", "");
    builder.scaleJob(9_000, "full", 1);
    builder.startTask(9_005, "j", 0, 1, 0);

    JsonNode slowest = buildResult().at("/slowest_starts/0");
    assertThat(slowest.get("start_ms").asDouble()).isEqualTo(8_005);
    assertThat(slowest.get("no_capacity").asBoolean()).isTrue();
  }

  @Test
  void replacementInAFullClusterFitsInItsOwnSlot() {
    builder.submitJob(0, "j", "'count':2,'cpu':1000");
    stopTask(builder.startTask(5, "j", 0, 1, 0), 11_001);
    stopTask(builder.startTask(5, "j", 1, 1, 1), 11_001);
    builder.submitJob(1_000, "j", "'count':2,'cpu':1000,'revision':2");
    builder.stopJob(10_500, "j", true);

    assertMaxWithoutViolation(9_502);
  }

  @ParameterizedTest
  @CsvSource({"800, 9502", "1001, 5"})
  void largerReplacementFitsBesideTheCapacityOfItsOwnSlot(int cpu, double expectedMaxMs) {
    builder.submitJob(0, "j", "'count':2,'cpu':600");
    stopTask(builder.startTask(5, "j", 0, 1, 0), 11_001);
    stopTask(builder.startTask(5, "j", 1, 1, 1), 11_001);
    builder.submitJob(1_000, "j", "'count':2,'revision':2,'cpu':" + cpu);
    builder.stopJob(10_500, "j", true);

    assertMaxWithoutViolation(expectedMaxMs);
  }

  @Test
  void slotThatIsAddedDuringAFailedRolloutRunsTheStableRevision() {
    scaleUpDuringRollout(3);
    assertThat(buildResult().at("/violations_by_kind/task_missing").asInt()).isEqualTo(1);

    builder.startTask(9_040, "j", 2, 1, 0);
    assertMaxWithoutViolation(40);
  }

  @Test
  void slotThatIsAddedBeforeARolloutFailsMustRunTheNewRevision() {
    scaleUpDuringRollout(2);
    builder.startTask(9_040, "j", 2, 1, 0);

    assertThat(buildResult().get("violations_by_kind").propertyNames())
        .contains("task_missing", "unexpected_task");
  }

  @Test
  void slowestStartsNameTheirWorkerGatewayAndFaults() {
    builder.addFault(FaultKind.PAUSE, "server:3", 11_500, 13_000);
    builder.addFault(FaultKind.KILL, "server:4", 1_000, 2_000);
    for (int index = 1; index <= 12; index++) {
      builder.submitJob(1_000L * index, "j" + index, "'cpu':10,'memory_mb':10");
      builder.startTask(1_010L * index, "j" + index, 0, 1, 1).gatewayId = 2;
    }
    History history = builder.build();
    history.measureStartTime = Instant.parse("2027-01-01T00:00:00Z");
    history.externalFaults.add(
        new ExternalFault(
            "partition",
            history.measureStartTime.toEpochMilli() + 12_100,
            history.measureStartTime.toEpochMilli() + 14_000));

    JsonNode slowest = buildResult().get("slowest_starts");
    assertThat(slowest).hasSize(10);
    assertThat(slowest.get(0).toString().replace('"', '\''))
        .isEqualTo(
            "{'start_ms':120.0,'ack_ms':2.0,'at_ms':12000.0,'time':'2027-01-01T00:00:12Z',"
                + "'job':'j12','slot':0,'line':11,'outcome':'started','worker':'b-0','gateway':2,"
                + "'faults':['pause server:3 (server 3)','partition']}");
    assertThat(slowest.get(9).get("job").asString()).isEqualTo("j3");
    assertThat(slowest.get(8).get("faults")).isEmpty();
  }

  @Test
  void supersededStartNamesAGatewayOnlyIfATaskEndedItsWait() {
    String job = "'cpu':10,'memory_mb':10,'max_parallel':1,";
    builder.submitJob(0, "j", job + "'count':3");
    builder.submitJob(10, "j", job + "'count':2,'revision':2").ackUs = 900_000;
    builder.startTask(910, "j", 0, 2, 0).gatewayId = 2;
    builder.startTask(2_000, "j", 1, 2, 0).gatewayId = 3;

    assertThat(buildResult().get("slowest_starts").values())
        .as("slot 0 started, max_parallel held back slot 1, and slot 2 was removed")
        .filteredOn(start -> start.get("outcome").asString().equals("superseded"))
        .map(start ->
            "slot=%s start_ms=%s gateway=%s"
                .formatted(start.get("slot"), start.get("start_ms"), start.get("gateway")))
        .containsExactlyInAnyOrder(
            "slot=0 start_ms=910.0 gateway=2",
            "slot=1 start_ms=900.0 gateway=null",
            "slot=2 start_ms=900.0 gateway=null");
  }

  @Test
  void externalFaultHasTheLatenciesOfTheSecondsThatItOverlaps() {
    for (int index = 1; index <= 6; index++) {
      builder.submitJob(1_000L * index, "j" + index, "'cpu':10,'memory_mb':10");
      builder.startTask(1_010L * index, "j" + index, 0, 1, 1);
    }
    History history = builder.build();
    history.externalFaults.add(new ExternalFault("partition", 2_900, 4_100));
    history.externalFaults.add(new ExternalFault("during setup", -5_000, -100));

    JsonNode faults = buildResult().get("external_faults");
    assertThat(faults.at("/0/name").asString()).isEqualTo("partition");
    assertThat(faults.at("/0/start_ms/p50").asDouble()).isEqualTo(30);
    assertThat(faults.at("/0/start_ms/max").asDouble()).isEqualTo(40);
    assertThat(faults.at("/0/ack_ms/max").asDouble()).isEqualTo(2);
    assertThat(faults.at("/1/start_ms/max").asDouble()).isZero();
  }

  /** A check of each waiting job against each task takes minutes for this history. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void manyJobsThatWaitLongAreCheckedQuickly() {
    int jobCount = 40_000;
    for (int index = 2; index < jobCount / 200; index++) {
      builder.addWorker(0, "r" + index, "dc1");
    }
    for (int index = 0; index < jobCount; index++) {
      builder.submitJob(index, "j" + index, "'count':5,'cpu':1,'memory_mb':1");
      for (int slot = 0; slot < 5; slot++) {
        builder.startTask(index + 20_000, "j" + index, slot, 1, index / 200);
      }
      if (index < 2_000) {
        builder.submitJob(index, "blocked" + index, "'cpu':1,'memory_mb':" + (1_001 + index));
      }
    }

    assertMaxWithoutViolation(20_000);
  }

  private TaskRecord scaleDownAndUp() {
    builder.submitJob(0, "j", "");
    TaskRecord first = builder.startTask(5, "j", 0, 1, 0);
    builder.scaleJob(3_000, "j", 0);
    builder.scaleJob(3_001, "j", 1);
    return first;
  }

  /** Slot 0 of 2 gets revision 2, which fails {@code failureCount} times and then runs. */
  private void scaleUpDuringRollout(int failureCount) {
    builder.submitJob(0, "j", "'count':2,'max_parallel':1");
    stopTask(builder.startTask(5, "j", 0, 1, 0), 1_003);
    builder.startTask(5, "j", 1, 1, 0);
    builder.submitJob(1_000, "j", "'count':2,'max_parallel':1,'revision':2");
    for (int index = 1; index <= failureCount; index++) {
      stopTask(
          builder.startTask(index * 1_005L, "j", 0, 2, 0), index * 1_005L + 1, StopReason.FAILED);
    }
    builder.startTask(8_000, "j", 0, 2, 0);
    builder.scaleJob(9_000, "j", 3);
  }

  private void assertMaxWithoutViolation(double expectedMaxMs) {
    JsonNode result = buildResult();
    assertThat(result.get("violations_by_kind")).isEmpty();
    assertThat(result.at("/start_ms/max").asDouble()).isEqualTo(expectedMaxMs);
  }

  private JsonNode buildResult() {
    var measurements = new Measurements();
    measurements.processSamples.add(new TreeMap<>());
    return new Report(builder.build(), measurements)
        .buildResult(Trace.of(List.of()).getConfiguration());
  }
}
