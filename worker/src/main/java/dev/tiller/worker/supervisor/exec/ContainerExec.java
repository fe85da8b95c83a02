package dev.tiller.worker.supervisor.exec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.tiller.worker.supervisor.process.ProcessTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A check or exec command in a container, which ends when its program does. runc copies the output
 * through pipes, and stays until every background process has closed them. Only its debug log has
 * the exit code before then. So this takes over those pipes, and kills runc once it has copied all
 * that they held at the exit.
 */
final class ContainerExec implements EnteredCommand {
  private static final Logger logger = LoggerFactory.getLogger(ContainerExec.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(10);

  /** Bounds the delay of the input if the runtime has no pipe for it. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

  private static final Pattern EXIT_ENTRY =
      Pattern.compile("\"msg\":\"process exited\".*\"status\":(\\d+)");

  /** The shell that waits for runc. */
  private final Process shell;

  private final Path log;
  private final Consumer<PipeHandle> pipeDiscarder;
  private final OutputMarker marker = new OutputMarker();
  private final InputStream stdout;
  private final InputStream stderr;
  private final Set<Path> markedPipes = new HashSet<>();
  private volatile @Nullable Integer loggedExitCode;

  /** {@code pipeDiscarder} gets each pipe that runc was still reading, after runc's exit. */
  ContainerExec(Process shell, Path log, Consumer<PipeHandle> pipeDiscarder) {
    this.shell = shell;
    this.log = log;
    this.pipeDiscarder = pipeDiscarder;
    this.stdout = marker.limitStream(shell.getInputStream());
    this.stderr = marker.limitStream(shell.getErrorStream());
  }

  void startPolling() {
    Thread.startVirtualThread(this::pollUntilExit);
  }

  private void pollUntilExit() {
    try {
      while (!shell.waitFor(POLL_INTERVAL)) {
        if (loggedExitCode == null) {
          finishIfExited();
        }
      }
      Files.deleteIfExists(log);
    } catch (IOException | InterruptedException e) {
      logger.debug("{} remains until the task's end", log, e);
    }
  }

  private void finishIfExited() throws InterruptedException {
    try {
      List<Integer> exitCodes =
          EXIT_ENTRY
              .matcher(Files.readString(log, ISO_8859_1))
              .results()
              .map(entry -> Integer.valueOf(entry.group(1)))
              .toList();
      List<Long> children =
          exitCodes.isEmpty() ? List.of() : ProcessTable.listChildren(shell.pid());
      if (children.size() != 1 || !ProcessTable.listChildren(children.getFirst()).isEmpty()) {
        return;
      }
      List<Path> pipes =
          List.copyOf(listPipes(children.getFirst(), /* writable= */ false).values());
      // A write to a full pipe would block the carrier of a virtual thread.
      Thread finisher =
          Thread.ofPlatform()
              .daemon()
              .name("exec-output")
              .start(() -> finishCommand(pipes, exitCodes.getLast()));
      finisher.join();
    } catch (IOException | DirectoryIteratorException | OutOfMemoryError e) {
      logger.debug("runc has not started or has exited, or no thread is available", e);
    }
  }

  private void finishCommand(List<Path> descriptorPaths, int exitCode) {
    try {
      for (Path descriptorPath : descriptorPaths) {
        takeOverPipe(descriptorPath);
      }
      loggedExitCode = exitCode;
      new EnteredProcess(shell).killCommand();
    } catch (IOException | InterruptedException e) {
      logger.debug("cannot take over the pipes {} yet", descriptorPaths, e);
    }
  }

  /** Returns once runc has copied the pipe's present content, and a stream has returned it. */
  private void takeOverPipe(Path descriptorPath) throws IOException, InterruptedException {
    if (markedPipes.contains(descriptorPath)) {
      return;
    }
    var pipe = new PipeHandle(descriptorPath);
    var _ = shell.onExit().thenRun(() -> pipeDiscarder.accept(pipe));
    // While this is open, runc finds no end of file before the marker.
    try (OutputStream writer = Files.newOutputStream(descriptorPath, StandardOpenOption.WRITE)) {
      marker.writeMarker(writer);
      while (!marker.waitForArrival(POLL_INTERVAL) && Files.exists(descriptorPath)) {}
      markedPipes.add(descriptorPath);
    }
  }

  /** runc would pass its own SIGPIPE to a program that closes its input, so this keeps a reader. */
  @Override
  public void prepareInput() throws InterruptedException {
    Map<Path, Path> previousPipes = Map.of();
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!shell.waitFor(START_POLL_INTERVAL) && System.nanoTime() - deadlineNanos < 0) {
      try {
        List<Long> children = ProcessTable.listChildren(shell.pid());
        Map<Path, Path> pipes =
            children.isEmpty() ? Map.of() : listPipes(children.getFirst(), /* writable= */ true);
        // A listing is not atomic, so it can miss one end of a new pipe.
        if (pipes.size() == 1 && pipes.equals(previousPipes)) {
          var pipe = new PipeHandle(pipes.values().iterator().next());
          var _ = shell.onExit().thenRun(pipe::closePipe);
          return;
        }
        previousPipes = pipes;
      } catch (IOException | DirectoryIteratorException e) {
        logger.debug("runc has closed a descriptor, or has exited", e);
      }
    }
  }

  /**
   * Returns runc's descriptors by their targets, for the pipes whose other end is the program's.
   */
  private Map<Path, Path> listPipes(long runtimePid, boolean writable) throws IOException {
    Map<Path, Path> descriptorsByPipe = new HashMap<>();
    Set<Path> excludedPipes = new HashSet<>();
    // The shell's input, which runc inherits.
    excludedPipes.add(Files.readSymbolicLink(Path.of("/proc/" + shell.pid() + "/fd/3")));
    try (DirectoryStream<Path> descriptorPaths =
        Files.newDirectoryStream(Path.of("/proc/" + runtimePid + "/fd"))) {
      for (Path descriptorPath : descriptorPaths) {
        Path target = Files.readSymbolicLink(descriptorPath);
        // The mode of the link is the descriptor's access mode.
        boolean isWritable =
            Files.getPosixFilePermissions(descriptorPath, NOFOLLOW_LINKS)
                .contains(PosixFilePermission.OWNER_WRITE);
        if (isWritable != writable
            || descriptorPath.endsWith("1")
            || descriptorPath.endsWith("2")) {
          excludedPipes.add(target);
        } else if (target.toString().startsWith("pipe:")) {
          descriptorsByPipe.put(target, descriptorPath);
        }
      }
    }
    descriptorsByPipe.keySet().removeAll(excludedPipes);
    return descriptorsByPipe;
  }

  @Override
  public Process getShell() {
    return shell;
  }

  @Override
  public InputStream getStdout() {
    return stdout;
  }

  @Override
  public InputStream getStderr() {
    return stderr;
  }

  @Override
  public int getExitCode() {
    return loggedExitCode == null ? shell.exitValue() : loggedExitCode;
  }

  @Override
  public void killProcesses() {
    new EnteredProcess(shell).killContainerCommand();
  }
}
