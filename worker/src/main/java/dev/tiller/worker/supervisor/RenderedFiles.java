package dev.tiller.worker.supervisor;

import com.google.common.base.Splitter;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.TaskPaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a task's rendered templates, which may hold secrets, when the task has ended. Their list
 * is on disk, so that the successor of a killed supervisor deletes them too.
 */
final class RenderedFiles {
  /** Holds a file's next content, in the task's directory, until it replaces the file. */
  static final String STAGED_FILE = "staged-file";

  private static final Logger logger = LoggerFactory.getLogger(RenderedFiles.class);
  private static final String LIST_FILE = "rendered-files";

  private RenderedFiles() {}

  /** Must precede the writing of the files. */
  static void recordFiles(TaskContext task) throws IOException {
    String paths =
        task.getTemplate().getFilesList().stream()
            .filter(InlineFile::getTemplate)
            .map(InlineFile::getPath)
            // The others are deleted with the sandboxes.
            .filter(path -> !TaskPaths.isAbsolute(path))
            .collect(Collectors.joining("\0"));
    if (!paths.isEmpty()) {
      Files.writeString(task.getTaskDirectory().resolve(LIST_FILE), paths);
    }
  }

  /** No process of the task may be left. Follows no link that the task has made. */
  static void deleteFiles(WorkerDirectory directory, long taskId) {
    Path list = directory.getTaskDirectory(taskId).resolve(LIST_FILE);
    if (!Files.exists(list)) {
      return;
    }
    Path workDirectory = directory.getWorkDirectory(taskId);
    try {
      for (String name : Splitter.on('\0').omitEmptyStrings().split(Files.readString(list))) {
        Path path = workDirectory.resolve(name).normalize();
        Path parent = Objects.requireNonNull(path.getParent());
        if (Files.isRegularFile(path)
            && parent.toRealPath().startsWith(workDirectory.toRealPath())) {
          Files.delete(path);
        }
      }
      Files.deleteIfExists(list.resolveSibling(STAGED_FILE));
      Files.delete(list);
    } catch (IOException e) {
      logger.warn("cannot delete the rendered files of task {}: {}", taskId, e.toString());
    }
  }
}
