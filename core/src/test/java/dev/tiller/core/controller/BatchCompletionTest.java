package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.BatchRuns;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** When the slot of a batch job runs again after its task has ended. */
class BatchCompletionTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;

  @BeforeEach
  void addWorkers() {
    fleet.addWorkers(2, 10_000, "dc1");
    spec.setType(JobType.BATCH).getRestartBuilder().setMaxAttempts(1);
  }

  private void startJob() {
    fixture.putJob(spec);
    fleet.reportUntilSettled();
  }

  /** Completes slots 0 and 1, and gives up slot 2. */
  private void runUntilFailure() {
    startJob();
    fleet.reportEnds(List.of(job.getTask(0), job.getTask(1)), StopReason.COMPLETED);
    fleet.reportEnds(List.of(job.getTask(2)), StopReason.OUT_OF_MEMORY);
    assertThat(job.getJob().record().getFailed()).isTrue();
  }

  private void submitMemory(int memoryMib) {
    spec.getTaskBuilder().getResourcesBuilder().setMemoryMib(memoryMib);
    fixture.putJob(spec);
  }

  private List<Integer> listLiveIndexes() {
    return job.getJob().slots().toList().stream()
        .filter(Slot::hasTask)
        .map(Slot::getIndex)
        .toList();
  }

  static Stream<Consumer<JobSpec.Builder>> listChangesThatKeepCompletions() {
    return Stream.of(
        spec -> spec.getTaskBuilder().getResourcesBuilder().setMemoryMib(2),
        spec -> spec.getTaskBuilder().setTimeoutMs(60_000),
        spec -> spec.getTaskBuilder().setLeaseMs(60_000),
        spec -> spec.getTaskBuilder().setStopTimeoutMs(60_000),
        spec -> spec.getPlacementBuilder().addDatacenters("dc1"));
  }

  /** N714. */
  @ParameterizedTest
  @MethodSource("listChangesThatKeepCompletions")
  void changeOfLimitsOrPlacementRunsOnlyTheFailedSlot(Consumer<JobSpec.Builder> change) {
    runUntilFailure();

    change.accept(spec);
    startJob();

    assertThat(listLiveIndexes()).containsExactly(2);
    fleet.reportEnds(List.of(job.getTask(2)), StopReason.COMPLETED);
    assertThat(job.getJob().record().getFinishedAtMs()).isPositive();
    assertThat(job.getJob().record().getFailed()).isFalse();
    assertThat(BatchRuns.countEnds(job.getJob())).isEqualTo(new BatchRuns.EndCounts(3, 0, 0));
  }

  @Test
  void completionsOutlastTheHistoryAndALeaderChange() {
    runUntilFailure();

    for (int memoryMib = 2; memoryMib < 12; memoryMib++) {
      submitMemory(memoryMib);
      fixture.changeLeader();
      fleet.reportUntilSettled();
      assertThat(listLiveIndexes()).containsExactly(2);
      fleet.reportEnds(List.of(job.getTask(2)), StopReason.OUT_OF_MEMORY);
    }

    assertThat(job.getJob().record().getEquivalentRevisionsList()).hasSize(1);
  }

  @Test
  void changeOfTheCommandRunsEverySlot() {
    runUntilFailure();
    submitMemory(2);

    spec.getTaskBuilder().setCommand(0, "v2");
    startJob();

    assertThat(listLiveIndexes()).containsExactly(0, 1, 2);
  }

  @Test
  void restartRunsEverySlot() {
    runUntilFailure();
    submitMemory(2);

    job.runCommand(Command.newBuilder().setRestartJob(RestartJob.newBuilder().setName(NAME)));
    fleet.reportUntilSettled();

    assertThat(listLiveIndexes()).containsExactly(0, 1, 2);
  }

  @Test
  void taskThatCompletesDuringTheChangeHasNoSuccessor() {
    startJob();
    Task completing = job.getTask(0);

    submitMemory(2);
    assertThat(job.getTask(0).getId()).isEqualTo(completing.getId());
    fleet.reportEnds(List.of(completing), StopReason.COMPLETED);
    fleet.reportUntilSettled();

    assertThat(listLiveIndexes()).containsExactly(1, 2);
    assertThat(job.getTask(1).getMemoryMib()).isEqualTo(2);
  }

  /** N716. */
  @ParameterizedTest
  @EnumSource(names = {"LEASE_EXPIRED", "WORKER_STOPPED", "FAILED"})
  void atMostOnceGivesUpTheSlotOfAnEndedTask(StopReason reason) {
    spec.setCount(1).getRestartBuilder().setAtMostOnce(true);
    startJob();

    fleet.reportEnds(List.of(job.getTask(0)), reason);

    assertFailedWithoutAnotherTask();
  }

  /** N840, N930. */
  @Test
  void atMostOnceRepeatsAFailedDownloadOnce() {
    spec.setCount(1).getRestartBuilder().setAtMostOnce(true);
    fixture.putJob(spec);
    fixture.runUntilSettled();

    fleet.reportEnds(List.of(job.getTask(0)), StopReason.START_FAILED);
    job.runSeconds(5);
    assertThat(listLiveIndexes()).containsExactly(0);

    fleet.reportEnds(List.of(job.getTask(0)), StopReason.START_FAILED);
    job.runSeconds(5);
    assertThat(job.getJob().record().getFailed()).isTrue();
  }

  @Test
  void atMostOnceGivesUpTheSlotOfATaskWhoseStartWasNotReported() {
    spec.setCount(1).getRestartBuilder().setAtMostOnce(true);
    fixture.putJob(spec);
    fixture.runUntilSettled();

    fleet.reportEnds(List.of(job.getTask(0)), StopReason.WORKER_STOPPED);

    assertFailedWithoutAnotherTask();
  }

  @Test
  void atMostOnceGivesUpTheSlotOfARemovedWorker() {
    spec.setCount(1).getRestartBuilder().setAtMostOnce(true);
    startJob();

    job.removeWorker(job.getTask(0).getWorkerId());

    assertFailedWithoutAnotherTask();
  }

  @Test
  void atMostOnceGivesUpTheSlotOfADrainedTask() {
    spec.setCount(1).getRestartBuilder().setAtMostOnce(true);
    startJob();

    fleet.drainWorker(job.getTask(0).getWorkerId(), 1000);

    assertFailedWithoutAnotherTask();
  }

  @Test
  void interruptedTaskRunsAgainByDefault() {
    spec.setCount(1);
    startJob();

    fleet.reportEnds(List.of(job.getTask(0)), StopReason.LEASE_EXPIRED);
    job.runSeconds(5);

    assertThat(listLiveIndexes()).containsExactly(0);
  }

  private void assertFailedWithoutAnotherTask() {
    job.runSeconds(5);
    fixture.changeLeader();
    job.runSeconds(5);

    assertThat(fixture.getState().getLastTaskId()).isEqualTo(1);
    assertThat(job.getJob().record().getFailed()).isTrue();
    assertThat(BatchRuns.countEnds(job.getJob())).isEqualTo(new BatchRuns.EndCounts(0, 1, 1));
  }
}
