package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.BatchRuns;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskEnd;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code parallelism}, {@code job restart --failed}, and the records of failed attempts. */
class BatchArrayTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;

  @BeforeEach
  void addWorkers() {
    fleet.addWorkers(2, 10_000, "dc1");
    spec.setType(JobType.BATCH).setCount(6).setParallelism(2).getRestartBuilder().setMaxAttempts(1);
  }

  private void submitJob() {
    fixture.putJob(spec);
    fleet.reportUntilSettled();
  }

  private void endTasks(StopReason reason, int... indexes) {
    fleet.reportEnds(Arrays.stream(indexes).mapToObj(job::getTask).toList(), reason);
    fleet.reportUntilSettled();
  }

  private Code restartFailedSlots() {
    Code code =
        job.runCommand(
            Command.newBuilder()
                .setRestartJob(RestartJob.newBuilder().setName(NAME).setOnlyFailed(true)));
    fleet.reportUntilSettled();
    return code;
  }

  private List<Integer> listLiveIndexes() {
    return job.getJob().slots().toList().stream()
        .filter(Slot::hasTask)
        .map(Slot::getIndex)
        .toList();
  }

  @Test
  void eachEndStartsTheLowestWaitingSlot() {
    submitJob();
    assertThat(listLiveIndexes()).containsExactly(0, 1);
    assertThat(job.getJob().record().getBlockedReason()).isEmpty();

    endTasks(StopReason.COMPLETED, 1);
    assertThat(listLiveIndexes()).containsExactly(0, 2);
    fixture.changeLeader();
    endTasks(StopReason.FAILED, 0);
    assertThat(listLiveIndexes()).containsExactly(2, 3);
    endTasks(StopReason.COMPLETED, 2, 3);
    endTasks(StopReason.COMPLETED, 4, 5);

    assertThat(job.getJob().record().getFailed()).isTrue();
    assertThat(BatchRuns.countEnds(job.getJob())).isEqualTo(new BatchRuns.EndCounts(5, 1, 1));
  }

  @Test
  void retryOnTheSameWorkerWaitsForAFreePosition() {
    spec.getRestartBuilder()
        .setMaxAttempts(3)
        .setAttemptsPerWorker(5)
        .setDelayMs(1_000)
        .setMaxDelayMs(1_000);
    submitJob();

    endTasks(StopReason.FAILED, 0);
    fixture.advanceBy(2_000);
    assertThat(listLiveIndexes()).containsExactly(1, 2);

    endTasks(StopReason.COMPLETED, 2);
    assertThat(listLiveIndexes()).containsExactly(0, 1);
  }

  @Test
  void lastAttemptThatWaitsForAnotherWorkerLetsHigherSlotsStart() {
    spec.setCount(3).setParallelism(1).getRestartBuilder().setMaxAttempts(2).setDelayMs(1_000);
    spec.getRestartBuilder().setMaxDelayMs(1_000);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(10_000);
    fixture.putJob(spec.clone().setName("other").setCount(1));
    submitJob();
    endTasks(StopReason.FAILED, 0);
    fixture.advanceBy(2_000);

    endTasks(StopReason.COMPLETED, 1);
    assertThat(listLiveIndexes()).containsExactly(2);

    fleet.reportEnds(fixture.getTasks("other"), StopReason.COMPLETED);
    endTasks(StopReason.COMPLETED, 2);
    assertThat(listLiveIndexes()).containsExactly(0);
  }

  @Test
  void changedLimitStopsNoTask() {
    submitJob();
    spec.setParallelism(4);
    submitJob();
    assertThat(listLiveIndexes()).containsExactly(0, 1, 2, 3);

    spec.setParallelism(1);
    submitJob();
    endTasks(StopReason.COMPLETED, 0, 1, 2);
    assertThat(listLiveIndexes()).containsExactly(3);
    endTasks(StopReason.COMPLETED, 3);
    assertThat(listLiveIndexes()).containsExactly(4);
  }

  @Test
  void newCommandWithALowerLimitGetsNoSuccessorBeyondIt() {
    spec.setParallelism(4);
    submitJob();

    spec.setParallelism(1).getTaskBuilder().setCommand(0, "v2");
    submitJob();

    assertThat(listLiveIndexes()).containsExactly(0);
  }

  @Test
  void largestArrayHasRecordsOnlyOfTheSlotsThatHaveRun() {
    spec.setCount(100_000);
    submitJob();
    endTasks(StopReason.COMPLETED, 0);

    assertThat(listLiveIndexes()).containsExactly(1, 2);
    assertThat(job.getJob().slots().size()).isEqualTo(3);
  }

  @Test
  void previewCountsWaitingSlotsAsNeitherCreatedNorBlocked() {
    JobPreview preview = JobPreview.previewJob(fixture.getState(), spec.build(), 0);

    assertThat(preview.createdCount()).isEqualTo(2);
    assertThat(preview.blockedCount()).isZero();
  }

  @Test
  void restartRunsOnlyTheFailedSlotsWithinTheLimit() {
    submitJob();
    endTasks(StopReason.FAILED, 0, 1);
    endTasks(StopReason.COMPLETED, 2, 3);
    endTasks(StopReason.FAILED, 4);
    endTasks(StopReason.COMPLETED, 5);
    assertThat(job.getJob().record().getFailed()).isTrue();

    assertThat(restartFailedSlots()).isEqualTo(Code.APPLIED);
    assertThat(listLiveIndexes()).containsExactly(0, 1);
    assertThat(BatchRuns.countEnds(job.getJob())).isEqualTo(new BatchRuns.EndCounts(3, 0, 0));
    endTasks(StopReason.COMPLETED, 0, 1);
    endTasks(StopReason.COMPLETED, 4);

    assertThat(job.getJob().record().getFinishedAtMs()).isPositive();
    assertThat(job.getJob().record().getFailed()).isFalse();
    assertThat(restartFailedSlots()).isEqualTo(Code.UNCHANGED);
  }

  @Test
  void restartGivesNoSecondAttemptToATaskThatIsRunning() {
    spec.setCount(2).getRestartBuilder().setAtMostOnce(true);
    submitJob();
    endTasks(StopReason.FAILED, 0);

    restartFailedSlots();
    endTasks(StopReason.FAILED, 1);

    assertThat(listLiveIndexes()).containsExactly(0);
    endTasks(StopReason.FAILED, 0);
    assertThat(job.getJob().record().getFailed()).isTrue();
  }

  @Test
  void serviceHasNoFailedSlotsToRestart() {
    spec.setType(JobType.SERVICE).clearParallelism();
    submitJob();

    assertThat(restartFailedSlots()).isEqualTo(Code.INVALID);
  }

  @Test
  void completedSlotKeepsItsLastThreeFailures() {
    spec.setCount(1);
    submitJob();
    List<Long> failedIds = new ArrayList<>();
    for (int attempt = 0; attempt < 5; attempt++) {
      failedIds.add(job.getTask(0).getId());
      endTasks(StopReason.FAILED, 0);
      restartFailedSlots();
    }
    endTasks(StopReason.COMPLETED, 0);

    assertThat(fleet.getSlot(NAME, 0).getEarlierFailuresList())
        .extracting(TaskEnd::getTaskId)
        .isEqualTo(failedIds.subList(2, 5));
  }
}
