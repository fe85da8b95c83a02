package dev.tiller.worker.supervisor.artifacts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Copies an artifact from {@code url} to a file in {@code directory}, with curl. */
record ArtifactTransfer(DownloadPrograms programs, String url, Path directory)
    implements TransferRetrier.Transfer {
  static final String OPTIONS_FILE = "options";

  private static final long MAX_ARTIFACT_BYTES = 16L << 30;
  private static final Pattern TRANSIENT_STATUS = Pattern.compile("error: (408|429|5\\d\\d)");

  @Override
  public Process startProcess() throws IOException {
    // As an argument, a URL with credentials would appear in process lists.
    Files.writeString(directory.resolve(OPTIONS_FILE), "url = \"%s\"".formatted(url));
    List<String> curl = new ArrayList<>(List.of("curl", "--disable", "--config", OPTIONS_FILE));
    Collections.addAll(curl, "--silent", "--show-error", "--fail", "--globoff", "--location");
    Collections.addAll(curl, "--proto", "=http,https", "--max-filesize", "" + MAX_ARTIFACT_BYTES);
    Collections.addAll(curl, "--connect-timeout", "30", "--output", TaskDownloads.ARTIFACT_FILE);
    return programs.createBuilder(curl, directory).start();
  }

  /** The exit codes are those of curl's manual. */
  @Override
  public Optional<String> findTransientCause(int exitCode, String output) {
    return switch (exitCode) {
      case 5, 6 -> Optional.of("a failed DNS lookup");
      case 7, 16, 18, 35, 52, 55, 56, 92 -> Optional.of("a connection error");
      case 28 -> Optional.of("a timeout");
      case 22 ->
          TRANSIENT_STATUS
              .matcher(output)
              .results()
              .findFirst()
              .map(status -> "HTTP status " + status.group(1));
      default -> Optional.empty();
    };
  }

  @Override
  public String describeFailure(String output) {
    return output;
  }
}
