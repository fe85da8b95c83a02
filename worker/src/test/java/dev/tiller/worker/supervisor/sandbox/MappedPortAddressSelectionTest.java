package dev.tiller.worker.supervisor.sandbox;

import static java.net.InetAddress.ofLiteral;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.junit.jupiter.api.Test;

final class MappedPortAddressSelectionTest {
  @Test
  void nameDenotesItsIpv4AddressesOutsideTheLoopback() throws IOException {
    assertThat(
            MappedPortAddress.selectCandidates(
                "worker-1", ofLiteral("127.0.1.1"), ofLiteral("fd00::5"), ofLiteral("10.0.0.5")))
        .containsExactly(ofLiteral("10.0.0.5"));
  }

  @Test
  void nameWithoutSuchAnAddressIsRefused() {
    assertThatIOException()
        .isThrownBy(() ->
            MappedPortAddress.selectCandidates(
                "worker-1", ofLiteral("127.0.1.1"), ofLiteral("fd00::5")))
        .withMessageContaining("--address worker-1 resolves there to [127.0.1.1, fd00::5]");
  }
}
