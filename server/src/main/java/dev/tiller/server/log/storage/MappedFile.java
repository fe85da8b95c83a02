package dev.tiller.server.log.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.tiller.core.state.RandomAccessBytes;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.channels.FileChannel;

/**
 * A range of a file in the page cache. If a page cannot be read, the JVM throws an {@link
 * InternalError} in the copying thread, which ends the server. It would crash in a checksum of the
 * mapped memory itself, so this class only copies.
 */
final class MappedFile implements RandomAccessBytes {
  private static final Cleaner CLEANER = Cleaner.create();

  private final MemorySegment memory;
  private final Cleaner.Cleanable unmapping;

  @SuppressWarnings("MustBeClosedChecker")
  MappedFile(FileChannel channel, long offset, long length) throws IOException {
    Arena arena = Arena.ofShared();
    // An abandoned load closes nothing.
    unmapping = CLEANER.register(this, arena::close);
    memory = channel.map(FileChannel.MapMode.READ_ONLY, offset, length, arena);
  }

  @Override
  public long getSize() {
    return memory.byteSize();
  }

  @Override
  public void copyTo(long offset, byte[] target, int length) {
    try {
      MemorySegment.copy(memory, JAVA_BYTE, offset, target, 0, length);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  @Override
  public void close() {
    unmapping.clean();
  }
}
