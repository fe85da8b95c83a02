package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.rollout.CrashLoops;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopReason;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N454: which revision's failures make a job crash-looping. */
class CrashLoopTest {
  private final RolloutFixture job = new RolloutFixture();

  @BeforeEach
  void addWorkers() {
    job.fleet.addWorkers(3, 1_000, "dc1");
  }

  private void failThreeTimes(int index) {
    for (int count = 0; count < 3; count++) {
      job.fleet.reportEnds(List.of(job.getTask(index)), StopReason.FAILED);
      job.fixture.advanceBy(1_000);
    }
    assertThat(CrashLoops.isCrashLooping(job.getJob())).isTrue();
  }

  private Rollout.Status getReportedStatus() {
    return job.getStatus();
  }

  @Test
  void failuresOfAnEarlierRevisionEndWithTheSuccessOfItsCorrection() {
    job.makeSystemJob();
    job.runRelease("v1");
    failThreeTimes(0);
    job.fleet.disconnectWorker(0);

    job.runRelease("v2");

    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
    assertThat(CrashLoops.isCrashLooping(job.getJob())).isFalse();
  }

  /** The CLI relies on this to tell the two revisions apart. */
  @Test
  void rolloutAwaitsPromotionOnlyWhileTheCrashLoopIsOutsideItsCanaries() {
    job.runRelease("v1");
    job.spec.getUpdateBuilder().setCanary(1);
    job.runRelease("v2");

    failThreeTimes(2);
    assertThat(getReportedStatus()).isEqualTo(Rollout.Status.AWAITING_PROMOTION);

    job.fleet.reportEnds(List.of(job.getTask(0)), StopReason.FAILED);
    assertThat(getReportedStatus()).isEqualTo(Rollout.Status.RUNNING);
  }
}
