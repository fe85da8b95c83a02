package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.simulator.TaskChecker.Run;
import org.junit.jupiter.api.Test;

/** Every server's gateway thread stalls, as in a burst, while no link or server has failed. */
class GatewayStallTest extends DirectedTest {
  @Test
  void confirmedTaskOutlastsAStallOfAllGateways() {
    startTask(/* isConfirmed= */ true);
    stallGateways(3 * SECOND);

    assertThat(getRuns("service")).singleElement().matches(Run::isRunning);
  }

  @Test
  void unconfirmedTaskOutlastsAStallOfAllGateways() {
    startTask(/* isConfirmed= */ false);
    stallGateways(3 * SECOND);

    assertThat(getRuns("service")).singleElement().matches(Run::isRunning);
  }

  private void startTask(boolean isConfirmed) {
    startCluster(3, 1);
    cluster.runFor(6 * SECOND);
    Machine machine = cluster.machines.getFirst();
    machine.dropsReport = _ -> !isConfirmed;
    execute(Jobs.putJob(Jobs.createService("service", 1)));
    awaitRunning("service", 1, 3 * SECOND);
    cluster.runFor(SECOND / 20);
    machine.dropsReport = _ -> false;
  }

  private void stallGateways(long durationNanos) {
    Runnable resume =
        Faults.combineUndos(
            cluster.servers.stream()
                .map(server -> server.getThread(Component.GATEWAY).pauseThread())
                .toList());
    cluster.runFor(durationNanos);
    resume.run();
    cluster.runFor(5 * SECOND);
  }
}
