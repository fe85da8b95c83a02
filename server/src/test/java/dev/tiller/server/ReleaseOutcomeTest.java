package dev.tiller.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.ReleaseApi;
import dev.tiller.client.TillerClient;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.ApplyRequest;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.UploadRequest;
import dev.tiller.client.model.UploadRequest.UploadedJob;
import dev.tiller.protocol.transport.ServerAddresses;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A request of a release that may have had an effect is not answered as refused. */
class ReleaseOutcomeTest {
  private final AtomicBoolean isTriggered = new AtomicBoolean();
  private TestCluster cluster;
  private int followerId;
  private List<Integer> otherIds;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(directory, 3);
    int leaderId =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> cluster.getServer(1).getNode().getStatus().leaderId(), id -> id != 0);
    followerId = leaderId % 3 + 1;
    otherIds = List.of(leaderId, followerId % 3 + 1);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** N1951. */
  @Test
  void applyWhoseServerLosesItsQuorumAfterForwardingItHasAnUnknownOutcome() throws Exception {
    cluster.execute(ReleaseApi.uploadChanges("shop", createUpload(1)));
    runBeforeForwarding(
        "apply_release", () -> cluster.getFaults().cutLinks(List.of(followerId), otherIds));

    JsonNode problem = postToFollower("apply", new ApplyRequest("1", 1, 0L, null));
    assertThat(problem.path("outcome").asString()).as("%s", problem).isEqualTo("unknown");
  }

  /** N1953. A command has 256 changes, so the last job is in the second one. */
  @Test
  void uploadThatIsStoredInPartHasAnUnknownOutcome() throws Exception {
    try (TillerClient client =
        cluster.createClient(otherIds.stream().map(cluster::getMember).toList())) {
      runBeforeForwarding(
          "job-256",
          () ->
              client.execute(
                  ReleaseApi.applyRelease("shop", new ApplyRequest("1", 256, 0L, null))));

      JsonNode problem = postToFollower("upload", createUpload(257));
      assertThat(problem.path("outcome").asString()).as("%s", problem).isEqualTo("unknown");
    }
  }

  private void runBeforeForwarding(String commandText, Runnable action) {
    cluster.getFaults().dropsMessage =
        (_, message) -> {
          if (message.hasCommands()
              && message.toByteString().toString(StandardCharsets.ISO_8859_1).contains(commandText)
              && isTriggered.compareAndSet(false, true)) {
            action.run();
          }
          return false;
        };
  }

  /** Repeats a request that the server refuses before it forwards the awaited command. */
  private JsonNode postToFollower(String action, Object body) throws Exception {
    String url = ServerAddresses.formatHttpUrl(cluster.getMember(followerId));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/releases/shop/" + action))
            .header("Authorization", "Bearer " + cluster.getFiles().readAdminToken())
            .header("Idempotency-Key", action)
            .timeout(TestCluster.TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(body)))
            .build();
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> response =
          await()
              .atMost(TestCluster.TIMEOUT)
              .until(
                  () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
                  _ -> isTriggered.get());
      return ApiJson.MAPPER.readTree(response.body());
    }
  }

  private static UploadRequest createUpload(int jobCount) {
    List<UploadedJob> jobs =
        IntStream.range(0, jobCount)
            .mapToObj(index ->
                JobDefinition.builder("job-" + index).command(List.of("run")).count(0).build())
            .map(job -> new UploadedJob(job, null))
            .toList();
    return new UploadRequest("1", jobs, null, null, null);
  }
}
