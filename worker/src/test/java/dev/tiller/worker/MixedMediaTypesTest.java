package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs an image whose manifest combines the media types of OCI and Docker. */
final class MixedMediaTypesTest {
  private static final String IMAGE_NAME = "docker-layer-type";

  private static TestRegistry registry;
  private static TestWorker worker;

  @BeforeAll
  static void startWorker(@TempDir Path registryDirectory, @TempDir Path directory)
      throws Exception {
    registry = new TestRegistry(registryDirectory, IMAGE_NAME);
    worker = registry.startWorker(User.ORDINARY, directory);
  }

  @AfterAll
  static void stopWorker() throws Exception {
    try (var _ = worker) {
      if (registry != null) {
        registry.stopRegistry();
      }
    }
  }

  @Test
  @ExpectedToFail("N738: skopeo copies an OCI manifest unchanged, and umoci rejects its layer type")
  void ociManifestWithDockerLayerTypeRuns() throws Exception {
    TaskLaunch.Builder launch = createLaunch(1, "cat", "/etc/image");
    launch.getTemplateBuilder().setImage(registry.getImage(IMAGE_NAME));

    TaskReport report = worker.gateway.runTask(launch);

    assertThat(report.getStopReason()).as("%s", report).isEqualTo(StopReason.COMPLETED);
    assertThat(worker.gateway.readStdout(1)).isEqualTo(IMAGE_NAME + "\n");
  }
}
