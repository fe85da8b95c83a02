package dev.tiller.core.model;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The first 128 bits of the SHA-256 of a chunk, so that no user can name another's content. */
public record ContentId(long high, long low) {
  static final int BYTES = 2 * Long.BYTES;

  public static ContentId of(Content content) {
    return new ContentId(content.getIdHigh(), content.getIdLow());
  }

  public static ContentId hashData(ByteString data) {
    return hashData(data.toByteArray());
  }

  public static ContentId hashData(byte[] data) {
    return hashData(data, 0, data.length);
  }

  static ContentId hashData(byte[] data, int offset, int length) {
    ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashBytes(data, offset, length).asBytes());
    return new ContentId(hash.getLong(), hash.getLong());
  }

  /** Returns the ids of the chunks of {@code template}, in order. An id may repeat. */
  public static List<ContentId> listIds(TaskTemplate template) {
    ByteBuffer bytes = template.getContentIds().asReadOnlyByteBuffer();
    List<ContentId> ids = new ArrayList<>(bytes.remaining() / BYTES);
    while (bytes.hasRemaining()) {
      ids.add(new ContentId(bytes.getLong(), bytes.getLong()));
    }
    return ids;
  }

  /** Removes the ids that {@code template} lists from {@code ids}. */
  public static void removeListedIds(Set<ContentId> ids, TaskTemplate template) {
    // A Bloom filter of one word. Most calls look for one or two ids, so it rejects nearly all.
    long filter = 0;
    for (ContentId id : ids) {
      filter |= 1L << id.high;
    }
    ByteBuffer bytes = template.getContentIds().asReadOnlyByteBuffer();
    for (int offset = bytes.position(); offset < bytes.limit(); offset += BYTES) {
      long high = bytes.getLong(offset);
      if ((filter & 1L << high) != 0) {
        ids.remove(new ContentId(high, bytes.getLong(offset + Long.BYTES)));
      }
    }
  }

  public Content toContent(ByteString data) {
    return Content.newBuilder().setIdHigh(high).setIdLow(low).setData(data).build();
  }

  @Override
  public String toString() {
    return "%016x%016x".formatted(high, low);
  }
}
