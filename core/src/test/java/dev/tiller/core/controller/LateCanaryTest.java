package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slots;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rollout awaits promotion with one canary when a submission asks for a second. */
class LateCanaryTest {
  private final RolloutFixture job = new RolloutFixture();

  @BeforeEach
  void placeSecondCanary() {
    job.fleet.addWorkers(3, 1_000, "dc1");
    job.spec.getUpdateBuilder().setCanary(1).setAutoRevert(false);
    job.runRelease("v1");
    job.runRelease("v2");
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.AWAITING_PROMOTION);
    job.spec.getUpdateBuilder().setCanary(2);
    job.submitRelease("v2");
    job.fixture.findTasks(Slots::isStopping).forEach(job::advanceTask);
    assertThat(job.listCommands()).containsExactlyInAnyOrder("v1", "v2", "v2");
  }

  @Test
  void rolloutFailsIfTheSecondCanaryNeverBecomesHealthy() {
    job.fixture.advanceBy(2 * DEADLINE_MILLIS);

    assertThat(job.getStatus()).isEqualTo(Rollout.Status.FAILED);
  }
}
