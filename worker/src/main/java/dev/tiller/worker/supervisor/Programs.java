package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Runs helper programs. Blocks its thread, which should be a platform thread. */
public final class Programs {
  private static final int MAX_ERROR_LENGTH = 400;

  private Programs() {}

  public static String runProgram(List<String> command) throws IOException {
    return runProgram(new ProcessBuilder(command));
  }

  /**
   * Returns the program's output.
   *
   * @throws IOException with that output, if the exit code is not 0
   */
  static String runProgram(ProcessBuilder builder) throws IOException {
    Process process =
        builder.redirectInput(new File("/dev/null")).redirectErrorStream(true).start();
    String output;
    try (InputStream input = process.getInputStream()) {
      output = new String(input.readAllBytes(), UTF_8).strip();
    }
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(
          output.isEmpty()
              ? "%s exited with code %s".formatted(builder.command().getFirst(), exitCode)
              : Ascii.truncate(output, MAX_ERROR_LENGTH, "..."));
    }
    return output;
  }
}
