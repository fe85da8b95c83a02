package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.parseBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.hash.Hashing;
import dev.tiller.client.Api;
import dev.tiller.client.ReleaseApi;
import dev.tiller.client.TillerClient;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.ApplyRequest;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.OwnedJob;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.NetServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Submissions of tagged images, with the real skopeo and a registry that answers as it is told. */
class RegistryOutageApiTest {
  private static final Vertx vertx = Vertx.vertx();
  private static ApiFixture api;

  private HttpServer registry;
  private String repository;
  private final Semaphore manifestRequests = new Semaphore(0);
  private volatile CompletableFuture<Boolean> manifestDelivery =
      CompletableFuture.completedFuture(true);
  private final Set<HttpMethod> manifestMethods = ConcurrentHashMap.newKeySet();
  private volatile int manifestStatus = 200;
  private volatile String manifest = "{\"schemaVersion\": 2, \"layers\": []}";

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":"))
            .anyMatch(path -> Files.isExecutable(Path.of(path, "skopeo"))),
        "skopeo is not installed");
    api = new ApiFixture(directory, 3);
  }

  @AfterAll
  static void stopCluster() {
    vertx.close().await();
    if (api != null) {
      api.close();
    }
  }

  @BeforeEach
  void startRegistry() throws Exception {
    registry =
        vertx.createHttpServer().requestHandler(this::answerRequest).listen(0, "127.0.0.1").await();
    repository = "127.0.0.1:%d/app".formatted(registry.actualPort());
  }

  private void answerRequest(HttpServerRequest request) {
    if (request.path().equals("/v2/")) {
      request.response().end("{}");
      return;
    }
    manifestMethods.add(request.method());
    request.response().setStatusCode(manifestStatus);
    String body = manifestStatus == 200 ? manifest : "no";
    manifestRequests.release();
    var _ = manifestDelivery.thenRun(() -> request.response().end(body));
  }

  /** Returns once the registry has read the manifest, which it has not delivered yet. */
  private Socket startDelayedPut(String name) throws Exception {
    manifestDelivery = new CompletableFuture<>();
    Socket socket = startPut(name);
    assertThat(manifestRequests.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    return socket;
  }

  private Socket startPut(String name) throws IOException {
    var socket =
        new Socket(InetAddress.ofLiteral("127.0.0.1"), api.cluster.getMember(1).getHttpPort());
    String body = defineJob(name, "1", "first");
    String text =
        String.join(
            "\r\n",
            "PUT /v1/jobs/%s HTTP/1.1".formatted(name),
            "Host: localhost",
            "Connection: close",
            "Authorization: Bearer " + api.adminToken,
            "Content-Length: " + body.length(),
            "",
            body);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static ShareMeters.Meter getMeter(ShareMeters.Resource resource) {
    ShareMeters meters = api.cluster.getServer(1).getNode().getShares().meters();
    return meters.getMeter(resource, new Flow("default", ""));
  }

  @Test
  void uploadOfAReleaseResolvesATagAgainUnlessItKeepsDigests() {
    String body =
        "{\"upload_id\": \"%s\", \"jobs\": [{\"definition\": "
            + defineJob("released", "1", "a")
            + "}]}";
    api.sendRequest("POST", "/v1/releases/tags/upload", body.formatted("1"));
    api.cluster.execute(ReleaseApi.applyRelease("tags", new ApplyRequest("1", 1, 0L, null)));
    assertThat(
            ApiFixture.awaitValue(
                () -> api.cluster.execute(ReleaseApi.listJobs("tags")).items(),
                jobs -> !jobs.isEmpty()))
        .allMatch(OwnedJob::hasImageTag);
    manifest = "{\"schemaVersion\": 2, \"layers\": [], \"annotations\": {}}";

    assertThat(
            api.sendRequest(
                    "POST", "/v1/releases/tags/upload?keep_digests=true", body.formatted("2"))
                .body())
        .contains("\"action\":\"keep\"");
    assertThat(api.sendRequest("POST", "/v1/releases/tags/upload", body.formatted("3")).body())
        .contains("\"action\":\"update\"");
    manifestStatus = 503;
    assertThat(api.sendRequest("POST", "/v1/releases/tags/upload", body.formatted("4")).body())
        .contains("\"field\":\"image\"");
  }

  @AfterEach
  void stopRegistry() {
    registry.close().await();
  }

  private String defineJob(String name, String tag, String value) {
    return """
    {"name": "%s", "image": "%s:%s", "env": {"A": "%s"}}\
    """
        .formatted(name, repository, tag, value);
  }

  private HttpResponse<String> putJob(String name, String tag, String value, String... headers) {
    return api.sendRequest("PUT", "/v1/jobs/" + name, defineJob(name, tag, value), headers);
  }

  private HttpResponse<String> putJobKeepingDigests(String name, String tag, String value) {
    return api.sendRequest(
        "PUT", "/v1/jobs/%s?keep_digests=true".formatted(name), defineJob(name, tag, value));
  }

  private String getExpectedImage() {
    return repository + ":1@sha256:" + Hashing.sha256().hashString(manifest, UTF_8);
  }

  private static String getStoredImage(String name) {
    return api.cluster.execute(Api.getJob(name)).definition().image();
  }

  @ParameterizedTest
  @ValueSource(ints = {404, 503})
  void repeatOfAnAppliedWriteGetsItsFirstResultFromEveryServer(int status) {
    String name = "repeated-" + status;
    HttpResponse<String> first = putJob(name, "1", "a", "Idempotency-Key", name);
    assertThat(parseBody(first).at("/outcome").asString()).isEqualTo("created");
    api.sendRequest("DELETE", "/v1/jobs/" + name + "?purge=true", null);
    manifestStatus = status;

    for (int serverId = 1; serverId <= 3; serverId++) {
      HttpResponse<String> repeat =
          api.sendTo(
              serverId,
              api.adminToken,
              "PUT",
              "/v1/jobs/" + name,
              defineJob(name, "1", "a"),
              "Idempotency-Key",
              name);
      assertThat(repeat.body()).isEqualTo(first.body());
    }
    assertThat(putJob(name, "1", "other", "Idempotency-Key", name).statusCode())
        .isGreaterThanOrEqualTo(400);
    assertThat(api.sendRequest("GET", "/v1/jobs/" + name, null).statusCode()).isEqualTo(404);
  }

  @Test
  void writeWhoseClientLeftDuringItsLookupOverwritesNoLaterOne() throws Exception {
    try (Socket abandoned = startDelayedPut("abandoned")) {
      abandoned.shutdownOutput();
      assertThat(abandoned.getInputStream().read()).isEqualTo(-1);
    }
    api.sendTo(2, api.adminToken, "PUT", "/v1/jobs/abandoned", "{\"command\": [\"later\"]}");
    LongAdder requestNanos = getMeter(ShareMeters.Resource.REQUESTS).usedNanos;
    long startNanos = requestNanos.sum();

    manifestDelivery.complete(true);
    ApiFixture.awaitValue(requestNanos::sum, nanos -> nanos > startNanos);

    assertThat(getStoredImage("abandoned")).isNull();
  }

  @Test
  void writeAfterAPushGetsTheNewDigestAlthoughAnEarlierLookupIsRunning() throws Exception {
    try (Socket before = startDelayedPut("before-push")) {
      manifest = "{\"schemaVersion\": 2, \"layers\": [ ]}";
      LongAdder handlerNanos = getMeter(ShareMeters.Resource.EVENT_LOOPS).usedNanos;
      long startNanos = handlerNanos.sum();
      try (Socket after = startPut("after-push")) {
        ApiFixture.awaitValue(handlerNanos::sum, nanos -> nanos > startNanos);

        manifestDelivery.complete(true);

        assertThat(before.getInputStream()).asString(UTF_8).contains("created");
        assertThat(after.getInputStream()).asString(UTF_8).contains("created");
      }
    }
    assertThat(getStoredImage("after-push")).isEqualTo(getExpectedImage());
  }

  @Test
  void hangingRegistryOfOneNamespaceDelaysNoOther() throws Exception {
    var connectionCount = new Semaphore(0);
    NetServer hanging =
        vertx
            .createNetServer()
            .connectHandler(_ -> connectionCount.release())
            .listen(0, "127.0.0.1")
            .await();
    api.sendRequest("PUT", "/v1/namespaces/stuck", "{}");
    String jobs =
        IntStream.range(0, 40)
            .mapToObj(index ->
                "{\"name\": \"j%d\", \"image\": \"127.0.0.1:%d/app:%1$d\"}"
                    .formatted(index, hanging.actualPort()))
            .collect(Collectors.joining(",", "{\"jobs\": [", "]}"));
    var batch =
        CompletableFuture.runAsync(
            () -> api.sendRequest("POST", "/v1/batch/submit?namespace=stuck", jobs));
    try {
      assertThat(connectionCount.tryAcquire(32, 30, TimeUnit.SECONDS)).isTrue();

      assertThat(putJob("independent", "1", "a").statusCode()).isLessThan(300);

      // No lookup of the batch has timed out and made room for the next.
      assertThat(connectionCount.availablePermits()).isZero();
    } finally {
      hanging.close().await();
      batch.join();
    }
  }

  @ParameterizedTest
  @CsvSource({"401, 400", "502, 503"})
  void failedLookupOfAnUnchangedTagRefusesTheChange(int registryStatus, int expectedStatus) {
    String name = "refused-" + registryStatus;
    putJob(name, "1", "a");
    manifestStatus = registryStatus;

    HttpResponse<String> response = putJob(name, "1", "b");

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(parseBody(response).at("/detail").asString())
        .contains("cannot resolve " + repository, "--keep-digests", "keep_digests=true");
    assertThat(api.cluster.execute(Api.getJob(name)).definition().env()).containsEntry("A", "a");
  }

  @Test
  void rateLimitIsNamed() {
    manifestStatus = 429;

    HttpResponse<String> response = putJob("limited", "1", "a");

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("too many requests");
  }

  @Test
  @ExpectedToFail("N735: skopeo reads a digest only with GET, which Docker Hub counts as a pull")
  void lookupDownloadsNoManifest() {
    putJob("uncounted", "1", "a");

    assertThat(manifestMethods).containsOnly(HttpMethod.HEAD);
  }

  @Test
  void keptDigestNeedsNoRegistry() {
    putJob("kept", "1", "a");
    String keptImage = getExpectedImage();
    manifest = "{\"schemaVersion\": 2, \"layers\": [ ]}";
    assertThat(putJobKeepingDigests("kept", "1", "b").statusCode()).isEqualTo(200);
    assertThat(getStoredImage("kept")).isEqualTo(keptImage);
    registry.close().await();

    String definition = defineJob("kept", "1", "c");
    HttpResponse<String> refusedPlan = api.sendRequest("POST", "/v1/jobs/kept/plan", definition);
    JsonNode plan =
        parseBody(api.sendRequest("POST", "/v1/jobs/kept/plan?keep_digests=true", definition));
    JsonNode change = parseBody(putJobKeepingDigests("kept", "1", "c"));

    assertThat(refusedPlan.statusCode()).isEqualTo(503);
    assertThat(refusedPlan.body()).contains("connection refused");
    assertThat(plan.at("/warnings/0").asString()).contains(keptImage);
    assertThat(change.at("/version").asInt()).isEqualTo(3);
    assertThat(change.at("/warnings/0").asString()).contains(keptImage);
    assertThat(getStoredImage("kept")).isEqualTo(keptImage);
    assertThat(api.cluster.execute(Api.scaleJob("kept", 2)).version()).isEqualTo(4);
  }

  @Test
  void tagWithoutAStoredDigestIsResolvedAlthoughDigestsAreKept() {
    putJobKeepingDigests("new-tag", "1", "a");
    assertThat(getStoredImage("new-tag")).isEqualTo(getExpectedImage());
    registry.close().await();

    HttpResponse<String> response = putJobKeepingDigests("new-tag", "2", "a");

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).doesNotContain("keep_digests");
  }

  /** N1952. */
  @ParameterizedTest
  @CsvSource({"1, 200", "7, 412"})
  void conditionOfAnOrderedChangeThatKeepsDigestsAppliesToItsJob(int version, int expectedStatus) {
    String name = "ordered" + version;
    putJob(name, "1", "a", "Idempotency-Key", name);

    HttpResponse<String> response =
        api.sendRequest(
            "PUT",
            "/v1/jobs/%s?keep_digests=true".formatted(name),
            defineJob(name, "1", "b"),
            "Tiller-After",
            name,
            "If-Match",
            "\"%d\"".formatted(version));

    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
  }

  @Test
  void keptDigestIsThatOfTheClientsPreviousChange() throws IOException {
    putJob("pipelined", "1", "a");
    JobDefinition job =
        ApiJson.MAPPER.readValue(defineJob("pipelined", "1", "b"), JobDefinition.class);
    manifest = "{\"schemaVersion\": 2, \"layers\": [ ]}";

    try (TillerClient client = api.cluster.createClient(List.of(api.cluster.getMember(1)))) {
      var first = client.executeAsync(Api.putJob(job));
      var second = client.executeAsync(Api.putJob(job).withKeepDigests(true));
      CompletableFuture.allOf(first, second).join();
    }

    assertThat(getStoredImage("pipelined")).isEqualTo(getExpectedImage());
  }

  @ParameterizedTest
  @CsvSource({"401, 400", "403, 400", "404, 400", "500, 503", "502, 503", "503, 503"})
  void refusalIsFinalAndFailureIsTransient(int registryStatus, int expectedStatus) {
    manifestStatus = registryStatus;
    String name = "status-" + registryStatus;

    HttpResponse<String> response = putJob(name, "denied", "a", "Idempotency-Key", name);

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(parseBody(response).at("/outcome").asString()).isEqualTo("refused");
    assertThat(parseBody(response).at("/field").asString()).isEqualTo("image");
    manifestStatus = 200;
    assertThat(putJob(name, "denied", "a", "Idempotency-Key", name).statusCode()).isEqualTo(200);
  }

  @Test
  void repeatedBatchDoesNotApplyAFailedItemAfterALaterOneOfItsJob() {
    String batch =
        "{\"jobs\": [%s, {\"name\": \"ordered\", \"command\": [\"later\"]}]}"
            .formatted(defineJob("ordered", "1", "a"));
    manifestStatus = 503;
    assertThat(
            api.sendRequest("POST", "/v1/batch/submit", batch, "Idempotency-Key", "ordered").body())
        .contains("503", "created");
    manifestStatus = 200;

    JsonNode repeat =
        parseBody(api.sendRequest("POST", "/v1/batch/submit", batch, "Idempotency-Key", "ordered"));

    assertThat(getStoredImage("ordered")).isNull();
    assertThat(repeat.at("/results/0/problem/status").asInt()).isEqualTo(409);
    assertThat(repeat.at("/results/1/change/outcome").asString()).isEqualTo("created");
  }

  @Test
  void refusedItemIsNotAppliedByASlowerAttemptOfItsBatch() throws Exception {
    String batch = "{\"jobs\": [%s]}".formatted(defineJob("hedged", "1", "a"));
    var slowDelivery = new CompletableFuture<Boolean>();
    manifestDelivery = slowDelivery;
    var slowAttempt =
        CompletableFuture.supplyAsync(
            () -> api.sendRequest("POST", "/v1/batch/submit", batch, "Idempotency-Key", "hedged"));
    assertThat(manifestRequests.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    ApiFixture.awaitValue(slowDelivery::getNumberOfDependents, count -> count > 0);
    manifestDelivery = CompletableFuture.completedFuture(true);
    manifestStatus = 404;
    ApiFixture.awaitValue(
        () ->
            api.sendTo(
                2, api.adminToken, "POST", "/v1/batch/submit", batch, "Idempotency-Key", "hedged"),
        response -> parseBody(response).at("/results/0/problem").isObject());
    manifestStatus = 200;

    slowDelivery.complete(true);
    slowAttempt.join();

    assertThat(api.sendRequest("GET", "/v1/jobs/hedged", null).statusCode()).isEqualTo(404);
  }

  @Test
  void batchRepeatsItsResultsAndAnUnavailableRegistryFailsOnlyItsItems() {
    String first = "{\"jobs\": [%s]}".formatted(defineJob("item", "1", "a"));
    String expected =
        api.sendRequest("POST", "/v1/batch/submit", first, "Idempotency-Key", "batch").body();
    registry.close().await();

    assertThat(
            api.sendRequest("POST", "/v1/batch/submit", first, "Idempotency-Key", "batch").body())
        .contains("created")
        .isEqualTo(expected);
    JsonNode second =
        parseBody(
            api.sendRequest(
                "POST",
                "/v1/batch/submit?keep_digests=true",
                "{\"jobs\": [%s, %s]}"
                    .formatted(defineJob("new-item", "1", "a"), defineJob("item", "1", "b"))));
    assertThat(second.at("/results/0/problem/status").asInt()).isEqualTo(503);
    assertThat(second.at("/results/1/change/warnings").size()).isEqualTo(1);
  }
}
