package dev.tiller.bench.check;

import static dev.tiller.bench.check.Violation.Kind.BUDGET_EXCEEDED;
import static dev.tiller.bench.check.Violation.Kind.HEALTHY_TASK_STOPPED;
import static dev.tiller.bench.check.Violation.Kind.NEEDLESS_EXTRA_SLOT;
import static dev.tiller.bench.check.Violation.Kind.SLOT_OVERLAP;
import static dev.tiller.bench.check.Violation.Kind.TASK_MISSING;
import static dev.tiller.bench.check.Violation.Kind.TASK_NOT_STOPPED;
import static dev.tiller.bench.check.Violation.Kind.TASK_STARVED;
import static dev.tiller.bench.check.Violation.Kind.UNEXPECTED_TASK;
import static dev.tiller.bench.history.HistoryBuilder.stopTask;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.HistoryBuilder;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.core.model.StopReason;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The checks of budgets, extra slots, starvation and long leases, each with both of its outcomes.
 */
class AvailabilityRulesTest {
  private static final String LONG_LEASE = "'lease_ms':3600000,'surge_after_ms':20000";

  private final HistoryBuilder builder = new HistoryBuilder();

  @ParameterizedTest
  @CsvSource({"10100, 0", "10099, 1"})
  void rolloutWaitsForTheSlotThatADrainEmptied(long updateStopMs, int violationCount) {
    builder.submitJob(0, "j", "'count':2,'max_parallel':1");
    builder.addFault(FaultKind.DRAIN, "workers:a", 10_000, 20_000);
    builder.submitJob(10_050, "j", "'count':2,'max_parallel':1,'revision':2");
    stopTask(builder.startTask(5, "j", 0, 1, 0), 10_010);
    stopTask(builder.startTask(5, "j", 1, 1, 1), updateStopMs);
    builder.startTask(10_100, "j", 0, 2, 1);
    builder.startTask(10_200, "j", 1, 2, 1);

    assertViolations(BUDGET_EXCEEDED, violationCount);
  }

  /** N1421: the tasks have run for 7 s, whatever the servers knew of them. */
  @Test
  void rolloutNeedsItsBudgetForTasksWhoseReportsAreLate() {
    builder.submitJob(0, "j", "'count':2,'max_parallel':1");
    builder.submitJob(7_000, "j", "'count':2,'max_parallel':1,'revision':2");
    for (int slot = 0; slot < 2; slot++) {
      stopTask(builder.startTask(5, "j", slot, 1, 0), 7_010);
      builder.startTask(7_100, "j", slot, 2, 0);
    }

    assertViolations(BUDGET_EXCEEDED, 1);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "1, 1"})
  void drainMovesAtMostMaxUnavailableTasksAtOnce(int maxUnavailable, int violationCount) {
    builder.submitJob(0, "j", "'count':2,'max_unavailable':" + maxUnavailable);
    builder.addFault(FaultKind.DRAIN, "workers:a", 10_000, 20_000);
    for (int slot = 0; slot < 2; slot++) {
      stopTask(builder.startTask(5, "j", slot, 1, 0), 10_010);
      builder.startTask(10_100, "j", slot, 1, 1);
    }

    assertViolations(BUDGET_EXCEEDED, violationCount);
  }

  @ParameterizedTest
  @CsvSource({"10000, 0", "10011, 1"})
  void slotThatHasNotStartedUsesUpTheBudget(long lateStartMs, int violationCount) {
    builder.submitJob(0, "j", "'count':2");
    builder.addFault(FaultKind.DRAIN, "workers:a", 10_000, 20_000);
    stopTask(builder.startTask(5, "j", 0, 1, 0), 10_010);
    builder.startTask(lateStartMs, "j", 1, 1, 1);
    builder.startTask(10_100, "j", 0, 1, 1);

    assertViolations(BUDGET_EXCEEDED, violationCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1"})
  void emptySlotsDeferARolloutOnlyIfTheyUseUpItsBudget(int maxParallel, int violationCount) {
    String fields = "'count':3,'cpu':1000,'max_parallel':" + maxParallel;
    builder.submitJob(0, "j", fields);
    builder.startTask(5, "j", 0, 1, 0);
    builder.startTask(5, "j", 1, 1, 1);
    builder.submitJob(100, "j", fields + ",'revision':2");

    assertViolations(TASK_NOT_STOPPED, 2 * violationCount);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 2"})
  void scaleDownKeepsOneTaskOnlyForASlotThatRestarts(boolean restarts, int violationCount) {
    builder.submitJob(0, "j", "'count':3,'cpu':1000");
    if (restarts) {
      stopTask(builder.startTask(1, "j", 0, 1, 0), 2, StopReason.FAILED);
    }
    builder.startTask(5, "j", 1, 1, 0);
    builder.startTask(5, "j", 2, 1, 1);
    builder.scaleJob(100, "j", 1);

    assertViolations(TASK_NOT_STOPPED, violationCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1"})
  void lateExtraTaskOfAPurgedJobIsMatchedByItsRevision(int maxSurge, int violationCount) {
    String fields = "'max_parallel':1,'max_surge':" + maxSurge;
    builder.submitJob(0, "j", fields);
    builder.submitJob(100, "j", fields + ",'revision':2");
    builder.stopJob(110, "j", true);
    builder.submitJob(113, "j", fields + ",'revision':3").version = 1;
    builder.submitJob(116, "j", fields + ",'revision':4").version = 2;
    stopTask(builder.startTask(5, "j", 0, 1, 0), 130);
    TaskRecord extra = builder.startTask(120, "j", 1, 2, 1);
    extra.jobVersion = 2;
    stopTask(extra, 130);
    builder.startTask(140, "j", 0, 4, 0);

    assertViolations(Violation.Kind.UNEXPECTED_TASK, violationCount);
  }

  @Test
  void extraSlotLetsARolloutStopAnotherTask() {
    String fields = "'count':2,'max_parallel':1,'max_surge':1";
    builder.submitJob(0, "j", fields);
    builder.submitJob(10_000, "j", fields + ",'revision':2");
    for (int slot = 0; slot < 2; slot++) {
      stopTask(builder.startTask(5, "j", slot, 1, 0), 10_100);
      builder.startTask(10_200, "j", slot, 2, 0);
    }
    assertViolations(BUDGET_EXCEEDED, 1);

    stopTask(builder.startTask(10_010, "j", 2, 2, 1), 10_300);
    assertViolations(BUDGET_EXCEEDED, 0);
  }

  @ParameterizedTest
  @CsvSource({"9000, 0", "3000, 1"})
  void taskThatSurvivedAScaleDownIsSurplusOnlyUntilTheScaleUp(long scaleMs, int violationCount) {
    String fields = "'count':3,'max_parallel':1";
    builder.submitJob(0, "j", fields);
    builder.scaleJob(scaleMs, "j", 2);
    builder.scaleJob(scaleMs + 1, "j", 3);
    builder.submitJob(10_000, "j", fields + ",'revision':2");
    for (int slot = 0; slot < 3; slot++) {
      long stopMs = slot < 2 ? 10_100 : 10_300;
      stopTask(builder.startTask(5, "j", slot, 1, 0), stopMs);
      builder.startTask(stopMs + 100, "j", slot, 2, 0);
    }

    assertViolations(BUDGET_EXCEEDED, violationCount);
  }

  @Test
  void adoptedExtraSlotIsNoSurplusInALaterRollout() {
    String fields = "'max_parallel':1,'max_surge':1,'revision':";
    builder.submitJob(0, "j", fields + 1);
    builder.submitJob(10_000, "j", fields + 2);
    stopTask(builder.startTask(5, "j", 0, 1, 0), 10_100);
    builder.scaleJob(10_050, "j", 2);
    builder.submitJob(30_000, "j", "'count':2," + fields + 3);
    stopTask(builder.startTask(10_010, "j", 1, 2, 1), 30_100);
    stopTask(builder.startTask(10_200, "j", 0, 2, 0), 30_100);
    builder.startTask(30_200, "j", 0, 3, 0);
    builder.startTask(30_200, "j", 1, 3, 1);

    assertViolations(BUDGET_EXCEEDED, 1);
  }

  @Test
  void jobWithoutSurgeHasNoExtraSlot() {
    updateWithExtraTask("'max_surge':0");

    assertViolations(UNEXPECTED_TASK, 1);
  }

  @Test
  void extraSlotEndsAfterTheRollout() {
    TaskRecord extra = updateWithExtraTask("'max_surge':1");
    assertViolations(NEEDLESS_EXTRA_SLOT, 0);

    extra.stopUs = History.NEVER;
    assertViolations(NEEDLESS_EXTRA_SLOT, 1);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "1, 1"})
  void rolloutHasAtMostMaxSurgeExtraSlots(int maxSurge, int violationCount) {
    updateWithExtraTask("'max_surge':" + maxSurge);
    stopTask(builder.startTask(10_020, "j", 2, 2, 1), 20_000);

    assertViolations(NEEDLESS_EXTRA_SLOT, violationCount);
  }

  /** N990: the servers learn that the outdated task has stopped only after its worker is back. */
  @ParameterizedTest
  @CsvSource({"54000, 0", "56000, 1"})
  void extraSlotMayReplaceATaskWhoseStopWasNotReportedYet(long startMs, int violationCount) {
    builder.addFault(FaultKind.ISOLATE, "workers:a", 10_000, 50_000);
    builder.submitJob(0, "j", "'max_surge':1");
    stopTask(builder.startTask(5, "j", 0, 1, 0), 28_000, StopReason.LEASE_EXPIRED);
    builder.submitJob(49_000, "j", "'max_surge':1,'revision':2");
    stopTask(builder.startTask(startMs, "j", 1, 2, 1), 57_000);
    builder.startTask(56_500, "j", 0, 2, 1);

    assertViolations(NEEDLESS_EXTRA_SLOT, violationCount);
  }

  @Test
  void extraSlotMayNotHaveTwoTasksAtOnce() {
    updateWithExtraTask("'max_surge':2");
    stopTask(builder.startTask(10_020, "j", 1, 2, 0), 20_000);

    assertViolations(SLOT_OVERLAP, 1);
  }

  @Test
  void scaleUpAdoptsAnExtraSlot() {
    updateWithExtraTask("'max_surge':1").stopUs = History.NEVER;
    builder.scaleJob(10_050, "j", 2);

    assertViolations(NEEDLESS_EXTRA_SLOT, 0);
  }

  /** The start of slot 2, whose task has a higher id, bounds when slot 1's task was replaced. */
  @ParameterizedTest
  @CsvSource({"12000, 0", "12003, 1"})
  void lateStopOfAnExtraTaskNeedsProofOfAnOrderNearTheScaleUp(long startMs, int violationCount) {
    stopTask(updateWithExtraTask("'max_surge':1"), 14_000);
    builder.scaleJob(11_000, "j", 3);
    builder.startTask(14_010, "j", 1, 2, 1);
    builder.startTask(startMs, "j", 2, 2, 0);

    assertViolations(HEALTHY_TASK_STOPPED, violationCount);
  }

  /** The task of slot 1 is outdated in revision 3, and the rollout replaces it 10 s later. */
  @ParameterizedTest
  @CsvSource({"2, 1, 0", "1, 1, 1", "2, 2, 1"})
  void adoptedSlotWithAnOutdatedTaskDoesNotCountTowardMaxSurge(
      int newCount, int newExtraCount, int violationCount) {
    String fields = "'max_parallel':1,'max_surge':1,'revision':";
    builder.submitJob(0, "j", fields + 1);
    stopTask(builder.startTask(5, "j", 0, 1, 0), 19_000);
    builder.submitJob(10_000, "j", fields + 2);
    stopTask(builder.startTask(10_010, "j", 1, 2, 1), 20_100);
    builder.submitJob(10_050, "j", "'count':" + newCount + "," + fields + 3);
    for (int index = 0; index < newExtraCount; index++) {
      stopTask(builder.startTask(10_100 + index, "j", 2 + index, 3, 1), 21_000);
    }
    for (int slot = 0; slot < newCount; slot++) {
      builder.startTask(19_100 + slot * 1_100L, "j", slot, 3, 0);
    }

    assertViolations(NEEDLESS_EXTRA_SLOT, violationCount);
  }

  @ParameterizedTest
  @CsvSource({"workers:a, 21000, 0", "workers:a, 15000, 1", "server:1, 21000, 1"})
  void extraSlotStartsOnlyForASlotOnASilentWorker(String target, long startMs, int violationCount) {
    builder.submitJob(0, "j", LONG_LEASE);
    builder.startTask(5, "j", 0, 1, 0);
    builder.addFault(FaultKind.ISOLATE, target, 1_000, 41_000);
    stopTask(builder.startTask(startMs, "j", 1, 1, 1), 42_000);

    assertViolations(NEEDLESS_EXTRA_SLOT, violationCount);
  }

  /** N1081: until the report of its stop is applied, the outdated task needs a replacement. */
  @ParameterizedTest
  @CsvSource({"15000, 0", "14999, 1"})
  void outdatedTaskExplainsAnExtraSlotUntilItsEndIsConfirmed(long confirmedMs, int violationCount) {
    String fields = "'max_parallel':1,'max_surge':1,'revision':";
    builder.submitJob(0, "j", fields + 1);
    builder.submitJob(10_000, "j", fields + 2);
    TaskRecord outdated = builder.startTask(5, "j", 0, 1, 0);
    stopTask(outdated, 10_100, StopReason.FAILED);
    outdated.endConfirmedUs = confirmedMs * 1_000;
    stopTask(builder.startTask(20_000, "j", 1, 2, 1), 21_000);
    builder.startTask(20_100, "j", 0, 2, 0);

    assertViolations(NEEDLESS_EXTRA_SLOT, violationCount);
  }

  /** N571. */
  @ParameterizedTest
  @CsvSource({
    "900, 141000, 0",
    "900, 140999, 1",
    "130000, 150000, 0",
    "130000, 149999, 1",
    "134000, 151999, 1"
  })
  void silenceCountsFromTheLastRenewalOrTheEndOfALaterOutage(
      long leaseStartMs, long startMs, int violationCount) {
    addExtraSlotAfterAnOutage(135_000, startMs);
    builder.recordLeaseStart(0, leaseStartMs);

    assertViolations(NEEDLESS_EXTRA_SLOT, violationCount);
  }

  @ParameterizedTest
  @CsvSource({"135000, 137999", "144001, 145000"})
  void earlyExtraSlotAfterAnOutageIsNeedless(long faultStartMs, long startMs) {
    addExtraSlotAfterAnOutage(faultStartMs, startMs);

    assertViolations(NEEDLESS_EXTRA_SLOT, 1);
  }

  /** The servers restart at 121 s, and serve from 140 s. */
  private void addExtraSlotAfterAnOutage(long faultStartMs, long startMs) {
    builder.submitJob(0, "j", LONG_LEASE);
    builder.startTask(5, "j", 0, 1, 0);
    for (int serverId = 1; serverId <= 5; serverId++) {
      builder.addFault(FaultKind.KILL, "server:" + serverId, 1_000, 121_000).recoveredUs =
          140_000_000;
    }
    builder.addFault(FaultKind.ISOLATE, "workers:a", faultStartMs, 180_000);
    stopTask(builder.startTask(startMs, "j", 1, 1, 1), 181_000);
  }

  @ParameterizedTest
  @CsvSource({"20000, 0", "3600000, 1"})
  void outageExplainsAStopOnlyIfItOutlastsTheLease(int leaseMs, int violationCount) {
    builder.submitJob(0, "j", "'lease_ms':" + leaseMs);
    IntStream.rangeClosed(1, 5)
        .forEach(id -> builder.addFault(FaultKind.KILL, "server:" + id, 1_000, 121_000));
    stopTask(builder.startTask(5, "j", 0, 1, 0), 100_000, StopReason.LEASE_EXPIRED);
    builder.startTask(125_000, "j", 0, 1, 0);

    assertViolations(HEALTHY_TASK_STOPPED, violationCount);
  }

  @ParameterizedTest
  @CsvSource({"3600000, 0", "20000, 1"})
  void slotOfAKilledWorkerStaysEmptyOnlyDuringItsLease(int leaseMs, int violationCount) {
    builder.submitJob(0, "j", "'lease_ms':" + leaseMs);
    builder.addFault(FaultKind.KILL, "workers:a", 1_000, 2_000);
    stopTask(builder.startTask(5, "j", 0, 1, 0), 1_000, StopReason.WORKER_STOPPED);
    builder.build().endUs = 60_000_000;

    assertViolations(TASK_MISSING, violationCount);
  }

  @ParameterizedTest
  @CsvSource({"50, 5, 1", "50, 4, 0", "51, 5, 0", "49, 5, 1"})
  void freedCapacityDoesNotKeepGoingToLaterJobs(
      int laterPriority, int laterCount, int violationCount) {
    String fields =
        "'type':'batch','cpu':1000,'constraints':[{'attribute':'meta.rack','operator':'=','value':'a'}]";
    builder.submitJob(0, "first", fields);
    TaskRecord running = builder.startTask(5, "first", 0, 1, 0);
    builder.submitJob(100, "waiting", fields);
    for (int index = 1; index <= laterCount; index++) {
      builder.submitJob(200, "later" + index, fields + ",'priority':" + laterPriority);
      stopTask(running, index * 10_000L, StopReason.COMPLETED);
      running = builder.startTask(index * 10_000L + 5, "later" + index, 0, 1, 0);
    }

    assertViolations(TASK_STARVED, violationCount);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void systemTaskGoesFirstOnANewWorker(boolean systemTaskStarts, int violationCount) {
    builder.submitJob(0, "service", "'cpu':1000,'datacenters':['dc2']");
    builder.submitJob(10, "agent", "'type':'system','datacenters':['dc2']");
    builder.addWorker(30_000, "c", "dc2");
    builder.startTask(
        30_010,
        systemTaskStarts ? "agent" : "service",
        systemTaskStarts ? HistoryBuilder.SYSTEM_SLOT : 0,
        1,
        2);

    assertViolations(TASK_STARVED, violationCount);
  }

  /** Updates a service of one task, whose extra slot has the returned task meanwhile. */
  private TaskRecord updateWithExtraTask(String fields) {
    builder.submitJob(0, "j", fields);
    stopTask(builder.startTask(5, "j", 0, 1, 0), 10_100);
    builder.submitJob(10_000, "j", fields + ",'revision':2");
    TaskRecord extra = builder.startTask(10_010, "j", 1, 2, 1);
    stopTask(extra, 20_000);
    builder.startTask(10_200, "j", 0, 2, 0);
    return extra;
  }

  private void assertViolations(Violation.Kind kind, int expectedCount) {
    History history = builder.build();
    assertThat(HistoryChecker.checkHistory(history, MatchedJob.matchAll(history)).counts())
        .containsExactlyElementsOf(Collections.nCopies(expectedCount, kind));
  }

  /** L27: the worker of slot 0 is silent from 1 s to 41 s. */
  @ParameterizedTest
  @CsvSource({"39000, 1", "42000, 0"})
  void extraTaskStopsOnlyOnceItsSlotIsAvailableAgain(long stopMs, int violationCount) {
    builder.submitJob(0, "j", LONG_LEASE);
    builder.startTask(5, "j", 0, 1, 0);
    builder.addFault(FaultKind.ISOLATE, "workers:a", 1_000, 41_000);
    stopTask(builder.startTask(21_000, "j", 1, 1, 1), stopMs);

    assertViolations(HEALTHY_TASK_STOPPED, violationCount);
  }
}
