package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.defineJob;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.NamespaceDefinition;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an idempotency key guarantees beyond a plain repeat. */
class RepeatedWriteApiTest {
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
  void onlyARefusalThatTheClusterRecordedIsFinal() {
    HttpResponse<String> recorded =
        sendWrite("/v1/jobs/absent/scale", "{\"count\": 1}", "recorded");
    HttpResponse<String> local = sendWrite("/v1/jobs/absent/scale", "{\"count\": -1}", "local");

    assertThat(recorded.statusCode()).isEqualTo(404);
    assertThat(recorded.headers().firstValue("Tiller-Final")).hasValue("true");
    assertThat(local.statusCode()).isEqualTo(400);
    assertThat(local.headers().firstValue("Tiller-Final")).isEmpty();
  }

  @Test
  void repeatedTransferOfLeadershipDoesNotUndoALaterOne() {
    var attemptCount = new AtomicInteger();
    // An election can move the leadership at any time, so the first result is not predictable.
    awaitValue(
        () -> transferLeader(2, "transfer-" + attemptCount.incrementAndGet()),
        body -> body.contains("unchanged"));
    awaitValue(
        () -> transferLeader(3, UUID.randomUUID().toString()), body -> !body.contains("status"));

    assertThat(transferLeader(2, "transfer-" + attemptCount.get())).contains("unchanged");
  }

  @Test
  void repeatWhoseKeyMayHaveExpiredIsNotAppliedAgain() {
    api.cluster.execute(Api.putJob(defineJob("once").count(0).build()));
    sendWrite("/v1/jobs/once/scale", "{\"count\": 1}", "old");
    long version = api.cluster.execute(Api.scaleJob("once", 0)).version();
    api.dropIdempotencyRecords();

    HttpResponse<String> repeat =
        awaitValue(
            () ->
                api.sendRequest(
                    "POST",
                    "/v1/jobs/once/scale",
                    "{\"count\": 1}",
                    "Idempotency-Key",
                    "old",
                    "Tiller-Key-Age-Ms",
                    "86400000"),
            response -> response.statusCode() < 503);

    assertThat(api.cluster.execute(Api.getJob("once")).summary().version()).isEqualTo(version);
    assertThat(repeat.body()).contains("\"status\":409", "\"outcome\":\"unknown\"");
  }

  @Test
  void batchThatReusesTheKeyOfAnExecChangesNothing() {
    api.cluster.execute(Api.putJob(defineJob("shell").build()));
    long taskId =
        awaitValue(
                () -> api.cluster.execute(Api.listJobTasks("shell", null)).items(),
                tasks -> !tasks.isEmpty())
            .getFirst()
            .id();
    sendWrite("/v1/tasks/%d/exec".formatted(taskId), "{\"command\": [\"ls\"]}", "reused");

    HttpResponse<String> batch =
        sendWrite("/v1/batch/delete", "{\"names\": [\"absent\", \"shell\"]}", "reused");

    assertThat(batch.statusCode()).isEqualTo(400);
    assertThat(api.cluster.execute(Api.stopJob("shell", false)).outcome())
        .isEqualTo(ChangeOutcome.UPDATED);
  }

  @Test
  void repeatedCreationOfAnExpiredTokenGetsItsFirstResult() {
    record Creation(Instant expiry, String body, HttpResponse<String> response) {}
    Creation first =
        awaitValue(
            () -> {
              Instant expiry = Instant.now().plusSeconds(1);
              String body =
                  "{\"name\": \"brief\", \"role\": \"read\", \"secret\": \"%s\", \"expires_at\": \"%s\"}"
                      .formatted("s".repeat(32), expiry);
              return new Creation(expiry, body, sendWrite("/v1/tokens", body, expiry.toString()));
            },
            creation -> creation.response().statusCode() == 200);
    awaitValue(Instant::now, first.expiry()::isBefore);

    assertThat(sendWrite("/v1/tokens", first.body(), first.expiry().toString()).body())
        .isEqualTo(first.response().body());
    assertThat(sendWrite("/v1/tokens", first.body(), "expired").statusCode()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "promote", "rebalance"})
  void writeThatTakesNoBodyRefusesAField(String action) {
    String target = "/v1/jobs/absent/" + action;

    HttpResponse<String> response = sendWrite(target, "{\"expected_version\": 77}", action);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("expected_version");
    assertThat(sendWrite(target, "{ }\n", action).statusCode()).isEqualTo(404);
  }

  @ParameterizedTest
  @CsvSource({
    "single, PUT, /v1/jobs/web, '%s'",
    "batch, POST, /v1/batch/submit, '{\"jobs\": [%s]}'"
  })
  void repeatThatNoLongerPassesValidationGetsTheFirstResult(
      String namespace, String method, String target, String bodyFormat) {
    api.cluster.execute(Api.putNamespace(namespace, new NamespaceDefinition(null, null)));
    String tokenRequest =
        """
        {"name": "%s", "role": "deploy", "namespaces": ["default", "%1$s"]}
        """
            .formatted(namespace);
    String token =
        parseBody(sendWrite("/v1/tokens", tokenRequest, namespace)).at("/secret").asString();
    String body =
        bodyFormat.formatted(
            """
            {"name": "web", "namespace": "%s", "command": ["run"], "count": 0}
            """
                .formatted(namespace));
    Function<String, String> submitJob =
        key ->
            awaitValue(
                    () -> api.sendTo(1, token, method, target, body, "Idempotency-Key", key),
                    response -> response.statusCode() < 503)
                .body();
    String first = submitJob.apply("first");
    assertThat(first).contains("created");
    api.cluster.execute(Api.stopJob("web", true).withNamespace(namespace));
    api.cluster.execute(Api.deleteNamespace(namespace));

    assertThat(submitJob.apply("first")).isEqualTo(first);
    assertThat(submitJob.apply("second")).contains("\"status\":403");
  }

  /** N577. */
  @Test
  void repeatInANamespaceThatTheTokenHasLostIsNotReportedAsRefused() {
    api.cluster.execute(Api.putNamespace("lost", new NamespaceDefinition(null, null)));
    String tokenRequest =
        """
        {"name": "lost", "role": "deploy", "namespaces": ["default", "lost"]}
        """;
    String token =
        parseBody(sendWrite("/v1/tokens", tokenRequest, "lost")).at("/secret").asString();
    Function<String, String> submitJob =
        key ->
            awaitValue(
                    () ->
                        api.sendTo(
                            1,
                            token,
                            "PUT",
                            "/v1/jobs/web?namespace=lost",
                            "{\"command\": [\"run\"], \"count\": 0}",
                            "Idempotency-Key",
                            key),
                    response -> response.statusCode() < 503)
                .body();
    assertThat(submitJob.apply("first")).contains("created");
    api.cluster.execute(Api.stopJob("web", true).withNamespace("lost"));
    api.cluster.execute(Api.deleteNamespace("lost"));

    // Server 1 may not have applied the deletion yet.
    assertThat(awaitValue(() -> submitJob.apply("first"), body -> body.contains("\"status\":403")))
        .contains("\"outcome\":\"unknown\"");
    assertThat(submitJob.apply("second")).contains("\"status\":403", "\"outcome\":\"refused\"");
  }

  private static String transferLeader(int serverId, String key) {
    return sendWrite("/v1/cluster/transfer-leader", "{\"server_id\": %d}".formatted(serverId), key)
        .body();
  }

  /** Repeats the request while the server is out of service. */
  private static HttpResponse<String> sendWrite(String target, String body, String key) {
    return awaitValue(
        () -> api.sendRequest("POST", target, body, "Idempotency-Key", key),
        response -> response.statusCode() < 503);
  }
}
