package dev.tiller.worker.supervisor.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.tiller.worker.wire.ExecSettings;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs helper programs. Blocks its thread, which should be a platform thread. */
public final class Programs {
  public static final String SYSTEM_PATH = "/usr/sbin:/usr/bin:/sbin:/bin";

  private static final int MAX_ERROR_LENGTH = 400;

  private Programs() {}

  public static String runProgram(List<String> command) throws IOException {
    return runProgram(new ProcessBuilder(command), new CompletableFuture<>());
  }

  /**
   * Returns a shell script of this package. It becomes an argument, so its comments are removed.
   */
  public static String readScript(String name) {
    try {
      return Resources.toString(
              Resources.getResource("dev/tiller/worker/supervisor/" + name), UTF_8)
          .replaceAll("(?m)^ *#.*\\n", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Looks in the agent's PATH, and then in the system's. */
  public static Optional<Path> findProgram(ExecSettings settings, String name) {
    return Splitter.on(':')
        .splitToStream(settings.getSearchPath() + ":" + SYSTEM_PATH)
        .map(directory -> Path.of(directory, name))
        .filter(path -> path.isAbsolute() && Files.isExecutable(path))
        .findFirst();
  }

  public static String requireProgram(ExecSettings settings, String name) throws IOException {
    return findProgram(settings, name)
        .orElseThrow(() -> new IOException(name + " is not installed on the worker"))
        .toString();
  }

  /**
   * Returns the program's output. Kills the program if {@code cancellation} completes.
   *
   * @throws IOException with that output, if the exit code is not 0
   */
  public static String runProgram(ProcessBuilder builder, CompletableFuture<?> cancellation)
      throws IOException {
    Process process =
        builder.redirectInput(new File("/dev/null")).redirectErrorStream(true).start();
    var _ = cancellation.thenRun(process.toHandle()::destroyForcibly);
    String output;
    try (InputStream input = process.getInputStream()) {
      output = new String(input.readAllBytes(), UTF_8).strip();
    }
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(
          output.isEmpty()
              ? "%s exited with code %s".formatted(builder.command().getFirst(), exitCode)
              : output.substring(Math.max(0, output.length() - MAX_ERROR_LENGTH)));
    }
    return output;
  }
}
