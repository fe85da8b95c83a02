package dev.tiller.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A file system of its own, on which writes can be stalled. */
final class LoopDisk {
  final Path mountPoint;

  /** Skips the test if this machine cannot mount an image. */
  LoopDisk(Path directory) throws Exception {
    mountPoint = Files.createDirectory(directory.resolve("disk"));
    assumeTrue(
        runScript("mkfs.ext4 -q \"$0.img\" 64M && mount -o loop \"$0.img\" \"$0\"") == 0,
        "the tests may not mount a file system");
  }

  /** Every write then blocks uninterruptibly, until {@link #resumeWrites}. */
  void stallWrites() throws Exception {
    assertThat(runScript("fsfreeze --freeze \"$0\"")).isZero();
  }

  void resumeWrites() throws Exception {
    runScript("fsfreeze --unfreeze \"$0\" 2>/dev/null");
  }

  void unmountDisk() throws Exception {
    runScript("umount --lazy \"$0\"");
  }

  private int runScript(String script) throws Exception {
    return TestWorker.runCommand(
        List.of("sh", "-c", "PATH=$PATH:/usr/sbin:/sbin; " + script, mountPoint.toString()));
  }
}
