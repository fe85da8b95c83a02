package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Labels and selectors, from the CLI to real processes. */
class SelectorCommandsTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static DevCluster cluster;
  private static Cli cli;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        new DevCluster(
            directory, "--servers=1", "--workers=1", "--base-port=" + FreePorts.findBasePort(300));
    cli = cluster.cli;
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  private static void runService(String namespace, String name, String labels) throws Exception {
    String job =
        "{name: %s, command: [sleep, '600'], update: {min_healthy: 0s}, labels: {%s}}"
            .formatted(name, labels);
    cli.runSuccessfully("job", "run", "-n", namespace, cli.writeFile("job.yaml", job));
  }

  private static List<String> listJobs(String selector) throws Exception {
    return cli.readJson("job", "list", "-n", "*", "-l", selector).findValuesAsString("name");
  }

  private static List<String> listTaskIds(String selector) throws Exception {
    return cli.readJson("task", "list", "--state=running", "-l", selector).findValuesAsString("id");
  }

  @Test
  void changeOfLabelsKeepsTheTask() throws Exception {
    runService("default", "relabelled", "build: 1.10");
    List<String> taskIds = listTaskIds("build=1.10");

    runService("default", "relabelled", "build: 007");

    assertThat(listTaskIds("build=007")).hasSize(1).isEqualTo(taskIds);
    assertThat(listJobs("build=1.10")).isEmpty();
    assertThat(cli.runSuccessfully("job", "status", "relabelled")).contains("build=007");
  }

  @Test
  void restartSkipsBatchJobsAndDeletionCoversEveryNamespace() throws Exception {
    cli.runSuccessfully("namespace", "put", "other");
    runService("default", "tiles", "team: maps");
    runService("other", "router", "team: maps");
    runService("default", "router", "team: fleet");
    cli.runSuccessfully(
        "job",
        "run",
        "--wait",
        cli.writeFile(
            "batch.yaml", "{name: import, type: batch, command: ['true'], labels: {team: maps}}"));

    assertThat(cli.readJson("job", "restart", "-l", "team=maps").findValuesAsString("name"))
        .containsExactly("tiles");
    assertThat(listJobs("team=maps")).containsExactlyInAnyOrder("import", "tiles", "router");

    cli.runSuccessfully("job", "stop", "--purge", "-n", "*", "-l", "team=maps");

    assertThat(listJobs("team")).containsExactly("router");
    assertThat(listTaskIds("team=fleet")).hasSize(1);
  }

  /** N1720. The jobs need two parts of a selection. */
  @Test
  void repeatWithAKeyHasTheJobsAndTheResultOfTheFirstAttempt() throws Exception {
    String jobs =
        IntStream.rangeClosed(0, Api.MAX_BATCH_SIZE)
            .mapToObj("{name: preview-%d, command: [run], count: 0, labels: {pr: a}}"::formatted)
            .collect(Collectors.joining("\n---\n"));
    cli.runSuccessfully("job", "run", "--detach", cli.writeFile("previews.yaml", jobs));
    Object[] command = {"job", "delete", "-l", "pr=a", "--idempotency-key=cleanup"};
    String firstResult = cli.runSuccessfully(command);
    assertThat(listJobs("pr")).isEmpty();

    assertThat(cli.runSuccessfully(command)).isEqualTo(firstResult);
    runService("default", "later", "pr: a");
    assertThat(cli.runSuccessfully(command)).isEqualTo(firstResult);
    assertThat(listJobs("pr")).containsExactly("later");
  }

  @Test
  void emptyOrUnmatchedSelectorStopsNothing() throws Exception {
    runService("default", "kept", "tier: web");

    assertThat(cli.runCommand("job", "stop", "-l", "").stderr()).contains("expected KEY=VALUE");
    assertThat(cli.runCommand("job", "stop", "-l", "tier=db").stderr()).contains("matches no job");
    assertThat(cli.runCommand("job", "stop", "kept", "-l", "tier").stderr()).contains("either");
    assertThat(cli.runCommand("job", "stop").exitCode()).isNotZero();
    assertThat(listTaskIds("tier=web")).hasSize(1);
  }
}
