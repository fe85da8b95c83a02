package dev.tiller.worker.supervisor;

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
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the directories of ended tasks, by age and by count. Thread-safe. */
final class TaskDirectoryCollector {
  static final int MAX_ENDED_TASK_COUNT = 200;
  static final Duration MAX_AGE = Duration.ofDays(3);

  private record EndedTask(long id, Instant endedAt) {}

  private static final Logger logger = LoggerFactory.getLogger(TaskDirectoryCollector.class);

  private final WorkerDirectory directory;
  private final Set<Long> runningTaskIds = ConcurrentHashMap.newKeySet();

  TaskDirectoryCollector(WorkerDirectory directory) {
    this.directory = directory;
  }

  void retainDirectory(long taskId) {
    runningTaskIds.add(taskId);
  }

  /**
   * Deletes the sandboxes, and records the end of the task as the modification time of its
   * directory.
   */
  void releaseDirectory(long taskId) {
    try {
      Directories.deleteTree(directory.getSandboxesDirectory(taskId));
      Files.setLastModifiedTime(directory.getTaskDirectory(taskId), FileTime.from(Instant.now()));
    } catch (NoSuchFileException e) {
      logger.debug("task {} ended before its directory was created", taskId, e);
    } catch (IOException e) {
      logger.warn("cannot record the end of task {}: {}", taskId, e.toString());
    }
    runningTaskIds.remove(taskId);
  }

  void deleteOldDirectories(Instant now) throws IOException {
    List<EndedTask> endedTasks = new ArrayList<>();
    try (Stream<Path> paths = Files.list(directory.getTasksDirectory())) {
      for (Path path : paths.toList()) {
        Long taskId = Longs.tryParse(path.getFileName().toString());
        if (taskId != null && !runningTaskIds.contains(taskId)) {
          endedTasks.add(new EndedTask(taskId, Files.getLastModifiedTime(path).toInstant()));
        }
      }
    }
    endedTasks.sort(Comparator.comparing(EndedTask::endedAt).reversed());
    for (int index = 0; index < endedTasks.size(); index++) {
      EndedTask task = endedTasks.get(index);
      try {
        if (index >= MAX_ENDED_TASK_COUNT || task.endedAt().plus(MAX_AGE).isBefore(now)) {
          directory.deleteTaskDirectory(task.id());
        } else {
          // A killed supervisor leaves them behind.
          Directories.deleteTree(directory.getSandboxesDirectory(task.id()));
        }
      } catch (IOException e) {
        logger.warn("cannot delete the directory of task {}: {}", task.id(), e.toString());
      }
    }
  }
}
