package dev.tiller.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Api;
import dev.tiller.client.model.JobStatus;
import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.simulated.TaskObserver;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Templates with {@code on_change: restart}, between real servers and agents. */
class TemplateRestartApiTest {
  /** Longer than the second within which a stale task's job is restarted. */
  private static final Duration QUIET_PERIOD = Duration.ofMillis(2_500);

  private static final String ADDRESS = "{{slot}}={{worker}}:{{ports.p}};";
  private static final Map<Long, TaskLaunch> runningTasks = new ConcurrentHashMap<>();
  private static ApiFixture api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api =
        new ApiFixture(
            directory,
            3,
            new TaskObserver() {
              @Override
              public void onTaskStarted(String workerName, TaskLaunch launch, long nanos) {
                runningTasks.put(launch.getTaskId(), launch);
              }

              @Override
              public void onTaskStopped(
                  String workerName, TaskLaunch launch, StopReason reason, long nanos) {
                runningTasks.remove(launch.getTaskId());
              }
            });
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  private static HttpResponse<String> putJob(
      String name, String listedName, String section, int maxSurge) {
    return api.sendRequest(
        "PUT",
        "/v1/jobs/" + name,
        """
        {"command": ["run"], "count": 2, "resources": {"ports": ["p"]},
         "update": {"min_healthy": "300ms", "max_surge": %d},
         "files": [{"path": "peers", "template": "{{#services.%s}}%s{{/services.%2$s}}"}]}
        """
            .formatted(maxSurge, listedName, section));
  }

  /** Waits until the jobs run and none has had a new version for the quiet period. */
  private static void awaitConvergence(Map<String, String> listedByName) {
    var versions = new ConcurrentHashMap<String, Long>();
    await()
        .pollInterval(Duration.ofMillis(50))
        .during(QUIET_PERIOD)
        .atMost(Duration.ofSeconds(40))
        .until(() -> {
          boolean quiet = true;
          for (String name : listedByName.keySet()) {
            var job = api.cluster.execute(Api.getJob(name)).summary();
            quiet &= Long.valueOf(job.version()).equals(versions.put(name, job.version()));
            quiet &= job.status() == JobStatus.RUNNING;
          }
          return quiet;
        });
    listedByName.forEach((name, listedName) -> {
      String expected =
          api.cluster.execute(Api.listJobAddresses(listedName)).items().stream()
              .map(task -> "%d=%s:%d;".formatted(task.slot(), task.worker(), task.ports().get("p")))
              .collect(Collectors.joining());
      assertThat(runningTasks.values())
          .filteredOn(launch -> launch.getJobName().equals(name))
          .extracting(
              launch -> launch.getTemplate().getFiles(0).getContent().replaceAll("#\\d+#", ""))
          .isEqualTo(List.of(expected, expected));
    });
  }

  @Test
  void jobsThatListThemselvesOrEachOtherConvergeOnTheRightAddresses() {
    putJob("self", "self", ADDRESS, 0);
    putJob("surging", "surging", ADDRESS, 1);
    putJob("left", "right", ADDRESS, 0);
    putJob("right", "left", ADDRESS, 0);
    putJob("first", "second", ADDRESS + "#{{task_id}}#", 0);
    putJob("second", "third", ADDRESS + "#{{task_id}}#", 1);
    putJob("third", "first", ADDRESS + "#{{task_id}}#", 0);

    awaitConvergence(
        Map.of(
            "self", "self",
            "surging", "surging",
            "left", "right",
            "right", "left",
            "first", "second",
            "second", "third",
            "third", "first"));
  }

  @Test
  void largeFilesFollowEachOtherOnOneConnection() {
    api.cluster.execute(Api.putSecret("large", "x".repeat(64_000)));
    for (int index = 0; index < 6; index++) {
      api.sendRequest(
          "PUT",
          "/v1/jobs/large-" + index,
          """
          {"command": ["run"], "files": [{"path": "a", "template": "%s"}]}
          """
              .formatted("{{secrets.large}}".repeat(16)));
    }

    ApiFixture.awaitValue(
        () ->
            runningTasks.values().stream()
                .filter(
                    launch -> launch.getTemplate().getFiles(0).getContent().length() == 16 * 64_000)
                .count(),
        count -> count == 6);
  }

  @Test
  void jobThatListsItsOwnTaskIdsIsRefusedWithAdvice() {
    HttpResponse<String> response = putJob("ids", "ids", "{{task_id}}", 0);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("lists its own job", "on_change");
  }
}
