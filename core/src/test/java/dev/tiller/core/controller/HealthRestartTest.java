package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N713: restarts for failed health checks are paced by {@code max_unavailable}. */
class HealthRestartTest {
  private final RolloutFixture job = new RolloutFixture();

  @BeforeEach
  void addWorkers() {
    job.fleet.addWorkers(3, 1_000, "dc1");
  }

  private void failChecks(List<Task> tasks) {
    job.fleet.reportCheckFailure(tasks, CheckFailure.AT_THRESHOLD);
  }

  private void failAllChecksOfNewJob() {
    job.runRelease("v1");
    failChecks(job.fixture.getTasks(NAME));
  }

  private List<Integer> listStoppingIndexes() {
    return job.getJob().slots().toList().stream()
        .filter(slot -> slot.getTask().getStopReason() == StopReason.UNHEALTHY)
        .map(Slot::getIndex)
        .toList();
  }

  /** Leaves the successor running, but not healthy. */
  private void startSuccessor(int index) {
    job.advanceTask(job.getTask(index));
    job.fixture.advanceBy(1_000);
    job.fleet.reportHealth(job.getTask(index), false);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "true, 1"})
  void onlyMaxUnavailableTasksStop(boolean isSystemJob, int maxUnavailable) {
    if (isSystemJob) {
      job.makeSystemJob();
    }
    job.spec.setMaxUnavailable(maxUnavailable);

    failAllChecksOfNewJob();

    assertThat(listStoppingIndexes()).hasSize(maxUnavailable);
  }

  @Test
  void failureBelowTheThresholdStopsNoTask() {
    job.runRelease("v1");

    job.fleet.reportCheckFailure(job.fixture.getTasks(NAME), CheckFailure.BELOW_THRESHOLD);

    assertThat(listStoppingIndexes()).isEmpty();
  }

  @Test
  void restartCountsAsAFailureAndTheNextWaitsForAHealthySuccessor() {
    failAllChecksOfNewJob();
    startSuccessor(0);
    assertThat(job.fleet.getSlot(NAME, 0))
        .returns(1, Slot::getFailureCount)
        .returns(StopReason.UNHEALTHY, slot -> slot.getLastEnd().getReason());
    assertThat(listStoppingIndexes()).isEmpty();

    job.fleet.reportHealth(job.getTask(0), true);

    assertThat(listStoppingIndexes()).containsExactly(1);
  }

  /** N910. */
  @Test
  void successorsThatFailAgainDoNotDelayAnOlderTask() {
    failAllChecksOfNewJob();
    startSuccessor(0);
    job.fleet.reportHealth(job.getTask(0), true);
    failChecks(List.of(job.getTask(0)));
    startSuccessor(1);

    job.fleet.reportHealth(job.getTask(1), true);

    assertThat(listStoppingIndexes()).containsExactly(2);
  }

  @Test
  void taskThatRecoversWhileItWaitsKeepsRunning() {
    failAllChecksOfNewJob();
    startSuccessor(0);
    job.fleet.reportHealth(job.getTask(1), true);

    job.fleet.reportHealth(job.getTask(0), true);

    assertThat(listStoppingIndexes()).containsExactly(2);
  }

  @Test
  void recoveryOfTheStoppingTaskDoesNotEndItsRestart() {
    failAllChecksOfNewJob();

    job.fleet.reportHealth(job.getTask(0), true);

    assertThat(listStoppingIndexes()).containsExactly(0);
  }

  @Test
  void restartWithoutSuccessCountsUntilTheProgressDeadlineAlsoOnANewLeader() {
    failAllChecksOfNewJob();
    startSuccessor(0);
    job.fixture.changeLeader();

    job.fixture.advanceBy(DEADLINE_MILLIS - 1_001);
    assertThat(listStoppingIndexes()).isEmpty();

    job.fixture.advanceBy(1);
    assertThat(listStoppingIndexes()).containsExactly(1);
  }

  @Test
  void slotThatIsUnavailableForAnotherCauseDelaysNoRestart() {
    job.runRelease("v1");
    job.fleet.reportEnds(List.of(job.getTask(0)), StopReason.FAILED);

    failChecks(List.of(job.getTask(1)));

    assertThat(listStoppingIndexes()).containsExactly(1);
  }

  /** N911. */
  @Test
  void restartEndsOnceTheSlotThatTookItsCapacityIsHealthy() {
    job.spec.setCount(4).getTaskBuilder().getResourcesBuilder().setCpuMillis(1_000);
    failAllChecksOfNewJob();
    job.fixture.advanceBy(1);

    for (int index = 0; index < 2; index++) {
      int blockedIndex = index == 0 ? 3 : index - 1;
      job.advanceTask(job.getTask(index));
      job.fleet.reportHealth(job.getTask(blockedIndex), false);
      job.fixture.advanceBy(5_000);
      assertThat(job.fleet.getSlot(NAME, index).hasTask()).isFalse();
      assertThat(listStoppingIndexes()).isEmpty();

      job.fleet.reportHealth(job.getTask(blockedIndex), true);

      assertThat(listStoppingIndexes()).containsExactly(index + 1);
      job.fixture.advanceBy(1);
    }
  }

  @Test
  void taskOnADisconnectedWorkerIsRestartedOnlyAfterItsReturn() {
    failAllChecksOfNewJob();
    startSuccessor(0);
    job.fleet.reportHealth(job.getTask(2), true);
    job.fleet.disconnectWorker(job.getTask(1).getWorkerId());
    job.fleet.reportHealth(job.getTask(0), true);
    assertThat(listStoppingIndexes()).isEmpty();

    job.fleet.renewWorker(job.getTask(1).getWorkerId());

    assertThat(listStoppingIndexes()).containsExactly(1);
  }
}
