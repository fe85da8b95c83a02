package dev.tiller.worker;

import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.JoinToken;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.supervisor.WorkerDirectory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N31 and N32: every server that the worker was configured with has been replaced. */
class MovedServersTest {
  /** The second host fails to resolve, without a query. */
  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.2", "[deleted]"})
  void restartedWorkerAsksAStoredServerForItsCertificate(String formerHost, @TempDir Path root)
      throws Exception {
    var authority = CertificateAuthority.generateAuthority();
    Credentials credentials = authority.issueCredentials(new Identity.Worker("w"), List.of());
    WorkerDirectory directory = WorkerDirectory.create(root);
    credentials.writeTo(directory.getTlsDirectory());
    Set<Identity> peers = ConcurrentHashMap.newKeySet();
    try (var transport = new Transport("server", 1)) {
      int port =
          transport
              .openListener(
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                  new TlsContext(authority.issueCredentials(new Identity.Server(2), List.of())),
                  Limits.WORKER,
                  connection -> _ -> peers.add(connection.getPeer()))
              .getPort();
      try (HistoryFile file = HistoryFile.open(directory)) {
        file.storeGateways(List.of(new GatewayAddress("127.0.0.1", port)));
        TestGateway.waitUntil("the write", () -> root.resolve("history").toFile().exists());
      }
      var config =
          new WorkerConfig(
              "w",
              "dc1",
              List.of(new GatewayAddress(formerHost, port)),
              JoinToken.create(credentials.caCertificate(), "secret"),
              root,
              Map.of(),
              new WorkerConfig.Capacity(null, null, null, 20_000, 10_000),
              new WorkerConfig.Isolation(
                  null, List.of(), List.of(), Map.of(), List.of(), List.of()),
              true,
              true);

      try (var _ = TillerWorker.start(config, /* resetsHistory= */ false)) {
        // Only a request for a certificate is anonymous.
        TestGateway.waitUntil("the request", () -> peers.contains(Identity.ANONYMOUS));
      }
    }
  }
}
