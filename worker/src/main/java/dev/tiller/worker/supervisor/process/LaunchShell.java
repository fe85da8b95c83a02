package dev.tiller.worker.supervisor.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The shell that reads a {@link TaskEnvironment} script and replaces itself with the program. */
public final class LaunchShell {
  public static final List<String> COMMAND = List.of("/bin/sh", "-s");

  private static final String FAILED_NAME = "tiller-no-exec";

  /**
   * After a failed exec, the shell takes another name and stops until {@link #waitForExec} has seen
   * that. Its exit code alone could also be the program's.
   */
  static final String EXEC_FAILURE_TRAP =
      """
      trap 'printf "%%s: cannot be executed; check its interpreter and format\\n" "$1" >&2
      printf %s >/proc/self/comm && kill -STOP $$' EXIT
      """
          .formatted(FAILED_NAME);

  private static final String COMMAND_LINE = String.join("\0", COMMAND) + "\0";
  private static final long MIN_POLL_INTERVAL_NANOS = 100_000;
  private static final long MAX_POLL_INTERVAL_NANOS = 10_000_000;

  private LaunchShell() {}

  /**
   * Returns once {@code pid} runs another program or has exited, or false if its exec has failed.
   * Under a small CPU limit the shell can be throttled for most of a second between its last output
   * and its exec.
   */
  static boolean waitForExec(long pid) {
    Path directory = Path.of("/proc", Long.toString(pid));
    long intervalNanos = MIN_POLL_INTERVAL_NANOS;
    while (true) {
      try {
        String commandLine = Files.readString(directory.resolve("cmdline"), ISO_8859_1);
        // The command line is empty inside execve, and once the main thread has exited.
        if (!commandLine.isEmpty() && !commandLine.equals(COMMAND_LINE)) {
          return true;
        }
        String status = Files.readString(directory.resolve("status"), ISO_8859_1);
        boolean hasFailed = status.startsWith("Name:\t" + FAILED_NAME + "\n");
        if (status.contains("\nState:\tZ")) {
          return !hasFailed;
        } else if (hasFailed && status.contains("\nState:\tT")) {
          Linux.sendSignal(pid, "SIGCONT");
          return false;
        }
      } catch (IOException _) {
        // Otherwise the supervisor lacks a descriptor, and the shell may be waiting.
        if (!Linux.isProcessPresent(pid)) {
          return true;
        }
      }
      LockSupport.parkNanos(intervalNanos);
      intervalNanos = Math.min(MAX_POLL_INTERVAL_NANOS, 2 * intervalNanos);
    }
  }
}
