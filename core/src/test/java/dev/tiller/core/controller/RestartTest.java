package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.StopTask;
import dev.tiller.core.model.Task;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A user's restart of a job, and stop of a task. */
class RestartTest {
  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void registerWorker() {
    fixture.registerWorker("w1", 100_000, 1);
  }

  private static JobSpec.Builder createImageSpec() {
    JobSpec.Builder spec = createSpec("job", 1, 100);
    spec.getTaskBuilder().clearCommand().setImage("app").setStopSignal("SIGTERM");
    return spec;
  }

  private void revertTo(long version) {
    fixture.decideCommand(
        Command.newBuilder()
            .setRevertJob(RevertJob.newBuilder().setName("job").setVersion(version)));
  }

  private long countTasksCreatedBy(Runnable change) {
    long lastTaskId = fixture.getState().getLastTaskId();
    change.run();
    for (int round = 0; round < 3; round++) {
      fixture.reportAssignedChanges();
    }
    return fixture.getState().getLastTaskId() - lastTaskId;
  }

  @Test
  void explicitDefaultStopSignalReplacesTheTasksThatHaveTheImagesSignal() {
    Runnable putLegacy = () -> fixture.putJob(createImageSpec());
    Runnable putImplicit = () -> fixture.putJob(createImageSpec().setUsesImageStopSignal(true));
    Runnable putExplicit =
        () -> fixture.putJob(createImageSpec().setOverridesImageStopSignal(true));

    assertThat(
            Stream.of(putLegacy, putExplicit, putImplicit, putExplicit, putExplicit)
                .map(this::countTasksCreatedBy))
        .containsExactly(1L, 1L, 1L, 1L, 0L);
  }

  @Test
  void explicitDefaultStopSignalIsNoRestart() {
    fixture.putJob(createImageSpec().setUsesImageStopSignal(true));

    fixture.putJob(createImageSpec().setOverridesImageStopSignal(true));

    // An automatic revert would continue a restart, and replace the stable version's tasks.
    assertThat(fixture.getJob("job").getSpec().getRestartId()).isZero();
  }

  @Test
  void removalOfTheExplicitDefaultStopSignalAndItsRevertReplaceTheTasks() {
    Runnable putImplicit = () -> fixture.putJob(createImageSpec().setUsesImageStopSignal(true));
    Runnable putExplicit =
        () -> fixture.putJob(createImageSpec().setOverridesImageStopSignal(true));

    assertThat(
            Stream.of(putExplicit, putImplicit, () -> revertTo(1), () -> revertTo(2))
                .map(this::countTasksCreatedBy))
        .containsExactly(1L, 1L, 1L, 1L);
  }

  @Test
  void removalOfTheExplicitDefaultStopSignalReplacesTheTasksOfALegacyJob() {
    // Version 0.2.0 stores neither flag. The unchanged submission shows that the field is set.
    fixture.putJob(createImageSpec());
    fixture.putJob(createImageSpec().setOverridesImageStopSignal(true));
    fixture.reportAssignedChanges();

    long createdTaskCount =
        countTasksCreatedBy(() -> fixture.putJob(createImageSpec().setUsesImageStopSignal(true)));

    assertThat(createdTaskCount).isEqualTo(1);
  }

  @Test
  void restartReplacesOneTaskAtATimeAndTheSameSpecThenChangesNothing() {
    JobSpec.Builder spec = createSpec("job", 3, 100);
    spec.getUpdateBuilder().setMaxParallel(1).setCanary(1);
    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    long lastTaskId = fixture.getState().getLastTaskId();

    restartJob();
    for (int round = 0; round < 9; round++) {
      assertThat(fixture.getJob("job").getSummary().healthyCount()).isGreaterThanOrEqualTo(2);
      fixture.reportAssignedChanges();
    }

    assertThat(fixture.getTasks("job")).hasSize(3).allMatch(task -> task.getId() > lastTaskId);
    assertThat(fixture.getJob("job").record().getRollout().getStatus())
        .isEqualTo(Rollout.Status.SUCCEEDED);
    assertThat(fixture.putJob(spec).getCode()).isEqualTo(Code.UNCHANGED);
  }

  @Test
  void restartDoesNotSkipTheCanariesOfAnUpdate() {
    JobSpec.Builder spec = createSpec("job", 3, 100);
    spec.getUpdateBuilder().setCanary(1).setAutoPromote(true);
    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    spec.getTaskBuilder().setCommand(0, "v2");
    fixture.putJob(spec);

    restartJob();

    assertThat(fixture.getJob("job").record().getRollout().getPromoted()).isFalse();
  }

  @Test
  void restartIsRefusedWhileACanaryAwaitsPromotion() {
    JobSpec.Builder spec = createSpec("job", 3, 100);
    spec.getUpdateBuilder().setCanary(1);
    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    spec.getTaskBuilder().setCommand(0, "v2");
    fixture.putJob(spec);
    fixture.reportAssignedChanges();

    var restart = Command.newBuilder().setRestartJob(RestartJob.newBuilder().setName("job"));
    CommandResult result = fixture.decideCommand(restart);

    assertThat(result.getCode()).isEqualTo(CommandResult.Code.CONFLICT);
    assertThat(result.getMessage()).contains("promote");
    assertThat(fixture.getJob("job").record().getVersion()).isEqualTo(2);
  }

  @Test
  void restartRunsACompletedBatchJobAgain() {
    fixture.putJob(createSpec("job", 1, 100).setType(JobType.BATCH));
    fixture.reportTask(fixture.getTasks("job").getFirst(), StopReason.COMPLETED);

    restartJob();

    assertThat(fixture.getTasks("job")).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "BATCH", "SYSTEM"})
  void stoppedTaskIsReplacedWithoutAFailure(JobType type) {
    fixture.putJob(createSpec("job", type == JobType.SYSTEM ? 0 : 1, 100).setType(type));
    fixture.reportAssignedChanges();
    Task task = fixture.getTasks("job").getFirst();
    int slotIndex = fixture.getJob("job").slots().toList().getFirst().getIndex();
    var stop =
        StopTask.newBuilder().setJobName("job").setSlotIndex(slotIndex).setTaskId(task.getId());

    assertThat(fixture.decideCommand(Command.newBuilder().setStopTask(stop)).getCode())
        .isEqualTo(Code.APPLIED);
    fixture.reportAssignedChanges();
    fixture.reportAssignedChanges();

    List<Task> tasks = fixture.getTasks("job");
    assertThat(tasks)
        .singleElement()
        .matches(next -> next.getId() > task.getId() && next.getHealthy());
    assertThat(fixture.getJob("job").slots().get(slotIndex).getFailureCount()).isZero();
    assertThat(fixture.decideCommand(Command.newBuilder().setStopTask(stop)).getCode())
        .isEqualTo(Code.UNCHANGED);
    assertThat(fixture.getTasks("job")).isEqualTo(tasks);
  }

  @Test
  void stopOfAnEmptySlotChangesNothing() {
    fixture.putJob(createSpec("job", 1, 100).setType(JobType.BATCH));
    fixture.reportTask(fixture.getTasks("job").getFirst(), StopReason.COMPLETED);

    CommandResult result =
        fixture.decideCommand(
            Command.newBuilder().setStopTask(StopTask.newBuilder().setJobName("job")));

    assertThat(result.getCode()).isEqualTo(Code.UNCHANGED);
  }

  private void restartJob() {
    CommandResult result =
        fixture.decideCommand(
            Command.newBuilder().setRestartJob(RestartJob.newBuilder().setName("job")));
    assertThat(result.getCode()).isEqualTo(Code.APPLIED);
  }
}
