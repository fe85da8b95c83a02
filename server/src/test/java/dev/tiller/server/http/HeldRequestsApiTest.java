package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.defineJob;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.model.NamespaceDefinition;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.server.TestCluster;
import dev.tiller.server.http.limits.RequestLimits;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One namespace opens more requests that stay open than a server admits. */
class HeldRequestsApiTest {
  private static final CompletableFuture<LogChunk> BUSY_LOG = new CompletableFuture<>();
  private static final AtomicInteger BUSY_READ_COUNT = new AtomicInteger();

  private static ApiFixture api;
  private static HttpApiServer listener;
  private static HttpClient http;
  private static int port;

  /** On this second listener, the workers never answer for the namespace "busy". */
  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 1);
    api.cluster.execute(Api.putNamespace("busy", new NamespaceDefinition(null, null)));
    api.cluster.execute(Api.putNamespace("refused", new NamespaceDefinition(null, null)));
    port = TestCluster.createMember(2).getHttpPort();
    listener =
        HttpApiServer.start(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port),
            null,
            api.cluster.getServer(1).getNode(),
            RequestLimits.DEFAULT,
            () -> "",
            HeldRequestsApiTest::readLog,
            null,
            List.of());
    http = HttpClient.newHttpClient();
    assertThat(sendRequest("/health/live").join().version()).isEqualTo(HttpClient.Version.HTTP_2);
  }

  private static CompletableFuture<LogChunk> readLog(LogRequest request) {
    if (request.getNamespace().equals("busy")) {
      BUSY_READ_COUNT.incrementAndGet();
      return BUSY_LOG;
    }
    return CompletableFuture.completedFuture(
        request.getNamespace().equals("refused")
            ? LogChunk.newBuilder().setError("too many reads").setExceedsShare(true).build()
            : LogChunk.getDefaultInstance());
  }

  @AfterAll
  static void stopCluster() {
    BUSY_LOG.complete(LogChunk.getDefaultInstance());
    http.shutdownNow();
    listener.close();
    api.close();
  }

  @Test
  void longPollsOfOneNamespaceLeaveRoomForAnother() {
    awaitRefusal("/v1/events?namespace=busy&job=absent&wait_ms=30000", 400);

    assertThat(sendRequest("/v1/events?wait_ms=1").join().statusCode()).isEqualTo(200);
    assertThat(api.sendRequest("GET", "/metrics", null).body())
        .containsPattern(
            "tiller_share_refusals_total\\{namespace=\"busy\",resource=\"long_polls\"} [1-9]")
        .containsPattern(
            "tiller_share_refusals_total\\{namespace=\"default\",resource=\"long_polls\"} 0");
  }

  @Test
  void logReadsOfOneNamespaceLeaveRoomForAnother() {
    awaitRefusal("/v1/tasks/%d/logs?namespace=busy".formatted(startTask("busy")), 1100);

    assertThat(sendRequest("/v1/tasks/%d/logs".formatted(startTask("default"))).join().statusCode())
        .isEqualTo(200);
    // Three servers can read through one connection of a worker, which closes if it overflows.
    assertThat(3L * BUSY_READ_COUNT.get() * (256 << 10))
        .isBetween(1L, (long) Limits.WORKER.maxQueuedBytes());
  }

  @Test
  void refusalByTheWorkerGives429AndIsCounted() {
    String target = "/v1/tasks/%d/logs?namespace=refused".formatted(startTask("refused"));

    assertThat(sendRequest(target).join().body()).contains("429", "too many reads");
    assertThat(api.sendRequest("GET", "/metrics", null).body())
        .contains("refusals_total{namespace=\"refused\",resource=\"worker_requests\"} 1");
  }

  private static long startTask(String namespace) {
    api.cluster.execute(Api.putJob(defineJob("logged").namespace(namespace).build()));
    String target = "/v1/jobs/logged/tasks?namespace=" + namespace;
    long taskId =
        awaitValue(
                () -> parseBody(api.sendRequest("GET", target, null)).path("items"),
                items -> items.path(0).hasNonNull("worker"))
            .get(0)
            .get("id")
            .asLong();
    assertThat(
            sendRequest("/v1/tasks/%d?namespace=%s".formatted(taskId, namespace))
                .join()
                .statusCode())
        .isEqualTo(200);
    return taskId;
  }

  private static void awaitRefusal(String target, int requestCount) {
    var responses = Stream.generate(() -> sendRequest(target)).limit(requestCount).toList();
    var first =
        awaitValue(
            () -> responses.stream().filter(CompletableFuture::isDone).findAny(),
            found -> found.isPresent());
    assertThat(first.orElseThrow().join().body()).contains("429", "namespace=busy");
  }

  private static CompletableFuture<HttpResponse<String>> sendRequest(String target) {
    return http.sendAsync(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + target))
            .header("Authorization", "Bearer " + api.adminToken)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
