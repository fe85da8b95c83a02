package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.VolumeMount;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Builds the command that puts artifacts in a task's directory. It runs in a sandbox as the task's
 * user, so an archive can do nothing that the task itself could not.
 */
final class TaskArtifacts {
  private static final Pattern TAR_NAME = Pattern.compile(".*\\.(tar(\\.\\w+)?|tgz|tbz2?|txz)");
  private static final String SCRIPT = Programs.readScript("task-artifacts.sh");

  private TaskArtifacts() {}

  /** {@code files} are the downloads, in the order of the task's artifacts. */
  static TaskCommand createCommand(TaskContext task, List<Path> files) {
    List<Artifact> artifacts = task.getTemplate().getArtifactsList();
    List<VolumeMount> volumes =
        task.getTemplate().getVolumesList().stream()
            .filter(volume -> isUnpackedInto(volume, artifacts))
            .toList();
    List<String> arguments = new ArrayList<>(List.of("/bin/sh", "-c", SCRIPT, "tiller-artifacts"));
    String jobName = task.launch().getJobName();
    arguments.add(
        hashName(Objects.requireNonNullElse(JobSpecs.findTemplateName(jobName), jobName)));
    // The job's tasks on this worker share a host volume, and the cached download.
    arguments.add(
        volumes.stream().anyMatch(VolumeMount::hasHostVolume) ? "" + files.getFirst() : "");
    volumes.forEach(volume -> arguments.add("./" + volume.getPath()));
    arguments.add("--");
    for (int index = 0; index < artifacts.size(); index++) {
      Artifact artifact = artifacts.get(index);
      String fileName = TaskDownloads.getFileName(artifact);
      String kind = getKind(fileName.toLowerCase(Locale.ROOT));
      String target = "./" + artifact.getPath();
      if (kind.equals("file") && target.endsWith("/")) {
        target += fileName;
      }
      String id = hashName(Path.of(target).toString()) + "." + artifact.getSha256();
      Collections.addAll(arguments, id, kind, files.get(index).toString(), target);
    }
    return new TaskCommand(TaskCommand.Role.ARTIFACT, "all", "", "", arguments, List.of());
  }

  private static boolean isUnpackedInto(VolumeMount volume, List<Artifact> artifacts) {
    Path mountPoint = Path.of(".", volume.getPath());
    return !volume.getPath().startsWith("/")
        && !volume.getReadOnly()
        && artifacts.stream()
            .map(artifact -> Path.of(".", artifact.getPath()))
            .anyMatch(target -> target.startsWith(mountPoint) || mountPoint.startsWith(target));
  }

  private static String getKind(String lowerCaseName) {
    if (TAR_NAME.matcher(lowerCaseName).matches()) {
      return "tar";
    }
    return lowerCaseName.endsWith(".zip") ? "zip" : "file";
  }

  private static String hashName(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).toString();
  }
}
