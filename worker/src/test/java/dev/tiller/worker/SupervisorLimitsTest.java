package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.HealthCheck;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The supervisor at its own limits of open files and processes. */
@Execution(ExecutionMode.CONCURRENT)
final class SupervisorLimitsTest {
  @TempDir Path directory;

  @Test
  void signalsReachTasksWithoutAFreeDescriptor() throws Exception {
    try (var worker = new TestWorker(User.ROOT, directory, false)) {
      TestGateway gateway = worker.gateway;
      worker.restartFromJars();
      TaskLaunch.Builder ignoring = createLaunch(2, "sh", "-c", "trap '' TERM; exec sleep 1000");
      ignoring.getTemplateBuilder().setStopTimeoutMs(100);
      gateway.launchTask(createLaunch(1, "sleep", "1000"));
      gateway.launchTask(ignoring);
      waitUntil("both processes", () -> worker.listSleepProcesses().size() == 2);
      setLimit(worker.getSupervisor(), "--nofile=0:");

      gateway.stopTask(1);
      gateway.stopTask(2);

      assertThat(gateway.waitForEnd(1).getExitCode()).isEqualTo(143);
      assertThat(gateway.waitForEnd(2).getExitCode()).isEqualTo(137);
    }
  }

  @Test
  void checkThatTheSupervisorCannotStartIsNoFailure() throws Exception {
    try (var worker = new TestWorker(User.ROOT, directory, false)) {
      TaskLaunch.Builder launch = createLaunch(1, "sleep", "1000");
      launch
          .getTemplateBuilder()
          .getHealthCheckBuilder()
          .setKind(HealthCheck.Kind.COMMAND)
          .addCommand("true")
          .setIntervalMs(50)
          .setTimeoutMs(30_000)
          .setStartPeriodMs(60_000)
          .setFailureThreshold(2);
      worker.gateway.launchTask(launch);
      TaskReport healthy = worker.gateway.waitForReport(1, TaskReport::getHealthy);

      setLimit(worker.getSupervisor(), "--nofile=0:");
      worker.gateway.waitForRenewal();
      worker.gateway.waitForRenewal();

      assertThat(worker.gateway.waitForReport(1, _ -> true)).isEqualTo(healthy);
      assertThat(worker.listSleepProcesses()).hasSize(1);
    }
  }

  @Test
  void taskOfAnOrdinaryUserGetsOnlyHalfOfTheWorkersProcessLimit() throws Exception {
    try (var worker = new TestWorker(User.ORDINARY, directory, false)) {
      TaskLaunch.Builder launch =
          createLaunch(1, "prlimit", "--nproc", "--raw", "--noheadings", "--output=HARD");
      launch.getTemplateBuilder().getResourcesBuilder().setProcessCount(1_000_000);
      worker.getAgent().destroyForcibly().waitFor();
      worker.killSupervisor();
      worker.agentWrapper.addAll(List.of("prlimit", "--nproc=8000"));
      worker.startAgent(false);

      worker.gateway.runTask(launch);

      // A cgroup around the tests may have a lower limit.
      assertThat(Integer.parseInt(worker.gateway.readStdout(1).strip())).isBetween(100, 4000);
    }
  }

  private static void setLimit(ProcessHandle process, String option) throws Exception {
    assertThat(TestWorker.runCommand(List.of("prlimit", "--pid=" + process.pid(), option)))
        .isZero();
  }
}
