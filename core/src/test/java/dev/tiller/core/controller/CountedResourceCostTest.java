package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.OperationCounter.assertCostIgnoresScale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.StopReason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The cost of an event does not depend on the other jobs' counted resources. */
@ExtendWith(OperationCounter.class)
class CountedResourceCostTest {
  private static final int JOB_COUNT = 100;

  private static JobSpec.Builder createJob(String name, String... resources) {
    JobSpec.Builder spec = createSpec(name, 1, 1).setType(JobType.BATCH);
    for (String resource : resources) {
      spec.getTaskBuilder()
          .getResourcesBuilder()
          .addClusterResources(NamedCounts.createEntry(resource, 1));
    }
    return spec;
  }

  /** "job0" has the only seat, and each other job keeps a unit of "tokens" while it waits. */
  private static Fleet createQueue(int scale) {
    var fleet = new Fleet();
    fleet.addWorkers(1, 1000, "dc1");
    for (var limit :
        List.of(NamedCounts.createEntry("seats", 1), NamedCounts.createEntry("tokens", 100_000))) {
      fleet.fixture.decideCommand(Command.newBuilder().setSetClusterResource(limit));
    }
    fleet.runJob(createJob("job0", "seats", "tokens"));
    fleet.runJob(createJob("job1", "seats", "tokens"));
    for (int index = 2; index < JOB_COUNT * scale; index++) {
      fleet.submitJob(createJob("job" + index, "seats", "tokens"));
    }
    fleet.fixture.runUntilSettled();
    return fleet;
  }

  /** N1749. */
  @Test
  void freedSeatVisitsOnlyTheNextJob() {
    assertCostIgnoresScale(scale -> {
      Fleet fleet = createQueue(scale);
      return () -> {
        fleet.reportEnds(fleet.fixture.getTasks("job0"), StopReason.COMPLETED);
        assertThat(fleet.fixture.getTasks("job1")).hasSize(1);
      };
    });
  }

  /** N1749. */
  @Test
  void newJobVisitsNoWaitingJob() {
    assertCostIgnoresScale(scale -> {
      Fleet fleet = createQueue(scale);
      return () -> {
        fleet.fixture.putJob(createJob("waiting", "seats"));
        fleet.fixture.putJob(createJob("starting", "tokens"));
        assertThat(fleet.fixture.getTasks("waiting")).isEmpty();
        assertThat(fleet.fixture.getTasks("starting")).hasSize(1);
      };
    });
  }
}
