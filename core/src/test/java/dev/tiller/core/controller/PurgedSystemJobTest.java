package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopJob;
import org.junit.jupiter.api.Test;

class PurgedSystemJobTest {
  @Test
  void newJobOfTheSameNameGetsNoTaskOnADrainingWorker() {
    var job = new RolloutFixture();
    Fleet fleet = job.fleet;
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createSpec("batch", 1, 100).setType(JobType.BATCH));
    job.makeSystemJob();
    job.runRelease("v1");
    fleet.drainWorker(0, RolloutFixture.HOUR_MILLIS);

    fleet.submitCommand(
        Command.newBuilder()
            .setStopJob(StopJob.newBuilder().setName(RolloutFixture.NAME).setPurge(true)));
    fleet.submitJob(job.spec);
    job.fixture.runUntilSettled();
    fleet.reportUntilSettled();

    assertThat(job.listCommands()).isEmpty();
  }
}
