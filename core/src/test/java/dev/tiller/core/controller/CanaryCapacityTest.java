package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A canary that waits for capacity gets it once it is free. */
class CanaryCapacityTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;

  @Test
  void formerServicesTaskDoesNotReturnToTheWorkerOfASystemCanary() {
    fleet.addWorkers(3, 400, "dc1");
    spec.setCount(6).getUpdateBuilder().setCanary(1);
    job.runRelease("v1");
    job.makeSystemJob();
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(400);
    job.submitRelease("v2");
    job.runSeconds(20);

    assertThat(job.getStatus()).isEqualTo(Rollout.Status.AWAITING_PROMOTION);
    assertThat(job.listCommands()).containsExactlyInAnyOrder("v2", "v1", "v1", "v1", "v1", "v1");
    assertThat(fixture.getState().getLastTaskId()).isLessThanOrEqualTo(10);
  }

  @Test
  void systemCanaryStartsAlthoughEachOldSlotIsOnAnotherSlotsWorker() {
    fleet.addWorkers(1, 400, "dc1");
    fleet.runJob(createSpec("filler", 1, 400));
    fleet.addWorkers(1, 400, "dc1");
    spec.setCount(2).getUpdateBuilder().setCanary(1);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(300);
    job.runRelease("v1");
    fixture.stopJob("filler", false);
    fleet.reportUntilSettled();
    assertThat(fixture.getTasks(spec.getName()))
        .extracting(Task::getWorkerId)
        .containsExactly(1, 0);
    job.makeSystemJob();
    job.submitRelease("v2");
    job.runSeconds(20);

    assertThat(job.listCommands()).containsExactlyInAnyOrder("v2", "v1");
    assertThat(fixture.getState().getLastTaskId()).isLessThanOrEqualTo(6);
  }

  @Test
  void systemVersionThatFitsNowhereKeepsTheFormerServiceUp() {
    fleet.addWorkers(1, 400, "dc1");
    spec.setCount(4).getUpdateBuilder().setCanary(1).setMaxParallel(1);
    job.runRelease("v1");
    job.makeSystemJob();
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(800);
    job.submitRelease("v2");
    job.runSeconds(10);

    assertThat(job.listCommands()).hasSizeGreaterThanOrEqualTo(2).containsOnly("v1");
  }

  /** Changes a service of 100m tasks on workers of 400m to a system job. */
  private void changeToSystemJob(int workerCount, int taskCount, int canaryCount, int cpuMillis) {
    fleet.addWorkers(workerCount, 400, "dc1");
    spec.setCount(taskCount).getUpdateBuilder().setCanary(canaryCount);
    job.runRelease("v1");
    job.makeSystemJob();
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(cpuMillis);
    job.submitRelease("v2");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void systemVersionThatFitsNowhereStopsOnlyOneTask(int canaryCount) {
    changeToSystemJob(2, 6, canaryCount, 800);

    assertThat(job.runSeconds(30)).isEqualTo(5);
  }

  @Test
  void formerServiceRestartsOnAWorkerThatCannotFitTheCanary() {
    changeToSystemJob(1, 4, 1, 800);
    job.runSeconds(5);
    fleet.reportEnds(List.of(job.getTask(3)), StopReason.FAILED);
    job.runSeconds(10);

    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1");
  }

  @Test
  void canaryThatNeedsTheOnlyWorkerStopsOneMoreTaskThanMaxParallel() {
    changeToSystemJob(1, 4, 1, 400);

    assertThat(job.runSeconds(30)).isEqualTo(2);
  }

  @Test
  void formerServicesTasksLeaveTheCanarysWorkerSequentially() {
    changeToSystemJob(4, 12, 1, 400);

    assertThat(job.runSeconds(30)).isEqualTo(10);
    assertThat(job.listCommands()).hasSize(12).containsOnlyOnce("v2");
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.AWAITING_PROMOTION);
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "2, 6", "3, 9", "4, 16"})
  void systemVersionThatNeedsWholeWorkersReplacesTheService(int workerCount, int taskCount) {
    changeToSystemJob(workerCount, taskCount, 0, 400);
    job.runSeconds(30);

    assertThat(job.listCommands()).hasSize(workerCount).containsOnly("v2");
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }

  @Test
  void systemCanaryRestartsAfterAnOldTaskHasTakenItsCapacity() {
    changeToSystemJob(1, 2, 1, 400);
    job.runSeconds(10);
    fleet.reportEnds(List.of(job.getTask(0)), StopReason.FAILED);
    job.runSeconds(10);

    assertThat(job.listCommands()).containsExactly("v2");
  }

  @Test
  void systemCanaryInANewSlotGetsTheCapacityOfTheTaskThatLeftItsWorker() {
    fleet.addWorkers(1, 400, "dc1");
    fleet.addWorkers(1, 400, "dc2");
    job.setDatacenter("dc2");
    spec.setCount(1).getUpdateBuilder().setCanary(1);
    job.runRelease("v1");
    fleet.runJob(createSpec("filler", 1, 400));
    fleet.runJob(createSpec("waiting", 1, 400));
    job.makeSystemJob();
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(400);
    job.submitRelease("v2");
    job.runSeconds(20);

    assertThat(job.listCommands()).containsExactly("v2");
    assertThat(fixture.getState().getLastTaskId()).isEqualTo(3);
  }

  @Test
  void formerBatchJobIsPromotedOnlyWithAllItsCanaries() {
    fleet.addWorkers(3, 1000, "dc1");
    spec.setType(JobType.BATCH).setCount(4);
    job.runRelease("v1");
    fleet.reportEnds(List.of(job.getTask(3)), StopReason.COMPLETED);
    spec.setType(JobType.SERVICE)
        .getUpdateBuilder()
        .setCanary(3)
        .setMaxSurge(1)
        .setAutoPromote(true);
    job.submitRelease("v2");
    job.runSeconds(10);

    assertThat(job.listCommands()).containsExactlyInAnyOrder("v1", "v1", "v1", "v2");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 10, 20})
  void canaryBesideADisabledFallbackStaysAheadOfALaterJob(int waitSeconds) {
    fleet.addWorkers(1, 100, "dc1");
    spec.setCount(0).getUpdateBuilder().setCanary(1);
    job.runRelease("v1");
    fleet.runJob(createSpec("filler", 1, 100));
    spec.setCount(2);
    job.submitRelease("v2");
    job.runSeconds(2);
    fleet.runJob(createSpec("later", 1, 100));
    job.runSeconds(waitSeconds);
    fixture.stopJob("filler", false);
    fleet.reportUntilSettled();

    assertThat(job.listCommands()).containsExactly("v2");
  }
}
