package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.RolloutFixture.HOUR_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static dev.tiller.core.model.Rollout.Status.SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteVolume;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.StopReason;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No change of a job separates a slot from its volume. */
class PinnedSlotTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;

  @BeforeEach
  void addWorkers() {
    fleet.portCountPerWorker = 10;
    fleet.addWorkers(2, 1000, "dc1");
    spec.setCount(2);
    job.addVolume();
  }

  private List<Long> listVolumeIds() {
    return job.getJob().slots().toList().stream().map(slot -> slot.getVolume().getId()).toList();
  }

  @ParameterizedTest
  @CsvSource({
    "SERVICE, SYSTEM, false",
    "SERVICE, SYSTEM, true",
    "BATCH, SYSTEM, false",
    "SYSTEM, SERVICE, true"
  })
  void jobWithVolumesCannotChangeWhatItsSlotIndexesMean(
      JobType type, JobType newType, boolean purge) {
    fleet.runJob(spec.setType(type).setCount(type == JobType.SYSTEM ? 0 : 2));
    if (purge) {
      fixture.stopJob(NAME, true);
      fleet.reportUntilSettled();
    }

    CommandResult result = fixture.putJob(spec.setType(newType).setCount(0));

    assertThat(result.getCode()).isEqualTo(Code.CONFLICT);
    assertThat(result.getMessage()).contains("has 2 volumes");
  }

  @Test
  void revertCannotChangeWhatTheSlotIndexesMean() {
    fleet.runJob(createSpec(NAME, 0, 100).setType(JobType.SYSTEM));
    fixture.stopJob(NAME, false);
    job.runRelease("v2");
    fixture.stopJob(NAME, false);

    assertThat(job.revertJob(1)).isEqualTo(Code.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void systemVolumeFollowsItsWorkerAcrossAVersionWithoutVolumes(int canaryCount) {
    job.makeSystemJob();
    job.runRelease("v1");
    long volumeId = listVolumeIds().get(1);
    spec.getTaskBuilder().clearVolumes();
    spec.getUpdateBuilder().setCanary(canaryCount);
    job.runRelease("v2");
    job.removeWorker(1);
    fixture.registerWorker("other", 1000, 1);
    fixture.registerWorker("w1", 1000, 1);
    fleet.reportUntilSettled();
    job.addVolume();
    spec.getUpdateBuilder().setCanary(0);
    job.runRelease("v3");

    assertThat(job.listCommands()).containsExactly("v3", "v3", "v3");
    assertThat(listVolumeIds().get(2)).isEqualTo(volumeId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"distinct_hosts", "port", "cpu"})
  void newSlotLeavesTheWorkerOfARestartingSlotAlone(String limit) {
    Resources.Builder resources = spec.getTaskBuilder().getResourcesBuilder();
    switch (limit) {
      case "port" -> resources.addPortNames("db").addStaticPorts(5432);
      case "cpu" -> resources.setCpuMillis(600);
      default -> job.requireDistinctHosts();
    }
    job.runRelease("v1");
    job.scaleJob(3);
    fleet.reportEnds(List.of(job.getTask(0)), StopReason.FAILED);
    job.runSeconds(3);
    assertThat(fleet.getHealthyIndexes(NAME)).containsExactly(0, 1);

    fleet.addWorkers(1, 1000, "dc1");
    fleet.reportUntilSettled();
    assertThat(fleet.getHealthyIndexes(NAME)).containsExactly(0, 1, 2);
  }

  @Test
  void returningWorkerGoesToItsPinnedSlotBeforeALowerSlot() {
    job.requireDistinctHosts();
    job.runRelease("v1");
    List<Integer> workerIds = job.listWorkerIds();
    workerIds.forEach(fleet::disconnectWorker);
    fleet.reportEnds(fixture.getTasks(NAME), StopReason.LEASE_EXPIRED);
    job.runCommand(
        Command.newBuilder().setDeleteVolume(DeleteVolume.newBuilder().setJobName(NAME)));

    fleet.renewWorker(workerIds.get(1));
    fleet.reportUntilSettled();

    assertThat(fleet.getHealthyIndexes(NAME)).containsExactly(1);
  }

  @Test
  void newSlotAvoidsTheWorkersOfSlotsThatWereScaledAway() {
    fleet.addWorkers(6, 1000, "dc1");
    job.requireDistinctHosts();
    fleet.runJob(spec.setCount(8));
    job.scaleJob(0);
    job.runCommand(
        Command.newBuilder().setDeleteVolume(DeleteVolume.newBuilder().setJobName(NAME)));
    job.scaleJob(1);
    job.scaleJob(8);

    assertThat(fleet.getHealthyIndexes(NAME)).hasSize(8);
  }

  @Test
  void badVersionOnADrainingWorkerIsRevertedThere() {
    spec.setCount(1);
    job.runRelease("v1");
    fleet.drainWorker(job.getTask(0).getWorkerId(), HOUR_MILLIS);
    job.submitRelease("bad");
    job.runSeconds(10);

    assertThat(job.getRollout().getFailedVersion()).isEqualTo(2);
    assertThat(job.listCommands()).containsExactly("v1");
  }

  @Test
  void batchSlotTakesTheWorkerOfACompletedOne() {
    job.requireDistinctHosts();
    fleet.runJob(spec.setType(JobType.BATCH).setCount(3));
    fleet.reportEnds(List.of(job.getTask(0)), StopReason.COMPLETED);

    assertThat(fleet.getSlot(NAME, 2).hasTask()).isTrue();
  }

  @Test
  void rolloutUpdatesAPinnedTaskOnADrainingWorker() {
    job.runRelease("v1");
    fleet.drainWorker(job.getTask(0).getWorkerId(), HOUR_MILLIS);
    job.runRelease("v2");

    assertThat(job.listCommands()).containsExactly("v2", "v2");
    assertThat(job.getStatus()).isEqualTo(SUCCEEDED);
    fixture.advanceBy(HOUR_MILLIS);
    assertThat(job.getTask(0).getStopReason()).isEqualTo(StopReason.DRAINED);
  }

  @Test
  void versionThatDoesNotFitLeavesTheTaskOfADrainingWorker() {
    spec.setCount(1);
    job.runRelease("v1");
    fleet.drainWorker(job.getTask(0).getWorkerId(), HOUR_MILLIS);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(2000);
    job.submitRelease("v2");

    assertThat(job.runSeconds(70)).isEqualTo(1);
    assertThat(job.getRollout().getFailedVersion()).isEqualTo(2);
  }
}
