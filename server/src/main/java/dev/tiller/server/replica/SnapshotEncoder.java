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
import java.util.concurrent.atomic.AtomicReference;

/**
 * Writes a server's snapshots so that each stores only what the previous one lacks, and owns the
 * mapped files that hold the state's chunks. Confined to the snapshot thread. See
 * journal/snapshot-rounds.md and journal/mapped-content.md.
 */
final class SnapshotEncoder {
  private static final int MAX_PART_COUNT = 256;

  private record Base(List<SnapshotPart> parts, SnapshotCheckpoint checkpoint) {}

  private final List<ChunkFile> files = new ArrayList<>();

  // Soft, because it retains replaced jobs, for which the state budget reserves no heap.
  private SoftReference<Base> lastWritten = new SoftReference<>(null);

  void adoptLoadedSnapshot(LoadedSnapshot loaded) {
    files.addAll(loaded.files());
    if (loaded.checkpoint() != null) {
      lastWritten = new SoftReference<>(new Base(loaded.stored().parts(), loaded.checkpoint()));
    }
    if (!hasOtherVoters(loaded.snapshot().state())) {
      closeFiles();
    }
  }

  void writeSnapshot(Snapshot snapshot, SnapshotOutput output, ListMapper mapper)
      throws IOException {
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
      ChunkFile file = hasOtherVoters(state) ? round.moveChunksTo(output.mapNewPart()) : null;
      if (file == null || !reusesParts) {
        closeFiles();
      }
      if (file != null) {
        files.add(file);
      }
    });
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
    return state.getClusterInfo().getMembersList().stream().filter(Member::getVoter).count() > 1;
  }

  private void closeFiles() {
    files.forEach(ChunkFile::close);
    files.clear();
  }
}
