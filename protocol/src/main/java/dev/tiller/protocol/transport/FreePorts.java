package dev.tiller.protocol.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Scanner;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused loopback ports. */
public final class FreePorts {
  /** An outgoing connection could take a port of this range while its server is not running. */
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private static final int FIRST_UNPRIVILEGED_PORT = 1_024;
  private static final int CANDIDATE_COUNT = 22_000;
  private static final int MAX_ATTEMPTS = 100;

  private static final int BLOCK_SIZE = 20;

  /** Above the UDP ports that reserve blocks. */
  private static final int MIN_CANDIDATE_PORT = 5_000;

  /**
   * A block of TCP ports is reserved by holding a UDP port until this process ends. Otherwise two
   * processes could choose the same ports before either has bound them. These UDP ports lie below
   * all blocks, because a task's port mapping binds its port for UDP too.
   */
  private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  private FreePorts() {}

  /**
   * Returns the first of {@code portCount} consecutive ports that are free now, and reserves them.
   */
  public static int findBasePort(int portCount) throws IOException {
    int endPort = readFirstEphemeralPort();
    int startPort = Math.max(MIN_CANDIDATE_PORT, endPort - CANDIDATE_COUNT);
    for (int attempt = 0; attempt < MAX_ATTEMPTS && startPort + portCount < endPort; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(startPort, endPort - portCount);
      basePort -= basePort % BLOCK_SIZE;
      if (IntStream.range(basePort, basePort + portCount).allMatch(FreePorts::isFree)
          && tryReserve(basePort, portCount)) {
        return basePort;
      }
    }
    throw new IOException(
        "found no %d consecutive free ports below the ephemeral range, which starts at %d"
            .formatted(portCount, endPort));
  }

  private static boolean tryReserve(int basePort, int portCount) {
    List<DatagramSocket> sockets = new ArrayList<>();
    try {
      for (int port = basePort; port < basePort + portCount; port += BLOCK_SIZE) {
        int reservationPort = FIRST_UNPRIVILEGED_PORT + port / BLOCK_SIZE;
        sockets.add(new DatagramSocket(reservationPort, InetAddress.getLoopbackAddress()));
      }
    } catch (SocketException _) {
      sockets.forEach(DatagramSocket::close);
      return false;
    }
    RESERVATIONS.addAll(sockets);
    return true;
  }

  private static int readFirstEphemeralPort() throws IOException {
    try (var scanner = new Scanner(EPHEMERAL_RANGE_FILE, US_ASCII)) {
      return scanner.nextInt();
    }
  }

  public static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
