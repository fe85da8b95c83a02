package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Slots;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job of three tasks grows to six, and is then updated with a {@code max_parallel} of 1. */
class LateReportTest {
  private final RolloutFixture job = new RolloutFixture();

  @BeforeEach
  void scaleJobWithoutReports() {
    job.fleet.addWorkers(3, 1_000, "dc1");
    job.runRelease("v1");
    job.spec.setCount(6);
    job.submitRelease("v1");
    assertThat(job.listCommands()).hasSize(6);
  }

  @Test
  void updateStopsOneOfTheReportedTasks() {
    job.fleet.reportUntilSettled();

    job.submitRelease("v2");

    assertThat(job.fixture.findTasks(Slots::isStopping)).hasSize(1);
  }

  @Test
  @ExpectedToFail("N1421: a task without a report is replaced at once, although it may be running")
  void updateStopsOneTaskIfReportsAreLate() {
    job.fixture.advanceBy(8_000);

    job.submitRelease("v2");

    assertThat(job.fixture.findTasks(Slots::isStopping)).hasSizeLessThanOrEqualTo(1);
  }
}
