package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which changes of a job start tasks again, and which do not. */
class RerunTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;

  @BeforeEach
  void addWorker() {
    fleet.addWorkers(1, 10_000, "dc1");
  }

  private void restartJob(String name) {
    fixture.decideCommand(
        Command.newBuilder().setRestartJob(RestartJob.newBuilder().setName(name)));
  }

  private void completeTasks(String name) {
    fleet.reportEnds(fixture.getTasks(name), StopReason.COMPLETED);
  }

  private void runUntilIdle() {
    fleet.reportUntilSettled();
    if (spec.getType() == JobType.BATCH) {
      completeTasks(NAME);
    }
  }

  private void setQuota(int cpuMillis) {
    fixture.decideCommand(
        Command.newBuilder()
            .setPutNamespace(
                Namespace.newBuilder().setName("default").setQuotaCpuMillis(cpuMillis)));
  }

  /** N128. */
  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "BATCH"})
  void revertAcrossARestartStartsNoTask(JobType type) {
    fixture.putJob(spec.setType(type));
    runUntilIdle();
    restartJob(NAME);
    runUntilIdle();
    fixture.putJob(spec.setPriority(60));
    long lastTaskId = fixture.getState().getLastTaskId();

    assertThat(job.revertJob(1)).isEqualTo(Code.APPLIED);

    assertThat(job.getJob().getSpec().getPriority()).isEqualTo(50);
    assertThat(fixture.getState().getLastTaskId()).isEqualTo(lastTaskId);
  }

  /** N128. */
  @Test
  void failedRevertAcrossARestartReplacesOneSlot() {
    job.runRelease("bad");
    job.runRelease("v2");
    restartJob(NAME);
    fleet.reportUntilSettled();
    List<Task> otherTasks = fixture.getTasks(NAME).subList(1, 3);
    Command.Builder revert = Command.newBuilder();
    revert.getRevertJobBuilder().setName(NAME).setVersion(1);

    fixture.decideCommand(revert);
    job.runSeconds(30);

    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
    assertThat(fixture.getTasks(NAME)).containsAll(otherTasks);
  }

  @Test
  void revertCancelsAnUnfinishedRestart() {
    job.runRelease("v1");
    List<Task> otherTasks = fixture.getTasks(NAME).subList(1, 3);
    restartJob(NAME);

    assertThat(job.revertJob(1)).isEqualTo(Code.APPLIED);

    assertThat(fixture.getTasks(NAME)).containsAll(otherTasks);
  }

  /** N259. */
  @Test
  void revertToAnUnfinishedRestartKeepsIt() {
    job.runRelease("v1");
    long lastTaskId = fixture.getState().getLastTaskId();
    restartJob(NAME);
    restartJob(NAME);

    job.revertJob(2);

    assertThat(fixture.getTasks(NAME)).hasSize(3).allMatch(task -> task.getId() > lastTaskId);
  }

  @Test
  void revertAcrossARestartDoesNotPromoteTheCurrentCanary() {
    spec.getUpdateBuilder().setCanary(1).setAutoPromote(true);
    job.runRelease("v1");
    job.runRelease("v2");
    restartJob(NAME);
    fleet.reportUntilSettled();
    spec.setPriority(60).getUpdateBuilder().setAutoPromote(false);
    job.runRelease("v3");
    job.promoteJob();
    restartJob(NAME);
    fleet.reportUntilSettled();
    long promotedVersion = job.getJob().record().getVersion() - 1;
    job.runRelease("v4");
    job.promoteJob();
    spec.setPriority(70);
    job.runRelease("v3");

    job.revertJob(promotedVersion);

    assertThat(job.getStatus()).isEqualTo(Rollout.Status.AWAITING_PROMOTION);
    assertThat(job.getRollout().getPromoted()).isFalse();
  }

  /** N130. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void templateThatBecomesAJobRuns(boolean hasSchedule) {
    fixture.putJob(spec.setType(JobType.BATCH));
    completeTasks(NAME);
    JobSpec.Builder template = spec.clone();
    if (hasSchedule) {
      template.getScheduleBuilder().setCron("30 1 1 6 *").setTimeZone("UTC");
    } else {
      template.getParametersBuilder().addRequired("REGION");
    }
    fixture.putJob(template);

    fixture.putJob(spec);

    assertThat(fixture.getTasks(NAME)).hasSize(3);
  }

  /** N136. */
  @Test
  void changeOfACompletedJobNeedsQuotaOnlyIfItStartsATask() {
    fixture.putJob(spec.setType(JobType.BATCH));
    completeTasks(NAME);
    setQuota(50);

    assertThat(fixture.putJob(spec.setPriority(40)).getCode()).isEqualTo(Code.APPLIED);
    assertThat(fixture.putJob(spec.setCount(2)).getCode()).isEqualTo(Code.APPLIED);
    assertThat(fixture.putJob(spec.setCount(3)).getCode()).isEqualTo(Code.APPLIED);
    assertThat(fixture.putJob(spec.setCount(4)).getCode()).isEqualTo(Code.CONFLICT);
    assertThat(job.getJob().record().getFinishedAtMs()).isPositive();
    assertThat(fixture.getTasks(NAME)).isEmpty();
  }

  /** N136. */
  @Test
  void changeOfAFailedJobNeedsQuotaOnlyIfItStartsATask() {
    spec.setType(JobType.BATCH).getRestartBuilder().setMaxAttempts(1);
    fixture.putJob(spec);
    fleet.reportEnds(List.of(job.getTask(2)), StopReason.FAILED);
    completeTasks(NAME);
    setQuota(50);

    assertThat(fixture.putJob(spec.setPriority(40)).getCode()).isEqualTo(Code.APPLIED);
    assertThat(job.getJob().record().getFailed()).isTrue();
    JobSpec.Builder retry = spec.clone();
    retry.getRestartBuilder().setMaxAttempts(2);
    assertThat(fixture.putJob(retry).getCode()).isEqualTo(Code.CONFLICT);
    assertThat(fixture.putJob(spec.setCount(2)).getCode()).isEqualTo(Code.APPLIED);
    assertThat(job.getJob().record().getFailed()).isFalse();
    assertThat(job.getJob().record().getFinishedAtMs()).isPositive();

    setQuota(300);
    job.scaleJob(3);
    assertThat(fixture.getTasks(NAME)).hasSize(1);
  }

  /** N212. */
  @Test
  void newSlotOfAFinishedJobWaitsForItsDependencies() {
    fixture.putJob(createSpec("import", 1, 100).setType(JobType.BATCH));
    fixture.putJob(spec.setType(JobType.BATCH).addDependsOn("import"));
    completeTasks("import");
    completeTasks(NAME);
    restartJob("import");

    job.scaleJob(4);
    assertThat(fixture.getTasks(NAME)).isEmpty();

    completeTasks("import");
    assertThat(fixture.getTasks(NAME)).hasSize(1);
  }

  @Test
  void jobThatIsScaledThroughZeroWaitsForItsDependencies() {
    fixture.putJob(createSpec("import", 1, 100).setType(JobType.BATCH));
    fixture.putJob(spec.setType(JobType.BATCH).addDependsOn("import"));
    completeTasks("import");
    completeTasks(NAME);
    restartJob("import");

    job.scaleJob(0);
    job.scaleJob(4);
    assertThat(fixture.getTasks(NAME)).isEmpty();

    completeTasks("import");
    assertThat(fixture.getTasks(NAME)).hasSize(1);
  }

  /** N252. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void undoneScaleUpCompletesTheJobWithoutItsDependency(boolean isPurged) {
    fixture.putJob(createSpec("import", 1, 100).setType(JobType.BATCH));
    fixture.putJob(spec.setType(JobType.BATCH).addDependsOn("import"));
    completeTasks("import");
    completeTasks(NAME);
    fixture.stopJob("import", isPurged);
    job.scaleJob(4);
    assertThat(job.getJob().record().getFailed()).isEqualTo(!isPurged);

    job.scaleJob(3);

    assertThat(job.getJob().record().getFinishedAtMs()).isPositive();
    assertThat(job.getJob().record().getFailed()).isFalse();
    assertThat(job.getJob().record().getBlockedReason()).isEmpty();
  }

  /** N214. */
  @Test
  void storedChangeOfTypeEndsARebalance() {
    job.runRelease("v1");
    job.submitRelease("v2");
    fixture.decideCommand(
        Command.newBuilder().setRebalanceJob(RebalanceJob.newBuilder().setName(NAME)));
    fleet.addWorkers(1, 10_000, "dc1");

    spec.setType(JobType.BATCH);
    job.storeRelease("v2");
    long lastTaskId = fixture.getState().getLastTaskId();
    fleet.reportUntilSettled();

    assertThat(fixture.getTasks(NAME)).hasSize(3).allMatch(task -> task.getId() <= lastTaskId);
    assertThat(job.getJob().record().getRebalanceSequence()).isZero();
  }
}
