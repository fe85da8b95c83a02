package dev.tiller.server.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.log.model.FrameCount;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameCounterTest {
  private static final int PEER_ID = 2;

  @Test
  void runningCounterDetectsThatItsMemoryWasRestored() {
    ByteBuffer memory = ByteBuffer.allocate(FrameCounter.SIZE_BYTES);
    var counter = new FrameCounter(memory);
    FrameCount savedCount = counter.signCount(PEER_ID);
    byte[] image = memory.array().clone();
    counter.countFrame(PEER_ID);
    FrameCount laterCount = counter.signCount(PEER_ID);
    assertThat(counter.isRolledBack(PEER_ID, laterCount)).isFalse();

    memory.put(0, image);
    // Frames of a peer that is no witness do not hide the restore.
    counter.countFrame(PEER_ID + 1);

    assertThat(counter.isRolledBack(PEER_ID, savedCount)).isFalse();
    assertThat(counter.isRolledBack(PEER_ID, laterCount)).isTrue();
  }

  @Test
  void falseReportProvesNothing() {
    FrameCounter counter = FrameCounter.createInHeap();

    assertThat(
            counter.isRolledBack(
                PEER_ID, counter.signCount(PEER_ID).toBuilder().setCount(1).build()))
        .isFalse();
  }

  @Test
  void neitherARestartNorARebootLooksLikeARestore(
      @TempDir Path dataDirectory, @TempDir Path markDirectory) throws IOException {
    var disk = new LocalDisk(dataDirectory, markDirectory, 1);
    FrameCounter counter = disk.openFrameCounter();
    counter.countFrame(PEER_ID);
    FrameCount count = counter.signCount(PEER_ID);
    assertThat(disk.openFrameCounter().signCount(PEER_ID)).isEqualTo(count);

    disk.deleteVolatileFiles();

    assertThat(markDirectory).isEmptyDirectory();
    assertThat(disk.openFrameCounter().isRolledBack(PEER_ID, count)).isFalse();
  }
}
