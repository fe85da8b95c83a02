package dev.tiller.worker.supervisor.sandbox;

import dev.tiller.core.model.HostVolumes;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.VolumeMounts;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.sandbox.HiddenPathResolver.HiddenPath;
import dev.tiller.worker.wire.HostPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The host volumes that the worker does not offer to a task's namespace. The tasks of all
 * namespaces have one user id, so a command without an image must not see them on the machine.
 */
final class ForeignVolumes {
  private ForeignVolumes() {}

  /** Omits the parts of the operating system, which the command may need. */
  static List<HiddenPath> listHiddenPaths(TaskContext task, HiddenPathResolver resolver)
      throws IOException {
    List<HiddenPath> paths = new ArrayList<>();
    for (HostPath volume : listVolumes(task)) {
      HiddenPath hidden = resolver.resolvePath(Path.of(volume.getPath()));
      // A task with an enclosing volume can make a link that leads to any directory.
      if (hidden.isUnresponsive()
          || (hidden.path().equals(Path.of(volume.getPath()))
              && !(mayBeSystemPart(volume) && isOwnedByRoot(task, hidden.path())))) {
        paths.add(hidden);
      }
    }
    return paths;
  }

  /** Returns the paths to hide again if they are replaced. Accesses no file system. */
  static List<String> listMonitoredPaths(TaskContext task) {
    List<String> visiblePaths = new ArrayList<>();
    for (VolumeMount mount : task.getTemplate().getVolumesList()) {
      if (task.settings().containsHostVolumes(mount.getHostVolume())) {
        visiblePaths.add(task.settings().getHostVolumesOrThrow(mount.getHostVolume()).getPath());
      }
    }
    return listVolumes(task).stream()
        .filter(volume -> !mayBeSystemPart(volume))
        .map(HostPath::getPath)
        .filter(path -> visiblePaths.stream().noneMatch(Path.of(path)::startsWith))
        .toList();
  }

  private static List<HostPath> listVolumes(TaskContext task) {
    String namespace = Namespaces.getNamespace(task.launch().getJobName());
    List<String> exposedPaths =
        task.settings().getExposedPathsList().stream().map(HostPath::getPath).toList();
    return task.settings().getHostVolumesMap().values().stream()
        .filter(volume -> !HostVolumes.isOffered(volume.getNamespacesList(), namespace))
        .filter(volume -> !volume.getPath().equals("/") && !exposedPaths.contains(volume.getPath()))
        .toList();
  }

  private static boolean mayBeSystemPart(HostPath volume) {
    Path path = Path.of(volume.getPath());
    return (volume.getReadOnly() || path.getNameCount() == 1)
        && (path.startsWith("/opt")
            || path.startsWith("/run")
            || VolumeMounts.isInSystemDirectory(
                VolumeMount.newBuilder().setPath(volume.getPath()).build()));
  }

  /** In the user namespace of a worker that is not root, 0 is that worker's own user. */
  private static boolean isOwnedByRoot(TaskContext task, Path path) throws IOException {
    return Files.exists(path)
        && Files.getAttribute(path, "unix:uid").equals(0) != task.settings().getRootless();
  }
}
