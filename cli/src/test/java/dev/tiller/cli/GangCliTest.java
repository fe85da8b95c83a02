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
    }
  }
}
