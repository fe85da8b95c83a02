package dev.tiller.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.RolloutStatus;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a job's earlier versions mean while a canary awaits promotion. */
class EarlierVersionsApiTest {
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
  void removalOfATagOutlastsTheReleaseInWhichItWasSubmitted() {
    submitJob("retagged", "first", "\"count\": 2, \"tags\": [\"public\"]");
    api.awaitJob("retagged", job -> job.rollout().status() == RolloutStatus.SUCCEEDED);
    // No worker matches, so slot 1 keeps its task.
    String fields = "\"count\": 2, \"datacenters\": [\"absent\"], \"tags\": [\"%s\"]";
    submitJob("retagged", "second", fields.formatted("public"));

    for (int release = 0; release < 9; release++) {
      submitJob("retagged", release == 0 ? "second" : "v" + release, fields.formatted("internal"));

      assertThat(api.sendRequest("GET", "/v1/jobs/retagged/addresses", null).body())
          .as("release=%d", release)
          .contains("internal")
          .doesNotContain("public");
    }
  }

  @Test
  void secretOfTheFallbackVersionIsDeletedOnlyByForce() {
    api.cluster.execute(Api.putSecret("used", "value"));
    String fields = "\"count\": 2, \"datacenters\": [\"absent\"]";
    submitJob("user", "first", fields + ", \"secrets\": {\"A\": \"used\"}");
    submitJob("user", "second", fields);

    assertThat(api.sendRequest("DELETE", "/v1/secrets/used", null).body())
        .contains("409", "job=user");
  }

  private static void submitJob(String name, String command, String fields) {
    String body =
        """
        {"name": "%s", "command": ["%s"], "lease": "5m", %s,
         "update": {"canary": 1, "min_healthy": "0s"}}
        """
            .formatted(name, command, fields);
    api.cluster.execute(Api.putJob(ApiJson.MAPPER.readValue(body, JobDefinition.class)));
  }
}
