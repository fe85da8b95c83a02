package dev.tiller.core.state.snapshot;

import com.google.common.collect.Lists;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.state.ChunkData;
import dev.tiller.core.state.ContentStore;
import dev.tiller.core.state.ContentStore.Chunk;
import dev.tiller.core.state.InvariantViolationException;
import dev.tiller.core.state.collections.HashTrie;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.collections.Partitioned;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link ContentStore} by partition, from the changes that {@link ContentWriter} wrote.
 */
final class ContentLoader {
  private static final int MESSAGES_PER_TASK = 16;

  /** Marks a change of the job count of an earlier chunk. */
  private static final ChunkData NO_DATA = new ChunkData(new byte[0]);

  private final ListMapper mapper;
  private final List<Partitioned<Chunk>> changes = new ArrayList<>();

  ContentLoader(ListMapper mapper) {
    this.mapper = mapper;
  }

  /** The chunks stay in {@code file}, which has the messages. Without one they are copied. */
  void addMessages(List<StoredMessage> messages, @Nullable ChunkFile file) {
    changes.addAll(
        mapper.mapAll(
            Lists.partition(messages, MESSAGES_PER_TASK), group -> decodeChunks(group, file)));
  }

  ContentStore buildStore() {
    List<ContentStore> partitions =
        Partitioned.mapPartitions(mapper, changes, ContentLoader::applyChanges);
    changes.clear();
    return new ContentStore(
        HashTrie.joinPartitions(partitions.stream().map(partition -> partition.chunks).toList()),
        partitions.stream().mapToLong(ContentStore::getByteCount).sum());
  }

  @SuppressWarnings("ReferenceEquality")
  private static ContentStore applyChanges(List<Chunk> changes) {
    HashTrie<ContentId, Chunk> chunks = ContentStore.EMPTY.chunks.createEditable();
    long byteCount = 0;
    for (Chunk change : changes) {
      ContentId id = change.getId();
      if (change.data() != NO_DATA) {
        chunks = chunks.with(id, change);
        byteCount += change.data().getLength();
        continue;
      }
      Chunk old = chunks.get(id);
      if (old == null) {
        throw new InvariantViolationException("content=%s has a job count but no data", id);
      }
      boolean isDeleted = change.jobCount() == 0;
      chunks = chunks.with(id, isDeleted ? null : old.addJobs(change.jobCount() - old.jobCount()));
      byteCount -= isDeleted ? old.data().getLength() : 0;
    }
    return new ContentStore(chunks.freeze(), byteCount);
  }

  private static Partitioned<Chunk> decodeChunks(
      List<StoredMessage> messages, @Nullable ChunkFile file) {
    var reader = new StoredMessage.Reader();
    var chunks = new Partitioned<Chunk>();
    List<ChunkData> mapped = new ArrayList<>();
    for (StoredMessage message : messages) {
      byte[] bytes = reader.readBytes(message);
      for (ListedChunk listed : ListedChunk.parseList(bytes, message.length())) {
        int start = listed.dataOffset;
        ChunkData data;
        if (listed.length == 0) {
          data = NO_DATA;
        } else if (file == null) {
          data = new ChunkData(Arrays.copyOfRange(bytes, start, start + listed.length));
        } else {
          int checksum = ChunkData.computeChecksum(bytes, start, listed.length);
          data = new ChunkData(file.getBytes(), message.offset() + start, listed.length, checksum);
          mapped.add(data);
        }
        var chunk = new Chunk(listed.idHigh, listed.idLow, data, listed.jobCount);
        chunks.addValue(ContentStore.EMPTY.chunks.getPartitionIndex(chunk.getId()), chunk);
      }
    }
    if (file != null) {
      file.addChunks(mapped);
    }
    return chunks;
  }
}
