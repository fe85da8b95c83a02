package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.RolloutStatus;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class FailedRolloutApiTest {
  private static final String JOB =
      """
      {"command": ["run"], "env": {%s}, "restart": {"delay": "100ms"},
       "update": {"min_healthy": "1s", "auto_revert": true}}
      """;

  @Test
  void taskThatCausedARevertIsKnownAfterARestartFromASnapshot(@TempDir Path directory)
      throws Exception {
    try (var api = new ApiFixture(directory, 1)) {
      api.sendRequest("PUT", "/v1/jobs/web", JOB.formatted(""));
      api.awaitJob("web", job -> job.rollout().status() == RolloutStatus.SUCCEEDED);
      api.sendRequest(
          "PUT",
          "/v1/jobs/web",
          JOB.formatted(
              "\"TILLER_SIMULATED_RUN_MS\": \"1\", \"TILLER_SIMULATED_EXIT_CODE\": \"7\""));
      JobSummary reverted =
          api.awaitJob(
              "web",
              job -> job.version() == 3 && job.rollout().status() == RolloutStatus.SUCCEEDED);
      String taskId = reverted.rollout().detail().replaceFirst("task (\\d+) .*", "$1");
      assertThat(
              parseBody(api.sendRequest("GET", "/v1/jobs/web/tasks", null))
                  .findValuesAsString("id"))
          .containsOnlyOnce(taskId);
      assertThat(
              parseBody(api.sendRequest("GET", "/v1/events?job=web", null)).get("events").values())
          .filteredOn(event -> event.get("type").asString().equals("rollout.failed"))
          .extracting(event -> event.get("message").asString())
          .containsExactly("version 2: " + reverted.rollout().detail());
      var log = api.cluster.getServer(1).getLog();
      long commitIndex = log.getStatus().commitIndex();
      awaitValue(
          () -> {
            log.requestSnapshot();
            return log.getStatus().snapshotIndex();
          },
          index -> index >= commitIndex);

      api.cluster.stopServer(1);
      api.cluster.startServer(1);
      api.cluster.awaitServing();

      JsonNode task = parseBody(api.sendRequest("GET", "/v1/tasks/" + taskId, null));
      assertThat(task.path("exit_code").asInt(0)).as(task.toString()).isEqualTo(7);
      assertThat(task.get("job_version").asInt()).isEqualTo(2);
    }
  }
}
