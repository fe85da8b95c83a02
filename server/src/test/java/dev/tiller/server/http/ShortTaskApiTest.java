package dev.tiller.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.model.Event;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.TaskInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** T2: the report of a task's end replaces the report of its start, if that is still unsent. */
class ShortTaskApiTest {
  private static ApiFixture api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  /** An exit code that is no integer fails the start. */
  @ParameterizedTest
  @CsvSource({"0, COMPLETED, true", "7, FAILED, true", "invalid, FAILED, false"})
  void taskThatEndsAtOnceHasAStartOnlyIfItRan(String exitCode, JobStatus status, boolean hasRun) {
    String name = "exit-" + exitCode;
    String job =
        """
        {"type": "batch", "command": ["run"], "count": 20, "restart": {"attempts": 1, "delay": "100ms"},
         "env": {"TILLER_SIMULATED_RUN_MS": "0", "TILLER_SIMULATED_EXIT_CODE": "%s"}}
        """
            .formatted(exitCode);
    String cursor = api.cluster.execute(Api.readEvents(null, name, null, Duration.ZERO)).cursor();
    assertThat(api.sendRequest("PUT", "/v1/jobs/" + name, job).body()).contains("created");
    api.awaitJob(name, summary -> summary.status() == status);

    List<TaskInfo> tasks = api.cluster.execute(Api.listJobTasks(name, null)).items();
    List<Event> events =
        api.cluster
            .execute(Api.readEvents(cursor, name, null, Duration.ZERO).withPage(1_000, null))
            .events();
    assertThat(tasks).hasSizeGreaterThanOrEqualTo(20);
    for (TaskInfo task : tasks) {
      assertThat(task.startedAt() != null).as("startedAt of %s", task).isEqualTo(hasRun);
      assertThat(events)
          .filteredOn(event -> Long.valueOf(task.id()).equals(event.taskId()))
          .filteredOn(event -> List.of("task.running", "task.healthy").contains(event.type()))
          .hasSize(hasRun ? 1 : 0);
    }
  }
}
