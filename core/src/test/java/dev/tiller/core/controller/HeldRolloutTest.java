package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/**
 * Jobs that run two versions for long, on workers with too little capacity for both. Each scenario
 * is set up and verified outside its test, where a failure is not the expected one.
 */
class HeldRolloutTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;

  private void setCpuMillis(int cpuMillis) {
    job.spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(cpuMillis);
  }

  private void submitOtherJob(String name, int cpuMillis, int priority, String datacenter) {
    JobSpec.Builder spec = createSpec(name, 1, cpuMillis).setPriority(priority);
    spec.getPlacementBuilder().addDatacenters(datacenter);
    job.fixture.putJob(spec);
  }

  /** Plays the workers for {@code durationMillis}. Every task that starts becomes healthy. */
  private void runFor(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10_000) {
      job.fixture.advanceBy(10_000);
      fleet.reportUntilSettled();
    }
  }

  /** An update interrupts a rebalance, and its version fits once on each of two workers. */
  @Nested
  class RebalanceAfterAFailedRollout {
    @BeforeEach
    void failRollout() {
      fleet.addWorkers(1, 2_900, "dc1");
      job.spec.setCount(5).getUpdateBuilder().setMaxSurge(2).setAutoRevert(false);
      job.runRelease("v1");
      fleet.addWorkers(1, 4_000, "dc1");
      job.fixture.decideCommand(
          Command.newBuilder().setRebalanceJob(RebalanceJob.newBuilder().setName(NAME)));
      assertThat(job.getJob().record().getRebalanceSequence()).isPositive();
      setCpuMillis(2_500);
      job.runRelease("v2");
      runFor(2 * DEADLINE_MILLIS);
      assertThat(job.getStatus()).isEqualTo(Rollout.Status.FAILED);
    }

    @Test
    void jobKeepsNoMoreTasksThanItsCount() {
      runFor(10 * DEADLINE_MILLIS);

      assertThat(job.listCommands()).hasSizeLessThanOrEqualTo(5);
    }
  }

  /**
   * Slot 0 of a system job has returned to the stable version, which fits on no worker. Slot 1 was
   * preempted, and its worker now has capacity for the new version.
   */
  @Nested
  class VacanciesOfBothVersions {
    @BeforeEach
    void blockBothVersions() {
      fleet.addWorkers(1, 1_000, "dc0");
      fleet.addWorkers(1, 1_000, "dc1");
      job.makeSystemJob();
      setCpuMillis(800);
      job.runRelease("v1");
      submitOtherJob("other0", 500, 50, "dc0");
      setCpuMillis(100);
      job.submitRelease("bad");
      job.runSeconds(4);
      submitOtherJob("other1", 500, 60, "dc1");
      submitOtherJob("other2", 500, 60, "dc1");
      fleet.reportUntilSettled();
      assertThat(fleet.getSlot(NAME, 0).getRestoredRolloutVersion()).isEqualTo(2);
      assertThat(job.getStatus()).isEqualTo(Rollout.Status.RUNNING);
      assertThat(job.listCommands()).isEmpty();

      job.fixture.stopJob("other1", false);
      fleet.reportEnds(job.fixture.getTasks("other1"), StopReason.JOB_STOPPED);
    }

    @Test
    void newVersionStartsAtOnce() {
      assertThat(job.listWorkerIds()).containsExactly(1);
    }
  }
}
