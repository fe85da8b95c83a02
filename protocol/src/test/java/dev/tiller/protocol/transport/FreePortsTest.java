package dev.tiller.protocol.transport;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  @Test
  void reservedPortsCanBeBoundForTcpAndUdp() throws IOException {
    int basePort = FreePorts.findBasePort(40);

    for (int port = basePort; port < basePort + 40; port++) {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      new DatagramSocket(port, InetAddress.getLoopbackAddress()).close();
    }
  }
}
