package dev.tiller.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.support.ExitCodes;
import dev.tiller.protocol.transport.FreePorts;
import io.vertx.core.Vertx;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Writes whose client has received no answer, on a real server and worker. */
class UnknownOutcomeTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static DevCluster cluster;
  private static Cli cli;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        new DevCluster(
            directory, "--servers=1", "--workers=1", "--base-port=" + FreePorts.findBasePort(300));
    cli = cluster.cli;
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void writeThatWaitedInAPausedServerIsRefused() throws Exception {
    URI address = URI.create(readVariable("TILLER_ADDR"));
    String body = "{\"command\": [\"true\"], \"count\": 0}";
    String head =
        "PUT /v1/jobs/late HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(readVariable("TILLER_TOKEN"), body.length());
    try (var socket = new Socket()) {
      socket.setSoTimeout((int) Cli.TIMEOUT.toMillis());
      signalServer("STOP");
      try {
        socket.connect(new InetSocketAddress(address.getHost(), address.getPort()));
        socket.getOutputStream().write(head.getBytes(UTF_8));
        Thread.sleep(Duration.ofSeconds(5));
      } finally {
        signalServer("CONT");
      }
      cli.runSuccessfully("job", "list", "--request-timeout=60s");

      socket.getOutputStream().write(body.getBytes(UTF_8));

      // The status is 408 if the body's timeout has passed meanwhile.
      assertThat(
              new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine())
          .containsAnyOf(" 503 ", " 408 ");
    }
    assertThat(cli.runSuccessfully("job", "list", "--prefix=late")).doesNotContain("late");
  }

  @Test
  void commandWithAnUnknownOutcomePrintsTheKeyThatRepeatsItsRequest() throws Exception {
    Set<String> receivedKeys = ConcurrentHashMap.newKeySet();
    Set<String> receivedKeyAges = ConcurrentHashMap.newKeySet();
    Vertx vertx = Vertx.vertx();
    try {
      int port =
          vertx
              .createHttpServer()
              .requestHandler(request -> {
                receivedKeys.addAll(request.headers().getAll("idempotency-key"));
                receivedKeyAges.add(
                    request.headers().contains("tiller-key-age-ms") ? "aged" : "new");
                request
                    .response()
                    .setStatusCode(500)
                    .end(
                        "{\"status\": 500, \"detail\": \"internal error\", \"outcome\": \"unknown\"}");
              })
              .listen(0, "127.0.0.1")
              .await()
              .actualPort();
      String address = "--address=http://127.0.0.1:" + port;

      Cli.Result first = cli.runCommand("job", "restart", address, "web");
      Matcher option = Pattern.compile("--idempotency-key=\\S+").matcher(first.stderr());

      assertThat(first.exitCode()).isEqualTo(ExitCodes.OUTCOME_UNKNOWN);
      assertThat(option.find()).as(first.stderr()).isTrue();
      receivedKeyAges.clear();
      assertThat(cli.runCommand("job", "restart", address, option.group(), "web").exitCode())
          .isEqualTo(ExitCodes.OUTCOME_UNKNOWN);
      assertThat(receivedKeys).hasSize(1);
      assertThat(receivedKeyAges).containsExactly("aged");
    } finally {
      vertx.close().await();
    }
  }

  @Test
  void repeatedJobCommandsAndExecHaveOneEffect() throws Exception {
    Path file =
        cli.writeFile(
            "app.yaml",
            "name: app\ncommand: [sleep, \"3600\"]\nlease: 5m\nupdate: {min_healthy: 0s}");
    runTwice("job", "run", "--idempotency-key=deploy", "--expected-version=0", file);
    runTwice("job", "restart", "--idempotency-key=deploy", "app");

    runTwice(
        "task", "exec", "--idempotency-key=migration", "app", "--", "sh", "-c", "echo ran >>runs");

    assertThat(cli.runSuccessfully("task", "exec", "app", "--", "cat", "runs")).isEqualTo("ran\n");
  }

  @Test
  void repeatedTokenCommandsHaveOneEffect() throws Exception {
    String secret =
        runTwice("token", "create", "--idempotency-key=first", "ci", "--role=read", "--ttl=1h");
    cli.runSuccessfully("job", "list", "--token-file", cli.writeFile("ci-token", secret));
    runTwice("token", "revoke", "--idempotency-key=first", "ci");

    assertThat(cli.runSuccessfully("token", "create", "ci", "--role=read")).isNotEqualTo(secret);
  }

  /** Returns the standard output, which must be the same both times. */
  private static String runTwice(Object... arguments) throws Exception {
    String output = cli.runSuccessfully(arguments);
    assertThat(cli.runSuccessfully(arguments)).isEqualTo(output);
    return output;
  }

  private static void signalServer(String signal) throws Exception {
    String command = "kill -%s %d".formatted(signal, cluster.getProcess("server-1").pid());
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  private static String readVariable(String name) throws IOException {
    Matcher assignment =
        Pattern.compile(name + "='?([^'\\s]+)")
            .matcher(Files.readString(cluster.dataDirectory.resolve("env")));
    assertThat(assignment.find()).as(name).isTrue();
    return assignment.group(1);
  }
}
