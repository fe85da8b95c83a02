package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.core.model.HealthCheck;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

  /** An ordinary user's worker cannot create cgroups here, and so uses RLIMIT_NPROC. */
  @ParameterizedTest
  @EnumSource(User.class)
  void tasksTogetherLeaveProcessesForTheWorker(User user) throws Exception {
    Path cgroup = createPidsCgroup(800);
    try (var worker = new TestWorker(user, directory, false)) {
      restartInCgroup(worker, user, cgroup);

      TaskLaunch.Builder checked = createLaunch(3, "sleep", "1000");
      checked
          .getTemplateBuilder()
          .getHealthCheckBuilder()
          .setKind(HealthCheck.Kind.COMMAND)
          .addAllCommand(List.of("sh", "-c", "sleep 0 | sleep 0 | sleep 0"))
          .setIntervalMs(100)
          .setTimeoutMs(30_000)
          .setFailureThreshold(1);
      worker.gateway.launchTask(checked);
      TaskReport healthy = worker.gateway.waitForReport(3, TaskReport::getHealthy);

      launchForkingTasks(worker.gateway, 500);

      assertThat(Integer.parseInt(Files.readString(cgroup.resolve("pids.current")).strip()))
          .isBetween(550, 790);
      if (user == User.ROOT) {
        worker.gateway.waitForRenewal();
        assertThat(worker.gateway.waitForReport(3, _ -> true)).isEqualTo(healthy);
      }
    } finally {
      deleteCgroup(cgroup);
    }
  }

  /** The two other tasks hold 582 of 600 processes, and no fork is refused. */
  @Test
  void checkFailsAlthoughOtherTasksAreNearTheLimitOfProcesses() throws Exception {
    Path cgroup = createPidsCgroup(800);
    try (var worker = new TestWorker(User.ROOT, directory, false)) {
      restartInCgroup(worker, User.ROOT, cgroup);
      launchForkingTasks(worker.gateway, 290);
      TaskLaunch.Builder checked = createLaunch(3, "sleep", "1000");
      checked
          .getTemplateBuilder()
          .getHealthCheckBuilder()
          .setKind(HealthCheck.Kind.COMMAND)
          .addCommand("false")
          .setIntervalMs(100)
          .setTimeoutMs(120_000)
          .setFailureThreshold(1);

      assertThat(worker.gateway.runTask(checked).getStopReason()).isEqualTo(StopReason.UNHEALTHY);
    } finally {
      deleteCgroup(cgroup);
    }
  }

  /** Returns once each of two tasks has tried {@code forkCount} forks. */
  private static void launchForkingTasks(TestGateway gateway, int forkCount) {
    String script =
        "$| = 1; for (1 .. shift) { $pid = fork; sleep if defined $pid && !$pid } print 'done'; sleep";
    for (long taskId : List.of(1L, 2L)) {
      gateway.launchTask(createLaunch(taskId, "perl", "-e", script, "" + forkCount));
      gateway.waitForReport(taskId, TaskReport::getHealthy);
      waitUntil("the forks", () -> gateway.readStdout(taskId).equals("done"));
    }
  }

  private static void restartInCgroup(TestWorker worker, User user, Path cgroup) throws Exception {
    worker.getAgent().destroyForcibly().waitFor();
    worker.killSupervisor();
    Files.setAttribute(cgroup.resolve("cgroup.procs"), "unix:uid", user == User.ROOT ? 0 : 65534);
    worker.agentWrapper.addAll(
        List.of("sh", "-c", "echo $$ >$0/cgroup.procs && exec \"$@\"", "" + cgroup));
    worker.startAgent(false);
    worker.recordSupervisor();
  }

  private static void deleteCgroup(Path cgroup) {
    waitUntil(
        "the cgroup's deletion",
        () -> TestWorker.runCommand(List.of("find", "" + cgroup, "-type", "d", "-delete")) == 0);
  }

  /** Returns a new child of the tests' own cgroup. */
  private Path createPidsCgroup(int processLimit) throws IOException {
    Path parent =
        Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
            .filter(line -> line.contains(":pids:"))
            .map(line -> Path.of("/sys/fs/cgroup/pids", line.substring(line.indexOf('/'))))
            .findAny()
            .orElse(null);
    assumeTrue(parent != null && Files.isWritable(parent), "no version 1 pids cgroup is writable");
    Path cgroup = Files.createDirectory(parent.resolve("tiller-test-" + directory.getFileName()));
    Files.writeString(cgroup.resolve("pids.max"), "" + processLimit);
    return cgroup;
  }

  private static void setLimit(ProcessHandle process, String option) throws Exception {
    assertThat(TestWorker.runCommand(List.of("prlimit", "--pid=" + process.pid(), option)))
        .isZero();
  }
}
