package dev.tiller.server;

import dev.tiller.server.jvm.ParallelListMapper;
import dev.tiller.server.log.storage.Disk;
import dev.tiller.server.log.storage.MappedSnapshot;
import dev.tiller.server.log.storage.SnapshotStore;
import dev.tiller.server.replica.LoadedSnapshot;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Loads the newest snapshot while the server builds its components and verifies its files. The
 * result counts only if the log then selects that snapshot. See journal/restart-phases.md.
 */
final class SnapshotPreloader {
  private SnapshotPreloader() {}

  /** The result is empty after any failure, which the log's own load then reports. */
  static CompletableFuture<Optional<LoadedSnapshot>> startLoad(Disk disk) {
    return CompletableFuture.supplyAsync(
            () -> loadSnapshot(disk),
            task -> Thread.ofPlatform().name("preload").daemon().start(task))
        .exceptionally(_ -> Optional.empty());
  }

  private static Optional<LoadedSnapshot> loadSnapshot(Disk disk) {
    try {
      MappedSnapshot mapped = SnapshotStore.mapUnverifiedSnapshot(disk);
      return mapped == null
          ? Optional.empty()
          : Optional.of(LoadedSnapshot.load(mapped, new ParallelListMapper()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
