package dev.tiller.worker.supervisor;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.TaskPaths;
import dev.tiller.worker.supervisor.process.FileVariables;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.sandbox.ContainerMounts;
import dev.tiller.worker.supervisor.sandbox.UserIds;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.stream.Stream;

/** Writes the inline files of a task, for {@code owner}. */
public record TaskFiles(TaskContext task, UserIds owner) {
  /** Must precede the task's first command. */
  public void createWorkDirectory() throws IOException {
    Path workDirectory = Directories.createPublic(task.getWorkDirectory());
    RenderedFiles.recordFiles(task);
    var variables = new FileVariables(task);
    for (InlineFile rendered : task.getTemplate().getFilesList()) {
      InlineFile file = insertValues(variables, rendered);
      if (isMounted(file)) {
        Path source = ContainerMounts.getSource(task, file);
        Files.createDirectories(source.getParent());
        writeFile(source, file);
        owner.changeOwner(task.settings(), source);
        continue;
      }
      Path path = resolvePath(file);
      Directories.createBelow(workDirectory, Objects.requireNonNull(path.getParent()));
      writeFile(path, file);
    }
    ContainerMounts.createDirectories(task);
    try (Stream<Path> paths = Files.walk(workDirectory)) {
      for (Path path : paths.toList()) {
        owner.changeOwner(task.settings(), path);
      }
    }
    if (task.countContainers() > 0) {
      // Each image has its own users. Only this task can reach the directory.
      Files.setPosixFilePermissions(workDirectory, PosixFilePermissions.fromString("rwxrwxrwx"));
    }
  }

  /**
   * Follows no link that the running task may have made. A file in the work directory is replaced
   * atomically.
   */
  void replaceFile(InlineFile rendered) throws IOException {
    InlineFile file = insertValues(new FileVariables(task), rendered);
    if (isMounted(file)) {
      overwriteFile(ContainerMounts.getSource(task, file), file.getContentBytes());
      return;
    }
    Path path = task.getTaskDirectory().relativize(resolvePath(file));
    Path staged = task.getTaskDirectory().resolve(RenderedFiles.STAGED_FILE);
    try (var directory = new Linux.DirectoryHandle(task.getTaskDirectory())) {
      writeFile(staged, file);
      owner.changeOwner(task.settings(), staged);
      Directories.accessBelow(directory, path, target -> Files.move(staged, target, ATOMIC_MOVE));
    } finally {
      Files.deleteIfExists(staged);
    }
  }

  private static InlineFile insertValues(FileVariables variables, InlineFile file)
      throws IOException {
    try {
      return variables.insertValues(file);
    } catch (IllegalArgumentException invalid) {
      throw new IOException(invalid.getMessage(), invalid);
    }
  }

  private boolean isMounted(InlineFile file) {
    return TaskPaths.isAbsolute(file.getPath()) && !task.getTemplate().getImage().isEmpty();
  }

  /** A mount refers to the inode, so a rename would leave the containers with the old content. */
  private static void overwriteFile(Path path, ByteString content) throws IOException {
    // While this is open, the task can take no lease, which would block a shared thread.
    int descriptor = Linux.openForWriting(path);
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      int oldSize = (int) Math.min(file.length(), content.size());
      try {
        // On a full disk this fails before the old content has changed.
        file.seek(oldSize);
        file.write(content.substring(oldSize).toByteArray());
      } catch (IOException e) {
        file.setLength(oldSize);
        throw e;
      }
      file.seek(0);
      file.write(content.toByteArray(), 0, oldSize);
      file.setLength(content.size());
    } finally {
      Linux.closeDescriptor(descriptor);
    }
  }

  private Path resolvePath(InlineFile file) throws IOException {
    Path workDirectory = task.getWorkDirectory();
    Path path = workDirectory.resolve(file.getPath()).normalize();
    if (!path.startsWith(workDirectory) || path.equals(workDirectory)) {
      throw new IOException(
          "file path \"%s\" is outside the task's directory".formatted(file.getPath()));
    }
    return path;
  }

  private static void writeFile(Path path, InlineFile file) throws IOException {
    Files.writeString(path, file.getContent());
    Files.setPosixFilePermissions(
        path, PosixFilePermissions.fromString(file.getExecutable() ? "rwxr-xr-x" : "rw-r--r--"));
  }
}
