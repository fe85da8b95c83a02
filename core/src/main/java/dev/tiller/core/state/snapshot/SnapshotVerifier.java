package dev.tiller.core.state.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.core.model.SnapshotHeader;
import java.io.IOException;

/** Checks a serialized {@link Snapshot} without the memory that its state would take. */
public final class SnapshotVerifier {
  private SnapshotVerifier() {}

  /** Throws if {@code bytes} is truncated, fails a checksum or is not a snapshot. */
  public static void verifySnapshot(byte[] bytes) throws IOException {
    var buffer = new MessageBuffer();
    boolean hasHeader = false;
    // An empty message ends each section. Format version 1 has no section of contents.
    int remainingSectionCount = 1;
    for (int offset = 0; offset < bytes.length; ) {
      int length = Math.min(Snapshot.BUFFER_BYTES, bytes.length - offset);
      buffer.addBytes(UnsafeByteOperations.unsafeWrap(bytes, offset, length));
      offset += length;
      for (ByteString message : buffer.takeMessages()) {
        if (!hasHeader) {
          hasHeader = true;
          remainingSectionCount = SnapshotHeader.parseFrom(message).getFormatVersion() > 1 ? 2 : 1;
        } else if (message.isEmpty()) {
          remainingSectionCount--;
        }
      }
    }
    if (remainingSectionCount != 0 || buffer.getByteCount() > 0) {
      throw new IOException("the snapshot is truncated after %d bytes".formatted(bytes.length));
    }
  }
}
