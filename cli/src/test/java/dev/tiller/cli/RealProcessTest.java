package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.support.ExitCodes;
import dev.tiller.protocol.transport.FreePorts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs the examples and other jobs on workers with real processes. */
class RealProcessTest {
  private static final Path EXAMPLES = Path.of("..", "examples");
  private static final Path FREIGHT = EXAMPLES.resolve("freight");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static DevCluster cluster;
  private static Cli cli;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        new DevCluster(
            directory, "--servers=1", "--workers=2", "--base-port=" + FreePorts.findBasePort(300));
    cli = cluster.cli;
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void serviceIsPromotedRevertedAndDrained() throws Exception {
    Path file = FREIGHT.resolve("route-planner.yaml");
    String shortest = "depot,harbour,market";
    String fastest = "depot,ring-road,market";
    cli.runSuccessfully("job", "run", file, "--var-file", FREIGHT.resolve("vars.yaml"));
    assertThat(fetchRoutes()).containsExactly(shortest, shortest, shortest);

    Path update =
        cli.writeFile("update.yaml", Files.readString(file).replace("$(var.algorithm)", "fastest"));
    assertThat(cli.runSuccessfully("job", "plan", update))
        .contains("env.ALGORITHM", "3 to replace");
    assertThat(cli.runCommand("job", "run", update).stderr())
        .contains("tiller job promote route-planner");
    assertThat(fetchRoutes()).containsExactlyInAnyOrder(fastest, shortest, shortest);
    cli.runSuccessfully("job", "promote", "route-planner");
    assertThat(fetchRoutes()).containsExactly(fastest, fastest, fastest);

    Path broken =
        cli.writeFile(
            "broken.yaml", Files.readString(file).replace("$(var.algorithm)", "misspelt"));
    Cli.Result failure = cli.runCommand("job", "run", broken);
    assertThat(failure.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(failure.stderr())
        .contains("rollout of version 3 failed and is reverted", "tiller task logs --stderr");
    waitUntil(() ->
        cli.readJson("job", "status", "route-planner")
            .at("/summary/rollout/status")
            .asString()
            .equals("succeeded"));
    assertThat(fetchRoutes()).containsExactly(fastest, fastest, fastest);
    assertThat(cli.runSuccessfully("job", "history", "route-planner"))
        .contains("restores version 2");

    cli.runSuccessfully("worker", "drain", "worker-1");
    assertThat(cli.readJson("worker", "status", "worker-1").get("tasks")).isEmpty();
    waitUntil(() -> fetchRoutes().size() == 3);
    cli.runSuccessfully("worker", "drain", "--cancel", "worker-1");
    cli.runSuccessfully("job", "delete", "route-planner");
  }

  @Test
  void batchChainRunsInOrder() throws Exception {
    cli.runSuccessfully("job", "run", FREIGHT.resolve("nightly.yaml"));
    assertThat(cli.readJson("job", "status", "import-orders").has("next_launch_at")).isTrue();

    String importName =
        cli.readJson("job", "dispatch", "--detach", "import-orders").get("name").asString();
    String planName =
        cli.readJson("job", "dispatch", "--wait", "plan-loads").get("name").asString();

    Instant planStart =
        Instant.parse(cli.readJson("job", "status", planName).at("/tasks/0/started_at").asString());
    assertThat(cli.readJson("task", "list", "--job", importName).values())
        .hasSize(2)
        .allSatisfy(task ->
            assertThat(Instant.parse(task.get("ended_at").asString()))
                .isBeforeOrEqualTo(planStart));
    assertThat(cli.runSuccessfully("task", "logs", planName)).isEqualTo("planned the loads\n");
  }

  @Test
  void dispatchPassesParameterAsText() throws Exception {
    cli.runSuccessfully("job", "run", FREIGHT.resolve("print-manifest.yaml"));
    String truck = "@T=17 $(id) ${TILLER_JOB}";
    String child =
        cli.readJson("job", "dispatch", "--wait", "print-manifest", "TRUCK=" + truck)
            .get("name")
            .asString();
    assertThat(cli.runSuccessfully("task", "logs", "--follow", child))
        .isEqualTo("manifest of truck " + truck + "\n");
    assertThat(cli.runSuccessfully("events", "--job", child))
        .containsSubsequence("task.placed", "task.stopped", "job.completed");
  }

  /** N1966. */
  @Test
  void parameterReplacesTheDefaultOfASecretOrAnEnvFile() throws Exception {
    cli.runSuccessfully("secret", "put", "database", "production");
    Path file =
        Files.writeString(
            directory.resolve("defaults.yaml"),
            """
            name: defaults
            type: batch
            command: [sh, -c, 'echo $A $B $C $D']
            parameters: {optional: [A, B, C, D]}
            secrets: {A: database, C: database}
            files: [{path: defaults.env, env: true, content: "B=production\\nD=production"}]
            """);
    cli.runSuccessfully("job", "run", file);

    String child =
        cli.readJson("job", "dispatch", "--wait", "defaults", "A=staging", "B=staging")
            .get("name")
            .asString();

    assertThat(cli.runSuccessfully("task", "logs", "--follow", child))
        .isEqualTo("staging staging production production\n");
  }

  /** N1962. */
  @Test
  void restartOfFailedJobsBySelectorBeginsWithTheirDependencies() throws Exception {
    cli.runSuccessfully("secret", "put", "exit-status", "1");
    var jobs = new StringBuilder();
    for (int index = 0; index < 8; index++) {
      jobs.append(
          """
          ---
          {name: chain-%d, type: batch, labels: {chain: c}, restart: {attempts: 1}, depends_on: [%s],
           command: [sh, -c, 'exit $STATUS'], secrets: {STATUS: exit-status}}
          """
              .formatted(index, index == 7 ? "" : "chain-" + (index + 1)));
    }
    Path file = Files.writeString(directory.resolve("chain.yaml"), jobs);
    assertThat(cli.runCommand("job", "run", "--wait", file).exitCode()).isOne();
    cli.runSuccessfully("secret", "put", "exit-status", "0");

    cli.runSuccessfully("job", "restart", "--failed", "--wait", "--selector=chain=c");

    assertThat(cli.readJson("job", "list", "--selector=chain=c").findValuesAsString("status"))
        .hasSize(8)
        .containsOnly("completed");
  }

  /** N2023. */
  @Test
  void restartOfFailedChildrenBySelectorBeginsWithTheChildrenOfTheirDependencies()
      throws Exception {
    cli.runSuccessfully("secret", "put", "child-status", "1");
    var templates = new StringBuilder();
    for (int index = 0; index < 5; index++) {
      templates.append(
          """
          ---
          {name: step-%d, type: batch, labels: {steps: s}, restart: {attempts: 1}, depends_on: [%s],
           parameters: {optional: [UNUSED]}, command: [sh, -c, 'exit $STATUS'], secrets: {STATUS: child-status}}
          """
              .formatted(index, index == 4 ? "" : "step-" + (index + 1)));
    }
    cli.runSuccessfully("job", "run", cli.writeFile("steps.yaml", templates.toString()));
    for (int index = 4; index >= 0; index--) {
      assertThat(cli.runCommand("job", "dispatch", "--wait", "step-" + index).exitCode()).isOne();
    }
    cli.runSuccessfully("secret", "put", "child-status", "0");

    cli.runSuccessfully("job", "restart", "--failed", "--wait", "--selector=steps=s");

    assertThat(
            cli.readJson("job", "list", "--selector=steps=s", "--status=completed")
                .findValuesAsString("status"))
        .hasSize(5);
  }

  @Test
  void systemJobRunsOnEveryWorker() throws Exception {
    cli.runSuccessfully(
        "job", "run", FREIGHT.resolve("load-monitor.yaml"), EXAMPLES.resolve("hello.yaml"));
    assertThat(
            cli.readJson("task", "list", "--job=load-monitor", "--state=running")
                .findValuesAsString("worker"))
        .containsExactlyInAnyOrder("worker-1", "worker-2");
    try (Cli.Invocation logs = cli.startCommand("task", "logs", "--follow", "hello")) {
      waitUntil(() -> logs.readOutput().startsWith("hello from slot"));
      cli.runSuccessfully("job", "stop", "hello", "load-monitor");
      assertThat(logs.waitForResult().exitCode()).isZero();
    }
  }

  @Test
  void revertRestoresAnEarlierVersionWhileEventsAreFollowed() throws Exception {
    String job = "{name: reverted, command: [sleep, '%d'], update: {min_healthy: 0s}}";
    cli.runSuccessfully("job", "run", cli.writeFile("first.yaml", job.formatted(1001)));
    try (Cli.Invocation events = cli.startCommand("events", "--follow", "--job=reverted")) {
      waitUntil(() -> events.readOutput().contains("job.created"));
      cli.runSuccessfully("job", "run", cli.writeFile("second.yaml", job.formatted(1002)));
      cli.runSuccessfully("job", "revert", "reverted", 1);
      waitUntil(() -> events.readOutput().contains("job.reverted"));
    }
    JsonNode status = cli.readJson("job", "status", "reverted");
    assertThat(status.at("/definition/command/1").asString()).isEqualTo("1001");
    assertThat(status.at("/summary/version").asInt()).isEqualTo(3);
    assertThat(status.at("/summary/tasks/healthy").asInt()).isEqualTo(1);
    cli.runSuccessfully("job", "delete", "reverted");
  }

  @Test
  void higherPriorityPreemptsUntilItIsDeleted() throws Exception {
    int cpuMillis = cli.readJson("worker", "status", "worker-2").at("/summary/cpu_millis").asInt();
    String job =
        """
        name: %s
        priority: %d
        command: [sleep, "1000"]
        resources: {cpu: %dm}
        constraints: [{attribute: name, value: worker-2}]
        update: {min_healthy: 0s}
        """;
    int taskCpuMillis = cpuMillis / 2 + 1;
    cli.runSuccessfully(
        "job", "run", cli.writeFile("low.yaml", job.formatted("low", 10, taskCpuMillis)));
    cli.runSuccessfully(
        "job", "run", cli.writeFile("high.yaml", job.formatted("high", 20, taskCpuMillis)));
    assertThat(cli.runSuccessfully("task", "list", "--job=low")).contains("preempted");

    cli.runSuccessfully("job", "delete", "high");
    waitUntil(() -> cli.readJson("task", "list", "--job=low", "--state=running").size() == 1);
    cli.runSuccessfully("job", "stop", "low");
  }

  @Test
  void invalidJobNamesItsLineAndChangesNothing() throws Exception {
    Path file =
        cli.writeFile(
            "invalid.yaml",
            """
            name: valid-first
            command: ["true"]
            ---
            name: invalid-second
            command: ["true"]
            resources: {memory: 256}
            """);
    Cli.Result result = cli.runCommand("job", "run", file);
    assertThat(result.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(result.stderr()).contains("invalid.yaml:6", "resources.memory");
    assertThat(cli.readJson("job", "list", "--prefix=valid-first")).isEmpty();
  }

  @Test
  void failedBatchJobExitsWithFailure() throws Exception {
    Path file =
        cli.writeFile(
            "failing.yaml",
            """
            name: failing
            type: batch
            command: [sh, -c, "echo no orders >&2; exit 7"]
            restart: {attempts: 1}
            """);
    Cli.Result result = cli.runCommand("job", "run", "--wait", file);
    assertThat(result.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(result.stderr()).contains("exit code 7");
    assertThat(cli.runSuccessfully("task", "logs", "--stderr", "failing")).isEqualTo("no orders\n");
    Path dependent =
        cli.writeFile(
            "dependent.yaml",
            "{name: dependent, type: batch, command: [a], depends_on: [failing]}");
    assertThat(cli.runCommand("job", "run", "--wait", dependent).stderr())
        .contains("dependency failing failed");
  }

  @Test
  void readTokenCannotWriteAndStopsWorkingWhenRevoked() throws Exception {
    Path tokenFile =
        cli.writeFile(
            "token",
            "\uFEFF"
                + cli.runSuccessfully("token", "create", "viewer", "--role=read").strip()
                + "\r\n");
    cli.runSuccessfully("worker", "list", "--token-file", tokenFile);
    assertThat(cli.runCommand("job", "stop", "hello", "--token-file", tokenFile).stderr())
        .contains("deploy");
    cli.runSuccessfully("token", "revoke", "viewer");
    assertThat(cli.runCommand("worker", "list", "--token-file", tokenFile).stderr())
        .contains("revoked");
  }

  private static List<String> fetchRoutes() throws Exception {
    List<String> routes = new ArrayList<>();
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (JsonNode task : cli.readJson("job", "addresses", "route-planner")) {
        URI uri =
            URI.create(
                "http://%s:%d/route"
                    .formatted(task.get("address").asString(), task.at("/ports/http").asInt()));
        routes.add(
            http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                .body()
                .strip());
      }
    }
    return routes;
  }
}
