package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuorumLossApiTest {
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
}
