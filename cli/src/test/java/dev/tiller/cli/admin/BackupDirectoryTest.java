package dev.tiller.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupDirectoryTest {
  @TempDir Path path;

  /** N1700. Each command has written its file before any deletes one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void overlappingCommandsKeepTheNewestBackups(int keptCount) throws IOException {
    BackupDirectory directory = BackupDirectory.create(path, keptCount);
    List<Path> files = new ArrayList<>();
    for (int second = 0; second < 3; second++) {
      files.add(Files.createFile(directory.getFile(Instant.ofEpochSecond(second))));
    }

    for (Path file : files) {
      directory.deleteOldFiles(file);
    }

    assertThat(listFiles()).isEqualTo(files.subList(3 - keptCount, 3));
  }

  @Test
  void newBackupIsKeptAfterTheClockHasSteppedBack() throws IOException {
    BackupDirectory directory = BackupDirectory.create(path, 1);
    Files.createFile(directory.getFile(Instant.ofEpochSecond(9)));
    Path newFile = Files.createFile(directory.getFile(Instant.EPOCH));

    directory.deleteOldFiles(newFile);

    assertThat(newFile).exists();
  }

  @Test
  void onlyAnAbandonedDownloadIsDeleted() throws IOException {
    BackupDirectory directory = BackupDirectory.create(path, 1);
    Path newFile = Files.createFile(directory.getFile(Instant.EPOCH));
    Path running = Files.createFile(path.resolve("." + newFile.getFileName() + "1.tmp"));
    Path abandoned = Files.createFile(path.resolve("." + newFile.getFileName() + "2.tmp"));
    Files.setLastModifiedTime(abandoned, FileTime.fromMillis(0));

    directory.deleteOldFiles(newFile);

    assertThat(listFiles()).containsExactly(running, newFile);
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.sorted().toList();
    }
  }
}
