package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static dev.tiller.core.model.Rollout.Status.AWAITING_PROMOTION;
import static dev.tiller.core.model.Rollout.Status.FAILED;
import static dev.tiller.core.model.Rollout.Status.SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerBatch;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a promotion lets a version go beyond its canaries. */
class CanaryTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;

  @BeforeEach
  void addWorkers() {
    fleet.addWorkers(3, 1000, "dc1");
    job.setDatacenter("dc1");
    spec.getUpdateBuilder().setCanary(1);
  }

  private void runCanary() {
    job.runRelease("v1");
    job.runRelease("v2");
    assertOneCanaryWaits();
  }

  private void assertOneCanaryWaits() {
    job.runSeconds(10);
    assertThat(job.listCommands()).containsExactlyInAnyOrder("v2", "v1", "v1");
    assertThat(job.getStatus()).isEqualTo(AWAITING_PROMOTION);
  }

  private void loseAllTasks() {
    List.of(0, 1, 2).forEach(fleet::disconnectWorker);
    fleet.reportEnds(fixture.findTasks(_ -> true), StopReason.LEASE_EXPIRED);
  }

  /** N1340. The first version runs on every worker, or only on that of the canary. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalOfTheOtherWorkersDoesNotPromoteASystemCanary(boolean widensPlacement) {
    job.makeSystemJob();
    if (widensPlacement) {
      fleet.moveWorker(1, "dc2");
      fleet.moveWorker(2, "dc2");
    }
    job.runRelease("v1");
    spec.getPlacementBuilder().addDatacenters("dc2");
    job.submitRelease("v2");
    int canaryIndex = job.listCommands().indexOf("v2");
    int canaryWorkerId = job.listWorkerIds().get(canaryIndex);
    IntStream.range(0, 3).filter(id -> id != canaryWorkerId).forEach(job::removeWorker);
    assertThat(fixture.getState().getWorkers().size()).isOne();
    fixture.changeLeader();
    job.runSeconds(10);

    assertThat(job.listCommands()).containsExactly("v2");
    assertThat(job.getStatus()).isEqualTo(AWAITING_PROMOTION);
  }

  /** N1480. The first version has had no slot, so a failing slot cannot return to it. */
  @Test
  void failingSystemCanaryWithoutAFallbackLetsNoFurtherOneStart() {
    job.makeSystemJob();
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(2_000);
    job.runRelease("v1");
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(100);
    job.submitRelease("bad");
    assertThat(job.getRollout().getFallbackDisabled()).isTrue();

    job.runSeconds(20);

    assertThat(job.getJob().slots().toList()).hasSize(1);
    job.runSeconds((int) (RolloutFixture.DEADLINE_MILLIS / 1_000));
    assertThat(job.getStatus()).isEqualTo(FAILED);
  }

  /** N1486. Slot 0 may not use the worker with the volume of slot 1, and v1 fits on no worker. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void emptySlotWithAVolumeBecomesTheCanaryBehindOneWithout() {
    fleet.addWorkers(1, 1000, "dc2");
    spec.setCount(2);
    job.requireDistinctHosts();
    job.runRelease("v1");
    fleet.reportHealth(job.getTask(1), false);
    job.addVolume();
    job.setDatacenter("dc2");
    job.runRelease("v2");
    List.of(2, 1, 0).forEach(job::removeWorker);
    fleet.reportEnds(List.of(job.getTask(1)), StopReason.FAILED);

    job.runRelease("v3");

    assertThat(job.listCommands()).containsExactly("v3");
  }

  @Test
  void systemCanaryOutlastsAnOutageOfAllWorkers() {
    job.makeSystemJob();
    runCanary();
    loseAllTasks();
    List.of(0, 1, 2).forEach(fleet::renewWorker);

    assertOneCanaryWaits();
  }

  @Test
  void systemCanaryStaysInItsSlotIfItsWorkerReturnsLast() {
    job.makeSystemJob();
    runCanary();
    loseAllTasks();
    List.of(2, 1, 0).forEach(fleet::renewWorker);

    assertOneCanaryWaits();
    assertThat(job.listCommands()).startsWith("v2");
  }

  @Test
  void failedSystemRolloutOutlastsAnOutageOfAllWorkers() {
    job.makeSystemJob();
    spec.getUpdateBuilder().setCanary(0).setAutoRevert(false);
    job.runRelease("v1");
    job.submitRelease("v2");
    fixture.advanceBy(DEADLINE_MILLIS);
    loseAllTasks();
    List.of(0, 1, 2).forEach(fleet::renewWorker);

    assertThat(job.getStatus()).isEqualTo(FAILED);
    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1");
  }

  @Test
  void systemCanaryWaitsWhileTheOtherAgentsRestart() {
    job.makeSystemJob();
    runCanary();
    List.of(1, 2).forEach(fleet::disconnectWorker);
    List.of(1, 2).forEach(fleet::renewWorker);

    assertOneCanaryWaits();
  }

  @ParameterizedTest
  @CsvSource({"SERVICE, 3", "SYSTEM, 0"})
  void canaryStartsAlthoughTheStableVersionFitsNowhere(JobType type, int count) {
    spec.setType(type).setCount(count);
    job.runRelease("v1");
    loseAllTasks();
    fleet.addWorkers(3, 1000, "dc2");
    job.setDatacenter("dc2");
    job.submitRelease("v2");
    job.runSeconds(10);

    assertThat(job.listCommands()).containsExactly("v2");
    assertThat(job.promoteJob()).isEqualTo(Code.APPLIED);
    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
  }

  @Test
  void slotThatWasGivenUpBecomesTheCanary() {
    spec.getRestartBuilder().setMaxAttempts(1);
    job.runRelease("v1");
    fleet.reportEnds(fixture.getTasks(NAME), StopReason.FAILED);
    job.submitRelease("v2");
    job.runSeconds(10);

    assertThat(job.listCommands()).containsExactly("v2");
    assertThat(job.getStatus()).isEqualTo(AWAITING_PROMOTION);
  }

  @Test
  void blockedStableSlotDoesNotHoldUpTheCanary() {
    job.requireDistinctHosts();
    spec.getUpdateBuilder().setMaxParallel(2);
    job.runRelease("v1");
    fleet.runJob(spec.setCount(5));
    fleet.addWorkers(1, 1000, "dc2");
    job.setDatacenter("dc2");
    job.submitRelease("v2");
    job.runSeconds(10);

    assertThat(job.listCommands()).containsExactlyInAnyOrder("v2", "v1", "v1", "v1");
  }

  @Test
  void revertOfAScalingDoesNotPromote() {
    runCanary();
    job.scaleJob(4);
    job.revertJob(2);

    assertOneCanaryWaits();
  }

  @Test
  void revertToAVersionThatWasNeverPromotedHasCanaries() {
    runCanary();
    job.revertJob(1);
    assertThat(job.listCommands()).containsOnly("v1");
    job.revertJob(2);
    assertOneCanaryWaits();

    job.promoteJob();
    job.revertJob(1);
    job.revertJob(2);
    assertThat(job.listCommands()).containsOnly("v2");
  }

  @Test
  void submissionOfTheStableVersionRemovesTheCanary() {
    runCanary();
    job.runRelease("v1");

    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1");
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "0, false", "1, false"})
  void scalingDownAndUpDoesNotPromote(int count, boolean isCanaryHealthy) {
    job.runRelease("v1");
    job.submitRelease("v2");
    job.runSeconds(isCanaryHealthy ? 3 : 0);
    job.scaleJob(count);
    job.scaleJob(3);

    assertOneCanaryWaits();
  }

  @Test
  void versionWithNoMoreSlotsThanCanariesNeedsNoPromotion() {
    spec.setCount(1);
    job.runRelease("v1");
    job.runRelease("v2");

    assertThat(job.getStatus()).isEqualTo(SUCCEEDED);
  }

  @Test
  void stoppedCanaryRemainsTheOnlyOne() {
    spec.getUpdateBuilder().setMaxParallel(2);
    runCanary();
    job.stopTask(0);

    assertOneCanaryWaits();
  }

  @Test
  void extraSlotRunsTheStableVersion() {
    spec.getUpdateBuilder().setMaxSurge(1);
    job.runRelease("v1");
    job.submitRelease("v2");

    fleet.reportHealth(job.getTask(3), false);
    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1", "v1");
    assertThat(job.runSeconds(10)).isEqualTo(3);
    assertOneCanaryWaits();
  }

  @Test
  void slotsThatAnEarlierRolloutStoppedAreNotAllCanaries() {
    fleet.addWorkers(3, 1000, "dc2");
    job.runRelease("v1");
    job.setDatacenter("dc2");
    spec.getUpdateBuilder().setCanary(0).setMaxParallel(0);
    job.submitRelease("superseded");
    spec.getUpdateBuilder().setCanary(1);
    job.submitRelease("v2");

    assertOneCanaryWaits();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "0, false"})
  void changeOfThePolicyPromotesAWaitingCanary(int canaryCount, boolean autoPromote) {
    runCanary();
    spec.getUpdateBuilder().setCanary(canaryCount).setAutoPromote(autoPromote);
    job.runRelease("v2");

    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
    assertThat(job.getStatus()).isEqualTo(SUCCEEDED);
  }

  @Test
  void scalingThroughZeroDoesNotPromote() {
    job.runRelease("v1");
    job.submitRelease("v2");
    List.of(0, 1, 3).forEach(job::scaleJob);

    assertOneCanaryWaits();
  }

  @Test
  void blockedCanaryDelaysNoReplacementOfAStableTask() {
    job.runRelease("v1");
    job.setDatacenter("misspelled");
    job.runRelease("v2");

    for (int second = 0; second < 20; second++) {
      fixture.advanceBy(1_000);
      job.stopTask(2);
      fleet.reportUntilSettled();
      assertThat(job.listCommands()).containsExactly("v1", "v1");
    }
  }

  @Test
  void slotsKeepThePreviousVersionAlthoughItsRolloutNeverSucceeded() {
    runUnstableRelease();
    job.submitRelease("v2");
    assertOneCanaryWaits();
    job.stopTask(1);
    job.stopTask(2);

    assertOneCanaryWaits();
  }

  @Test
  void slotsKeepThePreviousVersionAlthoughItsTasksWereRestartingAtTheSubmission() {
    spec.setCount(4);
    job.requireDistinctHosts();
    job.runRelease("v1");
    fleet.reportEnds(fixture.getTasks(NAME), StopReason.FAILED);
    fixture.advanceBy(1_000);
    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1");
    assertThat(fleet.getHealthyIndexes(NAME)).isEmpty();
    spec.setCount(3);
    job.submitRelease("v2");
    assertOneCanaryWaits();
    job.stopTask(job.listCommands().indexOf("v1"));

    assertOneCanaryWaits();
  }

  @Test
  void canaryReplacesAPinnedTaskThatFailsBeforeItsFirstReport() {
    spec.setCount(1);
    job.addVolume();
    job.runRelease("bad");
    fleet.reportEnds(fixture.getTasks(NAME), StopReason.START_FAILED);
    job.submitRelease("v2");
    job.runSeconds(30);

    assertThat(job.listCommands()).containsExactly("v2");
  }

  @ParameterizedTest
  @CsvSource({"SERVICE, 3", "SYSTEM, 0"})
  void canaryThatHasFailedIsPromotedOnlyOnceItIsHealthyAgain(JobType type, int count) {
    spec.setType(type).setCount(count);
    runCanary();
    fleet.reportEnds(List.of(job.getTask(0)), StopReason.FAILED);

    assertThat(job.promoteJob()).isEqualTo(Code.CONFLICT);
    assertOneCanaryWaits();
    assertThat(job.promoteJob()).isEqualTo(Code.APPLIED);
  }

  /** N531. */
  @ParameterizedTest
  @CsvSource({"SERVICE, 3", "SYSTEM, 0"})
  void canaryOfAnEarlierIncarnationOfItsWorkerIsNotPromoted(JobType type, int count) {
    spec.setType(type).setCount(count);
    runCanary();
    Task canary = job.getTask(0);
    fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addRegistrations(
                Registration.newBuilder()
                    .setInfo(fleet.getWorker(canary.getWorkerId()).info())
                    .setIncarnation(2)));

    assertThat(job.promoteJob()).isEqualTo(Code.CONFLICT);
  }

  @Test
  void slotsKeepTheirHealthyVersionAlthoughALaterOneHasFailed() {
    spec.setCount(4).getUpdateBuilder().setCanary(0);
    job.requireDistinctHosts();
    job.runRelease("v1");
    spec.setCount(3);
    job.submitRelease("bad");
    job.runSeconds(10);
    spec.getUpdateBuilder().setCanary(1);
    job.submitRelease("v2");
    assertOneCanaryWaits();
    job.stopTask(1);

    assertOneCanaryWaits();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void systemCanaryCanBePromotedAfterItsWorkerIsDrained(boolean hasFailed) {
    job.makeSystemJob();
    runCanary();
    fleet.reportEnds(hasFailed ? List.of(job.getTask(0)) : List.of(), StopReason.FAILED);
    fleet.drainWorker(0, DEADLINE_MILLIS);
    job.runSeconds(10);

    assertThat(Collections.frequency(job.listCommands(), "v2")).isEqualTo(hasFailed ? 1 : 0);
    assertThat(job.promoteJob()).isEqualTo(Code.APPLIED);
  }

  @Test
  void failedSystemCanaryIsNotPromotedAfterAllWorkersAreDrained() {
    job.makeSystemJob();
    runCanary();
    fleet.reportEnds(List.of(job.getTask(0)), StopReason.FAILED);
    List.of(2, 1, 0).forEach(workerId -> fleet.drainWorker(workerId, 1_000));
    job.runSeconds(10);

    assertThat(job.promoteJob()).isEqualTo(Code.CONFLICT);
  }

  @Test
  void canaryIsNotPromotedWhenAllOldTasksExitOnce() {
    runUnstableRelease();
    job.submitRelease("v2");
    fleet.reportEnds(fixture.getTasks(NAME), StopReason.FAILED);

    assertOneCanaryWaits();
  }

  /** Runs v1 in 3 of 4 slots, so that its rollout never succeeds. */
  private void runUnstableRelease() {
    spec.setCount(4);
    job.requireDistinctHosts();
    job.runRelease("v1");
    spec.setCount(3);
  }

  @Test
  void canaryLimitHoldsIfNoOldTaskRanAtTheSubmission() {
    runUnstableRelease();
    fleet.reportEnds(fixture.getTasks(NAME), StopReason.FAILED);
    job.submitRelease("v2");

    assertOneCanaryWaits();
  }

  @Test
  void fallbackVersionOutlastsThePruningOfTheHistory() {
    runUnstableRelease();
    loseAllTasks();
    IntStream.range(0, 8).forEach(index -> job.submitRelease("superseded" + index));
    job.submitRelease("v2");
    List.of(0, 1, 2).forEach(fleet::renewWorker);

    assertOneCanaryWaits();
  }

  @Test
  void submissionOfTheFallbackVersionRemovesTheCanary() {
    runUnstableRelease();
    job.runRelease("v2");
    job.runRelease("v1");

    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1");
  }

  @Test
  void failedCanaryIsNotPromotedAfterAScalingToZero() {
    runCanary();
    fleet.reportEnds(List.of(job.getTask(0)), StopReason.FAILED);
    job.scaleJob(0);

    assertThat(job.promoteJob()).isEqualTo(Code.CONFLICT);
  }

  @Test
  void systemCanaryThatWasDrainedBeforeItWasHealthyIsNotPromoted() {
    job.makeSystemJob();
    runCanary();
    fleet.reportEnds(List.of(job.getTask(0)), StopReason.FAILED);
    fleet.drainWorker(0, 1_000);
    fleet.reportEnds(List.of(Slots.getLiveTask(fleet.getSlot(NAME, 1), 0)), StopReason.UPDATED);
    assertThat(job.listCommands()).containsExactly("v2", "v1");
    List.of(2, 1).forEach(workerId -> fleet.drainWorker(workerId, 1_000));
    job.runSeconds(10);

    assertThat(job.promoteJob()).isEqualTo(Code.CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({"0, 1000", "8, 2000"})
  void versionThatHasNeverStartedGetsNoSlotBesideTheCanaries(int count, int cpuMillis) {
    spec.setCount(count).getTaskBuilder().getResourcesBuilder().setCpuMillis(cpuMillis);
    job.runRelease("v1");
    spec.setCount(8).getTaskBuilder().getResourcesBuilder().setCpuMillis(100);
    job.submitRelease("v2");
    job.runSeconds(10);

    assertThat(job.listCommands()).containsExactly("v2");
    assertThat(job.getJob().record().getBlockedReason()).isEmpty();

    job.promoteJob();

    assertThat(job.listCommands()).hasSize(8).containsOnly("v2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void systemCanaryCountsAfterItsWorkersShutdownOnlyIfItWasHealthyBefore(boolean wasHealthy) {
    job.makeSystemJob();
    runCanary();
    Task canary = job.getTask(0);
    fleet.reportHealth(canary, wasHealthy);
    fleet.submitRegistration(
        fleet.getWorker(0).info().toBuilder()
            .addAttributes(
                Variable.newBuilder().setName(Capabilities.EXITING_ATTRIBUTE).setValue("true")));
    if (wasHealthy) {
      fleet.reportHealth(canary, false);
    }
    fleet.reportEnds(List.of(canary), StopReason.WORKER_STOPPED);

    assertThat(job.listCommands()).containsExactly(wasHealthy ? "v1" : "v2", "v1");
    assertThat(job.promoteJob()).isEqualTo(wasHealthy ? Code.APPLIED : Code.CONFLICT);
  }
}
