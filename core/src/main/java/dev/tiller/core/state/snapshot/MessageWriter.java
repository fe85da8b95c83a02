package dev.tiller.core.state.snapshot;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.tiller.core.state.ChunkData;
import java.io.IOException;
import java.io.OutputStream;

/** Writes the messages of a snapshot, each with its length and checksum. */
final class MessageWriter {
  private final CodedOutputStream output;
  private long offset;

  MessageWriter(OutputStream stream) {
    output = CodedOutputStream.newInstance(stream, Snapshot.BUFFER_BYTES);
  }

  void writeMagic() throws IOException {
    output.writeFixed64NoTag(Snapshot.MAGIC);
    offset += Long.BYTES;
  }

  void writeMessage(MessageLite message) throws IOException {
    var _ = writeMessage(message.toByteArray());
  }

  /** Returns the offset of {@code bytes} in the stream. */
  long writeMessage(byte[] bytes) throws IOException {
    output.writeByteArrayNoTag(bytes);
    output.writeFixed32NoTag(ChunkData.computeChecksum(bytes, 0, bytes.length));
    offset += CodedOutputStream.computeByteArraySizeNoTag(bytes) + Integer.BYTES;
    return offset - Integer.BYTES - bytes.length;
  }

  void endSection() throws IOException {
    var _ = writeMessage(new byte[0]);
  }

  void finishStream() throws IOException {
    output.flush();
  }
}
