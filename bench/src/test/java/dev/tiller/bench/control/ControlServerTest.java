package dev.tiller.bench.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.net.HostAndPort;
import dev.tiller.bench.control.wire.ControlRequest;
import dev.tiller.bench.control.wire.ReadStatus;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class ControlServerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Test
  void onlyTheReplayerOfTheSameClusterIsAnswered() throws IOException {
    var authority = CertificateAuthority.generateAuthority();
    var requestCount = new AtomicInteger();
    var request = ControlRequest.newBuilder().setReadStatus(ReadStatus.getDefaultInstance());
    try (var server =
            new ControlServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                authority,
                (_, _) -> requestCount.incrementAndGet());
        var replayer = new ControlClient(authority);
        var foreignReplayer = new ControlClient(CertificateAuthority.generateAuthority());
        var workerTransport = new Transport("worker", 1)) {
      var address = HostAndPort.fromParts("127.0.0.1", server.getPort());
      var workerTls =
          new TlsContext(authority.issueCredentials(new Identity.Worker("w"), List.of()));

      Connection worker =
          workerTransport
              .openConnection("127.0.0.1", server.getPort(), workerTls, Limits.WORKER, _ -> _ -> {})
              .join();
      worker.sendMessage(request.build());
      Awaitility.await().until(() -> !worker.isOpen());
      assertThatIOException()
          .isThrownBy(() -> foreignReplayer.sendRequest(address, request, TIMEOUT));
      replayer.sendRequest(address, request, TIMEOUT);

      assertThat(requestCount).hasValue(1);
    }
  }
}
