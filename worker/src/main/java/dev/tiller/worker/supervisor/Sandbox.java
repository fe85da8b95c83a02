package dev.tiller.worker.supervisor;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The isolation of one command of a task. */
interface Sandbox {
  /** What task-init.sh runs, after it has created the mounts that {@code directory} describes. */
  record Launch(Path directory, List<String> command) {}

  /** Writes the sandbox's files. The command prints an empty line once its program can start. */
  Launch prepareLaunch() throws IOException;

  /**
   * Returns the command that runs the health check in the namespaces of task-init.sh. Its standard
   * input is the sandbox's file "check".
   */
  List<String> createCheckCommand();
}
