package dev.tiller.server.jvm;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Faults in the heap's pages after it has grown. A collection would otherwise do that while all
 * threads wait, and so would {@code -XX:+AlwaysPreTouch}. See journal/garbage-collector.md.
 */
final class HeapPrefaulter {
  /** Changes no content. Linux refuses it before version 5.14, and for an uncommitted range. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** A call holds the lock of the process's mappings, so it covers only one huge page. */
  private static final long STEP_BYTES = 2 << 20;

  private static final Pattern ANONYMOUS_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0 *");

  private long heapBytes;

  void prefaultIfGrown() {
    long previousBytes = heapBytes;
    heapBytes = Runtime.getRuntime().totalMemory();
    if (heapBytes > previousBytes) {
      // No API has the heap's address, but no other mapping is nearly as large.
      populateMappings(heapBytes / 2, heapBytes * 2);
    }
  }

  /** Populates each writable anonymous mapping of {@code minBytes} to {@code maxBytes}. */
  @SuppressWarnings("restricted")
  static void populateMappings(long minBytes, long maxBytes) {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    try {
      for (String line : Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1)) {
        Matcher mapping = ANONYMOUS_MAPPING.matcher(line);
        if (!mapping.matches()) {
          continue;
        }
        long start = Long.parseUnsignedLong(mapping.group(1), 16);
        long end = Long.parseUnsignedLong(mapping.group(2), 16);
        if (end - start >= minBytes && end - start <= maxBytes) {
          // G1 takes young regions from the high end, so those are needed first.
          for (long limit = end; limit > start; limit -= STEP_BYTES) {
            long address = Math.max(start, limit - STEP_BYTES);
            madvise.invokeExact(address, limit - address, MADV_POPULATE_WRITE);
          }
        }
      }
    } catch (Throwable error) {
      LoggerFactory.getLogger(HeapPrefaulter.class).warn("cannot prefault the heap", error);
    }
  }
}
