package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rollout with {@code max_surge} loses a worker, so that its extra slot holds the last one. */
class LostWorkerSurgeTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;

  private void loseWorkerDuringRollout(int count) {
    fleet.addWorkers(count + 1, 1000, "dc1");
    job.requireDistinctHosts();
    job.spec.setCount(count).getUpdateBuilder().setMaxSurge(1);
    job.runRelease("v1");
    job.submitRelease("v2");
    Task lost = job.getTask(count - 1);
    fleet.disconnectWorker(lost.getWorkerId());
    job.runSeconds(5);
    fleet.reportEnds(List.of(lost), StopReason.LEASE_EXPIRED);
    job.runSeconds(200);
  }

  @Test
  void rolloutOutlastsTheExtraTaskThatHoldsTheOnlyWorker() {
    loseWorkerDuringRollout(1);

    assertThat(job.listCommands()).containsExactly("v2");
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }

  @Test
  void submissionAfterAWorkerIsAddedEndsTheFailedRevert() {
    loseWorkerDuringRollout(3);
    fleet.addWorkers(1, 1000, "dc1");
    job.submitRelease("v2");
    job.runSeconds(20);

    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
  }

  /** N1400. */
  @Test
  void rolloutAfterAScaleDownHasNoMoreExtraTasksThanMaxSurge() {
    keepExtraTaskThroughAScaleDown();

    job.submitRelease("v3");

    assertThat(listExtraTasks()).hasSize(1);
  }

  @Test
  void extraTaskThatAScaleDownHasKeptEndsWithTheNextRollout() {
    keepExtraTaskThroughAScaleDown();
    assertThat(listExtraTasks()).hasSize(1);

    job.submitRelease("v3");
    job.fleet.renewWorker(job.getTask(0).getWorkerId());
    job.runSeconds(20);

    assertThat(job.listCommands()).containsExactly("v3", "v3", "v3");
  }

  /** N1580. Slot 0 is unavailable, so a move makes it two. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void drainAfterAScaleDownMovesATaskWithinMaxUnavailable(int maxUnavailable, boolean isMoved) {
    job.spec.setMaxUnavailable(maxUnavailable);
    keepExtraTaskThroughAScaleDown();
    int drainedId = job.getTask(1).getWorkerId();

    fleet.drainWorker(drainedId, /* deadlineMillis= */ 3_600_000);
    job.runSeconds(5);

    assertThat(job.getTask(1).getWorkerId() != drainedId).isEqualTo(isMoved);
    assertThat(listExtraTasks()).hasSize(1);
  }

  /** The extra task in slot 4 covers for slot 0, whose worker is disconnected. */
  private void keepExtraTaskThroughAScaleDown() {
    job.fleet.addWorkers(6, 100, "dc1");
    job.spec.setCount(4).getUpdateBuilder().setMaxParallel(3).setMaxSurge(1);
    job.runRelease("v1");
    job.fleet.disconnectWorker(job.getTask(0).getWorkerId());
    job.runRelease("v2");
    job.spec.setCount(3);
    job.scaleJob(3);
  }

  private List<Task> listExtraTasks() {
    return job.fixture.getTasks(RolloutFixture.NAME).stream().filter(Task::getExtra).toList();
  }

  @Test
  @ExpectedToFail("N452: without a spare worker, max_surge lets no further task stop")
  void rolloutEndsWithOneVersionAfterTheSpareWorkerIsLost() {
    loseWorkerDuringRollout(3);

    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
  }
}
