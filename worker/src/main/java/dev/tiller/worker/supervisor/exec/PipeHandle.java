package dev.tiller.worker.supervisor.exec;

import dev.tiller.worker.supervisor.process.Linux;
import java.io.IOException;
import java.nio.file.Path;

/** A further reading end of another process's pipe, which keeps SIGPIPE from its writers. */
final class PipeHandle {
  private final int descriptor;

  /** {@code descriptorPath} is /proc/PID/fd/N. */
  PipeHandle(Path descriptorPath) throws IOException {
    descriptor = Linux.openPath(descriptorPath);
  }

  /** Returns a path by which the supervisor and its children can open the pipe. */
  Path getPath() {
    return Path.of("/proc/%d/fd/%d".formatted(ProcessHandle.current().pid(), descriptor));
  }

  boolean hasWriter() {
    return !Linux.hasHangup(descriptor);
  }

  /** Call it once. */
  void closePipe() {
    Linux.closeDescriptor(descriptor);
  }
}
