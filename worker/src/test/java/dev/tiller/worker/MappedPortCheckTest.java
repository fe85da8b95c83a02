package dev.tiller.worker;

import static dev.tiller.worker.Launches.addMappedPort;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.core.model.HealthCheck;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MappedPortCheckTest {
  private static final String SERVER_SCRIPT =
      """
      use IO::Socket::IP;
      $socket = IO::Socket::IP->new(LocalHost => $ARGV[0], LocalPort => 80, V6Only => $ARGV[1], Listen => 99, GetAddrInfoFlags => 0) or die $@;
      $| = 1;
      print "listening";
      1 while $socket->accept;
      """;

  @Test
  void tcpCheckPassesOnlyForAListenerThatClientsCanReach(@TempDir Path directory) throws Exception {
    try (var worker = new TestWorker(User.ROOT, directory, false)) {
      assumeTrue(worker.listCapabilities().contains("port_mapping"), "pasta is unusable");
      TestGateway gateway = worker.gateway;
      startServer(gateway, 1, "127.0.0.1", /* ipv6Only= */ false);
      startServer(gateway, 2, "::", /* ipv6Only= */ true);
      startServer(gateway, 3, "::", /* ipv6Only= */ false);

      gateway.waitForReport(3, TaskReport::getHealthy);
      gateway.waitForRenewal();

      assertThat(gateway.waitForReport(1, _ -> true).getHealthy()).as("loopback").isFalse();
      assertThat(gateway.waitForReport(2, _ -> true).getHealthy()).as("IPv6 only").isFalse();
    }
  }

  private static void startServer(
      TestGateway gateway, long taskId, String address, boolean ipv6Only) throws Exception {
    TaskLaunch.Builder launch =
        createLaunch(taskId, "perl", "-e", SERVER_SCRIPT, address, ipv6Only ? "1" : "0");
    addMappedPort(launch, FreePorts.findBasePort(1), 80);
    launch
        .getTemplateBuilder()
        .getHealthCheckBuilder()
        .setKind(HealthCheck.Kind.TCP)
        .setPortName("http")
        .setIntervalMs(100)
        .setTimeoutMs(30_000)
        .setStartPeriodMs(600_000)
        .setFailureThreshold(3);
    gateway.launchTask(launch);
    waitUntil("the listener", () -> gateway.readStdout(taskId).equals("listening"));
  }
}
