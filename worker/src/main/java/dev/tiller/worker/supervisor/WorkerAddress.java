package dev.tiller.worker.supervisor;

import dev.tiller.worker.supervisor.sandbox.MappedPortAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The address that discovery lists for the tasks, which the next agent may change. Thread-safe. */
public final class WorkerAddress {
  private static final Logger logger = LoggerFactory.getLogger(WorkerAddress.class);

  private volatile String address = "";

  public String getAddress() {
    return address;
  }

  /** After a change, another thread passes on the ports that are bound to the former address. */
  void setAddress(String newAddress, Consumer<Set<Integer>> formerPortsListener) {
    String formerAddress = address;
    address = newAddress;
    if (formerAddress.isEmpty() || formerAddress.equals(newAddress)) {
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        Set<Integer> ports = listBoundPorts(formerAddress);
        ports.removeAll(listBoundPorts(newAddress));
        formerPortsListener.accept(ports);
      } catch (IOException | UncheckedIOException e) {
        logger.warn("cannot find the tasks that listen on {}: {}", formerAddress, e.toString());
      }
    });
  }

  private static Set<Integer> listBoundPorts(String host) throws IOException {
    Set<Integer> ports = listBoundPorts(InetAddress.getAllByName(host)[0]);
    try {
      ports.addAll(listBoundPorts(MappedPortAddress.findAddress(host)));
    } catch (IOException e) {
      logger.debug("address={} serves no mapped port", host, e);
    }
    return ports;
  }

  private static Set<Integer> listBoundPorts(InetAddress localAddress) throws IOException {
    ByteBuffer words = ByteBuffer.wrap(localAddress.getAddress()).order(ByteOrder.nativeOrder());
    var hexadecimal = new StringBuilder();
    while (words.hasRemaining()) {
      hexadecimal.append("%08X".formatted(words.getInt()));
    }
    // A socket of /proc/net without a peer. An IPv6 socket may have a mapped IPv4 address.
    Pattern pattern =
        Pattern.compile(
            "\\s*\\d+: (0{16}FFFF0000)?%s:(?<port>\\w{4}) 0+:0000 .*".formatted(hexadecimal));
    Set<Integer> ports = new HashSet<>();
    for (String name : List.of("tcp", "tcp6", "udp", "udp6")) {
      Path table = Path.of("/proc/net", name);
      try (Stream<String> lines = Files.exists(table) ? Files.lines(table) : Stream.empty()) {
        lines
            .map(pattern::matcher)
            .filter(Matcher::matches)
            .forEach(match -> ports.add(Integer.parseInt(match.group("port"), 16)));
      }
    }
    return ports;
  }
}
