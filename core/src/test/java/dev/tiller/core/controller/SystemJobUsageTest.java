package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobType;
import org.junit.jupiter.api.Test;

/** What a system job counts as against its namespace's quota. */
class SystemJobUsageTest {
  private static final int WORKER_COUNT = 2;

  private final RolloutFixture job = new RolloutFixture();

  @Test
  void tasksOfAFormerServiceCountWhileTheyRun() {
    job.fleet.addWorkers(WORKER_COUNT, 10_000, "dc1");
    job.spec.setCount(20).getTaskBuilder().getResourcesBuilder().setCpuMillis(100);
    job.runRelease("v1");

    job.spec.setType(JobType.SYSTEM).clearCount().getUpdateBuilder().setCanary(1);
    job.storeRelease("v2");

    long heldCpuMillis = job.getJob().getSummary().heldCpuMillis();
    assertThat(heldCpuMillis).isGreaterThanOrEqualTo(2000);
    assertThat(getCpuUsage()).isBetween(heldCpuMillis, 2000L + 100 * WORKER_COUNT);
  }

  @Test
  void systemTasksCountOnceForEachWorker() {
    job.fleet.addWorkers(WORKER_COUNT, 10_000, "dc1");
    job.spec.setType(JobType.SYSTEM).clearCount();
    job.spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(100);

    job.runRelease("v1");

    assertThat(getCpuUsage()).isEqualTo(100 * WORKER_COUNT);
  }

  private long getCpuUsage() {
    return job.fixture
        .getState()
        .getNamespaces()
        .getUsage("default")
        .getTotalCpuMillis(WORKER_COUNT);
  }
}
