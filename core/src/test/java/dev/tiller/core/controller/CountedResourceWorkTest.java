package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.StopReason;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader's work for a freed seat, behind earlier jobs that fit on no worker. */
class CountedResourceWorkTest {
  private static JobSpec.Builder createJob(String name, String datacenter) {
    JobSpec.Builder spec = createSpec(name, 1, 1).setType(JobType.BATCH);
    spec.getPlacementBuilder().addDatacenters(datacenter);
    spec.getTaskBuilder()
        .getResourcesBuilder()
        .addClusterResources(NamedCounts.createEntry("seats", 1));
    return spec;
  }

  private static long measureFreedSeat(int blockedCount) {
    var fleet = new Fleet();
    fleet.addWorkers(1, 1000, "dc1");
    fleet.fixture.decideCommand(
        Command.newBuilder().setSetClusterResource(NamedCounts.createEntry("seats", 1)));
    for (int index = 0; index < blockedCount; index++) {
      fleet.submitJob(createJob("blocked" + index, "dc2"));
    }
    fleet.fixture.runUntilSettled();
    fleet.runJob(createJob("first", "dc1"));
    fleet.runJob(createJob("second", "dc1"));
    long startWork = fleet.fixture.proposed.getWork();
    fleet.reportEnds(fleet.fixture.getTasks("first"), StopReason.COMPLETED);
    assertThat(fleet.fixture.getTasks("second")).hasSize(1);
    return fleet.fixture.proposed.getWork() - startWork;
  }

  @Test
  void freedSeatPassesJobsThatFitOnNoWorker() {
    assertThat(measureFreedSeat(20)).isPositive();
  }

  @Test
  @ExpectedToFail("N2021: each earlier job that fits on no worker is searched again for each seat")
  void workDoesNotGrowWithTheJobsThatFitOnNoWorker() {
    assertThat(measureFreedSeat(200)).isLessThan(3 * measureFreedSeat(20));
  }
}
