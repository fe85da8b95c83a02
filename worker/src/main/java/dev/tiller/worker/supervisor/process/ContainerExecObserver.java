package dev.tiller.worker.supervisor.process;

import dev.tiller.worker.supervisor.sandbox.ContainerStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds out from the kernel whether a container's first process has executed its program. Its
 * output and exit code cannot tell, since a program can imitate both. While this is a writer of
 * runc's FIFO, that process remains at least as a zombie. Used by one thread.
 */
final class ContainerExecObserver implements AutoCloseable {
  private static final int O_RDWR = 2;

  private final long runtimePid;
  private final Path fifo;
  private @Nullable Integer fifoDescriptor;
  private @Nullable Long programPid;

  ContainerExecObserver(long runtimePid, ContainerStart start) {
    this.runtimePid = runtimePid;
    this.fifo = Path.of("/proc", "" + runtimePid, "root", "" + start.execFifo());
  }

  /** Returns whether the container may proceed. runc creates the FIFO before its first child. */
  boolean tryOpenFifo() {
    try {
      if (ProcessTable.listChildren(runtimePid).isEmpty()) {
        return false;
      }
      var _ = Files.readAttributes(fifo, BasicFileAttributes.class);
      // A reader makes the second call succeed, but would let the program start before runc reads.
      int readerDescriptor = Linux.openPath(fifo, O_RDWR);
      try {
        fifoDescriptor = Linux.openForWriting(fifo);
      } finally {
        Linux.closeDescriptor(readerDescriptor);
      }
      return true;
    } catch (NoSuchFileException _) {
      // runc has failed, or the runtime is another one.
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether the exec has succeeded, or nothing while that is unknown. */
  Optional<Boolean> findExecResult() {
    try {
      if (programPid == null) {
        programPid = ProcessTable.findNamespaceInit(runtimePid).orElse(null);
      }
      return programPid == null ? Optional.empty() : ProcessTable.findExecResult(programPid);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  Optional<Long> findProgramPid() {
    return Optional.ofNullable(programPid);
  }

  @Override
  public void close() {
    if (fifoDescriptor != null) {
      Linux.closeDescriptor(fifoDescriptor);
    }
  }
}
