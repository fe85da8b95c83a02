package dev.tiller.worker.supervisor.artifacts;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import dev.tiller.worker.supervisor.Directories;
import dev.tiller.worker.supervisor.DiskSpace;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds images and artifacts, each in a directory named after its hash. Every download has its own
 * thread, and waits only for those of its namespace from the same host. Thread-safe.
 */
public final class DownloadCache {
  /** Of one namespace from one host. skopeo fetches up to six layers in each. */
  static final int MAX_TRANSFER_COUNT = 4;

  static final int MAX_UNUSED_COUNT = 20;
  static final Duration MAX_UNUSED_AGE = Duration.ofDays(3);

  /**
   * Fills an empty directory, and gives up once {@code cancellation} completes. It passes the cause
   * of each repeat to {@code onRetry}.
   */
  interface Download {
    void writeContent(Path directory, CompletableFuture<?> cancellation, Consumer<String> onRetry)
        throws IOException;
  }

  /** A task's use of an entry, which is not deleted until every use is closed. */
  interface Use extends AutoCloseable {
    CompletableFuture<Path> whenAvailable();

    /** Returns why the download was last repeated. */
    Optional<String> findRetryCause();

    @Override
    void close();
  }

  /**
   * Existing entries, which are not deleted until it is closed. Unlike a use, it keeps their age.
   */
  public final class Pin implements AutoCloseable {
    private final List<Path> entries = new ArrayList<>();

    /** Returns the directories of the entries that it has added. */
    List<Path> addEntries(Pattern keyPattern) throws IOException {
      synchronized (DownloadCache.this) {
        try (Stream<Path> paths = Files.list(directory)) {
          List<Path> matches =
              paths.filter(path -> keyPattern.matcher("" + path.getFileName()).matches()).toList();
          entries.addAll(matches);
          pinnedEntries.addAll(matches);
          return matches;
        }
      }
    }

    @Override
    public void close() {
      synchronized (DownloadCache.this) {
        entries.forEach(pinnedEntries::remove);
      }
    }
  }

  private static final class Entry {
    final CompletableFuture<Path> content = new CompletableFuture<>();
    final CompletableFuture<Boolean> unused = new CompletableFuture<>();
    int useCount;
    volatile @Nullable String retryCause;
  }

  private record UnusedEntry(Path directory, Instant usedAt) {}

  private static final Logger logger = LoggerFactory.getLogger(DownloadCache.class);
  private static final String TEMPORARY_PREFIX = "temporary-";

  /** While the disk fills, an entry is kept only briefly, for a restart of its task. */
  private static final Duration MAX_UNUSED_AGE_ON_FULL_DISK = Duration.ofMinutes(2);

  private final Path directory;
  private final Executor executor;

  /** Marks this supervisor's temporary directories, which their own threads delete. */
  private final String ownPrefix = TEMPORARY_PREFIX + UUID.randomUUID() + "-";

  private final LoadingCache<String, Semaphore> permitsBySource =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(() -> new Semaphore(MAX_TRANSFER_COUNT)));

  // Guarded by this.
  private final Table<String, String, Entry> entriesByKeyAndSource = HashBasedTable.create();
  private final Multiset<Path> pinnedEntries = HashMultiset.create();

  public DownloadCache(Path directory, Executor executor) {
    this.directory = directory;
    this.executor = executor;
  }

  /** Each {@code source} has its own download, and the first that succeeds serves all. */
  synchronized Use openEntry(String key, String source, Download download) {
    Entry known = entriesByKeyAndSource.get(key, source);
    Entry entry = known == null || known.content.isCompletedExceptionally() ? new Entry() : known;
    if (entry != known) {
      entriesByKeyAndSource.put(key, source, entry);
      executor.execute(() -> fillEntry(key, entry, download));
    }
    entry.useCount++;
    return new Use() {
      @Override
      public CompletableFuture<Path> whenAvailable() {
        return entry.content;
      }

      @Override
      public Optional<String> findRetryCause() {
        return Optional.ofNullable(entry.retryCause);
      }

      @Override
      public void close() {
        closeEntry(key, source, entry);
      }
    };
  }

  Semaphore getTransferPermits(String source) {
    return permitsBySource.getUnchecked(source);
  }

  public Pin createPin() {
    return new Pin();
  }

  /**
   * Deletes unused entries by age, count and free space, and what a killed supervisor left
   * incomplete.
   */
  public void deleteOldEntries(Instant now, DiskSpace.Reader disk) throws IOException {
    List<UnusedEntry> unused = new ArrayList<>();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        String name = path.getFileName().toString();
        if (isUsed(name)) {
          // A killed supervisor closes no use.
          recordUse(name);
        } else if (!name.startsWith(TEMPORARY_PREFIX)) {
          unused.add(new UnusedEntry(path, Files.getLastModifiedTime(path).toInstant()));
        } else if (!name.startsWith(ownPrefix)) {
          Directories.deleteTree(path);
        }
      }
    }
    unused.sort(Comparator.comparing(UnusedEntry::usedAt));
    for (int index = 0; index < unused.size(); index++) {
      DiskSpace space = disk.readDiskSpace();
      Duration maxAge = space.needsCollection() ? MAX_UNUSED_AGE_ON_FULL_DISK : MAX_UNUSED_AGE;
      if (unused.size() - index > MAX_UNUSED_COUNT
          || space.isUnderPressure(/* wasUnderPressure= */ true)
          || unused.get(index).usedAt().plus(maxAge).isBefore(now)) {
        Path renamed = createTemporaryPath();
        renameIfUnused(unused.get(index).directory(), renamed);
        Directories.deleteTree(renamed);
      }
    }
  }

  private synchronized boolean isUsed(String key) {
    return entriesByKeyAndSource.containsRow(key);
  }

  private synchronized void renameIfUnused(Path source, Path target) throws IOException {
    if (!isUsed(source.getFileName().toString()) && !pinnedEntries.contains(source)) {
      Files.move(source, target);
    }
  }

  private synchronized void closeEntry(String key, String source, Entry entry) {
    if (--entry.useCount == 0) {
      entry.unused.complete(true);
      entriesByKeyAndSource.row(key).remove(source, entry);
      recordUse(key);
    }
  }

  private void recordUse(String key) {
    var _ = directory.resolve(key).toFile().setLastModified(System.currentTimeMillis());
  }

  private void fillEntry(String key, Entry entry, Download download) {
    Path target = directory.resolve(key);
    Path partial = createTemporaryPath();
    try {
      if (!Files.exists(target)) {
        download.writeContent(
            Files.createDirectory(partial), entry.unused, cause -> entry.retryCause = cause);
        // After a power loss, the name must not exist without all of the content.
        Programs.runProgram(List.of("sync", "--file-system", partial.toString()));
        publishEntry(partial, target);
      }
      entry.content.complete(target);
      completeEntries(key, target);
    } catch (IOException | RuntimeException e) {
      entry.content.completeExceptionally(e);
    }
    try {
      Directories.deleteTree(partial);
    } catch (IOException e) {
      logger.warn("cannot delete {}: {}", partial, e.toString());
    }
  }

  /** Also cancels the downloads from other sources. */
  private synchronized void completeEntries(String key, Path target) {
    // The download of an entry without uses does not protect target from deletion.
    if (Files.exists(target)) {
      for (Entry entry : List.copyOf(entriesByKeyAndSource.row(key).values())) {
        entry.content.complete(target);
        entry.unused.complete(true);
      }
    }
  }

  /** Another download may have published the same content. */
  private synchronized void publishEntry(Path partial, Path target) throws IOException {
    if (!Files.exists(target)) {
      Files.setLastModifiedTime(Files.move(partial, target), FileTime.from(Instant.now()));
    }
  }

  private Path createTemporaryPath() {
    return directory.resolve(ownPrefix + UUID.randomUUID());
  }
}
