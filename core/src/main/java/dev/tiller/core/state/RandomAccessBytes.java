package dev.tiller.core.state;

/** Immutable bytes, which a server maps from a file. Thread-safe. */
public interface RandomAccessBytes {
  long getSize();

  /** Copies {@code length} bytes to the start of {@code target}. They may be damaged. */
  void copyTo(long offset, byte[] target, int length);

  /** Frees the mapping. No read may follow. */
  default void close() {}

  static RandomAccessBytes wrap(byte[] bytes) {
    return new RandomAccessBytes() {
      @Override
      public long getSize() {
        return bytes.length;
      }

      @Override
      public void copyTo(long offset, byte[] target, int length) {
        System.arraycopy(bytes, (int) offset, target, 0, length);
      }
    };
  }
}
