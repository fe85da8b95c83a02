package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Api;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.RolloutStatus;
import dev.tiller.client.model.VolumeInfo;
import dev.tiller.client.model.VolumeStatus;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VolumeApiTest {
  private static final String JOB =
      """
      {"command": ["run"], "update": {"min_healthy": "0s"},
       "volumes": [{"name": "data", "path": "data"}], %s}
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

  @ParameterizedTest
  @ValueSource(strings = {"purged", "stopped", "updated"})
  void systemJobSucceedsOnFewerWorkersThanHaveItsVolumes(String name) {
    sendRequest("PUT", "/v1/jobs/" + name, JOB.formatted("\"type\": \"system\""));
    api.awaitJob(name, job -> job.tasks().healthy() == 2);
    if (!name.equals("updated")) {
      sendRequest("DELETE", "/v1/jobs/%s?purge=%s".formatted(name, name.equals("purged")), null);
      ApiFixture.awaitValue(
          () -> listVolumes(name), volumes -> volumes.stream().noneMatch(VolumeInfo::inUse));
    }

    sendRequest(
        "PUT",
        "/v1/jobs/" + name,
        JOB.formatted(
"""
"type": "system", "constraints": [{"attribute": "name", "operator": "=", "value": "worker-1"}]
"""));

    JobSummary summary =
        api.awaitJob(
            name,
            job ->
                job.rollout().status() == RolloutStatus.SUCCEEDED
                    && job.status() == JobStatus.RUNNING
                    && job.count() == 1);
    assertThat(summary.tasks().healthy()).isEqualTo(1);
    assertThat(listVolumes(name)).hasSize(2);
  }

  @Test
  void repeatedDeletionByIdGetsTheFirstResult() {
    sendRequest("PUT", "/v1/jobs/db", JOB.formatted("\"count\": 1"));
    api.awaitJob("db", job -> job.tasks().healthy() == 1);
    String target = "/v1/volumes/" + listVolumes("db").getFirst().id();
    assertThat(api.sendRequest("DELETE", target, null).statusCode()).isEqualTo(409);
    assertThat(api.sendRequest("POST", target + "/adopt?slot=-1", null).statusCode())
        .isEqualTo(400);
    sendRequest("DELETE", "/v1/jobs/db", null);
    api.awaitJob("db", job -> job.status() == JobStatus.STOPPED);

    for (int attempt = 0; attempt < 2; attempt++) {
      HttpResponse<String> response =
          api.sendRequest("DELETE", target, null, "Idempotency-Key", "k");
      assertThat(parseBody(response).path("outcome").asString("")).isEqualTo("updated");
    }

    assertThat(api.sendRequest("DELETE", target, null).statusCode()).isEqualTo(404);
  }

  @Test
  void pagesListEachCopyOfAVolumeOnce() {
    Transaction.Builder transaction = Transaction.newBuilder().setRepair(true);
    for (int workerId : List.of(8, 9)) {
      Worker.Builder worker =
          transaction.addPutWorkersBuilder().setId(workerId).setStatus(Worker.Status.DOWN);
      worker.getInfoBuilder().setName("down-" + workerId);
      for (long volumeId : List.of(999_999L, 1_000_000L)) {
        worker.addUnclaimedVolumesBuilder().setId(volumeId).setJobName("copied").setSlotIndex(0);
      }
    }
    api.cluster.getServer(1).getNode().commitTransaction(_ -> transaction.build());
    List<VolumeInfo> expected =
        ApiFixture.awaitValue(() -> listVolumes("copied"), volumes -> volumes.size() == 4);

    List<VolumeInfo> listed = new ArrayList<>();
    List<String> pageTokens = new ArrayList<>();
    String pageToken = null;
    do {
      Page<VolumeInfo> page = api.cluster.execute(Api.listVolumes("copied").withPage(1, pageToken));
      listed.addAll(page.items());
      pageToken = page.nextPageToken();
      pageTokens.add(pageToken);
    } while (pageToken != null);

    assertThat(listed).isEqualTo(expected);
    // A server of 0.2.0 reads and writes only such tokens.
    assertThat(pageTokens).contains("999999");
  }

  /** N581. */
  @Test
  void repeatedAdoptionKeepsTheAdoptedCopy() {
    long volumeId = 2_000_000;
    Transaction.Builder transaction = Transaction.newBuilder().setRepair(true);
    for (int workerId : List.of(6, 7)) {
      Worker.Builder worker =
          transaction.addPutWorkersBuilder().setId(workerId).setStatus(Worker.Status.DOWN);
      worker.getInfoBuilder().setName("down-" + workerId);
      worker.addUnclaimedVolumesBuilder().setId(volumeId).setJobName("moved").setSlotIndex(0);
    }
    api.cluster.getServer(1).getNode().commitTransaction(_ -> transaction.build());
    ApiFixture.awaitValue(() -> listVolumes("moved"), volumes -> volumes.size() == 2);

    for (String worker : List.of("down-6", "down-7")) {
      assertThat(api.cluster.execute(Api.adoptVolume(volumeId, worker, null)).outcome())
          .isEqualTo(ChangeOutcome.UPDATED);
      assertThatThrownBy(() -> api.cluster.execute(Api.adoptVolume(volumeId, null, null)))
          .hasMessageContainingAll("down-6", "down-7", "select one");
      assertThat(listVolumes("moved"))
          .filteredOn(volume -> volume.status() != VolumeStatus.UNCLAIMED)
          .map(VolumeInfo::worker)
          .containsExactly(worker);
    }
  }

  @Test
  void secondMoveOfAVolumeNeedsItsWorkerButARetryOfTheFirstDoesNot() {
    long volumeId = 3_000_000;
    var firstAdoption = Api.adoptVolume(volumeId, null, null).withIdempotencyKey("first-move");
    addUnclaimedCopy(volumeId, "moved-twice", 8);
    assertThat(api.cluster.execute(firstAdoption).outcome()).isEqualTo(ChangeOutcome.UPDATED);

    addUnclaimedCopy(volumeId, "moved-twice", 9);

    assertThatThrownBy(() -> api.cluster.execute(Api.adoptVolume(volumeId, null, null)))
        .hasMessageContainingAll("down-8", "down-9", "select one");
    assertThat(api.cluster.execute(firstAdoption).outcome()).isEqualTo(ChangeOutcome.UPDATED);
    assertThat(api.cluster.execute(Api.adoptVolume(volumeId, "down-9", null)).outcome())
        .isEqualTo(ChangeOutcome.UPDATED);
  }

  private static void addUnclaimedCopy(long volumeId, String jobName, int workerId) {
    Transaction.Builder transaction = Transaction.newBuilder().setRepair(true);
    Worker.Builder worker =
        transaction.addPutWorkersBuilder().setId(workerId).setStatus(Worker.Status.DOWN);
    worker.getInfoBuilder().setName("down-" + workerId);
    worker.addUnclaimedVolumesBuilder().setId(volumeId).setJobName(jobName).setSlotIndex(0);
    api.cluster.getServer(1).getNode().commitTransaction(_ -> transaction.build());
    ApiFixture.awaitValue(
        () -> listVolumes(jobName),
        volumes -> volumes.stream().anyMatch(volume -> volume.status() == VolumeStatus.UNCLAIMED));
  }

  private static List<VolumeInfo> listVolumes(String job) {
    return api.cluster.execute(Api.listVolumes(job)).items();
  }

  private static void sendRequest(String method, String target, String body) {
    HttpResponse<String> response = api.sendRequest(method, target, body);
    assertThat(response.statusCode()).as(response.body()).isLessThan(300);
  }
}
