package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.WorkerStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** N531. */
class UnknownTaskStateApiTest {
  private static final Duration LEASE = Duration.ofMinutes(5);

  @Test
  void taskIsUnknownWhileItsWorkerIsPaused(@TempDir Path directory) throws Exception {
    Instant startTime = Instant.now();
    try (var api = new ApiFixture(directory, 1)) {
      api.cluster.execute(Api.putJob(ApiFixture.defineJob("web").lease("5m").build()));
      api.awaitJob("web", job -> job.tasks().healthy() == 1);
      TaskInfo task = api.cluster.execute(Api.listJobTasks("web", null)).items().getFirst();

      api.getWorker(task.worker()).pauseWorker();
      awaitValue(
          () -> api.cluster.execute(Api.getWorker(task.worker())).summary().status(),
          status -> status != WorkerStatus.READY);

      JsonNode unknown = readJson(api, "/v1/tasks/" + task.id());
      assertThat(unknown.get("healthy").asBoolean()).isFalse();
      assertThat(unknown.get("state_unknown").asBoolean()).isTrue();
      assertThat(unknown.get("state").asString())
          .as("a client of version 0.3.0 fails on a state that it does not know")
          .isEqualTo("running");
      assertThat(Instant.parse(unknown.get("lease_ends_at").asString()))
          .isBetween(startTime.plus(LEASE), Instant.now().plus(LEASE).plusSeconds(1));
      assertThat(readJson(api, "/v1/workers/" + task.worker()).at("/tasks/0/state_unknown"))
          .hasToString("true");
      assertThat(readJson(api, "/v1/jobs/web").at("/summary/tasks").toString().replace("\"", ""))
          .isEqualTo("{starting:0,running:0,healthy:0,stopping:0,completed:0,failed:0,unknown:1}");
      assertThat(readJson(api, "/v1/jobs?status=pending").at("/items/0/status").asString())
          .isEqualTo("pending");
      assertThat(api.sendRequest("GET", "/metrics", null).body())
          .contains(
              "tiller_job_running_tasks{namespace=\"default\",job_name=\"web\"} 0",
              "tiller_job_healthy_tasks{namespace=\"default\",job_name=\"web\"} 0",
              "tiller_job_unknown_tasks{namespace=\"default\",job_name=\"web\"} 1");

      api.getWorker(task.worker()).resumeWorker();
      api.awaitJob("web", job -> job.status() == JobStatus.RUNNING);
      assertThat(api.cluster.execute(Api.getTask(task.id()))).isEqualTo(task);
    }
  }

  private static JsonNode readJson(ApiFixture api, String target) {
    return parseBody(api.sendRequest("GET", target, null));
  }
}
