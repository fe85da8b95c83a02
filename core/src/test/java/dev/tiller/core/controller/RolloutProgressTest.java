package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.HOUR_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerInfo;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rollouts and rebalances that overlap with other changes. */
class RolloutProgressTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;

  private void rebalanceJob() {
    fixture.decideCommand(
        Command.newBuilder().setRebalanceJob(RebalanceJob.newBuilder().setName(NAME)));
  }

  @Test
  void failingVersionThatLowersTheCountKeepsAHealthyTask() {
    fleet.addWorkers(1, 1000, "dc1");
    spec.setCount(2).getUpdateBuilder().setMaxSurge(1);
    job.runRelease("v1");
    spec.setCount(1);
    job.submitRelease("bad");

    assertThat(job.runSeconds(20)).isEqualTo(1);
    assertThat(job.getRollout().getFailedVersion()).isEqualTo(2);
  }

  @Test
  void scaleDownEndsAnExtraSlotThatAScaleUpHadAdopted() {
    fleet.addWorkers(1, 1000, "dc1");
    spec.setCount(1).getUpdateBuilder().setMaxSurge(1);
    job.runRelease("v1");
    job.submitRelease("v2");
    job.scaleJob(2);
    fleet.reportHealth(job.getTask(0), false);
    fleet.scaleJob(NAME, 1);
    fixture.advanceBy(DEADLINE_MILLIS);

    assertThat(job.getTask(1).getStopReason()).isEqualTo(StopReason.SCALED_DOWN);
  }

  @Test
  void replacementBesideAStoppingSurplusTaskStaysWithinTheQuota() {
    fleet.addWorkers(1, 1000, "dc1");
    job.runCommand(
        Command.newBuilder()
            .setPutNamespace(Namespace.newBuilder().setName("default").setQuotaCpuMillis(200)));
    fleet.runJob(spec.setCount(2).setShutdownDelayMs(60_000));
    job.scaleJob(1);
    fleet.reportEnds(List.of(job.getTask(0)), StopReason.FAILED);
    fixture.putJob(createSpec("other", 1, 100));
    job.runSeconds(2);

    assertThat(fixture.getState().getNamespaces().getUsage("default").cpuMillis())
        .isLessThanOrEqualTo(200);
  }

  @Test
  void startBesideALargerStoppingTaskStaysWithinTheQuota() {
    fleet.addWorkers(1, 500, "dc1");
    spec.setType(JobType.BATCH)
        .setCount(2)
        .getTaskBuilder()
        .getResourcesBuilder()
        .setCpuMillis(500);
    job.runRelease("v1");
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(100);
    job.submitRelease("v2");

    assertThat(job.getJob().getSummary().heldCpuMillis()).isEqualTo(500);
    assertThat(fixture.getState().getNamespaces().getUsage("default").cpuMillis()).isEqualTo(600);
  }

  @Test
  void drainOfUpdatedTasksCountsAsProgress() {
    fleet.addWorkers(1, 1000, "dc1");
    spec.setCount(9).getUpdateBuilder().setProgressDeadlineMs(5_000);
    job.runRelease("v1");
    fleet.addWorkers(1, 1000, "dc1");
    job.submitRelease("v2");
    while (Collections.frequency(job.listCommands(), "v2") < 8) {
      fleet.reportChanges();
    }
    fleet.drainWorker(0, HOUR_MILLIS);
    while (fleet.reportChanges()) {
      fixture.advanceBy(1_000);
    }

    assertThat(job.listCommands()).hasSize(9).containsOnly("v2");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rebalanceOutlastsTheRestartOfAnAgent(int workerId) {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(spec.setCount(8));
    fleet.addWorkers(1, 1000, "dc1");
    rebalanceJob();
    fleet.reportChanges();
    fleet.reportChanges();
    fleet.disconnectWorker(workerId);
    job.runSeconds(3);
    fleet.renewWorker(workerId);
    job.runSeconds(20);

    assertThat(Collections.frequency(job.listWorkerIds(), 1)).isEqualTo(4);
    assertThat(job.getJob().record().getRebalanceSequence()).isZero();
  }

  private void rebalanceWithSurge(int oldWorkerCount) {
    fleet.addWorkers(oldWorkerCount, 1000, "dc1");
    job.requireDistinctHosts();
    spec.setCount(2).getUpdateBuilder().setMaxSurge(1);
    spec.getPlacementBuilder().setSpread("datacenter");
    job.runRelease("v1");
    fleet.addWorkers(1, 1000, "dc2");
    rebalanceJob();
  }

  @Test
  void extraSlotLeavesTheOnlyDestinationToTheMovedSlot() {
    rebalanceWithSurge(3);

    assertThat(job.runSeconds(20)).isEqualTo(2);
    assertThat(job.listWorkerIds()).hasSize(2).contains(3);
    assertThat(job.getJob().record().getRebalanceSequence()).isZero();
  }

  @Test
  void rebalanceWithoutRoomForItsExtraSlotWaitsAndRestartsNothing() {
    rebalanceWithSurge(2);
    job.runSeconds(20);

    assertThat(fixture.getState().getLastTaskId()).isEqualTo(2);
    assertThat(job.getJob().record().getRebalanceSequence()).isNotZero();
    assertThat(job.getJob().record().getBlockedReason()).contains("max_surge");

    spec.getUpdateBuilder().setMaxSurge(0);
    job.runRelease("v1");
    assertThat(job.listWorkerIds()).hasSize(2).contains(2);
  }

  @Test
  @ExpectedToFail(
      "S24: a rebalance does not pass its extra slot from the destination to the source")
  void rebalanceWithRoomForOneTaskRelaysTwoExtraSlots() {
    rebalanceWithSurge(2);
    spec.getUpdateBuilder().setMaxSurge(2);
    job.submitRelease("v1");

    assertThat(job.runSeconds(20)).isEqualTo(2);
    assertThat(job.listWorkerIds()).hasSize(2).contains(2);
  }

  private void runServiceOnTwoFullWorkers() {
    fleet.addWorkers(2, 100, "dc1");
    spec.setCount(2).setPriority(50).getUpdateBuilder().setMaxSurge(2);
    spec.getPlacementBuilder().setSpread("datacenter");
    job.runRelease("v1");
  }

  /** N490. */
  @Test
  void rebalanceWithRoomOnlyOnItsDestinationPreemptsNothing() {
    runServiceOnTwoFullWorkers();
    fleet.addWorkers(1, 200, "dc2");
    fleet.runJob(createSpec("low", 2, 50).setPriority(10));
    var expectedTasks = fixture.getTasks("low");
    rebalanceJob();
    job.runSeconds(20);

    assertThat(fixture.getTasks("low")).hasSize(2).isEqualTo(expectedTasks);
  }

  /** N491. */
  @Test
  void rebalanceBesideAWaitingJobLeavesNoRegularSlotEmpty() {
    runServiceOnTwoFullWorkers();
    JobSpec.Builder waitingSpec = createSpec("waiting", 1, 100).setPriority(50);
    waitingSpec.getPlacementBuilder().clearDatacenters().addDatacenters("dc1");
    fleet.runJob(waitingSpec);
    fleet.addWorkers(1, 100, "dc2");
    rebalanceJob();
    job.runSeconds((int) (3 * DEADLINE_MILLIS / 1_000));

    assertThat(fleet.getHealthyIndexes(NAME)).containsExactly(0, 1);
  }

  @Test
  void serviceTaskThatExitsDuringItsShutdownDelayUsesNoAttempt() {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(spec.setShutdownDelayMs(5_000));
    job.stopTask(0);
    fleet.reportEnds(List.of(job.getTask(0)), StopReason.COMPLETED);

    assertThat(fleet.getSlot(NAME, 0).getFailureCount()).isZero();
  }

  @Test
  void rebalanceWithTwoExtraSlotsEndsBalanced() {
    fleet.addWorkers(1, 300, "dc1");
    spec.getUpdateBuilder().setMaxSurge(2);
    job.runRelease("v1");
    fleet.addWorkers(2, 100, "dc1");
    rebalanceJob();
    job.runSeconds(60);

    assertThat(job.listWorkerIds()).containsExactlyInAnyOrder(0, 1, 2);
  }

  private void submitOversizedRelease() {
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(5_000);
    job.submitRelease("v2");
  }

  @Test
  void versionThatLowersTheCountIsTriedInTheExtraSlotFirst() {
    fleet.addWorkers(1, 1000, "dc1");
    spec.setCount(2).getUpdateBuilder().setMaxSurge(1).setAutoRevert(false);
    job.runRelease("v1");
    spec.setCount(1);
    submitOversizedRelease();

    assertThat(job.runSeconds(200)).isEqualTo(1);
    assertThat(job.getTask(0).getJobVersion()).isEqualTo(1);
  }

  @Test
  void revertAfterALeaderChangeKeepsTheExtraSlotUntilItsOwnTaskIsHealthy() {
    fleet.addWorkers(1, 1000, "dc1");
    spec.setCount(1).getUpdateBuilder().setMaxSurge(1).setCanary(1).setAutoPromote(true);
    job.runRelease("v1");
    submitOversizedRelease();
    job.runSeconds(10);
    fixture.changeLeader();
    fixture.advanceBy(DEADLINE_MILLIS);

    assertThat(job.getRollout().getFailedVersion()).isEqualTo(2);
    assertThat(job.runSeconds(10)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"100, v2", "200, v1"})
  void rolloutPassesOnlyASlotThatDidNotFitBefore(int cpuMillis, String expectedCommand) {
    fleet.addWorkers(1, 400, "dc1");
    job.runRelease("v1");
    job.scaleJob(5);
    spec.setCount(5).getUpdateBuilder().setMaxParallel(2);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(cpuMillis);
    job.submitRelease("v2");
    job.runSeconds(100);

    assertThat(job.listCommands()).hasSize(4).containsOnly(expectedCommand);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"SERVICE, 2, RUNNING", "SYSTEM, 0, SUCCEEDED"})
  void taskThatCannotMoveIsUpdatedOnlyAfterItsWorkersDiskPressure(
      JobType type, int count, Rollout.Status expectedStatus) {
    fleet.addWorkers(2, 1000, "dc1");
    spec.setType(type).setCount(count);
    job.addVolume();
    job.runRelease("v1");
    WorkerInfo info = fleet.getWorker(job.getTask(0).getWorkerId()).info();
    fleet.submitRegistration(
        info.toBuilder()
            .addAttributes(Variable.newBuilder().setName("disk_pressure").setValue("true")));
    fixture.runUntilSettled();
    job.submitRelease("v2");
    job.runSeconds(100);

    assertThat(job.listCommands()).containsExactly("v1", "v2");
    assertThat(job.getStatus()).isEqualTo(expectedStatus);

    fleet.submitRegistration(info.toBuilder());
    job.runSeconds(10);
    assertThat(job.listCommands()).containsExactly("v2", "v2");
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }

  @Test
  void rolloutDoesNotPassSlotsThatWereOnlyAwaitingTheirRestart() {
    failVersionThatFillsTheOnlyWorker();

    assertThat(job.getRollout().getFailedVersion()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("N295: the empty slots use up max_parallel, so the oversized task cannot stop")
  void revertReplacesAHealthyTaskThatFillsTheOnlyWorker() {
    failVersionThatFillsTheOnlyWorker();

    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1");
  }

  @Test
  void higherMaxParallelReplacesAHealthyTaskThatFillsTheOnlyWorker() {
    failVersionThatFillsTheOnlyWorker();
    JobSpec.Builder reverted = job.getJob().getSpec().toBuilder();
    reverted.getUpdateBuilder().setMaxParallel(0);
    fleet.runJob(reverted);

    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1");
  }

  private void failVersionThatFillsTheOnlyWorker() {
    fleet.addWorkers(1, 1000, "dc1");
    job.runRelease("v1");
    fleet.reportEnds(fixture.getTasks(NAME), StopReason.FAILED);
    fixture.advanceBy(1);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(1000);
    job.submitRelease("v2");
    job.runSeconds(100);
  }

  @Test
  void rolloutPassesABlockedSlotWhoseLastTaskFailed() {
    fleet.addWorkers(3, 1000, "dc1");
    job.requireDistinctHosts();
    spec.getUpdateBuilder().setMaxParallel(2);
    job.runRelease("v1");
    int workerId = job.getTask(0).getWorkerId();
    fleet.reportEnds(List.of(job.getTask(0)), StopReason.FAILED);
    fleet.drainWorker(workerId, DEADLINE_MILLIS);
    job.runSeconds(5);
    job.submitRelease("v2");
    job.runSeconds(100);

    assertThat(job.listCommands()).containsExactly("v2", "v2");
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"700, false", "1000, false", "100, true"})
  void versionThatFitsOnceFailsAlthoughItWasSubmittedDuringADrain(
      int cpuMillis, boolean requiresDistinctHosts) {
    fleet.addWorkers(1, 1000, "dc1");
    job.runRelease("v1");
    fleet.drainWorker(0, 1_000);
    job.runSeconds(5);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(cpuMillis);
    if (requiresDistinctHosts) {
      job.requireDistinctHosts();
    }
    job.submitRelease("v2");
    fixture.decideCommand(
        Command.newBuilder().setDrainWorker(DrainWorker.newBuilder().setName("w0")));
    job.runSeconds(100);

    assertThat(job.getRollout().getFailedVersion()).isEqualTo(2);
    assertThat(job.getJob().getSpec().getTask().getCommand(0)).isEqualTo("v1");
  }

  @Test
  void largerVersionPassesASlotThatFitsWithNeitherVersion() {
    fleet.addWorkers(2, 1000, "dc1");
    job.requireDistinctHosts();
    spec.setCount(2).getUpdateBuilder().setMaxParallel(2);
    job.runRelease("v1");
    job.scaleJob(3);
    spec.setCount(3).getTaskBuilder().getResourcesBuilder().setCpuMillis(200);
    job.submitRelease("v2");
    job.runSeconds(100);

    assertThat(job.listCommands()).containsExactly("v2", "v2");
  }

  @Test
  void rolloutPassesASlotThatWasAddedJustBeforeIt() {
    fleet.addWorkers(1, 300, "dc1");
    spec.getUpdateBuilder().setMaxParallel(2);
    job.runRelease("v1");
    fleet.submitJob(spec.setCount(4));
    job.submitRelease("v2");
    job.runSeconds(100);

    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
  }

  @Test
  void stopEndsEveryTaskAlthoughTheJobRunsAgainAtOnce() {
    fleet.addWorkers(1, 1000, "dc1");
    job.runRelease("v1");
    fleet.submitCommand(Command.newBuilder().setStopJob(StopJob.newBuilder().setName(NAME)));
    job.submitRelease("v2");

    assertThat(job.listCommands()).doesNotContain("v1");
    fleet.reportUntilSettled();
    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
  }
}
