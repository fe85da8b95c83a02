package dev.tiller.server.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.consensus.model.FrameCount;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameCounterTest {
  @Test
  void runningCounterDetectsThatItsMemoryWasRestored() {
    ByteBuffer memory = ByteBuffer.allocate(FrameCounter.SIZE_BYTES);
    var counter = new FrameCounter(memory);
    FrameCount savedCount = counter.signCount();
    byte[] image = memory.array().clone();
    counter.countFrame();
    FrameCount laterCount = counter.signCount();
    assertThat(counter.isRolledBack(laterCount)).isFalse();

    memory.put(0, image);

    assertThat(counter.isRolledBack(savedCount)).isFalse();
    assertThat(counter.isRolledBack(laterCount)).isTrue();
  }

  @Test
  void falseReportProvesNothing() {
    FrameCounter counter = FrameCounter.createInHeap();

    assertThat(counter.isRolledBack(counter.signCount().toBuilder().setCount(1).build())).isFalse();
  }

  @Test
  void neitherARestartNorARebootLooksLikeARestore(
      @TempDir Path dataDirectory, @TempDir Path markDirectory) throws IOException {
    var disk = new LocalDisk(dataDirectory, markDirectory, 1);
    FrameCounter counter = disk.openFrameCounter();
    counter.countFrame();
    FrameCount count = counter.signCount();
    assertThat(disk.openFrameCounter().signCount()).isEqualTo(count);

    disk.deleteVolatileFiles();

    assertThat(markDirectory).isEmptyDirectory();
    assertThat(disk.openFrameCounter().isRolledBack(count)).isFalse();
  }
}
