package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.simulator.TaskChecker.Run;
import dev.tiller.worker.simulated.SimulatedRuntime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProgressCheckerTest extends DirectedTest {
  private long startNanos;

  /** Fifteen failing attempts of 9 s each share one worker, so they take 135 s. */
  private void submitFailingJob(boolean timesOut) {
    startCluster(3, 1);
    var spec =
        timesOut
            ? Jobs.createBatch("job", 5, 60_000)
            : Jobs.makeFailing(Jobs.createService("job", 5), 9_000);
    setCpu(spec, 3_000).getTaskBuilder().setTimeoutMs(timesOut ? 9_000 : 0);
    spec.getRestartBuilder().setMaxAttempts(3);
    execute(Jobs.putJob(spec));
    startNanos = cluster.events.getNowNanos();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attemptsInTurnExtendTheDeadlineOfTheirJob(boolean timesOut) {
    submitFailingJob(timesOut);

    cluster.runUntilSettled();

    assertThat(cluster.events.getNowNanos() - startNanos).isGreaterThan(121 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attemptsInTurnExtendNoOtherDeadline(boolean timesOut) {
    submitFailingJob(timesOut);
    Server follower = getFollower();
    follower.crashProcess(true);

    assertThatThrownBy(cluster::runUntilSettled).hasMessageContaining("does not serve");

    assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(121 * SECOND);
    follower.start();
  }

  @Test
  void outdatedTaskIsAcceptedWhileItsExtraSlotFitsOnNoWorker() {
    Run outdated = adoptOutdatedTask();

    cluster.runUntilSettled();
    cluster.runFor(60 * SECOND);

    assertThat(new ProgressChecker(cluster).findProblem()).isNull();
    assertThat(getRunning("service")).hasSize(3).contains(outdated);
    assertThat(getJob("service").record().getBlockedReason()).startsWith("no fit");
  }

  @Test
  void outdatedTaskIsReplacedOnceItsExtraSlotFits() {
    Run outdated = adoptOutdatedTask();
    cluster.runUntilSettled();

    execute(Jobs.stopJob("unrelated", false));
    cluster.runUntil("slot=3 has a task", 10 * SECOND, () -> getTask(3).getExtra());
    long placedNanos = cluster.events.getNowNanos();
    cluster.runUntilSettled();

    // The task in the extra slot is healthy after min_healthy=3s.
    assertThat(outdated.stopNanos - placedNanos).isBetween(2_900 * MILLISECOND, 4 * SECOND);
    assertThat(getRunning("service"))
        .extracting(run -> run.launch.getTemplate().getCommand(0))
        .containsExactly("v2", "v2", "v2");
  }

  @Test
  void outdatedTaskIsReportedIfItsExtraSlotFits() {
    Run outdated = adoptOutdatedTask();
    cluster.runUntilSettled();

    // Without a leader, the capacity becomes free while the job keeps its blocked reason.
    execute(Jobs.stopJob("unrelated", false));
    cluster.runFor(500 * MILLISECOND);
    cluster.servers.forEach(server -> server.crashProcess(true));
    awaitRunning("unrelated", 0, 2 * SECOND);

    assertThat(getJob("service").slots().get(3)).isNull();
    assertThat(getJob("service").record().getBlockedReason()).isNotEmpty();
    assertThat(new ProgressChecker(cluster).findProblem(job -> job.name().equals("service")))
        .contains("taskId=%d, which is outdated".formatted(outdated.launch.getTaskId()));
    cluster.servers.forEach(Server::start);
  }

  @Test
  void outdatedTaskIsAcceptedWhileASlotWithoutARecordExhaustsMaxParallel() {
    Run outdated = adoptOutdatedTask();
    JobSpec.Builder spec = getJob("service").getSpec().toBuilder().setCount(4);
    spec.getUpdateBuilder().setMaxSurge(0).setMaxParallel(1);

    runJob(spec);
    cluster.runFor(60 * SECOND);

    assertThat(getJob("service").slots().get(3)).isNull();
    assertThat(getRunning("service")).hasSize(3).contains(outdated);

    spec.getUpdateBuilder().setMaxParallel(2);
    runJob(spec);

    assertThat(getRunning("service")).hasSize(3).doesNotContain(outdated);
  }

  @Test
  void emptySlotOfAHeldRolloutIsReportedIfOnlyTheStableVersionFits() {
    startCluster(3, 1);
    JobSpec.Builder spec = setCpu(Jobs.createService("service", 2), 500);
    spec.getUpdateBuilder().setCanary(1).setAutoPromote(false);
    spec.getRestartBuilder().setDelayMs(60_000).setMaxDelayMs(60_000);
    Jobs.setVariable(spec, SimulatedRuntime.RUN_MS, 20_000);
    runJob(spec);
    spec.getTaskBuilder().clearEnv();
    runJob(setCpu(spec, 3_000));

    // The stable task exits, and its slot waits for the restart delay.
    cluster.runUntil("slot=1 is empty", 30 * SECOND, () -> getTask(1).getId() == 0);

    assertThat(new ProgressChecker(cluster).findProblem())
        .contains("leaves slot=1 empty, although it fits");
    execute(Jobs.stopJob("service", false));
  }

  /** N1482. The first version fits nowhere, so no slot can fall back to it. */
  @Test
  void slotThatAnotherVersionVacatedIsNoCanaryOfAFailedRollout() {
    startCluster(3, 1);
    JobSpec.Builder spec = setCpu(Jobs.createService("service", 2), 100_000);
    spec.getUpdateBuilder().setCanary(1).setAutoPromote(false).setAutoRevert(false);
    spec.getUpdateBuilder().setMaxParallel(2).setProgressDeadlineMs(5_000);
    runJob(spec);
    runJob(setCpu(setCommand(spec, "v2"), 3_000));
    runJob(setCpu(setCommand(spec, "v3"), 100_000));
    runJob(setCpu(Jobs.createService("unrelated", 1), 3_000).setPriority(90));
    runJob(setCpu(setCommand(spec, "v2"), 3_000));
    cluster.runFor(6 * SECOND);

    assertThat(getJob("service").record().getRollout().getStatus())
        .isEqualTo(Rollout.Status.FAILED);
    assertThat(new ProgressChecker(cluster).findProblem()).isNull();
  }

  /** U100. The first version fits nowhere, so only the canary of the second can start. */
  @Test
  void emptySlotOfAFailedRolloutIsReportedUnlessItHasAReason() {
    startCluster(3, 1);
    JobSpec.Builder spec = setCpu(Jobs.createService("service", 2), 100_000);
    spec.getUpdateBuilder().setCanary(1).setAutoPromote(false).setProgressDeadlineMs(5_000);
    spec.getRestartBuilder().setMaxAttempts(1);
    runJob(spec);
    runJob(Jobs.makeFailing(setCpu(setCommand(spec, "v2"), 100), 0));
    Job record = getJob("service").record();
    assertThat(record.getRollout().getStatus()).isEqualTo(Rollout.Status.FAILED);
    assertThat(record.getBlockedReason()).contains("no earlier version can start");

    JobWrite.Builder write =
        JobWrite.newBuilder().setName("service").setJob(record.toBuilder().clearBlockedReason());
    ClusterState unexplained =
        TransactionApplier.applyTransaction(
            cluster.getState(),
            Transaction.newBuilder().addJobWrites(write).build(),
            cluster.getState().getSequence());

    assertThat(new ProgressChecker(cluster).findProblem(unexplained, _ -> true))
        .contains("is blocked without a reason");
  }

  /** L27. */
  @Test
  void taskOfAQuarantinedJobIsReportedUntilItsDrainHasStoppedIt() {
    startCluster(3, 1);
    runJob(Jobs.createService("service", 1));
    new Damage(cluster).removeJobSpec(cluster.findLeader(), "service");
    cluster.runUntilSettled();

    execute(Jobs.drainWorker(cluster.machines.getFirst().info.getName(), true, 5_000));

    assertThat(new ProgressChecker(cluster).findProblem()).contains("is not drained");
    cluster.runUntilSettled();
    assertThat(getRunning("service")).isEmpty();
  }

  /**
   * Returns the v1 task that a scale-up adopts from an extra slot after the rollout of v2 has
   * succeeded. Of five workers, three run the regular slots, one is draining, and one runs the job
   * "unrelated", whose task takes 1 s to stop.
   */
  private Run adoptOutdatedTask() {
    startCluster(3, 5);
    JobSpec.Builder unrelated = setCpu(Jobs.createService("unrelated", 1), 3_000);
    runJob(Jobs.setVariable(unrelated, SimulatedRuntime.STOP_MS, 1_000));
    JobSpec.Builder spec = setCpu(Jobs.createService("service", 3), 3_000);
    spec.getUpdateBuilder().setMaxSurge(1).setMinHealthyMs(3_000);
    runJob(spec);
    Run outdated = cluster.tasks.findRun(getTask(2).getId());

    // An old task stays in an extra slot only once v2 has been tried, so the scale-down follows
    // that.
    execute(Jobs.putJob(setCommand(spec, "v2")));
    cluster.runUntil("slot=0 has version=2", 10 * SECOND, () -> getTask(0).getJobVersion() == 2);
    execute(Jobs.scaleJob("service", 2));
    cluster.runUntil("slot=1 has version=3", 10 * SECOND, () -> getTask(1).getJobVersion() == 3);
    // The drain keeps slot 2 as an extra slot beyond the end of the rollout.
    String workerName = cluster.getState().findWorker(getTask(0).getWorkerId()).info().getName();
    execute(Jobs.drainWorker(workerName, true, 3_600_000));
    cluster.runUntil(
        "the rollout has succeeded",
        10 * SECOND,
        () -> getJob("service").record().getRollout().getStatus() == Rollout.Status.SUCCEEDED);
    execute(Jobs.scaleJob("service", 3));
    return outdated;
  }

  /** Returns the default instance if the slot has no task. */
  private Task getTask(int slotIndex) {
    Slot slot = getJob("service").slots().get(slotIndex);
    return slot == null ? Task.getDefaultInstance() : slot.getTask();
  }
}
