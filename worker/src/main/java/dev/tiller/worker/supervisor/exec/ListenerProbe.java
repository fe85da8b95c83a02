package dev.tiller.worker.supervisor.exec;

import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out whether pasta can reach a TCP listener in the network namespace of one task. */
final class ListenerProbe {
  private final ExecSettings settings;
  private final long pid;

  /** Of the last IPv6 listener that accepts IPv4 too. A listener cannot change that. */
  private volatile String dualStackInode = "";

  /** {@code pid} is a process in the namespace. */
  ListenerProbe(ExecSettings settings, long pid) {
    this.settings = settings;
    this.pid = pid;
  }

  boolean isListening(int port) throws IOException {
    if (findListenerInode("tcp", port) != null) {
      return true;
    }
    String inode = findListenerInode("tcp6", port);
    if (inode == null || (!inode.equals(dualStackInode) && isIpv6Only(port))) {
      return false;
    }
    dualStackInode = inode;
    return true;
  }

  private @Nullable String findListenerInode(String tableName, int port) throws IOException {
    // The address is the wildcard, or 169.254.77.2 in little-endian hexadecimal.
    Pattern pattern =
        Pattern.compile(
            "\\s*\\d+: (0+|(0{16}FFFF0000)?024DFEA9):%04X \\w+:0000 0A(\\s+\\S+){5}\\s+(?<inode>\\d+) .*"
                .formatted(port));
    Path table = Path.of("/proc", "" + pid, "net", tableName);
    try (Stream<String> lines = Files.exists(table) ? Files.lines(table) : Stream.empty()) {
      return lines
          .map(pattern::matcher)
          .filter(Matcher::matches)
          .map(match -> match.group("inode"))
          .findFirst()
          .orElse(null);
    }
  }

  /** /proc does not show IPV6_V6ONLY. ss, which comes with ip, prints "*" for other wildcards. */
  private boolean isIpv6Only(int port) throws IOException {
    Path program = Programs.findProgram(settings, "ss").orElse(null);
    return program != null
        && Programs.runProgram(
                List.of(
                    "nsenter",
                    "--net",
                    "--target=" + pid,
                    program.toString(),
                    "-Hltn",
                    "sport",
                    "=",
                    ":" + port))
            .contains("[::]:" + port);
  }
}
