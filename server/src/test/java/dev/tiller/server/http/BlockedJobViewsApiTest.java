package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.model.RolloutStatus;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What events and metrics say of a job with a slot that fits nowhere. */
class BlockedJobViewsApiTest {
  private static final String SERVICE =
      """
      {"command": ["run", "%d"], "count": %d, "constraints": [{"operator": "distinct_hosts"}],
       "update": {"min_healthy": "0s", "canary": 1, "max_parallel": 0}}
      """;

  private static ApiFixture api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  @Test
  void rolloutOfABlockedJobHasItsEvents() {
    api.sendRequest("PUT", "/v1/jobs/web", SERVICE.formatted(1, 2));
    api.awaitJob("web", job -> job.rollout().status() == RolloutStatus.SUCCEEDED);
    api.cluster.execute(Api.scaleJob("web", 3));
    api.awaitJob("web", job -> job.blockedReason() != null);
    api.sendRequest("PUT", "/v1/jobs/web", SERVICE.formatted(2, 3));
    api.awaitJob("web", job -> job.rollout().status() == RolloutStatus.AWAITING_PROMOTION);
    api.sendRequest("POST", "/v1/jobs/web/promote", "{}");
    api.awaitJob("web", job -> job.rollout().status() == RolloutStatus.SUCCEEDED);

    var events =
        parseBody(api.sendRequest("GET", "/v1/events?job=web&limit=1000", null))
            .get("events")
            .values();
    assertThat(events)
        .filteredOn(event -> event.get("type").asString().equals("rollout.succeeded"))
        .extracting(event -> event.get("message").asString())
        .as("version 2 is a scaling, which has no rollout")
        .contains("version 1", "version 3")
        .doesNotContain("version 2");
    assertThat(events)
        .filteredOn(event -> event.get("message").asString().startsWith("version 3"))
        .extracting(event -> event.get("type").asString())
        .containsSubsequence("job.blocked", "rollout.awaiting_promotion", "rollout.succeeded");
  }

  @Test
  void childOfAPurgedTemplateHasItsOwnMetrics() {
    api.sendRequest(
        "PUT",
        "/v1/jobs/report",
        """
        {"type": "batch", "command": ["run"], "resources": {"cpu": "999"},
         "parameters": {"optional": ["A"]}}
        """);
    String child = api.cluster.execute(Api.dispatchJob("report", Map.of())).name();
    api.awaitJob(child, job -> job.blockedReason() != null);
    api.cluster.execute(Api.stopJob("report", true));

    assertThat(
            awaitValue(
                () -> api.sendRequest("GET", "/metrics", null).body(),
                metrics ->
                    metrics.contains("tiller_job_metrics_omitted_jobs")
                        && !metrics.contains("job_name=\"report\"")))
        .contains("job_name=\"%s\",status=\"blocked\"".formatted(child));
  }
}
