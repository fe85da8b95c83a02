package dev.tiller.worker.supervisor.volumes;

import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VolumeSubPathTest {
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
