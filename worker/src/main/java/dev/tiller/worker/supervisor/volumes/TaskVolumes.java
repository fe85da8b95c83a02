package dev.tiller.worker.supervisor.volumes;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.tiller.core.model.HostVolumes;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.TaskPaths;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.VolumeMounts;
import dev.tiller.worker.supervisor.Directories;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.TaskCommand;
import dev.tiller.worker.supervisor.sandbox.HostPaths;
import dev.tiller.worker.supervisor.sandbox.MachineMounts;
import dev.tiller.worker.supervisor.sandbox.Sandbox;
import dev.tiller.worker.supervisor.sandbox.UserIds;
import dev.tiller.worker.wire.HostPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the directories of a task's volumes on the worker's machine. */
public final class TaskVolumes {
  /**
   * {@code path} is absolute, or relative to the task's directory. {@code hiddenPaths} lie below
   * {@code source}. With {@code subPath}, which is that source, the mount must be verified.
   */
  public record Volume(
      Path source,
      Path path,
      boolean readOnly,
      List<Path> hiddenPaths,
      @Nullable VolumeSubPath subPath) {
    public Volume(Path source, Path path, boolean readOnly) {
      this(source, path, readOnly, List.of(), null);
    }

    public Volume withPath(Path newPath) {
      return new Volume(source, newPath, readOnly, hiddenPaths, subPath);
    }
  }

  private TaskVolumes() {}

  /** Servers of release 0.2.0 have stored jobs that fail these checks. */
  private static void checkPaths(TaskTemplate template) throws IOException {
    for (VolumeMount mount : template.getVolumesList()) {
      if (!VolumeMounts.hasValidPath(mount)) {
        throw new IOException("invalid volume path \"%s\"".formatted(mount.getPath()));
      }
      for (InlineFile file : template.getFilesList()) {
        if (TaskPaths.conflictsWithMount(
            VolumeMounts.normalizePath(template, mount),
            false,
            file.getPath(),
            true,
            !template.getImage().isEmpty())) {
          throw new IOException(
              "volume path \"%s\" conflicts with the file \"%s\""
                  .formatted(mount.getPath(), file.getPath()));
        }
      }
    }
  }

  public static List<Volume> listVolumes(TaskContext task, TaskCommand command) throws IOException {
    checkPaths(task.getTemplate());
    List<Volume> volumes = new ArrayList<>();
    for (VolumeMount mount : task.getTemplate().getVolumesList()) {
      Path normalizedPath = Path.of(VolumeMounts.normalizePath(task.getTemplate(), mount));
      Path path =
          command.role() == TaskCommand.Role.ARTIFACT ? normalizedPath : Path.of(mount.getPath());
      if (mount.hasHostVolume()) {
        HostPath declared = task.settings().getHostVolumesMap().get(mount.getHostVolume());
        if (declared == null) {
          throw new IOException("the worker has no host volume " + mount.getHostVolume());
        }
        String namespace = Namespaces.getNamespace(task.launch().getJobName());
        if (!HostVolumes.isOffered(declared.getNamespacesList(), namespace)) {
          throw new IOException(
              "the worker does not offer host volume %s to namespace %s; see --host-volume-namespaces"
                  .formatted(mount.getHostVolume(), namespace));
        }
        boolean readOnly = declared.getReadOnly() || mount.getReadOnly();
        Path source = HostPaths.getSource(declared);
        volumes.add(
            new Volume(source, path, readOnly, HostPaths.listHiddenPaths(task, source), null));
      } else {
        volumes.add(new Volume(getSlotVolume(task, mount), path, mount.getReadOnly()));
      }
      if (!mount.getSubPath().isEmpty()) {
        if (command.role() == TaskCommand.Role.ARTIFACT
            && volumes.getLast().readOnly()
            && !Files.exists(volumes.getLast().source().resolve(mount.getSubPath()))) {
          // The unpacker may create it through another mount of the volume.
          volumes.removeLast();
          continue;
        }
        volumes.add(selectSubPath(task, mount, volumes.removeLast()));
      }
      if (command.image().isEmpty() && !path.equals(normalizedPath)) {
        // The task's containers see the volume in the directory that all of its commands share.
        volumes.add(volumes.getLast().withPath(normalizedPath));
      }
    }
    return volumes;
  }

  private static Volume selectSubPath(TaskContext task, VolumeMount mount, Volume volume)
      throws IOException {
    VolumeSubPath subPath =
        VolumeSubPath.resolve(
            task, volume.source(), mount.getSubPath(), volume.readOnly(), volume.hiddenPaths());
    List<Path> hiddenPaths =
        volume.hiddenPaths().stream().filter(hidden -> hidden.startsWith(subPath.path())).toList();
    return new Volume(subPath.path(), volume.path(), volume.readOnly(), hiddenPaths, subPath);
  }

  /**
   * Creates the slot's volumes that do not exist yet, and gives them to the user of {@code main}.
   */
  public static void createSlotVolumes(TaskContext task, Sandbox main) throws IOException {
    // The agent checks before a download, which may take long, and not for a restart in place.
    Path missing =
        task.launch().getVolumeId() != 0
            ? VolumeDirectory.findMissingPath(task.directory(), task.launch())
            : null;
    if (missing != null) {
      throw new IOException(
          "the directory %s of the slot's volume has disappeared"
              .formatted(task.directory().root().relativize(missing)));
    }
    for (VolumeMount mount : task.getTemplate().getVolumesList()) {
      if (mount.hasName()) {
        Path volume = getSlotVolume(task, mount);
        MachineMounts.checkVisible(volume);
        if (!Files.exists(volume)) {
          main.getHostIds().changeOwner(task.settings(), Directories.createPublic(volume));
        }
        VolumeOwnership.updateOwner(task, main, volume);
      } else if (task.settings().containsHostVolumes(mount.getHostVolume())) {
        MachineMounts.checkVisible(
            Path.of(task.settings().getHostVolumesOrThrow(mount.getHostVolume()).getPath()));
      }
    }
  }

  /**
   * Creates the volumes' missing ancestors in the task's directory, which would otherwise belong to
   * root. None of the task's commands may be running.
   */
  public static void createMountParents(TaskContext task, UserIds owner) throws IOException {
    checkPaths(task.getTemplate());
    for (VolumeMount mount : task.getTemplate().getVolumesList()) {
      Path path = Path.of(VolumeMounts.normalizePath(task.getTemplate(), mount));
      for (int count = 1; count < path.getNameCount() && !path.isAbsolute(); count++) {
        Path parent = task.getWorkDirectory().resolve(path.subpath(0, count));
        boolean isMissing = !Files.exists(parent, NOFOLLOW_LINKS);
        Directories.createBelow(task.getWorkDirectory(), parent);
        if (isMissing) {
          owner.changeOwner(task.settings(), parent);
        }
      }
    }
  }

  private static Path getSlotVolume(TaskContext task, VolumeMount mount) {
    return getSlotDirectory(task).resolve(mount.getName());
  }

  private static Path getSlotDirectory(TaskContext task) {
    return task.directory()
        .getSlotVolumesDirectory(task.launch().getJobName(), task.launch().getVolumeId());
  }
}
