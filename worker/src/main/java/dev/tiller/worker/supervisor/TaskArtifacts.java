package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.VolumeMounts;
import dev.tiller.worker.supervisor.TaskVolumes.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the command that puts artifacts in a task's directory. It runs in a sandbox as the task's
 * user, so an archive can do nothing that the task itself could not.
 */
final class TaskArtifacts {
  private static final Pattern TAR_NAME =
      Pattern.compile(
          "(?s).*\\.(tar(\\.(gz|gzip|bz2?|bzip2|xz|zstd?|z|lz|lzma|lzo))?|tgz|tbz2?|txz)");
  private static final Pattern LEGACY_CACHE_KEY = Pattern.compile("artifact-[0-9a-f]{64}");
  private static final String RECORDS_DIRECTORY = ".tiller-artifacts";
  private static final String SCRIPT = Programs.readScript("task-artifacts.sh");

  private TaskArtifacts() {}

  /**
   * Returns the downloads of release 0.2.0, which kept no record of what it unpacked into a volume.
   * They are only compared with the volume's files.
   */
  static List<Path> listLegacyDownloads(TaskContext task) throws IOException {
    if (listTargetVolumes(task.getTemplate()).isEmpty()) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(task.directory().getCacheDirectory())) {
      return entries
          .filter(entry -> LEGACY_CACHE_KEY.matcher("" + entry.getFileName()).matches())
          .map(entry -> entry.resolve(TaskDownloads.ARTIFACT_FILE))
          .toList();
    }
  }

  /**
   * Returns null if the task has neither artifacts nor a volume with records of earlier ones.
   *
   * @param files the downloads, in the order of the task's artifacts
   */
  static @Nullable TaskCommand createCommand(TaskContext task, List<Path> files)
      throws IOException {
    List<Artifact> artifacts = task.getTemplate().getArtifactsList();
    List<VolumeMount> targetVolumes = listTargetVolumes(task.getTemplate());
    Set<Path> targetMountPoints = new HashSet<>();
    targetVolumes.forEach(
        volume -> targetMountPoints.add(getMountPoint(task.getTemplate(), volume)));
    List<Volume> volumes = listVolumes(task);
    // The script locks the volumes in this order, which is the same for each version and worker.
    volumes.sort(Comparator.comparing(volume -> getHostVolumeName(task, volume)));
    Set<Path> targetSources = new HashSet<>();
    for (Volume volume : volumes) {
      if (targetMountPoints.contains(Path.of(".").resolve(volume.path()))) {
        targetSources.add(volume.source());
      }
    }
    Set<Path> mountPoints = new LinkedHashSet<>();
    boolean changesHostVolume = false;
    for (Volume volume : volumes) {
      Path mountPoint = Path.of(".").resolve(volume.path());
      // At a further mount point, the records of the current artifacts would count as obsolete.
      if (targetMountPoints.contains(mountPoint)
          || (!targetSources.contains(volume.source()) && hasRecords(task, volume))) {
        mountPoints.add(mountPoint);
        changesHostVolume |= !getHostVolumeName(task, volume).isEmpty();
      }
    }
    mountPoints.addAll(targetMountPoints);
    if (artifacts.isEmpty() && mountPoints.isEmpty()) {
      return null;
    }
    List<String> arguments = new ArrayList<>(List.of("/bin/sh", "-c", SCRIPT, "tiller-artifacts"));
    arguments.add(getJobKey(task));
    arguments.add(changesHostVolume ? Objects.toString(createJobLockFile(task), "") : "");
    // Other jobs may unpack the same download into a host volume.
    arguments.add(
        targetVolumes.stream().anyMatch(VolumeMount::hasHostVolume) ? "" + files.getFirst() : "");
    arguments.add(task.directory().getCacheDirectory().toString());
    mountPoints.forEach(mountPoint -> arguments.add(mountPoint.toString()));
    arguments.add("--");
    for (int index = 0; index < artifacts.size(); index++) {
      Artifact artifact = artifacts.get(index);
      String fileName = TaskDownloads.getFileName(artifact);
      String kind = getKind(artifact);
      String target = "./" + artifact.getPath();
      if (kind.equals("file") && target.endsWith("/")) {
        target += fileName;
      }
      if (Iterables.contains(Path.of(target), Path.of(".."))) {
        throw new IOException("invalid artifact path \"%s\"".formatted(target));
      }
      String id = hashName(Path.of(target).toString()) + "." + artifact.getSha256();
      Collections.addAll(arguments, id, kind, files.get(index).toString(), target);
    }
    return createCommand(arguments);
  }

  /**
   * Returns the volumes that the command sees. An artifact's path is relative, and an absolute path
   * may be meant for a container, so such a volume appears only for its records, at another path.
   */
  static List<Volume> listVolumes(TaskContext task) throws IOException {
    List<Volume> volumes = new ArrayList<>();
    for (Volume volume : TaskVolumes.listVolumes(task, createCommand(List.of()))) {
      if (!volume.path().isAbsolute()) {
        volumes.add(volume);
      } else if (hasRecords(task, volume)) {
        Path path = Path.of("/.tiller-volume-" + hashName(volume.path().toString()));
        volumes.add(new Volume(volume.source(), path, false, volume.hiddenPaths()));
      }
    }
    return volumes;
  }

  /**
   * Returns the file whose lock excludes the job's other tasks on this worker, whichever artifacts
   * and volumes they have. Returns null if the task has no writable host volume.
   */
  static @Nullable Path createJobLockFile(TaskContext task) throws IOException {
    if (task.getTemplate().getVolumesList().stream()
        .noneMatch(volume -> volume.hasHostVolume() && !volume.getReadOnly())) {
      return null;
    }
    Path file =
        task.directory().getRunDirectory().resolve("artifacts-" + getJobKey(task) + ".lock");
    Files.write(file, new byte[0]);
    return Files.setAttribute(file, "unix:mode", 0644);
  }

  /** Returns "" for a slot's volume. */
  private static String getHostVolumeName(TaskContext task, Volume volume) {
    return task.settings().getHostVolumesMap().entrySet().stream()
        .filter(declared -> Path.of(declared.getValue().getPath()).equals(volume.source()))
        .map(Map.Entry::getKey)
        .min(Comparator.naturalOrder())
        .orElse("");
  }

  private static boolean hasRecords(TaskContext task, Volume volume) {
    Path records = volume.source().resolve(RECORDS_DIRECTORY).resolve(getJobKey(task));
    return !volume.readOnly() && Files.exists(records, NOFOLLOW_LINKS);
  }

  private static String getJobKey(TaskContext task) {
    String jobName = task.launch().getJobName();
    return hashName(Objects.requireNonNullElse(JobSpecs.findTemplateName(jobName), jobName));
  }

  private static TaskCommand createCommand(List<String> arguments) {
    return new TaskCommand(TaskCommand.Role.ARTIFACT, "all", "", "", arguments, List.of());
  }

  private static List<VolumeMount> listTargetVolumes(TaskTemplate template) {
    return template.getVolumesList().stream()
        .filter(volume -> isUnpackedInto(template, volume))
        .toList();
  }

  private static Path getMountPoint(TaskTemplate template, VolumeMount volume) {
    return Path.of(".").resolve(VolumeMounts.normalizePath(template, volume));
  }

  private static boolean isUnpackedInto(TaskTemplate template, VolumeMount volume) {
    Path mountPoint = getMountPoint(template, volume);
    return !volume.getReadOnly()
        && template.getArtifactsList().stream()
            .map(artifact -> Path.of(".", artifact.getPath()))
            .anyMatch(target -> target.startsWith(mountPoint) || mountPoint.startsWith(target));
  }

  static String getKind(Artifact artifact) {
    String lowerCaseName = TaskDownloads.getFileName(artifact).toLowerCase(Locale.ROOT);
    if (TAR_NAME.matcher(lowerCaseName).matches()) {
      return "tar";
    }
    return lowerCaseName.endsWith(".zip") ? "zip" : "file";
  }

  private static String hashName(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).toString();
  }
}
