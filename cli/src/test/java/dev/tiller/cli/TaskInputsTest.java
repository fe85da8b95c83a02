package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Secrets and templates, from the CLI to real processes. */
class TaskInputsTest {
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

  private static void waitForOutput(String jobName, String text) {
    waitUntil(() -> cli.runCommand("task", "logs", jobName).stdout().contains(text));
  }

  @Test
  void taskGetsItsSecretsAndIsSignalledWhenATemplateChanges() throws Exception {
    cli.runSuccessfully("secret", "put", "password", "it's $one");
    Path file =
        cli.writeFile(
            "proxy.yaml",
            """
            name: backend
            command: [sleep, "600"]
            resources: {ports: [http]}
            tags: [public]
            update: {min_healthy: 0s}
            ---
            name: proxy
            command: [sh, -c, 'echo "env=$PASSWORD"; trap "cat a.conf" HUP; cat a.conf; while :; do sleep 0.1; done']
            secrets: {PASSWORD: password}
            update: {min_healthy: 0s}
            files:
              - path: a.conf
                on_change: SIGHUP
                template: |
                  {{secrets.password}} slots={{#services.backend}}{{slot}};{{/services.backend}}
            """);
    cli.runSuccessfully("job", "run", file);
    waitForOutput("proxy", "env=it's $one\n");
    waitForOutput("proxy", "it's $one slots=0;\n");

    cli.runSuccessfully("job", "scale", "backend", "2");
    waitForOutput("proxy", "it's $one slots=0;1;\n");
    cli.runSuccessfully("secret", "put", "password", "--file", cli.writeFile("value", "two"));
    waitForOutput("proxy", "two slots=0;1;\n");

    assertThat(cli.readJson("job", "status", "proxy").at("/summary/version").asInt()).isEqualTo(1);
    assertThat(cli.readJson("job", "history", "proxy").toString())
        .contains("password")
        .doesNotContain("$one");
    assertThat(cli.runSuccessfully("secret", "list")).contains("password").doesNotContain("two");
  }

  @Test
  void eachTaskGetsItsOwnVariablesInATemplateAndAfterItsChange() throws Exception {
    cli.runSuccessfully("secret", "put", "literal", "${TILLER_SLOT}");
    Path file =
        cli.writeFile(
            "own.yaml",
            """
            name: own
            count: 2
            command: [sh, own.sh]
            env: {GREETING: "it's #1"}
            resources: {ports: [http]}
            update: {min_healthy: 0s}
            files:
              - path: own.sh
                content: |
                  show() { echo "$QUOTED $(sed "s/:$TILLER_PORT_HTTP /:own /" a.conf)"; }
                  trap show HUP; show; while :; do sleep 0.1; done
              - {path: a.env, env: true, template: "QUOTED={{env.GREETING}}@{{env.TILLER_DATACENTER}}"}
              - path: a.conf
                on_change: SIGHUP
                template: "{{env.TILLER_SLOT}}:{{env.TILLER_PORT_HTTP}} {{secrets.literal}}"
            """);
    cli.runSuccessfully("job", "run", file);
    for (String secretValue : List.of("${TILLER_SLOT}", "second")) {
      cli.runSuccessfully("secret", "put", "literal", secretValue);
      var tasks = cli.readJson("task", "list", "--job=own").valueStream().toList();
      assertThat(tasks).hasSize(2);
      for (var task : tasks) {
        waitForOutput(
            task.get("id").asString(),
            "it's #1@dc1 %s:own %s\n".formatted(task.get("slot").asString(), secretValue));
      }
    }
  }

  @Test
  void changeRestartsTheJobByDefault() throws Exception {
    cli.runSuccessfully("secret", "put", "token", "first");
    cli.runSuccessfully(
        "job",
        "run",
        cli.writeFile(
            "reader.yaml",
            """
            name: reader
            command: [sh, -c, 'cat token; exec sleep 600']
            update: {min_healthy: 0s}
            files: [{path: token, template: "{{secrets.token}}"}]
            """));

    cli.runSuccessfully("secret", "put", "token", "second");

    waitForOutput("reader", "second");
    assertThat(cli.readJson("job", "status", "reader").at("/summary/version").asInt()).isEqualTo(2);
  }

  @Test
  void planWarnsOfEachMissingSecret() throws Exception {
    cli.runSuccessfully("secret", "put", "present", "value");
    Path file =
        cli.writeFile(
            "planned.yaml",
            """
            name: planned
            command: ['true']
            secrets: {FIRST: absent_variable, SECOND: present}
            files:
              - {path: rendered, template: "{{secrets.absent_file}} {{secrets.present}}"}
              - {path: literal, content: "{{secrets.literal}}"}
            """);

    Cli.Result result = cli.runCommand("job", "plan", file);

    assertThat(result.stderr().lines().filter(line -> line.startsWith("warning")))
        .containsExactly(
            "warning: job planned: secret absent_file does not exist, so tasks would fail to start",
            "warning: job planned: secret absent_variable does not exist, so tasks would fail to start");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void failedRolloutNamesTheMissingSecretAndNoExitCode() throws Exception {
    Path file =
        cli.writeFile(
            "unstartable.yaml",
            "{name: unstartable, command: [sleep, '600'], secrets: {KEY: absent}, restart: {delay: 100ms}}");

    Cli.Result result = cli.runCommand("job", "run", file);

    assertThat(result.stderr())
        .containsPattern("rollout of version 1 failed: .*secret absent does not exist")
        .doesNotContain("exit code");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void missingSecretFailsTheStartAndIsNamed() throws Exception {
    Path file =
        cli.writeFile(
            "orphan.yaml",
            "{name: orphan, type: batch, command: ['true'], secrets: {KEY: absent}, restart: {attempts: 1}}");
    cli.runCommand("job", "run", file);

    waitUntil(() ->
        cli.readJson("job", "status", "orphan")
            .toString()
            .contains("secret absent does not exist"));
  }
}
