package dev.tiller.core.state.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.core.model.ContentList;
import dev.tiller.core.state.ChunkData;
import dev.tiller.core.state.ContentStore;
import dev.tiller.core.state.ContentStore.Chunk;
import dev.tiller.core.state.RandomAccessBytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the content section of one round: new chunks, new job counts and deletions. */
final class ContentWriter {
  private static final int CHUNKS_PER_LIST = 64;

  private final MessageWriter output;
  private final ContentList.Builder list = ContentList.newBuilder();
  private final List<ChunkData> writtenChunks = new ArrayList<>();
  private final LongList writtenOffsets = new LongArrayList();
  private long addedReferenceSum;
  private boolean hasDamagedChunk;

  ContentWriter(MessageWriter output) {
    this.output = output;
  }

  /**
   * {@code expectedReferenceSum} is what {@link ContentStore#sumReferences} has gained.
   *
   * @throws IOException also if the chunks are damaged
   */
  void writeSection(ContentStore before, ContentStore after, long expectedReferenceSum)
      throws IOException {
    try {
      after.chunks.forEachChange(before.chunks, this::addChange);
      writeList();
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
    if (hasDamagedChunk || addedReferenceSum != expectedReferenceSum) {
      throw new DamagedStateException("the stored content fails its checksums or reference counts");
    }
    output.endSection();
  }

  /** {@code bytes} is everything that {@code output} has written. */
  ChunkFile moveChunksTo(RandomAccessBytes bytes) {
    var file = new ChunkFile(bytes);
    file.addChunks(writtenChunks);
    for (int index = 0; index < writtenChunks.size(); index++) {
      writtenChunks.get(index).moveToFile(bytes, writtenOffsets.getLong(index));
    }
    return file;
  }

  private void addChange(@Nullable Chunk old, @Nullable Chunk updated) {
    addedReferenceSum += updated == null ? 0 : updated.sumReferences();
    addedReferenceSum -= old == null ? 0 : old.sumReferences();
    int jobCount = updated == null ? 0 : updated.jobCount();
    if (old == null && updated != null) {
      byte[] bytes = updated.data().readBytes();
      hasDamagedChunk |= !updated.data().matchesChecksum(bytes);
      writtenChunks.add(updated.data());
      list.addContents(updated.getId().toContent(UnsafeByteOperations.unsafeWrap(bytes)))
          .addJobCounts(jobCount);
    } else if (old != null && old.jobCount() != jobCount) {
      list.addContents(old.getId().toContent(ByteString.EMPTY)).addJobCounts(jobCount);
    }
    if (list.getContentsCount() == CHUNKS_PER_LIST) {
      writeList();
    }
  }

  /** Writes no empty list, which would end the section. */
  private void writeList() {
    if (list.getContentsCount() == 0) {
      return;
    }
    byte[] bytes = list.build().toByteArray();
    list.clear();
    try {
      long offset = output.writeMessage(bytes);
      for (ListedChunk chunk : ListedChunk.parseList(bytes, bytes.length)) {
        if (chunk.length > 0) {
          writtenOffsets.add(offset + chunk.dataOffset);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
