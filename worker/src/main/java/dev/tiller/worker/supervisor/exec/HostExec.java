package dev.tiller.worker.supervisor.exec;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A check or exec command without a container, which writes to the pipes of its shell. */
final class HostExec implements EnteredCommand {
  private final Process shell;
  private final InputStream stdout;
  private final InputStream stderr;

  /**
   * The command must not have started yet.
   *
   * @param pipeDiscarder gets each pipe once the shell has exited and the pipe's stream is closed
   */
  HostExec(Process shell, boolean isOutputMerged, Consumer<PipeHandle> pipeDiscarder)
      throws IOException {
    this.shell = shell;
    this.stdout = retainPipe(shell, shell.getInputStream(), 1, pipeDiscarder);
    try {
      this.stderr =
          isOutputMerged
              ? shell.getErrorStream()
              : retainPipe(shell, shell.getErrorStream(), 2, pipeDiscarder);
    } catch (IOException e) {
      stdout.close();
      throw e;
    }
  }

  /** The JDK closes its own descriptor when the shell exits. */
  private static InputStream retainPipe(
      Process shell, InputStream stream, int descriptor, Consumer<PipeHandle> pipeDiscarder)
      throws IOException {
    var pipe = new PipeHandle(Path.of("/proc/%d/fd/%d".formatted(shell.pid(), descriptor)));
    var closed = new CompletableFuture<Boolean>();
    var _ = closed.runAfterBoth(shell.onExit(), () -> pipeDiscarder.accept(pipe));
    return new FilterInputStream(stream) {
      @Override
      public void close() throws IOException {
        closed.complete(true);
        super.close();
      }
    };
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
    return shell.exitValue();
  }

  @Override
  public void killProcesses() {
    new EnteredProcess(shell).killCommand();
  }
}
