package dev.tiller.cli.admin;

import com.google.common.collect.Iterables;
import dev.tiller.cli.support.CommandException;
import dev.tiller.protocol.tls.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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

  /** A command that is killed leaves its temporary file. */
  private static final Pattern DOWNLOAD_NAME_PATTERN =
      Pattern.compile("\\." + FILE_NAME_PATTERN + "\\d+\\.tmp");

  private static final Duration MAX_DOWNLOAD_IDLE_TIME = Duration.ofHours(1);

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
   * Every command ranks the files alike, so overlapping ones delete none of the newest.
   */
  void deleteOldFiles(Path newFile) throws IOException {
    for (Path file : Iterables.skip(listNewestFirst(FILE_NAME_PATTERN), keptCount)) {
      if (!file.equals(newFile)) {
        Files.deleteIfExists(file);
      }
    }
    long limitMillis = Instant.now().minus(MAX_DOWNLOAD_IDLE_TIME).toEpochMilli();
    for (Path file : listNewestFirst(DOWNLOAD_NAME_PATTERN)) {
      // The time is 0 if the file has just been renamed.
      if (file.toFile().lastModified() < limitMillis) {
        Files.deleteIfExists(file);
      }
    }
  }

  private List<Path> listNewestFirst(Pattern namePattern) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .filter(file -> namePattern.matcher(String.valueOf(file.getFileName())).matches())
          .sorted(Comparator.reverseOrder())
          .toList();
    }
  }
}
