package dev.tiller.bench.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tiller.bench.trace.FaultKind;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Counts the faults of each kind that are in force on all servers, in memory that the replayer
 * shares with them. Such a fault therefore also holds for a server that is paused or starts later.
 */
public final class ClusterFaults {
  private static final VarHandle COUNT = JAVA_INT.varHandle();

  private final MemorySegment counts;

  /** {@code directory} is the same for all processes of a run. */
  public ClusterFaults(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory.resolve("cluster-faults"), CREATE, READ, WRITE)) {
      long sizeBytes = FaultKind.values().length * JAVA_INT.byteSize();
      counts = channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, Arena.ofAuto());
    }
  }

  public void beginFault(FaultKind kind) {
    var _ = (int) COUNT.getAndAdd(counts, getOffset(kind), 1);
  }

  public void endFault(FaultKind kind) {
    var _ = (int) COUNT.getAndAdd(counts, getOffset(kind), -1);
  }

  boolean isEnabled(FaultKind kind) {
    return (int) COUNT.getVolatile(counts, getOffset(kind)) > 0;
  }

  // All processes of a run have the same classes.
  @SuppressWarnings("EnumOrdinal")
  private static long getOffset(FaultKind kind) {
    return kind.ordinal() * JAVA_INT.byteSize();
  }
}
