package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Task;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobHistoryTest {
  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void registerWorker() {
    fixture.registerWorker("a", 1000, 1);
  }

  private static JobSpec.Builder createRelease(int number) {
    JobSpec.Builder spec = createSpec("job", 1, 10);
    spec.getTaskBuilder().setCommand(0, "v" + number);
    return spec;
  }

  private Code submitWithoutCount(JobSpec.Builder spec) {
    var command = PutJob.newBuilder().setSpec(spec).setKeepCount(true);
    Code code = fixture.decideCommand(Command.newBuilder().setPutJob(command)).getCode();
    fixture.reportAssignedChanges();
    return code;
  }

  private void scaleJob(int count) {
    fixture.decideCommand(
        Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName("job").setCount(count)));
    fixture.reportAssignedChanges();
  }

  @Test
  void submissionWithoutACountKeepsThatOfARunningJob() {
    submitWithoutCount(createRelease(1));
    scaleJob(5);

    assertThat(submitWithoutCount(createRelease(1))).isEqualTo(Code.UNCHANGED);
    assertThat(submitWithoutCount(createRelease(2))).isEqualTo(Code.APPLIED);
    assertThat(fixture.getTasks("job")).hasSize(5);

    fixture.stopJob("job", false);
    submitWithoutCount(createRelease(2));
    assertThat(fixture.getJob("job").getSpec().getCount()).isEqualTo(1);
  }

  /** Returns the job's count after the revert. */
  private int revertJob(long version) {
    fixture.decideCommand(
        Command.newBuilder()
            .setRevertJob(RevertJob.newBuilder().setName("job").setVersion(version)));
    fixture.reportAssignedChanges();
    return fixture.getJob("job").getSpec().getCount();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void revertToADefinitionWithoutACountKeepsTheCount(int version) {
    submitWithoutCount(createRelease(1));
    scaleJob(2);
    submitWithoutCount(createRelease(2));
    scaleJob(4);

    assertThat(revertJob(version)).isEqualTo(4);
    assertThat(revertJob(version)).isEqualTo(4);
  }

  @Test
  void revertOfAScalingCanItselfBeReverted() {
    submitWithoutCount(createRelease(1));
    scaleJob(2);
    scaleJob(4);

    assertThat(revertJob(2)).isEqualTo(2);
    assertThat(revertJob(3)).isEqualTo(4);
  }

  @Test
  void revertRestoresAnExplicitCount() {
    fixture.putJob(createRelease(1).setCount(2));
    submitWithoutCount(createRelease(2));
    scaleJob(3);
    scaleJob(4);

    assertThat(revertJob(3)).isEqualTo(3);
    assertThat(revertJob(1)).isEqualTo(2);
  }

  @Test
  void automaticRevertKeepsACountThatTheFailedDefinitionDidNotSet() {
    submitWithoutCount(createRelease(1));
    fixture.putJob(createRelease(2));
    fixture.decideCommand(
        Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName("job").setCount(4)));
    JobSpec.Builder failing = createRelease(3);
    failing.getUpdateBuilder().setAutoRevert(true).setProgressDeadlineMs(1_000);
    fixture.decideCommand(
        Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(failing).setKeepCount(true)));
    fixture.advanceBy(2_000);

    assertThat(fixture.getJob("job").getCurrentVersion().getRevertedToVersion()).isEqualTo(1);
    assertThat(fixture.getJob("job").getSpec().getCount()).isEqualTo(4);
  }

  @Test
  void scalingsDoNotPushThePreviousReleaseOutOfTheHistory() {
    submitWithoutCount(createRelease(1));
    submitWithoutCount(createRelease(2));
    for (int count = 2; count < 30; count++) {
      scaleJob(count);
    }
    assertThat(fixture.getJob("job").versions()).hasSize(7);

    fixture.decideCommand(
        Command.newBuilder().setRevertJob(RevertJob.newBuilder().setName("job").setVersion(1)));

    assertThat(fixture.getJob("job").getSpec().getTask().getCommand(0)).isEqualTo("v1");
  }

  @Test
  void restartsDoNotPushThePreviousReleaseOutOfTheHistory() {
    submitWithoutCount(createRelease(1));
    submitWithoutCount(createRelease(2));
    for (int restartCount = 0; restartCount < 20; restartCount++) {
      fixture.decideCommand(
          Command.newBuilder().setRestartJob(RestartJob.newBuilder().setName("job")));
      fixture.reportAssignedChanges();
    }

    assertThat(fixture.getJob("job").findVersion(1)).isNotNull();
    assertThat(fixture.getJob("job").versions()).hasSize(7);
  }

  @Test
  void historyKeepsSixReleases() {
    for (int number = 1; number <= 20; number++) {
      submitWithoutCount(createRelease(number));
      scaleJob(number + 1);
    }

    assertThat(fixture.getJob("job").versions().stream().map(v -> v.getRevision()).distinct())
        .hasSize(6);
  }

  @Test
  void historyKeepsTheVersionOfAStoppingPredecessor() {
    submitWithoutCount(createRelease(1).setType(JobType.BATCH));
    Task oldTask = fixture.getTasks("job").getFirst();

    for (int number = 2; number <= 8; number++) {
      fixture.putJob(createRelease(number).setType(JobType.BATCH));
    }
    assertThat(fixture.findTasks(task -> task.getId() == oldTask.getId())).hasSize(1);
    assertThat(fixture.getJob("job").findRevision(oldTask.getRevision())).isNotNull();

    fixture.reportAssignedChanges();
    fixture.putJob(createRelease(9).setType(JobType.BATCH));
    assertThat(fixture.getJob("job").findRevision(oldTask.getRevision())).isNull();
  }

  private Task purgeJobWithIdentity() {
    fixture.checksHistory = true;
    submitWithoutCount(createRelease(1));
    JobSpec.Builder spec = createRelease(2);
    spec.getTaskBuilder().setHasIdentity(true);
    submitWithoutCount(spec);
    fixture.reportAssignedChanges();
    Task task = fixture.getTasks("job").getFirst();
    fixture.stopJob("job", true);
    return task;
  }

  @Test
  void stoppingTaskOfAPurgedJobKeepsItsVersionUntilItHasExited() {
    Task oldTask = purgeJobWithIdentity();

    fixture.putJob(createRelease(3));
    fixture.stopJob("job", true);
    fixture.putJob(createRelease(4));
    fixture.changeLeader();
    fixture.putJob(createRelease(5));

    assertThat(fixture.getJob("job").findTaskVersion(oldTask.getRevision()))
        .extracting(version -> version.getSpec().getTask().getCommand(0))
        .isEqualTo("v2");
    fixture.reportAssignedChanges();
    scaleJob(2);
    assertThat(fixture.getJob("job").findTaskVersion(oldTask.getRevision())).isNull();
  }

  @Test
  void versionOfAPurgedJobIsNoPartOfTheNewJobsHistory() {
    Task oldTask = purgeJobWithIdentity();

    fixture.putJob(createRelease(3));

    assertThat(fixture.getJob("job").getHistory())
        .extracting(JobVersion::getVersion)
        .containsExactly(1L);
    assertThat(fixture.getJob("job").findRevision(oldTask.getRevision())).isNull();
    var revert = RevertJob.newBuilder().setName("job").setVersion(-1);
    assertThat(fixture.decideCommand(Command.newBuilder().setRevertJob(revert)).getCode())
        .isEqualTo(Code.NOT_FOUND);
  }
}
