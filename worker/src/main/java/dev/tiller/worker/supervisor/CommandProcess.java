package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One command in its own namespaces, whose PID 1 is task-init.sh. Thread-safe. */
final class CommandProcess {
  private interface OutputCopier {
    void copyFrom(InputStream input) throws IOException;
  }

  private static final Logger logger = LoggerFactory.getLogger(CommandProcess.class);
  private static final String INIT_SCRIPT = Programs.readScript("task-init.sh");
  private static final Pattern PID_LINE = Pattern.compile("(\\d+) (\\d+)");
  private static final int THREAD_STACK_BYTES = 256 << 10;
  private static final int MAX_ERROR_BYTES = 300;
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(10);

  /**
   * Forks PID 1 and waits for it. "unshare --fork" of util-linux 2.38 prints an error and exits
   * with 1 when its child gets SIGKILL.
   */
  private static final String FORK_SCRIPT = "exec 5>&2 2>/dev/null; (exec \"$@\" 2>&5); exit $?";

  private final Process process;
  private final ProcessHandle init;
  private final long mainPid;
  private final @Nullable Path startFile;
  private final CompletableFuture<Boolean> started = new CompletableFuture<>();
  private final CompletableFuture<Integer> exited = new CompletableFuture<>();
  private volatile String startError = "";

  private CommandProcess(
      Process process, ProcessHandle init, long mainPid, @Nullable Path startFile) {
    this.startFile = startFile;
    this.process = process;
    this.init = init;
    this.mainPid = mainPid;
  }

  /**
   * Creates the namespaces, in which the command waits for {@link #allowStart}. They die with the
   * calling thread, even if PID 1 of the supervisor's namespace is stopped.
   *
   * @param network the process whose network namespace to join, or null for the worker's
   * @param startErrorMask is called if the command ends before its program starts
   */
  static CommandProcess createProcess(
      Sandbox.Launch launch,
      TaskLogs logs,
      @Nullable CommandProcess network,
      Supplier<TextMask> startErrorMask)
      throws IOException {
    List<String> command = new ArrayList<>();
    if (network != null) {
      Collections.addAll(command, "nsenter", "--net", "--target=" + network.mainPid);
    }
    Collections.addAll(command, "setpriv", "--pdeathsig", "KILL");
    Collections.addAll(command, "unshare", "--pid", "--mount", "--ipc", "--propagation=slave");
    Collections.addAll(command, "/bin/sh", "-c", FORK_SCRIPT, "tiller-task");
    Collections.addAll(command, "setpriv", "--pdeathsig", "KILL");
    Collections.addAll(command, "/bin/sh", "-c", INIT_SCRIPT, "tiller-task-init");
    command.add(launch.directory().toString());
    command.addAll(launch.command());
    Process process = new ProcessBuilder(command).start();
    Matcher pids = PID_LINE.matcher(readLine(process.getInputStream()));
    ProcessHandle init =
        pids.matches() ? ProcessHandle.of(Long.parseLong(pids.group(1))).orElse(null) : null;
    if (init == null) {
      process.getOutputStream().close();
      try (InputStream errors = process.getErrorStream()) {
        throw new IOException(
            "cannot create the task's namespaces: "
                + new String(errors.readNBytes(MAX_ERROR_BYTES), UTF_8).strip());
      }
    }
    var created =
        new CommandProcess(process, init, Long.parseLong(pids.group(2)), launch.startFile());
    startThread(() -> created.copyOutputUntilExit(logs, startErrorMask));
    return created;
  }

  /** Lets an unprivileged process reopen the output pipes of {@code pid}, as /dev/stdout does. */
  static void shareOutputPipes(long pid) throws IOException {
    for (String descriptor : List.of("1", "2")) {
      Files.setAttribute(Path.of("/proc", "" + pid, "fd", descriptor), "unix:mode", 0622);
    }
  }

  long getInitPid() {
    return init.pid();
  }

  long getMainPid() {
    return mainPid;
  }

  /** Completes with false if the command ends before its program starts. */
  CompletableFuture<Boolean> whenStarted() {
    return started;
  }

  /** Completes with the exit code, once the PID namespace is empty and all output is stored. */
  CompletableFuture<Integer> whenExited() {
    return exited;
  }

  /** Waits for the exit, and returns the masked reason why the program did not start. */
  String waitForStartError() {
    exited.join();
    return startError;
  }

  void allowStart() {
    try (OutputStream control = process.getOutputStream()) {
      control.write('\n');
    } catch (IOException e) {
      logger.debug("pid={} exited before its start", mainPid, e);
    }
    if (startFile != null) {
      Thread.startVirtualThread(() -> waitForStartFile(startFile));
    }
  }

  /** Signals the main process only. PID 1 exits as soon as it has reaped that process. */
  void sendSignal(String signalName) {
    if (init.isAlive()) {
      Linux.sendSignal(mainPid, signalName);
    }
  }

  void killProcesses() {
    init.destroyForcibly();
  }

  private void waitForStartFile(Path file) {
    while (!started.isDone()) {
      if (Files.exists(file)) {
        started.complete(true);
      } else {
        Uninterruptibles.sleepUninterruptibly(START_POLL_INTERVAL);
      }
    }
  }

  private void copyOutputUntilExit(TaskLogs logs, Supplier<TextMask> startErrorMask) {
    var stderr = new StderrGate(logs.stderr);
    CompletableFuture<Void> opening =
        started.thenAccept(hasStarted -> {
          if (hasStarted) {
            stderr.open();
          }
        });
    Thread stderrCopier = startThread(() -> copyOutput(process.getErrorStream(), stderr::copyFrom));
    try {
      if (startFile == null) {
        boolean isStarting = process.getInputStream().read() >= 0;
        if (isStarting) {
          LaunchShell.waitForExec(mainPid);
        }
        started.complete(isStarting);
      }
    } catch (IOException e) {
      logger.warn("cannot read the output of pid={}: {}", mainPid, e.toString());
      started.complete(false);
    }
    copyOutput(process.getInputStream(), logs.stdout::copyFrom);
    Uninterruptibles.joinUninterruptibly(stderrCopier);
    int exitCode = process.onExit().join().exitValue();
    started.complete(startFile != null && Files.exists(startFile));
    opening.join();
    if (!started.join()) {
      startError = stderr.logStartError(startErrorMask.get());
    }
    exited.complete(exitCode);
  }

  private void copyOutput(InputStream input, OutputCopier copier) {
    try (input) {
      copier.copyFrom(input);
    } catch (IOException e) {
      logger.warn("cannot read the output of pid={}: {}", mainPid, e.toString());
    }
  }

  private static Thread startThread(Runnable action) {
    return Thread.ofPlatform()
        .daemon()
        .name("task-output")
        .stackSize(THREAD_STACK_BYTES)
        .start(action);
  }

  private static String readLine(InputStream input) throws IOException {
    var line = new ByteArrayOutputStream();
    for (int next = input.read(); next >= 0 && next != '\n'; next = input.read()) {
      line.write(next);
    }
    return line.toString(US_ASCII);
  }
}
