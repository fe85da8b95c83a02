package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.appendIndex;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.TaskPaths;
import dev.tiller.core.model.TaskTemplateOrBuilder;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.VolumeMounts;
import dev.tiller.protocol.artifacts.Artifacts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the paths of files and artifacts, and checks them against each other and the volumes. */
final class MountFields {
  private record Mount(String path, boolean isFile) {}

  private MountFields() {}

  /** Returns a path that is relative to the task's directory, or absolute and outside it. */
  static String parsePath(String field, @Nullable String text, boolean hasImage) {
    String path = Fields.parseText(field, Fields.requirePresent(field, text), 255);
    String prefix = TaskPaths.CONTAINER_TASK_DIRECTORY + "/";
    if (!TaskPaths.isAbsolute(path)) {
      return TaskTemplateParser.parseRelativePath(field, path);
    } else if (!hasImage) {
      throw new InvalidFieldException(
          field,
          "expected a path inside the task's directory, since an absolute one requires an image, found "
              + quoteValue(path));
    } else if (path.startsWith(prefix)) {
      return TaskTemplateParser.parseRelativePath(field, path.substring(prefix.length()));
    } else if (!TaskPaths.isValidContainerPath(path)) {
      throw new InvalidFieldException(
          field,
          "expected a normalized path outside /dev, /proc and /sys, such as /etc/app.yaml, found "
              + quoteValue(path));
    }
    return path;
  }

  /** The files have been checked against each other. An artifact's relative path is no mount. */
  static void checkConflicts(TaskTemplateOrBuilder task) {
    if (task.getArtifactsCount() + task.getVolumesCount() == 0) {
      return;
    }
    List<Mount> mounts = new ArrayList<>();
    for (InlineFile file : task.getFilesList()) {
      mounts.add(new Mount(file.getPath(), true));
    }
    boolean hasImage = !task.getImage().isEmpty();
    for (int index = 0; index < task.getArtifactsCount(); index++) {
      Artifact artifact = task.getArtifacts(index);
      if (TaskPaths.isAbsolute(artifact.getPath())) {
        boolean isFile = Artifacts.getKind(artifact) == Artifacts.Kind.FILE;
        var mount = new Mount(Artifacts.getMountPoint(artifact), isFile);
        addMount(appendIndex("artifacts", index), mount, mounts, hasImage);
      }
    }
    for (int index = 0; index < task.getVolumesCount(); index++) {
      VolumeMount volume = task.getVolumes(index);
      var mount = new Mount(VolumeMounts.normalizePath(task, volume), false);
      addMount(appendIndex("volumes", index), mount, mounts, hasImage);
    }
  }

  private static void addMount(String field, Mount mount, List<Mount> mounts, boolean hasImage) {
    for (Mount other : mounts) {
      if (TaskPaths.conflictsWithMount(
          mount.path(), mount.isFile(), other.path(), other.isFile(), hasImage)) {
        String path = other.path().isEmpty() ? TaskPaths.CONTAINER_TASK_DIRECTORY : other.path();
        throw new InvalidFieldException(
            field + ".path", "conflicts with the path " + quoteValue(path));
      }
    }
    mounts.add(mount);
  }
}
