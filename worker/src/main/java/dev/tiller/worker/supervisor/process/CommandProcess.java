package dev.tiller.worker.supervisor.process;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.worker.supervisor.TaskExecution;
import dev.tiller.worker.supervisor.logs.OutputPipe;
import dev.tiller.worker.supervisor.logs.StderrGate;
import dev.tiller.worker.supervisor.logs.TaskLogs;
import dev.tiller.worker.supervisor.logs.TextMask;
import dev.tiller.worker.supervisor.sandbox.ContainerStart;
import dev.tiller.worker.supervisor.sandbox.Sandbox;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One command in its own namespaces, whose PID 1 is task-init.sh. Thread-safe. */
public final class CommandProcess {
  private interface OutputCopier {
    void copyFrom(InputStream input) throws IOException;
  }

  private static final Logger logger = LoggerFactory.getLogger(CommandProcess.class);
  private static final String INIT_SCRIPT = Programs.readScript("task-init.sh");
  private static final Pattern PID_LINE = Pattern.compile("(\\d+) (\\d+)");

  /** Stands for a container's program that exited before its PID was known. */
  private static final long EXITED_PID = 0;

  private static final int THREAD_STACK_BYTES = 256 << 10;
  private static final int MAX_ERROR_BYTES = 300;
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(10);

  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(200);

  /** Bounds the wait for a disk that does not take the last output. A StderrGate waits less. */
  private static final int MAX_DRAIN_POLL_COUNT = 75;

  /**
   * Forks a command and waits for it. "unshare --fork" of util-linux 2.38 prints an error and exits
   * with 1 when its child gets SIGKILL, and nsenter stops for ever when its child stops.
   */
  public static final String FORK_SCRIPT =
      "exec 5>&2 2>/dev/null; (exec \"$@\" 2>&5 5>&-); exit $?";

  /**
   * A command dies with the thread that forked it. So this thread never ends, and never touches a
   * disk, where it could sleep through the supervisor's SIGKILL.
   */
  private static final ExecutorService FORK_THREAD =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("task-fork").factory());

  private final Process process;
  private final long initPid;
  private final long mainPid;
  private final OutputPipe stdoutPipe;
  private final OutputPipe stderrPipe;
  private final @Nullable ContainerStart containerStart;
  private final StderrGate stderr;
  private final CompletableFuture<Boolean> started = new CompletableFuture<>();
  private final CompletableFuture<Integer> exited = new CompletableFuture<>();
  private volatile long programPid;
  private volatile boolean startAllowed;
  private volatile boolean killed;
  private volatile String startError = "";

  private CommandProcess(
      Process process,
      long initPid,
      long mainPid,
      @Nullable ContainerStart containerStart,
      StderrGate stderr)
      throws IOException {
    this.containerStart = containerStart;
    this.stderr = stderr;
    this.process = process;
    this.initPid = initPid;
    this.mainPid = mainPid;
    this.programPid = mainPid;
    // Nothing more is written until allowStart.
    process.getInputStream().close();
    process.getErrorStream().close();
    this.stdoutPipe = new OutputPipe(mainPid, 1);
    this.stderrPipe = new OutputPipe(mainPid, 2);
  }

  /**
   * Creates the namespaces, in which the command waits for {@link #allowStart}. They die with the
   * supervisor, even if PID 1 of its namespace is stopped or its disk is stalled.
   *
   * @param network the process whose network namespace to join, or null for the worker's
   * @param startErrorMask is called if the command ends before its program starts
   * @param isInternal whether the program is Tiller's own, and all of its standard error counts as
   *     a start error
   */
  static CommandProcess createProcess(
      Sandbox.Launch launch,
      TaskLogs logs,
      @Nullable CommandProcess network,
      Supplier<TextMask> startErrorMask,
      boolean isInternal)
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
    Process process = forkProcess(new ProcessBuilder(command));
    try {
      Matcher pids = PID_LINE.matcher(readLine(process.getInputStream()));
      if (!pids.matches()) {
        try (InputStream errors = process.getErrorStream()) {
          throw new IOException(
              "cannot create the task's namespaces: "
                  + new String(errors.readNBytes(MAX_ERROR_BYTES), UTF_8).strip());
        }
      }
      var created =
          new CommandProcess(
              process,
              Long.parseLong(pids.group(1)),
              Long.parseLong(pids.group(2)),
              launch.containerStart(),
              new StderrGate(logs.stderr));
      Thread copier =
          startThread(() -> created.copyOutputUntilExit(logs, startErrorMask, isInternal));
      Thread.startVirtualThread(() -> created.waitForExit(copier));
      return created;
    } catch (IOException e) {
      // task-init.sh exits at the end of its input.
      process.getOutputStream().close();
      throw e;
    }
  }

  private static Process forkProcess(ProcessBuilder builder) throws IOException {
    try {
      return requireNonNull(
          Uninterruptibles.getUninterruptibly(FORK_THREAD.submit(builder::start)));
    } catch (ExecutionException e) {
      throw new IOException(TaskExecution.describeError(requireNonNull(e.getCause())), e);
    }
  }

  /** Lets an unprivileged process reopen the output pipes of {@code pid}, as /dev/stdout does. */
  public static void shareOutputPipes(long pid) throws IOException {
    for (String descriptor : List.of("1", "2")) {
      Files.setAttribute(Path.of("/proc", "" + pid, "fd", descriptor), "unix:mode", 0622);
    }
  }

  /** Returns once all of {@code processes} have exited, or after {@code timeout}. */
  public static void waitForExits(List<CommandProcess> processes, Duration timeout) {
    CompletableFuture.allOf(
            processes.stream().map(CommandProcess::whenExited).toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  public long getInitPid() {
    return initPid;
  }

  long getMainPid() {
    return mainPid;
  }

  /** Differs from the main PID, which is that of runc, once a container has started. */
  public long getProgramPid() {
    return programPid;
  }

  public boolean isStartAllowed() {
    return startAllowed;
  }

  /** Is true before {@link #whenExited} completes. Never blocks. */
  public boolean hasProgramExited() {
    long pid = programPid;
    return pid == EXITED_PID || !process.isAlive() || !Linux.isProcessPresent(pid);
  }

  /** Is true before the kernel closes the program's files. */
  boolean hasProgramBegunExit() {
    return hasProgramExited() || ProcessTable.hasBegunExit(programPid);
  }

  /** Requires {@link #hasProgramBegunExit}. Does not wait for a slow exit of the program. */
  int getProgramExitCode() {
    OptionalInt status =
        hasProgramExited() ? OptionalInt.empty() : ProcessTable.findWaitStatus(programPid);
    return status.isPresent() ? TaskExit.convertWaitStatus(status.getAsInt()) : exited.join();
  }

  /** Completes with false if the command ends before its program starts. */
  public CompletableFuture<Boolean> whenStarted() {
    return started;
  }

  /** Completes with the exit code, once the PID namespace is empty and all output is stored. */
  public CompletableFuture<Integer> whenExited() {
    return exited;
  }

  /** Waits for the exit, and returns the masked reason why the program did not start. */
  String waitForStartError() {
    exited.join();
    return startError;
  }

  public void allowStart() {
    startAllowed = true;
    try {
      process.getOutputStream().write('\n');
      process.getOutputStream().flush();
    } catch (IOException e) {
      logger.debug("pid={} exited before its start", mainPid, e);
    }
    if (containerStart == null) {
      closeInitInput();
    } else {
      Thread.startVirtualThread(() -> waitForContainerExec(containerStart));
    }
  }

  /** A container's hook waits for this. */
  private void closeInitInput() {
    try {
      process.getOutputStream().close();
    } catch (IOException e) {
      logger.debug("pid={} exited before its start", mainPid, e);
    }
  }

  /** Signals the main process only. PID 1 exits as soon as it has reaped that process. */
  public void sendSignal(String signalName) {
    signalIfRunning(mainPid, signalName);
  }

  /** Bypasses a container's runc, which keeps SIGWINCH to itself. */
  public void signalProgram(String signalName) {
    if (!hasProgramExited()) {
      Linux.sendSignal(programPid, signalName);
    }
  }

  /** Returns whether {@code exitCode} results from {@link #killProcesses}. */
  public boolean isEndedByKill(int exitCode) {
    return killed && exitCode == TaskExit.SIGKILL_EXIT_CODE;
  }

  void killProcesses() {
    killed = true;
    signalIfRunning(initPid, "SIGKILL");
  }

  /** Cannot fail: it opens no file, unlike a ProcessHandle, and starts no thread. */
  private void signalIfRunning(long pid, String signalName) {
    if (process.isAlive()) {
      Linux.sendSignal(pid, signalName);
    }
  }

  /** A process outside the task may hold its pipes, so their end is not required. */
  private void waitForExit(Thread copier) {
    int exitCode = process.onExit().join().exitValue();
    for (int count = 1; count <= MAX_DRAIN_POLL_COUNT && copier.isAlive(); count++) {
      Uninterruptibles.joinUninterruptibly(copier, DRAIN_POLL_INTERVAL);
      stdoutPipe.closePipe(/* onlyIfEmpty= */ count < MAX_DRAIN_POLL_COUNT);
      stderrPipe.closePipe(/* onlyIfEmpty= */ count < MAX_DRAIN_POLL_COUNT);
    }
    completeStartAfterExit();
    exited.complete(exitCode);
  }

  /** A container whose exec was not observed may have run. */
  private void completeStartAfterExit() {
    if (!started.isDone()) {
      started.complete(isContainerCreated());
    }
  }

  private boolean isContainerCreated() {
    return containerStart != null && containerStart.isContainerCreated();
  }

  private void waitForContainerExec(ContainerStart start) {
    try (var observer = new ContainerExecObserver(mainPid, start)) {
      pollUnlessStarted(observer::tryOpenFifo);
      closeInitInput();
      pollUnlessStarted(() -> {
        boolean isCreated = start.isContainerCreated();
        Optional<Boolean> result = observer.findExecResult();
        if (result.isPresent() || isCreated) {
          programPid = observer.findProgramPid().orElse(EXITED_PID);
          started.complete(result.orElse(true));
        }
        return started.isDone();
      });
    }
  }

  /** The shell prints an empty line before its exec. */
  private boolean waitForShellExec(Thread stderrCopier) throws IOException {
    if (stdoutPipe.getInput().read() < 0) {
      return false;
    }
    Optional<Boolean> result = LaunchShell.waitForExec(mainPid);
    if (result.isPresent()) {
      return result.get();
    }
    // Only a program can fill the buffer.
    while (stderrCopier.isAlive() && !stderr.isFull()) {
      Uninterruptibles.joinUninterruptibly(stderrCopier, START_POLL_INTERVAL);
    }
    if (stderr.getBufferedText().contains(LaunchShell.ENV_PROGRAM)) {
      stderr.replaceBufferedText("the program " + LaunchShell.EXEC_ERROR);
      return false;
    }
    return true;
  }

  /** Returns once {@code condition} holds, or {@link #started} has completed. */
  private void pollUnlessStarted(BooleanSupplier condition) {
    while (!started.isDone() && !condition.getAsBoolean()) {
      Uninterruptibles.sleepUninterruptibly(START_POLL_INTERVAL);
    }
  }

  private void copyOutputUntilExit(
      TaskLogs logs, Supplier<TextMask> startErrorMask, boolean isInternal) {
    CompletableFuture<Void> opening =
        started.thenAccept(hasStarted -> {
          if (hasStarted && !isInternal) {
            stderr.open();
          }
        });
    Thread stderrCopier = startThread(() -> copyOutput(stderrPipe.getInput(), stderr::copyFrom));
    try {
      if (containerStart == null) {
        started.complete(waitForShellExec(stderrCopier));
      }
    } catch (IOException e) {
      logger.warn("cannot read the output of pid={}: {}", mainPid, e.toString());
      started.complete(false);
    }
    copyOutput(stdoutPipe.getInput(), logs.stdout::copyFrom);
    Uninterruptibles.joinUninterruptibly(stderrCopier);
    process.onExit().join();
    completeStartAfterExit();
    opening.join();
    if (!started.join() || isInternal) {
      startError =
          stderr.logStartError(startErrorMask.get())
              + (isContainerCreated() ? "; check its interpreter and format" : "");
    }
  }

  private void copyOutput(InputStream input, OutputCopier copier) {
    try (input) {
      copier.copyFrom(input);
    } catch (ClosedChannelException e) {
      logger.debug("the output of pid={} stayed open after its exit", mainPid, e);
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
