package dev.tiller.cli.admin;

import dev.tiller.server.config.ServerConfigFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code max_lease} of the server directories that a command writes. */
final class MaxLeaseOption {
  @Option(
      names = "--max-lease",
      paramLabel = "DURATION",
      description = "The longest lease that a job may ask for, up to 7d. Default: 5m.")
  @Nullable String text;

  int parseMillis() {
    return ServerConfigFile.parseMaxLease(text);
  }
}
