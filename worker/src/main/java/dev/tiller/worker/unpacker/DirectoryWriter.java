package dev.tiller.worker.unpacker;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Creates directories, and keeps read-only ones writable until {@link #applyAttributes}. */
final class DirectoryWriter {
  private final Set<Path> writableDirectories = new HashSet<>();
  private final Set<Path> createdDirectories = new HashSet<>();
  private final Map<Path, Member> membersByDirectory = new HashMap<>();
  private final NavigableMap<Path, Set<PosixFilePermission>> finalPermissions = new TreeMap<>();

  /** A directory that existed before the unpacking keeps its attributes. */
  void createDirectory(Path directory, Member member) throws IOException {
    if (!Files.exists(directory, NOFOLLOW_LINKS)) {
      prepareDirectory(directory);
    }
    if (createdDirectories.contains(directory)) {
      membersByDirectory.put(directory, member);
      finalPermissions.put(directory, member.getPermissions());
    }
  }

  /** Allows the creation and deletion of {@code path}. */
  void prepareParent(Path path) throws IOException {
    prepareDirectory(FileOperations.getParent(path));
  }

  void deletePath(Path path) throws IOException {
    prepareParent(path);
    Files.delete(path);
    writableDirectories.remove(path);
    finalPermissions.remove(path);
  }

  void applyAttributes() throws IOException {
    for (Map.Entry<Path, Set<PosixFilePermission>> item :
        finalPermissions.descendingMap().entrySet()) {
      Member member = membersByDirectory.get(item.getKey());
      if (member != null) {
        Files.setLastModifiedTime(item.getKey(), member.modificationTime());
      }
      // A chmod would clear the set-group-ID bit, which a directory inherits from its parent.
      if (!Files.getPosixFilePermissions(item.getKey()).equals(item.getValue())) {
        Files.setPosixFilePermissions(item.getKey(), item.getValue());
      }
    }
  }

  private void prepareDirectory(Path directory) throws IOException {
    if (!writableDirectories.add(directory)) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      prepareParent(directory);
      // Unlike createDirectory, this allows another job to create it at the same time.
      Files.createDirectories(directory);
      createdDirectories.add(directory);
    } else if (!Files.isWritable(directory)) {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(directory);
      Set<PosixFilePermission> writable = new HashSet<>(permissions);
      if (writable.add(OWNER_WRITE)) {
        Files.setPosixFilePermissions(directory, writable);
        finalPermissions.put(directory, permissions);
      }
    }
  }
}
