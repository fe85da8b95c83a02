package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The shell that reads a {@link TaskEnvironment} script and replaces itself with the program. */
final class LaunchShell {
  static final List<String> COMMAND = List.of("/bin/sh", "-s");

  private static final String COMMAND_LINE = String.join("\0", COMMAND) + "\0";
  private static final long MIN_POLL_INTERVAL_NANOS = 100_000;
  private static final long MAX_POLL_INTERVAL_NANOS = 10_000_000;

  private LaunchShell() {}

  /**
   * Returns once {@code pid} runs another program or has exited. Under a small CPU limit the shell
   * can be throttled for most of a second between its last output and its exec.
   */
  static void waitForExec(long pid) {
    Path directory = Path.of("/proc", Long.toString(pid));
    long intervalNanos = MIN_POLL_INTERVAL_NANOS;
    while (isExecPending(directory)) {
      LockSupport.parkNanos(intervalNanos);
      intervalNanos = Math.min(MAX_POLL_INTERVAL_NANOS, 2 * intervalNanos);
    }
  }

  private static boolean isExecPending(Path processDirectory) {
    try {
      String commandLine = Files.readString(processDirectory.resolve("cmdline"), ISO_8859_1);
      // The command line is empty inside execve, and once the main thread has exited.
      return commandLine.isEmpty()
          ? !Files.readString(processDirectory.resolve("status"), ISO_8859_1)
              .contains("\nState:\tZ")
          : commandLine.equals(COMMAND_LINE);
    } catch (IOException _) {
      return false;
    }
  }
}
