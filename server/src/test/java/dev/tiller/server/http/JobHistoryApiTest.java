package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class JobHistoryApiTest {
  private static final String JOB = "{\"command\": [\"run\"], \"count\": 0}";

  @Test
  @ExpectedToFail(
      value = "N881: the API does not mark the versions that stopped a job",
      withExceptions = AssertionError.class)
  void stopDiffersFromASubmissionOfTheSameDefinition(@TempDir Path directory) throws Exception {
    try (var api = new ApiFixture(directory, 1)) {
      api.sendRequest("PUT", "/v1/jobs/web", JOB);
      api.sendRequest("DELETE", "/v1/jobs/web", null);
      api.sendRequest("PUT", "/v1/jobs/web", JOB);

      JsonNode versions = parseBody(api.sendRequest("GET", "/v1/jobs/web/versions", null));

      assertThat(getContent(versions, 1)).isNotEqualTo(getContent(versions, 0));
    }
  }

  @Test
  void runIdTellsAVersionFromThatOfARecreatedJob(@TempDir Path directory) throws Exception {
    try (var api = new ApiFixture(directory, 1)) {
      JsonNode first = parseBody(api.sendRequest("PUT", "/v1/jobs/web", JOB));
      JsonNode unchanged = parseBody(api.sendRequest("PUT", "/v1/jobs/web", JOB));
      api.sendRequest("DELETE", "/v1/jobs/web?purge=true", null);
      JsonNode second = parseBody(api.sendRequest("PUT", "/v1/jobs/web", JOB));
      JsonNode detail = parseBody(api.sendRequest("GET", "/v1/jobs/web", null));

      assertThat(second.required("version")).isEqualTo(first.required("version"));
      assertThat(unchanged.required("run_id")).isEqualTo(first.required("run_id"));
      assertThat(second.required("run_id"))
          .isEqualTo(detail.required("run_id"))
          .isNotEqualTo(first.required("run_id"));
    }
  }

  /** Returns the item at {@code index} without the fields that any two versions can differ in. */
  private static ObjectNode getContent(JsonNode versions, int index) {
    var version = (ObjectNode) versions.required("items").required(index);
    return version.remove(List.of("version", "created_at", "stable"));
  }
}
