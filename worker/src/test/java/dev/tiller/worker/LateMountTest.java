package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file system that the machine mounts on a host volume after the supervisor's start. */
final class LateMountTest {
  @ParameterizedTest
  @CsvSource({"shared, COMPLETED", "private, START_FAILED"})
  void taskNeverWritesToTheCoveredDirectory(
      String propagation, StopReason expectedReason, @TempDir Path directory) throws Exception {
    assumeTrue(
        runScript("mount --bind --make-" + propagation + " \"$0\" \"$0\"", directory) == 0,
        "the tests may not mount a file system");
    try (var worker = new TestWorker(User.ROOT, directory, false)) {
      // The mount table of the supervisor's first agent must outlast that agent.
      worker.getAgent().destroyForcibly().waitFor();
      worker.startAgent(false);
      assertThat(runTask(worker, 1).getStopReason()).isEqualTo(StopReason.COMPLETED);
      assertThat(runScript("mount -t tmpfs tmpfs \"$0/exposed\"", directory)).isZero();

      TaskReport report = runTask(worker, 2);

      assertThat(report.getStopReason()).as(report.getDetail()).isEqualTo(expectedReason);
      assertThat(directory.resolve("exposed/2").toFile().exists())
          .isEqualTo(expectedReason == StopReason.COMPLETED);
    } finally {
      runScript("umount --lazy \"$0\"", directory);
    }
  }

  private static TaskReport runTask(TestWorker worker, long taskId) {
    TaskLaunch.Builder launch = createLaunch(taskId, "touch", "data/" + taskId);
    launch.getTemplateBuilder().addVolumesBuilder().setHostVolume("shared").setPath("data");
    return worker.gateway.runTask(launch);
  }

  private static int runScript(String script, Path directory) throws Exception {
    return TestWorker.runCommand(List.of("sh", "-c", script, directory.toString()));
  }
}
