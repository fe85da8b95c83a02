package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows docs/patching.md. Worker N of {@code tiller dev} is in rack rN. */
class RackMaintenanceTest {
  private static final String RACKS = "--meta=rack in (r1,r2,r3)";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void selectedWorkersAreCordonedAtOnceAndDrainedWithinTheLimit() throws Exception {
    try (var cluster =
        new DevCluster(
            directory,
            "--servers=1",
            "--workers=4",
            "--base-port=" + FreePorts.findBasePort(300))) {
      Cli cli = cluster.cli;
      cli.runSuccessfully(
          "job",
          "run",
          cli.writeFile(
              "jobs.yaml",
              """
              {name: web, count: 4, command: [sleep, "3600"], spread: name, update: {min_healthy: 0s}}
              """));
      // A batch task may finish, so it blocks its worker's drain.
      Path blocker =
          cli.writeFile(
              "blocker.yaml",
              """
              {name: blocker, type: batch, count: 4, command: [sleep, "3600"],
               constraints: [{operator: distinct_hosts}]}
              """);
      cli.runSuccessfully("job", "run", "--detach", blocker);
      waitUntil(() -> cli.readJson("task", "list", "--state=running").size() == 8);
      assertThat(cli.runSuccessfully("worker", "list", "--meta=rack=r2"))
          .contains("worker-2", "rack=r2")
          .doesNotContain("worker-1");
      assertThat(cli.runCommand("worker", "drain", "--meta=rack=r9").stderr())
          .contains("matches no worker");
      assertThat(cli.runCommand("worker", "drain", "--meta=rack=").stderr())
          .contains("expected KEY=VALUE");
      assertThat(cli.runCommand("worker", "drain", RACKS, "--deadline=soon").stderr())
          .contains("--deadline");
      assertThat(listStates(cli)).containsOnly("none false");

      try (var _ = cli.startCommand("worker", "drain", RACKS, "--max-parallel=2")) {
        waitUntil(() -> listStates(cli).get(1).equals("draining true"));
        waitUntil(() -> listWebWorkers(cli).stream().filter("worker-4"::equals).count() == 3);
        assertThat(listStates(cli))
            .containsExactly("draining true", "draining true", "none true", "none false");
      }

      cli.runSuccessfully("job", "stop", "blocker");
      assertThat(cli.runSuccessfully("worker", "drain", RACKS).lines())
          .containsExactly("worker-1: drained", "worker-2: drained", "worker-3: drained");
      assertThat(cli.runSuccessfully("events", "--job=web").lines())
          .as("each of three tasks moves once")
          .filteredOn(line -> line.contains("task.placed"))
          .hasSize(7);

      cli.runSuccessfully("worker", "uncordon", RACKS);
      cli.runSuccessfully("worker", "cordon", "worker-4");
      assertThat(listStates(cli))
          .containsExactly("none false", "none false", "none false", "none true");
    }
  }

  /** N2018. */
  @Test
  void repeatWithAKeyChangesNoFurtherWorker() throws Exception {
    try (var cluster =
        new DevCluster(
            directory,
            "--servers=1",
            "--workers=1",
            "--base-port=" + FreePorts.findBasePort(300))) {
      Cli cli = cluster.cli;
      cli.runSuccessfully("worker", "uncordon", RACKS, "--idempotency-key=first");
      cli.runSuccessfully("worker", "drain", RACKS);

      cli.runSuccessfully("worker", "uncordon", RACKS, "--idempotency-key=first");
      assertThat(listStates(cli)).containsExactly("drained true");
    }
  }

  private static List<String> listStates(Cli cli) throws Exception {
    return cli.readJson("worker", "list")
        .valueStream()
        .map(worker -> worker.get("drain").asString() + " " + worker.get("cordoned"))
        .toList();
  }

  private static List<String> listWebWorkers(Cli cli) throws Exception {
    return cli
        .readJson("task", "list", "--job=web", "--state=running")
        .findValues("worker")
        .stream()
        .map(JsonNode::asString)
        .toList();
  }
}
