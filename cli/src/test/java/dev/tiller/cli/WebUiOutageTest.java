package dev.tiller.cli;

import static dev.tiller.cli.Browser.waitForAssertion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.dev.LocalCluster;
import dev.tiller.cli.support.ServerPorts;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.server.TillerServer;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.http.HttpApiServer;
import dev.tiller.server.http.limits.RequestLimits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Keeps a page open over HTTPS while a cluster of two servers loses its quorum and regains it. */
@EnabledIf(
    value = "dev.tiller.cli.Browser#isInstalled",
    disabledReason = "chromium and chromedriver are not on PATH")
class WebUiOutageTest {
  private static final String HOST = LocalCluster.LOOPBACK_ADDRESS;

  @TempDir Path directory;
  private final int basePort = FreePorts.findBasePort(200);
  private final int httpsPort = basePort + 2 * ServerPorts.PORTS_PER_SERVER;
  private final Map<Integer, TillerServer> serversById = new HashMap<>();
  private ClusterFiles files;
  private HttpApiServer httpsListener;

  WebUiOutageTest() throws IOException {}

  @AfterEach
  void stopServers() {
    List.copyOf(serversById.keySet()).forEach(this::stopServer);
  }

  @Test
  void oldDataIsMarkedUntilTheQuorumReturns() throws Exception {
    List<Member> members =
        IntStream.range(0, 2)
            .mapToObj(index ->
                ServerPorts.createVoter(
                    index + 1, HOST, basePort + index * ServerPorts.PORTS_PER_SERVER))
            .toList();
    files = ClusterInitializer.initializeCluster(directory, members);
    startServer(1);
    startServer(2);
    waitForAssertion(
        () -> assertThat(serversById.get(1).getNode().getStatus().isServing()).isTrue());
    String token = files.readAdminToken();
    try (var browser = new Browser()) {
      browser.driver.get("https://%s:%d/ui/".formatted(HOST, httpsPort));
      browser.signIn(token);
      browser.waitForText("main", "Servers serving 2/2", "Jobs 0", "blocked 0");
      // A server that restarts without a quorum knows only the tokens of its snapshot.
      var log = serversById.get(1).getLog();
      long commitIndex = log.getStatus().commitIndex();
      waitForAssertion(() -> {
        log.requestSnapshot();
        assertThat(log.getStatus().snapshotIndex()).isGreaterThanOrEqualTo(commitIndex);
      });

      stopServer(2);
      browser.waitForText("main", "No quorum.", "blocked –");
      browser.waitForText(".stale .card, .stale.card", "Jobs 0", "CPU allocated");
      browser.waitForText("#request-error", " s old, from ", "server 1 is not serving");
      assertThat(browser.readTexts("body").getFirst()).doesNotContain("serverId");

      stopServer(1);
      browser.waitForText("#request-error", " s old, from ", "does not respond");
      browser.waitForText(".stale .card, .stale.card", "Servers serving", "Queue depth");

      startServer(1);
      browser.waitForText("main", "so it shows no totals", "Jobs unknown", "blocked –");
      browser.findElement("#sign-out").click();
      browser.findElement("#token").sendKeys("wrong", Keys.ENTER);
      browser.waitForText(".login", "The token could not be checked");
      assertThat(browser.readTexts("nav")).isEmpty();
      browser.signIn(token);
      browser.waitForText("main", "No quorum.");

      startServer(2);
      browser.waitForText("main", "Servers serving 2/2", "Jobs 0", "blocked 0");
      waitForAssertion(() ->
          assertThat(browser.readTexts("#request-error, .stale .card, .stale.card")).isEmpty());
    }
  }

  /** A server on loopback serves plain HTTP, so server 1 gets a second listener with TLS. */
  private void startServer(int serverId) throws IOException {
    TillerServer server =
        TillerServer.start(ServerConfig.loadConfig(files.getConfigFile(serverId)));
    serversById.put(serverId, server);
    if (serverId == 1) {
      httpsListener =
          HttpApiServer.start(
              new InetSocketAddress(InetAddress.ofLiteral(HOST), httpsPort),
              files
                  .readCertificateAuthority()
                  .issueCredentials(new Identity.Server(1), List.of(HOST)),
              server.getNode(),
              RequestLimits.DEFAULT,
              () -> "",
              null,
              null,
              List.of());
    }
  }

  private void stopServer(int serverId) {
    if (serverId == 1 && httpsListener != null) {
      httpsListener.close();
    }
    serversById.remove(serverId).close();
  }
}
