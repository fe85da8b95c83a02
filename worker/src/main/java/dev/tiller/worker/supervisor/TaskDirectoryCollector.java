package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the directories of ended tasks, by age, by count, and when the disk fills. Thread-safe.
 */
final class TaskDirectoryCollector {
  static final int MAX_ENDED_TASK_COUNT = 200;
  static final int MAX_FAILED_TASK_COUNT = 1000;
  static final Duration MAX_AGE = Duration.ofDays(3);

  private static final int DELETION_BATCH_SIZE = 100;
  private static final long MAX_SMALL_LOG_KIB = 1024;

  /** The file in a failed batch task's directory that holds the name of its job. */
  private static final String FAILURE_MARKER = "failed";

  private record EndedTask(long id, Instant endedAt) {}

  private record Usage(long fileKib, long logKib) {}

  private static final Logger logger = LoggerFactory.getLogger(TaskDirectoryCollector.class);

  private final WorkerDirectory directory;
  private final Map<Long, CompletableFuture<Boolean>> releasesByTask = new ConcurrentHashMap<>();
  private final Set<Long> runningTaskIds = releasesByTask.keySet();

  /** Of ended tasks, which are measured once. Guarded by this. */
  private Map<Long, Usage> usagesByTask = Map.of();

  TaskDirectoryCollector(WorkerDirectory directory) {
    this.directory = directory;
  }

  /** For a restart in place, waits until the earlier run has released the directory. */
  void retainDirectory(long taskId) {
    CompletableFuture<Boolean> earlier;
    while ((earlier = releasesByTask.putIfAbsent(taskId, new CompletableFuture<>())) != null) {
      earlier.join();
    }
  }

  /** Keeps the directory of a failed batch task from being displaced by those of other tasks. */
  void markFailed(long taskId, String jobName) {
    try {
      Files.writeString(getFailureMarker(taskId), jobName);
    } catch (IOException e) {
      logger.warn("cannot record the failure of task {}: {}", taskId, e.toString());
    }
  }

  private Path getFailureMarker(long taskId) {
    return directory.getTaskDirectory(taskId).resolve(FAILURE_MARKER);
  }

  /**
   * Returns the tasks within the limits of count, of {@code tasks}, which are newest first. Beyond
   * the limit of failed tasks, the job that has the most loses its oldest.
   */
  private Set<EndedTask> selectRetainedTasks(List<EndedTask> tasks) throws IOException {
    Set<EndedTask> retained = new HashSet<>();
    Multiset<String> failedJobNames = HashMultiset.create();
    Map<EndedTask, Integer> ranksInJob = new LinkedHashMap<>();
    for (EndedTask task : tasks) {
      Path marker = getFailureMarker(task.id());
      if (Files.exists(marker)) {
        ranksInJob.put(task, failedJobNames.add(Files.readString(marker, ISO_8859_1), 1));
      } else if (retained.size() < MAX_ENDED_TASK_COUNT) {
        retained.add(task);
      }
    }
    ranksInJob.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .limit(MAX_FAILED_TASK_COUNT)
        .forEach(entry -> retained.add(entry.getKey()));
    return retained;
  }

  void releaseDirectory(long taskId) {
    recordEnd(taskId);
    Optional.ofNullable(releasesByTask.remove(taskId)).ifPresent(release -> release.complete(true));
  }

  /**
   * Deletes the sandboxes, and records the end of the task as the modification time of its
   * directory.
   */
  private void recordEnd(long taskId) {
    try {
      Directories.deleteTree(directory.getSandboxesDirectory(taskId));
      Files.setLastModifiedTime(directory.getTaskDirectory(taskId), FileTime.from(Instant.now()));
    } catch (NoSuchFileException e) {
      logger.debug("task {} ended before its directory was created", taskId, e);
    } catch (IOException e) {
      logger.warn("cannot record the end of task {}: {}", taskId, e.toString());
    }
  }

  /**
   * Frees disk space as far as needed: first the files of ended tasks, then their large logs, and
   * only under pressure the other logs. The task that holds the most loses it first.
   */
  synchronized void reclaimSpace(DiskSpace.Reader disk) throws IOException {
    if (!disk.readDiskSpace().needsCollection()) {
      return;
    }
    Map<Long, Usage> previousUsages = usagesByTask;
    usagesByTask = new HashMap<>();
    for (EndedTask task : listEndedTasks()) {
      Usage known = previousUsages.get(task.id());
      usagesByTask.put(task.id(), known != null ? known : measureUsage(task.id()));
    }
    for (long taskId : sortByUsage(Usage::fileKib)) {
      Usage usage = requireNonNull(usagesByTask.get(taskId));
      if (usage.fileKib() > 0 && disk.readDiskSpace().needsCollection()) {
        usagesByTask.put(taskId, new Usage(0, usage.logKib()));
        deleteQuietly(taskId, /* keepLogs= */ true);
      }
    }
    for (long taskId : sortByUsage(Usage::logKib)) {
      DiskSpace space = disk.readDiskSpace();
      if (requireNonNull(usagesByTask.get(taskId)).logKib() > MAX_SMALL_LOG_KIB
          ? space.needsCollection()
          : space.isUnderPressure(/* wasUnderPressure= */ true)) {
        deleteQuietly(taskId, /* keepLogs= */ false);
      }
    }
  }

  private List<Long> sortByUsage(ToLongFunction<Usage> getKib) {
    return usagesByTask.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(getKib).reversed()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Usage measureUsage(long taskId) throws IOException {
    // The final slash makes du follow the link to the logs.
    Path taskDirectory = directory.getTaskDirectory(taskId);
    return new Usage(
        Math.max(1, DiskLimit.measureKib(taskDirectory.toString())),
        DiskLimit.measureKib(taskDirectory + "/logs/"));
  }

  private void deleteQuietly(long taskId, boolean keepLogs) {
    try {
      if (!keepLogs) {
        directory.deleteTaskDirectory(taskId);
        return;
      }
      Path taskDirectory = directory.getTaskDirectory(taskId);
      FileTime endedAt = Files.getLastModifiedTime(taskDirectory);
      directory.deleteTaskFiles(taskId);
      Files.setLastModifiedTime(taskDirectory, endedAt);
    } catch (IOException e) {
      logger.warn("cannot delete the directory of task {}: {}", taskId, e.toString());
    }
  }

  private List<EndedTask> listEndedTasks() throws IOException {
    List<EndedTask> endedTasks = new ArrayList<>();
    try (Stream<Path> paths = Files.list(directory.getTasksDirectory())) {
      for (Path path : paths.toList()) {
        Long taskId = Longs.tryParse(path.getFileName().toString());
        if (taskId != null && !runningTaskIds.contains(taskId)) {
          if (Files.exists(directory.getSandboxesDirectory(taskId))) {
            // The task ended with its supervisor.
            recordEnd(taskId);
          }
          endedTasks.add(new EndedTask(taskId, Files.getLastModifiedTime(path).toInstant()));
        }
      }
    }
    return endedTasks;
  }

  synchronized void deleteOldDirectories(Instant now) throws IOException {
    List<EndedTask> endedTasks = listEndedTasks();
    endedTasks.sort(Comparator.comparing(EndedTask::endedAt).reversed());
    List<Long> expiredIds = new ArrayList<>();
    Set<EndedTask> retainedTasks = selectRetainedTasks(endedTasks);
    for (EndedTask task : endedTasks) {
      if (!retainedTasks.contains(task) || task.endedAt().plus(MAX_AGE).isBefore(now)) {
        expiredIds.add(task.id());
      } else {
        // A killed supervisor leaves them behind.
        RenderedFiles.deleteFiles(directory, task.id());
      }
    }
    for (List<Long> taskIds : Lists.partition(expiredIds, DELETION_BATCH_SIZE)) {
      try {
        directory.deleteTaskDirectories(
            taskIds.stream().filter(id -> !runningTaskIds.contains(id)).toList());
      } catch (IOException e) {
        logger.warn("cannot delete the directories of ended tasks: {}", e.toString());
      }
    }
  }
}
