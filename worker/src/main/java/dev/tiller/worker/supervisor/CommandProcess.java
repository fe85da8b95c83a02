package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One command in its own namespaces, whose PID 1 is task-init.sh. Thread-safe. */
final class CommandProcess {
  private static final Logger logger = LoggerFactory.getLogger(CommandProcess.class);
  private static final String INIT_SCRIPT = readInitScript();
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
   */
  static CommandProcess createProcess(
      Sandbox.Launch launch, TaskLogs logs, @Nullable CommandProcess network) throws IOException {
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
    startThread(() -> created.copyOutputUntilExit(logs));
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
    while (!exited.isDone() && !Files.exists(file)) {
      Uninterruptibles.sleepUninterruptibly(START_POLL_INTERVAL);
    }
    started.complete(Files.exists(file));
  }

  private void copyOutputUntilExit(TaskLogs logs) {
    Thread stderrCopier = startThread(() -> copyOutput(process.getErrorStream(), logs.stderr));
    try {
      if (startFile == null) {
        started.complete(process.getInputStream().read() >= 0);
      }
    } catch (IOException e) {
      logger.warn("cannot read the output of pid={}: {}", mainPid, e.toString());
      started.complete(false);
    }
    copyOutput(process.getInputStream(), logs.stdout);
    Uninterruptibles.joinUninterruptibly(stderrCopier);
    exited.complete(process.onExit().join().exitValue());
  }

  private void copyOutput(InputStream input, TaskLog.Writer writer) {
    try (input) {
      writer.copyFrom(input);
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

  private static String readInitScript() {
    try {
      // The script is an argument, so its comments would fill process lists.
      return Resources.toString(Resources.getResource(CommandProcess.class, "task-init.sh"), UTF_8)
          .replaceAll("(?m)^#.*\\n", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
