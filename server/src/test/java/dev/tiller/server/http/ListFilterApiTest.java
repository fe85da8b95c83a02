package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.model.RolloutStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ListFilterApiTest {
  private static final String JOB =
      """
      {"command": ["run"], "count": %d, "resources": {"cpu": "%s", "memory": "%s"}, "update": {"min_healthy": "0s"},
       "constraints": [{"attribute": "name", "operator": "=", "value": "%s"}]}
      """;

  @Test
  void workersAreSortedByLoadAndFiltered(@TempDir Path directory) throws Exception {
    try (var api = new ApiFixture(directory, 1)) {
      api.sendRequest("PUT", "/v1/jobs/one-task", JOB.formatted(1, "1", "8GiB", "worker-1"));
      api.sendRequest("PUT", "/v1/jobs/two-tasks", JOB.formatted(2, "4", "1GiB", "worker-2"));
      for (String job : List.of("one-task", "two-tasks")) {
        api.awaitJob(job, summary -> summary.rollout().status() == RolloutStatus.SUCCEEDED);
      }

      assertThat(listNames(api, "/v1/workers?sort=cpu")).containsExactly("worker-2", "worker-1");
      assertThat(listNames(api, "/v1/workers?sort=memory")).containsExactly("worker-1", "worker-2");
      assertThat(listNames(api, "/v1/workers?sort=tasks")).containsExactly("worker-2", "worker-1");
      assertThat(listNames(api, "/v1/workers?search=KER-2")).containsExactly("worker-2");
      assertThat(listNames(api, "/v1/jobs?search=O-TA")).containsExactly("two-tasks");

      api.sendRequest("POST", "/v1/workers/worker-2/drain", "{}");
      assertThat(listNames(api, "/v1/workers?drain=draining")).containsExactly("worker-2");
      assertThat(listNames(api, "/v1/workers?drain=none")).containsExactly("worker-1");
    }
  }

  /** Reads pages of one item. */
  private static List<String> listNames(ApiFixture api, String target) {
    List<String> names = new ArrayList<>();
    String pageParameter = "";
    JsonNode page;
    do {
      page = parseBody(api.sendRequest("GET", target + "&limit=1" + pageParameter, null));
      page.get("items").forEach(item -> names.add(item.get("name").asString()));
      pageParameter = "&page_token=" + page.path("next_page_token").asString("");
    } while (page.hasNonNull("next_page_token"));
    return names;
  }
}
