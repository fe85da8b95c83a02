package dev.tiller.bench.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import dev.tiller.bench.trace.FaultKind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import org.junit.jupiter.api.Test;

class ClientLinkTest {
  @Test
  void bytesAndCloseAreDelayedOrWithheld() throws IOException {
    try (var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        var link =
            new ClientLink(URI.create("http://127.0.0.1:" + listener.getLocalPort()), 30_000_000);
        var client = new Socket(link.getAddress().getHost(), link.getAddress().getPort())) {
      try (Socket server = listener.accept()) {
        assertThat(measureMillis(client, server)).isGreaterThanOrEqualTo(30);
        link.setFault(FaultKind.SLOW_NETWORK, true);
        assertThat(measureMillis(server, client)).isGreaterThanOrEqualTo(130);

        link.setFault(FaultKind.CUT_OFF, true);
        server.getOutputStream().write(7);
      }
      client.setSoTimeout(300);
      assertThatThrownBy(() -> client.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);

      link.setFault(FaultKind.CUT_OFF, false);
      client.setSoTimeout(30_000);
      assertThat(client.getInputStream().readAllBytes()).containsExactly(7);
    }
  }

  private static long measureMillis(Socket sender, Socket receiver) throws IOException {
    var stopwatch = Stopwatch.createStarted();
    sender.getOutputStream().write(1);
    assertThat(receiver.getInputStream().read()).isEqualTo(1);
    return stopwatch.elapsed().toMillis();
  }
}
