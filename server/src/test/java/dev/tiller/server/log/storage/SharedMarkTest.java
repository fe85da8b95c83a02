package dev.tiller.server.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import dev.tiller.raft.DiskStatus;
import dev.tiller.raft.model.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers in containers that share the mark directory, and mount their data at the same path. */
class SharedMarkTest {
  @TempDir Path root;
  @TempDir Path markDirectory;

  private int mountedId;

  @Test
  void eachServerKeepsItsOwnMark() throws IOException {
    appendEntries(1, 5);
    appendEntries(2, 2);

    assertIntact(1, 5);
    assertIntact(2, 2);
  }

  @Test
  void markOfAnEarlierVersionDeletesNoEntryAndIsReplaced() throws IOException {
    appendEntries(1, 5);
    MoreFiles.deleteDirectoryContents(markDirectory);
    appendEntries(2, 2);
    Path markFile = Iterables.getOnlyElement(MoreFiles.listFiles(markDirectory));
    byte[] legacyMark = Arrays.copyOf(Files.readAllBytes(markFile), 32);
    Files.write(markFile, ByteBuffer.wrap(legacyMark).putInt(4, 1).array());

    assertIntact(1, 5);
    assertThat(Files.readAllBytes(markFile)).isNotEqualTo(legacyMark);
    assertIntact(1, 5);
  }

  private void appendEntries(int serverId, int entryCount) throws IOException {
    try (DataDirectory storage = openDirectory(serverId)) {
      storage.markIntact();
      for (int index = 1; index <= entryCount; index++) {
        storage
            .getLog()
            .appendEntries(List.of(Entry.newBuilder().setTerm(1).setIndex(index).build()));
      }
    }
  }

  private void assertIntact(int serverId, long expectedLastIndex) throws IOException {
    try (DataDirectory storage = openDirectory(serverId)) {
      assertThat(storage.getLog().getLastPosition().getIndex()).isEqualTo(expectedLastIndex);
      assertThat(storage.getStatus()).isEqualTo(DiskStatus.INTACT);
    }
  }

  private DataDirectory openDirectory(int serverId) throws IOException {
    Path mountPoint = root.resolve("raft");
    if (mountedId != 0) {
      Files.move(mountPoint, root.resolve("volume-" + mountedId));
    }
    Files.move(Files.createDirectories(root.resolve("volume-" + serverId)), mountPoint);
    mountedId = serverId;
    return DataDirectory.open(
        new DataDirectory.Options(new LocalDisk(mountPoint, markDirectory, serverId), serverId));
  }
}
