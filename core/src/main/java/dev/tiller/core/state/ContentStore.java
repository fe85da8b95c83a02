package dev.tiller.core.state;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.Content;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.JobVersion;
import io.lacuna.bifurcan.IMap;
import io.lacuna.bifurcan.Map;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * The chunks of all packed specs, each stored once for as long as a job refers to it. Immutable.
 * Chunks are not in the digest, because the ids in the versions determine them.
 */
public final class ContentStore {
  static final ContentStore EMPTY =
      new ContentStore(new Map<>(ContentId::low, ContentId::equals), 0);

  /** {@code jobCount} counts jobs and not versions, so that an update touches few chunks. */
  record Chunk(ByteString data, int checksum, int jobCount) {
    static Chunk create(ByteString data) {
      return new Chunk(data, computeChecksum(data), 0);
    }

    boolean isIntact() {
      return checksum == computeChecksum(data);
    }

    private static int computeChecksum(ByteString data) {
      CRC32C checksum = new CRC32C();
      checksum.update(data.toByteArray());
      return (int) checksum.getValue();
    }
  }

  final IMap<ContentId, Chunk> chunks;
  private final long byteCount;

  ContentStore(IMap<ContentId, Chunk> chunks, long byteCount) {
    this.chunks = chunks;
    this.byteCount = byteCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  public long getChunkCount() {
    return chunks.size();
  }

  /** Throws {@link IllegalStateException} if no version of this state refers to {@code id}. */
  public ByteString getData(ContentId id) {
    Chunk chunk = chunks.get(id, null);
    if (chunk == null) {
      throw new IllegalStateException("content=%s is missing".formatted(id));
    }
    return chunk.data;
  }

  /** Returns the distinct {@code contents} that a write must carry. */
  public List<Content> selectMissing(List<Content> contents) {
    Set<ContentId> seenIds = new HashSet<>();
    return contents.stream()
        .filter(content -> {
          ContentId id = ContentId.of(content);
          return seenIds.add(id) && !chunks.contains(id);
        })
        .toList();
  }

  /**
   * Returns the store after one job's versions change from {@code oldVersions}.
   *
   * @param supplied includes each chunk of {@code newVersions} that this store lacks
   */
  ContentStore replaceVersions(
      List<JobVersion> oldVersions, List<JobVersion> newVersions, List<Content> supplied) {
    Set<ContentId> oldIds = collectIds(oldVersions);
    Set<ContentId> newIds = collectIds(newVersions);
    if (oldIds.isEmpty() && newIds.isEmpty()) {
      return this;
    }
    var suppliedData = new HashMap<ContentId, ByteString>();
    supplied.forEach(content -> suppliedData.put(ContentId.of(content), content.getData()));
    IMap<ContentId, Chunk> updated = chunks;
    long newByteCount = byteCount;
    for (ContentId id : newIds) {
      if (oldIds.remove(id)) {
        continue;
      }
      Chunk chunk = updated.get(id, null);
      if (chunk == null) {
        ByteString data = suppliedData.get(id);
        if (data == null || !ContentId.hashData(data).equals(id)) {
          throw new InvariantViolationException("content=%s is missing or has another hash", id);
        }
        chunk = Chunk.create(data);
        newByteCount += data.size();
      }
      updated = updated.put(id, new Chunk(chunk.data, chunk.checksum, chunk.jobCount + 1));
    }
    for (ContentId id : oldIds) {
      Chunk chunk = updated.get(id, null);
      if (chunk != null && chunk.jobCount > 1) {
        updated = updated.put(id, new Chunk(chunk.data, chunk.checksum, chunk.jobCount - 1));
      } else if (chunk != null) {
        updated = updated.remove(id);
        newByteCount -= chunk.data.size();
      }
    }
    return new ContentStore(updated, newByteCount);
  }

  /** Returns whether the store holds exactly the chunks of {@code jobs}, undamaged. */
  boolean isIntact(Iterable<JobState> jobs) {
    var jobCounts = new Object2IntOpenHashMap<ContentId>();
    for (JobState job : jobs) {
      collectIds(job.versions()).forEach(id -> jobCounts.addTo(id, 1));
    }
    for (var entry : chunks) {
      if (entry.value().jobCount != jobCounts.getInt(entry.key()) || !entry.value().isIntact()) {
        return false;
      }
    }
    return jobCounts.size() == chunks.size();
  }

  private static Set<ContentId> collectIds(List<JobVersion> versions) {
    Set<ContentId> ids = new HashSet<>();
    ByteString previousIds = ByteString.EMPTY;
    for (JobVersion version : versions) {
      ByteString versionIds = version.getSpec().getTask().getContentIds();
      if (!versionIds.equals(previousIds)) {
        ids.addAll(ContentId.listIds(version.getSpec().getTask()));
        previousIds = versionIds;
      }
    }
    return ids;
  }
}
