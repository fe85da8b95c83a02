package dev.tiller.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.ReleaseApi;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.ApplyRequest;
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
