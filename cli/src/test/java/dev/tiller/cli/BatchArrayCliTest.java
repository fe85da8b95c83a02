package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.support.ExitCodes;
import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class BatchArrayCliTest {
  @Test
  void arrayRunsUnderAQuotaAndRepeatsOnlyItsFailedSlot(@TempDir Path directory) throws Exception {
    try (var cluster =
        new DevCluster(
            directory,
            "--servers=1",
            "--workers=1",
            "--base-port=" + FreePorts.findBasePort(200))) {
      Cli cli = cluster.cli;
      cli.runSuccessfully("namespace", "put", "maps", "--cpu=300m");
      Path file =
          cli.writeFile(
              "job.yaml",
              """
              name: shards
              namespace: maps
              type: batch
              count: 12
              parallelism: 3
              command: [sh, -c, 'echo "$TILLER_SLOT of $TILLER_COUNT"; [ "$TILLER_SLOT" != 4 ]']
              resources: {cpu: 100m, memory: 16MiB}
              restart: {attempts: 1}
              """);
      assertThat(cli.runCommand("job", "run", "--wait", file).exitCode())
          .isEqualTo(ExitCodes.FAILURE);

      assertThat(
              cli.runCommand("job", "restart", "-n=maps", "--failed", "--wait", "shards")
                  .exitCode())
          .isEqualTo(ExitCodes.FAILURE);

      List<JsonNode> tasks =
          cli.readJson("task", "list", "-n=maps", "--job=shards").valueStream().toList();
      assertThat(tasks).hasSize(13);
      assertThat(tasks)
          .filteredOn(task -> task.get("slot").asInt() == 4)
          .hasSize(2)
          .allSatisfy(task ->
              assertThat(cli.runSuccessfully("task", "logs", "-n=maps", task.get("id").asString()))
                  .isEqualTo("4 of 12\n"));
    }
  }
}
