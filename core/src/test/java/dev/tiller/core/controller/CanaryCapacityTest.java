package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A canary that waits for capacity gets it once it is free. */
class CanaryCapacityTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 10, 20})
  void canaryBesideADisabledFallbackStaysAheadOfALaterJob(int waitSeconds) {
    fleet.addWorkers(1, 100, "dc1");
    spec.setCount(0).getUpdateBuilder().setCanary(1);
    job.runRelease("v1");
    fleet.runJob(createSpec("filler", 1, 100));
    spec.setCount(2);
    job.submitRelease("v2");
    job.runSeconds(2);
    fleet.runJob(createSpec("later", 1, 100));
    job.runSeconds(waitSeconds);
    fixture.stopJob("filler", false);
    fleet.reportUntilSettled();

    assertThat(job.listCommands()).containsExactly("v2");
  }
}
