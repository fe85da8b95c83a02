package dev.tiller.worker.supervisor.sandbox;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;

/** Selects the one address of the machine on which the ports with "to" listen. */
public final class MappedPortAddress {
  /** A route does not depend on it. */
  private static final int ROUTE_PROBE_PORT = 9;

  private MappedPortAddress() {}

  /** Returns false for an IPv6 address, since a task's network has only IPv4. Resolves no name. */
  public static boolean canBeIpv4(String workerAddress) {
    return !workerAddress.contains(":");
  }

  /**
   * Returns the IPv4 address of this machine that {@code workerAddress} denotes. If the machine has
   * none, as behind NAT, returns the source address of the route to {@code workerAddress}.
   */
  public static InetAddress findAddress(String workerAddress) throws IOException {
    List<InetAddress> candidates = selectCandidates(workerAddress, resolveHost(workerAddress));
    for (InetAddress candidate : candidates) {
      if (candidate.isLoopbackAddress()
          || candidate.isAnyLocalAddress()
          || NetworkInterface.getByInetAddress(candidate) != null) {
        return candidate;
      }
    }
    // Connecting a datagram socket selects a route, and sends nothing.
    try (var socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(candidates.getFirst(), ROUTE_PROBE_PORT));
      return socket.getLocalAddress();
    }
  }

  /** Returns those of {@code resolved} that clients can use for {@code workerAddress}. */
  static List<InetAddress> selectCandidates(String workerAddress, InetAddress... resolved)
      throws IOException {
    // Debian resolves a machine's own name to 127.0.1.1, and other machines to another address.
    boolean allowsLoopback =
        InetAddresses.isInetAddress(workerAddress) || workerAddress.equalsIgnoreCase("localhost");
    List<InetAddress> candidates =
        Stream.of(resolved)
            .filter(address -> address instanceof Inet4Address)
            .filter(address -> allowsLoopback || !address.isLoopbackAddress())
            .toList();
    if (candidates.isEmpty()) {
      throw new IOException(
          ("a port with `to` needs the IPv4 address at which clients reach the worker, but"
                  + " --address %s resolves there to %s; set --address to that IPv4 address")
              .formatted(
                  workerAddress, Stream.of(resolved).map(InetAddresses::toAddrString).toList()));
    }
    return candidates;
  }

  private static InetAddress[] resolveHost(String workerAddress) throws IOException {
    try {
      return InetAddress.getAllByName(workerAddress);
    } catch (UnknownHostException e) {
      throw new IOException("the worker cannot resolve its --address: " + e.getMessage(), e);
    }
  }
}
