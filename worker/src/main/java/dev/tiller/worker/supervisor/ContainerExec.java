package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A check or exec command in a container, which ends when its program does. runc copies the output
 * through pipes, and stays until every background process has closed them. Only its debug log has
 * the exit code before then.
 */
final class ContainerExec extends Process {
  private static final Logger logger = LoggerFactory.getLogger(ContainerExec.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Pattern EXIT_ENTRY =
      Pattern.compile("\"msg\":\"process exited\".*\"status\":(\\d+)");

  /** The shell that waits for runc. */
  private final Process shell;

  private final Path log;
  private volatile @Nullable Integer loggedExitCode;

  private ContainerExec(Process shell, Path log) {
    this.shell = shell;
    this.log = log;
  }

  static Process watchProcess(Process shell, Path log) {
    var exec = new ContainerExec(shell, log);
    Thread.startVirtualThread(exec::pollUntilExit);
    return exec;
  }

  private void pollUntilExit() {
    try {
      boolean wasFinished = false;
      while (!shell.waitFor(POLL_INTERVAL)) {
        Integer exitCode = findFinishedExitCode();
        // One poll is not atomic, so runc may have copied more output during it.
        if (exitCode != null && wasFinished && loggedExitCode == null) {
          loggedExitCode = exitCode;
          new EnteredProcess(shell).killCommand();
        }
        wasFinished = exitCode != null;
      }
      Files.deleteIfExists(log);
    } catch (IOException | InterruptedException e) {
      logger.debug("{} remains until the task's end", log, e);
    }
  }

  /** Returns null unless the program has exited, and its output has been read. */
  private @Nullable Integer findFinishedExitCode() {
    try {
      List<Integer> exitCodes =
          EXIT_ENTRY
              .matcher(Files.readString(log, ISO_8859_1))
              .results()
              .map(entry -> Integer.valueOf(entry.group(1)))
              .toList();
      List<Long> children =
          exitCodes.isEmpty() ? List.of() : ProcessTable.listChildren(shell.pid());
      return children.size() == 1 && isIdle(children.getFirst()) ? exitCodes.getLast() : null;
    } catch (IOException | DirectoryIteratorException e) {
      logger.debug("runc has not started, or has exited", e);
      return null;
    }
  }

  private static boolean isIdle(long runtimePid) throws IOException {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + runtimePid + "/task"))) {
      for (Path thread : threads) {
        if (!Files.readString(thread.resolve("status"), ISO_8859_1).contains("\nState:\tS")) {
          return false;
        }
      }
    }
    for (int descriptor : List.of(1, 2)) {
      try (var pipe = new FileInputStream("/proc/%d/fd/%d".formatted(runtimePid, descriptor))) {
        if (pipe.available() > 0) {
          return false;
        }
      }
    }
    return ProcessTable.listChildren(runtimePid).isEmpty();
  }

  @Override
  public int exitValue() {
    int shellExitCode = shell.exitValue();
    return loggedExitCode == null ? shellExitCode : loggedExitCode;
  }

  @Override
  public int waitFor() throws InterruptedException {
    shell.waitFor();
    return exitValue();
  }

  @Override
  public boolean waitFor(long timeout, TimeUnit unit) throws InterruptedException {
    return shell.waitFor(timeout, unit);
  }

  @Override
  public CompletableFuture<Process> onExit() {
    return shell.onExit().thenApply(_ -> this);
  }

  @Override
  public boolean isAlive() {
    return shell.isAlive();
  }

  @Override
  public long pid() {
    return shell.pid();
  }

  @Override
  public void destroy() {
    shell.destroy();
  }

  @Override
  public OutputStream getOutputStream() {
    return shell.getOutputStream();
  }

  @Override
  public InputStream getInputStream() {
    return shell.getInputStream();
  }

  @Override
  public InputStream getErrorStream() {
    return shell.getErrorStream();
  }
}
