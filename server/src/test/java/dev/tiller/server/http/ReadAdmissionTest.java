package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.defineJob;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.server.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients that request large responses and do not read them. */
class ReadAdmissionTest {
  private static final String DISCOVERY = "/v1/discovery/prometheus";
  private static final int TASK_COUNT = 2500;

  /** The discovery response then has about 9 MB, which no socket buffer holds. */
  private static final int PORT_COUNT = 16;

  private static ApiFixture api;

  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 1);
    List<String> ports = IntStream.range(0, PORT_COUNT).mapToObj(index -> "port" + index).toList();
    api.cluster.execute(
        Api.putJob(
            defineJob("discovered")
                .count(TASK_COUNT)
                .resources(new JobDefinition.Resources("1m", "1MiB", ports))
                .build()));
    api.awaitJob("discovered", job -> job.tasks().healthy() == TASK_COUNT);
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void stalledScansAreBoundedAndBlockNoOtherRequest() throws Exception {
    for (int count = 0; count < 50; count++) {
      sendWithoutReading(DISCOVERY);
    }
    List<String> statusLines = new ArrayList<>();
    for (Socket socket : sockets) {
      statusLines.add(new String(socket.getInputStream().readNBytes(12), US_ASCII));
    }

    assertThat(statusLines).containsOnly("HTTP/1.1 200", "HTTP/1.1 429");
    assertThat(statusLines).filteredOn("HTTP/1.1 200"::equals).hasSizeLessThanOrEqualTo(16);
    for (String target :
        List.of("/health/ready", "/metrics", "/v1/cluster", "/v1/jobs/discovered/tasks")) {
      assertThat(api.sendRequest("GET", target, null).statusCode()).as(target).isEqualTo(200);
    }
    assertThat(api.sendRequest("DELETE", "/v1/jobs/absent", null).statusCode()).isEqualTo(200);
    HttpResponse<String> complete =
        awaitValue(
            () -> api.sendRequest("GET", DISCOVERY, null), reply -> reply.statusCode() == 200);
    assertThat(parseBody(complete).size()).isEqualTo(TASK_COUNT * PORT_COUNT);
  }

  @Test
  void connectionWithTooManyUnreadResponsesIsClosed() throws Exception {
    Socket socket = sendWithoutReading("/openapi.json");
    byte[] request = formatRequest("/openapi.json").repeat(200).getBytes(US_ASCII);

    awaitValue(() -> tryWrite(socket, request), written -> !written);

    assertThat(api.sendRequest("GET", "/openapi.json", null).statusCode()).isEqualTo(200);
  }

  @Test
  void bodyThatWouldParseToTooManyObjectsIsRefused() {
    String body = "{\"jobs\":[" + "{},".repeat(2_000_000) + "{}]}";

    HttpResponse<String> response = api.sendRequest("POST", "/v1/batch/submit", body);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("more than 750000 JSON tokens");
  }

  private Socket sendWithoutReading(String target) throws IOException {
    var socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    socket.connect(
        new InetSocketAddress(
            InetAddress.ofLiteral("127.0.0.1"), api.cluster.getMember(1).getHttpPort()));
    socket.getOutputStream().write(formatRequest(target).getBytes(US_ASCII));
    return socket;
  }

  private static String formatRequest(String target) {
    return "GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n"
        .formatted(target, api.adminToken);
  }

  private static boolean tryWrite(Socket socket, byte[] bytes) throws IOException {
    try {
      socket.getOutputStream().write(bytes);
      return true;
    } catch (SocketException _) {
      return false;
    }
  }
}
