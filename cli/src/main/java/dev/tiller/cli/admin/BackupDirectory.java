package dev.tiller.cli.admin;

import dev.tiller.cli.support.CommandException;
import dev.tiller.protocol.tls.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A directory of dated backups, of which the newest {@code keptCount} are kept. */
record BackupDirectory(Path path, int keptCount) {
  private static final DateTimeFormatter FILE_NAME =
      DateTimeFormatter.ofPattern("'tiller-'uuuuMMdd'T'HHmmss.SSS'Z.backup'")
          .withZone(ZoneOffset.UTC);
  private static final Pattern FILE_NAME_PATTERN =
      Pattern.compile("tiller-\\d{8}T[\\d.]{10}Z\\.backup");

  static BackupDirectory create(Path path, int keptCount) throws IOException {
    if (keptCount < 1) {
      throw new CommandException("--keep must be at least 1, found " + keptCount);
    }
    if (!Files.isDirectory(path)) {
      PrivateFiles.createDirectories(path);
    }
    return new BackupDirectory(path, keptCount);
  }

  Path getFile(Instant time) {
    return path.resolve(FILE_NAME.format(time));
  }

  /**
   * {@code newFile} has been verified and synced. It is kept even if the clock has stepped back.
   */
  void deleteOldFiles(Path newFile) throws IOException {
    List<Path> oldFiles;
    try (Stream<Path> files = Files.list(path)) {
      oldFiles =
          files
              .filter(
                  file -> FILE_NAME_PATTERN.matcher(String.valueOf(file.getFileName())).matches())
              .filter(file -> !file.equals(newFile))
              .sorted(Comparator.reverseOrder())
              .skip(keptCount - 1L)
              .toList();
    }
    for (Path file : oldFiles) {
      Files.delete(file);
    }
  }
}
