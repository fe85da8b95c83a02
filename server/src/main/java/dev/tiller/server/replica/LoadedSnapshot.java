package dev.tiller.server.replica;

import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.snapshot.ChunkFile;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.core.state.snapshot.SnapshotCheckpoint;
import dev.tiller.core.state.snapshot.SnapshotReader;
import dev.tiller.server.log.storage.MappedSnapshot;
import dev.tiller.server.log.storage.StoredSnapshot;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of {@code stored}, whose chunks are in {@code files}.
 *
 * @param checkpoint what the parts hold, or null if a later snapshot cannot continue them
 */
public record LoadedSnapshot(
    StoredSnapshot stored,
    Snapshot snapshot,
    List<ChunkFile> files,
    @Nullable SnapshotCheckpoint checkpoint) {

  public static LoadedSnapshot load(MappedSnapshot mapped, ListMapper mapper) throws IOException {
    var reader = new SnapshotReader(mapper);
    List<ChunkFile> files = mapped.files().stream().map(ChunkFile::new).toList();
    for (ChunkFile file : files) {
      reader.addFile(file);
    }
    Snapshot snapshot = reader.finishSnapshot();
    // A fetched snapshot has its rounds in one file.
    boolean hasParts = !mapped.stored().parts().isEmpty();
    return new LoadedSnapshot(
        mapped.stored(), snapshot, files, hasParts ? reader.getCheckpoint() : null);
  }
}
