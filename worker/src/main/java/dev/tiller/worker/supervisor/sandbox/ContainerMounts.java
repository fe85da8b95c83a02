package dev.tiller.worker.supervisor.sandbox;

import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.TaskPaths;
import dev.tiller.protocol.artifacts.Artifacts;
import dev.tiller.worker.supervisor.Directories;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.artifacts.TaskDownloads;
import dev.tiller.worker.supervisor.volumes.TaskVolumes.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The files and artifacts at absolute paths. They are stored in the task's directory, and runc
 * mounts them. It resolves their paths inside the container's root, so the supervisor never follows
 * a link of an image.
 */
public final class ContainerMounts {
  /** In the work directory, into which archives are unpacked. */
  private static final String ARCHIVES_DIRECTORY = ".tiller-mounts";

  private ContainerMounts() {}

  /** No task can replace an entry of this directory. It is deleted with the sandboxes. */
  public static Path getFilesDirectory(TaskContext task) {
    return task.getSandboxesDirectory().resolve("files");
  }

  /** Returns the file that holds the content of {@code file}, whose path is absolute. */
  public static Path getSource(TaskContext task, InlineFile file) throws IOException {
    return getFilesDirectory(task).resolve(checkPath(file.getPath()).toString().substring(1));
  }

  /** Returns the artifacts that the unpacker handles, with paths in the work directory. */
  public static List<Artifact> listUnpackedArtifacts(TaskContext task) {
    List<Artifact> unpacked = new ArrayList<>();
    for (int index = 0; index < task.getTemplate().getArtifactsCount(); index++) {
      Artifact artifact = task.getTemplate().getArtifacts(index);
      if (!TaskPaths.isAbsolute(artifact.getPath())) {
        unpacked.add(artifact);
      } else if (Artifacts.getKind(artifact) != Artifacts.Kind.FILE) {
        unpacked.add(artifact.toBuilder().setPath(getArchivePath(index)).build());
      }
    }
    return unpacked;
  }

  /** Creates the archives' directories, before the work directory passes to the task's user. */
  public static void createDirectories(TaskContext task) throws IOException {
    for (Artifact artifact : listUnpackedArtifacts(task)) {
      if (!task.getTemplate().getArtifactsList().contains(artifact)) {
        Path workDirectory = task.getWorkDirectory();
        Directories.createBelow(workDirectory, workDirectory.resolve(artifact.getPath()));
      }
    }
  }

  static List<Volume> listMounts(TaskContext task, TaskDownloads downloads) throws IOException {
    List<Volume> mounts = new ArrayList<>();
    for (InlineFile file : task.getTemplate().getFilesList()) {
      if (TaskPaths.isAbsolute(file.getPath())) {
        mounts.add(new Volume(getSource(task, file), checkPath(file.getPath()), false));
      }
    }
    for (int index = 0; index < task.getTemplate().getArtifactsCount(); index++) {
      Artifact artifact = task.getTemplate().getArtifacts(index);
      if (!TaskPaths.isAbsolute(artifact.getPath())) {
        continue;
      }
      Path target = checkPath(Artifacts.getMountPoint(artifact));
      if (Artifacts.getKind(artifact) == Artifacts.Kind.FILE) {
        // The namespace's tasks share the download.
        Path file = Files.setAttribute(downloads.getArtifactFile(artifact), "unix:mode", 0755);
        mounts.add(new Volume(file, target, true));
      } else {
        // An earlier stage of the task may have replaced the directory with a link.
        Path source = task.getWorkDirectory().resolve(getArchivePath(index));
        mounts.add(
            new Volume(Directories.createBelow(task.getWorkDirectory(), source), target, false));
      }
    }
    return mounts;
  }

  private static String getArchivePath(int artifactIndex) {
    return ARCHIVES_DIRECTORY + "/" + artifactIndex;
  }

  private static Path checkPath(String path) throws IOException {
    if (!TaskPaths.isValidContainerPath(path)) {
      throw new IOException("invalid absolute path \"%s\"".formatted(path));
    }
    return Path.of(path);
  }
}
