package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The slots of a job take turns on the only worker, and each has failed there once. */
class LastAttemptTest {
  private static final int SLOT_COUNT = 3;

  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  /** N885. Either the worker's CPU or {@code distinct_hosts} admits one task at a time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastAttemptStartsAsSoonAsThePreviousTaskHasEnded(boolean requiresDistinctHosts) {
    fleet.addWorkers(1, 1_000, "dc1");
    JobSpec.Builder spec =
        createSpec("job", SLOT_COUNT, requiresDistinctHosts ? 100 : 1_000).setType(JobType.BATCH);
    spec.getRestartBuilder().setMaxAttempts(2).setAttemptsPerWorker(1);
    spec.getRestartBuilder().setDelayMs(100).setMaxDelayMs(100);
    if (requiresDistinctHosts) {
      spec.getPlacementBuilder()
          .addConstraints(Constraint.newBuilder().setOperator(Constraint.Operator.DISTINCT_HOSTS));
    }
    fixture.putJob(spec);

    for (int endedCount = 0; endedCount < 2 * SLOT_COUNT; endedCount++) {
      assertThat(fixture.getTasks("job")).as("after endedCount=%d", endedCount).hasSize(1);
      fleet.reportUntilSettled();
      fixture.advanceBy(20_000);
      fleet.reportEnds(fixture.getTasks("job"), StopReason.FAILED);
    }

    assertThat(fixture.getJob("job").record().getFailed()).isTrue();
  }
}
