package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RolloutTest {
  private final ControllerFixture fixture = new ControllerFixture();
  private final JobSpec.Builder spec = createSpec("job", 3, 100);

  @BeforeEach
  void runFirstVersion() {
    fixture.registerWorker("a", 1000, 1);
    fixture.registerWorker("b", 1000, 2);
    spec.getUpdateBuilder().setMaxParallel(1).setAutoRevert(true);
    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    spec.getTaskBuilder().setCommand(0, "v2");
  }

  private List<Task> findTasksOfVersion(long version) {
    return fixture.findTasks(task -> task.getJobVersion() == version && !Slots.isStopping(task));
  }

  private Rollout getRollout() {
    return fixture.getJob("job").record().getRollout();
  }

  @Test
  void nextSlotIsUpdatedOnlyOnceThePreviousIsHealthy() {
    fixture.putJob(spec);
    for (int expectedCount = 1; expectedCount <= 3; expectedCount++) {
      assertThat(findTasksOfVersion(2)).hasSize(expectedCount);
      assertThat(getRollout().getStatus()).isEqualTo(Rollout.Status.RUNNING);
      fixture.changeLeader();
      fixture.reportAssignedChanges();
    }
    assertThat(getRollout().getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }

  @Test
  void failingVersionTakesOneSlotAndIsReverted() {
    fixture.putJob(spec);
    fixture.reportTask(fixture.findTasks(Slots::isStopping).getFirst(), StopReason.JOB_STOPPED);
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(findTasksOfVersion(1)).hasSize(2);
      fixture.reportTask(findTasksOfVersion(2).getFirst(), StopReason.FAILED);
    }
    fixture.reportAssignedChanges();

    assertThat(fixture.getJob("job").getSpec().getTask().getCommand(0)).isEqualTo("v1");
    assertThat(getRollout().getFailedVersion()).isEqualTo(2);
    assertThat(getRollout().getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
    assertThat(findTasksOfVersion(1)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void versionThatFitsNowhereTakesOneSlotUntilTheDeadline(int count) {
    spec.setCount(count).getUpdateBuilder().setProgressDeadlineMs(10_000);
    fixture.putJob(spec);
    for (int slot = 0; slot < count; slot++) {
      fixture.reportAssignedChanges();
    }
    assertThat(getRollout().getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);

    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(2000);
    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    assertThat(fixture.getTasks("job")).hasSize(count - 1);

    fixture.advanceBy(10_000);
    fixture.reportAssignedChanges();
    assertThat(getRollout().getFailedVersion()).isEqualTo(3);
    assertThat(fixture.getTasks("job")).hasSize(count).allMatch(Task::getHealthy);
  }

  @Test
  void rolloutFailsAtItsProgressDeadline() {
    spec.getUpdateBuilder().setAutoRevert(false).setProgressDeadlineMs(10_000);
    fixture.putJob(spec);
    fixture.advanceBy(9_999);
    assertThat(getRollout().getStatus()).isEqualTo(Rollout.Status.RUNNING);
    fixture.advanceBy(1);
    assertThat(getRollout().getStatus()).isEqualTo(Rollout.Status.FAILED);
    assertThat(findTasksOfVersion(1)).hasSize(2);
  }

  @Test
  void slotsOutsideTheCanaryKeepTheStableVersionUntilPromotion() {
    spec.getUpdateBuilder().setCanary(1).setMaxParallel(0);
    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    fixture.reportTask(findTasksOfVersion(1).getFirst(), StopReason.FAILED);
    assertThat(getRollout().getStatus()).isEqualTo(Rollout.Status.AWAITING_PROMOTION);
    assertThat(findTasksOfVersion(1)).hasSize(2);

    fixture.decideCommand(
        Command.newBuilder().setPromoteJob(PromoteJob.newBuilder().setName("job")));

    assertThat(findTasksOfVersion(2)).hasSize(3);
  }

  @Test
  void drainMovesOneTaskAtATimeUntilItsDeadline() {
    fixture.stopJob("job", true);
    fixture.reportAssignedChanges();
    drainWorker("b", true);
    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    drainWorker("b", false);

    drainWorker("a", true);
    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(1);
    fixture.reportAssignedChanges();
    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();

    fixture.advanceBy(30_000);
    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(2);
  }

  private void drainWorker(String name, boolean enable) {
    fixture.decideCommand(
        Command.newBuilder()
            .setDrainWorker(
                DrainWorker.newBuilder().setName(name).setEnable(enable).setDeadlineMs(30_000)));
  }

  @Test
  void historyIsBoundedButKeepsTheStableVersion() {
    for (int version = 2; version < 20; version++) {
      spec.getTaskBuilder().setCommand(0, "v" + version);
      fixture.putJob(spec);
    }
    assertThat(fixture.getJob("job").versions()).hasSizeLessThanOrEqualTo(9);
    assertThat(fixture.getJob("job").findVersion(1)).isNotNull();
  }
}
