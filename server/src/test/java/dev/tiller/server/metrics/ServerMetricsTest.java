package dev.tiller.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Api;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.protocol.transport.ServerAddresses;
import dev.tiller.server.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerMetricsTest {
  private static final Pattern METRIC_NAME =
      Pattern.compile("\\b(tiller_[a-z_]+?)(_bucket|_count|_sum|_max)?\\b");

  @TempDir Path directory;

  @Test
  void documentationAndAlertRulesMatchTheExportedMetrics() throws Exception {
    try (var cluster = TestCluster.start(directory, 1)) {
      Set<String> exportedNames = findMetricNames(scrapeMetrics(cluster, 1));

      assertThat(findMetricNames(Files.readString(Path.of("../docs/monitoring.md"))))
          .containsExactlyInAnyOrderElementsOf(exportedNames);
      assertThat(findMetricNames(Files.readString(Path.of("../conf/prometheus-alerts.yaml"))))
          .isNotEmpty()
          .isSubsetOf(exportedNames);
    }
  }

  @Test
  void metricsShowABlockedJobAndThenTheLossOfTheQuorum() throws Exception {
    try (var cluster = TestCluster.start(directory, 2)) {
      cluster.execute(Api.putJob(JobDefinition.builder("routes").command(List.of("true")).build()));
      awaitSamples(cluster, "tiller_jobs 1.0", "tiller_blocked_jobs 1.0", "tiller_quorum 1.0");
      String metrics = scrapeMetrics(cluster, 1) + scrapeMetrics(cluster, 2);
      for (String kind : List.of("command", "reconciliation", "placement")) {
        assertThat(metrics)
            .containsPattern("tiller_leader_step_seconds_count\\{kind=\"" + kind + "\"} [1-9]");
      }

      cluster.stopServer(2);
      awaitSamples(
          cluster, "tiller_quorum 0.0", "tiller_serving 0.0", "tiller_responsive_voters 1.0");
    }
  }

  private static void awaitSamples(TestCluster cluster, String... expectedLines) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(scrapeMetrics(cluster, 1).lines()).contains(expectedLines));
  }

  private static String scrapeMetrics(TestCluster cluster, int serverId)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(ServerAddresses.formatHttpUrl(cluster.getMember(serverId)) + "/metrics"))
            .header("Authorization", "Bearer " + cluster.getFiles().readAdminToken())
            .build();
    try (var client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private static Set<String> findMetricNames(String text) {
    return METRIC_NAME
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toSet());
  }
}
