package dev.tiller.core.state.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the bytes that a {@link MessageWriter} wrote, and yields the complete messages. */
public final class MessageBuffer {
  /** An empty message takes this much, and no length takes more. */
  private static final int MIN_MESSAGE_BYTES = 1 + Integer.BYTES;

  private byte[] buffer = new byte[0];
  private int takenByteCount;
  private int byteCount;
  private boolean hasMagic;

  int getByteCount() {
    return byteCount - takenByteCount;
  }

  public void addBytes(ByteString bytes) {
    if (takenByteCount > 0) {
      byteCount -= takenByteCount;
      System.arraycopy(buffer, takenByteCount, buffer, 0, byteCount);
      takenByteCount = 0;
    }
    if (buffer.length - byteCount < bytes.size()) {
      buffer = Arrays.copyOf(buffer, Math.max(byteCount + bytes.size(), buffer.length * 3 / 2));
    }
    bytes.copyTo(buffer, byteCount);
    byteCount += bytes.size();
  }

  /**
   * Removes the complete messages, and verifies their checksums. They are views of the buffer, and
   * valid until the next {@link #addBytes}.
   */
  public List<ByteString> takeMessages() throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(buffer, 0, byteCount);
    input.skipRawBytes(takenByteCount);
    if (!hasMagic && (byteCount < Long.BYTES || input.readFixed64() != Snapshot.MAGIC)) {
      throw new IOException("the data is not a Tiller snapshot or backup");
    }
    hasMagic = true;
    List<ByteString> messages = new ArrayList<>();
    int offset = input.getTotalBytesRead();
    while (byteCount - offset >= MIN_MESSAGE_BYTES) {
      int length = input.readRawVarint32();
      if (length > byteCount - input.getTotalBytesRead() - Integer.BYTES) {
        break;
      }
      int startOffset = input.getTotalBytesRead();
      input.skipRawBytes(length);
      if (input.readFixed32() != Snapshot.computeChecksum(buffer, startOffset, length)) {
        throw new IOException("a message of %d bytes fails its checksum".formatted(length));
      }
      messages.add(UnsafeByteOperations.unsafeWrap(buffer, startOffset, length));
      offset = input.getTotalBytesRead();
    }
    takenByteCount = offset;
    return messages;
  }
}
