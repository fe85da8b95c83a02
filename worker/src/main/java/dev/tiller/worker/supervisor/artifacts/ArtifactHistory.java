package dev.tiller.worker.supervisor.artifacts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tiller.core.model.VolumeMount;
import dev.tiller.worker.supervisor.TaskContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ids of the artifacts with which a task's volumes were last used on this worker. A volume's
 * own records lack an artifact without a file in it, because a program may need it to be empty.
 */
public final class ArtifactHistory {
  private static final Logger logger = LoggerFactory.getLogger(ArtifactHistory.class);
  private static final Pattern ID = Pattern.compile("[0-9a-f]+\\.[0-9a-f]{64}");

  private ArtifactHistory() {}

  /** Call it once the task's artifacts are unpacked. A failure only makes an update less exact. */
  public static void recordIds(TaskContext task) {
    if (task.getTemplate().getVolumesList().stream().allMatch(VolumeMount::getReadOnly)) {
      return;
    }
    try {
      List<String> ids = TaskArtifacts.listIds(task);
      if (ids.isEmpty()) {
        Files.deleteIfExists(getFile(task));
      } else if (!ids.equals(readIds(task))) {
        Files.write(getFile(task), ids);
      }
    } catch (IOException e) {
      logger.warn("cannot write {}: {}", getFile(task), e.toString());
    }
  }

  static List<String> readIds(TaskContext task) throws IOException {
    try {
      return Files.readAllLines(getFile(task), ISO_8859_1).stream()
          .filter(ID.asMatchPredicate())
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private static Path getFile(TaskContext task) {
    long volumeId = task.launch().getVolumeId();
    return volumeId == 0
        ? task.directory()
            .getRunDirectory()
            .resolve("artifacts-" + TaskArtifacts.getJobKey(task) + ".ids")
        : task.directory()
            .getSlotVolumesDirectory(task.launch().getJobName(), volumeId)
            .resolve(".artifacts");
  }
}
