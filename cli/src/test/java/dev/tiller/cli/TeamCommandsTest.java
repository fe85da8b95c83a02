package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.support.ExitCodes;
import dev.tiller.protocol.transport.FreePorts;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A team with its own namespace and token, on a cluster with a real worker. */
class TeamCommandsTest {
  private static final String SERVICE =
      """
      name: %s
      command: [sleep, "3600"]
      env: {GREETING: hello}
      update: {min_healthy: 0s}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static DevCluster cluster;
  private static Cli team;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        new DevCluster(
            directory, "--servers=1", "--workers=1", "--base-port=" + FreePorts.findBasePort(300));
    cluster.cli.runSuccessfully("namespace", "put", "routing", "--cpu=2", "--max-priority=60");
    String token =
        cluster.cli.runSuccessfully(
            "token", "create", "routing-ci", "--role=deploy", "--namespace=routing");
    String variables =
        Files.readString(cluster.dataDirectory.resolve("env"))
            + "export TILLER_NAMESPACE=routing TILLER_TOKEN="
            + token;
    team = new Cli(directory, cluster.cli.writeFile("team-env", variables));
    team.runSuccessfully("job", "run", team.writeFile("shell.yaml", SERVICE.formatted("shell")));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  /** N725. */
  @Test
  void namespacePutChangesOnlyTheGivenLimits() throws Exception {
    Cli admin = cluster.cli;
    admin.runSuccessfully(
        "namespace", "put", "maps", "--cpu=2", "--memory=1GiB", "--max-priority=60");

    admin.runSuccessfully("namespace", "put", "maps", "--weight=5");
    assertThat(admin.runSuccessfully("namespace", "list"))
        .containsPattern("maps +0 +0\\S* +2000m +0\\S* +1GiB +60 +5");

    admin.runSuccessfully("namespace", "put", "maps", "--cpu=unlimited");
    assertThat(admin.runSuccessfully("namespace", "list"))
        .containsPattern("maps +0 +0\\S* +- +0\\S* +1GiB +60 +5");
    assertThat(admin.runSuccessfully("audit")).contains("cpu=unlimited");
  }

  /** N719. */
  @Test
  void planEscapesWhatControlsATerminal() throws Exception {
    Path file =
        team.writeFile(
            "escapes.yaml",
            "{name: escapes, command: [echo], env: {A: \"a\\e[2J\\x9b2J\\u202e\"}}");

    assertThat(team.runSuccessfully("job", "plan", file)).contains("a\\x1b[2J\\x9b2J\\u202e");
    assertThat(team.runSuccessfully("job", "plan", file, "--json"))
        .contains("a\\u001B[2J\\u009b2J\\u202e");
  }

  @Test
  void execRunsInTheTaskAndReturnsItsStreamsAndStatus() throws Exception {
    String script =
        "echo \"$GREETING $TILLER_NAMESPACE $TILLER_JOB $1\"; cat; cat /proc/[0-9]*/comm 2>&- | grep -cx sleep >&2; exit 7";

    Cli.Result result =
        team.runCommand("task", "exec", "shell", "--", "sh", "-c", script, "sh", "${GREETING}");

    assertThat(result).isEqualTo(new Cli.Result(7, "hello routing shell ${GREETING}\n", "1\n"));
  }

  @Test
  void execPassesBinaryDataLargerThanItsBuffers() throws Exception {
    byte[] data = new byte[2 << 20];
    new Random(1).nextBytes(data);

    Cli.Invocation copy = team.startCommand("task", "exec", "-i", "shell", "cat");
    try (OutputStream input = copy.process().getOutputStream()) {
      input.write(data);
    }

    assertThat(copy.process().waitFor(Cli.TIMEOUT)).isTrue();
    assertThat(copy.process().exitValue()).isZero();
    assertThat(Files.readAllBytes(copy.stdout())).isEqualTo(data);
  }

  @Test
  void interruptedExecKillsItsCommand() throws Exception {
    try (Cli.Invocation tail =
        team.startCommand(
            "task", "exec", "shell", "--", "sh", "-c", "echo ready; tail -f /dev/null")) {
      DevCluster.waitUntil(() -> tail.readOutput().contains("ready"));
    }

    assertThat(
            team.runCommand("task", "exec", "shell", "--", "sh", "-c", "cat /proc/[0-9]*/comm")
                .stdout())
        .contains("sleep")
        .doesNotContain("tail");
  }

  @Test
  void restartAndStopReplaceTheTaskAndAreRecorded() throws Exception {
    team.runSuccessfully("job", "run", team.writeFile("web.yaml", SERVICE.formatted("web")));
    team.runSuccessfully("job", "restart", "web");
    long taskId =
        team.readJson("task", "list", "--job=web", "--state=running").at("/0/id").asLong();
    team.runSuccessfully("task", "stop", taskId);

    assertThat(team.runSuccessfully("job", "history", "web"))
        .containsPattern("Version 2, .*, by routing-ci, restart");
    assertThat(cluster.cli.runSuccessfully("audit", "--job=web", "--since=1h"))
        .containsSubsequence("routing-ci", "stop_task", "task=" + taskId, "restart_job", "put_job");
    assertThat(cluster.cli.runSuccessfully("job", "list", "-n", "*"))
        .containsPattern("routing +web");
    assertThat(team.runCommand("job", "list", "-n", "default").stderr()).contains("no access");
  }

  @Test
  void deployReportsEveryInvalidFile() throws Exception {
    Cli.Result result =
        team.runCommand(
            "job",
            "run",
            team.writeFile("syntax.yaml", "name: [a"),
            team.writeFile("field.yaml", "name: b\ncomand: [run]"),
            directory.resolve("absent.yaml"),
            team.writeFile("value.yaml", SERVICE.formatted("c") + "count: -1"),
            team.writeFile("valid.yaml", SERVICE.formatted("valid")));

    assertThat(result.stderr())
        .contains("syntax.yaml", "field.yaml:2", "absent.yaml", "value.yaml:5")
        .endsWith("3 of 5 files are invalid, and 1 of 2 jobs are invalid; nothing was changed\n");
    assertThat(team.runCommand("job", "status", "valid").exitCode()).isEqualTo(ExitCodes.FAILURE);
  }

  @Test
  void deployEndsWithASummaryOfItsFailures() throws Exception {
    String jobs =
        String.join(
            "---\n",
            SERVICE.formatted("good"),
            "name: greedy\ntype: batch\ncommand: [\"true\"]\npriority: 1000\n",
            "name: dependent\ntype: batch\ncommand: [\"true\"]\ndepends_on: [greedy]\n",
            "name: broken\ntype: batch\ncommand: [\"false\"]\nrestart: {attempts: 1}\n");

    Cli.Result result = team.runCommand("job", "run", "--wait", team.writeFile("many.yaml", jobs));

    assertThat(result.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(result.stderr().substring(result.stderr().indexOf("3 of 4 jobs did not succeed:")))
        .containsSubsequence(
            "max_priority=60", "dependent: not submitted", "routing/broken: the job failed")
        .doesNotContain("good");
  }
}
