package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.support.ExitCodes;
import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch job has one slot more than {@code job status} lists, and only slot 0 fails. */
class FailedSlotStatusTest {
  private static String statusOutput;
  private static String failedListOutput;

  @BeforeAll
  static void runBatchJob(@TempDir Path directory) throws Exception {
    try (var cluster =
        new DevCluster(
            directory,
            "--servers=1",
            "--workers=1",
            "--base-port=" + FreePorts.findBasePort(200))) {
      Cli cli = cluster.cli;
      Path file =
          cli.writeFile(
              "job.yaml",
              """
              name: import
              type: batch
              count: 51
              command: [sh, -c, '[ "$TILLER_SLOT" != 0 ] || exit 7']
              resources: {cpu: 10m, memory: 16MiB}
              restart: {attempts: 1}
              """);
      assertThat(cli.runCommand("job", "run", "--wait", file).exitCode())
          .isEqualTo(ExitCodes.FAILURE);
      DevCluster.waitUntil(() -> cli.readJson("task", "list", "--state=stopped").size() == 51);
      assertThat(cli.runSuccessfully("task", "list", "--job=import"))
          .containsOnlyOnce("exit code 7");
      statusOutput = cli.runSuccessfully("job", "status", "import");
      failedListOutput = cli.runSuccessfully("task", "list", "--failed");
    }
  }

  @Test
  void taskListWithFailedOmitsCompletedTasks() {
    assertThat(failedListOutput.lines().skip(1)).singleElement().asString().contains("exit code 7");
  }

  @Test
  void jobStatusListsTheFailedSlotFirst() {
    String firstRow =
        statusOutput
            .lines()
            .dropWhile(line -> !line.startsWith("ID "))
            .skip(1)
            .findFirst()
            .orElseThrow();

    assertThat(firstRow).as("first task in %s", statusOutput).contains("exit code 7");
  }
}
