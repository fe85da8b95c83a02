package dev.tiller.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.ReleaseApi;
import dev.tiller.client.TillerClient;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.ApplyRequest;
import dev.tiller.client.model.FieldChange;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.OwnedJob;
import dev.tiller.client.model.ReleaseStart;
import dev.tiller.client.model.ReleaseStatus;
import dev.tiller.client.model.ReleaseSummary;
import dev.tiller.client.model.RevertReleaseRequest;
import dev.tiller.client.model.UploadRequest;
import dev.tiller.client.model.UploadRequest.UploadedJob;
import dev.tiller.client.model.UploadResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Releases through the Java client, on real servers. */
class ReleaseApiTest {
  private static ApiFixture api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 3);
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  @Test
  void repeatedApplyAndRevertGetTheirFirstResults() {
    uploadJobs("repeated", "1", defineJob("repeated"));
    ApiRequest<ReleaseStart> apply =
        ReleaseApi.applyRelease("repeated", new ApplyRequest("1", 1, 0L, null))
            .withIdempotencyKey("apply");
    ReleaseStart first = api.cluster.execute(apply);
    assertThat(api.cluster.execute(apply)).isEqualTo(first);
    awaitSuccess("repeated");

    ApiRequest<ReleaseStart> revert =
        ReleaseApi.revertRelease("repeated", new RevertReleaseRequest(null))
            .withIdempotencyKey("revert");
    assertThat(api.cluster.execute(revert).number()).isEqualTo(2);
    assertThat(api.cluster.execute(revert).number()).isEqualTo(2);
    assertThat(awaitSuccess("repeated").number()).isEqualTo(2);
    assertThat(api.sendRequest("GET", "/v1/jobs/repeated", null).statusCode()).isEqualTo(404);
  }

  @Test
  void partWithAnInvalidJobStoresNothingSoItsApplyIsRefused() {
    uploadJobs("partial", "1", defineJob("first"));
    UploadResponse response =
        uploadJobs(
            "partial", "1", defineJob("second"), ApiFixture.defineJob("third").count(-1).build());

    assertThat(response.results().getLast().problem().field()).isEqualTo("count");
    assertThatThrownBy(() ->
            api.cluster.execute(
                ReleaseApi.applyRelease("partial", new ApplyRequest("1", 3, 0L, null))))
        .hasMessageContaining("the upload has 1 changes, expected=3");
    assertThat(api.sendRequest("GET", "/v1/jobs/first", null).statusCode()).isEqualTo(404);
  }

  @Test
  void partOfSeveralCommandsIsAppliedWholeAndKeepsItsFingerprints() {
    JobDefinition[] jobs =
        IntStream.range(0, 300)
            .mapToObj(index ->
                ApiFixture.defineJob("wide-" + index)
                    .count(0)
                    .env(Map.of("A", "x".repeat(1_000)))
                    .build())
            .toArray(JobDefinition[]::new);
    uploadJobs("wide", "1", jobs);
    api.cluster.execute(ReleaseApi.applyRelease("wide", new ApplyRequest("1", 300, 0L, null)));

    assertThat(awaitSuccess("wide").changes().succeeded()).isEqualTo(300);
    api.cluster.execute(Api.scaleJob("wide-7", 1));
    assertThat(api.cluster.execute(ReleaseApi.listJobs("wide")).items())
        .hasSize(300)
        .filteredOn(job -> !job.name().equals(job.fingerprint()))
        .extracting(OwnedJob::name)
        .containsExactly("wide-7");
  }

  /** N1043. */
  @Test
  void revertToAJobWhoseSecretIsDeletedIsRefused() {
    api.sendRequest("PUT", "/v1/secrets/old", "{\"value\": \"text\"}");
    uploadJobs(
        "secret", "1", ApiFixture.defineJob("reader").count(0).secrets(Map.of("A", "old")).build());
    api.cluster.execute(ReleaseApi.applyRelease("secret", new ApplyRequest("1", 1, 0L, null)));
    long generation = awaitSuccess("secret").generation();
    uploadJobs("secret", "2", defineJob("reader"));
    api.cluster.execute(
        ReleaseApi.applyRelease("secret", new ApplyRequest("2", 1, generation, null)));
    awaitSuccess("secret");
    assertThat(api.sendRequest("DELETE", "/v1/secrets/old", null).statusCode()).isEqualTo(200);

    String problem = "job reader: secret old does not exist, so tasks would fail to start";
    assertThat(api.cluster.execute(ReleaseApi.planRevert("secret")).problems())
        .containsExactly(problem);
    assertThatThrownBy(() ->
            api.cluster.execute(ReleaseApi.revertRelease("secret", new RevertReleaseRequest(null))))
        .hasMessageContaining(problem);
  }

  /** N1041. A shorter list would hide from the client a job that it should prune. */
  @Test
  void jobsAreListedOnlyForATokenWithEveryNamespace() {
    api.sendRequest("PUT", "/v1/namespaces/other", "{}");
    uploadJobs("spanning", "1", ApiFixture.defineJob("foreign").namespace("other").build());
    api.cluster.execute(ReleaseApi.applyRelease("spanning", new ApplyRequest("1", 1, 0L, null)));
    String request = "{\"name\": \"limited\", \"role\": \"deploy\", \"namespaces\": [\"default\"]}";
    String secret =
        ApiFixture.parseBody(api.sendRequest("POST", "/v1/tokens", request))
            .get("secret")
            .asString();

    try (var client = new TillerClient(ClientConfig.of(api.getUrl(1), secret, null))) {
      assertThatThrownBy(() -> client.execute(ReleaseApi.listJobs("spanning")))
          .hasMessageContaining("no access to namespace=other");
    }
  }

  /** N1752. */
  @Test
  void differencesOfAnUploadAreBoundedAndNameEachJobsFields() {
    List<UploadedJob> jobs = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      var job = ApiFixture.defineJob("large-" + index).count(0);
      jobs.add(new UploadedJob(job.build(), null));
      api.cluster.execute(Api.putJob(job.env(Map.of("A", "x".repeat(60_000))).build()));
    }

    UploadResponse response =
        api.cluster.execute(
            ReleaseApi.uploadChanges("large", new UploadRequest("1", jobs, null, null, true)));
    assertThat(ApiJson.MAPPER.writeValueAsBytes(response)).hasSizeLessThan(1_200_000);
    assertThat(response.results().getFirst().changes().getFirst().oldValue()).hasSize(60_000);
    assertThat(response.results().getLast().changes())
        .containsExactly(new FieldChange("env.A", "(60000 characters)", null));
  }

  /** N1601. */
  @Test
  void refusedRevertLeavesTheApplyUnfinished() {
    uploadJobs("unfinished", "1", defineJob("unfinished"));
    api.cluster.execute(ReleaseApi.applyRelease("unfinished", new ApplyRequest("1", 1, 0L, null)));
    awaitSuccess("unfinished");
    uploadJobs(
        "unfinished",
        "2",
        ApiFixture.defineJob("unplaceable").datacenters(List.of("none")).build());
    long generation = api.cluster.execute(ReleaseApi.getRelease("unfinished")).generation();
    api.cluster.execute(
        ReleaseApi.applyRelease("unfinished", new ApplyRequest("2", 1, generation, null))
            .withIdempotencyKey("used-by-apply"));

    assertThatThrownBy(() ->
            api.cluster.execute(
                ReleaseApi.revertRelease("unfinished", new RevertReleaseRequest(null))
                    .withIdempotencyKey("used-by-apply")))
        .hasMessageContaining("another request");
    assertThat(api.cluster.execute(ReleaseApi.getRelease("unfinished")).status())
        .isIn(ReleaseStatus.RUNNING, ReleaseStatus.BLOCKED);
    api.cluster.execute(ReleaseApi.revertRelease("unfinished", new RevertReleaseRequest(null)));
    awaitSuccess("unfinished");
  }

  /** N1602. */
  @Test
  void uploadAndApplyAreOrderedWritesWithAKey() {
    String upload =
        """
        {"upload_id": "1", "jobs": [{"definition": {"name": "ordered", "command": ["true"], "count": 0}}]}
        """;
    String apply = "{\"upload_id\": \"1\", \"change_count\": 1, \"expected_generation\": 0}";
    api.cluster.execute(
        Api.putJob(ApiFixture.defineJob("unrelated").count(0).build()).withIdempotencyKey("put"));

    assertThat(sendOrdered("upload", upload, "orphan", "never-sent")).isEqualTo(424);
    assertThat(sendOrdered("upload", upload, "first", "put")).isEqualTo(200);
    assertThat(sendOrdered("upload", upload.replace("ordered", "extra"), "put", "first"))
        .isEqualTo(400);
    assertThat(sendOrdered("apply", apply, "second", "first")).isEqualTo(200);
  }

  private static int sendOrdered(String action, String body, String key, String predecessorKey) {
    return api.sendRequest(
            "POST",
            "/v1/releases/ordered/" + action,
            body,
            "Idempotency-Key",
            key,
            "Tiller-After",
            predecessorKey)
        .statusCode();
  }

  private static JobDefinition defineJob(String name) {
    return ApiFixture.defineJob(name).build();
  }

  private static UploadResponse uploadJobs(
      String release, String id, JobDefinition... definitions) {
    List<UploadedJob> jobs =
        Stream.of(definitions).map(job -> new UploadedJob(job, job.name())).toList();
    return api.cluster.execute(
        ReleaseApi.uploadChanges(release, new UploadRequest(id, jobs, null, null, null)));
  }

  private static ReleaseSummary awaitSuccess(String name) {
    return ApiFixture.awaitValue(
        () -> api.cluster.execute(ReleaseApi.getRelease(name)),
        release -> release.status() == ReleaseStatus.SUCCEEDED);
  }
}
