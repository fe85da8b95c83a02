package dev.tiller.worker.unpacker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Puts a task's artifacts in its directory, and updates those of an earlier version in its volumes.
 *
 * <p>The arguments are JOB_KEY and COMPLETION_KEY, followed by any number of these groups, whose
 * paths are relative to the task's directory or absolute:
 *
 * <ul>
 *   <li>{@code --slot-volume} or {@code --host-volume} KEY MOUNT_POINT, where the mount points of
 *       one volume have the same key
 *   <li>{@code --artifact} ID KIND FILE TARGET, as in {@link Artifact}
 *   <li>{@code --previous-artifact} ID, for each artifact of the previous start, if that is known
 *   <li>{@code --legacy-download} FILE, as in {@link LegacyRecords}
 * </ul>
 */
public final class ArtifactUnpacker {
  /** Has a subdirectory for each job that has unpacked into the volume. */
  public static final String RECORDS_DIRECTORY = ".tiller-artifacts";

  /** Release 0.3.0 deletes a record with this suffix when it changes a shared volume. */
  public static final String COMPLETION_FILE = "complete.list";

  private static final int MAX_NOTICE_COUNT = 20;

  private final String completionKey;
  private final List<Volume> volumes;
  private final List<Artifact> artifacts = new ArrayList<>();
  private final Set<String> previousIds = new HashSet<>();
  private final List<Path> legacyDownloads = new ArrayList<>();

  ArtifactUnpacker(Path taskDirectory, List<String> arguments) {
    Iterator<String> values = arguments.iterator();
    String jobKey = values.next();
    completionKey = values.next();
    Map<String, Volume> volumesByKey = new LinkedHashMap<>();
    while (values.hasNext()) {
      String option = values.next();
      switch (option) {
        case "--artifact" ->
            artifacts.add(
                new Artifact(
                    values.next(),
                    values.next(),
                    Path.of(values.next()),
                    taskDirectory.resolve(values.next()).normalize()));
        case "--previous-artifact" -> previousIds.add(values.next());
        case "--legacy-download" -> legacyDownloads.add(Path.of(values.next()));
        case "--slot-volume", "--host-volume" -> {
          String key = values.next();
          Path mountPoint = taskDirectory.resolve(values.next()).normalize();
          Volume volume = volumesByKey.get(key);
          if (volume != null) {
            volume.addMountPoint(mountPoint);
          } else if (Files.isDirectory(mountPoint)) {
            volumesByKey.put(key, new Volume(mountPoint, jobKey, option.equals("--host-volume")));
          }
        }
        default -> throw new IllegalArgumentException("unknown option " + option);
      }
    }
    volumes = List.copyOf(volumesByKey.values());
  }

  public static void main(String[] arguments) {
    Path taskDirectory = Path.of("").toAbsolutePath();
    try {
      List<String> notices = new ArtifactUnpacker(taskDirectory, List.of(arguments)).unpackAll();
      for (String notice : notices.subList(0, Math.min(notices.size(), MAX_NOTICE_COUNT))) {
        System.err.println("tiller: " + notice.replace(taskDirectory + "/", ""));
      }
      if (notices.size() > MAX_NOTICE_COUNT) {
        System.err.printf(
            "tiller: tasks had changed %s more of the artifacts' files%n",
            notices.size() - MAX_NOTICE_COUNT);
      }
    } catch (IOException | UncheckedIOException | OutOfMemoryError e) {
      System.err.println(describeError(e).replace(taskDirectory + "/", ""));
      System.exit(1);
    }
    // A JVM that ends normally waits for its compiler and for the threads of subprocesses.
    Runtime.getRuntime().halt(0);
  }

  /** The message of a subclass, such as AccessDeniedException, is often a bare path. */
  static String describeError(Throwable error) {
    return error.getClass() == IOException.class
        ? "" + error.getMessage()
        : error.getClass().getSimpleName() + ": " + error.getMessage();
  }

  /** Returns a message for each file of a task that differed from a new artifact's. */
  List<String> unpackAll() throws IOException {
    try (var locks = new VolumeLocks()) {
      locks.acquireLocks(listLockFiles());
      try {
        return updateFiles();
      } finally {
        for (Volume volume : volumes) {
          volume.deleteStagingDirectory();
        }
      }
    }
  }

  private List<String> updateFiles() throws IOException {
    var directories = new DirectoryWriter();
    Map<Volume, LegacyRecords> legacyRecords = new LinkedHashMap<>();
    for (Volume volume : volumes) {
      volume.readRecords();
      new Backups(volume).undoUnfinishedReplacements(directories);
      var legacy = new LegacyRecords(volume, artifacts, legacyDownloads);
      legacy.importRecords();
      legacyRecords.put(volume, legacy);
    }
    var router = new MemberRouter(volumes, directories);
    for (Artifact artifact : artifacts) {
      router.unpackArtifact(artifact);
    }
    // The slow sync precedes the comparisons, since another task may be writing to a host volume.
    for (Volume volume : volumes) {
      volume.syncStagedFiles();
    }
    var change = Succession.Change.between(previousIds, artifacts);
    // A conflict in any volume must fail the start before another volume changes.
    List<VolumeUpdate> updates = new ArrayList<>();
    for (Map.Entry<Volume, LegacyRecords> item : legacyRecords.entrySet()) {
      updates.add(VolumeUpdate.planUpdate(item.getKey(), item.getValue(), change));
    }
    for (VolumeUpdate update : updates) {
      update.applyUpdate(directories);
    }
    directories.applyAttributes();
    List<String> notices = new ArrayList<>();
    for (VolumeUpdate update : updates) {
      update.commitUpdate();
      notices.addAll(update.listNotices());
    }
    for (Map.Entry<Volume, LegacyRecords> item : legacyRecords.entrySet()) {
      item.getValue().deleteObsoleteRecords();
      item.getKey().deleteStagingDirectory();
      if (!router.hasMemberOutsideVolumes()) {
        item.getKey().writeCompletionFile(completionKey);
      }
    }
    return notices;
  }

  /** The records must exist to be locked, but a volume without any artifact's file gets none. */
  private List<Path> listLockFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Volume volume : volumes) {
      Path records = volume.getRecordsDirectory();
      if (volume.isShared() && (Files.isDirectory(records) || hasMemberIn(volume))) {
        files.add(Files.createDirectories(records).resolve(".lock"));
      }
    }
    return files;
  }

  private boolean hasMemberIn(Volume volume) throws IOException {
    var isFound = new AtomicBoolean();
    for (Artifact artifact : artifacts) {
      if (volume.findRelativePath(artifact.target()) != null) {
        return true;
      } else if (artifact.isArchive()) {
        artifact.readMembers(member -> {
          Path path = FileNames.resolveMember(artifact.target(), member.name());
          if (member.type() != Member.Type.DIRECTORY && volume.findRelativePath(path) != null) {
            isFound.set(true);
          }
        });
      }
    }
    return isFound.get();
  }
}
