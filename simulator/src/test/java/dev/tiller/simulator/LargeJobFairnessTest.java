package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.server.context.ServerEnvironment.Component;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Jobs that are placed as bulk work fill the cluster, under {@link FairnessChecker}. */
class LargeJobFairnessTest extends DirectedTest {
  private static final int WORKER_COUNT = 80;
  private static final int TASKS_PER_WORKER = 40;
  private static final int CAPACITY_TASK_COUNT = WORKER_COUNT * TASKS_PER_WORKER;

  @Test
  void blockedJobWaitsWhileAnEarlierJobFillsTheCluster() {
    startCluster(3, WORKER_COUNT);
    List<Runnable> resumeActions =
        cluster.servers.stream()
            .map(server -> server.getThread(Component.SEARCH).pauseThread())
            .toList();
    submitJob("large", CAPACITY_TASK_COUNT);
    // These workers cannot take all its tasks, so it has a blocked reason while they are claimed.
    JobSpec.Builder blocked = createSpec("blocked", 500);
    Jobs.addConstraint(blocked, "name", Constraint.Operator.IN, "w0", "w1", "w2", "w3", "w4");
    executeOn(cluster.findLeader(), Jobs.putJob(blocked));

    resumeActions.forEach(Runnable::run);

    awaitBlocked("blocked");
    awaitRunning("large", CAPACITY_TASK_COUNT, 5 * SECOND);
    assertThat(getRuns("blocked")).isEmpty();
  }

  @Test
  void largeBlockedJobGetsFreedCapacityOverManyEntries() {
    startCluster(3, WORKER_COUNT);
    submitJob("filler", CAPACITY_TASK_COUNT);
    awaitRunning("filler", CAPACITY_TASK_COUNT, 5 * SECOND);
    submitJob("large", CAPACITY_TASK_COUNT - 1);
    awaitBlocked("large");
    submitJob("small", 2);
    awaitBlocked("small");

    execute(Jobs.stopJob("filler", false));

    awaitRunning("large", CAPACITY_TASK_COUNT - 1, 5 * SECOND);
    awaitRunning("small", 1, SECOND);
  }

  private void submitJob(String name, int count) {
    executeOn(cluster.findLeader(), Jobs.putJob(createSpec(name, count)));
  }

  private static JobSpec.Builder createSpec(String name, int count) {
    JobSpec.Builder spec = setCpu(Jobs.createService(name, count), 4_000 / TASKS_PER_WORKER);
    // The cluster settles only once the rollout of a blocked job has failed.
    spec.getUpdateBuilder().setProgressDeadlineMs(2_000);
    return spec;
  }

  private void awaitBlocked(String jobName) {
    cluster.runUntil(
        "job=%s is blocked".formatted(jobName),
        SECOND,
        () -> !getJob(jobName).record().getBlockedReason().isEmpty());
  }
}
