package dev.tiller.worker.unpacker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A writable volume and the job's records in it. Members are staged among the records, so the
 * volume's files stay as they are until every archive has been read.
 */
final class Volume {
  /** {@code content} is null if this artifact was unpacked to the path before, and it exists. */
  record StagedFile(String owner, String hash, @Nullable Path content) {}

  private final List<Path> mountPoints = new ArrayList<>();
  private final Path records;
  private final Path manifestFile;
  private final Path stagingDirectory;
  private final boolean isShared;
  private final Map<Path, Manifest.Entry> entries = new HashMap<>();
  private final Map<Path, StagedFile> stagedFiles = new LinkedHashMap<>();
  private final Map<Path, Member> stagedDirectories = new LinkedHashMap<>();
  private Map<Path, Manifest.Entry> storedEntries = Map.of();
  private int stagingCount;

  /** {@code isShared} says that other tasks may use the volume at the same time. */
  Volume(Path mountPoint, String jobKey, boolean isShared) {
    mountPoints.add(mountPoint);
    records = mountPoint.resolve(ArtifactUnpacker.RECORDS_DIRECTORY).resolve(jobKey);
    // Release 0.3.0, which may share a host volume, ignores names that begin with a dot.
    manifestFile = records.resolve(".manifest");
    stagingDirectory = records.resolve(".staging");
    this.isShared = isShared;
  }

  void addMountPoint(Path mountPoint) {
    mountPoints.add(mountPoint);
  }

  boolean isShared() {
    return isShared;
  }

  Path getRecordsDirectory() {
    return records;
  }

  /** Returns the manifest's entries, by path in the volume. */
  Map<Path, Manifest.Entry> getEntries() {
    return entries;
  }

  Map<Path, StagedFile> getStagedFiles() {
    return stagedFiles;
  }

  Map<Path, Member> getStagedDirectories() {
    return stagedDirectories;
  }

  /** Returns the path in the volume of the absolute {@code path}, or null if it is outside. */
  @Nullable Path findRelativePath(Path path) {
    for (Path mountPoint : mountPoints) {
      if (path.startsWith(mountPoint)) {
        return mountPoint.relativize(path);
      }
    }
    return null;
  }

  Path resolvePath(Path relativePath) {
    return mountPoints.getFirst().resolve(relativePath);
  }

  /** Requires the lock of a shared volume. */
  void readRecords() throws IOException {
    if (Files.isWritable(records)) {
      Files.deleteIfExists(records.resolve(ArtifactUnpacker.COMPLETION_FILE));
    }
    deleteStagingDirectory();
    if (Files.isRegularFile(manifestFile)) {
      storedEntries = Manifest.readEntries(manifestFile);
      entries.putAll(storedEntries);
    }
  }

  /** A later member replaces one of its own artifact, and none of an earlier artifact. */
  void stageMember(String owner, Path path, Member member, @Nullable Path linkSource)
      throws IOException {
    StagedFile earlier = stagedFiles.get(path);
    // The archive may have been made from a volume.
    if (path.startsWith(ArtifactUnpacker.RECORDS_DIRECTORY)
        || (earlier != null && !earlier.owner().equals(owner))) {
      return;
    } else if (member.type() == Member.Type.DIRECTORY) {
      stagedDirectories.put(path, member);
      return;
    }
    Manifest.Entry entry = entries.get(path);
    if (entry != null
        && entry.owner().equals(owner)
        && (!entry.hashes().isEmpty() || linkSource == null)
        && Files.exists(resolvePath(path), NOFOLLOW_LINKS)) {
      // The records of release 0.3.0 have no hashes.
      String hash =
          entry.hashes().isEmpty() ? ContentHashes.hashMember(member) : entry.hashes().getLast();
      stagedFiles.put(path, new StagedFile(owner, hash, null));
      return;
    }
    if (stagingCount == 0) {
      Files.createDirectories(stagingDirectory);
    }
    Path content = stagingDirectory.resolve(Integer.toString(stagingCount++));
    if (linkSource == null) {
      String hash = ContentHashes.createAndHashFile(member, content);
      stagedFiles.put(path, new StagedFile(owner, hash, content));
    } else {
      FileOperations.linkOrCopy(linkSource, content);
      stagedFiles.put(path, new StagedFile(owner, ContentHashes.hashFile(content), content));
    }
  }

  void syncStagedFiles() throws IOException {
    if (stagingCount > 0) {
      FileOperations.syncFileSystem(stagingDirectory);
    }
  }

  /** Returns the file that now holds the member with the given path in the volume. */
  Path locateContent(Path path) {
    StagedFile file = stagedFiles.get(path);
    return file == null || file.content() == null ? resolvePath(path) : file.content();
  }

  void writeManifest(Map<Path, Manifest.Entry> newEntries) throws IOException {
    // Another user's records must not fail a task that unpacks nothing here.
    if (!newEntries.equals(storedEntries) && Files.isWritable(records)) {
      Manifest.writeEntries(manifestFile, newEntries);
      storedEntries = newEntries;
    }
  }

  /**
   * Lets the next start with the same {@code completionKey} skip this program, if all listed paths
   * exist. The file has the key in its first line, and then a NUL after each path in the volume.
   */
  void writeCompletionFile(String completionKey) {
    var content = new ByteArrayOutputStream();
    content.writeBytes((completionKey + "\n").getBytes(UTF_8));
    for (Set<Path> paths : List.of(stagedDirectories.keySet(), stagedFiles.keySet())) {
      for (Path path : paths) {
        content.writeBytes(FileNames.encodePath(Path.of(".").resolve(path)));
        content.write(0);
      }
    }
    try {
      FileOperations.writeDurably(
          records.resolve(ArtifactUnpacker.COMPLETION_FILE), content.toByteArray());
    } catch (IOException _) {
      // The file only saves time, so a full volume or another user's records fail no start.
    }
  }

  void deleteStagingDirectory() throws IOException {
    if (Files.isWritable(records)) {
      FileOperations.deleteTree(stagingDirectory);
    }
  }
}
