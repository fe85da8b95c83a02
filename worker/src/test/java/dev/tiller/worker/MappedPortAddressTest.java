package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.core.model.HealthCheck;
import dev.tiller.core.model.PortMapping;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A port with "to" listens on one address of the worker. */
final class MappedPortAddressTest {
  private static final String SERVER_SCRIPT =
      """
      use IO::Socket::INET; use IO::Select;
      $udp = IO::Socket::INET->new(LocalPort => $ARGV[0], Proto => 'udp');
      $tcp = IO::Socket::INET->new(LocalPort => $ARGV[0], Listen => 99);
      $SIG{PIPE} = 'IGNORE';
      while (($ready) = IO::Select->new($udp, $tcp)->can_read) {
        if ($ready == $udp) { $udp->recv($data, 9); $udp->send('udp'); }
        else { $client = $tcp->accept; print $client 'tcp'; $client->getc; close $client; }
      }
      """;

  /** Reserved for documentation, so no interface has it. Nothing is sent to it. */
  private static final String TRANSLATED_ADDRESS = "203.0.113.77";

  private static final InetAddress OTHER_ADDRESS = InetAddress.ofLiteral("127.0.0.9");
  private static final int HIGH_TASK_PORT = 65_000;
  private static final int READ_TIMEOUT_MS = 30_000;
  private static final int MISSING_REPLY_TIMEOUT_MS = 2000;

  @TempDir private Path directory;
  private int port;

  @ParameterizedTest
  @CsvSource({"127.0.0.2, 127.0.0.2", "localhost, 127.0.0.1"})
  void portListensOnlyOnTheWorkersAddress(String workerAddress, String expectedAddress)
      throws Exception {
    try (TestWorker worker = startWorker(workerAddress)) {
      startServer(worker, HIGH_TASK_PORT);

      assertListensOnlyOn(InetAddress.ofLiteral(expectedAddress));
    }
  }

  @Test
  void behindNatThePortListensOnTheRoutesSourceUntilTheAddressChanges() throws Exception {
    try (TestWorker worker = startWorker(TRANSLATED_ADDRESS)) {
      startServer(worker, 80);

      assertListensOnlyOn(findRouteSource());

      worker.getAgent().destroyForcibly().waitFor();
      worker.agentEnvironment.put("TEST_WORKER_ADDRESS", "127.0.0.2");
      worker.startAgent(false);
      assertThat(worker.gateway.waitForEnd(1).getStopReason()).isEqualTo(StopReason.WORKER_STOPPED);
    }
  }

  @Test
  void workerWithAnIpv6AddressDoesNotOfferMappedPorts() throws Exception {
    try (TestWorker worker = startWorker("::1")) {
      assertThat(worker.listCapabilities()).isNotEmpty().doesNotContain("port_mapping");
    }
  }

  @Test
  @ExpectedToFail("N850: Debian 12's pasta loses a reply from a port below the worker's port")
  void loopbackClientGetsAUdpReplyFromALowerPort() throws Exception {
    assumePastaOfDebian12();
    try (TestWorker worker = startWorker("127.0.0.1")) {
      startServer(worker, 53);

      assertAnswersUdp(InetAddress.getLoopbackAddress(), MISSING_REPLY_TIMEOUT_MS);
    }
  }

  @Test
  @ExpectedToFail("N851: Debian 12's pasta completes a handshake only with the client's first data")
  void clientThatSendsNothingGetsTheServersGreeting() throws Exception {
    assumePastaOfDebian12();
    try (TestWorker worker = startWorker(TRANSLATED_ADDRESS)) {
      startServer(worker, 25);

      try (var socket = new Socket(findRouteSource(), port)) {
        assertReceivesGreeting(socket, MISSING_REPLY_TIMEOUT_MS);
      }
    }
  }

  private static void assumePastaOfDebian12() throws IOException {
    Path packages = Path.of("/var/lib/dpkg/status");
    assumeTrue(
        Files.exists(packages)
            && Files.readString(packages).contains("Version: 0.0~git20230309.7c7625d"));
  }

  private InetAddress findRouteSource() throws IOException {
    try (var socket = new DatagramSocket()) {
      socket.connect(InetAddress.ofLiteral(TRANSLATED_ADDRESS), port);
      return socket.getLocalAddress();
    }
  }

  private TestWorker startWorker(String address) throws Exception {
    assumeTrue(
        Files.exists(Path.of("/usr/bin/pasta")) && Files.isWritable(Path.of("/dev/net/tun")),
        "pasta is unusable");
    return new TestWorker(User.ROOT, directory, false, Map.of("TEST_WORKER_ADDRESS", address));
  }

  /** Returns once the task's health check has passed. */
  private void startServer(TestWorker worker, int taskPort) throws IOException {
    port = FreePorts.findBasePort(1);
    TaskLaunch.Builder launch =
        createLaunch(1, "perl", "-e", SERVER_SCRIPT, "" + taskPort).addPorts(port);
    launch
        .getTemplateBuilder()
        .setLeaseMs(300_000)
        .setHealthCheck(
            HealthCheck.newBuilder()
                .setKind(HealthCheck.Kind.TCP)
                .setPortName("echo")
                .setIntervalMs(100)
                .setTimeoutMs(READ_TIMEOUT_MS)
                .setStartPeriodMs(600_000)
                .setFailureThreshold(10_000))
        .getResourcesBuilder()
        .addPortNames("echo")
        .addPortMappings(PortMapping.newBuilder().setName("echo").setTaskPort(taskPort));
    worker.gateway.launchTask(launch);
    worker.gateway.waitForReport(1, TaskReport::getHealthy);
  }

  private void assertListensOnlyOn(InetAddress address) throws IOException {
    try (var socket = new Socket(address, port)) {
      socket.getOutputStream().write(0);
      assertReceivesGreeting(socket, READ_TIMEOUT_MS);
    }
    assertAnswersUdp(address, READ_TIMEOUT_MS);
    try (var _ = new ServerSocket(port, 1, OTHER_ADDRESS);
        var _ = new DatagramSocket(port, OTHER_ADDRESS)) {
      // A socket on the wildcard address would have refused these.
    } catch (BindException e) {
      throw new AssertionError("port=%s also listens on %s".formatted(port, OTHER_ADDRESS), e);
    }
  }

  private static void assertReceivesGreeting(Socket socket, int timeoutMs) throws IOException {
    socket.setSoTimeout(timeoutMs);
    assertThat(socket.getInputStream().readNBytes(3)).asString(UTF_8).isEqualTo("tcp");
  }

  private void assertAnswersUdp(InetAddress address, int timeoutMs) throws IOException {
    try (var socket = new DatagramSocket()) {
      socket.setSoTimeout(timeoutMs);
      socket.send(new DatagramPacket(new byte[1], 1, address, port));
      var answer = new DatagramPacket(new byte[3], 3);
      socket.receive(answer);
      assertThat(answer.getData()).asString(UTF_8).isEqualTo("udp");
    }
  }
}
