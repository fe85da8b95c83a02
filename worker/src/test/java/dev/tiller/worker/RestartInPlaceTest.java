package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.Launches.setLease;
import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.RestartPolicy;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
final class RestartInPlaceTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void serviceOfACutOffWorkerRestartsWithFreshFilesAndItsLog(User user) throws Exception {
    Path linkTarget = Files.writeString(directory.resolve("link-target"), "unchanged");
    String script = "cat config; ln -sf %s config; exec sleep 1000".formatted(linkTarget);
    TaskLaunch.Builder launch =
        setLease(createLaunch(1, "sh", "-c", script), 300_000)
            .setRestart(RestartPolicy.newBuilder().setDelayMs(1000).setMaxDelayMs(60_000));
    launch
        .getTemplateBuilder()
        .addFiles(InlineFile.newBuilder().setPath("config").setContent("run\n"));
    try (var worker = new TestWorker(user, directory, false)) {
      worker.gateway.launchTask(launch);
      worker.gateway.waitForReport(1, TaskReport::getHealthy);
      waitUntil("the first run", () -> worker.listSleepProcesses().size() == 1);
      ProcessHandle first = worker.listSleepProcesses().getFirst();

      worker.gateway.setCutOff(true);
      first.destroyForcibly();
      waitUntil(
          "the second run",
          () -> worker.listSleepProcesses().stream().anyMatch(other -> !other.equals(first)));
      worker.gateway.setCutOff(false);
      worker.gateway.waitForRenewal();

      assertThat(worker.gateway.readStdout(1)).isEqualTo("run\nrun\n");
      assertThat(worker.gateway.readLog(1, true).getData().toStringUtf8())
          .contains("tiller: restart 1 in place");
      assertThat(linkTarget).hasContent("unchanged");

      worker.listSleepProcesses().getFirst().destroyForcibly();
      assertThat(worker.gateway.waitForEnd(1).getStopReason()).isEqualTo(StopReason.FAILED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"job.1", "job.1/d"})
  void restartDoesNotCreateAMissingVolumeAgain(String missingPath) throws Exception {
    TaskLaunch.Builder launch =
        setLease(createLaunch(1, "sleep", "1000"), 300_000)
            .setVolumeId(1)
            .setRestart(RestartPolicy.newBuilder().setMaxDelayMs(60_000).setMaxAttempts(2));
    launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"));
    try (var worker = new TestWorker(User.ORDINARY, directory, false)) {
      worker.gateway.launchTask(launch);
      worker.gateway.waitForReport(1, TaskReport::getHealthy);
      Path missing = worker.dataDirectory.resolve("volumes").resolve(missingPath);

      worker.gateway.setCutOff(true);
      Files.move(missing, directory.resolve("moved"));
      worker.listSleepProcesses().getFirst().destroyForcibly();
      Path log = worker.dataDirectory.resolve("tasks/1/logs/stderr.0");
      waitUntil("the restart", () -> log.toFile().length() > 0);
      worker.gateway.setCutOff(false);

      assertThat(worker.gateway.waitForEnd(1).getDetail())
          .isEqualTo("the directory volumes/%s of the slot's volume has disappeared", missingPath);
      assertThat(missing).doesNotExist();
    }
  }
}
