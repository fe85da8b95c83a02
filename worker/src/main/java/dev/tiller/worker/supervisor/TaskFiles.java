package dev.tiller.worker.supervisor;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.tiller.core.model.InlineFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.stream.Stream;

/** Fills a task's work directory, before any of its commands runs. */
record TaskFiles(TaskContext task) {
  void createWorkDirectory() throws IOException {
    // Only another cluster's task can have had this id.
    Directories.deleteTree(task.getTaskDirectory());
    Directories.createPublic(task.getWorkDirectory());
    for (InlineFile file : task.getTemplate().getFilesList()) {
      writeInlineFile(file);
    }
    if (!task.settings().getRootless()) {
      changeOwner();
    }
  }

  private void writeInlineFile(InlineFile file) throws IOException {
    Path workDirectory = task.getWorkDirectory();
    Path path = workDirectory.resolve(file.getPath()).normalize();
    if (!path.startsWith(workDirectory) || path.equals(workDirectory)) {
      throw new IOException(
          "file path \"%s\" is outside the task's directory".formatted(file.getPath()));
    }
    Directories.createBelow(workDirectory, Objects.requireNonNull(path.getParent()));
    Files.writeString(path, file.getContent());
    Files.setPosixFilePermissions(
        path, PosixFilePermissions.fromString(file.getExecutable() ? "rwxr-xr-x" : "rw-r--r--"));
  }

  private void changeOwner() throws IOException {
    try (Stream<Path> paths = Files.walk(task.getWorkDirectory())) {
      for (Path path : paths.toList()) {
        Files.setAttribute(path, "unix:uid", (int) task.settings().getUserId(), NOFOLLOW_LINKS);
        Files.setAttribute(path, "unix:gid", (int) task.settings().getGroupId(), NOFOLLOW_LINKS);
      }
    }
  }
}
