package dev.tiller.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.core.model.Content;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.collections.HashTrie;
import dev.tiller.core.state.collections.ListMapper;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.io.IOError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The chunks of all packed specs, each stored once for as long as a job refers to it. Immutable.
 * Chunks are not in the digest, because the ids in the versions determine them.
 */
public final class ContentStore {
  public static final ContentStore EMPTY =
      new ContentStore(HashTrie.createEmpty(Chunk::getId, ContentId::low), 0);

  /** {@code jobCount} counts jobs and not versions, so that an update touches few chunks. */
  public record Chunk(long idHigh, long idLow, ChunkData data, int jobCount) {
    public static Chunk create(Content content, int jobCount) {
      var data = new ChunkData(content.getData().toByteArray());
      return new Chunk(content.getIdHigh(), content.getIdLow(), data, jobCount);
    }

    public ContentId getId() {
      return new ContentId(idHigh, idLow);
    }

    public Chunk addJobs(int count) {
      return new Chunk(idHigh, idLow, data, jobCount + count);
    }

    /** Returns this chunk's term of {@link #sumReferences}. */
    public long sumReferences() {
      return (idHigh ^ idLow) * jobCount;
    }
  }

  /** Holds nearly every chunk. */
  private static final int BUFFER_BYTES = 32 << 10;

  public final HashTrie<ContentId, Chunk> chunks;
  private final long byteCount;

  public ContentStore(HashTrie<ContentId, Chunk> chunks, long byteCount) {
    this.chunks = chunks;
    this.byteCount = byteCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  public long getChunkCount() {
    return chunks.size();
  }

  /**
   * Returns unverified bytes, for a receiver that hashes them. Throws {@link IllegalStateException}
   * if no version of this state refers to {@code id}.
   */
  public ByteString getData(ContentId id) {
    return UnsafeByteOperations.unsafeWrap(getChunk(id).data.readBytes());
  }

  /**
   * The same, but it also throws if the chunk has changed. For a chunk in a file that is an {@link
   * IOError}, so that no leader blames a job for the failure of its own disk.
   */
  public ByteString getVerifiedData(ContentId id) {
    ChunkData data = getChunk(id).data;
    byte[] bytes = data.readBytes();
    if (data.matchesChecksum(bytes)) {
      return UnsafeByteOperations.unsafeWrap(bytes);
    }
    if (data.isInHeap()) {
      throw new IllegalStateException(
          "content=%s is damaged in this server's memory".formatted(id));
    }
    throw new IOError(
        new IOException("content=%s is damaged in this server's snapshot".formatted(id)));
  }

  private Chunk getChunk(ContentId id) {
    Chunk chunk = chunks.get(id);
    if (chunk == null) {
      throw new IllegalStateException("content=%s is missing".formatted(id));
    }
    return chunk;
  }

  /**
   * Returns the distinct {@code contents} that a write must carry.
   *
   * @param stored a template of this state. Its ids need no search of the store
   */
  public List<Content> selectMissing(List<Content> contents, TaskTemplate stored) {
    if (contents.isEmpty()) {
      return contents;
    }
    Set<ContentId> candidateIds = new ObjectOpenHashSet<>(contents.size());
    for (Content content : contents) {
      candidateIds.add(ContentId.of(content));
    }
    ContentId.removeListedIds(candidateIds, stored);
    List<Content> missing = new ArrayList<>(candidateIds.size());
    for (Content content : contents) {
      ContentId id = ContentId.of(content);
      if (candidateIds.remove(id) && chunks.get(id) == null) {
        missing.add(content);
      }
    }
    return missing;
  }

  /** Returns the chunks that {@code change} needs and this store lacks, from {@code source}. */
  public List<Content> copyMissing(ContentChange change, ContentStore source) {
    return listMissingIds(change).stream().map(id -> id.toContent(source.getData(id))).toList();
  }

  /** Returns the ids that {@code change} adds, and that neither it nor this store supplies. */
  public List<ContentId> listMissingIds(ContentChange change) {
    List<ContentId> missingIds = new ArrayList<>(0);
    for (ContentId id : change.addedIds()) {
      if (!change.suppliedChunks().containsKey(id) && chunks.get(id) == null) {
        missingIds.add(id);
      }
    }
    return missingIds;
  }

  /** {@code change} must supply each chunk that it adds and this store lacks. */
  public ContentStore applyChange(ContentChange change) {
    if (change.isEmpty()) {
      return this;
    }
    var editor = new Editor(this);
    change.addedIds().forEach(id -> editor.addReference(id, change));
    change.removedIds().forEach(editor::removeReference);
    return new ContentStore(editor.chunks, editor.byteCount);
  }

  /** The same for changes of different jobs, in any order: all additions precede the removals. */
  public ContentStore applyChanges(List<ContentChange> changes, ListMapper mapper) {
    List<List<Consumer<Editor>>> editsByPartition = new ArrayList<>();
    for (int index = 0; index < HashTrie.PARTITION_COUNT; index++) {
      editsByPartition.add(new ArrayList<>());
    }
    for (ContentChange change : changes) {
      for (ContentId id : change.addedIds()) {
        editsByPartition
            .get(chunks.getPartitionIndex(id))
            .add(editor -> editor.addReference(id, change));
      }
    }
    for (ContentChange change : changes) {
      for (ContentId id : change.removedIds()) {
        editsByPartition
            .get(chunks.getPartitionIndex(id))
            .add(editor -> editor.removeReference(id));
      }
    }
    List<Editor> editors =
        mapper.mapAll(
            editsByPartition,
            edits -> {
              var editor = new Editor(this);
              edits.forEach(edit -> edit.accept(editor));
              return editor;
            });
    return new ContentStore(
        chunks.replacePartitions(editors.stream().map(editor -> editor.chunks).toList()),
        byteCount + editors.stream().mapToLong(editor -> editor.byteCount - byteCount).sum());
  }

  private static final class Editor {
    HashTrie<ContentId, Chunk> chunks;
    long byteCount;

    Editor(ContentStore store) {
      chunks = store.chunks;
      byteCount = store.byteCount;
    }

    void addReference(ContentId id, ContentChange change) {
      Chunk chunk = chunks.get(id);
      if (chunk == null) {
        chunk = change.suppliedChunks().get(id);
        if (chunk == null) {
          throw new InvariantViolationException("content=%s is missing or has another hash", id);
        }
        byteCount += chunk.data.getLength();
      }
      chunks = chunks.with(id, chunk.addJobs(1));
    }

    void removeReference(ContentId id) {
      Chunk chunk = chunks.get(id);
      if (chunk != null) {
        chunks = chunks.with(id, chunk.jobCount > 1 ? chunk.addJobs(-1) : null);
        byteCount -= chunk.jobCount > 1 ? 0 : chunk.data.getLength();
      }
    }
  }

  /** Returns whether the store holds exactly the chunks of {@code jobs}, undamaged. */
  public boolean isIntact(Iterable<JobState> jobs) {
    long referenceSum = sumReferences(jobs);
    byte[] buffer = new byte[BUFFER_BYTES];
    for (Chunk chunk : chunks) {
      referenceSum -= chunk.sumReferences();
      if (!chunk.data.isIntact(buffer)) {
        return false;
      }
    }
    return referenceSum == 0;
  }

  /** Returns a sum over the ids that each of {@code jobs} refers to, which needs no table. */
  public static long sumReferences(Iterable<JobState> jobs) {
    long referenceSum = 0;
    for (JobState job : jobs) {
      for (ContentId id : ContentChange.findExclusiveIds(job.versions(), List.of())) {
        referenceSum += id.high() ^ id.low();
      }
    }
    return referenceSum;
  }
}
