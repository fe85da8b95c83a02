package dev.tiller.worker.supervisor.artifacts;

import static dev.tiller.worker.supervisor.artifacts.DownloadCache.MAX_UNUSED_AGE;
import static dev.tiller.worker.supervisor.artifacts.DownloadCache.MAX_UNUSED_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.worker.supervisor.DiskSpace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DownloadCacheTest {
  private static final DiskSpace EMPTY_DISK = new DiskSpace(1000, 1000, 0, 0);

  @TempDir Path directory;

  @Test
  void leastRecentlyUsedEntriesAreDeletedUntilThePressureEnds() throws IOException {
    Instant now = Instant.now();
    for (int index = 0; index < 10; index++) {
      Files.setLastModifiedTime(
          Files.createDirectory(directory.resolve("entry-" + index)),
          FileTime.from(now.minusSeconds(index)));
    }

    new DownloadCache(directory, Runnable::run)
        .deleteOldEntries(
            now, () -> new DiskSpace(1000, 1000 - 100L * directory.toFile().list().length, 0, 0));

    assertThat(directory.toFile().list()).hasSize(8).doesNotContain("entry-8", "entry-9");
  }

  @Test
  void unusedEntriesAreDeletedByCountAndAge() throws IOException {
    var cache = new DownloadCache(directory, Runnable::run);
    Files.createDirectory(directory.resolve("temporary-of-a-killed-supervisor"));
    for (int index = 0; index <= MAX_UNUSED_COUNT + 1; index++) {
      Files.createDirectory(directory.resolve("entry-" + index));
    }
    var _ = cache.openEntry("entry-0", "source", (_, _, _) -> {});

    cache.deleteOldEntries(Instant.now(), () -> EMPTY_DISK);
    assertThat(directory.toFile().list()).hasSize(MAX_UNUSED_COUNT + 1);

    cache.deleteOldEntries(Instant.now().plus(MAX_UNUSED_AGE).plusSeconds(1), () -> EMPTY_DISK);
    assertThat(directory.toFile().list()).containsExactly("entry-0");
  }

  /** N900. */
  @Test
  void downloadOfRelease020IsKeptOnlyWhileAnUnpackingIsPrepared() throws IOException {
    Path entry = Files.createDirectory(directory.resolve("artifact-" + "0".repeat(64)));
    Files.setLastModifiedTime(entry, FileTime.from(Instant.EPOCH));
    var cache = new DownloadCache(directory, Runnable::run);

    try (DownloadCache.Pin pin = cache.createPin()) {
      assertThat(TaskArtifacts.pinLegacyDownloads(pin)).containsExactly(entry.resolve("file"));
      try (DownloadCache.Pin otherPin = cache.createPin()) {
        assertThat(TaskArtifacts.pinLegacyDownloads(otherPin)).hasSize(1);
      }
      cache.deleteOldEntries(Instant.now(), () -> EMPTY_DISK);
      assertThat(entry).exists();
    }

    cache.deleteOldEntries(Instant.now(), () -> EMPTY_DISK);
    assertThat(entry).doesNotExist();
  }

  @Test
  void entryThatWasInUseSurvivesAKilledSupervisor() throws IOException {
    Path entry = Files.createDirectory(directory.resolve("entry"));
    var cache = new DownloadCache(directory, Runnable::run);
    var _ = cache.openEntry("entry", "source", (_, _, _) -> {});
    Files.setLastModifiedTime(entry, FileTime.from(Instant.EPOCH));
    cache.deleteOldEntries(Instant.now(), () -> EMPTY_DISK);

    new DownloadCache(directory, Runnable::run).deleteOldEntries(Instant.now(), () -> EMPTY_DISK);

    assertThat(entry).exists();
  }

  @Test
  void failedDownloadLeavesNothingAndIsRepeated() {
    var cache = new DownloadCache(directory, Runnable::run);

    DownloadCache.Use failed =
        cache.openEntry(
            "key",
            "source",
            (partial, _, _) -> {
              Files.createFile(partial.resolve("half"));
              throw new IOException("connection reset");
            });
    assertThat(failed.whenAvailable()).isCompletedExceptionally();
    assertThat(directory).isEmptyDirectory();

    assertThat(cache.openEntry("key", "source", (_, _, _) -> {}).whenAvailable())
        .isCompletedWithValue(directory.resolve("key"));
  }
}
