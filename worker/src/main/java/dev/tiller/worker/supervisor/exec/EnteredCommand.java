package dev.tiller.worker.supervisor.exec;

import com.google.common.io.Closeables;
import dev.tiller.protocol.wire.TerminalSize;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A check or exec command that a {@link ExecLauncher} has started. */
interface EnteredCommand {
  /** Returns the process that takes the command's input, and exits once its result is known. */
  Process getShell();

  /** Blocks until the shell's input may be written. */
  default void prepareInput() throws InterruptedException {}

  /** The caller must close it. */
  default OutputStream getStdin() {
    return getShell().getOutputStream();
  }

  default void resizeTerminal(TerminalSize size) throws IOException {
    throw new IOException("the session has no terminal");
  }

  /** The caller must close it. What a background process writes after that is discarded. */
  InputStream getStdout();

  /** The caller must close it, like {@link #getStdout}. */
  InputStream getStderr();

  /** Call it after the shell has exited. */
  int getExitCode();

  /** Returns at once. */
  void killProcesses();

  default void closeOutput() {
    Closeables.closeQuietly(getStdout());
    Closeables.closeQuietly(getStderr());
  }
}
