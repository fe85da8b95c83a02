package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.core.model.Member;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order of the writes that depend on a check by the receiving server. */
class WriteOrderApiTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"true, 409", "false, 200"})
  void deletionOfASecretIsCheckedAfterItsPredecessor(boolean usesSecret, int expectedStatus)
      throws Exception {
    try (var api = new ApiFixture(directory, 1)) {
      // A slow machine can delay the predecessor until the deletion gets 424.
      int status =
          awaitValue(
              () -> sendDeletionBeforeUpdate(api, usesSecret), code -> code != 424 && code < 503);

      assertThat(status).isEqualTo(expectedStatus);
    }
  }

  @Test
  void deletionOfASecretWithAnUnknownPredecessorGetsAFinalRefusal() throws Exception {
    try (var api = new ApiFixture(directory, 1)) {
      HttpResponse<String> response =
          awaitValue(() -> deleteSecret(api, "absent"), answer -> answer.statusCode() < 503);

      assertThat(response.statusCode()).isEqualTo(424);
      assertThat(response.headers().firstValue("Tiller-Final")).hasValue("true");
    }
  }

  @Test
  void repeatedRemovalOfItsFirstReceiverDoesNotUndoALaterAddition() throws Exception {
    try (var api = new ApiFixture(directory, 3)) {
      Member member = api.cluster.getMember(3);
      String addition =
          """
          {"id": 3, "host": "%s", "raft_port": %d, "peer_port": %d, "worker_port": %d,
           "http_port": %d, "voter": true}
          """
              .formatted(
                  member.getHost(),
                  member.getRaftPort(),
                  member.getPeerPort(),
                  member.getWorkerPort(),
                  member.getHttpPort());
      awaitValue(
          () -> api.sendRequest("POST", "/v1/cluster/transfer-leader", "{\"server_id\": 3}"),
          response -> response.statusCode() == 200);
      awaitValue(
          () -> {
            removeThirdServer(api, 3);
            return countServers(api);
          },
          serverCount -> serverCount == 2);
      // Otherwise the server could still record its success once it is a member again.
      api.cluster.stopServer(3);
      api.cluster.startServer(3);
      awaitValue(
          () -> api.sendRequest("POST", "/v1/cluster/servers", addition),
          response -> response.statusCode() == 200);

      awaitValue(() -> removeThirdServer(api, 1), response -> response.statusCode() < 503);

      assertThat(countServers(api)).isEqualTo(3);
    }
  }

  private static int countServers(ApiFixture api) {
    return awaitValue(
            () -> ApiFixture.parseBody(api.sendRequest("GET", "/v1/cluster", null)),
            status -> status.path("linearizable").asBoolean(false))
        .path("servers")
        .size();
  }

  private static HttpResponse<String> removeThirdServer(ApiFixture api, int receiverId) {
    return api.sendTo(
        receiverId,
        api.adminToken,
        "DELETE",
        "/v1/cluster/servers/3",
        null,
        "Idempotency-Key",
        "removal");
  }

  private static int sendDeletionBeforeUpdate(ApiFixture api, boolean usesSecret) {
    String name = "s" + UUID.randomUUID();
    api.cluster.execute(Api.putSecret(name, "value"));
    awaitValue(() -> putJob(api, name, !usesSecret, "first-" + name), status -> status == 200);
    CompletableFuture<Integer> update =
        CompletableFuture.supplyAsync(
            () -> putJob(api, name, usesSecret, name),
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS));
    int status = deleteSecret(api, name).statusCode();
    update.join();
    return status;
  }

  private static HttpResponse<String> deleteSecret(ApiFixture api, String name) {
    return api.sendRequest(
        "DELETE",
        "/v1/secrets/" + name,
        null,
        "Idempotency-Key",
        "delete-" + name,
        "Tiller-After",
        name);
  }

  private static int putJob(ApiFixture api, String name, boolean usesSecret, String key) {
    String body =
        "{\"command\": [\"true\"], \"count\": 0, \"secrets\": {%s}}"
            .formatted(usesSecret ? "\"S\": \"" + name + "\"" : "");
    return api.sendRequest("PUT", "/v1/jobs/" + name, body, "Idempotency-Key", key).statusCode();
  }
}
