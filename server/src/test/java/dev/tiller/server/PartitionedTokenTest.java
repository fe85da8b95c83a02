package dev.tiller.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Api;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.TokenRole;
import dev.tiller.protocol.transport.ServerAddresses;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionedTokenTest {
  @Test
  void serverThatHearsOnlyAFollowerRefusesARevokedToken(@TempDir Path directory) throws Exception {
    try (var cluster = TestCluster.start(directory, 3);
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      String token = cluster.execute(Api.createToken("reader", TokenRole.READ, null)).secret();
      ConditionFactory waiter = await().atMost(TestCluster.TIMEOUT);
      int leaderId =
          waiter.until(() -> cluster.getServer(1).getNode().getStatus().leaderId(), id -> id != 0);
      int followerId = leaderId % 3 + 1;
      String url = ServerAddresses.formatHttpUrl(cluster.getMember(followerId));
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(url + "/v1/token"))
              .header("Authorization", "Bearer " + token)
              .timeout(TestCluster.TIMEOUT)
              .build();
      Callable<Integer> readStatus =
          () -> http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
      waiter.until(readStatus, status -> status == 200);
      cluster.getFaults().cutLinks(List.of(followerId), List.of(leaderId));
      // After an election, the server can get the revocation from the log instead.
      waiter.until(
          cluster.getServer(followerId).getNode()::getStatus,
          status -> !status.isServing() || status.leaderId() != leaderId);

      cluster.execute(Api.revokeToken("reader"));

      waiter.until(readStatus, status -> status != 200);
    }
  }

  /** Such a server cannot tell a revoked token from a valid one. */
  @Test
  void partitionedServerOmitsTheTotalsAfterFiveMinutes(@TempDir Path directory) throws Exception {
    try (var cluster = TestCluster.start(directory, 3);
        TillerClient minority = cluster.createClient(cluster.getMembers().subList(0, 1));
        TillerClient majority = cluster.createClient(cluster.getMembers().subList(1, 3));
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      String token = majority.execute(Api.createToken("reader", TokenRole.READ, null)).secret();
      // After this read, server 1 has applied the token's creation.
      minority.execute(Api.listTokens());
      cluster.getFaults().cutLinks(List.of(1), List.of(2, 3));
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !cluster.getServer(1).getNode().getStatus().isServing());

      majority.execute(Api.revokeToken("reader"));

      String url = ServerAddresses.formatHttpUrl(cluster.getMember(1));
      assertThat(readBody(http, url + "/v1/cluster", token)).contains("job_count");
      assertThat(readBody(http, url + "/metrics", token)).contains("tiller_jobs 0");

      cluster.getFaults().clockOffsetNanos = TimeUnit.MINUTES.toNanos(5);

      assertThat(readBody(http, url + "/v1/cluster", token))
          .contains("servers")
          .doesNotContain("job_count", "task_count", "ready_worker_count");
      assertThat(readBody(http, url + "/metrics", token))
          .contains("tiller_jobs NaN", "tiller_tasks NaN");
    }
  }

  /** Repeats the request, which is refused just after a step of the clock. */
  private static String readBody(HttpClient http, String url, String token) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Authorization", "Bearer " + token)
            .timeout(TestCluster.TIMEOUT)
            .build();
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
            response -> response.statusCode() == 200)
        .body();
  }
}
