package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.RebalanceJob;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rebalances a service with extra slots in small clusters that have little free capacity. */
class RandomRebalanceTest {
  private final RolloutFixture job = new RolloutFixture();

  static IntStream listSeeds() {
    return RandomRolloutTest.listSeeds();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void rebalanceKeepsTheCountHealthyAndEndsBalanced(int seed) {
    var random = new SplittableRandom(seed);
    job.fixture.checksHistory = true;
    int oldWorkerCount = random.nextInt(1, 3);
    int tasksPerWorker = random.nextInt(2, 6);
    int count = oldWorkerCount * tasksPerWorker;
    job.fleet.addWorkers(oldWorkerCount, 100 * (tasksPerWorker + random.nextInt(2)), "dc1");
    job.spec.setCount(count).setMaxUnavailable(random.nextInt(1, 4));
    int maxSurge = random.nextInt(1, 4);
    job.spec.getUpdateBuilder().setMaxSurge(maxSurge);
    job.runRelease("v1");
    // Two new workers have room for at least an extra slot and a moved one.
    int workerCount = oldWorkerCount + random.nextInt(2, 5);
    for (int workerId = oldWorkerCount; workerId < workerCount; workerId++) {
      job.fleet.addWorkers(1, 100 * random.nextInt(1, 4), "dc1");
    }

    job.fixture.decideCommand(
        Command.newBuilder().setRebalanceJob(RebalanceJob.newBuilder().setName(NAME)));

    assertThat(job.runSeconds(100))
        .isGreaterThanOrEqualTo(count - Math.max(0, job.spec.getMaxUnavailable() - maxSurge));
    List<Integer> workerIds = job.listWorkerIds();
    List<Integer> taskCounts =
        IntStream.range(0, workerCount)
            .mapToObj(id -> Collections.frequency(workerIds, id))
            .toList();
    int freeCount =
        IntStream.range(0, workerCount)
            .map(id -> job.fleet.getWorker(id).info().getCpuMillis() / 100 - taskCounts.get(id))
            .sum();
    assertThat(job.getJob().record().getRebalanceSequence())
        .as("taskCounts=%s freeCount=%d", taskCounts, freeCount)
        .isZero();
    assertThat(workerIds).hasSize(count);
    assertThat(IntStream.range(0, workerCount))
        .as("the workers with taskCounts=%s", taskCounts)
        .allMatch(id ->
            taskCounts.get(id) >= Collections.max(taskCounts) - 1
                || 100 * taskCounts.get(id) == job.fleet.getWorker(id).info().getCpuMillis());
  }
}
