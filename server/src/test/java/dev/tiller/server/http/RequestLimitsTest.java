package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tiller.client.Api;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.NamespaceDefinition;
import dev.tiller.client.model.TokenRole;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.protocol.tls.Secrets;
import dev.tiller.protocol.transport.HandshakeLimit;
import dev.tiller.server.TestCluster;
import dev.tiller.server.http.limits.RequestLimits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exceeds each limit over a socket, on a second listener of a real server with lower limits. */
class RequestLimitsTest {
  private static final String BODY = "{\"command\":[\"run\"],\"count\":0}";
  private static final int HIGH_LIMIT = 1000;
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  private static TestCluster cluster;
  private static String adminToken;

  private InetSocketAddress address;
  private HttpApiServer listener;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(directory, 1);
    adminToken = cluster.getFiles().readAdminToken();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void stopListener() {
    listener.close();
  }

  @Test
  void rateLimitAppliesToEachTokenAndEnds() throws Exception {
    String otherToken = cluster.execute(Api.createToken("other", TokenRole.DEPLOY, null)).secret();
    startListener(new RequestLimits(2, HIGH_LIMIT, HIGH_LIMIT, HIGH_LIMIT, 1 << 20, LONG_TIMEOUT));

    assertThat(awaitStatus(adminToken, 429)).contains("retry-after", "2 requests per second");
    assertThat(putJob(otherToken)).startsWith("HTTP/1.1 200");
    awaitStatus(adminToken, 200);
  }

  @Test
  void unknownTokensDoNotLimitAValidOne() throws Exception {
    startListener(new RequestLimits(HIGH_LIMIT, 2, HIGH_LIMIT, HIGH_LIMIT, 1 << 20, LONG_TIMEOUT));

    assertThat(putJob("unknown")).startsWith("HTTP/1.1 401");
    assertThat(awaitStatus("unknown", 429)).contains("unknown tokens");
    assertThat(putJob(adminToken)).startsWith("HTTP/1.1 200");
  }

  @Test
  void requestDisplacesSocketsThatHaveSentNothing() throws Exception {
    startListener(RequestLimits.DEFAULT);
    int maxCount = HandshakeLimit.getDefaultMaxCount();
    try (Closer closer = Closer.create()) {
      List<SocketChannel> sockets = new ArrayList<>();
      for (int index = 0; index < maxCount + 64; index++) {
        sockets.add(closer.register(SocketChannel.open(address)));
        sockets.getLast().configureBlocking(false);
      }

      awaitStatus(adminToken, 200);

      awaitValue(() -> countOpenSockets(sockets), openCount -> openCount <= maxCount);
    }
  }

  @Test
  void requestBeyondTheInFlightLimitIsRefused() throws Exception {
    startListener(new RequestLimits(HIGH_LIMIT, HIGH_LIMIT, 1, HIGH_LIMIT, 1 << 20, LONG_TIMEOUT));

    assertOneOfTwoRequestsIsRefused("in-flight-", "1 requests in flight");
  }

  @Test
  void bodyBeyondTheBufferLimitIsRefused() throws Exception {
    startListener(
        new RequestLimits(
            HIGH_LIMIT, HIGH_LIMIT, HIGH_LIMIT, BODY.length(), 1 << 20, LONG_TIMEOUT));

    assertOneOfTwoRequestsIsRefused("buffered-", "server's %d bytes".formatted(BODY.length()));
  }

  @Test
  void writeWhoseTokenExpiresBeforeItsBodyEndsIsRefused() throws Exception {
    startListener(
        new RequestLimits(HIGH_LIMIT, HIGH_LIMIT, HIGH_LIMIT, HIGH_LIMIT, 1 << 20, LONG_TIMEOUT));
    Instant expiry = Instant.now().plusSeconds(2);
    Token token =
        Token.newBuilder()
            .setName("brief")
            .setHash(Secrets.hashSecret("brief"))
            .setRole(Token.Role.DEPLOY)
            .setExpiresAtMs(expiry.toEpochMilli())
            .build();
    cluster
        .getServer(1)
        .getNode()
        .commitTransaction(_ -> Transaction.newBuilder().addPutTokens(token).build());

    try (var request = new PartialRequest("brief", "expired")) {
      awaitValue(Instant::now, expiry::isBefore);
      assertThat(request.completeBody().readResponse()).contains("refused");
    }
    assertThat(listJobNames("expired")).isEmpty();
  }

  @Test
  void incompleteBodyTimesOutAndReleasesItsLimits() throws Exception {
    startListener(
        new RequestLimits(
            HIGH_LIMIT, HIGH_LIMIT, 1, BODY.length(), 1 << 20, Duration.ofMillis(200)));

    try (var request = new PartialRequest(adminToken, "slow")) {
      assertThat(request.readResponse()).startsWith("HTTP/1.1 408").contains("200 ms");
    }
    awaitStatus(adminToken, 200);
    assertThat(listJobNames("slow")).isEmpty();
  }

  @Test
  void namespaceWithTooManyRequestsInFlightLeavesRoomForAnother() throws Exception {
    startListener(new RequestLimits(HIGH_LIMIT, HIGH_LIMIT, 9, 1 << 20, 1 << 20, LONG_TIMEOUT));

    assertSaturationSparesAnotherNamespace("in-flight", "9 requests in flight");
  }

  @Test
  void namespaceWithTooManyBodiesLeavesRoomForAnother() throws Exception {
    int limitBytes = 9 * BODY.length();
    startListener(
        new RequestLimits(HIGH_LIMIT, HIGH_LIMIT, HIGH_LIMIT, limitBytes, 1 << 20, LONG_TIMEOUT));

    assertSaturationSparesAnotherNamespace("bodies", limitBytes + " bytes");
  }

  @Test
  void clientThatRetriesAtOnceGetsFewRefusals() throws Exception {
    startListener(new RequestLimits(HIGH_LIMIT, HIGH_LIMIT, HIGH_LIMIT, 1, 1 << 20, LONG_TIMEOUT));
    long startNanos = System.nanoTime();

    for (int count = 0; count < 3; count++) {
      assertThat(putJob(adminToken)).startsWith("HTTP/1.1 429");
    }

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(600));
  }

  private void assertSaturationSparesAnotherNamespace(String namespace, String expectedDetail)
      throws IOException {
    cluster.execute(Api.putNamespace(namespace, new NamespaceDefinition(null, null)));
    List<PartialRequest> requests = new ArrayList<>();
    try {
      for (int index = 0; index < 12; index++) {
        requests.add(new PartialRequest(adminToken, "held?namespace=" + namespace));
      }
      var refused = new ArrayList<PartialRequest>();
      awaitValue(
          () -> {
            refused.clear();
            for (PartialRequest request : requests) {
              if (request.hasResponse()) {
                refused.add(request);
              }
            }
            return refused.size();
          },
          count -> count >= 3);

      assertThat(putJob(adminToken)).startsWith("HTTP/1.1 200");
      assertThat(refused.getFirst().readResponse())
          .startsWith("HTTP/1.1 429")
          .contains(expectedDetail, "namespace=" + namespace);
    } finally {
      for (PartialRequest request : requests) {
        request.close();
      }
    }
  }

  private void assertOneOfTwoRequestsIsRefused(String prefix, String expectedDetail)
      throws IOException {
    try (var first = new PartialRequest(adminToken, prefix + 1);
        var second = new PartialRequest(adminToken, prefix + 2)) {
      awaitValue(() -> first.hasResponse() || second.hasResponse(), answered -> answered);
      PartialRequest refused = first.hasResponse() ? first : second;
      PartialRequest admitted = refused == first ? second : first;

      assertThat(refused.readResponse()).startsWith("HTTP/1.1 429").contains(expectedDetail);
      assertThat(admitted.completeBody().readResponse()).startsWith("HTTP/1.1 200");
      assertThat(listJobNames(prefix)).containsExactly(admitted.jobName);
    }
    awaitStatus(adminToken, 200);
  }

  private void startListener(RequestLimits limits) throws IOException {
    address =
        new InetSocketAddress(
            InetAddress.ofLiteral("127.0.0.1"), TestCluster.createMember(2).getHttpPort());
    listener =
        HttpApiServer.start(
            address, null, cluster.getServer(1).getNode(), limits, () -> "", null, null, List.of());
  }

  private static int countOpenSockets(List<SocketChannel> sockets) throws IOException {
    int openCount = 0;
    for (SocketChannel socket : sockets) {
      openCount += socket.read(ByteBuffer.allocate(1)) == 0 ? 1 : 0;
    }
    return openCount;
  }

  private String awaitStatus(String token, int status) {
    return awaitValue(() -> putJob(token), response -> response.startsWith("HTTP/1.1 " + status));
  }

  private String putJob(String token) throws IOException {
    try (var request = new PartialRequest(token, "complete")) {
      return request.completeBody().readResponse();
    }
  }

  private static List<String> listJobNames(String prefix) {
    return cluster.execute(Api.listJobs(prefix, null, null)).items().stream()
        .map(JobSummary::name)
        .toList();
  }

  /** A job submission that has sent all but the last byte of its body. */
  private final class PartialRequest implements AutoCloseable {
    final String jobName;
    private final Socket socket = new Socket(address.getAddress(), address.getPort());

    PartialRequest(String token, String jobName) throws IOException {
      this.jobName = jobName;
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      String text =
          String.join(
              "\r\n",
              "PUT /v1/jobs/%s HTTP/1.1".formatted(jobName),
              "Host: localhost",
              "Authorization: Bearer " + token,
              "Content-Length: " + BODY.length(),
              "",
              BODY.substring(0, BODY.length() - 1));
      socket.getOutputStream().write(text.getBytes(US_ASCII));
    }

    PartialRequest completeBody() throws IOException {
      socket.getOutputStream().write('}');
      return this;
    }

    boolean hasResponse() throws IOException {
      return socket.getInputStream().available() > 0;
    }

    /** Reads to the end of the body, which is a JSON object without a nested one. */
    String readResponse() throws IOException {
      var response = new StringBuilder();
      int next;
      do {
        next = socket.getInputStream().read();
        assertThat(next).as("the byte after %s", response).isNotNegative();
        response.append((char) next);
      } while (next != '}');
      return response.toString();
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
