package dev.tiller.server;

import static dev.tiller.server.ClusterScript.copyDirectory;
import static dev.tiller.server.ClusterScript.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Api;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.server.admin.ClusterRecovery;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.simulated.SimulatedFleet;
import dev.tiller.worker.simulated.TaskObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real agent between two histories of one cluster. */
@Execution(ExecutionMode.CONCURRENT)
class ForkedWorkerTest implements TaskObserver {
  private final List<String> events = new CopyOnWriteArrayList<>();

  @TempDir Path directory;

  @Override
  public void onTaskStarted(String workerName, TaskLaunch launch, long nanos) {
    events.add("start " + launch.getJobName());
  }

  @Override
  public void onTaskStopped(String workerName, TaskLaunch launch, StopReason reason, long nanos) {
    events.add("stop " + launch.getJobName() + " " + reason);
  }

  @Test
  void workerRefusesARolledBackServerUntilThatBeginsANewEpoch() throws Exception {
    try (var script = ClusterScript.start(directory, 1);
        SimulatedFleet _ = startWorker(script)) {
      Path dataDirectory = script.getConfig(1).dataDirectory();
      runJob(script, "kept");
      script.killServers(1);
      copyDirectory(dataDirectory, directory.resolve("image"));
      script.startServers(1);
      runJob(script, "lost");
      script.killServers(1);
      copyDirectory(directory.resolve("image"), dataDirectory);
      script.faults.loseMark(1);
      // A server whose disk the operator has trusted does not stop on a worker's report.
      ClusterRecovery.trustDisk(script.getConfig(1), script.faults.getMarkDirectory(1));
      script.faults.blocksWorkers = true;
      script.startServers(1);
      script.submitJob(1, "forked");
      script.killServers(1);
      script.faults.blocksWorkers = false;
      script.startServers(1);

      waitUntil(
          "the incident",
          () ->
              script.cluster.getServer(1).getNode().getLocalState().getIncidents().stream()
                  .anyMatch(incident -> incident.getKind() == Incident.Kind.HISTORY_FORKED));
      assertThat(events).containsExactly("start kept", "start lost");

      script.killServers(1);
      script.cluster.recoverServer(1, Set.of(1));
      script.startServers(1);
      waitUntil("the lost task ends", () -> events.size() > 2);
      waitUntil(
          "the worker renews in the new epoch",
          () -> {
            ClusterState state = script.cluster.getServer(1).getNode().getLocalState();
            return state.getRenewalSequence(0) >= state.getClusterInfo().getEpochSequence();
          });
      script.execute(1, Api.releaseHold());
      waitUntil("the held task starts", () -> events.size() > 3);
      // Both histories gave one id to "lost" and "forked", so the new epoch orders it to stop.
      assertThat(events)
          .containsExactly("start kept", "start lost", "stop lost JOB_STOPPED", "start forked");
    }
  }

  @ParameterizedTest(name = "it restarts before the worker reaches it: {0}")
  @ValueSource(booleans = {false, true})
  void rolledBackSoleVoterStopsOnceAWorkerShowsTheLostEntries(boolean restarts) throws Exception {
    try (var script = ClusterScript.start(directory, 1);
        SimulatedFleet _ = startWorker(script)) {
      Path dataDirectory = script.getConfig(1).dataDirectory();
      runJob(script, "kept");
      script.killServers(1);
      copyDirectory(dataDirectory, directory.resolve("image"));
      script.faults.loseMark(1);
      script.startServers(1);
      runJob(script, "lost");
      script.killServers(1);

      copyDirectory(directory.resolve("image"), dataDirectory);
      script.faults.loseMark(1);
      if (restarts) {
        script.faults.blocksWorkers = true;
        script.startServers(1);
        script.assertJobs(List.of(1), "kept");
        script.killServers(1);
        script.faults.blocksWorkers = false;
      }
      script.startServers(1);

      waitUntil(
          "the stop",
          () ->
              script
                  .cluster
                  .getServer(1)
                  .getLog()
                  .getStatus()
                  .recoveryDetail()
                  .contains("stopping"));
      script.killServers(1);
      assertThatThrownBy(() -> script.startServers(1)).hasMessageContaining("worker a has seen");
      script.cluster.recoverServer(1, Set.of(1));
      script.startServers(1);
      script.assertJobs(List.of(1), "kept");
    }
  }

  private static void runJob(ClusterScript script, String name) throws IOException {
    script.submitJob(1, name);
    waitUntil(
        "the start of " + name,
        () ->
            script
                    .cluster
                    .getServer(1)
                    .getNode()
                    .getLocalState()
                    .findJob(name)
                    .getSummary()
                    .runningCount()
                == 1);
  }

  private SimulatedFleet startWorker(ClusterScript script) throws Exception {
    CertificateAuthority authority = script.cluster.getFiles().readCertificateAuthority();
    var seed = new GatewayAddress("127.0.0.1", script.getConfig(1).getSelf().getWorkerPort());
    var fleet =
        new SimulatedFleet(
            new SimulatedFleet.Options(
                List.of(seed),
                name -> authority.issueCredentials(new Identity.Worker(name), List.of()),
                this,
                1,
                false));
    fleet.addWorkers(
        List.of(
            WorkerInfo.newBuilder()
                .setName("a")
                .setDatacenter("dc1")
                .setAddress("127.0.0.1")
                .setCpuMillis(1000)
                .setMemoryMib(4096)
                .build()));
    return fleet;
  }
}
