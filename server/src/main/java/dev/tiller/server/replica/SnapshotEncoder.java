package dev.tiller.server.replica;

import dev.tiller.core.model.Member;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.snapshot.ChunkFile;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.core.state.snapshot.SnapshotCheckpoint;
import dev.tiller.core.state.snapshot.SnapshotCheckpoint.Round;
import dev.tiller.server.log.model.SnapshotPart;
import dev.tiller.server.log.storage.SnapshotOutput;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Writes a server's snapshots so that each stores only what the previous one lacks, and owns the
 * mapped files that hold the state's chunks. Confined to the snapshot thread, except for the files,
 * which its lock guards. See journal/snapshot-rounds.md and journal/mapped-content.md.
 */
final class SnapshotEncoder {
  private static final int MAX_PART_COUNT = 256;

  private record Base(List<SnapshotPart> parts, SnapshotCheckpoint checkpoint) {}

  private final List<ChunkFile> files = new ArrayList<>();
  private final AtomicBoolean hasFiles = new AtomicBoolean();

  /** Of the stored snapshot that has the files. */
  private long mappedIndex;

  // Soft, because it retains replaced jobs, for which the state budget reserves no heap.
  private SoftReference<Base> lastWritten = new SoftReference<>(null);

  /** A fetch has deleted any earlier files, which keep their disk space while they are mapped. */
  synchronized void adoptLoadedSnapshot(LoadedSnapshot loaded) {
    closeFiles();
    lastWritten.clear();
    loaded.files().forEach(this::addFile);
    mappedIndex = loaded.stored().getIndex();
    if (loaded.checkpoint() != null) {
      lastWritten = new SoftReference<>(new Base(loaded.stored().parts(), loaded.checkpoint()));
    }
    if (!hasOtherVoters(loaded.snapshot().state())) {
      closeFiles();
    }
  }

  void writeSnapshot(Snapshot snapshot, SnapshotOutput output, ListMapper mapper)
      throws IOException {
    if (output.getReplacedIndex() != mappedIndex) {
      // The state has not needed the fetched snapshot that has replaced these files.
      closeFiles();
    }
    ClusterState state = snapshot.state();
    SnapshotCheckpoint start = selectCheckpoint(state, output.getReusableParts());
    // The checkpoint may be what fails this snapshot.
    lastWritten.clear();
    if (!FeatureLevels.hasLevel4(state)) {
      // A server of 0.3.0 may fetch it.
      snapshot.writeTo(output, mapper);
      output.runAfterPublication(this::closeFiles);
      return;
    }
    boolean reusesParts = !start.equals(SnapshotCheckpoint.NONE);
    var written = new AtomicReference<Round>();
    List<SnapshotPart> parts =
        output.writePart(reusesParts, part -> written.set(start.appendRound(state, part, mapper)));
    Round round = Objects.requireNonNull(written.get());
    snapshot.writeLastRound(round.getCheckpoint(), output);
    output.runAfterPublication(() -> {
      lastWritten = new SoftReference<>(new Base(parts, round.getCheckpoint()));
      mappedIndex = output.getIndex();
      ChunkFile file = hasOtherVoters(state) ? round.moveChunksTo(output.mapNewPart()) : null;
      if (file == null || !reusesParts) {
        closeFiles();
      }
      if (file != null) {
        addFile(file);
      }
    });
  }

  /** Moves the chunks to the heap once {@code state} has one voter. Thread-safe; never blocks. */
  void unmapIfSoleVoter(ClusterState state, Executor executor) {
    if (hasFiles.get() && countVoters(state) == 1 && hasFiles.compareAndSet(true, false)) {
      executor.execute(this::closeFiles);
    }
  }

  private SnapshotCheckpoint selectCheckpoint(ClusterState state, List<SnapshotPart> parts) {
    Base base = lastWritten.get();
    long storedBytes = parts.stream().mapToLong(SnapshotPart::getByteCount).sum();
    return base != null
            && base.parts().equals(parts)
            && parts.size() < MAX_PART_COUNT
            && storedBytes <= base.checkpoint().computeMaxRoundBytes(state)
        ? base.checkpoint()
        : SnapshotCheckpoint.NONE;
  }

  /** No peer could replace a sole voter's damaged file, so its heap keeps the second copy. */
  private static boolean hasOtherVoters(ClusterState state) {
    return countVoters(state) > 1;
  }

  private static long countVoters(ClusterState state) {
    return state.getClusterInfo().getMembersList().stream().filter(Member::getVoter).count();
  }

  private synchronized void addFile(ChunkFile file) {
    files.add(file);
    hasFiles.set(true);
  }

  private synchronized void closeFiles() {
    hasFiles.set(false);
    files.forEach(ChunkFile::close);
    files.clear();
  }
}
