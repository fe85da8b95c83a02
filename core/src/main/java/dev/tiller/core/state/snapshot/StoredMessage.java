package dev.tiller.core.state.snapshot;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import dev.tiller.core.state.ChunkData;
import dev.tiller.core.state.RandomAccessBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * The position of a message that a {@link MessageWriter} wrote. It is read only when it is needed.
 *
 * @param firstTag the first byte, which is the tag of the lowest field if that is below 16
 */
record StoredMessage(RandomAccessBytes source, long offset, int length, int firstTag) {
  /** An empty message takes this much, and no length takes more. */
  private static final int MIN_STORED_BYTES = 1 + Integer.BYTES;

  /** A scan verifies one message in this many, and leaves the others to their readers. */
  private static final int VERIFICATION_INTERVAL = 256;

  /** The ends of the contents and of the records. A header follows them. */
  private static final int MAX_CONSECUTIVE_EMPTY_COUNT = 2;

  /** Reads messages through one buffer. For one thread. */
  static final class Reader {
    private byte[] buffer = new byte[0];

    /** Returns the buffer, which starts with the verified message until the next call. */
    byte[] readBytes(StoredMessage message) {
      int length = message.length;
      if (buffer.length < length + Integer.BYTES) {
        buffer = new byte[length + Integer.BYTES + length / 2];
      }
      message.source.copyTo(message.offset, buffer, length + Integer.BYTES);
      int storedChecksum = 0;
      for (int index = 0; index < Integer.BYTES; index++) {
        storedChecksum |= (buffer[length + index] & 0xff) << (Byte.SIZE * index);
      }
      if (storedChecksum != ChunkData.computeChecksum(buffer, 0, length)) {
        throw new UncheckedIOException(
            new IOException("a message of %d bytes fails its checksum".formatted(length)));
      }
      return buffer;
    }

    <T> T parseMessage(StoredMessage message, Parser<T> parser) {
      try {
        return parser.parseFrom(readBytes(message), 0, message.length);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  /** Returns the offset of the first message of a snapshot that begins with {@code source}. */
  static int skipMagic(RandomAccessBytes source) throws IOException {
    byte[] magic = new byte[Long.BYTES];
    source.copyTo(0, magic, (int) Math.min(magic.length, source.getSize()));
    if (CodedInputStream.newInstance(magic).readFixed64() != Snapshot.MAGIC) {
      throw new IOException("the data is not a Tiller snapshot or backup");
    }
    return magic.length;
  }

  /**
   * Adds the complete messages from {@code startOffset}, and returns the offset after the last.
   * Throws early in a damaged range, whose bytes could be millions of short messages.
   */
  static long scanMessages(RandomAccessBytes source, long startOffset, List<StoredMessage> messages)
      throws IOException {
    byte[] prefix = new byte[MIN_STORED_BYTES];
    long size = source.getSize();
    long offset = startOffset;
    var reader = new Reader();
    int emptyCount = 0;
    while (size - offset >= MIN_STORED_BYTES) {
      source.copyTo(offset, prefix, prefix.length);
      int length = 0;
      int lengthBytes = 0;
      do {
        // No message reaches 256 MiB.
        if (lengthBytes == prefix.length - 1) {
          throw new IOException("the message at offset=%d has an invalid length".formatted(offset));
        }
        length |= (prefix[lengthBytes] & 0x7f) << (7 * lengthBytes);
      } while (prefix[lengthBytes++] < 0);
      long endOffset = offset + lengthBytes + length + Integer.BYTES;
      if (endOffset > size) {
        break;
      }
      messages.add(new StoredMessage(source, offset + lengthBytes, length, prefix[lengthBytes]));
      // Zeros are empty messages with valid checksums.
      emptyCount = length == 0 ? emptyCount + 1 : 0;
      if (emptyCount > MAX_CONSECUTIVE_EMPTY_COUNT) {
        throw new IOException("the snapshot has only zeros at offset=%d".formatted(offset));
      }
      if (messages.size() % VERIFICATION_INTERVAL == 0) {
        try {
          var _ = reader.readBytes(messages.getLast());
        } catch (UncheckedIOException exception) {
          throw exception.getCause();
        }
      }
      offset = endOffset;
    }
    return offset;
  }
}
