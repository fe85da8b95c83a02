package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.ReleaseHold;
import dev.tiller.core.model.StopReason;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a forced recovery means for the hold, for lost workers and for batch tasks. */
class RecoveredEpochTest extends DirectedTest {
  @Override
  void configureCluster() {
    cluster.maxLeaseMillis = 60_000;
  }

  /** N1977. */
  @Test
  void addedServersDoNotRestartTheHold() {
    startCluster(3, 1);
    cluster.operator.forceRecovery(List.of(cluster.findLeader()));
    cluster.runFor(40 * SECOND);
    cluster.operator.addServer(0, true);
    cluster.operator.addServer(0, true);
    cluster.runFor(27 * SECOND);
    assertThat(cluster.getState().getClusterInfo().getHoldMs()).isPositive();

    cluster.runFor(8 * SECOND);

    assertThat(cluster.getState().getClusterInfo().getHoldMs()).isZero();
    assertThat(cluster.getState().getClusterInfo().getFormerPromiseTermsList())
        .allMatch(former -> former.getTerms().getVotersCount() > 0);
  }

  /** N1000. */
  @Test
  void workerThatHasRenewedInTheNewEpochIsReplacedAfterItsLease() {
    startCluster(3, 2);
    runJob(Jobs.createService("service", 1));
    cluster.operator.forceRecovery(List.of(cluster.findLeader()));
    cluster.runFor(20 * SECOND);
    releaseHold();
    Runnable resume = getRunning("service").getFirst().machine.pauseAgent();

    cluster.runUntil("the replacement starts", 25 * SECOND, () -> getRuns("service").size() == 2);
    resume.run();
  }

  /** N1976. The survivor has slot 0 as running, and no task in slots 1 and 2. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workerRestoresTheResultsAndStartsThatTheSurvivorLacks(boolean isAtMostOnce) {
    startCluster(3, 1);
    execute(Jobs.putJob(createBatch(3, isAtMostOnce).setParallelism(1)));
    awaitRunning("batch", 1, 5 * SECOND);
    cluster.runFor(SECOND);
    Server survivor = getFollower();
    Runnable heal = faults.isolateHost(survivor.hostId);
    cluster.runUntil("slot 2 starts", 70 * SECOND, () -> getRuns("batch").size() == 3);

    cluster.operator.forceRecovery(List.of(survivor));
    heal.run();
    cluster.runFor(18 * SECOND);
    releaseHold();
    cluster.runFor(40 * SECOND);

    assertThat(getRuns("batch"))
        .extracting(run -> run.launch.getSlotIndex())
        .isEqualTo(isAtMostOnce ? List.of(0, 1, 2) : List.of(0, 1, 2, 2));
    assertThat(getJob("batch").slots().toList())
        .extracting(slot -> slot.getLastEnd().getReason())
        .containsExactly(
            StopReason.COMPLETED,
            StopReason.COMPLETED,
            isAtMostOnce ? StopReason.LOST : StopReason.COMPLETED);
  }

  /** N1950. No entry is lost, but none records the task's start. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskThatCompletesWithoutAQuorumIsRecordedAsCompleted(boolean isAtMostOnce) {
    startCluster(1, 1);
    Server server = cluster.findLeader();
    Machine machine = cluster.machines.getFirst();
    machine.dropsReport = _ -> true;
    execute(
        Jobs.putJob(Jobs.setVariable(createBatch(1, isAtMostOnce), SimulatedRuntime.RUN_MS, 100)));
    cluster.runUntil("the task starts", SECOND, () -> getRuns("batch").size() == 1);
    server.crashProcess(true);
    cluster.runFor(SECOND);
    machine.dropsReport = _ -> false;

    cluster.operator.forceRecovery(List.of(server));
    cluster.runFor(15 * SECOND);
    releaseHold();
    cluster.runFor(5 * SECOND);

    assertThat(getRuns("batch")).hasSize(1);
    assertThat(getJob("batch").slots().get(0).getLastEnd().getReason())
        .isEqualTo(StopReason.COMPLETED);
  }

  private static JobSpec.Builder createBatch(int count, boolean isAtMostOnce) {
    JobSpec.Builder spec = setLease(Jobs.createBatch("batch", count, 25_000), 60_000);
    spec.getRestartBuilder().setMaxAttempts(1).setAtMostOnce(isAtMostOnce);
    return spec;
  }

  private void releaseHold() {
    assertThat(
            execute(Command.newBuilder().setReleaseHold(ReleaseHold.getDefaultInstance()))
                .getCode())
        .isEqualTo(CommandResult.Code.APPLIED);
  }
}
