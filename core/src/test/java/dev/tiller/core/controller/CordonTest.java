package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CordonWorker;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cordoned worker keeps its tasks, and starts only those that can run nowhere else. */
class CordonTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;

  @BeforeEach
  void addWorkers() {
    fleet.addWorkers(3, 1_000, "dc1");
  }

  private void setCordon(int workerId, boolean enable) {
    job.runCommand(
        Command.newBuilder()
            .setCordonWorker(CordonWorker.newBuilder().setName("w" + workerId).setEnable(enable)));
  }

  @Test
  void tasksStayUntilARolloutMovesThem() {
    job.runRelease("v1");
    Task task = job.getTask(0);

    setCordon(task.getWorkerId(), true);
    fixture.advanceBy(RolloutFixture.HOUR_MILLIS / 360);
    assertThat(job.getTask(0)).isEqualTo(task);

    job.runRelease("v2");
    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
    assertThat(job.listWorkerIds()).doesNotContain(task.getWorkerId());
  }

  @Test
  void blockedJobStartsAsSoonAsTheCordonEnds() {
    setCordon(0, true);
    fleet.runJob(createSpec("large", 3, 1_000));
    assertThat(fixture.getTasks("large")).map(Task::getWorkerId).containsExactlyInAnyOrder(1, 2);
    assertThat(fixture.getJob("large").record().getBlockedReason()).contains("cordoned");

    setCordon(0, false);
    assertThat(fixture.getTasks("large")).hasSize(3);
  }

  @Test
  void newSystemJobWaitsForTheEndOfTheCordon() {
    setCordon(0, true);
    job.makeSystemJob();
    job.runRelease("v1");
    assertThat(job.listWorkerIds()).containsExactly(1, 2);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);

    setCordon(0, false);
    assertThat(job.listWorkerIds()).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void systemTaskOrTaskWithAVolumeIsStillRestartedAndUpdated(boolean isSystemJob) {
    if (isSystemJob) {
      job.makeSystemJob();
    } else {
      job.addVolume();
    }
    job.runRelease("v1");
    List<Integer> workerIds = job.listWorkerIds();
    Task failed = job.getTask(0);
    setCordon(failed.getWorkerId(), true);

    fleet.reportEnds(List.of(failed), StopReason.FAILED);
    fixture.advanceBy(2_000);
    fleet.reportUntilSettled();
    assertThat(job.getTask(0).getId()).isGreaterThan(failed.getId());

    job.runRelease("v2");
    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
    assertThat(job.listWorkerIds()).isEqualTo(workerIds);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }

  @Test
  void taskWithAVolumeStartsOnceItsCordonedWorkerIsBack() {
    job.addVolume();
    job.runRelease("v1");
    Task failed = job.getTask(0);
    setCordon(failed.getWorkerId(), true);
    fleet.reportEnds(List.of(failed), StopReason.FAILED);
    fleet.disconnectWorker(failed.getWorkerId());
    fixture.advanceBy(2_000);

    fleet.renewWorker(failed.getWorkerId());

    assertThat(job.getTask(0).getId()).isGreaterThan(failed.getId());
  }

  @Test
  void cordonedWorkerThatReturnsDuringTheSearchIsOffered() {
    job.addVolume();
    job.runRelease("v1");
    Task failed = job.getTask(0);
    setCordon(failed.getWorkerId(), true);
    fleet.reportEnds(List.of(failed), StopReason.FAILED);
    fleet.disconnectWorker(failed.getWorkerId());
    fixture.plannerIds = List.of(2);
    fixture.advanceBy(2_000);
    assertThat(fixture.evaluations).isNotEmpty();

    fleet.renewWorker(failed.getWorkerId());
    fixture.plannerIds = List.of(ControllerFixture.LOCAL_PLANNER_ID);
    fixture.advanceBy(2_000);

    assertThat(job.getTask(0).getId()).isGreaterThan(failed.getId());
  }

  @Test
  void taskWithAVolumeStartsOnItsCordonedWorkerWhileAnotherSlotFitsNowhere() {
    job.addVolume();
    job.spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(600);
    job.runRelease("v1");
    job.scaleJob(4);
    Task failed = job.getTask(0);
    setCordon(failed.getWorkerId(), true);
    fleet.reportEnds(List.of(failed), StopReason.FAILED);
    fleet.disconnectWorker(failed.getWorkerId());
    fixture.advanceBy(2_000);

    fleet.renewWorker(failed.getWorkerId());

    assertThat(job.getTask(0).getId()).isGreaterThan(failed.getId());
    assertThat(fixture.getTasks(RolloutFixture.NAME)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void capacityFreedOnACordonedWorkerGoesOnlyToTheSlotsBoundToIt(boolean isSystemJob) {
    if (isSystemJob) {
      job.makeSystemJob();
    } else {
      job.addVolume();
    }
    job.spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(600);
    job.runRelease("v1");
    Task failed = job.getTask(0);
    fleet.reportEnds(List.of(failed), StopReason.FAILED);
    fleet.runJob(createSpec("urgent", 1, 1_000).setType(JobType.BATCH).setPriority(90));
    fleet.runJob(createSpec("waiting", 1, 500).setPriority(50));
    setCordon(failed.getWorkerId(), true);
    fixture.advanceBy(2_000);
    assertThat(fleet.getSlot(RolloutFixture.NAME, 0).hasTask()).isFalse();

    fleet.reportEnds(fixture.getTasks("urgent"), StopReason.COMPLETED);

    assertThat(job.getTask(0).getId()).isGreaterThan(failed.getId());
    assertThat(fixture.getTasks("waiting")).isEmpty();
  }
}
