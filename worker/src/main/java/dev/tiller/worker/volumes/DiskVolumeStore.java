package dev.tiller.worker.volumes;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.core.model.HeldVolume;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.Volumes;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.VolumeInventory;
import dev.tiller.worker.agent.VolumeStore;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.supervisor.volumes.VolumeDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the volumes in a worker's data directory, on a thread of its own. It is part of the agent,
 * because a supervisor with tasks outlasts an upgrade.
 */
public final class DiskVolumeStore implements VolumeStore, AutoCloseable {
  /** {@code volume} is null if the directory holds none, or if its scan has failed. */
  private record ScanResult(@Nullable HeldVolume volume, boolean hasFailed) {}

  private static final Logger logger = LoggerFactory.getLogger(DiskVolumeStore.class);
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(2);

  /** A deleted directory is renamed to this and a negative id, which no volume can have. */
  private static final String DELETED_PREFIX = "deleted.";

  private final WorkerDirectory directory;
  private final Executor loop;
  private final Consumer<List<Long>> treeDeleter;
  private final Thread thread;

  /** Holds at most one action for each waiting task, and one for each message of a gateway. */
  private final BlockingQueue<Runnable> actions = new LinkedBlockingQueue<>();

  // Confined to the thread.
  private final DirectoryOperations operations = new DirectoryOperations();
  private final Map<Path, ScanResult> heldByPath = new HashMap<>();
  private List<Path> listedPaths = List.of();
  private boolean closed;
  private VolumeInventory scanned = VolumeInventory.getDefaultInstance();
  private Set<Long> requestedDeletionIds = Set.of();

  // Confined to the loop.
  private VolumeInventory published;
  private Consumer<VolumeInventory> listener = _ -> {};

  /**
   * Blocks for the first scan.
   *
   * @param treeDeleter has the supervisor delete the directories whose names end in these ids; only
   *     it may delete the files of a container's users
   */
  public DiskVolumeStore(
      WorkerDirectory directory, Executor loop, Consumer<List<Long>> treeDeleter) {
    this.directory = directory;
    this.loop = loop;
    this.treeDeleter = treeDeleter;
    this.scanned = scanVolumes();
    this.published = scanned;
    this.thread = Thread.ofPlatform().daemon().name("volumes").start(this::runActions);
  }

  @Override
  public void attachListener(Consumer<VolumeInventory> newListener) {
    listener = newListener;
    listener.accept(published);
  }

  @Override
  public void prepareVolume(TaskLaunch launch, Consumer<TaskReport> callback) {
    Path path = directory.getSlotVolumesDirectory(launch.getJobName(), launch.getVolumeId());
    actions.add(() ->
        handleResult(
            operations.runOperation(path, () -> prepareDirectory(launch)),
            report -> {
              if (report.getVolumeMissing()) {
                // An older inventory would tell the servers that the directory has returned.
                heldByPath.remove(path);
                publishChanges();
              }
              loop.execute(() -> callback.accept(report));
            }));
  }

  /** Calls {@code handler} on the store's thread. */
  private <T> void handleResult(CompletableFuture<T> result, Consumer<T> handler) {
    if (result.isDone()) {
      handler.accept(result.join());
    } else {
      var _ = result.thenAccept(value -> actions.add(() -> handler.accept(value)));
    }
  }

  @Override
  public void writeManifests(List<VolumeManifest> manifests) {
    actions.add(() -> {
      for (VolumeManifest manifest : manifests) {
        var volume = VolumeDirectory.of(directory, manifest.getJobName(), manifest.getId());
        // A gateway repeats a manifest until the inventory has it.
        if (!operations.isStalled(volume.path())) {
          var _ = operations.runOperation(volume.path(), () -> writeManifest(volume, manifest));
        }
      }
      publishChanges();
    });
  }

  private static boolean writeManifest(VolumeDirectory volume, VolumeManifest manifest) {
    try {
      volume.replaceManifest(manifest);
      return true;
    } catch (IOException e) {
      logger.warn("cannot read {}: {}", volume.path(), e.toString());
      return false;
    }
  }

  @Override
  public void deleteVolumes(List<Long> volumeIds) {
    actions.add(() -> {
      for (Path path : listPaths()) {
        if (volumeIds.stream().anyMatch(id -> path.toString().endsWith("." + id))) {
          var _ = operations.runOperation(path, () -> deleteDirectory(path));
        }
      }
      publishChanges();
    });
  }

  /** The rename is atomic, so a deletion that is interrupted leaves no partial volume. */
  private boolean deleteDirectory(Path path) {
    OptionalLong volumeId = VolumeDirectory.parseId(path);
    if (volumeId.isEmpty()) {
      return false;
    }
    long deletionId = ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, 0);
    try {
      Files.move(path, path.resolveSibling(DELETED_PREFIX + deletionId));
    } catch (IOException e) {
      logger.warn("cannot rename {}; deleting it in place: {}", path, e.toString());
      treeDeleter.accept(List.of(volumeId.getAsLong()));
    }
    return true;
  }

  @Override
  public void close() {
    actions.add(() -> closed = true);
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void runActions() {
    long scanAtNanos = System.nanoTime() + SCAN_INTERVAL.toNanos();
    while (!closed) {
      long remainingNanos = scanAtNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        publishChanges();
        scanAtNanos = System.nanoTime() + SCAN_INTERVAL.toNanos();
        continue;
      }
      try {
        Runnable action = actions.poll(remainingNanos, TimeUnit.NANOSECONDS);
        if (action != null) {
          action.run();
        }
      } catch (InterruptedException e) {
        throw new IllegalStateException("the thread of the volumes was interrupted", e);
      }
    }
  }

  private TaskReport prepareDirectory(TaskLaunch launch) {
    TaskReport.Builder failure = TaskReport.newBuilder().setStopReason(StopReason.START_FAILED);
    try {
      Path missing =
          VolumeDirectory.of(directory, launch.getJobName(), launch.getVolumeId())
              .prepareDirectory(launch);
      return missing == null
          ? TaskReport.getDefaultInstance()
          : failure
              .setVolumeMissing(true)
              .setDetail("the worker lacks the directory " + directory.root().relativize(missing))
              .build();
    } catch (IOException | RuntimeException e) {
      return failure.setDetail("cannot prepare the slot's volume: " + e).build();
    }
  }

  private void publishChanges() {
    VolumeInventory inventory = scanVolumes();
    if (!inventory.equals(scanned)) {
      scanned = inventory;
      loop.execute(() -> {
        published = inventory;
        listener.accept(inventory);
      });
    }
  }

  /**
   * Lists only the id of a volume that it cannot read, and repeats the last result of an
   * unresponsive one. Also resumes the deletions of an earlier agent.
   */
  private VolumeInventory scanVolumes() {
    VolumeInventory.Builder inventory = VolumeInventory.newBuilder();
    Set<Long> deletionIds = new HashSet<>();
    List<Path> paths = listPaths();
    heldByPath.keySet().retainAll(Set.copyOf(paths));
    for (Path path : paths) {
      String name = path.getFileName().toString();
      if (name.startsWith(DELETED_PREFIX + "-")) {
        Optional.ofNullable(Longs.tryParse(name.substring(DELETED_PREFIX.length())))
            .ifPresent(deletionIds::add);
      }
      if (!operations.isStalled(path)) {
        handleResult(
            operations.runOperation(path, () -> scanDirectory(path)),
            result -> heldByPath.put(path, result));
      }
      ScanResult result = heldByPath.get(path);
      if (result == null || result.hasFailed()) {
        if (inventory.getUnresponsiveIdsCount() < Volumes.MAX_HELD_COUNT) {
          VolumeDirectory.parseId(path).ifPresent(inventory::addUnresponsiveIds);
        }
      } else if (result.volume() != null && inventory.getVolumesCount() < Volumes.MAX_HELD_COUNT) {
        inventory.addVolumes(result.volume());
      }
    }
    if (!requestedDeletionIds.containsAll(deletionIds)) {
      treeDeleter.accept(List.copyOf(deletionIds));
    }
    requestedDeletionIds = deletionIds;
    return inventory.build();
  }

  private static ScanResult scanDirectory(Path path) {
    try {
      // Files.isDirectory would take an I/O error for the absence of the directory.
      var _ = Files.readAttributes(path, BasicFileAttributes.class);
      VolumeDirectory volume = VolumeDirectory.parse(path);
      return new ScanResult(volume == null ? null : volume.scanDirectory(), /* hasFailed= */ false);
    } catch (NoSuchFileException _) {
      return new ScanResult(null, /* hasFailed= */ false);
    } catch (IOException | RuntimeException e) {
      logger.warn("cannot read {}: {}", path, e.toString());
      return new ScanResult(null, /* hasFailed= */ true);
    }
  }

  /** Returns the previous result after an error. */
  private List<Path> listPaths() {
    try (Stream<Path> paths = Files.list(directory.getVolumesDirectory())) {
      listedPaths = paths.sorted().toList();
    } catch (IOException | UncheckedIOException e) {
      logger.warn("cannot list {}: {}", directory.getVolumesDirectory(), e.toString());
    }
    return listedPaths;
  }
}
