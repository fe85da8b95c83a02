package dev.tiller.server.log.storage;

import java.nio.ByteBuffer;

/**
 * One direct buffer for each thread, because I/O on the heap would copy the bytes twice. Only the
 * collector frees such a buffer, and an idle server's may not run for hours, so none is allocated
 * for each opening of a directory.
 */
final class DirectBuffers {
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(0));

  private DirectBuffers() {}

  /** The result has a capacity of {@code byteCount}, and is valid until this thread's next call. */
  static ByteBuffer borrowBuffer(int byteCount) {
    if (BUFFER.get().capacity() < byteCount) {
      BUFFER.set(ByteBuffer.allocateDirect(byteCount));
    }
    return BUFFER.get().slice(0, byteCount);
  }
}
