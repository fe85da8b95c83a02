package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class GangCliTest {
  @Test
  void tasksOfTheExampleFindEachOther(@TempDir Path directory) throws Exception {
    try (var cluster =
        new DevCluster(
            directory,
            "--servers=1",
            "--workers=2",
            "--base-port=" + FreePorts.findBasePort(400))) {
      Cli cli = cluster.cli;

      cli.runSuccessfully(
          "job", "run", "--wait", Path.of("../examples/gang.yaml").toAbsolutePath());

      JsonNode first = cli.readJson("task", "list", "--job=allreduce").get(0);
      assertThat(cli.runSuccessfully("task", "logs", first.get("id").asLong()).toString())
          .contains("sum 14");

      checkOnlyFailedTasksAreReported(cli);
    }
  }

  /** N1322. Slot 0 fails once slot 1 has had the time to complete, which stops the other slots. */
  private static void checkOnlyFailedTasksAreReported(Cli cli) throws Exception {
    Path file =
        cli.writeFile(
            "failing.yaml",
            """
            name: failing
            type: batch
            count: 5
            gang: true
            resources: {cpu: 10m, memory: 32MiB}
            restart: {attempts: 2, delay: 1s}
            command: [sh, -c, 'case $TILLER_SLOT in 0) sleep 1; exit 3;; 1) ;; *) exec sleep 600;; esac']
            """);

    Cli.Result result = cli.runCommand("job", "run", "--wait", file);

    assertThat(result.stderr().lines().filter(line -> line.contains("task logs --stderr")))
        .isNotEmpty()
        .allMatch(line -> line.contains("failed, exit code 3"));
  }
}
