package dev.tiller.core.state.snapshot;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.ContentList;
import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ContentStore;
import dev.tiller.core.state.ContentStore.Chunk;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that the content section of a snapshot holds. That section is a sequence of changes,
 * so a later snapshot can reuse it and append only its own. See journal/incremental-snapshots.md.
 */
public final class ContentCheckpoint {
  /** The checkpoint of a section that has not been started. */
  public static final ContentCheckpoint NONE = new ContentCheckpoint(ContentStore.EMPTY, 0, false);

  private static final int CHUNKS_PER_LIST = 64;

  /** The serialized id, lengths and job count of a chunk. */
  private static final int CHUNK_OVERHEAD_BYTES = 25;

  private final ContentStore contents;
  private final long referenceSum;
  private final boolean isStarted;

  private ContentCheckpoint(ContentStore contents, long referenceSum, boolean isStarted) {
    this.contents = contents;
    this.referenceSum = referenceSum;
    this.isStarted = isStarted;
  }

  /** Returns the size of a content section that holds only the chunks of {@code state}. */
  public static long estimateSectionBytes(ClusterState state) {
    return state.contents.getByteCount() + state.contents.getChunkCount() * CHUNK_OVERHEAD_BYTES;
  }

  /**
   * Writes the changes from this checkpoint to {@code state}, in format version 3. {@link
   * Snapshot#writeRecords} completes the snapshot.
   *
   * @throws IOException also if the chunks are damaged in memory
   */
  public ContentCheckpoint appendChanges(ClusterState state, OutputStream stream)
      throws IOException {
    var output = new MessageWriter(stream);
    if (!isStarted) {
      output.writeMagic();
      output.writeMessage(
          SnapshotHeader.newBuilder().setFormatVersion(Snapshot.INCREMENTAL_VERSION).build());
    }
    ContentCheckpoint checkpoint = writeChanges(state, output);
    output.finishStream();
    return checkpoint;
  }

  /** The changes from {@link #NONE} are also the content section of format version 2. */
  ContentCheckpoint writeChanges(ClusterState state, MessageWriter output) throws IOException {
    var writer = new ChangeWriter(output);
    try {
      state.contents.chunks.forEachChange(contents.chunks, writer::addChange);
      writer.writeList();
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
    long newReferenceSum = referenceSum + writer.addedReferenceSum;
    if (writer.hasDamagedChunk || newReferenceSum != ContentStore.sumReferences(state.getJobs())) {
      throw new IOException("the stored content fails its checksums or reference counts");
    }
    return new ContentCheckpoint(state.contents, newReferenceSum, true);
  }

  private static final class ChangeWriter {
    private final MessageWriter output;
    private final ContentList.Builder list = ContentList.newBuilder();
    private long addedReferenceSum;
    private boolean hasDamagedChunk;

    ChangeWriter(MessageWriter output) {
      this.output = output;
    }

    void addChange(@Nullable Chunk old, @Nullable Chunk updated) {
      addedReferenceSum += updated == null ? 0 : updated.sumReferences();
      addedReferenceSum -= old == null ? 0 : old.sumReferences();
      int jobCount = updated == null ? 0 : updated.jobCount();
      if (old == null && updated != null) {
        hasDamagedChunk |= !updated.hasValidChecksum();
        list.addContents(updated.getId().toContent(updated.getData())).addJobCounts(jobCount);
      } else if (old != null && old.jobCount() != jobCount) {
        list.addContents(old.getId().toContent(ByteString.EMPTY)).addJobCounts(jobCount);
      }
      if (list.getContentsCount() == CHUNKS_PER_LIST) {
        writeList();
      }
    }

    /** Writes no empty list, which would end the section. */
    void writeList() {
      try {
        if (list.getContentsCount() > 0) {
          output.writeMessage(list.build());
          list.clear();
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
