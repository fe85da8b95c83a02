package dev.tiller.worker.supervisor.artifacts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.protocol.artifacts.Artifacts;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.process.TaskCommand;
import dev.tiller.worker.supervisor.sandbox.ContainerMounts;
import dev.tiller.worker.supervisor.volumes.TaskVolumes;
import dev.tiller.worker.supervisor.volumes.TaskVolumes.Volume;
import dev.tiller.worker.unpacker.ArtifactUnpacker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Builds the command that puts artifacts in a task's directory. It runs in a sandbox as the task's
 * user, so an archive can do nothing that the task itself could not.
 */
public final class TaskArtifacts {
  /** The sandbox of {@code command} must show {@code inputFiles}. */
  public record Unpacking(TaskCommand command, List<Path> inputFiles) {}

  private static final Pattern LEGACY_CACHE_KEY = Pattern.compile("artifact-[0-9a-f]{64}");
  private static final String SCRIPT = Programs.readScript("task-artifacts.sh");

  private TaskArtifacts() {}

  /** Returns null if the task has neither artifacts nor a volume with records of earlier ones. */
  public static @Nullable Unpacking prepareUnpacking(
      TaskContext task, TaskDownloads downloads, DownloadCache.Pin pin, UnpackerRuntime runtime)
      throws IOException {
    List<Artifact> artifacts = ContainerMounts.listUnpackedArtifacts(task);
    List<Volume> volumes = listAffectedVolumes(task);
    if (artifacts.isEmpty() && volumes.isEmpty()) {
      return null;
    }
    List<Path> inputFiles = new ArrayList<>(runtime.prepareDirectories(task));
    List<String> options = new ArrayList<>();
    List<Path> sources = volumes.stream().map(Volume::source).toList();
    for (Volume volume : volumes) {
      options.add(isHostVolume(task, volume) ? "--host-volume" : "--slot-volume");
      Collections.addAll(options, "" + sources.indexOf(volume.source()), getMountPoint(volume));
    }
    // Unlike the paths of the downloads, this is the same on each worker that shares a volume.
    List<String> layout = new ArrayList<>(options);
    for (Artifact artifact : artifacts) {
      String target = getTarget(artifact);
      String id = getId(artifact);
      Path file = downloads.getArtifactFile(artifact);
      Collections.addAll(options, "--artifact", id, getKind(artifact), file.toString(), target);
      Collections.addAll(layout, id, getKind(artifact));
      inputFiles.add(file);
    }
    for (String id : volumes.isEmpty() ? List.<String>of() : ArtifactHistory.readIds(task)) {
      Collections.addAll(options, "--previous-artifact", id);
    }
    for (Path file : volumes.isEmpty() ? List.<Path>of() : pinLegacyDownloads(pin)) {
      Collections.addAll(options, "--legacy-download", file.toString());
      inputFiles.add(file);
    }
    String completionKey = hashName(String.join("\0", layout));
    List<String> arguments = new ArrayList<>(List.of("/bin/sh", "-c", SCRIPT, "tiller-artifacts"));
    arguments.add(getRecordsPath(task).resolve(ArtifactUnpacker.COMPLETION_FILE).toString());
    arguments.add(completionKey);
    volumes.forEach(volume -> arguments.add(getMountPoint(volume)));
    arguments.add("--");
    if (volumes.stream().anyMatch(volume -> isHostVolume(task, volume))) {
      inputFiles.add(createJobLockFile(task));
      Collections.addAll(arguments, "flock", "--no-fork", inputFiles.getLast().toString());
    }
    arguments.addAll(runtime.createCommand(task));
    Collections.addAll(arguments, getJobKey(task), completionKey);
    arguments.addAll(options);
    return new Unpacking(createCommand(arguments), inputFiles);
  }

  /**
   * Returns the volumes that the command sees. An artifact's path is relative, and an absolute path
   * may be meant for a container, so such a volume appears only for its records, at another path.
   */
  public static List<Volume> listVolumes(TaskContext task) throws IOException {
    List<Volume> volumes = new ArrayList<>();
    for (Volume volume : TaskVolumes.listVolumes(task, createCommand(List.of()))) {
      if (!volume.path().isAbsolute()) {
        volumes.add(volume);
      } else if (hasRecords(task, volume)) {
        Path path = Path.of("/.tiller-volume-" + hashName(volume.path().toString()));
        volumes.add(volume.withPath(path));
      }
    }
    return volumes;
  }

  /** Returns the names that the artifacts' files take from their URLs. */
  public static List<String> listUrlNames(TaskContext task) {
    return task.getTemplate().getArtifactsList().stream()
        .filter(TaskArtifacts::isNamedByUrl)
        .map(Artifacts::getFileName)
        .toList();
  }

  private static boolean isNamedByUrl(Artifact artifact) {
    return Artifacts.getKind(artifact) == Artifacts.Kind.FILE
        && (artifact.getPath().isEmpty() || artifact.getPath().endsWith("/"));
  }

  /** Returns the writable volumes that have records, or into which an artifact may be unpacked. */
  private static List<Volume> listAffectedVolumes(TaskContext task) throws IOException {
    List<Volume> volumes = new ArrayList<>();
    List<Volume> volumesWithRecords = new ArrayList<>();
    for (Volume volume : listVolumes(task)) {
      Path mountPoint = Path.of(getMountPoint(volume));
      if (!volume.readOnly()
          && ContainerMounts.listUnpackedArtifacts(task).stream()
              .map(artifact -> Path.of(".", artifact.getPath()))
              .anyMatch(target -> target.startsWith(mountPoint) || mountPoint.startsWith(target))) {
        volumes.add(volume);
      } else if (hasRecords(task, volume)) {
        volumesWithRecords.add(volume);
      }
    }
    // The unpacker reaches a volume through its first mount point, from which links are relative.
    volumes.addAll(volumesWithRecords);
    return volumes;
  }

  /** Returns the downloads of release 0.2.0, which kept no record of what it unpacked. */
  static List<Path> pinLegacyDownloads(DownloadCache.Pin pin) throws IOException {
    return pin.addEntries(LEGACY_CACHE_KEY).stream()
        .map(entry -> entry.resolve(TaskDownloads.ARTIFACT_FILE))
        .toList();
  }

  /** Its lock excludes the job's other tasks on this worker, even if a volume has no locks. */
  private static Path createJobLockFile(TaskContext task) throws IOException {
    Path file =
        task.directory().getRunDirectory().resolve("artifacts-" + getJobKey(task) + ".lock");
    Files.write(file, new byte[0]);
    return Files.setAttribute(file, "unix:mode", 0644);
  }

  private static boolean isHostVolume(TaskContext task, Volume volume) {
    return task.settings().getHostVolumesMap().values().stream()
        .anyMatch(declared ->
            volume.source().startsWith(declared.getPath())
                && !volume.source().startsWith(task.directory().getVolumesDirectory()));
  }

  private static boolean hasRecords(TaskContext task, Volume volume) {
    return !volume.readOnly()
        && Files.exists(volume.source().resolve(getRecordsPath(task)), NOFOLLOW_LINKS);
  }

  private static Path getRecordsPath(TaskContext task) {
    return Path.of(ArtifactUnpacker.RECORDS_DIRECTORY, getJobKey(task));
  }

  static List<String> listIds(TaskContext task) throws IOException {
    List<String> ids = new ArrayList<>();
    for (Artifact artifact : ContainerMounts.listUnpackedArtifacts(task)) {
      ids.add(getId(artifact));
    }
    return ids;
  }

  private static String getId(Artifact artifact) throws IOException {
    return hashName(Path.of(getTarget(artifact)).toString()) + "." + artifact.getSha256();
  }

  static String getJobKey(TaskContext task) {
    String jobName = task.launch().getJobName();
    return hashName(Objects.requireNonNullElse(JobSpecs.findTemplateName(jobName), jobName));
  }

  private static TaskCommand createCommand(List<String> arguments) {
    return new TaskCommand(TaskCommand.Role.ARTIFACT, "all", "", "", arguments, false, List.of());
  }

  private static String getMountPoint(Volume volume) {
    return Path.of(".").resolve(volume.path()).toString();
  }

  private static String getTarget(Artifact artifact) throws IOException {
    String target = "./" + artifact.getPath();
    if (isNamedByUrl(artifact)) {
      target += Artifacts.getFileName(artifact);
    }
    if (Iterables.contains(Path.of(target), Path.of(".."))) {
      throw new IOException("invalid artifact path \"%s\"".formatted(target));
    }
    return target;
  }

  private static String getKind(Artifact artifact) {
    return Ascii.toLowerCase(Artifacts.getKind(artifact).name());
  }

  private static String hashName(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).toString();
  }
}
