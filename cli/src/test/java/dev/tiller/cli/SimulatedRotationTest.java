package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulatedRotationTest {
  @TempDir Path directory;

  @Test
  void simulatedWorkersFollowARotationOfTheCa() throws Exception {
    try (var cluster =
        new DevCluster(
            directory,
            "--servers=1",
            "--simulated-workers=5",
            "--base-port=" + FreePorts.findBasePort(200))) {
      Cli cli = cluster.cli;
      Path clusterDirectory = cluster.dataDirectory.resolve("cluster");
      String job = "{count: 5, command: [run], update: {min_healthy: 0s}, name: %s}";
      cli.runSuccessfully("job", "run", cli.writeFile("job.yaml", job.formatted("before")));
      List<String> taskIds = listTaskIds(cli);

      assertThat(cli.runCommand("cluster", "rotate-ca", "--cluster-dir", clusterDirectory).stderr())
          .contains("Both CAs are trusted")
          .doesNotContain("workers are");
      assertThat(
              cli.runCommand("cluster", "rotate-ca", "--cluster-dir", clusterDirectory, "--finish")
                  .stderr())
          .contains("only the new CA")
          .doesNotContain("workers are");

      cli.runSuccessfully("job", "run", cli.writeFile("job.yaml", job.formatted("after")));
      assertThat(listTaskIds(cli)).hasSize(5).isEqualTo(taskIds);
    }
  }

  private static List<String> listTaskIds(Cli cli) throws Exception {
    return cli.readJson("task", "list", "--job=before", "--state=running").findValuesAsString("id");
  }
}
