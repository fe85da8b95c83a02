package dev.tiller.worker.supervisor;

import static dev.tiller.worker.supervisor.DownloadCache.MAX_UNUSED_AGE;
import static dev.tiller.worker.supervisor.DownloadCache.MAX_UNUSED_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DownloadCacheTest {
  @TempDir Path directory;

  @Test
  void unusedEntriesAreDeletedByCountAndAge() throws IOException {
    var cache = new DownloadCache(directory, Runnable::run);
    Files.createDirectory(directory.resolve("temporary-of-a-killed-supervisor"));
    for (int index = 0; index <= MAX_UNUSED_COUNT + 1; index++) {
      Files.createDirectory(directory.resolve("entry-" + index));
    }
    var _ = cache.openEntry("entry-0", (_, _) -> {});

    cache.deleteOldEntries(Instant.now());
    assertThat(directory.toFile().list()).hasSize(MAX_UNUSED_COUNT + 1);

    cache.deleteOldEntries(Instant.now().plus(MAX_UNUSED_AGE).plusSeconds(1));
    assertThat(directory.toFile().list()).containsExactly("entry-0");
  }

  @Test
  void failedDownloadLeavesNothingAndIsRepeated() {
    var cache = new DownloadCache(directory, Runnable::run);

    DownloadCache.Use failed =
        cache.openEntry(
            "key",
            (partial, _) -> {
              Files.createFile(partial.resolve("half"));
              throw new IOException("connection reset");
            });
    assertThat(failed.whenAvailable()).isCompletedExceptionally();
    assertThat(directory).isEmptyDirectory();

    assertThat(cache.openEntry("key", (_, _) -> {}).whenAvailable())
        .isCompletedWithValue(directory.resolve("key"));
  }
}
