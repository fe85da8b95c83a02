package dev.tiller.worker.simulated;

import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.Launches.setLease;
import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.worker.RecordingObserver;
import dev.tiller.worker.TestGateway;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
final class SimulatedFleetTest {
  private final RecordingObserver observer = new RecordingObserver();
  @AutoClose private TestGateway gateway;
  @AutoClose private SimulatedFleet fleet;
  private SimulatedWorker worker;

  @BeforeEach
  void startWorkerWithOneTask() throws Exception {
    gateway = new TestGateway();
    var seeds = List.of(new GatewayAddress("127.0.0.1", gateway.getPort()));
    fleet =
        new SimulatedFleet(
            new SimulatedFleet.Options(seeds, gateway::issueCredentials, observer, 1, true));
    worker = fleet.addWorkers(List.of(WorkerInfo.newBuilder().setName("w").build())).getFirst();
    fleet.awaitReady(1, Duration.ofSeconds(30));
    gateway.launchTask(setLease(createLaunch(1), 5000));
    gateway.waitForReport(1, TaskReport::getHealthy);
  }

  @Test
  void cutOffWorkerStopsItsTaskAndReportsItLater() {
    worker.cutOff();
    assertLeaseExpiryIsReportedAfter(worker::reconnectAgent);
  }

  @Test
  void pausedWorkerStopsItsTaskAndReportsItLater() {
    worker.pauseWorker();
    assertLeaseExpiryIsReportedAfter(worker::resumeWorker);
  }

  @Test
  void onlyARestartOfTheWholeWorkerEndsItsTasks() {
    long incarnation = gateway.getRegistration().getIncarnation();
    worker.restartAgent();
    gateway.launchTask(createLaunch(2));
    gateway.waitForReport(2, TaskReport::getHealthy);
    assertThat(observer.events).containsExactly("start 1", "start 2");

    worker.killWorker();
    worker.restartWorker();
    waitUntil("a new incarnation", () -> gateway.getRegistration().getIncarnation() != incarnation);
    assertThat(observer.events)
        .hasSize(4)
        .contains("stop 1 WORKER_STOPPED", "stop 2 WORKER_STOPPED");
  }

  private void assertLeaseExpiryIsReportedAfter(Runnable recovery) {
    waitUntil("the expiry", () -> observer.events.contains("stop 1 LEASE_EXPIRED"));
    assertThat(gateway.waitForReport(1, _ -> true).getStopReason()).isEqualTo(StopReason.NONE);
    recovery.run();
    assertThat(gateway.waitForEnd(1).getStopReason()).isEqualTo(StopReason.LEASE_EXPIRED);
  }
}
