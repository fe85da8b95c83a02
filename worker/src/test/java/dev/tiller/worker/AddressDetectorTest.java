package dev.tiller.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class AddressDetectorTest {
  @Test
  void clusterOnLoopbackAdvertisesLoopback() throws IOException {
    assertThat(detectAddress("127.0.0.1", "localhost")).isEqualTo("127.0.0.1");
  }

  @Test
  void serverThatResolvesToLoopbackIsSkipped() throws IOException {
    List<String> ownAddresses =
        NetworkInterface.networkInterfaces()
            .flatMap(NetworkInterface::inetAddresses)
            .filter(address -> address instanceof Inet4Address && !address.isLoopbackAddress())
            .map(InetAddress::getHostAddress)
            .toList();
    assumeTrue(!ownAddresses.isEmpty(), "this machine has only loopback addresses");

    assertThat(detectAddress("localhost", ownAddresses.getLast()))
        .isEqualTo(ownAddresses.getLast());
    // This resolves to 127.0.1.1 without being written as an address, like a Debian host name.
    assertThat(detectAddress("127.257")).isIn(ownAddresses);
  }

  private static String detectAddress(String... hosts) throws IOException {
    return AddressDetector.detectAddress(
        Stream.of(hosts).map(host -> new GatewayAddress(host, 7401)).toList());
  }
}
