package dev.tiller.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tiller.client.model.RolloutStatus;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.state.IntTrie;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import dev.tiller.server.replica.ServerEnvironment.Component;
import dev.tiller.server.replica.ServerNode;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads of a record that changed in a server's memory, before the scrubber has found it. */
class DamagedRecordApiTest {
  private static final List<String> DEFINITION_TARGETS =
      List.of("/v1/jobs", "/v1/jobs/web", "/v1/jobs/web/versions");

  private final CompletableFuture<Void> scrubberResumption = new CompletableFuture<>();
  private ApiFixture api;
  private ServerNode node;
  private List<String> slotTargets;

  @BeforeEach
  void startJobsAndSuspendScrubber(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 1);
    node = api.cluster.getServer(1).getNode();
    for (String name : List.of("web", "intact")) {
      api.sendRequest(
          "PUT",
          "/v1/jobs/" + name,
          """
          {"command": ["run"], "lease": "5m", "resources": {"ports": ["http"]},
           "update": {"min_healthy": "0s"}}
          """);
      api.awaitJob(name, job -> job.rollout().status() == RolloutStatus.SUCCEEDED);
    }
    slotTargets =
        List.of(
            "/v1/tasks",
            "/v1/tasks/" + node.getLocalState().findJob("web").slots().get(0).getTask().getId(),
            "/v1/jobs/web/tasks",
            "/v1/jobs/web/addresses",
            "/v1/discovery/prometheus");
    api.cluster.getServer(1).getExecutor(Component.BACKGROUND).execute(scrubberResumption::join);
    assertStatuses(200, Iterables.concat(DEFINITION_TARGETS, slotTargets));
  }

  @AfterEach
  void stopCluster() {
    scrubberResumption.complete(null);
    api.close();
  }

  @Test
  void readOfADamagedVersionIsRefused() {
    JobState job = node.getLocalState().findJob("web");
    JobVersion.Builder version = job.getCurrentVersion().toBuilder();
    version.getSpecBuilder().setCount(7);

    replaceRecords(job, List.of(version.build()), job.slots());

    assertStatuses(503, Iterables.concat(DEFINITION_TARGETS, slotTargets));
    assertStatuses(200, List.of("/v1/jobs/intact", "/v1/jobs/intact/addresses"));
  }

  @Test
  void readOfADamagedSlotIsRefused() {
    JobState job = node.getLocalState().findJob("web");
    Slot.Builder slot = job.slots().get(0).toBuilder();
    slot.getTaskBuilder().setPorts(0, 1);

    replaceRecords(job, job.versions(), job.slots().with(0, slot.build()));

    assertStatuses(503, slotTargets);
  }

  @Test
  @ExpectedToFail("L6: a read verifies no derived record, and none of a worker or token")
  void readOfADamagedCountIsRefused() {
    JobState job = node.getLocalState().findJob("web");

    replaceJob(job.withSummary(JobSummary.EMPTY));

    assertStatuses(503, List.of("/v1/jobs/web"));
  }

  private void replaceRecords(JobState job, List<JobVersion> versions, IntTrie<Slot> slots) {
    replaceJob(
        new JobState(
            job.name(),
            job.job(),
            versions,
            slots,
            job.storedSummary(),
            job.volumes(),
            job.checksum()));
  }

  private void replaceJob(JobState damaged) {
    node.transformState(state -> state.withJob(damaged));
    ApiFixture.awaitValue(() -> node.getLocalState().findJob("web"), damaged::equals);
  }

  private void assertStatuses(int expectedStatus, Iterable<String> targets) {
    for (String target : targets) {
      HttpResponse<String> response = api.sendRequest("GET", target, null);
      assertThat(response.statusCode())
          .as("%s: %s", target, response.body())
          .isEqualTo(expectedStatus);
      assertThat(response.body().contains("job=web is damaged")).isEqualTo(expectedStatus == 503);
    }
  }
}
