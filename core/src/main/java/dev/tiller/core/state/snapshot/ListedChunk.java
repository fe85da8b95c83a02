package dev.tiller.core.state.snapshot;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.tiller.core.model.Content;
import dev.tiller.core.model.ContentList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** An element of a serialized {@link ContentList}, with the position of its data for the data. */
final class ListedChunk {
  long idHigh;
  long idLow;
  int dataOffset;
  int length;
  int jobCount;

  private ListedChunk() {}

  static List<ListedChunk> parseList(byte[] bytes, int byteCount) {
    List<ListedChunk> chunks = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(bytes, 0, byteCount);
    try {
      while (!input.isAtEnd()) {
        int fieldNumber = WireFormat.getTagFieldNumber(input.readTag());
        int oldLimit = input.pushLimit(input.readRawVarint32());
        if (fieldNumber == ContentList.CONTENTS_FIELD_NUMBER) {
          chunks.add(parseContent(input));
        } else {
          for (ListedChunk chunk : chunks) {
            chunk.jobCount = input.readInt32();
          }
        }
        input.popLimit(oldLimit);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return chunks;
  }

  private static ListedChunk parseContent(CodedInputStream input) throws IOException {
    var chunk = new ListedChunk();
    while (!input.isAtEnd()) {
      switch (WireFormat.getTagFieldNumber(input.readTag())) {
        case Content.ID_HIGH_FIELD_NUMBER -> chunk.idHigh = input.readFixed64();
        case Content.ID_LOW_FIELD_NUMBER -> chunk.idLow = input.readFixed64();
        case Content.DATA_FIELD_NUMBER -> {
          chunk.length = input.readRawVarint32();
          chunk.dataOffset = input.getTotalBytesRead();
          input.skipRawBytes(chunk.length);
        }
        default -> throw new IOException("a content has the unknown tag=" + input.getLastTag());
      }
    }
    return chunk;
  }
}
