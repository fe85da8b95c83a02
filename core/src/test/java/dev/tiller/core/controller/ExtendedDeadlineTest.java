package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.HOUR_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopReason;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A wait that the job's own settings cause does not fail its rollout. */
class ExtendedDeadlineTest {
  private static final int SHUTDOWN_DELAY_MILLIS = 90_000;

  private final RolloutFixture job = new RolloutFixture();

  @BeforeEach
  void runStableVersion() {
    job.fleet.addWorkers(3, 1_000, "dc1");
    job.spec.getUpdateBuilder().setAutoRevert(false);
    job.runRelease("v1");
  }

  /** N528. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolloutWaitsForTheShutdownDelayOfATaskThatItDidNotStop(boolean isDrained) {
    job.spec.setShutdownDelayMs(SHUTDOWN_DELAY_MILLIS);
    job.runRelease("v1");
    if (isDrained) {
      job.fleet.drainWorker(job.getTask(0).getWorkerId(), HOUR_MILLIS);
    } else {
      job.stopTask(0);
    }
    job.submitRelease("v2");
    job.runSeconds(300);

    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
  }

  @Test
  void shutdownDelayOfAnotherSlotDoesNotExtendTheDeadlineOfAStartingTask() {
    job.submitRelease("v2");
    job.advanceTask(job.fleet.getSlot(RolloutFixture.NAME, 0).getPredecessors(0));
    job.spec.setShutdownDelayMs(SHUTDOWN_DELAY_MILLIS);
    job.submitRelease("v2");
    job.stopTask(1);
    job.fixture.advanceBy(DEADLINE_MILLIS);

    assertThat(job.getStatus()).isEqualTo(Rollout.Status.FAILED);
  }

  /** N590. */
  @ParameterizedTest
  @CsvSource({"v3, SUCCEEDED", "bad, FAILED"})
  void rolloutWaitsForTheShutdownDelayOfThePreviousExtraTask(
      String command, Rollout.Status expectedStatus) {
    job.spec.setCount(1).getUpdateBuilder().setMaxSurge(1);
    job.runRelease("v1");
    job.spec.setShutdownDelayMs(SHUTDOWN_DELAY_MILLIS);
    job.submitRelease("v2");
    job.runSeconds(SHUTDOWN_DELAY_MILLIS / 1_000 + 10);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
    assertThat(job.getTask(1).getShutdownDelayMs()).isPositive();

    job.submitRelease(command);
    job.runSeconds(300);

    assertThat(job.getStatus()).isEqualTo(expectedStatus);
  }

  /** N525. */
  private void lowerMinHealthyOfAStartingTask() {
    job.spec.getUpdateBuilder().setMinHealthyMs(900_000).setProgressDeadlineMs(HOUR_MILLIS);
    job.submitRelease("v2");
    job.advanceTask(job.fleet.getSlot(RolloutFixture.NAME, 0).getPredecessors(0));
    job.spec.getUpdateBuilder().setMinHealthyMs(3_000).setProgressDeadlineMs(DEADLINE_MILLIS);
    job.submitRelease("v2");
  }

  @Test
  void taskWithALongerMinHealthyKeepsTheDeadlineOfItsVersion() {
    lowerMinHealthyOfAStartingTask();

    job.fixture.advanceBy(HOUR_MILLIS - 1);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.RUNNING);

    job.fixture.advanceBy(1);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.FAILED);
  }

  @Test
  void taskKeepsTheDeadlineOfItsVersionAfterFurtherChanges() {
    lowerMinHealthyOfAStartingTask();
    for (int priority = 1; priority <= 7; priority++) {
      job.spec.setPriority(priority);
      job.submitRelease("v2");
    }

    job.fixture.advanceBy(HOUR_MILLIS - 1);

    assertThat(job.getStatus()).isEqualTo(Rollout.Status.RUNNING);
  }

  @Test
  void successorOfATaskWithALongerMinHealthyGetsTheCurrentDeadline() {
    lowerMinHealthyOfAStartingTask();
    job.fixture.advanceBy(2 * DEADLINE_MILLIS);
    job.fleet.reportEnds(List.of(job.getTask(0)), StopReason.FAILED);

    job.fixture.advanceBy(DEADLINE_MILLIS - 1);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.RUNNING);

    job.fixture.advanceBy(1);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.FAILED);
  }
}
