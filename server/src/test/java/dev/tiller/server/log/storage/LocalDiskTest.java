package dev.tiller.server.log.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
  /** A read at offset 0 fails with EIO, as that of a bad sector does. */
  private static final Path UNREADABLE_FILE = Path.of("/proc/self/mem");

  /** Not even root can create a file in it. */
  private static final Path UNWRITABLE_DIRECTORY = Path.of("/proc/self/fdinfo");

  @TempDir Path dataDirectory;
  @TempDir Path markDirectory;

  private LocalDisk disk;

  @BeforeEach
  void openDisk() throws IOException {
    disk = new LocalDisk(dataDirectory, markDirectory, 1);
  }

  @Test
  void failedReadNamesItsFile() throws IOException {
    Files.createSymbolicLink(dataDirectory.resolve("1.log"), UNREADABLE_FILE);

    try (Disk.File file = disk.openFile("1.log")) {
      assertThatIOException()
          .isThrownBy(() -> file.readBytes(0, 1))
          .isExactlyInstanceOf(UnreadableFileException.class)
          .withMessageContaining("cannot read 1.log");
    }
  }

  @Test
  void unreadableFileIsSetAside() throws IOException {
    Files.createSymbolicLink(dataDirectory.resolve("1.log"), UNREADABLE_FILE);

    disk.discardFile("1.log");

    assertThat(disk.listFiles()).isEmpty();
    assertThat(Files.exists(dataDirectory.resolve("discarded/1.log"), LinkOption.NOFOLLOW_LINKS))
        .isTrue();
  }

  @Test
  void onlyARunningServerKeepsAMarkThatItCannotStore() throws IOException {
    disk = new LocalDisk(dataDirectory, UNWRITABLE_DIRECTORY, 1);
    byte[] content = {1, 2, 3};
    assertThatIOException().isThrownBy(() -> disk.createMark(content));

    disk.allowMarkInProcess();
    disk.createMark(content);

    assertThat(disk.openMark()).isEqualTo(ByteBuffer.wrap(content));
    disk.deleteMark();
    assertThat(disk.openMark()).isNull();
  }
}
