package dev.tiller.server.replica;

import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.snapshot.ContentCheckpoint;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.server.log.model.SnapshotPart;
import dev.tiller.server.log.storage.SnapshotOutput;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Writes a server's snapshots so that each stores only the chunks that the previous one lacks.
 * Confined to the snapshot thread. See journal/incremental-snapshots.md.
 */
final class SnapshotEncoder {
  private static final int MAX_PART_COUNT = 256;

  /** Deleted chunks lengthen a load and a transfer by at most this much. */
  private static final int MAX_OBSOLETE_PERCENT = 25;

  private record Base(List<SnapshotPart> parts, ContentCheckpoint checkpoint) {}

  // Soft, because it retains deleted chunks, for which the state budget reserves no heap.
  private SoftReference<Base> lastWritten = new SoftReference<>(null);

  void writeSnapshot(Snapshot snapshot, SnapshotOutput output, ListMapper mapper)
      throws IOException {
    long sectionBytes = ContentCheckpoint.estimateSectionBytes(snapshot.state());
    if (sectionBytes == 0) {
      lastWritten.clear();
      snapshot.writeTo(output, mapper);
      return;
    }
    Base base = lastWritten.get();
    ContentCheckpoint start =
        base != null
                && base.parts().equals(output.getReusableParts())
                && !needsRewrite(base.parts(), sectionBytes)
            ? base.checkpoint()
            : ContentCheckpoint.NONE;
    var checkpoint = new AtomicReference<>(start);
    List<SnapshotPart> parts =
        output.writePart(
            !start.equals(ContentCheckpoint.NONE),
            part -> checkpoint.set(start.appendChanges(snapshot.state(), part)));
    snapshot.writeRecords(output, mapper);
    lastWritten = new SoftReference<>(new Base(parts, Objects.requireNonNull(checkpoint.get())));
  }

  private static boolean needsRewrite(List<SnapshotPart> parts, long sectionBytes) {
    long storedBytes = parts.stream().mapToLong(SnapshotPart::getByteCount).sum();
    return parts.size() >= MAX_PART_COUNT
        || storedBytes * 100 > sectionBytes * (100 + MAX_OBSOLETE_PERCENT);
  }
}
