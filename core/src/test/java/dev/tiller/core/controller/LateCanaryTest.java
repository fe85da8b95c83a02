package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slots;
import dev.tiller.core.state.JobState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A rollout awaits promotion with one canary when a submission asks for a second. */
class LateCanaryTest {
  private final RolloutFixture job = new RolloutFixture();

  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "SYSTEM"})
  void rolloutFailsIfTheSecondCanaryNeverBecomesHealthy(JobType type) {
    requestSecondCanary(type);
    job.fixture.findTasks(Slots::isStopping).forEach(job::advanceTask);
    assertThat(job.listCommands()).containsExactlyInAnyOrder("v1", "v2", "v2");

    job.fixture.advanceBy(2 * DEADLINE_MILLIS);

    assertThat(job.getStatus()).isEqualTo(Rollout.Status.FAILED);
  }

  /** N565: the status of such a system job once alternated without end. */
  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "SYSTEM"})
  void statusIsStableWhileTheSecondCanaryIsLate(JobType type) {
    requestSecondCanary(type);
    job.fixture.findTasks(Slots::isStopping).forEach(job::advanceTask);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.RUNNING);
    JobState before = job.getJob();

    job.fixture.advanceBy(DEADLINE_MILLIS / 8);

    assertThat(job.getJob()).isSameAs(before);
    job.fleet.reportUntilSettled();
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.AWAITING_PROMOTION);
  }

  private void requestSecondCanary(JobType type) {
    if (type == JobType.SYSTEM) {
      job.makeSystemJob();
    }
    job.fleet.addWorkers(3, 1_000, "dc1");
    job.spec.getUpdateBuilder().setCanary(1).setAutoRevert(false);
    job.runRelease("v1");
    job.runRelease("v2");
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.AWAITING_PROMOTION);
    job.spec.getUpdateBuilder().setCanary(2);
    job.submitRelease("v2");
  }
}
