package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.model.TokenRole;
import dev.tiller.server.log.driver.ReplicatedLog;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class QuorumLossApiTest {
  @Test
  void serverThatRestartsWithoutAQuorumAcceptsATokenThatItsSnapshotLacks(@TempDir Path directory)
      throws Exception {
    try (var api = new ApiFixture(directory, 2)) {
      String token =
          api.cluster.execute(Api.createToken("prometheus", TokenRole.READ, null)).secret();
      Path file = api.cluster.loadConfig(1).dataDirectory().resolve("unrevoked-tokens");
      awaitValue(
          () -> Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "",
          text -> text.contains("prometheus"));
      api.cluster.stopServer(2);
      api.cluster.stopServer(1);

      api.cluster.startServer(1);

      awaitValue(
          () -> api.cluster.getServer(1).getNode().getLocalState().getTokens(),
          tokens -> tokens.iterator().hasNext());
      for (String target : List.of("/v1/cluster", "/v1/cluster/activity", "/v1/token")) {
        assertThat(api.sendTo(1, token, "GET", target, null).statusCode())
            .as(target)
            .isEqualTo(200);
      }
      assertThat(api.sendTo(1, token, "GET", "/metrics", null).body())
          .contains("tiller_jobs NaN")
          .doesNotContain("tiller_namespace_jobs{");
      assertThat(api.sendTo(1, token, "GET", "/v1/jobs", null).statusCode()).isEqualTo(503);
    }
  }

  /** HAProxy's {@code option httpchk} sends OPTIONS unless it is given a method. */
  @Test
  void healthChecksAnswerOptionsLikeGet(@TempDir Path directory) throws Exception {
    try (var api = new ApiFixture(directory, 2)) {
      awaitValue(
          () -> api.sendRequest("OPTIONS", "/health/ready", null).statusCode(),
          status -> status == 200);
      assertThat(api.sendRequest("OPTIONS", "/v1/jobs", null).statusCode()).isEqualTo(405);

      api.cluster.stopServer(2);

      awaitValue(
          () -> api.sendRequest("OPTIONS", "/health/ready", null).statusCode(),
          status -> status == 503);
      assertThat(api.sendRequest("OPTIONS", "/health/live", null).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void serverWithoutAQuorumRefusesRequestsButStillDescribesItself(@TempDir Path directory)
      throws Exception {
    try (var api = new ApiFixture(directory, 3)) {
      api.cluster.stopServer(2);
      api.cluster.stopServer(3);
      awaitValue(
          () -> api.sendRequest("GET", "/health/ready", null).statusCode(),
          status -> status == 503);

      HttpResponse<String> write = api.sendRequest("PUT", "/v1/jobs/a", "{\"command\":[\"run\"]}");

      assertThat(write.statusCode()).isEqualTo(503);
      assertThat(parseBody(write).get("outcome").asString()).isEqualTo("refused");
      assertThat(api.sendRequest("GET", "/v1/jobs", null).statusCode()).isEqualTo(503);
      assertThat(
              parseBody(api.sendRequest("GET", "/v1/cluster", null))
                  .get("linearizable")
                  .asBoolean())
          .isFalse();
      assertThat(api.sendRequest("GET", "/metrics", null).statusCode()).isEqualTo(200);
      assertThat(api.sendRequest("GET", "/health/live", null).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void serverThatRestartsWithoutAQuorumRefusesARevokedTokenAndReportsNoCounts(
      @TempDir Path directory) throws Exception {
    try (var api = new ApiFixture(directory, 3)) {
      String body = "{\"name\": \"other\", \"role\": \"admin\"}";
      String readerBody = body.replace("other", "kept");
      String kept =
          parseBody(api.sendRequest("POST", "/v1/tokens", readerBody)).get("secret").asString();
      String other =
          parseBody(api.sendRequest("POST", "/v1/tokens", body)).get("secret").asString();
      api.sendRequest("PUT", "/v1/jobs/a", "{\"command\":[\"run\"]}");
      ReplicatedLog log = api.cluster.getServer(1).getLog();
      long commitIndex = log.getStatus().commitIndex();
      awaitValue(
          () -> {
            log.requestSnapshot();
            return log.getStatus().snapshotIndex();
          },
          index -> index >= commitIndex);
      assertThat(api.sendRequest("DELETE", "/v1/tokens/other", null).statusCode()).isEqualTo(200);
      for (int serverId = 3; serverId >= 1; serverId--) {
        api.cluster.stopServer(serverId);
      }

      api.cluster.startServer(1);

      JsonNode status =
          parseBody(
              awaitValue(
                  () -> api.sendTo(1, kept, "GET", "/v1/cluster", null),
                  reply -> reply.statusCode() == 200));
      assertThat(status.hasNonNull("job_count")).isFalse();
      assertThat(api.sendTo(1, kept, "GET", "/metrics", null).body()).contains("tiller_jobs NaN");
      assertThat(api.sendTo(1, other, "GET", "/v1/cluster", null).statusCode()).isEqualTo(503);
      assertThat(api.sendTo(1, other, "GET", "/metrics", null).statusCode()).isEqualTo(503);
    }
  }
}
