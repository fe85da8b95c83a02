package dev.tiller.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.server.TestCluster;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ends of requests and responses, as a client sees them on a socket. */
class HttpFramingTest {
  private static final int DATA_FRAME = 0;
  private static final int HEADERS_FRAME = 1;
  private static final int RESET_FRAME = 3;
  private static final int SETTINGS_FRAME = 4;
  private static final int END_STREAM_FLAG = 1;
  private static final int END_HEADERS_FLAG = 4;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void streamedHttp10ResponseHasAContentLength() {
    var random = new Random(1);
    byte[] content = new byte[15_000];
    for (int index = 0; index < 40; index++) {
      random.nextBytes(content);
      cluster.execute(
          Api.putJob(
              ApiFixture.defineJob("large-" + index)
                  .count(0)
                  .env(Map.of("DATA", HexFormat.of().formatHex(content)))
                  .build()));
    }

    String response =
        ApiFixture.awaitValue(
            HttpFramingTest::downloadBackup, text -> text.startsWith("HTTP/1.0 200"));

    int bodyOffset = response.indexOf("\r\n\r\n") + 4;
    int bodyLength = response.length() - bodyOffset;
    assertThat(bodyLength).isGreaterThan(512 << 10);
    assertThat(response.substring(0, bodyOffset))
        .contains("content-length: " + bodyLength + "\r\n");
  }

  @ParameterizedTest
  @CsvSource({"POST, /v1/batch/submit", "POST, /absent", "GET, /health/live"})
  void http2StreamIsResetIfItsResponseEndsBeforeItsRequest(String method, String path)
      throws IOException {
    try (Socket socket = openSocket()) {
      var output = new DataOutputStream(socket.getOutputStream());
      output.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
      writeFrame(output, SETTINGS_FRAME, 0, 0, "");
      // The numbers are the indexes of :method, :scheme, :path and :authority in HPACK's static
      // table.
      String headers =
          encodeHeader(2, method)
              + encodeHeader(6, "http")
              + encodeHeader(4, path)
              + encodeHeader(1, "localhost");
      writeFrame(output, HEADERS_FRAME, END_HEADERS_FLAG, 1, headers);

      var input = new DataInputStream(socket.getInputStream());
      boolean isResponseComplete = false;
      int frameType;
      byte[] payload;
      do {
        int lengthAndType = input.readInt();
        frameType = lengthAndType & 0xff;
        int flags = input.readUnsignedByte();
        input.skipNBytes(4);
        payload = input.readNBytes(lengthAndType >>> 8);
        isResponseComplete |= frameType == DATA_FRAME && (flags & END_STREAM_FLAG) != 0;
      } while (frameType != RESET_FRAME);

      assertThat(isResponseComplete).isTrue();
      assertThat(payload).as("the error code NO_ERROR").containsOnly(0);
    }
  }

  /** N1961: a client that gets 101 in place of 100 begins HTTP/2 without sending its body. */
  @Test
  void writeThatUpgradesWhileItAwaitsContinueIsRefused() throws IOException {
    try (Socket socket = openSocket()) {
      var output = new DataOutputStream(socket.getOutputStream());
      output.writeBytes(
          """
          PUT /v1/namespaces/upgraded HTTP/1.1\r
          Host: localhost\r
          Authorization: Bearer %s\r
          Connection: Upgrade, HTTP2-Settings\r
          Upgrade: h2c\r
          HTTP2-Settings: AAMAAABk\r
          Transfer-Encoding: chunked\r
          Expect: 100-continue\r
          \r
          """
              .formatted(cluster.getFiles().readAdminToken()));
      var input = new DataInputStream(socket.getInputStream());
      var head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0) {
        head.append((char) input.readUnsignedByte());
      }
      assertThat(head).startsWith("HTTP/1.1 101");
      output.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");

      int lengthAndType;
      byte[] payload;
      do {
        lengthAndType = input.readInt();
        input.skipNBytes(5);
        payload = input.readNBytes(lengthAndType >>> 8);
      } while ((lengthAndType & 0xff) != DATA_FRAME);

      assertThat(new String(payload, ISO_8859_1)).contains("\"status\":400", "Upgrade");
    }
  }

  /** N1967. */
  @Test
  void keysThatDifferOnlyBeyondLatin1AreDifferentKeys() {
    var request = Api.putJob(ApiFixture.defineJob("keys").count(0).build());

    assertThat(cluster.execute(request.withIdempotencyKey("東京")).outcome())
        .isEqualTo(ChangeOutcome.CREATED);
    assertThat(cluster.execute(request.withIdempotencyKey("大阪").withPredecessor("東京")).outcome())
        .isEqualTo(ChangeOutcome.UNCHANGED);
  }

  /** N2025. */
  @Test
  void keyThatAHeaderCannotCarryIsSentAsItsHash() {
    var request = Api.putJob(ApiFixture.defineJob("spaces").count(0).build());
    cluster.execute(request.withIdempotencyKey("key"));

    for (String key : List.of(" key", "key\r", "k\ney")) {
      assertThat(cluster.execute(request.withIdempotencyKey(key)).outcome())
          .isEqualTo(ChangeOutcome.UNCHANGED);
    }
  }

  private static String downloadBackup() throws IOException {
    try (Socket socket = openSocket()) {
      String request =
          "GET /v1/cluster/backup HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(cluster.getFiles().readAdminToken());
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  private static Socket openSocket() throws IOException {
    var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), cluster.getMember(1).getHttpPort());
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    return socket;
  }

  private static String encodeHeader(int nameIndex, String value) {
    return "%c%c%s".formatted(nameIndex, value.length(), value);
  }

  private static void writeFrame(
      DataOutputStream output, int type, int flags, int streamId, String payload)
      throws IOException {
    output.writeInt((payload.length() << 8) | type);
    output.writeByte(flags);
    output.writeInt(streamId);
    output.writeBytes(payload);
  }
}
