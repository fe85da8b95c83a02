package dev.tiller.core.state.snapshot;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.OutputStream;

/** Writes the messages of a snapshot, each with its length and checksum. */
final class MessageWriter {
  private final CodedOutputStream output;

  MessageWriter(OutputStream stream) {
    output = CodedOutputStream.newInstance(stream, Snapshot.BUFFER_BYTES);
  }

  void writeMagic() throws IOException {
    output.writeFixed64NoTag(Snapshot.MAGIC);
  }

  void writeMessage(MessageLite message) throws IOException {
    writeMessage(message.toByteArray());
  }

  void writeMessage(byte[] bytes) throws IOException {
    output.writeByteArrayNoTag(bytes);
    output.writeFixed32NoTag(Snapshot.computeChecksum(bytes, 0, bytes.length));
  }

  void finishStream() throws IOException {
    output.flush();
  }
}
