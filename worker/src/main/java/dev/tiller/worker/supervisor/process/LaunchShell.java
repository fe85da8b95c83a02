package dev.tiller.worker.supervisor.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** The shell that reads a {@link TaskEnvironment} script and replaces itself with the program. */
public final class LaunchShell {
  public static final List<String> COMMAND = List.of("/bin/sh", "-s");

  static final String EXEC_ERROR = "cannot be executed; check its interpreter and format";

  /**
   * Sets the variables that the shell cannot. env exits after a failed exec, and its message has
   * this path, whose random spelling no program of a task sees.
   */
  static final String ENV_PROGRAM =
      new Random()
          .ints(64, 0, 2)
          .mapToObj(bit -> bit == 0 ? "/" : "./")
          .collect(Collectors.joining("", "/usr/bin/", "env"));

  private static final String FAILED_NAME = "tiller-no-exec";

  /**
   * After a failed exec, the shell takes another name and stops until {@link #waitForExec} has seen
   * that. Its exit code alone could also be the program's. bash runs the trap only with execfail.
   */
  static final String EXEC_FAILURE_TRAP =
      """
      [ -z "$BASH_VERSION" ] || shopt -s execfail
      trap 'printf "%%s: %s\\n" "$1" >&2
      printf %s >/proc/self/comm && kill -STOP $$' EXIT
      """
          .formatted(EXEC_ERROR, FAILED_NAME);

  private static final String COMMAND_LINE = String.join("\0", COMMAND) + "\0";
  private static final long MIN_POLL_INTERVAL_NANOS = 100_000;
  private static final long MAX_POLL_INTERVAL_NANOS = 10_000_000;

  private LaunchShell() {}

  /**
   * Returns true once {@code pid} runs the program, false if the shell's exec has failed, and
   * nothing if it has exited and may still have been {@link #ENV_PROGRAM}. Under a small CPU limit
   * the shell can be throttled for most of a second between its last output and its exec.
   */
  static Optional<Boolean> waitForExec(long pid) {
    Path directory = Path.of("/proc", Long.toString(pid));
    long intervalNanos = MIN_POLL_INTERVAL_NANOS;
    while (true) {
      try {
        String commandLine = Files.readString(directory.resolve("cmdline"), ISO_8859_1);
        // The command line is empty inside execve, and once the main thread has exited.
        if (!commandLine.isEmpty()
            && !commandLine.equals(COMMAND_LINE)
            && !commandLine.startsWith(ENV_PROGRAM)) {
          return Optional.of(true);
        }
        String status = Files.readString(directory.resolve("status"), ISO_8859_1);
        boolean hasFailed = status.startsWith("Name:\t" + FAILED_NAME + "\n");
        if (status.contains("\nState:\tZ")) {
          return status.startsWith("Name:\tenv\n") ? Optional.empty() : Optional.of(!hasFailed);
        } else if (hasFailed && status.contains("\nState:\tT")) {
          Linux.sendSignal(pid, "SIGCONT");
          return Optional.of(false);
        }
      } catch (IOException _) {
        // Otherwise the supervisor lacks a descriptor, and the shell may be waiting.
        if (!Linux.isProcessPresent(pid)) {
          return Optional.empty();
        }
      }
      LockSupport.parkNanos(intervalNanos);
      intervalNanos = Math.min(MAX_POLL_INTERVAL_NANOS, 2 * intervalNanos);
    }
  }
}
