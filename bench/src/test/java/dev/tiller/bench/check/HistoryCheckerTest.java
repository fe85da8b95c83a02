package dev.tiller.bench.check;

import static dev.tiller.bench.check.Violation.Kind.ACK_WITHOUT_QUORUM;
import static dev.tiller.bench.check.Violation.Kind.CAPACITY_EXCEEDED;
import static dev.tiller.bench.check.Violation.Kind.COMPLETED_SLOT_RESTARTED;
import static dev.tiller.bench.check.Violation.Kind.CONSTRAINT_VIOLATED;
import static dev.tiller.bench.check.Violation.Kind.DIGESTS_DIFFER;
import static dev.tiller.bench.check.Violation.Kind.HEALTHY_TASK_STOPPED;
import static dev.tiller.bench.check.Violation.Kind.NOT_RECOVERED;
import static dev.tiller.bench.check.Violation.Kind.PARTIAL_GANG;
import static dev.tiller.bench.check.Violation.Kind.READ_NOT_LINEARIZABLE;
import static dev.tiller.bench.check.Violation.Kind.SLOT_OVERLAP;
import static dev.tiller.bench.check.Violation.Kind.TASK_MISSING;
import static dev.tiller.bench.check.Violation.Kind.TASK_NOT_STOPPED;
import static dev.tiller.bench.check.Violation.Kind.UNACKNOWLEDGED_REQUEST;
import static dev.tiller.bench.check.Violation.Kind.UNEXPECTED_TASK;
import static dev.tiller.bench.check.Violation.Kind.WRITE_NOT_LINEARIZABLE;
import static dev.tiller.bench.check.Violation.Kind.WRONG_FINAL_JOB;
import static dev.tiller.bench.history.HistoryBuilder.stopTask;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.HistoryBuilder;
import dev.tiller.bench.history.ObservedJob;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.core.model.StopReason;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that each check fails on a wrong history, and passes on the nearest correct one. */
class HistoryCheckerTest {
  private final HistoryBuilder builder = new HistoryBuilder();

  @Test
  void slotMayNotHaveTwoTasksAtOnce() {
    builder.submitJob(0, "j", "");
    builder.submitJob(100, "j", "'revision':2");
    TaskRecord first = builder.startTask(5, "j", 0, 1, 0);
    builder.startTask(110, "j", 0, 2, 1);

    stopTask(first, 110);
    assertThat(findViolations()).isEmpty();
    stopTask(first, 111);
    assertThat(findViolations()).containsExactly(SLOT_OVERLAP);
  }

  @ParameterizedTest
  @CsvSource({"5005, false", "5006, true"})
  void tasksOfAGangStartTogether(long secondStartMs, boolean isPartial) {
    builder.submitJob(0, "j", "'count':2,'gang':true");
    builder.startTask(5, "j", 0, 1, 0);
    builder.startTask(secondStartMs, "j", 1, 1, 1);
    builder.build().endUs = 60_000_000;

    assertThat(findViolations().contains(PARTIAL_GANG)).isEqualTo(isPartial);
  }

  @ParameterizedTest
  @CsvSource({"5100, 5200, false", "5101, 5200, true", "300, 200, true"})
  void tasksOfAGangStopTogetherBeforeTheNextAttempt(
      long peerStopMs, long restartMs, boolean isPartial) {
    builder.submitJob(0, "j", "'count':2,'gang':true");
    stopTask(builder.startTask(5, "j", 0, 1, 0), 100, StopReason.FAILED);
    stopTask(builder.startTask(5, "j", 1, 1, 1), peerStopMs);
    builder.startTask(restartMs, "j", 0, 1, 0);
    builder.startTask(Math.max(peerStopMs, restartMs), "j", 1, 1, 1);
    builder.build().endUs = 60_000_000;

    assertThat(findViolations().contains(PARTIAL_GANG)).isEqualTo(isPartial);
  }

  @Test
  void gangMayWaitOnlyWhileSomeOfItsTasksFitNowhere() {
    int workerCount = builder.build().workers.size();
    String fields = "'gang':true,'constraints':[{'operator':'distinct_hosts'}],'count':";
    builder.submitJob(0, "large", fields + (workerCount + 1));
    assertThat(findViolations()).isEmpty();

    builder.submitJob(0, "fitting", fields + workerCount);
    assertThat(findViolations()).containsOnly(TASK_MISSING);
  }

  @ParameterizedTest
  @CsvSource({
    "parallelism, 1, PARALLELISM_EXCEEDED",
    "gpus, 1, DEVICE_SHARED",
    "seats, 11, SEATS_EXCEEDED"
  })
  void limitedTasksMayFollowButNotOverlapEachOther(String field, int value, Violation.Kind kind) {
    builder.submitJob(0, "j", "'type':'batch','count':2,'%s':%d".formatted(field, value));
    TaskRecord first = builder.startTask(5, "j", 0, 1, 0);
    TaskRecord second = builder.startTask(100, "j", 1, 1, 0);
    first.devicePaths = field.equals("gpus") ? List.of("/dev/gpu0") : List.of();
    second.devicePaths = first.devicePaths;

    stopTask(first, 100, StopReason.COMPLETED);
    assertThat(findViolations()).isEmpty();
    stopTask(first, 101, StopReason.COMPLETED);
    assertThat(findViolations()).containsExactly(kind);
  }

  @Test
  void slotOfPurgedJobMayNotOverlapItsSuccessor() {
    builder.submitJob(0, "j", "");
    builder.stopJob(50, "j", true);
    builder.submitJob(100, "j", "");
    stopTask(builder.startTask(5, "j", 0, 1, 0), 120);
    builder.startTask(110, "j", 0, 1, 1);

    assertThat(findViolations()).containsExactly(SLOT_OVERLAP);
  }

  @Test
  void clockErrorExcusesOnlyOverlapBetweenWorkersWithinTheBound() {
    builder.submitJob(0, "j", "");
    builder.submitJob(100, "j", "'revision':2");
    TaskRecord first = builder.startTask(5, "j", 0, 1, 0);
    builder.startTask(110, "j", 0, 2, 1);
    builder.build().clockErrorUs = 1_000;

    stopTask(first, 112);
    assertThat(findViolations()).isEmpty();
    stopTask(first, 113);
    assertThat(findViolations()).containsExactly(SLOT_OVERLAP);
  }

  @ParameterizedTest
  @CsvSource({"7, TASK_STARTED_TWICE", "6, FENCING_TOKEN_DECREASED"})
  void taskIdsOfASlotMustIncrease(long secondTaskId, Violation.Kind expected) {
    builder.submitJob(0, "j", "");
    builder.submitJob(100, "j", "'revision':2");
    stopTask(builder.startTask(7, 5, "j", 0, 1, 0), 105);
    builder.startTask(secondTaskId, 110, "j", 0, 2, 0);

    assertThat(findViolations()).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "FAILED, 5100, 0, false",
    "COMPLETED, 5100, 0, false",
    "FAILED, 5099, 0, true",
    "FAILED, 5100, 1, true",
    "LEASE_EXPIRED, 5100, 0, true"
  })
  void taskIdRepeatsOnlyOnItsWorkerFiveSecondsAfterItsOwnExit(
      StopReason reason, int restartMs, int workerIndex, boolean isViolation) {
    builder.submitJob(0, "j", "");
    stopTask(builder.startTask(7, 5, "j", 0, 1, 0), 100, reason);
    builder.startTask(7, restartMs, "j", 0, 1, workerIndex);

    assertThat(findViolations().contains(Violation.Kind.TASK_STARTED_TWICE)).isEqualTo(isViolation);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cpu", "memory_mb"})
  void workerCapacityMayBeFilledButNotExceeded(String resource) {
    builder.submitJob(0, "j", "'count':2,'%s':500".formatted(resource));
    builder.startTask(5, "j", 0, 1, 0);
    builder.startTask(5, "j", 1, 1, 0);
    assertThat(findViolations()).isEmpty();

    builder.submitJob(10, "k", "");
    builder.startTask(15, "k", 0, 1, 0);
    assertThat(findViolations()).containsExactly(CAPACITY_EXCEEDED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'operator':'=','value':'a'",
        "'operator':'!=','value':'b'",
        "'operator':'in','value':'c, a'",
        "'operator':'regexp','value':'^[ac]'"
      })
  void taskMustSatisfyItsConstraint(String comparison) {
    builder.submitJob(
        0, "j", "'constraints':[{'attribute':'${meta.rack}',%s}]".formatted(comparison));
    builder.startTask(5, "j", 0, 1, 0);
    assertThat(findViolations()).isEmpty();

    builder.scaleJob(10, "j", 2);
    builder.startTask(15, "j", 1, 1, 1);
    assertThat(findViolations()).containsExactly(CONSTRAINT_VIOLATED);
  }

  @Test
  void taskMustBeInOneOfItsDatacenters() {
    builder.submitJob(0, "j", "'datacenters':['dc2']");
    builder.startTask(5, "j", 0, 1, 0);

    assertThat(findViolations()).containsExactly(CONSTRAINT_VIOLATED);
  }

  @Test
  void distinctHostsForbidsTwoTasksOnOneWorker() {
    builder.submitJob(0, "j", "'count':3,'constraints':[{'operator':'distinct_hosts'}]");
    builder.startTask(5, "j", 0, 1, 0);
    builder.startTask(5, "j", 1, 1, 1);
    assertThat(findViolations()).isEmpty();

    builder.startTask(6, "j", 2, 1, 1);
    assertThat(findViolations()).containsExactly(CONSTRAINT_VIOLATED);
  }

  @Test
  void taskMayBeMissingOnlyIfItFitsNowhere() {
    builder.submitJob(0, "large", "'cpu':1001");
    assertThat(findViolations()).isEmpty();

    builder.submitJob(0, "small", "'cpu':1000");
    assertThat(findViolations()).containsExactly(TASK_MISSING);
  }

  @Test
  void blockedJobsHideNoMissingTaskThatFitsOnlyOneWorker() {
    builder.submitJob(0, "cpu", "'cpu':900");
    builder.submitJob(0, "memory", "'memory_mb':900");
    builder.startTask(5, "cpu", 0, 1, 0);
    builder.startTask(5, "memory", 0, 1, 1);
    for (int index = 0; index < 20; index++) {
      builder.submitJob(10, "blocked" + index, "'cpu':200,'memory_mb':" + (200 + index));
    }
    builder.submitJob(10, "fits-a", "'memory_mb':900");
    builder.submitJob(10, "fits-b", "'cpu':900");

    assertThat(findViolations()).containsExactly(TASK_MISSING, TASK_MISSING);
  }

  @Test
  void taskOfStoppedJobMustStop() {
    builder.submitJob(0, "j", "");
    builder.stopJob(100, "j", false);
    TaskRecord task = builder.startTask(5, "j", 0, 1, 0);
    assertThat(findViolations()).containsExactly(TASK_NOT_STOPPED);

    stopTask(task, 105);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void taskNeedsAChangeThatAskedForIt() {
    builder.submitJob(0, "j", "");
    builder.startTask(5, "j", 0, 1, 0);
    builder.startTask(5, "j", 1, 1, 0);

    assertThat(findViolations()).containsExactly(UNEXPECTED_TASK);
  }

  @Test
  void lateTaskMayStopOnlyIfItWasPlacedBeforeTheScaleDown() {
    builder.submitJob(0, "j", "");
    builder.scaleJob(3, "j", 0);
    builder.scaleJob(6, "j", 1);
    TaskRecord late = builder.startTask(7, "j", 0, 1, 0);
    stopTask(late, 8);
    builder.startTask(9, "j", 0, 1, 0);

    late.jobVersion = 1;
    assertThat(findViolations()).isEmpty();
    late.jobVersion = 3;
    assertThat(findViolations()).containsExactly(HEALTHY_TASK_STOPPED);
  }

  @Test
  void lateTaskOfAPurgedJobMayStop() {
    builder.submitJob(0, "j", "");
    builder.stopJob(3, "j", true);
    builder.submitJob(6, "j", "").version = 1;
    stopTask(builder.startTask(7, "j", 0, 1, 0), 8);
    builder.startTask(9, "j", 0, 1, 0);

    assertThat(findViolations()).isEmpty();
  }

  @Test
  void completedBatchSlotMayNotRunAgain() {
    builder.submitJob(0, "j", "'type':'batch','run_for_ms':10");
    TaskRecord first = builder.startTask(5, "j", 0, 1, 0);
    stopTask(builder.startTask(50, "j", 0, 1, 0), 60, StopReason.COMPLETED);

    stopTask(first, 15, StopReason.FAILED);
    assertThat(findViolations()).isEmpty();
    stopTask(first, 15, StopReason.COMPLETED);
    assertThat(findViolations()).containsExactly(COMPLETED_SLOT_RESTARTED);
  }

  @Test
  void leaseMayExpireOnlyOnAWorkerThatWasCutOffForLong() {
    replaceTaskAt(30_000, StopReason.LEASE_EXPIRED);
    builder.addFault(FaultKind.ISOLATE, "workers:b", 10_000, 40_000);
    builder.addFault(FaultKind.ISOLATE, "workers:a", 25_000, 30_000);
    assertThat(findViolations()).containsExactly(HEALTHY_TASK_STOPPED);

    builder.addFault(FaultKind.ISOLATE, "workers:a", 10_000, 40_000);
    assertThat(findViolations()).isEmpty();
  }

  /** U108: late renewals before the fault explain no earlier stop. */
  @ParameterizedTest
  @CsvSource({"16000, 0", "18000, 1"})
  void leaseCountsFromTheStartOfAFault(long faultStartMs, int violationCount) {
    replaceTaskAt(30_000, StopReason.LEASE_EXPIRED);
    builder.addFault(FaultKind.ISOLATE, "workers:a", faultStartMs, 38_000);
    builder.recordLeaseStart(0, 16_000);

    assertThat(findViolations()).filteredOn(HEALTHY_TASK_STOPPED::equals).hasSize(violationCount);
  }

  @Test
  void leaseMayExpireOnlyInALongOutageOfAMajority() {
    replaceTaskAt(30_000, StopReason.LEASE_EXPIRED);
    builder.addFault(FaultKind.KILL, "server:1", 10_000, 50_000);
    builder.addFault(FaultKind.KILL, "server:2", 10_000, 50_000);
    builder.addFault(FaultKind.KILL, "server:3", 25_000, 30_000);
    assertThat(findViolations()).containsExactly(HEALTHY_TASK_STOPPED);

    builder.addFault(FaultKind.PAUSE, "server:4", 10_000, 50_000);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void drainExplainsAStopOnlyDuringTheDrain() {
    replaceTaskAt(30_000, StopReason.JOB_STOPPED);
    builder.addFault(FaultKind.DRAIN, "workers:a", 1_000, 2_000);
    assertThat(findViolations()).containsExactly(HEALTHY_TASK_STOPPED);

    builder.addFault(FaultKind.DRAIN, "workers:a", 29_000, 31_000);
    assertThat(findViolations()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"60, 600, 1", "50, 600, 0", "60, 500, 0"})
  void preemptionNeedsAHigherPriorityTaskThatFittedNowhere(
      int priority, int cpu, int expectedCount) {
    builder.submitJob(0, "victim", "'cpu':450");
    builder.submitJob(0, "neighbor", "'cpu':500");
    builder.submitJob(5_100, "other", "'priority':%d,'cpu':%d".formatted(priority, cpu));
    stopTask(builder.startTask(5, "victim", 0, 1, 0), 5_105);
    builder.startTask(5, "neighbor", 0, 1, 1);
    builder.startTask(5_110, "other", 0, 1, 0);
    builder.startTask(9_000, "victim", 0, 1, 1);

    HistoryChecker.Result result = checkHistory(builder.build());
    assertThat(result.preemptedCount()).isEqualTo(expectedCount);
    assertThat(result.counts().count(HEALTHY_TASK_STOPPED)).isEqualTo(1 - expectedCount);
  }

  /** L27. */
  @ParameterizedTest
  @CsvSource({"550, 1", "551, 0"})
  void preemptionOfMoreTasksThanNeededIsAViolation(int cpu, int violationCount) {
    builder.submitJob(0, "victim", "'cpu':450,'count':2");
    builder.submitJob(0, "neighbor", "'priority':90,'cpu':900");
    builder.submitJob(5_100, "other", "'priority':60,'cpu':" + cpu);
    stopTask(builder.startTask(5, "victim", 0, 1, 0), 5_105);
    stopTask(builder.startTask(5, "victim", 1, 1, 0), 5_105);
    builder.startTask(5, "neighbor", 0, 1, 1);
    builder.startTask(5_110, "other", 0, 1, 0);
    if (violationCount > 0) {
      builder.startTask(5_120, "victim", 0, 1, 0);
    }

    assertThat(checkHistory(builder.build()).counts().count(HEALTHY_TASK_STOPPED))
        .isEqualTo(violationCount);
  }

  /** L27. */
  @ParameterizedTest
  @CsvSource({"39, 450, 1", "40, 450, 0", "39, 400, 0"})
  void preemptionBesideAnEqualTaskOfLowerPriorityIsAViolation(
      int survivorPriority, int survivorCpu, int violationCount) {
    builder.submitJob(0, "victim", "'priority':40,'cpu':450");
    builder.submitJob(
        0, "survivor", "'priority':%d,'cpu':%d".formatted(survivorPriority, survivorCpu));
    builder.submitJob(0, "neighbor", "'priority':90,'cpu':900");
    builder.submitJob(8_100, "other", "'priority':60,'cpu':550");
    stopTask(builder.startTask(5, "victim", 0, 1, 0), 8_105);
    builder.startTask(5, "survivor", 0, 1, 0);
    builder.startTask(5, "neighbor", 0, 1, 1);
    builder.startTask(8_110, "other", 0, 1, 0);

    assertThat(checkHistory(builder.build()).counts().count(HEALTHY_TASK_STOPPED))
        .isEqualTo(violationCount);
  }

  /** L27: the empty worker b is cut off at 1 s, and is down a lease later. */
  @ParameterizedTest
  @CsvSource({"10000, 1", "30000, 0"})
  void preemptionByATaskThatFitsOnADisconnectedWorkerIsAViolation(long atMs, int violationCount) {
    builder.submitJob(0, "victim", "'cpu':450");
    builder.addFault(FaultKind.ISOLATE, "workers:b", 1_000, 40_000);
    builder.submitJob(atMs, "other", "'priority':60,'cpu':600");
    stopTask(builder.startTask(5, "victim", 0, 1, 0), atMs + 5);
    builder.startTask(atMs + 10, "other", 0, 1, 0);
    builder.startTask(41_000, "victim", 0, 1, 1);

    assertThat(checkHistory(builder.build()).counts().count(HEALTHY_TASK_STOPPED))
        .isEqualTo(violationCount);
  }

  /** Worker c stays empty, so the preemption at 5,105 ms is needless if c had joined before. */
  @ParameterizedTest
  @CsvSource({"9000, 60, 0", "5200, 60, 0", "4000, 60, 1", "0, 60, 1", "9000, 50, 1"})
  void workerHasNoFreeCapacityBeforeItJoins(long joinMs, int priority, int expectedViolationCount) {
    builder.addWorker(joinMs, "c", "dc1");
    builder.submitJob(0, "victim", "'cpu':450");
    builder.submitJob(0, "neighbor", "'cpu':500");
    builder.submitJob(5_100, "other", "'priority':%d,'cpu':600".formatted(priority));
    stopTask(builder.startTask(5, "victim", 0, 1, 0), 5_105);
    builder.startTask(5, "neighbor", 0, 1, 1);
    builder.startTask(5_110, "other", 0, 1, 0);
    builder.startTask(9_000, "victim", 0, 1, 1);

    assertThat(checkHistory(builder.build()).counts().count(HEALTHY_TASK_STOPPED))
        .isEqualTo(expectedViolationCount);
  }

  /** The preemptor has taskId=20, so "late" reserved its worker first only with a lower id. */
  @ParameterizedTest
  @CsvSource({"19, 0", "21, 1"})
  void taskThatStartsLateReservesCapacityFromItsPlacement(long taskId, int expectedViolationCount) {
    builder.submitJob(0, "victim", "'cpu':600");
    builder.submitJob(3_000, "late", "'priority':90,'cpu':600");
    builder.submitJob(5_100, "other", "'priority':90,'cpu':600");
    stopTask(builder.startTask(5, "victim", 0, 1, 0), 5_105);
    builder.startTask(taskId, 11_000, "late", 0, 1, 1);
    builder.startTask(20, 5_110, "other", 0, 1, 0);

    assertThat(checkHistory(builder.build()).counts().count(HEALTHY_TASK_STOPPED))
        .isEqualTo(expectedViolationCount);
  }

  @Test
  void lateSuccessorSharesTheReservationOfItsPredecessor() {
    builder.submitJob(0, "victim", "'cpu':600");
    builder.submitJob(0, "updated", "'priority':90,'cpu':400");
    builder.submitJob(3_000, "updated", "'priority':90,'cpu':400,'revision':2");
    builder.submitJob(5_100, "other", "'priority':90,'cpu':600");
    stopTask(builder.startTask(5, "victim", 0, 1, 0), 5_105);
    stopTask(builder.startTask(5, "updated", 0, 1, 1), 11_000);
    builder.startTask(11_000, "updated", 0, 2, 1);
    builder.startTask(5_110, "other", 0, 1, 0);

    assertThat(checkHistory(builder.build()).counts().count(HEALTHY_TASK_STOPPED)).isEqualTo(1);
  }

  /** The stop at 45 s is a preemption only if the isolated worker's tasks had not been released. */
  @ParameterizedTest
  @CsvSource({"60000, 0", "30000, 1"})
  void lostTasksReserveCapacityUntilOneOfTheirSlotsRestarts(
      int restartMs, int expectedViolationCount) {
    builder.submitJob(0, "victim", "'cpu':600");
    builder.submitJob(0, "lost", "'cpu':100");
    builder.submitJob(0, "purged", "'cpu':800");
    builder.addFault(FaultKind.ISOLATE, "workers:b", 1_000, 20_000);
    builder.stopJob(21_000, "purged", true);
    builder.submitJob(45_100, "other", "'priority':90,'cpu':600");
    stopTask(builder.startTask(5, "victim", 0, 1, 0), 45_105);
    stopTask(builder.startTask(5, "lost", 0, 1, 1), 19_000, StopReason.LEASE_EXPIRED);
    stopTask(builder.startTask(5, "purged", 0, 1, 1), 19_000, StopReason.LEASE_EXPIRED);
    builder.startTask(restartMs, restartMs, "lost", 0, 1, 1);
    builder.startTask(45_110, 45_110, "other", 0, 1, 0);

    assertThat(checkHistory(builder.build()).counts().count(HEALTHY_TASK_STOPPED))
        .isEqualTo(expectedViolationCount);
  }

  @ParameterizedTest
  @CsvSource({"60000, 0", "44000, 1"})
  void killedWorkerMayHoldUnstartedTasksUntilALostSlotRestarts(
      int restartMs, int expectedViolationCount) {
    builder.submitJob(0, "victim", "'cpu':600");
    builder.submitJob(0, "lost", "'cpu':100");
    builder.addFault(FaultKind.KILL, "workers:b", 1_000, 2_000);
    builder.submitJob(46_100, "other", "'priority':90,'cpu':600");
    stopTask(builder.startTask(5, "victim", 0, 1, 0), 46_105);
    stopTask(builder.startTask(5, "lost", 0, 1, 1), 1_000, StopReason.WORKER_STOPPED);
    builder.startTask(restartMs, restartMs, "lost", 0, 1, 1);
    builder.startTask(46_110, 46_110, "other", 0, 1, 0);

    assertThat(checkHistory(builder.build()).counts().count(HEALTHY_TASK_STOPPED))
        .isEqualTo(expectedViolationCount);
  }

  @Test
  void drainOrderMayArriveLateOnlyIfTheWorkerWasUnreachable() {
    replaceTaskAt(30_000, StopReason.JOB_STOPPED);
    builder.addFault(FaultKind.DRAIN, "workers:a", 17_000, 21_000);
    builder.addFault(FaultKind.PAUSE, "workers:a", 27_000, 30_000);
    assertThat(findViolations()).containsExactly(HEALTHY_TASK_STOPPED);

    builder.addFault(FaultKind.PAUSE, "workers:a", 19_000, 27_000);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void drainExplainsNoExpiredLease() {
    replaceTaskAt(30_000, StopReason.LEASE_EXPIRED);
    builder.addFault(FaultKind.DRAIN, "workers:a", 29_000, 31_000);

    assertThat(findViolations()).containsExactly(HEALTHY_TASK_STOPPED);
  }

  @Test
  void jobThatFitsOnNoEmptyWorkerExplainsNoStop() {
    builder.submitJob(0, "oversized", "'priority':90,'cpu':5000");
    builder.submitJob(0, "victim", "");
    stopTask(builder.startTask(5, "victim", 0, 1, 0), 5_105);
    builder.startTask(9_000, "victim", 0, 1, 1);

    assertThat(findViolations()).containsExactly(HEALTHY_TASK_STOPPED);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void blockedTaskExplainsStopsOnOneWorkerOnly(int blockedCount, int expectedViolationCount) {
    builder.submitJob(0, "victim", "'cpu':600,'count':2");
    builder.submitJob(5_100, "other", "'priority':60,'cpu':600,'count':" + blockedCount);
    for (int index = 0; index < 2; index++) {
      stopTask(builder.startTask(5, "victim", index, 1, index), 5_105);
      if (index < blockedCount) {
        builder.startTask(5_110, "other", index, 1, index);
      }
    }

    assertThat(checkHistory(builder.build()).counts().count(HEALTHY_TASK_STOPPED))
        .isEqualTo(expectedViolationCount);
  }

  /** The controller counts a task that it has ordered to stop as free capacity. */
  @ParameterizedTest
  @CsvSource({"5106, 0", "7000, 1"})
  void preemptorMayUseTheCapacityOfATaskThatStopsWithTheVictim(
      int stopMs, int expectedViolationCount) {
    builder.submitJob(0, "victim", "'cpu':400");
    builder.submitJob(0, "leaving", "'priority':90,'cpu':500");
    builder.submitJob(0, "neighbor", "'priority':90,'cpu':500");
    builder.stopJob(stopMs - 6, "leaving", true);
    builder.submitJob(5_100, "other", "'priority':60,'cpu':700");
    stopTask(builder.startTask(5, "victim", 0, 1, 0), 5_105);
    stopTask(builder.startTask(5, "leaving", 0, 1, 0), stopMs);
    builder.startTask(5, "neighbor", 0, 1, 1);
    builder.startTask(stopMs + 5, "other", 0, 1, 0);

    assertThat(checkHistory(builder.build()).counts().count(HEALTHY_TASK_STOPPED))
        .isEqualTo(expectedViolationCount);
  }

  @Test
  void readMayReturnEitherStateOnlyDuringAChange() {
    submitTwoVersions();
    builder.readJob(101, 103, "j", observeVersion(1));
    builder.readJob(99, 101, "j", observeVersion(2));
    assertThat(findViolations()).isEmpty();

    builder.readJob(103, 104, "j", observeVersion(1));
    builder.readJob(98, 99, "j", observeVersion(2));
    builder.readJob(50, 51, "j", null);
    assertThat(findViolations())
        .containsExactly(READ_NOT_LINEARIZABLE, READ_NOT_LINEARIZABLE, READ_NOT_LINEARIZABLE);
  }

  @Test
  void readMayNotGoBackBehindAnEarlierRead() {
    submitTwoVersions().ackUs = 200_000;
    builder.readJob(110, 120, "j", observeVersion(2));
    builder.readJob(119, 130, "j", observeVersion(1));
    assertThat(findViolations()).isEmpty();

    builder.readJob(121, 130, "j", observeVersion(1));
    assertThat(findViolations()).containsExactly(READ_NOT_LINEARIZABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void changeMustApplyExactlyOnceOnTheAcknowledgedState(int version) {
    submitTwoVersions().version = version;

    assertThat(findViolations()).containsExactly(WRITE_NOT_LINEARIZABLE);
  }

  @Test
  void acknowledgedJobMustBeFoundByTheNextChange() {
    builder.submitJob(0, "j", "'count':0");
    builder.scaleJob(10, "j", 1).status = 404;

    assertThat(findViolations()).containsExactly(WRITE_NOT_LINEARIZABLE);
  }

  @Test
  void jobMustEndAsItsLastChangeSays() {
    submitTwoVersions();
    History history = builder.build();

    history.finalJobs.put("j", observeVersion(1));
    assertThat(checkHistory(history).counts()).containsExactly(WRONG_FINAL_JOB);
    history.finalJobs.remove("j");
    history.finalJobs.put("unknown", observeVersion(1));
    assertThat(checkHistory(history).counts()).containsExactly(WRONG_FINAL_JOB, WRONG_FINAL_JOB);
  }

  @Test
  void writeMayNotBeAcknowledgedWithoutAQuorum() {
    submitTwoVersions();
    builder.addFault(FaultKind.KILL, "server:1", 50, 150);
    builder.addFault(FaultKind.PAUSE, "server:2", 50, 150);
    builder.addFault(FaultKind.ISOLATE, "server:3", 101, 150);
    assertThat(findViolations()).isEmpty();

    builder.addFault(FaultKind.ISOLATE, "server:4", 50, 150);
    assertThat(findViolations()).containsExactly(ACK_WITHOUT_QUORUM);
  }

  @Test
  void everyRequestNeedsAResponse() {
    submitTwoVersions().ackUs = History.NEVER;

    assertThat(findViolations()).containsExactly(UNACKNOWLEDGED_REQUEST);
  }

  @Test
  void fingerprintsMustBeEqualAtOneIndex() {
    History history = builder.build();
    history.fingerprints.put(10L, 1, "aa");
    history.fingerprints.put(10L, 2, "aa");
    history.fingerprints.put(11L, 3, "bb");
    assertThat(findViolations()).isEmpty();

    history.fingerprints.put(10L, 3, "cc");
    assertThat(findViolations()).containsExactly(DIGESTS_DIFFER);
  }

  @Test
  void restartedServerMustServeAgain() {
    builder.addFault(FaultKind.KILL, "server:1", 50, 150).recoveredUs = History.NEVER;

    assertThat(findViolations()).containsExactly(NOT_RECOVERED);
  }

  @ParameterizedTest
  @CsvSource({
    "DIVERGE, 0, 29, false",
    "DIVERGE, 0, 31, true",
    "DIVERGE, 10, 39, false",
    "DIVERGE, 10, 42, true",
    "CORRUPT, 10, 31, true"
  })
  void repairMustEndWithin30SecondsOfTheQuorumThatItNeeds(
      FaultKind kind, int outageSeconds, int repairSeconds, boolean late) {
    builder.addFault(kind, "server:1", 0, 0).recoveredUs = repairSeconds * 1_000_000L;
    for (int serverId = 2; serverId <= 4 && outageSeconds > 0; serverId++) {
      builder.addFault(FaultKind.KILL, "server:" + serverId, 0, outageSeconds * 1_000L);
    }

    assertThat(findViolations().contains(NOT_RECOVERED)).isEqualTo(late);
  }

  @Test
  void readReflectsAChangeThatWasAcknowledgedBeforeItsPredecessor() {
    builder.submitJob(0, "j", "'count':0");
    builder.submitJob(100, "j", "'count':0,'revision':2").ackUs = 900_000;
    builder.submitJob(101, "j", "'count':0,'revision':3");

    builder.readJob(102, 103, "j", observeVersion(1));
    assertThat(findViolations()).isEmpty();
    builder.readJob(200, 201, "j", observeVersion(2));
    assertThat(findViolations()).containsExactly(READ_NOT_LINEARIZABLE);
  }

  private void replaceTaskAt(long atMs, StopReason reason) {
    builder.submitJob(0, "j", "");
    stopTask(builder.startTask(5, "j", 0, 1, 0), atMs, reason);
    builder.startTask(atMs + 2_000, "j", 0, 1, 1);
  }

  private RequestRecord submitTwoVersions() {
    builder.submitJob(0, "j", "'count':0");
    return builder.submitJob(100, "j", "'count':0,'revision':2");
  }

  private static ObservedJob observeVersion(int version) {
    return new ObservedJob(version, version, 0, false);
  }

  private Collection<Violation.Kind> findViolations() {
    return checkHistory(builder.build()).counts();
  }

  private static HistoryChecker.Result checkHistory(History history) {
    return HistoryChecker.checkHistory(history, MatchedJob.matchAll(history));
  }
}
