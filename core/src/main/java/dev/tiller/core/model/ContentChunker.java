package dev.tiller.core.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Cuts a serialized command, env and files into chunks whose boundaries depend only on nearby
 * bytes, so that a small change yields few new chunks. The boundaries are part of the stored
 * format: equal templates must yield equal ids. See journal/stored-content.md.
 */
final class ContentChunker {
  /** Smaller elements are grouped, into chunks of twice this size on average. */
  private static final int MIN_CHUNK_BYTES = 256;

  private static final int MIN_SPLIT_VALUE_BYTES = 2 << 10;

  /** Larger values get chunks that are eight times as large, which keeps the list of ids short. */
  private static final int MIN_LARGE_VALUE_BYTES = 32 << 10;

  private static final int MAX_CHUNK_FACTOR = 8;
  private static final long[] GEAR_TABLE =
      LongStream.rangeClosed(1, 256).map(HashCommon::murmurHash3).toArray();

  private final byte[] bytes;
  private final List<Content> chunks = new ArrayList<>();
  private int chunkStart;
  private int position;

  private ContentChunker(byte[] bytes) {
    this.bytes = bytes;
  }

  /** {@code body} has no fields but command, env and files. */
  static List<Content> splitBody(TaskTemplate body) {
    ContentChunker chunker = new ContentChunker(body.toByteArray());
    for (String argument : body.getCommandList()) {
      chunker.addElement(
          CodedOutputStream.computeStringSize(TaskTemplate.COMMAND_FIELD_NUMBER, argument), "");
    }
    for (Variable variable : body.getEnvList()) {
      chunker.addElement(
          CodedOutputStream.computeMessageSize(TaskTemplate.ENV_FIELD_NUMBER, variable),
          variable.getName());
    }
    for (InlineFile file : body.getFilesList()) {
      chunker.addElement(
          CodedOutputStream.computeMessageSize(TaskTemplate.FILES_FIELD_NUMBER, file),
          file.getPath());
    }
    chunker.endChunk();
    return chunker.chunks;
  }

  private void addElement(int byteCount, String name) {
    int end = position + byteCount;
    if (byteCount >= MIN_SPLIT_VALUE_BYTES) {
      position = findValueStart(name);
      endChunk();
      splitValue(end);
    } else if (byteCount >= MIN_CHUNK_BYTES) {
      endChunk();
      position = end;
      endChunk();
    } else {
      position = end;
      // The name decides, so that a new value rarely moves a boundary.
      if (position - chunkStart >= MIN_CHUNK_BYTES
          && (HashCommon.murmurHash3(name.hashCode()) & (MIN_CHUNK_BYTES - 1)) < byteCount) {
        endChunk();
      }
    }
  }

  /** Skips the element's name and lengths, which change whenever the value's length does. */
  private int findValueStart(String name) {
    int valueStart = skipFieldHeader(position);
    return name.isEmpty()
        ? valueStart
        : Math.min(
            position + MIN_CHUNK_BYTES,
            skipFieldHeader(valueStart + CodedOutputStream.computeStringSize(1, name)));
  }

  /** Skips a tag of one byte and a length. */
  private int skipFieldHeader(int start) {
    int index = start + 1;
    while (index < bytes.length && bytes[index] < 0) {
      index++;
    }
    return index + 1;
  }

  /** Cuts where the high bits of a rolling hash of the last 64 bytes are 0. */
  private void splitValue(int end) {
    int minBytes = end - position < MIN_LARGE_VALUE_BYTES ? MIN_CHUNK_BYTES : 8 * MIN_CHUNK_BYTES;
    int shift = Long.SIZE - Integer.numberOfTrailingZeros(2 * minBytes);
    long hash = 0;
    while (position < end) {
      hash = (hash << 1) + GEAR_TABLE[bytes[position++] & 0xff];
      int length = position - chunkStart;
      if ((hash >>> shift == 0 && length >= minBytes) || length >= MAX_CHUNK_FACTOR * minBytes) {
        endChunk();
      }
    }
    endChunk();
  }

  private void endChunk() {
    if (position > chunkStart) {
      int length = position - chunkStart;
      ByteString data = UnsafeByteOperations.unsafeWrap(bytes, chunkStart, length);
      chunks.add(ContentId.hashData(bytes, chunkStart, length).toContent(data));
      chunkStart = position;
    }
  }
}
