package dev.tiller.worker.supervisor;

import static dev.tiller.worker.supervisor.Linux.callFunction;
import static dev.tiller.worker.supervisor.Linux.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** A further reading end of another process's pipe, which keeps SIGPIPE from its writers. */
final class PipeHandle {
  private static final int POLLFD_BYTES = 8;
  private static final int POLLFD_REVENTS_OFFSET = 6;
  private static final short POLLHUP = 0x10;
  private static final MethodHandle POLL = linkFunction("poll", ADDRESS, JAVA_LONG, JAVA_INT);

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
    try (var arena = Arena.ofConfined()) {
      MemorySegment pollfd = arena.allocate(POLLFD_BYTES, Integer.BYTES);
      pollfd.set(JAVA_INT, 0, descriptor);
      var _ = callFunction(POLL, pollfd, 1L, 0);
      return (pollfd.get(JAVA_SHORT, POLLFD_REVENTS_OFFSET) & POLLHUP) == 0;
    }
  }

  /** Call it once. */
  void closePipe() {
    Linux.closeDescriptor(descriptor);
  }
}
