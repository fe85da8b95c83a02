package dev.tiller.worker.unpacker;

import static dev.tiller.worker.unpacker.UnpackerFixture.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unpacking on several workers that share host volumes. */
final class VolumeLocksTest {
  /** N387: another worker may lock the volumes in the opposite order. */
  @Test
  void noLockIsHeldDuringTheWaitForAnother(@TempDir Path root) throws Exception {
    Path first = root.resolve("first");
    Path second = root.resolve("second");
    try (var waitingLocks = new VolumeLocks()) {
      var acquisition =
          new FutureTask<>(() -> {
            waitingLocks.acquireLocks(List.of(first, second));
            return true;
          });
      try (var otherLocks = new VolumeLocks()) {
        otherLocks.acquireLocks(List.of(second));
        Thread.ofPlatform().start(acquisition);
        waitForBlockedLock(second);

        assertThat(isLocked(first)).isFalse();
      }

      acquisition.get();
      assertThat(List.of(isLocked(first), isLocked(second))).containsOnly(true);
    }
  }

  /** N388. */
  @Test
  void firstUnpackingReplacesTheFilesOfAnotherWorkerThatLocksFirst(@TempDir Path root)
      throws Exception {
    var fixture = new UnpackerFixture(root);
    Artifact artifact = fixture.createTar("echo 2 >app");
    var unpacking =
        new FutureTask<>(
            () -> fixture.unpackWithOptions(List.of("--host-volume", "0", "data"), artifact));
    Path lockFile = Files.createDirectories(root.resolve(RECORDS)).resolve(".lock");
    try (var otherLocks = new VolumeLocks()) {
      otherLocks.acquireLocks(List.of(lockFile));
      Thread.ofPlatform().start(unpacking);
      waitForBlockedLock(lockFile);
      fixture.unpackArtifacts(fixture.createTar("echo 1 | tee app >old"));
    }

    unpacking.get();
    assertThat(fixture.readVolume()).isEqualTo("app:2");
  }

  @Test
  void hostVolumeGetsALockOnlyIfItGetsAFile(@TempDir Path root) throws IOException {
    var fixture = new UnpackerFixture(root);
    List<String> options = List.of("--host-volume", "0", "data");
    Path outside = fixture.createTar("touch app").file();
    Path inside = fixture.createTar("mkdir data; touch data/app").file();

    fixture.unpackWithOptions(options, new Artifact("0.1", "tar", outside, Path.of(".")));
    assertThat(root.resolve("data")).isEmptyDirectory();

    fixture.unpackWithOptions(options, new Artifact("0.2", "tar", inside, Path.of(".")));
    assertThat(root.resolve(RECORDS).resolve(".lock")).exists();
  }

  private static void waitForBlockedLock(Path file) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() ->
            ProcessHandle.current()
                .children()
                .map(process -> List.of(process.info().arguments().orElse(new String[0])))
                .anyMatch(arguments -> arguments.containsAll(List.of("--exclusive", "" + file))));
  }

  private static boolean isLocked(Path file) throws Exception {
    return new ProcessBuilder("flock", "--nonblock", file.toString(), "true").start().waitFor()
        != 0;
  }
}
