package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.RolloutFixture.HOUR_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static dev.tiller.core.model.Rollout.Status.RUNNING;
import static dev.tiller.core.model.Rollout.Status.SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.WaitReasons;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollouts that change on which workers a system job runs, or that meet failing workers. */
class SystemRolloutTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;

  @BeforeEach
  void addWorkers() {
    fleet.addWorkers(4, 1000, "dc1");
    job.makeSystemJob();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void versionThatMatchesNoWorkerStopsNoTaskAndIsReverted(int canaryCount) {
    spec.getUpdateBuilder().setCanary(canaryCount);
    job.runRelease("v1");
    job.setDatacenter("misspelled");
    job.submitRelease("v2");

    assertThat(job.runSeconds(5)).isEqualTo(4);
    assertThat(WaitReasons.explainRollout(fixture.getState(), job.getJob()))
        .contains("no ready worker");
    fleet.reportEnds(List.of(job.getTask(2)), StopReason.FAILED);
    job.runSeconds(5);
    assertThat(job.listCommands()).hasSize(4).containsOnly("v1");
    assertThat(job.runSeconds(60)).isEqualTo(4);
    assertThat(job.getRollout().getFailedVersion()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"v2, v2, 2", "bad, v1, 4"})
  void excludedWorkersKeepTheirTasksUntilTheRolloutSucceeds(
      String command, String expectedCommand, int expectedCount) {
    job.setDatacenter("dc1");
    job.runRelease("v1");
    fleet.addWorkers(2, 1000, "dc2");
    job.setDatacenter("dc2");
    job.submitRelease(command);

    assertThat(job.runSeconds(20)).isEqualTo(expectedCount);
    assertThat(job.listCommands()).hasSize(expectedCount).containsOnly(expectedCommand);
    assertThat(job.getStatus()).isEqualTo(SUCCEEDED);
  }

  @Test
  void planCountsTheTasksOfExcludedWorkersAsStopped() {
    job.runRelease("v1");
    job.setDatacenter("misspelled");

    assertThat(JobPreview.previewJob(fixture.getState(), spec.build(), 0).stoppedCount())
        .isEqualTo(4);
  }

  /** No slot of the service is on the worker whose id is its index. */
  private void runServiceOnOtherWorkers(int cpuMillis) {
    spec.setType(JobType.SERVICE).getTaskBuilder().getResourcesBuilder().setCpuMillis(cpuMillis);
    job.requireDistinctHosts();
    List.of(0, 1, 2, 3).forEach(fleet::disconnectWorker);
    for (int count = 1; count <= 4; count++) {
      fleet.renewWorker(count % 4);
      fleet.runJob(spec.setCount(count));
    }
    spec.clearPlacement();
    job.makeSystemJob();
  }

  /** With 600m, a worker has room for its system task only after the service's task has left. */
  @ParameterizedTest
  @CsvSource({"100, v2, v2, 3", "100, bad, v1, 2", "600, v2, v1, 3", "600, bad, v1, 3"})
  void storedChangeFromAServiceReplacesTasksInTurn(
      int cpuMillis, String command, String expectedCommand, int minHealthyCount) {
    runServiceOnOtherWorkers(cpuMillis);
    job.storeRelease(command);

    assertThat(job.runSeconds(100)).isGreaterThanOrEqualTo(minHealthyCount);
    assertThat(job.listCommands()).hasSize(4).containsOnly(expectedCommand);
    assertThat(job.getStatus()).isEqualTo(SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void badVersionTakesOneSlotAtATime(int canaryCount) {
    spec.getUpdateBuilder().setCanary(canaryCount);
    job.runRelease("v1");
    job.submitRelease("bad");

    for (int second = 0; second < 30; second++) {
      assertThat(job.runSeconds(1)).isGreaterThanOrEqualTo(3);
      fixture.changeLeader();
    }
    assertThat(job.getRollout().getFailedVersion()).isEqualTo(2);
    assertThat(job.listCommands()).hasSize(4).containsOnly("v1");
  }

  @Test
  void rolloutPassesAWorkerOnWhichEveryVersionFails() {
    job.runRelease("v1");
    job.submitRelease("v2");

    for (int second = 0; second < 30; second++) {
      fleet.reportEnds(Slots.getLiveTasks(fleet.getSlot(NAME, 0)), StopReason.START_FAILED);
      fleet.reportEnds(Slots.getLiveTasks(fleet.getSlot(NAME, 0)), StopReason.START_FAILED);
      job.runSeconds(1);
    }
    assertThat(job.getJob().record().getStableVersion()).isEqualTo(2);
  }

  @Test
  void slotReturnsToTheStableVersionOnlyOnceInARollout() {
    List.of(2, 3).forEach(job::removeWorker);
    job.runRelease("v1");
    job.submitRelease("v2");

    // Each task of version 2 is healthy for a moment only while the other slot runs version 1.
    for (int second = 0; second < 50 && job.getRollout().getFailedVersion() == 0; second++) {
      fleet.reportEnds(fixture.findTasks(Slots::isStopping), StopReason.JOB_STOPPED);
      for (Task task : fixture.getTasks(NAME)) {
        if (task.getJobVersion() == 1
            || job.getJob().slots().toList().stream()
                .anyMatch(slot ->
                    slot.getRestoredRolloutVersion() != 0 && slot.getTask().getJobVersion() == 1)) {
          fleet.reportHealth(task, true);
        }
        fleet.reportEnds(task.getJobVersion() == 2 ? List.of(task) : List.of(), StopReason.FAILED);
      }
      fixture.advanceBy(1_000);
    }

    assertThat(job.getRollout().getFailedVersion()).isEqualTo(2);
  }

  @Test
  void excludedWorkerGetsNoPreemptionForAPromotedRollout() {
    fleet.runJob(createSpec("other", 4, 1000));
    job.setDatacenter("dc*");
    fleet.addWorkers(1, 1000, "dc2");
    job.runRelease("v1");
    job.setDatacenter("dc2");
    spec.setPriority(90);
    job.submitRelease("v2");

    assertThat(fleet.getHealthyIndexes("other")).hasSize(4);
  }

  @Test
  void rolloutWaitsForAnAgentThatRestartsDuringIt() {
    job.runRelease("v1");
    job.submitRelease("v2");
    fleet.disconnectWorker(3);
    job.runSeconds(10);
    assertThat(job.getStatus()).isEqualTo(RUNNING);

    fleet.renewWorker(3);
    job.runSeconds(10);
    assertThat(job.getStatus()).isEqualTo(SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"v2, 2", "bad, 1"})
  void taskOnADrainingWorkerGetsOnlyAVersionThatIsHealthyElsewhere(
      String command, long expectedVersion) {
    fleet.runJob(createSpec("batch", 4, 600).setType(JobType.BATCH));
    job.runRelease("v1");
    fleet.drainWorker(0, HOUR_MILLIS);
    job.submitRelease(command);
    job.runSeconds(30);

    assertThat(job.getStatus()).isEqualTo(SUCCEEDED);
    assertThat(job.getTask(0).getJobVersion()).isEqualTo(expectedVersion);
  }

  @Test
  void badVersionThatReplacesAllTasksAtOnceIsReverted() {
    spec.getUpdateBuilder().setMaxParallel(0);
    job.runRelease("v1");
    job.submitRelease("bad");
    job.runSeconds(20);

    assertThat(job.listCommands()).hasSize(4).containsOnly("v1");
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "0, 1"})
  void badVersionEndsNoTaskOnADrainingWorker(int maxParallel, int drainingCount) {
    spec.getUpdateBuilder().setMaxParallel(maxParallel);
    fleet.runJob(createSpec("batch", 4, 600).setType(JobType.BATCH));
    job.runRelease("v1");
    IntStream.range(0, drainingCount).forEach(id -> fleet.drainWorker(id, HOUR_MILLIS));
    job.submitRelease("bad");
    job.runSeconds(70);

    assertThat(job.getTask(0).getJobVersion()).isEqualTo(1);
    assertThat(job.getStatus()).isEqualTo(drainingCount == 4 ? RUNNING : SUCCEEDED);
  }

  @Test
  void workersThatWereAllAwayGetTheNewVersion() {
    job.runRelease("v1");
    List.of(0, 1, 2, 3).forEach(fleet::disconnectWorker);
    fleet.reportEnds(fixture.getTasks(NAME), StopReason.LEASE_EXPIRED);
    job.submitRelease("v2");
    job.runSeconds(70);
    List.of(0, 1, 2, 3).forEach(fleet::renewWorker);

    assertThat(job.listCommands()).hasSize(4).containsOnly("v2");
  }

  @ParameterizedTest
  @CsvSource({"v2, v2", "bad, v1"})
  void rolloutWaitsWhileAllWorkersAreDrained(String command, String expectedCommand) {
    job.runRelease("v1");
    job.submitRelease(command);
    List.of(0, 1, 2, 3).forEach(workerId -> fleet.drainWorker(workerId, HOUR_MILLIS));
    job.runSeconds(70);

    assertThat(job.getStatus()).isEqualTo(RUNNING);
    assertThat(job.getRollout().getVersion()).isEqualTo(2);
    assertThat(job.getJob().record().getBlockedReason()).contains("no ready worker");

    fleet.addWorkers(1, 1000, "dc1");
    job.runSeconds(20);
    assertThat(job.listCommands()).containsExactly(expectedCommand);
    assertThat(job.getJob().record().getBlockedReason()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 1, true", "false, 3, false", "true, 1, true", "true, 3, false"})
  void rolloutPassesFewWorkersOnWhichTheJobIsNewAndFails(
      boolean hasStableVersion, int failingCount, boolean expectsSuccess) {
    fleet.addWorkers(1, 1000, "dc2");
    if (hasStableVersion) {
      job.setDatacenter("dc2");
      job.runRelease("v1");
    }
    job.setDatacenter("dc*");
    job.submitRelease("v2");
    long version = job.getJob().record().getVersion();

    for (int second = 0; second < 20; second++) {
      fleet.reportEnds(
          fixture.findTasks(task -> task.getWorkerId() < failingCount), StopReason.FAILED);
      fleet.reportUntilSettled();
      fixture.advanceBy(1_000);
    }

    assertThat(job.getJob().record().getStableVersion() == version).isEqualTo(expectsSuccess);
    assertThat(job.getStatus()).isNotEqualTo(RUNNING);
  }

  @Test
  void versionThatMatchesOnlyADrainedWorkerIsRevertedWhileOthersKeepTheirTasks() {
    job.setDatacenter("dc1");
    job.runRelease("v1");
    fleet.addWorkers(1, 1000, "dc2");
    fleet.drainWorker(4, HOUR_MILLIS);
    job.setDatacenter("dc2");
    job.submitRelease("v2");

    assertThat(job.runSeconds(70)).isEqualTo(4);
    assertThat(job.getRollout().getFailedVersion()).isEqualTo(2);
  }

  @Test
  void revertFromAServiceReturnsEachTaskToItsOwnWorker() {
    job.runRelease("v1");
    spec.setType(JobType.SERVICE).setCount(4).getUpdateBuilder().setCanary(1);
    job.storeRelease("v2");
    fleet.reportUntilSettled();
    fleet.drainWorker(3, HOUR_MILLIS);
    job.runSeconds(5);
    fixture.decideCommand(
        Command.newBuilder().setDrainWorker(DrainWorker.newBuilder().setName("w3")));
    job.revertJob(1);

    assertThat(job.listWorkerIds()).containsExactly(0, 1, 2, 3);
    assertThat(job.getStatus()).isEqualTo(SUCCEEDED);
  }
}
