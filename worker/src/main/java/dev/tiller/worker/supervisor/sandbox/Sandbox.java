package dev.tiller.worker.supervisor.sandbox;

import dev.tiller.protocol.wire.TerminalSize;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The isolation of one command of a task. */
public interface Sandbox {
  /** The TERM of a command with a terminal, unless its task has that variable. */
  String TERMINAL_TYPE = "xterm";

  /**
   * What task-init.sh runs, after it has created the mounts that {@code directory} describes.
   *
   * @param containerStart if null, {@code command} prints an empty line just before the program
   *     starts
   */
  record Launch(Path directory, List<String> command, @Nullable ContainerStart containerStart) {}

  /** Returns the ids that the command has on the worker's machine. */
  UserIds getHostIds();

  /** Writes the sandbox's files. */
  Launch prepareLaunch() throws IOException;

  /** Must precede the command's start. {@code pid} has created the launch's mounts. */
  void verifyMounts(long pid) throws IOException;

  /**
   * Returns the command that runs the health check in the namespaces of task-init.sh. Its standard
   * input is the sandbox's file "check". {@code execId} is unique among checks and exec commands.
   */
  List<String> createCheckCommand(long execId);

  /**
   * Returns the command that runs {@code arguments}, unexpanded, in the namespaces of task-init.sh.
   * Its standard input is the file {@code input}, which this may write, and the user's input is its
   * descriptor 3.
   */
  List<String> prepareExec(List<String> arguments, Path input, long execId) throws IOException;

  /** The same, if descriptors 1 to 3 are a terminal of {@code size}. */
  List<String> prepareTerminalExec(List<String> arguments, Path input, TerminalSize size)
      throws IOException;
}
