package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.GangPeers;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tasks of a gang start together and stop together. */
class GangTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  static JobSpec.Builder createGang(String name, int count, int cpuMillis) {
    JobSpec.Builder spec = createSpec(name, count, cpuMillis).setType(JobType.BATCH).setGang(true);
    spec.getRestartBuilder().setMaxAttempts(3);
    return spec;
  }

  private void runGang(JobType type) {
    fleet.addWorkers(4, 1000, "dc1");
    fleet.runJob(createGang("gang", 3, 1000).setType(type));
    assertThat(fixture.getTasks("gang")).hasSize(3);
  }

  private void endTask(int index, StopReason reason) {
    fleet.reportEnds(List.of(fleet.getTask("gang", index)), reason);
  }

  private void assertNewAttempt(int count, long afterTaskId) {
    assertThat(fixture.getTasks("gang"))
        .hasSize(count)
        .allMatch(task -> task.getId() > afterTaskId && !Slots.isStopping(task));
  }

  private long getLastTaskId() {
    return fixture.getState().getLastTaskId();
  }

  @ParameterizedTest
  @CsvSource({
    "BATCH, FAILED, false",
    "BATCH, LEASE_EXPIRED, true",
    "SERVICE, FAILED, true",
    "SERVICE, COMPLETED, false",
    "SERVICE, WORKER_STOPPED, false"
  })
  void endOfOneTaskRestartsAllOnceTheLastHasExited(
      JobType type, StopReason reason, boolean changesLeader) {
    runGang(type);
    long lastTaskId = getLastTaskId();

    endTask(1, reason);
    assertThat(fixture.getTasks("gang"))
        .extracting(Task::getStopReason)
        .containsExactly(StopReason.PEER_STOPPED, StopReason.PEER_STOPPED);
    if (changesLeader) {
      fixture.changeLeader();
    }
    endTask(0, StopReason.JOB_STOPPED);
    fixture.advanceBy(5_000);
    assertThat(getLastTaskId()).isEqualTo(lastTaskId);

    endTask(2, StopReason.JOB_STOPPED);
    assertNewAttempt(3, lastTaskId);
  }

  @Test
  void completedTaskLeavesItsPeersRunningAndTheLastFinishesTheJob() {
    runGang(JobType.BATCH);

    endTask(0, StopReason.COMPLETED);
    assertNewAttempt(2, 0);
    endTask(1, StopReason.COMPLETED);
    endTask(2, StopReason.COMPLETED);

    assertThat(fixture.getJob("gang").record().getFinishedAtMs()).isPositive();
    assertThat(fixture.getJob("gang").record().getFailed()).isFalse();
  }

  @Test
  void completedSlotRunsAgainAndItsEarlierCompletionHidesNoFailure() {
    runGang(JobType.BATCH);
    long lastTaskId = getLastTaskId();
    endTask(0, StopReason.COMPLETED);
    endTask(1, StopReason.FAILED);
    fleet.reportUntilSettled();
    assertNewAttempt(3, lastTaskId);

    endTask(0, StopReason.FAILED);

    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(2);
  }

  @Test
  void attemptsCountForTheWholeGangAndRestartOfFailedSlotsRenewsThem() {
    runGang(JobType.BATCH);
    for (int index = 0; index < 3; index++) {
      assertNewAttempt(3, 0);
      endTask(index, StopReason.FAILED);
      fleet.reportUntilSettled();
    }
    assertThat(fixture.getTasks("gang")).isEmpty();
    assertThat(fixture.getJob("gang").record().getFailed()).isTrue();

    fixture.decideCommand(
        Command.newBuilder()
            .setRestartJob(RestartJob.newBuilder().setName("gang").setOnlyFailed(true)));
    endTask(0, StopReason.FAILED);
    fleet.reportUntilSettled();

    assertNewAttempt(3, 0);
  }

  @Test
  void gangWaitsForTheRestartDelayOfItsFailedTask() {
    fleet.addWorkers(2, 1000, "dc1");
    JobSpec.Builder spec = createGang("gang", 2, 1000);
    spec.getRestartBuilder().setDelayMs(1_000).setMaxDelayMs(1_000);
    fleet.runJob(spec);
    endTask(0, StopReason.FAILED);
    fleet.reportUntilSettled();

    fixture.advanceBy(999);
    assertThat(fixture.getTasks("gang")).isEmpty();
    fixture.advanceBy(1);
    assertNewAttempt(2, 0);
  }

  @ParameterizedTest
  @CsvSource({"SERVICE, 2", "SERVICE, 4", "BATCH, 2", "BATCH, 4"})
  void scalingRestartsTheGang(JobType type, int count) {
    runGang(type);
    long lastTaskId = getLastTaskId();

    fleet.scaleJob("gang", count);
    assertThat(fixture.getTasks("gang")).hasSize(3).allMatch(Slots::isStopping);
    fleet.reportUntilSettled();

    assertNewAttempt(count, lastTaskId);
  }

  @Test
  void updateReplacesAllTasksAndAFailingOneIsReverted() {
    runGang(JobType.SERVICE);
    long stableRevision = fleet.getTask("gang", 0).getRevision();
    JobSpec.Builder spec = createGang("gang", 3, 999).setType(JobType.SERVICE);
    spec.getUpdateBuilder().setAutoRevert(true);

    fixture.putJob(spec);
    assertThat(fixture.getTasks("gang"))
        .hasSize(3)
        .allMatch(task -> task.getStopReason() == StopReason.UPDATED);
    for (int index = 0; index < 3; index++) {
      fleet.reportEnds(fixture.findTasks(Slots::isStopping), StopReason.JOB_STOPPED);
      assertThat(fixture.getTasks("gang")).hasSize(3).allMatch(task -> task.getCpuMillis() == 999);
      endTask(index, StopReason.FAILED);
    }
    fleet.reportUntilSettled();

    assertThat(fixture.getTasks("gang"))
        .hasSize(3)
        .allMatch(task -> task.getRevision() == stableRevision);
  }

  @Test
  void changeOfPriorityRestartsNothing() {
    runGang(JobType.SERVICE);
    long lastTaskId = getLastTaskId();

    fleet.runJob(createGang("gang", 3, 1000).setType(JobType.SERVICE).setPriority(60));

    assertThat(getLastTaskId()).isEqualTo(lastTaskId);
  }

  @ParameterizedTest
  @CsvSource({"SERVICE, 3", "BATCH, 0"})
  void drainMovesAServiceAtOnceAndABatchJobAtItsDeadline(JobType type, int earlyStopCount) {
    runGang(type);
    long lastTaskId = getLastTaskId();
    int workerId = fleet.getTask("gang", 1).getWorkerId();

    fleet.drainWorker(workerId, 5_000);
    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(earlyStopCount);
    fixture.advanceBy(5_000);
    assertThat(fixture.getTasks("gang"))
        .extracting(Task::getStopReason)
        .containsExactly(StopReason.PEER_STOPPED, StopReason.DRAINED, StopReason.PEER_STOPPED);
    fleet.reportUntilSettled();

    assertNewAttempt(3, lastTaskId);
    assertThat(fleet.getWorker(workerId).slots()).isEmpty();
  }

  @Test
  void failedHealthCheckRestartsTheGang() {
    runGang(JobType.SERVICE);

    fleet.reportCheckFailure(List.of(fleet.getTask("gang", 0)), CheckFailure.AT_THRESHOLD);

    assertThat(fixture.getTasks("gang"))
        .extracting(Task::getStopReason)
        .containsExactly(StopReason.UNHEALTHY, StopReason.PEER_STOPPED, StopReason.PEER_STOPPED);
  }

  @Test
  void liveJobCannotChangeGangAndAGangCannotGrowBeyondTheLimit() {
    runGang(JobType.SERVICE);

    assertThat(fixture.putJob(createSpec("gang", 3, 1000)).toString())
        .contains("CONFLICT", "cannot change to gang=false");
    assertThat(
            fixture
                .decideCommand(
                    Command.newBuilder()
                        .setScaleJob(ScaleJob.newBuilder().setName("gang").setCount(1025)))
                .toString())
        .contains("INVALID", "count=1025 must not exceed 1024");
  }

  @Test
  void peersIncludeATaskThatHasAlreadyCompleted() {
    fleet.portCountPerWorker = 10;
    fleet.addWorkers(1, 1000, "dc1");
    fleet.submitRegistration(
        fleet.getWorker(0).info().toBuilder().setAddress("fd00::1").setFirstPort(100));
    JobSpec.Builder spec = createGang("gang", 2, 100);
    spec.getTaskBuilder().getResourcesBuilder().addPortNames("all-reduce");
    fleet.runJob(spec);
    int firstPort = fleet.getTask("gang", 0).getPorts(0);
    endTask(0, StopReason.COMPLETED);
    Task task = fleet.getTask("gang", 1);

    assertThat(
            GangPeers.listVariables(
                fixture.getState(), fixture.getJob("gang"), 1, task, List.of("all-reduce")))
        .extracting(variable -> variable.getName() + "=" + variable.getValue())
        .containsExactly(
            "TILLER_PEERS=fd00::1,fd00::1",
            "TILLER_PEERS_ALL_REDUCE=[fd00::1]:%d,[fd00::1]:%d"
                .formatted(firstPort, task.getPorts(0)));
  }

  private void restartForChangedInputs() {
    fixture.decideCommand(
        Command.newBuilder()
            .setRestartJob(RestartJob.newBuilder().setName("gang").setForChangedInputs(true)));
  }

  private List<String> listAddresses() {
    return fixture.getTasks("gang").stream()
        .map(task -> task.getWorkerId() + ":" + task.getPortsList())
        .toList();
  }

  @Test
  void restartForChangedInputsKeepsTheAddressOfEachSlot() {
    fleet.portCountPerWorker = 100;
    fleet.addWorkers(12, 1000, "dc1");
    JobSpec.Builder spec = createGang("gang", 6, 400).setType(JobType.SERVICE);
    spec.getTaskBuilder().getResourcesBuilder().addPortNames("peer");
    fleet.runJob(spec);
    List<String> addresses = listAddresses();

    for (int restartCount = 0; restartCount < 10; restartCount++) {
      long lastTaskId = getLastTaskId();
      restartForChangedInputs();
      fleet.reportUntilSettled();

      assertNewAttempt(6, lastTaskId);
      assertThat(listAddresses()).isEqualTo(addresses);
    }
  }

  @Test
  void restartLeavesAWorkerThatIsDrainedDuringTheStop() {
    runGang(JobType.SERVICE);
    int drainedId = fleet.getTask("gang", 1).getWorkerId();
    long lastTaskId = getLastTaskId();

    restartForChangedInputs();
    fleet.drainWorker(drainedId, 60_000);
    fleet.reportUntilSettled();

    assertNewAttempt(3, lastTaskId);
    assertThat(fixture.getTasks("gang")).noneMatch(task -> task.getWorkerId() == drainedId);
  }
}
