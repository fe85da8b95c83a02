package dev.tiller.worker.supervisor.exec;

import com.google.common.io.Closeables;
import java.io.InputStream;

/** A check or exec command that a {@link ExecLauncher} has started. */
interface EnteredCommand {
  /** Returns the process that takes the command's input, and exits once its result is known. */
  Process getShell();

  /** Blocks until the shell's input may be written. */
  default void prepareInput() throws InterruptedException {}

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
