package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class DevClusterTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void processSurvivesLeaderKillAndRunsAgainAfterResume() throws Exception {
    int basePort = FreePorts.findBasePort(200);
    // A duration that no other process on this machine has as an argument.
    String marker = "1000." + ThreadLocalRandom.current().nextInt(1_000_000_000);
    long firstTaskId;
    Path markFile;
    try (var cluster =
        new DevCluster(directory, "--servers=3", "--workers=1", "--base-port=" + basePort)) {
      Cli cli = cluster.cli;
      cli.runSuccessfully(
          "job",
          "run",
          cli.writeFile(
              "job.yaml",
              """
              name: sleeper
              command: [sleep, "%s"]
              resources: {cpu: 10m, memory: 32MiB}
              lease: 15s
              update: {min_healthy: 0s}
              """
                  .formatted(marker)));
      List<ProcessHandle> original = findProcesses(marker);
      assertThat(original).hasSize(1);
      firstTaskId = cli.readJson("task", "list").get(0).get("id").asLong();

      int leaderId = cli.readJson("cluster", "status").get("leader_id").asInt();
      ProcessHandle leader = cluster.getProcess("server-" + leaderId);
      markFile = findMarkFile(leader);
      leader.destroyForcibly();
      Instant leaseExpiry = Instant.now().plusSeconds(15);
      cli.runSuccessfully("job", "scale", "sleeper", 2);
      waitUntil(() -> Instant.now().isAfter(leaseExpiry));

      assertThat(findProcesses(marker)).hasSize(2).containsAll(original);
      assertThat(cli.readJson("task", "status", firstTaskId).get("state").asString())
          .isEqualTo("running");
      assertThat(cli.readJson("cluster", "status").get("leader_id").asInt()).isNotEqualTo(leaderId);
      assertThat(leader.isAlive()).isFalse();
      assertThat(cli.runCommand("dev", "--data-dir", cluster.dataDirectory).stderr())
          .contains("another `tiller dev` is running");
      assertThat(markFile).exists();
    }
    assertThat(findProcesses(marker)).isEmpty();
    assertThat(markFile).doesNotExist();

    try (var cluster = new DevCluster(directory, "--workers=1")) {
      waitUntil(() -> findProcesses(marker).size() == 2);
      assertThat(cluster.cli.readJson("task", "list", "--state=running").values())
          .hasSize(2)
          .allMatch(task -> task.get("id").asLong() > firstTaskId);
      cluster.cli.runSuccessfully("job", "stop", "sleeper");
      assertThat(findProcesses(marker)).isEmpty();
    }
  }

  @Test
  void serverLeavesSigusr2ToTheJvm() throws Exception {
    try (var cluster =
        new DevCluster(
            directory, "--servers=1", "--workers=0", "--base-port=" + FreePorts.findBasePort(4))) {
      Path log = cluster.dataDirectory.resolve("logs/server-1.log");
      assertThat(log).content().doesNotContain("level=ERROR");

      String pid = Long.toString(cluster.getProcess("server-1").pid());
      new ProcessBuilder("sh", "-c", "kill -s USR2 " + pid).start().waitFor();

      // HotSpot's own handler reports a signal that the JVM did not send.
      waitUntil(() -> Files.readString(log).contains("stray SR signal"));
      cluster.cli.runSuccessfully("cluster", "status");
    }
  }

  private static Path findMarkFile(ProcessHandle server) throws IOException {
    return Files.readAllLines(Path.of("/proc/%d/maps".formatted(server.pid()))).stream()
        .filter(line -> line.endsWith(".mark"))
        .map(line -> Path.of(line.substring(line.indexOf('/'))))
        .findFirst()
        .orElseThrow();
  }

  private static List<ProcessHandle> findProcesses(String argument) {
    return ProcessHandle.allProcesses()
        .filter(process ->
            Arrays.equals(process.info().arguments().orElse(null), new String[] {argument}))
        .toList();
  }
}
