package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Rollout;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N211: {@code progress_deadline} starts after the replaced task's {@code shutdown_delay}. */
class ProgressDeadlineTest {
  private static final int SHUTDOWN_DELAY_MILLIS = 90_000;

  private final RolloutFixture job = new RolloutFixture();

  @BeforeEach
  void submitUpdate() {
    job.fleet.addWorkers(1, 10_000, "dc1");
    job.spec.setShutdownDelayMs(SHUTDOWN_DELAY_MILLIS).getUpdateBuilder().setAutoRevert(false);
    job.runRelease("v1");
    job.submitRelease("v2");
  }

  @Test
  void healthyVersionIsRolledOutWithADelayAboveTheDeadline() {
    job.runSeconds(300);

    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
  }

  @Test
  void deadlineCountsFromTheEndOfTheDelay() {
    job.fixture.advanceBy(SHUTDOWN_DELAY_MILLIS);

    job.fixture.advanceBy(DEADLINE_MILLIS - 1);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.RUNNING);

    job.fixture.advanceBy(1);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.FAILED);
  }
}
