package dev.tiller.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tiller.protocol.transport.FreePorts;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The documented uses of tokens that have one permission. */
class PermissionExamplesTest {
  private static DevCluster cluster;
  private static Cli cli;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        new DevCluster(
            directory, "--servers=1", "--workers=1", "--base-port=" + FreePorts.findBasePort(200));
    cli = cluster.cli;
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  private static Path createToken(String permission) throws Exception {
    return cli.writeFile(
        permission,
        cli.runSuccessfully(
                "token", "create", permission, "--role=read", "--permission=" + permission)
            .strip());
  }

  @Test
  void autoscalerFollowsTheQueue() throws Exception {
    var length = new AtomicInteger(350);
    HttpServer queue =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    queue.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write((length + "\n").getBytes(UTF_8));
          }
        });
    queue.start();
    try {
      cli.runSuccessfully("secret", "put", "autoscaler-token", "--file", createToken("scale"));
      String server =
          Files.readString(cluster.dataDirectory.resolve("env"))
              .replaceFirst("(?s).*?(http://[0-9.:]+).*", "$1");
      cli.runSuccessfully(
          "apply",
          "../examples/autoscaler",
          "--var=server=" + server,
          "--var=queue_url=http://127.0.0.1:" + queue.getAddress().getPort());

      waitForCount(4);
      length.set(120);
      waitForCount(2);
    } finally {
      queue.stop(0);
    }
  }

  private static void waitForCount(int count) {
    DevCluster.waitUntil(
        () -> cli.readJson("job", "status", "consumer").at("/summary/count").asInt() == count);
  }

  @Test
  void backupsKeepTheNewestAndNoOtherFileIsDeleted(@TempDir Path directory) throws Exception {
    Path token = createToken("backup");
    Files.createFile(directory.resolve("notes.backup"));
    Files.createFile(directory.resolve("tiller-20010101T000000.000Z.backup"));

    for (int count = 0; count < 3; count++) {
      cli.runSuccessfully("cluster", "backup", "--token-file", token, "--keep=2", directory);
    }

    assertThat(directory.toFile().list())
        .hasSize(3)
        .contains("notes.backup")
        .noneMatch(name -> name.contains("2001010"));
    assertThat(cli.runCommand("worker", "drain", "--token-file", token, "worker-1").stderr())
        .contains("permission drain");
  }
}
