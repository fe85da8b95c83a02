package dev.tiller.worker.unpacker;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the files that a task has changed and an update replaces. The latest backup of PATH is
 * "replaced/PATH", and an earlier one with another content is "replaced-N/PATH".
 */
final class Backups {
  private final Volume volume;
  private final Path directory;

  /** Has the manifest's future entries of the files that an update is replacing. */
  private final Path pendingFile;

  Backups(Volume volume) {
    this.volume = volume;
    directory = volume.getRecordsDirectory().resolveSibling("replaced");
    pendingFile = volume.getRecordsDirectory().resolve(".replacing");
  }

  Path locateBackup(Path path) {
    return directory.resolve(path);
  }

  /** Durably saves each file of {@code newEntries}, whose keys are paths in the volume. */
  void createBackups(Map<Path, Manifest.Entry> newEntries) throws IOException {
    if (newEntries.isEmpty()) {
      return;
    }
    Path earlierDirectory = selectUnusedDirectory();
    for (Path path : newEntries.keySet()) {
      Path file = volume.resolvePath(path);
      Path conflict = findConflict(path);
      if (path.equals(conflict) && ContentHashes.haveSameContent(file, locateBackup(path))) {
        Files.delete(locateBackup(path));
      } else if (conflict != null) {
        Path target = earlierDirectory.resolve(conflict);
        Files.createDirectories(FileOperations.getParent(target));
        Files.move(locateBackup(conflict), target, ATOMIC_MOVE);
      }
      Files.createDirectories(FileOperations.getParent(locateBackup(path)));
      FileOperations.linkOrCopy(file, locateBackup(path));
    }
    FileOperations.syncFileSystem(directory);
    Manifest.writeEntries(pendingFile, newEntries);
  }

  /** Restores the files that an update has replaced without writing its final manifest. */
  void undoUnfinishedReplacements(DirectoryWriter directories) throws IOException {
    if (!Files.exists(pendingFile)) {
      return;
    }
    Set<Path> changedDirectories = new HashSet<>();
    for (Map.Entry<Path, Manifest.Entry> item : Manifest.readEntries(pendingFile).entrySet()) {
      Path file = volume.resolvePath(item.getKey());
      Path backup = locateBackup(item.getKey());
      if (!item.getValue().equals(volume.getEntries().get(item.getKey()))
          && Files.exists(backup, NOFOLLOW_LINKS)
          && Files.exists(file, NOFOLLOW_LINKS)
          && item.getValue().hashes().contains(ContentHashes.hashFile(file))) {
        directories.prepareParent(file);
        FileOperations.moveAtomically(backup, file);
        changedDirectories.add(FileOperations.getParent(file));
      }
    }
    for (Path changedDirectory : changedDirectories) {
      FileOperations.syncFile(changedDirectory);
    }
    finishReplacements();
  }

  /** The next write of the manifest makes the deletion durable. */
  void finishReplacements() throws IOException {
    if (Files.exists(pendingFile)) {
      Files.delete(pendingFile);
    }
  }

  /** Returns {@code path} or its ancestor, if an earlier backup prevents a new one there. */
  private @Nullable Path findConflict(Path path) {
    for (int count = 1; count <= path.getNameCount(); count++) {
      Path prefix = path.subpath(0, count);
      if (Files.exists(locateBackup(prefix), NOFOLLOW_LINKS)
          && (prefix.equals(path) || !Files.isDirectory(locateBackup(prefix), NOFOLLOW_LINKS))) {
        return prefix;
      }
    }
    return null;
  }

  private Path selectUnusedDirectory() {
    for (int index = 1; ; index++) {
      Path candidate = directory.resolveSibling("replaced-" + index);
      if (!Files.exists(candidate, NOFOLLOW_LINKS)) {
        return candidate;
      }
    }
  }
}
