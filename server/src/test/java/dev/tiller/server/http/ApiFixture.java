package dev.tiller.server.http;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import dev.tiller.client.Api;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobDefinitionBuilder;
import dev.tiller.client.model.JobSummary;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.ServerAddresses;
import dev.tiller.server.TestCluster;
import dev.tiller.server.health.SlowExclusion;
import dev.tiller.server.node.ServerNode;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.simulated.SimulatedFleet;
import dev.tiller.worker.simulated.SimulatedWorker;
import dev.tiller.worker.simulated.TaskObserver;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Real servers, two simulated workers, and an HTTP/1.1 client that is independent of Tiller's. */
final class ApiFixture implements AutoCloseable {
  /** Exceeds the 64 s for which a slow server can stay out of service. */
  private static final Duration SERVICE_TIMEOUT = Duration.ofSeconds(90);

  private static final Duration LAG_TIMEOUT = Duration.ofSeconds(3);
  private static final Pattern LAG_REASON =
      Pattern.compile("is not serving: (catching up|no quorum)");

  final TestCluster cluster;
  final String adminToken;

  private final SimulatedFleet fleet;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  ApiFixture(Path directory, int serverCount) throws Exception {
    this(directory, serverCount, TaskObserver.NONE);
  }

  ApiFixture(Path directory, int serverCount, TaskObserver observer) throws Exception {
    cluster = TestCluster.start(directory, serverCount);
    adminToken = cluster.getFiles().readAdminToken();
    CertificateAuthority authority = cluster.getFiles().readCertificateAuthority();
    List<GatewayAddress> seeds =
        cluster.getMembers().stream()
            .map(member -> new GatewayAddress(member.getHost(), member.getWorkerPort()))
            .toList();
    fleet =
        new SimulatedFleet(
            new SimulatedFleet.Options(
                seeds,
                name -> authority.issueCredentials(new Identity.Worker(name), List.of()),
                observer,
                1,
                false));
    fleet.addWorkers(
        Stream.of("worker-1", "worker-2")
            .map(name ->
                WorkerInfo.newBuilder()
                    .setName(name)
                    .setDatacenter("dc1")
                    .setAddress("127.0.0.1")
                    .setCpuMillis(32_000)
                    .setMemoryMib(65_536)
                    .addAttributes(Capabilities.createAttribute(Capabilities.INPUTS))
                    .addAttributes(Capabilities.createAttribute(Capabilities.SLOT_VOLUMES))
                    .setFirstPort(40_000)
                    .setPortCount(25_000)
                    .build())
            .toList());
    fleet.awaitReady(serverCount, TestCluster.TIMEOUT);
  }

  void addWorkers(List<WorkerInfo> workers) {
    fleet.addWorkers(workers);
  }

  SimulatedWorker getWorker(String name) {
    return fleet.getWorker(name);
  }

  static JobDefinitionBuilder defineJob(String name) {
    return JobDefinition.builder(name)
        .command(List.of("run"))
        .update(new JobDefinition.Update(0, null, null, null, null, "0s"));
  }

  static JsonNode parseBody(HttpResponse<String> response) {
    return ApiJson.MAPPER.readTree(response.body());
  }

  static <T> T awaitValue(Callable<T> supplier, Predicate<T> condition) {
    return await()
        .pollInterval(Duration.ofMillis(20))
        .atMost(TestCluster.TIMEOUT)
        .until(supplier, condition);
  }

  JobSummary awaitJob(String name, Predicate<JobSummary> condition) {
    return awaitValue(() -> cluster.execute(Api.getJob(name)).summary(), condition);
  }

  void dropIdempotencyRecords() {
    ServerNode node = cluster.getServer(1).getNode();
    long sequence = node.getLocalState().getSequence();
    awaitValue(
        () -> {
          for (Member member : cluster.getMembers()) {
            cluster
                .getServer(member.getId())
                .getNode()
                .commitTransaction(
                    _ -> Transaction.newBuilder().setRotateIdempotencyRecords(true).build());
          }
          return node.getLocalState().getPreviousGeneration().firstSequence();
        },
        firstSequence -> firstSequence > sequence);
    // A read waits for the rotations that are still in flight.
    cluster.execute(Api.listTokens());
  }

  String getUrl(int serverId) {
    return ServerAddresses.formatHttpUrl(cluster.getMember(serverId));
  }

  /** Sends a request to server 1 with the admin token. */
  HttpResponse<String> sendRequest(String method, String target, String body, String... headers) {
    return sendTo(1, adminToken, method, target, body, headers);
  }

  HttpResponse<String> sendTo(
      int serverId, String token, String method, String target, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(getUrl(serverId) + target))
            .timeout(TestCluster.TIMEOUT)
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    if (headers.length > 0) {
      request.headers(headers);
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      while (true) {
        HttpResponse<String> response =
            http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (!isRefusalOfDelayedServer(response, stopwatch.elapsed())) {
          return response;
        }
        Thread.sleep(20);
      }
    } catch (IOException | InterruptedException failure) {
      throw new AssertionError(method + " " + target, failure);
    }
  }

  /**
   * A server leaves service while other processes keep it from the processors. {@code
   * ConsistencyTest} checks, in simulated time, that servers without such a delay refuse nothing.
   */
  private boolean isRefusalOfDelayedServer(HttpResponse<String> response, Duration elapsed) {
    return response.statusCode() == 503
        && cluster.getMembers().stream()
            .allMatch(member -> cluster.getServer(member.getId()) != null)
        && parseBody(response).path("outcome").asString().equals("refused")
        && (response.body().contains(SlowExclusion.REASON)
            ? elapsed.compareTo(SERVICE_TIMEOUT) < 0
            : LAG_REASON.matcher(response.body()).find() && elapsed.compareTo(LAG_TIMEOUT) < 0);
  }

  @Override
  public void close() {
    http.shutdownNow();
    fleet.close();
    cluster.close();
  }
}
