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
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes that reach a server long after they were first sent. */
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
  void writeThatAProxyDelayedDoesNotOverwriteANewerWrite() {
    String[] headers = captureTimedOutWrite(Duration.ofSeconds(5));
    long expectedVersion = api.cluster.execute(Api.scaleJob("web", 2)).version();

    HttpResponse<String> delayed = sendScale(headers);

    assertThat(getVersion()).isEqualTo(expectedVersion);
    assertThat(delayed.body()).contains("outlasted its Tiller-Timeout-Ms");
  }

  @Test
  @ExpectedToFail("H10: without Tiller-Timeout-Ms, a delayed write looks like a new one")
  void delayedWriteWithoutATimeoutDoesNotOverwriteANewerWrite() {
    String[] heldHeaders = {"Idempotency-Key", "delayed"};
    long expectedVersion = api.cluster.execute(Api.scaleJob("web", 2)).version();

    scaleToOne(heldHeaders);

    assertThat(getVersion()).isEqualTo(expectedVersion);
  }

  @Test
  void largeFirstWriteIsUploadedOnce() {
    var uploadCount = new AtomicInteger();
    Vertx vertx = Vertx.vertx();
    try {
      int port =
          vertx
              .createHttpServer()
              .requestHandler(request -> {
                boolean isWrite = request.path().startsWith("/v1/");
                uploadCount.addAndGet(isWrite ? 1 : 0);
                request
                    .end()
                    .onSuccess(_ ->
                        request
                            .response()
                            .setStatusCode(
                                isWrite && !request.headers().contains("Tiller-Clock") ? 428 : 200)
                            .putHeader("Tiller-Clock", "mock:1")
                            .end("{\"outcome\": \"created\"}"));
              })
              .listen(0, "127.0.0.1")
              .await()
              .actualPort();
      try (var client =
          new TillerClient(ClientConfig.of("http://127.0.0.1:" + port, "token", null))) {
        client.execute(Api.putSecret("large", "x".repeat(20_000)));
      }
    } finally {
      vertx.close().await();
    }

    assertThat(uploadCount).hasValue(1);
  }

  @Test
  void timeoutCountsFromAReadingOfTheServersClock() {
    long initialVersion = getVersion();
    HttpResponse<String> undated = sendScale("Tiller-Timeout-Ms", "600000");
    String readings = "other:5, " + undated.headers().firstValue("Tiller-Clock").orElseThrow();

    HttpResponse<String> expired = sendScale("Tiller-Timeout-Ms", "0", "Tiller-Clock", readings);

    assertThat(undated.statusCode()).isEqualTo(428);
    assertThat(expired.body()).contains("503", "outlasted", "refused");
    assertThat(getVersion()).isEqualTo(initialVersion);
    scaleToOne("Tiller-Timeout-Ms", "600000", "Tiller-Clock", readings);
    assertThat(getVersion()).isGreaterThan(initialVersion);
  }

  /**
   * Returns Tiller's headers of the first attempt that a proxy does not answer. The proxy passes on
   * the server's demand for a reading of its clock.
   */
  private String[] captureTimedOutWrite(Duration timeout) {
    var headers = new CompletableFuture<MultiMap>();
    String reading =
        api.sendRequest("GET", "/health/live", null)
            .headers()
            .firstValue("Tiller-Clock")
            .orElseThrow();
    Vertx vertx = Vertx.vertx();
    try {
      int port =
          vertx
              .createHttpServer()
              .requestHandler(request -> {
                if (request.headers().contains("Tiller-Timeout-Ms")
                    && !request.headers().contains("Tiller-Clock")) {
                  request.response().setStatusCode(428).putHeader("Tiller-Clock", reading).end();
                } else if (request.path().equals(SCALE_TARGET)) {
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
    awaitValue(() -> sendScale(headers).statusCode(), status -> status < 429);
  }

  private HttpResponse<String> sendScale(String... headers) {
    return api.sendRequest("POST", SCALE_TARGET, "{\"count\": 1}", headers);
  }

  private long getVersion() {
    return api.cluster.execute(Api.getJob("web")).summary().version();
  }
}
