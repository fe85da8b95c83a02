package dev.tiller.worker.supervisor;

import static dev.tiller.worker.supervisor.Linux.callFunction;
import static dev.tiller.worker.supervisor.Linux.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A performance event that counts nothing. Its descriptor reports a hangup when the first thread of
 * a process exits, which recent kernels do before they close the files of that process.
 */
record ExitEvent(int descriptor, long mappingAddress) implements AutoCloseable {
  private static final Map<String, Long> CALL_NUMBERS = Map.of("amd64", 298L, "aarch64", 241L);
  private static final int ATTRIBUTES_BYTES = 64;
  private static final int PERF_TYPE_SOFTWARE = 1;
  private static final long PERF_COUNT_SW_DUMMY = 9;
  private static final long PERF_FLAG_FD_CLOEXEC = 8;

  /** The bits disabled, exclude_kernel and exclude_hv. With them, no capability is required. */
  private static final long ATTRIBUTE_FLAGS = 0x61;

  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 1;
  private static final long MAP_FAILED = -1;

  /** The kernel rounds it up to one page. */
  private static final long MAPPING_BYTES = 1;

  private static final MethodHandle SYSCALL =
      linkFunction("syscall", JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MUNMAP = linkFunction("munmap", JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MMAP =
      linkFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));

  /** Returns null if {@code pid} has exited, or if the kernel refuses the event. */
  static @Nullable ExitEvent openEvent(long pid) {
    Long callNumber = CALL_NUMBERS.get(System.getProperty("os.arch"));
    // A pid of 0 would select the calling thread.
    if (callNumber == null || pid <= 0) {
      return null;
    }
    try (var arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, PERF_TYPE_SOFTWARE);
      attributes.set(JAVA_INT, 4, ATTRIBUTES_BYTES);
      attributes.set(JAVA_LONG, 8, PERF_COUNT_SW_DUMMY);
      attributes.set(JAVA_LONG, 40, ATTRIBUTE_FLAGS);
      int descriptor =
          callFunction(SYSCALL, callNumber, attributes, pid, -1L, -1L, PERF_FLAG_FD_CLOEXEC);
      if (descriptor < 0) {
        return null;
      }
      // An event without a mapping always reports a hangup.
      long address =
          (long)
              Linux.invokeFunction(MMAP, 0L, MAPPING_BYTES, PROT_READ, MAP_SHARED, descriptor, 0L);
      if (address == MAP_FAILED) {
        Linux.closeDescriptor(descriptor);
        return null;
      }
      return new ExitEvent(descriptor, address);
    }
  }

  @Override
  public void close() {
    var _ = callFunction(MUNMAP, mappingAddress, MAPPING_BYTES);
    Linux.closeDescriptor(descriptor);
  }
}
