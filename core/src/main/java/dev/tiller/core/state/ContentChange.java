package dev.tiller.core.state;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.Content;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.state.ContentStore.Chunk;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The references to chunks that one job gains and loses. Computing it needs no {@link
 * ContentStore}, so partitions do that concurrently.
 *
 * @param suppliedChunks the supplied chunks of {@code addedIds} whose hash is their id
 */
public record ContentChange(
    Set<ContentId> addedIds, Set<ContentId> removedIds, Map<ContentId, Chunk> suppliedChunks) {
  public static final ContentChange NONE = new ContentChange(Set.of(), Set.of(), Map.of());

  public static ContentChange compareVersions(
      List<JobVersion> oldVersions, List<JobVersion> newVersions, List<Content> supplied) {
    Set<ContentId> addedIds = findExclusiveIds(newVersions, oldVersions);
    Set<ContentId> removedIds = findExclusiveIds(oldVersions, newVersions);
    return addedIds.isEmpty() && removedIds.isEmpty()
        ? NONE
        : new ContentChange(addedIds, removedIds, Map.of()).supplyContents(supplied);
  }

  public ContentChange supplyContents(List<Content> contents) {
    Map<ContentId, Chunk> chunks = new HashMap<>(suppliedChunks);
    for (Content content : contents) {
      ContentId id = ContentId.of(content);
      if (addedIds.contains(id)) {
        Chunk chunk = Chunk.create(content, 0);
        chunks.compute(
            id, (_, _) -> ContentId.hashData(chunk.data().readBytes()).equals(id) ? chunk : null);
      }
    }
    return new ContentChange(addedIds, removedIds, chunks);
  }

  public boolean isEmpty() {
    return addedIds.isEmpty() && removedIds.isEmpty();
  }

  /** Returns the ids that occur in {@code versions} and not in {@code others}. */
  static Set<ContentId> findExclusiveIds(List<JobVersion> versions, List<JobVersion> others) {
    Set<ContentId> ids = null;
    for (int index = 0; index < versions.size(); index++) {
      JobVersion version = versions.get(index);
      if (!hasSameIds(others, version)) {
        ids = ids == null ? new ObjectOpenHashSet<>() : ids;
        ids.addAll(ContentId.listIds(version.getSpec().getTask()));
      }
    }
    for (int index = others.size() - 1; index >= 0 && ids != null && !ids.isEmpty(); index--) {
      ContentId.removeListedIds(ids, others.get(index).getSpec().getTask());
    }
    return ids == null ? Set.of() : ids;
  }

  /** Returns whether {@code version} has no ids, or the same as one of {@code others}. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean hasSameIds(List<JobVersion> others, JobVersion version) {
    // Most versions are in both lists, and a comparison of references loads no spec.
    for (int index = 0; index < others.size(); index++) {
      if (others.get(index) == version) {
        return true;
      }
    }
    ByteString versionIds = getIds(version);
    boolean found = versionIds.isEmpty();
    for (int index = others.size() - 1; index >= 0 && !found; index--) {
      found = getIds(others.get(index)).equals(versionIds);
    }
    return found;
  }

  private static ByteString getIds(JobVersion version) {
    return version.getSpec().getTask().getContentIds();
  }
}
