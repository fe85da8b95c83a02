package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.Launches.setLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Leases;
import dev.tiller.core.model.StopReason;
import dev.tiller.worker.TestWorker.User;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StartBurstTest {
  private static final int TASK_COUNT = 400;

  /** On one processor, the starts take longer than the lease. */
  @Test
  void burstOfStartsDelaysNoLeaseExtension(@TempDir Path directory) throws Exception {
    try (var worker = new TestWorker(User.ORDINARY, directory, false)) {
      String processor =
          Files.readString(Path.of("/proc/self/status"))
              .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
      String pid = Long.toString(worker.getSupervisor().pid());
      assertThat(new ProcessBuilder("taskset", "-apc", processor, pid).start().waitFor()).isZero();

      worker.gateway.launchTasks(
          LongStream.rangeClosed(1, TASK_COUNT)
              .mapToObj(id -> setLease(createLaunch(id, "true"), Leases.MIN_LEASE_MILLIS).build())
              .toList());

      for (int taskId = 1; taskId <= TASK_COUNT; taskId++) {
        assertThat(worker.gateway.waitForEnd(taskId).getStopReason())
            .isEqualTo(StopReason.COMPLETED);
      }
      assertThat(worker.readAgentLog()).doesNotContain("lost the supervisor");
    }
  }
}
