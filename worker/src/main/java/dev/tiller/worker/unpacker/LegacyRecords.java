package dev.tiller.worker.unpacker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.worker.unpacker.Volume.StagedFile;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the manifest of a volume that release 0.2.0 or 0.3.0 has unpacked.
 *
 * <p>Release 0.2.0 kept no records, so the downloads in its cache stand in for them.
 *
 * <p>Release 0.3.0 has these lists of files, and compared their times with those of the files:
 *
 * <ul>
 *   <li>ID: the artifact's files, written after the unpacking. ID-rest has what remains of them.
 *   <li>ID.changed: those that had another content, written before the unpacking.
 *   <li>ID.restored and ID.missing.changed: restored files, written after and before that.
 *   <li>ID.retired: empty; a task has started without the artifact.
 *   <li>former.changed: the files that remain of earlier artifacts.
 *   <li>ID.pending and displaced.list: the files that an unfinished run may have written partly,
 *       and those that it has moved to "replaced".
 * </ul>
 */
final class LegacyRecords {
  private static final String RECORD_NAME = "[0-9a-f]+\\.[0-9a-f]{64}(-rest)?";

  private final Volume volume;
  private final Path records;
  private final List<Artifact> artifacts;
  private final List<Path> downloads;
  private final Set<String> currentIds = new HashSet<>();
  private final Map<String, Boolean> unpackedStateById = new HashMap<>();
  private boolean hasRecords;
  private @Nullable Map<Path, List<String>> unrecordedHashes;

  /** Each of {@code downloads} is the file "artifact-SHA256/file" of the cache of release 0.2.0. */
  LegacyRecords(Volume volume, List<Artifact> artifacts, List<Path> downloads) {
    this.volume = volume;
    this.records = volume.getRecordsDirectory();
    this.artifacts = artifacts;
    this.downloads = downloads;
    artifacts.forEach(artifact -> currentIds.add(artifact.id()));
  }

  /** Adds the artifacts that only release 0.3.0 has recorded to the volume's entries. */
  void importRecords() throws IOException {
    List<String> names = listRecordNames();
    undoUnfinishedRun(names);
    Map<Path, Manifest.Entry> entries = volume.getEntries();
    Set<String> knownIds = new HashSet<>();
    entries.values().forEach(entry -> knownIds.add(entry.owner()));
    for (String id : names) {
      if (id.matches(RECORD_NAME) && !knownIds.contains(id)) {
        importRecord(id);
      }
    }
    for (Path path : readList("former.changed")) {
      entries.putIfAbsent(path, new Manifest.Entry(Manifest.NO_OWNER, true, List.of()));
    }
    hasRecords = !entries.isEmpty();
  }

  /** Keeps those of the current artifacts, for workers of 0.3.0 that share a host volume. */
  void deleteObsoleteRecords() throws IOException {
    for (String name : listRecordNames()) {
      if (name.endsWith(".retired")
          || name.endsWith("-rest")
          || currentIds.stream().noneMatch(id -> name.equals(id) || name.startsWith(id + "."))) {
        Files.delete(records.resolve(name));
      }
    }
  }

  /**
   * Returns the hashes that release 0.2.0 may have unpacked to {@code path} from other downloads.
   */
  List<String> listUnrecordedHashes(Path path) {
    return getUnrecordedHashes().getOrDefault(path, List.of());
  }

  /** Returns whether release 0.2.0 has unpacked {@code path} or the artifact {@code id}. */
  boolean wasUnpackedWithoutRecord(String id, Path path) throws IOException {
    if (!hasRecords && !unpackedStateById.containsKey(id)) {
      unpackedStateById.put(id, hasFileWithOriginalTime(id));
    }
    return getUnrecordedHashes().containsKey(path) || unpackedStateById.getOrDefault(id, false);
  }

  /** An unpacking sets the modification time, so such a file shows that one has taken place. */
  private boolean hasFileWithOriginalTime(String id) throws IOException {
    for (Map.Entry<Path, StagedFile> item : volume.getStagedFiles().entrySet()) {
      Path file = volume.resolvePath(item.getKey());
      if (item.getValue().owner().equals(id)
          && Files.isRegularFile(file, NOFOLLOW_LINKS)
          && readTime(file, "lastModifiedTime").to(SECONDS)
              == readTime(volume.locateContent(item.getKey()), "lastModifiedTime").to(SECONDS)
          && ContentHashes.hashFile(file).equals(item.getValue().hash())) {
        return true;
      }
    }
    return false;
  }

  private Map<Path, List<String>> getUnrecordedHashes() {
    if (unrecordedHashes == null) {
      Map<Path, List<String>> hashesByPath = new HashMap<>();
      for (Path download : hasRecords ? List.<Path>of() : downloads) {
        artifacts.forEach(artifact -> addDownload(download, artifact, hashesByPath));
      }
      unrecordedHashes = hashesByPath;
    }
    return unrecordedHashes;
  }

  /** Reads {@code download} as if it were a version of {@code artifact}. */
  private void addDownload(Path download, Artifact artifact, Map<Path, List<String>> hashesByPath) {
    String directory = FileOperations.getParent(download).toString();
    boolean isCurrent = artifacts.stream().anyMatch(other -> directory.endsWith(other.getSha256()));
    try {
      new Artifact(artifact.id(), artifact.kind(), download, artifact.target())
          .readMembers(member -> {
            Path path =
                volume.findRelativePath(FileNames.resolveMember(artifact.target(), member.name()));
            if (path != null && volume.getStagedFiles().containsKey(path)) {
              List<String> hashes = hashesByPath.computeIfAbsent(path, _ -> new ArrayList<>());
              if (!isCurrent) {
                hashes.add(ContentHashes.hashMember(member));
              }
            }
          });
    } catch (IOException | IllegalArgumentException _) {
      // The cache does not say which kind a download has.
    }
  }

  private void importRecord(String id) throws IOException {
    boolean isRetired = Files.exists(records.resolve(id + ".retired"));
    Set<Path> changedFiles = readList(id + ".changed");
    Set<Path> restoredFiles = readList(id + ".restored");
    Set<Path> latestRestoredFiles = readList(id + ".missing.changed");
    FileTime endTime = readRecordTime(id);
    // A change of the owner or a copy sets every ctime.
    boolean hasOriginalTimes = endTime.equals(readTime(records.resolve(id), "unix:ctime"));
    for (Path path : readList(id)) {
      Path file = volume.resolvePath(path);
      List<String> hashes = List.of();
      // The files of a current artifact are compared with its archive.
      if (!currentIds.contains(id)
          && !changedFiles.contains(path)
          && Files.exists(file, NOFOLLOW_LINKS)
          && !Files.isDirectory(file, NOFOLLOW_LINKS)) {
        FileTime changeTime = readTime(file, "unix:ctime");
        FileTime time = hasOriginalTimes ? changeTime : readTime(file, "lastModifiedTime");
        boolean isProven =
            isBetweenRecords(changeTime, id + ".changed", id)
                || (latestRestoredFiles.contains(path)
                    && isBetweenRecords(changeTime, id + ".missing.changed", id + ".restored"));
        boolean isProbable =
            time.compareTo(endTime) <= 0
                || (restoredFiles.contains(path)
                    && time.compareTo(readRecordTime(id + ".restored")) <= 0);
        if (isProven || (isProbable && createBackup(path))) {
          hashes = List.of(ContentHashes.hashFile(file));
        }
      }
      // Among the records of one path, that of a retired artifact is the older one.
      Manifest.Entry other = volume.getEntries().get(path);
      if (other == null || !hashes.isEmpty() || (!isRetired && other.hashes().isEmpty())) {
        volume.getEntries().put(path, new Manifest.Entry(id, isRetired, hashes));
      }
    }
  }

  /** Keeps a file that may be the task's, and has only been renamed. Returns false on failure. */
  private boolean createBackup(Path path) throws IOException {
    Path backup = records.resolveSibling("unverified").resolve(path);
    try {
      Files.createDirectories(FileOperations.getParent(backup));
      if (!Files.exists(backup, NOFOLLOW_LINKS)) {
        FileOperations.linkOrCopy(volume.resolvePath(path), backup);
      }
      return ContentHashes.hashFile(backup)
          .equals(ContentHashes.hashFile(volume.resolvePath(path)));
    } catch (FileSystemException _) {
      return false;
    }
  }

  private void undoUnfinishedRun(List<String> names) throws IOException {
    List<String> lists =
        names.stream().filter(name -> name.matches(".*\\.(pending|files|list)")).toList();
    for (String name : lists) {
      for (Path path : name.endsWith(".pending") ? readList(name) : Set.<Path>of()) {
        Path file = volume.resolvePath(path);
        if (Files.exists(file, NOFOLLOW_LINKS) && !Files.isDirectory(file, NOFOLLOW_LINKS)) {
          Files.delete(file);
        }
      }
    }
    for (Path path : readList("displaced.list")) {
      Path backup = records.resolveSibling("replaced").resolve(path);
      Path file = volume.resolvePath(path);
      if (Files.exists(backup, NOFOLLOW_LINKS) && Files.notExists(file, NOFOLLOW_LINKS)) {
        Files.createDirectories(FileOperations.getParent(file));
        FileOperations.linkOrCopy(backup, file);
      }
    }
    if (!lists.isEmpty()) {
      FileOperations.syncFileSystem(records);
      for (String name : lists) {
        Files.delete(records.resolve(name));
      }
      FileOperations.syncFile(records);
    }
  }

  private boolean isBetweenRecords(FileTime time, String startName, String endName)
      throws IOException {
    return Files.exists(records.resolve(startName))
        && Files.exists(records.resolve(endName))
        && time.compareTo(readRecordTime(startName)) > 0
        && time.compareTo(readRecordTime(endName)) <= 0;
  }

  /** Returns none if the records are another user's. */
  private List<String> listRecordNames() throws IOException {
    if (!Files.isWritable(records)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(records)) {
      return files
          .map(file -> "" + file.getFileName())
          .filter(name -> !name.startsWith("."))
          .sorted()
          .toList();
    }
  }

  /** Each line is "./PATH". A missing list is empty. */
  private Set<Path> readList(String name) throws IOException {
    Set<Path> paths = new HashSet<>();
    if (Files.isRegularFile(records.resolve(name))) {
      for (String line : Files.readString(records.resolve(name), ISO_8859_1).split("\n", -1)) {
        if (line.startsWith("./")) {
          paths.add(
              FileNames.resolveMember(
                  Member.NO_PATH, FileNames.decodePath(line.getBytes(ISO_8859_1))));
        }
      }
    }
    return paths;
  }

  private FileTime readRecordTime(String name) throws IOException {
    return readTime(records.resolve(name), "lastModifiedTime");
  }

  private static FileTime readTime(Path file, String attribute) throws IOException {
    return (FileTime) Files.getAttribute(file, attribute, NOFOLLOW_LINKS);
  }
}
