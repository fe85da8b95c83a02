package dev.tiller.server.replica;

import dev.tiller.core.state.RandomAccessBytes;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.server.log.driver.ReplicatedLog.SnapshotParser;
import dev.tiller.server.log.storage.MappedSnapshot;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;

/** Parses one snapshot for a {@link Replica}. */
public final class SnapshotDecoder implements SnapshotParser {
  private final Replica replica;
  private final ListMapper mapper;
  private final Supplier<Optional<LoadedSnapshot>> preloaded;

  /** {@code preloaded} may block, and may supply another snapshot than the one to parse. */
  public SnapshotDecoder(
      Replica replica, ListMapper mapper, Supplier<Optional<LoadedSnapshot>> preloaded) {
    this.replica = replica;
    this.mapper = mapper;
    this.preloaded = preloaded;
  }

  @Override
  public Runnable parseStoredSnapshot(MappedSnapshot mapped) throws IOException {
    LoadedSnapshot loaded = preloaded.get().orElse(null);
    if (loaded != null && loaded.stored().equals(mapped.stored())) {
      mapped.files().forEach(RandomAccessBytes::close);
    } else {
      loaded = LoadedSnapshot.load(mapped, mapper);
    }
    replica.getSnapshotEncoder().adoptLoadedSnapshot(loaded);
    Snapshot snapshot = loaded.snapshot();
    return () -> replica.installSnapshot(snapshot);
  }
}
