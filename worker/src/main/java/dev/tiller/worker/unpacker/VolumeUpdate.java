package dev.tiller.worker.unpacker;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.tiller.worker.unpacker.Volume.StagedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a volume from its manifest to its staged files. It replaces a file whose content has no
 * hash in the manifest only after a backup, and never deletes one.
 */
final class VolumeUpdate {
  private final Volume volume;
  private final LegacyRecords legacyRecords;
  private final Succession succession;
  private final Backups backups;

  // All paths are relative to the volume.
  private final Set<Path> requiredDirectories = new HashSet<>();
  private final Set<Path> deletions = new LinkedHashSet<>();
  private final Map<Path, Path> installations = new LinkedHashMap<>();
  private final Map<Path, Path> identicalFiles = new HashMap<>();
  private final Map<Path, Boolean> usableDirectories = new HashMap<>();
  private final List<Path> keptFiles = new ArrayList<>();
  private final Map<Path, Manifest.Entry> entriesWithBackup = new LinkedHashMap<>();
  private final Map<Path, Manifest.Entry> finalEntries = new HashMap<>();

  /** Override the previous entries during the update, when a file may have either content. */
  private final Map<Path, Manifest.Entry> interimEntries = new HashMap<>();

  private VolumeUpdate(Volume volume, LegacyRecords legacyRecords, Succession.Change change) {
    this.volume = volume;
    this.legacyRecords = legacyRecords;
    this.backups = new Backups(volume);
    this.succession = new Succession(volume.getEntries(), volume.getStagedFiles(), change);
  }

  /**
   * Changes no file.
   *
   * @throws IOException if an added artifact would have to replace a file of the task
   */
  static VolumeUpdate planUpdate(
      Volume volume, LegacyRecords legacyRecords, Succession.Change change) throws IOException {
    var update = new VolumeUpdate(volume, legacyRecords, change);
    volume.getStagedFiles().keySet().forEach(path -> update.requireDirectory(path.getParent()));
    volume.getStagedDirectories().keySet().forEach(update::requireDirectory);
    for (Map.Entry<Path, Manifest.Entry> item : volume.getEntries().entrySet()) {
      if (!volume.getStagedFiles().containsKey(item.getKey())) {
        update.planFormerFile(item.getKey(), item.getValue());
      }
    }
    for (Map.Entry<Path, StagedFile> item : volume.getStagedFiles().entrySet()) {
      update.planStagedFile(item.getKey(), item.getValue());
    }
    return update;
  }

  /** Returns a message for each of the task's files that differs from a new artifact's. */
  List<String> listNotices() {
    List<String> notices = new ArrayList<>();
    for (Path path : entriesWithBackup.keySet()) {
      notices.add(
          "the artifact has replaced %s, which a task had changed. Its backup is %s"
              .formatted(volume.resolvePath(path), backups.locateBackup(path)));
    }
    for (Path path : keptFiles) {
      notices.add(
          "a task has changed %s, so it does not get the artifact's content. Delete it to have it replaced"
              .formatted(volume.resolvePath(path)));
    }
    return notices;
  }

  /**
   * After a crash at any step, every file is complete. Each new one has its hash in the manifest,
   * or {@link Backups} restores the task's file at the next start.
   */
  void applyUpdate(DirectoryWriter directories) throws IOException {
    backups.createBackups(entriesWithBackup);
    if (!interimEntries.isEmpty()) {
      Map<Path, Manifest.Entry> entries = new HashMap<>(volume.getEntries());
      entries.putAll(interimEntries);
      volume.writeManifest(entries);
    }
    Set<Path> changedDirectories = new HashSet<>();
    for (Path path : deletions) {
      // A link may give one file two of these paths.
      if (isPresent(path)) {
        directories.deletePath(volume.resolvePath(path));
      }
      addAncestors(path, changedDirectories);
    }
    for (Path directory : changedDirectories.stream().sorted().toList().reversed()) {
      deleteIfUnused(directory, directories);
    }
    for (Map.Entry<Path, Path> file : identicalFiles.entrySet()) {
      if (!isPresent(file.getKey())) {
        installations.put(file.getKey(), file.getValue());
      }
    }
    for (Map.Entry<Path, Member> directory : volume.getStagedDirectories().entrySet()) {
      if (isUsableDirectory(directory.getKey())) {
        directories.createDirectory(volume.resolvePath(directory.getKey()), directory.getValue());
      }
    }
    for (Map.Entry<Path, Path> file : installations.entrySet()) {
      directories.prepareParent(volume.resolvePath(file.getKey()));
      FileOperations.moveAtomically(file.getValue(), volume.resolvePath(file.getKey()));
      addAncestors(file.getKey(), changedDirectories);
    }
    for (Path directory : changedDirectories) {
      Path path = volume.resolvePath(directory);
      if (Files.isDirectory(path) && Files.isReadable(path)) {
        FileOperations.syncFile(path);
      }
    }
  }

  void commitUpdate() throws IOException {
    volume.writeManifest(finalEntries);
    backups.finishReplacements();
  }

  private void requireDirectory(@Nullable Path directory) {
    while (directory != null && requiredDirectories.add(directory)) {
      directory = directory.getParent();
    }
  }

  /** Plans a file that no current artifact contains. */
  private void planFormerFile(Path path, Manifest.Entry entry) throws IOException {
    boolean isSuperseded = succession.isSuperseded(entry.owner());
    if (isSuperseded || requiredDirectories.contains(path) || isBelowStagedFile(path)) {
      if (!isPresent(path)) {
        return;
      } else if (entry.hashes().contains(ContentHashes.hashFile(volume.resolvePath(path)))) {
        deletions.add(path);
        interimEntries.put(path, createInterimEntry(entry, entry.owner(), entry.hashes()));
        return;
      }
    }
    boolean hasOwner = !isSuperseded && !succession.isOverlapped(entry.owner());
    finalEntries.put(
        path,
        new Manifest.Entry(
            hasOwner ? entry.owner() : Manifest.NO_OWNER,
            !succession.isCurrent(entry.owner()),
            entry.hashes()));
  }

  private void planStagedFile(Path path, StagedFile file) throws IOException {
    Manifest.Entry entry = volume.getEntries().get(path);
    Path content = file.content();
    if (content == null) {
      List<String> hashes =
          entry == null || entry.hashes().isEmpty() ? List.of(file.hash()) : entry.hashes();
      finalEntries.put(path, new Manifest.Entry(file.owner(), false, hashes));
      return;
    }
    var newEntry = new Manifest.Entry(file.owner(), false, List.of(file.hash()));
    finalEntries.put(path, newEntry);
    List<String> oldHashes = entry == null ? List.of() : entry.hashes();
    Path obstacle = findObstacle(path);
    if (obstacle != null && obstacle.equals(path)) {
      String hash = ContentHashes.hashFile(volume.resolvePath(path));
      if (hash.equals(file.hash()) && !oldHashes.contains(hash)) {
        identicalFiles.put(path, content);
        return;
      }
      oldHashes = entry == null ? legacyRecords.listUnrecordedHashes(path) : oldHashes;
      obstacle = oldHashes.contains(hash) ? null : path;
    }
    if (obstacle == null) {
      installations.put(path, content);
      List<String> hashes =
          Stream.concat(oldHashes.stream(), Stream.of(file.hash())).distinct().toList();
      interimEntries.put(path, createInterimEntry(entry, file.owner(), hashes));
      return;
    }
    if (entry != null
        && succession.replacesChangedFile(file.owner(), entry)
        && obstacle.equals(path)
        && isFileInVolume(path)) {
      installations.put(path, content);
      entriesWithBackup.put(path, newEntry);
      return;
    }
    if (entry == null
        && succession.isAdded(file.owner())
        && !legacyRecords.wasUnpackedWithoutRecord(file.owner(), path)) {
      throw new IOException(
          "the volume already has a file %s that differs from the added artifact's. Move or delete it, or unpack the artifact to another path"
              .formatted(volume.resolvePath(obstacle)));
    }
    // The task may still bring back the content that was unpacked.
    List<String> hashes =
        Stream.concat(oldHashes.stream().limit(1), Stream.of(file.hash())).distinct().toList();
    finalEntries.put(path, new Manifest.Entry(file.owner(), false, hashes));
    if (!oldHashes.contains(file.hash())
        && (entry == null || !entry.owner().equals(file.owner()))) {
      keptFiles.add(path);
    }
  }

  /** After a crash, a version without the path deletes the file, unless it is a removed seed's. */
  private Manifest.Entry createInterimEntry(
      Manifest.@Nullable Entry old, String owner, List<String> hashes) {
    return old == null || succession.isSuperseded(old.owner())
        ? new Manifest.Entry(Succession.getUnfinishedOwner(owner), false, hashes)
        : new Manifest.Entry(Manifest.NO_OWNER, true, hashes);
  }

  /**
   * Returns {@code path} or its ancestor, if that will still exist and prevent a new file there.
   */
  private @Nullable Path findObstacle(Path path) throws IOException {
    for (int count = 1; count < path.getNameCount(); count++) {
      Path ancestor = path.subpath(0, count);
      if (deletions.contains(ancestor)) {
        return null;
      } else if (!isUsableDirectory(ancestor)) {
        return ancestor;
      }
    }
    Path file = volume.resolvePath(path);
    if (!Files.isDirectory(file, NOFOLLOW_LINKS)) {
      return isPresent(path) ? path : null;
    }
    List<Path> tree = new ArrayList<>();
    for (Path descendant : FileOperations.listTree(file)) {
      tree.add(volume.resolvePath(Member.NO_PATH).relativize(descendant));
      if (!deletions.contains(tree.getLast()) && !Files.isDirectory(descendant, NOFOLLOW_LINKS)) {
        return path;
      }
    }
    deletions.addAll(tree);
    return null;
  }

  /** Returns false for a task's file, or its link to a path that only its own sandbox has. */
  private boolean isUsableDirectory(Path directory) {
    Boolean isUsable = usableDirectories.get(directory);
    if (isUsable == null) {
      Path parent = directory.getParent();
      isUsable =
          (parent == null || isUsableDirectory(parent))
              && (!isPresent(directory) || Files.isDirectory(volume.resolvePath(directory)));
      usableDirectories.put(directory, isUsable);
    }
    return isUsable;
  }

  /** Returns false for a directory, and for a file to which a link leads out of the volume. */
  private boolean isFileInVolume(Path path) throws IOException {
    Path file = volume.resolvePath(path);
    return !Files.isDirectory(file, NOFOLLOW_LINKS)
        && FileOperations.getParent(file)
            .toRealPath()
            .startsWith(volume.resolvePath(Member.NO_PATH).toRealPath());
  }

  private boolean isBelowStagedFile(Path path) {
    Path parent = path.getParent();
    return parent != null
        && (volume.getStagedFiles().containsKey(parent) || isBelowStagedFile(parent));
  }

  private void deleteIfUnused(Path directory, DirectoryWriter directories) throws IOException {
    Path path = volume.resolvePath(directory);
    if (!directory.equals(Member.NO_PATH)
        && !requiredDirectories.contains(directory)
        && Files.isDirectory(path, NOFOLLOW_LINKS)) {
      try (Stream<Path> children = Files.list(path)) {
        if (children.findAny().isEmpty()) {
          directories.deletePath(path);
        }
      }
    }
  }

  private boolean isPresent(Path path) {
    return Files.exists(volume.resolvePath(path), NOFOLLOW_LINKS);
  }

  private static void addAncestors(Path path, Set<Path> ancestors) {
    for (Path parent = path.getParent(); parent != null; parent = parent.getParent()) {
      ancestors.add(parent);
    }
    ancestors.add(Member.NO_PATH);
  }
}
