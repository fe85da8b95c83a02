package dev.tiller.cli.support;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.protocol.transport.ServerAddresses;
import dev.tiller.server.admin.ClusterFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** A shell script that points the CLI at a cluster. */
public final class EnvironmentFile {
  private EnvironmentFile() {}

  public static void writeFile(Path file, ClusterFiles cluster, List<Member> members)
      throws IOException {
    PrivateFiles.writeString(
        file,
        formatExport("TILLER_ADDR", formatAddresses(members))
            + formatExport("TILLER_TOKEN", cluster.readAdminToken())
            + formatExport(
                "TILLER_CA_FILE", cluster.getCaCertificateFile().toAbsolutePath().toString()));
  }

  /** Returns the value of TILLER_ADDR. */
  public static String formatAddresses(List<Member> members) {
    return members.stream()
        .map(member -> ServerAddresses.formatHttpUrl(member))
        .collect(Collectors.joining(","));
  }

  /** Quotes {@code text} as one word of a POSIX shell. */
  public static String quoteWord(String text) {
    return text.matches("[A-Za-z0-9_./:,-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  private static String formatExport(String name, String value) {
    return "export %s=%s\n".formatted(name, quoteWord(value));
  }
}
