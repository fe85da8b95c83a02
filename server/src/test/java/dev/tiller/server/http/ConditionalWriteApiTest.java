package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.defineJob;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.JobRevision;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes that depend on a job's version, or on an earlier write. */
class ConditionalWriteApiTest {
  private static final String JOB = "{\"command\":[\"run\"],\"count\":0,\"priority\":%d}";

  private static ApiFixture api;
  private static int jobCount;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 3);
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | If-Match      | "1"      | 200
          true  | If-Match      | "7", "1" | 200
          true  | If-Match      | *        | 200
          true  | If-Match      | "2"      | 412
          true  | If-Match      | W/"1"    | 412
          true  | If-Match      | "other"  | 412
          false | If-Match      | *        | 412
          false | If-Match      | "0"      | 412
          true  | If-None-Match | *        | 412
          true  | If-None-Match | W/"1"    | 412
          true  | If-None-Match | "2"      | 200
          false | If-None-Match | *        | 200
          """)
  void conditionalHeaderDecidesWhetherAPutApplies(
      boolean exists, String header, String value, int expectedStatus) {
    String target = "/v1/jobs/conditional-" + jobCount++;
    if (exists) {
      api.sendRequest("PUT", target, JOB.formatted(1));
      assertThat(api.sendRequest("GET", target, null).headers().firstValue("etag"))
          .hasValueSatisfying(tag -> assertThat(tag).matches("\"1-\\d+\""));
    }

    assertThat(api.sendRequest("PUT", target, JOB.formatted(2), header, value).statusCode())
        .isEqualTo(expectedStatus);
    assertThat(api.sendRequest("GET", target, null).body().contains("\"priority\":2"))
        .isEqualTo(expectedStatus == 200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE | /v1/jobs/guarded           |
          POST   | /v1/jobs/guarded/scale     | {"count": 1}
          POST   | /v1/jobs/guarded/revert    | {"version": 1}
          POST   | /v1/jobs/guarded/promote   |
          POST   | /v1/jobs/guarded/dispatch  |
          POST   | /v1/batch/delete           | {"names": ["guarded"]}
          POST   | /v1/workers/worker-1/revoke |
          """)
  void noWriteIgnoresAConditionalHeader(String method, String target, String body) {
    api.sendRequest("PUT", "/v1/jobs/guarded", JOB.formatted(1));

    assertThat(api.sendRequest(method, target, body, "If-Match", "\"9\"").statusCode())
        .isEqualTo(412);
    assertThat(api.sendRequest(method, target, body, "If-None-Match", "*").statusCode())
        .isEqualTo(412);
  }

  @Test
  void drainChangesOnlyIfItIsTheExpectedOne() {
    String target = "/v1/workers/worker-2/drain";
    assertThat(api.sendRequest("POST", target, "{}", "If-None-Match", "*").statusCode())
        .isEqualTo(200);
    long tag = api.cluster.execute(Api.getWorker("worker-2")).drainDeadline().toEpochMilli();

    assertThat(api.sendRequest("POST", target, "{}", "If-None-Match", "*").statusCode())
        .isEqualTo(412);
    assertThat(
            api.sendRequest("DELETE", target, null, "If-Match", "\"" + (tag - 1) + '"')
                .statusCode())
        .isEqualTo(412);
    assertThat(api.sendRequest("DELETE", target, null, "If-Match", "\"" + tag + '"').statusCode())
        .isEqualTo(200);
  }

  @Test
  void entityTagOfAPurgedJobDoesNotMatchItsSuccessor() {
    String target = "/v1/jobs/recreated";
    api.sendRequest("PUT", target, JOB.formatted(1));
    String oldTag = api.sendRequest("GET", target, null).headers().firstValue("etag").orElseThrow();
    api.sendRequest("DELETE", target + "?purge=true", null);
    api.sendRequest("PUT", target, JOB.formatted(2));
    String newTag = api.sendRequest("GET", target, null).headers().firstValue("etag").orElseThrow();

    assertThat(api.sendRequest("PUT", target, JOB.formatted(3), "If-Match", oldTag).statusCode())
        .isEqualTo(412);
    assertThat(
            api.sendRequest("PUT", target, JOB.formatted(3), "If-None-Match", newTag).statusCode())
        .isEqualTo(412);
    assertThat(api.sendRequest("PUT", target, JOB.formatted(3), "If-Match", newTag).statusCode())
        .isEqualTo(200);
    assertThat(api.sendRequest("PUT", target, JOB.formatted(4), "If-Match", newTag).statusCode())
        .isEqualTo(412);
  }

  @Test
  void historyMarksChangesThatSpanDeletedVersions() {
    String target = "/v1/jobs/gapped";
    for (int release = 1; release <= 5; release++) {
      api.sendRequest(
          "PUT", target, "{\"command\": [\"release-%d\"], \"count\": 0}".formatted(release));
      api.sendRequest("POST", target + "/scale", "{\"count\": 1}");
    }

    List<JobRevision> revisions = api.cluster.execute(Api.listJobVersions("gapped")).items();
    for (int index = 0; index < revisions.size() - 1; index++) {
      JobRevision revision = revisions.get(index);
      assertThat(revision.deletedVersionCount())
          .isEqualTo(revision.version() - revisions.get(index + 1).version() - 1);
    }
    assertThat(revisions).anyMatch(revision -> revision.deletedVersionCount() > 0);
  }

  @Test
  void successorOfAnUnknownWriteIsRefusedForGood() {
    HttpResponse<String> refused = putAfter("orphan", 2, "b", "a");

    assertThat(refused.statusCode()).isEqualTo(424);
    assertThat(refused.body()).contains("\"outcome\":\"refused\"");
    api.sendRequest("PUT", "/v1/jobs/orphan", JOB.formatted(1), "Idempotency-Key", "a");
    assertThat(putAfter("orphan", 2, "b", "a").statusCode()).isEqualTo(424);
    assertThat(putAfter("orphan", 3, "c", "b").statusCode()).isEqualTo(424);
    assertThat(putAfter("orphan", 2, "d", "a").body()).contains("\"version\":2");
  }

  @Test
  void batchCanFollowAWriteButNotPrecedeOne() {
    String body = "{\"names\": [\"absent\"]}";
    api.sendRequest("POST", "/v1/batch/delete", body, "Idempotency-Key", "batch");

    assertThat(putAfter("after-batch", 1, "e", "batch").statusCode()).isEqualTo(400);
    assertThat(api.sendRequest("POST", "/v1/batch/delete", body, "Tiller-After", "f").statusCode())
        .isEqualTo(424);
  }

  @Test
  void clientKeepsTheOrderOfOneJobsChangesWhileEachServerRestarts() throws Exception {
    List<CompletableFuture<JobChange>> changes = new ArrayList<>();
    try (TillerClient client = api.cluster.createClient(api.cluster.getMembers())) {
      for (int serverId = 1; serverId <= 3; serverId++) {
        for (int count = 0; count < 300; count++) {
          var job = defineJob("ordered").count(0).priority(changes.size()).build();
          changes.add(client.executeAsync(Api.putJob(job)));
        }
        api.cluster.stopServer(serverId);
        api.cluster.startServer(serverId);
        api.cluster.awaitServing();
      }

      for (int index = 0; index < changes.size(); index++) {
        assertThat(changes.get(index).join().version()).isEqualTo(index + 1);
      }
    }
  }

  private static HttpResponse<String> putAfter(
      String name, int priority, String key, String predecessorKey) {
    return api.sendRequest(
        "PUT",
        "/v1/jobs/" + name,
        JOB.formatted(priority),
        "Idempotency-Key",
        key,
        "Tiller-After",
        predecessorKey);
  }
}
