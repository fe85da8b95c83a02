package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Transaction;
import org.junit.jupiter.api.Test;

class LostJobRecordTest {
  private final RolloutFixture job = new RolloutFixture();

  /** N615. */
  @Test
  void submissionContinuesAfterTheVersionsThatOutlastedTheRecord() {
    job.fleet.addWorkers(3, 1_000, "dc1");
    job.runRelease("v1");
    job.runRelease("v2");
    job.fixture.proposed.commitTransaction(
        Transaction.newBuilder()
            .setRepair(true)
            .addJobWrites(
                JobWrite.newBuilder().setName(RolloutFixture.NAME).setJob(Job.getDefaultInstance()))
            .build());

    assertThat(job.submitRelease("v3").getJobVersion()).isEqualTo(3);

    job.fleet.reportUntilSettled();
    assertThat(job.getJob().versions()).map(JobVersion::getVersion).containsExactly(1L, 2L, 3L);
    assertThat(job.listCommands()).containsExactly("v3", "v3", "v3");
  }
}
