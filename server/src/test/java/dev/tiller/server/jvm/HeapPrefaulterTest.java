package dev.tiller.server.jvm;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class HeapPrefaulterTest {
  private static final long SIZE_BYTES = 77 << 20;

  @Test
  @SuppressWarnings("restricted")
  void populatesOnlyMappingsOfTheGivenSizeAndKeepsTheirContent() throws Throwable {
    Linker linker = Linker.nativeLinker();
    var malloc =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("malloc"),
            FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG));
    MemorySegment memory = ((MemorySegment) malloc.invokeExact(SIZE_BYTES)).reinterpret(SIZE_BYTES);
    memory.set(JAVA_INT, 0, 42);
    // The kernel may have merged the mapping with its neighbors.
    long mappingBytes = readMappingBytes(memory, "Size:");
    long residentBytes = readMappingBytes(memory, "Rss:");

    HeapPrefaulter.populateMappings(mappingBytes + 1, mappingBytes + 2);
    assertThat(readMappingBytes(memory, "Rss:")).isLessThan(residentBytes + SIZE_BYTES / 2);

    HeapPrefaulter.populateMappings(SIZE_BYTES, mappingBytes + SIZE_BYTES);
    assertThat(readMappingBytes(memory, "Rss:")).isGreaterThan(residentBytes + SIZE_BYTES / 2);
    assertThat(memory.get(JAVA_INT, 0)).isEqualTo(42);
  }

  private static long readMappingBytes(MemorySegment memory, String field) throws IOException {
    boolean containsMemory = false;
    for (String line : Files.readAllLines(Path.of("/proc/self/smaps"))) {
      String[] words = line.split("[- ]+", -1);
      if (!words[0].endsWith(":")) {
        containsMemory = Long.parseUnsignedLong(words[1], 16) > memory.address();
      } else if (containsMemory && words[0].equals(field)) {
        return Long.parseLong(words[1]) << 10;
      }
    }
    throw new AssertionError("no mapping contains " + memory);
  }
}
