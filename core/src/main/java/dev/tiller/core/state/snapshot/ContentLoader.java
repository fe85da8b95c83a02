package dev.tiller.core.state.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.ContentList;
import dev.tiller.core.state.ContentStore;
import dev.tiller.core.state.ContentStore.Chunk;
import dev.tiller.core.state.InvariantViolationException;
import dev.tiller.core.state.collections.HashTrie;
import dev.tiller.core.state.collections.ListMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds a {@link ContentStore} from the changes that {@link ContentCheckpoint} wrote. It sorts
 * them by the trie's partition, and builds the partitions in parallel. See
 * journal/snapshot-load.md.
 */
final class ContentLoader {
  private final ListMapper mapper;
  private final List<List<Chunk>> changesByPartition = new ArrayList<>();

  ContentLoader(ListMapper mapper) {
    this.mapper = mapper;
    for (int index = 0; index < HashTrie.PARTITION_COUNT; index++) {
      changesByPartition.add(new ArrayList<>());
    }
  }

  /** Each of {@code messages} is a serialized {@link ContentList}. */
  void addMessages(List<ByteString> messages) {
    for (List<Chunk> changes : mapper.mapAll(messages, ContentLoader::decodeChunks)) {
      for (Chunk change : changes) {
        changesByPartition
            .get(ContentStore.EMPTY.chunks.getPartitionIndex(change.getId()))
            .add(change);
      }
    }
  }

  ContentStore buildStore() {
    List<ContentStore> partitions = mapper.mapAll(changesByPartition, ContentLoader::applyChanges);
    changesByPartition.clear();
    return new ContentStore(
        HashTrie.joinPartitions(partitions.stream().map(partition -> partition.chunks).toList()),
        partitions.stream().mapToLong(ContentStore::getByteCount).sum());
  }

  private static ContentStore applyChanges(List<Chunk> changes) {
    HashTrie<ContentId, Chunk> chunks = ContentStore.EMPTY.chunks.createEditable();
    long byteCount = 0;
    for (Chunk change : changes) {
      ContentId id = change.getId();
      if (change.bytes().length > 0) {
        chunks = chunks.with(id, change);
        byteCount += change.bytes().length;
        continue;
      }
      // Without data, it changes the job count of an earlier chunk.
      Chunk old = chunks.get(id);
      if (old == null) {
        throw new InvariantViolationException("content=%s has a job count but no data", id);
      }
      boolean isDeleted = change.jobCount() == 0;
      chunks = chunks.with(id, isDeleted ? null : old.addJobs(change.jobCount() - old.jobCount()));
      byteCount -= isDeleted ? old.bytes().length : 0;
    }
    return new ContentStore(chunks.freeze(), byteCount);
  }

  private static List<Chunk> decodeChunks(ByteString bytes) {
    try {
      // Chunk.create copies the data, so no alias of the reused buffer remains.
      CodedInputStream aliasing = bytes.newCodedInput();
      aliasing.enableAliasing(true);
      ContentList list = ContentList.parseFrom(aliasing);
      List<Chunk> chunks = new ArrayList<>(list.getContentsCount());
      for (int index = 0; index < list.getContentsCount(); index++) {
        chunks.add(Chunk.create(list.getContents(index), list.getJobCounts(index)));
      }
      return chunks;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
