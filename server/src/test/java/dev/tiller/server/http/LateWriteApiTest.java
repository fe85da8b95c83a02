package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.defineJob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Old writes whose age a server cannot determine. */
class LateWriteApiTest {
  private static final String SCALE_TARGET = "/v1/jobs/web/scale";

  private ApiFixture api;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 1);
    api.cluster.execute(Api.putJob(defineJob("web").count(0).build()));
  }

  @AfterEach
  void stopCluster() {
    api.close();
  }

  @Test
  @ExpectedToFail("L9: without Tiller-Key-Age-Ms, an expired key looks like a new one")
  void retryWithAnExpiredKeyDoesNotOverwriteANewerWrite() {
    scaleToOne("Idempotency-Key", "old");
    long expectedVersion = api.cluster.execute(Api.scaleJob("web", 2)).version();
    api.dropIdempotencyRecords();

    scaleToOne("Idempotency-Key", "old");

    assertThat(getVersion()).isEqualTo(expectedVersion);
  }

  @Test
  @ExpectedToFail("H10: the age of a write omits the time before it reached the server")
  void writeThatAProxyDelayedDoesNotOverwriteANewerWrite() {
    String[] headers = captureTimedOutWrite(Duration.ofSeconds(5));
    long expectedVersion = api.cluster.execute(Api.scaleJob("web", 2)).version();

    scaleToOne(headers);

    assertThat(getVersion()).isEqualTo(expectedVersion);
  }

  /** Returns Tiller's headers of the first attempt that a proxy receives and does not answer. */
  private String[] captureTimedOutWrite(Duration timeout) {
    var headers = new CompletableFuture<MultiMap>();
    Vertx vertx = Vertx.vertx();
    try {
      int port =
          vertx
              .createHttpServer()
              .requestHandler(request -> {
                if (request.path().equals(SCALE_TARGET)) {
                  headers.complete(request.headers());
                }
              })
              .listen(0, "127.0.0.1")
              .await()
              .actualPort();
      ClientConfig config = ClientConfig.of("http://127.0.0.1:" + port, api.adminToken, null);
      try (var client = new TillerClient(config.withTimeout(timeout))) {
        assertThatThrownBy(() -> client.execute(Api.scaleJob("web", 1)))
            .isInstanceOf(TillerException.class);
      }
    } finally {
      vertx.close().await();
    }
    assertThat(headers).isCompleted();
    return headers.join().entries().stream()
        .filter(header -> header.getKey().matches("(?i)idempotency-key|tiller-.*"))
        .flatMap(header -> Stream.of(header.getKey(), header.getValue()))
        .toArray(String[]::new);
  }

  /** Repeats the request while the server is overloaded or out of service. */
  private void scaleToOne(String... headers) {
    awaitValue(
        () -> api.sendRequest("POST", SCALE_TARGET, "{\"count\": 1}", headers).statusCode(),
        status -> status < 429);
  }

  private long getVersion() {
    return api.cluster.execute(Api.getJob("web")).summary().version();
  }
}
