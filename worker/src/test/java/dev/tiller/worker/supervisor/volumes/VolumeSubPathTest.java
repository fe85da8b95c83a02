package dev.tiller.worker.supervisor.volumes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VolumeSubPathTest {
  private static final int TASK_USER_ID = 65_534;

  @ParameterizedTest
  @CsvSource({"0700, may not search", "0755, may not create it"})
  void nothingIsCreatedWhereTheTaskMayNotWrite(String mode, String error, @TempDir Path volume)
      throws IOException {
    assumeTrue(Linux.isRoot());
    Path closed = Files.createDirectory(volume.resolve("closed"));
    Files.setAttribute(closed, "unix:mode", Integer.decode(mode));

    assertThatIOException()
        .isThrownBy(() -> resolveAsRoot(volume, "closed/a/b"))
        .withMessageEndingWith(error);
    assertThat(closed).isEmptyDirectory();
  }

  @Test
  void newDirectoryHasTheOwnerAndModeOfItsParent(@TempDir Path volume) throws IOException {
    assumeTrue(Linux.isRoot());
    Path parent = Files.createDirectory(volume.resolve("parent"));
    Files.setAttribute(parent, "unix:uid", 1234);
    Files.setAttribute(parent, "unix:gid", TASK_USER_ID);
    Files.setAttribute(parent, "unix:mode", 03770);

    Path created = resolveAsRoot(volume, "parent/a/b").path();

    assertThat(Files.readAttributes(created, "unix:uid,gid,mode"))
        .isEqualTo(Files.readAttributes(parent, "unix:uid,gid,mode"));
  }

  @Test
  void directoryThatReplacesANewOneKeepsItsOwner(@TempDir Path volume) throws Exception {
    assumeTrue(Linux.isRoot());
    Path other = Files.createDirectory(volume.resolve("other"));
    for (int attempt = 0; attempt < 500; attempt++) {
      Path path = volume.resolve("new-" + attempt);
      var isStarted = new CountDownLatch(1);
      var isResolved = new AtomicBoolean();
      var swap =
          new FutureTask<>(() -> {
            isStarted.countDown();
            while (!isResolved.get()) {
              if (path.toFile().delete()) {
                return Files.createSymbolicLink(path, other.getFileName());
              }
            }
            return path;
          });
      Thread.ofPlatform().start(swap);
      isStarted.await();
      var _ = catchIOException(() -> resolveAsRoot(volume, path.getFileName().toString()));
      isResolved.set(true);
      swap.get();
    }

    assertThat(Files.getAttribute(other, "unix:uid")).isEqualTo(0);
  }

  private static VolumeSubPath resolveAsRoot(Path volume, String subPath) throws IOException {
    assumeTrue(Linux.isRoot());
    Files.setAttribute(volume, "unix:uid", TASK_USER_ID);
    var task =
        new TaskContext(
            TaskLaunch.getDefaultInstance(),
            ExecSettings.newBuilder().setUserId(TASK_USER_ID).setGroupId(TASK_USER_ID).build(),
            new WorkerDirectory(volume));
    return VolumeSubPath.resolve(task, volume, subPath, false, List.of());
  }

  @Test
  void swapAfterTheCheckIsDetected(@TempDir Path directory) throws IOException {
    Path volume = Files.createDirectory(directory.resolve("volume"));
    var task =
        new TaskContext(
            TaskLaunch.getDefaultInstance(),
            ExecSettings.newBuilder().setRootless(true).build(),
            new WorkerDirectory(directory));
    VolumeSubPath subPath = VolumeSubPath.resolve(task, volume, "data", false, List.of());
    long pid = ProcessHandle.current().pid();
    subPath.verifyMount(pid, subPath.path());

    Files.move(subPath.path(), volume.resolve("moved"));
    Files.createSymbolicLink(subPath.path(), directory);

    assertThatIOException()
        .isThrownBy(() -> subPath.verifyMount(pid, subPath.path()))
        .withMessageContaining("was replaced");
  }
}
