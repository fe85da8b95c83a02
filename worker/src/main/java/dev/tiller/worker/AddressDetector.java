package dev.tiller.worker;

import com.google.common.net.InetAddresses;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the address at which other machines reach this one. */
final class AddressDetector {
  private AddressDetector() {}

  /**
   * Uses {@code storedServers} once the configured ones have been replaced and lost their names.
   */
  static String detectAddress(
      List<GatewayAddress> configuredServers, List<GatewayAddress> storedServers)
      throws IOException {
    boolean hasMoved =
        !storedServers.isEmpty()
            && configuredServers.stream()
                .allMatch(
                    server -> new InetSocketAddress(server.host(), server.port()).isUnresolved());
    return detectAddress(hasMoved ? storedServers : configuredServers);
  }

  /** Returns a loopback address only if every server is given as one, or as "localhost". */
  static String detectAddress(List<GatewayAddress> servers) throws IOException {
    boolean isLocalCluster = servers.stream().allMatch(server -> namesLoopback(server.host()));
    boolean hasLocalServer = false;
    List<String> errors = new ArrayList<>();
    for (GatewayAddress server : servers) {
      // Connecting a datagram socket selects a route, and sends nothing.
      try (var socket = new DatagramSocket()) {
        socket.connect(new InetSocketAddress(server.host(), server.port()));
        if (isLocalCluster || !socket.getLocalAddress().isLoopbackAddress()) {
          return socket.getLocalAddress().getHostAddress();
        }
        hasLocalServer = true;
      } catch (SocketException e) {
        errors.add(server + ": " + e.getMessage());
      }
    }
    if (!hasLocalServer) {
      throw new IOException(
          "cannot detect the worker's address from a route to a server; set --address: " + errors);
    }
    // Debian resolves a machine's own name to 127.0.1.1.
    return findInterfaceAddress().getHostAddress();
  }

  private static boolean namesLoopback(String host) {
    return host.equalsIgnoreCase("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }

  /** Prefers IPv4, and then the first interface: bridges and tunnels are created later. */
  private static InetAddress findInterfaceAddress() throws IOException {
    return NetworkInterface.networkInterfaces()
        .sorted(Comparator.comparingInt(NetworkInterface::getIndex))
        .flatMap(NetworkInterface::inetAddresses)
        .filter(address -> !address.isLoopbackAddress() && !address.isLinkLocalAddress())
        .min(Comparator.comparing(address -> address instanceof Inet6Address))
        .orElse(InetAddress.getLoopbackAddress());
  }
}
