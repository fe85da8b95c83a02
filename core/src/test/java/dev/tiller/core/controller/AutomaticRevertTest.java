package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static dev.tiller.core.model.Rollout.Status.FAILED;
import static dev.tiller.core.model.Rollout.Status.SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.state.StateBudget;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An automatic revert undoes only the failed change, within the namespace's limits. */
class AutomaticRevertTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;

  @BeforeEach
  void runFirstRelease() {
    fleet.addWorkers(2, 10_000, "dc1");
    job.runRelease("v1");
  }

  private JobSpec failRollout() {
    fixture.advanceBy(DEADLINE_MILLIS);
    assertThat(job.getJob().getSpec().getTask().getCommand(0)).isEqualTo("v1");
    return job.getJob().getSpec();
  }

  private void setLimits(Namespace.Builder limits) {
    fixture.decideCommand(Command.newBuilder().setPutNamespace(limits.setName("default")));
  }

  @Test
  void stateBudgetKeepsRoomForTheRevertOfALowerCount() {
    long budgetBytes = 1 << 20;
    fixture.controller.recordStateBudget(budgetBytes);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(1);
    spec.setCount(1_500).getUpdateBuilder().setMaxParallel(0);
    job.runRelease("v1");
    spec.setCount(1);
    job.submitRelease("v2");
    fleet.reportEnds(fixture.findTasks(Slots::isStopping), StopReason.SCALED_DOWN);
    fixture.putJob(createSpec("other", 1_500, 1));

    assertThat(failRollout().getCount()).isEqualTo(1_500);
    assertThat(StateBudget.getChargeBytes(fixture.getState())).isLessThan(budgetBytes);
  }

  @Test
  void stateBudgetKeepsRoomForTheCountThatAQuotaHasDeferred() {
    long budgetBytes = 1 << 20;
    fixture.controller.recordStateBudget(budgetBytes);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(1);
    spec.setCount(1_500).getUpdateBuilder().setMaxParallel(0);
    job.runRelease("v1");
    spec.setCount(1);
    job.submitRelease("v2");
    fleet.reportEnds(fixture.findTasks(Slots::isStopping), StopReason.SCALED_DOWN);
    setLimits(Namespace.newBuilder().setQuotaCpuMillis(10));
    assertThat(failRollout().getCount()).isEqualTo(1);
    setLimits(Namespace.newBuilder().setQuotaCpuMillis(10_000));
    fixture.putJob(createSpec("other", 1_500, 1));
    fleet.reportUntilSettled();

    assertThat(job.getJob().getSpec().getCount()).isEqualTo(1_500);
    assertThat(StateBudget.getChargeBytes(fixture.getState())).isLessThan(budgetBytes);
  }

  @Test
  void revertToASystemJobAddsNoChargeForItsSlots() {
    fleet.addWorkers(100, 1000, "dc1");
    job.makeSystemJob();
    spec.getUpdateBuilder().setMaxParallel(0);
    fixture.stopJob(spec.getName(), /* purge= */ false);
    job.runRelease("v1");
    spec.setType(JobType.SERVICE).setCount(1);
    job.storeRelease("v2");
    fleet.reportEnds(fixture.findTasks(Slots::isStopping), StopReason.SCALED_DOWN);
    long chargeBytes = StateBudget.getChargeBytes(fixture.getState());

    assertThat(failRollout().getType()).isEqualTo(JobType.SYSTEM);
    // The revert adds one version, of about 1 kB.
    assertThat(StateBudget.getChargeBytes(fixture.getState())).isLessThan(chargeBytes + 2_000);
  }

  private long getCpuUsage() {
    return fixture.getState().getNamespaces().getUsage("default").getTotalCpuMillis(2);
  }

  @Test
  void countOfTheFailedDefinitionIsUndone() {
    spec.setCount(1);
    job.submitRelease("v2");

    assertThat(failRollout().getCount()).isEqualTo(3);
  }

  @Test
  void scalingBeforeTheFailedVersionIsKept() {
    job.submitRelease("v2");
    fleet.scaleJob(NAME, 5);
    spec.setCount(5);
    job.submitRelease("v3");

    assertThat(failRollout().getCount()).isEqualTo(5);
  }

  @Test
  void scalingThatHasLeftTheHistoryIsKept() {
    job.submitRelease("v2");
    fleet.scaleJob(NAME, 5);
    spec.setCount(5);
    for (int number = 3; number < 12; number++) {
      job.submitRelease("v" + number);
    }

    assertThat(failRollout().getCount()).isEqualTo(5);
  }

  @Test
  void scalingThatBeganTheRolloutIsKept() {
    job.scaleJob(0);
    spec.setCount(0);
    job.runRelease("v2");
    fleet.scaleJob(NAME, 4);

    assertThat(failRollout().getCount()).isEqualTo(4);
  }

  @Test
  void scalingToTheCountOfTheFailingVersionIsKept() {
    spec.setCount(5);
    job.submitRelease("v2");
    fleet.scaleJob(NAME, 5);
    fleet.scaleJob(NAME, 5);

    assertThat(job.getJob().record().getVersion()).isEqualTo(3);
    assertThat(failRollout().getCount()).isEqualTo(5);
  }

  @Test
  void laterChangesThatReplaceNoTaskAreKept() {
    job.submitRelease("v2");
    spec.setPriority(70)
        .setMaxUnavailable(2)
        .setShutdownDelayMs(5)
        .getRestartBuilder()
        .setMaxAttempts(9);
    job.submitRelease("v2");

    spec.getTaskBuilder().setCommand(0, "v1");
    assertThat(failRollout()).isEqualTo(spec.build());
  }

  @Test
  void unfinishedRestartContinuesAfterTheRevertOfALaterVersion() {
    long lastTaskId = fixture.getState().getLastTaskId();
    fixture.decideCommand(
        Command.newBuilder().setRestartJob(RestartJob.newBuilder().setName(NAME)));
    job.submitRelease("v2");
    failRollout();
    fleet.reportUntilSettled();

    assertThat(fixture.getTasks(NAME)).hasSize(3).allMatch(task -> task.getId() > lastTaskId);
  }

  @ParameterizedTest
  @CsvSource({"SERVICE, 4, 0, 100", "SERVICE, 1, 3, 100", "SYSTEM, 0, 0, 200"})
  void revertStaysWithinTheQuota(JobType type, int count, int maxSurge, int cpuMillis) {
    spec.setType(type).setCount(count).getUpdateBuilder().setMaxSurge(maxSurge);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(cpuMillis);
    job.storeRelease("v1");
    fleet.reportUntilSettled();
    setLimits(Namespace.newBuilder().setQuotaCpuMillis(400));
    spec.setType(JobType.SERVICE).setCount(1).getUpdateBuilder().setMaxSurge(0);
    job.storeRelease("bad");
    job.runSeconds(3);
    assertThat(fixture.putJob(createSpec("other", 1, 200)).getCode()).isEqualTo(Code.APPLIED);
    job.runSeconds(10);

    assertThat(getCpuUsage()).isLessThanOrEqualTo(400);
    assertThat(job.getRollout().getDetail()).contains("quota");
    assertThat(job.getStatus()).isEqualTo(type == JobType.SYSTEM ? FAILED : SUCCEEDED);
  }

  @Test
  void revertDoesNotRaiseThePriorityAboveTheLimit() {
    setLimits(Namespace.newBuilder().setMaxPriority(30));
    spec.setPriority(20);
    job.submitRelease("v2");

    assertThat(failRollout().getPriority()).isEqualTo(30);
  }

  /** Returns the count after the revert from two large tasks to six of 100m. */
  private int revertLargerTasks(int cpuMillis) {
    fleet.runJob(spec.setCount(6));
    spec.setCount(2).getTaskBuilder().getResourcesBuilder().setCpuMillis(cpuMillis);
    job.submitRelease("v2");
    fleet.reportEnds(fixture.getTasks(NAME).subList(2, 6), StopReason.SCALED_DOWN);
    setLimits(Namespace.newBuilder().setQuotaCpuMillis(1000));
    return failRollout().getCount();
  }

  @Test
  void revertCountsOnlyTheFailedVersionsSlotsAtItsSize() {
    assertThat(revertLargerTasks(300)).isEqualTo(6);
  }

  @Test
  void revertRestoresACountThatFitsOnceTheFailedTasksAreGone() {
    assertThat(revertLargerTasks(500)).isEqualTo(2);
    fixture.changeLeader();
    job.runSeconds(10);

    assertThat(job.getJob().getSpec().getCount()).isEqualTo(6);
    assertThat(job.getRollout().getDetail()).doesNotContain("quota");
  }

  @ParameterizedTest
  @CsvSource({"scale, 2", "put, 2", "putWithoutCount, 6", "restart, 6"})
  void onlyACountThatAUserSetsReplacesTheDeferredOne(String change, int expectedCount) {
    revertLargerTasks(500);
    JobSpec.Builder current = job.getJob().getSpec().toBuilder();
    Command.Builder command = Command.newBuilder();
    switch (change) {
      case "scale" -> command.getScaleJobBuilder().setName(NAME).setCount(2);
      case "put" -> command.getPutJobBuilder().setSpec(current);
      case "restart" -> command.getRestartJobBuilder().setName(NAME);
      default -> command.getPutJobBuilder().setSpec(current.setPriority(60)).setKeepCount(true);
    }
    fixture.decideCommand(command);
    job.runSeconds(10);

    assertThat(job.getJob().getSpec().getCount()).isEqualTo(expectedCount);
  }

  @Test
  void laterChangeOfSurgeAfterIsKept() {
    job.submitRelease("v2");
    spec.setSurgeAfterMs(10_000);
    job.submitRelease("v2");

    assertThat(failRollout().getSurgeAfterMs()).isEqualTo(10_000);
  }

  @Test
  void laterChangeOfTheUpdatePolicyIsKept() {
    spec.getUpdateBuilder().setMaxParallel(3);
    job.submitRelease("v2");
    spec.getUpdateBuilder().setCanary(2).setAutoPromote(true).setMaxSurge(1).setMinHealthyMs(5);
    job.submitRelease("v2");

    assertThat(failRollout().getUpdate())
        .isEqualTo(spec.getUpdateBuilder().setMaxParallel(1).build());
  }

  @Test
  void keptUpdatePolicySuitsTheStableVersion() {
    job.addVolume();
    spec.getUpdateBuilder().setMinHealthyMs(30_000);
    job.runRelease("v1");
    spec.getTaskBuilder().clearVolumes();
    spec.getUpdateBuilder().setMinHealthyMs(1_000);
    job.submitRelease("v2");
    spec.getUpdateBuilder().setMaxSurge(1).setProgressDeadlineMs(20_000);
    job.submitRelease("v2");

    assertThat(failRollout().getUpdate())
        .returns(0, UpdatePolicy::getMaxSurge)
        .returns(30_000, UpdatePolicy::getMinHealthyMs)
        .returns(DEADLINE_MILLIS, UpdatePolicy::getProgressDeadlineMs);
  }
}
