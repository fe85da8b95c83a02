package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.client.json.ApiJson;
import dev.tiller.protocol.transport.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What real tasks use, as the CLI and a real Prometheus see it. */
class TaskUsageTest {
  @TempDir static Path directory;
  private static DevCluster cluster;
  private static Cli cli;
  private static Cli teamCli;
  private static String environment;
  private static int basePort;

  @BeforeAll
  static void startCluster() throws Exception {
    basePort = FreePorts.findBasePort(300);
    cluster = new DevCluster(directory, "--servers=1", "--workers=2", "--base-port=" + basePort);
    cli = cluster.cli;
    environment = Files.readString(cluster.dataDirectory.resolve("env"));
    cli.runSuccessfully("namespace", "put", "team");
    String token =
        cli.runSuccessfully("token", "create", "team", "--role=read", "--namespace=team").strip();
    cli.writeFile("team-token", token);
    teamCli =
        new Cli(
            directory, cli.writeFile("team.env", environment + "\nexport TILLER_TOKEN=" + token));
    String jobs =
        """
        name: busy
        command: [sh, -c, 'while :; do :; done']
        resources: {cpu: 20m, cpu_limit: 50m}
        update: {min_healthy: 0s}
        ---
        name: idle
        namespace: team
        count: 2
        command: [sleep, '1000']
        update: {min_healthy: 0s}
        """;
    cli.runSuccessfully("job", "run", cli.writeFile("jobs.yaml", jobs));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void throttledTaskIsFirstInTopAndItsStatusSaysSo() throws Exception {
    assumeTrue(
        !cli.readJson("worker", "status", "worker-1").toString().contains("\"cgroups\":\"none\""));
    waitUntil(() ->
        cli.readJson("task", "top", "busy").at("/0/usage/throttled_period_count").asInt() > 30);

    JsonNode rows = cli.readJson("task", "top", "-n", "*", "--sort=throttled");

    assertThat(rows.findValuesAsString("job")).containsExactly("busy", "idle", "idle");
    assertThat(rows.at("/0/usage/cpu_millis").asInt()).isBetween(1, 100);
    assertThat(cli.runSuccessfully("task", "top"))
        .containsPattern("busy +0 +worker-\\d +\\d+m +50m +\\d+% +\\d+MiB");
    assertThat(cli.runSuccessfully("task", "status", rows.at("/0/id").asLong()))
        .contains("(reserved 20m, limit 50m)", "(reserved 256MiB, limit 256MiB)")
        .containsPattern(
            "Throttled: +\\d+% now, in \\d+ of \\d+ periods; a higher resources.cpu_limit");
  }

  @Test
  void tokenSeesOnlyItsOwnNamespace() throws Exception {
    long otherId = cli.readJson("task", "top", "busy").at("/0/id").asLong();

    assertThat(teamCli.readJson("task", "top", "-n", "*").findValuesAsString("job"))
        .containsExactly("idle", "idle");
    assertThat(teamCli.runCommand("task", "top", "-n", "team", otherId).stderr())
        .contains("does not exist");
    assertThat(teamCli.runCommand("task", "top", "-n", "default", "busy").stderr())
        .contains("no access");
  }

  @Test
  void prometheusDiscoversTheWorkersAndGetsItsTokensNamespaces() throws Exception {
    assumeTrue(
        Files.exists(Path.of("/usr/bin/prometheus")),
        "the packages that .ci/run installs are missing");
    Path config =
        cli.writeFile(
            "prometheus.yaml",
            """
            scrape_configs:
              - job_name: workers
                scrape_interval: 5s
                authorization: &token {type: Bearer, credentials_file: team-token}
                http_sd_configs:
                  - {url: "%s/v1/discovery/prometheus/workers", refresh_interval: 5s, authorization: *token}
            """
                .formatted(findVariable("TILLER_ADDR")));
    Process prometheus =
        new ProcessBuilder(
                "prometheus",
                "--config.file=" + config,
                "--storage.tsdb.path=" + directory.resolve("series"),
                "--web.listen-address=127.0.0.1:" + (basePort + 99))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("prometheus.log").toFile())
            .start();
    try {
      waitUntil(() ->
          runQuery("tiller_worker_cpu_capacity_cores").size() == 2
              && runQuery("tiller_task_memory_bytes > 0").size() >= 2);

      JsonNode series = runQuery("tiller_task_cpu_seconds_total");
      assertThat(series.findValuesAsString("namespace")).containsExactly("team", "team");
      assertThat(series.findValuesAsString("job_name")).containsExactly("idle", "idle");
      assertThat(runQuery("up").findValuesAsString("instance"))
          .containsExactlyInAnyOrder("worker-1", "worker-2");
    } finally {
      prometheus.destroyForcibly().waitFor();
    }
  }

  private static JsonNode runQuery(String query) {
    String url =
        "http://127.0.0.1:%d/api/v1/query?query=%s"
            .formatted(basePort + 99, URLEncoder.encode(query, UTF_8));
    try (var input = URI.create(url).toURL().openStream()) {
      return ApiJson.MAPPER.readTree(input).at("/data/result");
    } catch (IOException _) {
      return ApiJson.MAPPER.createArrayNode();
    }
  }

  private static String findVariable(String name) {
    return Pattern.compile(name + "=['\"]?([^'\"\n]+)")
        .matcher(environment)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }
}
