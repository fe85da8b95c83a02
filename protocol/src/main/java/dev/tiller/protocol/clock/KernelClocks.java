package dev.tiller.protocol.clock;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicLong;

/** Reads the monotonic clocks of 64-bit Linux that the JDK does not offer. Thread-safe. */
public final class KernelClocks {
  public static final int CLOCK_BOOTTIME = 7;

  private static final int CLOCK_MONOTONIC = 1;
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(1);

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

  /** The greatest lower bound so far of CLOCK_BOOTTIME less CLOCK_MONOTONIC. */
  private static final AtomicLong suspendedNanos = new AtomicLong(Long.MIN_VALUE);

  private KernelClocks() {}

  /** Reads CLOCK_BOOTTIME, which counts suspend, and which NTP slews. */
  public static long readBootNanos() {
    return readClock(CLOCK_BOOTTIME);
  }

  /** Reads CLOCK_MONOTONIC_RAW, which does not count suspend, and which NTP does not slew. */
  public static long readRawNanos() {
    return readClock(CLOCK_MONOTONIC_RAW);
  }

  /** Returns {@link #readRawNanos} plus the time for which the machine has been suspended. */
  public static long readRawBootNanos() {
    while (true) {
      long startNanos = readClock(CLOCK_MONOTONIC);
      long bootNanos = readBootNanos();
      long endNanos = readClock(CLOCK_MONOTONIC);
      // A preemption between the reads would understate the suspended time.
      if (endNanos - startNanos <= MAX_SAMPLE_NANOS) {
        return suspendedNanos.accumulateAndGet(bootNanos - endNanos, Math::max) + readRawNanos();
      }
    }
  }

  private static long readClock(int clockId) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment timespec = arena.allocate(JAVA_LONG, 2);
      checkState(getTime(clockId, timespec) == 0, "clock_gettime failed for clockId=%s", clockId);
      return SECONDS.toNanos(timespec.getAtIndex(JAVA_LONG, 0)) + timespec.getAtIndex(JAVA_LONG, 1);
    }
  }

  private static int getTime(int clockId, MemorySegment timespec) {
    try {
      return (int) CLOCK_GETTIME.invokeExact(clockId, timespec);
    } catch (Throwable e) {
      throw new IllegalStateException("native call failed", e);
    }
  }
}
