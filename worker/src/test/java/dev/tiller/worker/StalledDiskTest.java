package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.Launches.setLease;
import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.worker.TestWorker.User;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each test begins with task 1 running, on a worker whose disk completes no write. */
@Execution(ExecutionMode.CONCURRENT)
final class StalledDiskTest {
  private LoopDisk disk;
  private TestWorker worker;

  @BeforeEach
  void stallDisk(@TempDir Path directory) throws Exception {
    disk = new LoopDisk(directory);
    worker = new TestWorker(User.ROOT, disk.mountPoint, directory.resolve("agent.log"));
    worker.gateway.launchTask(setLease(createLaunch(1, "sleep", "1000"), 300_000));
    worker.gateway.waitForReport(1, TaskReport::getHealthy);
    disk.stallWrites();
  }

  @AfterEach
  void stopWorker() throws Exception {
    if (disk != null) {
      disk.resumeWrites();
      if (worker != null) {
        worker.close();
      }
      disk.unmountDisk();
    }
  }

  @Test
  void tasksDieWithASupervisorWhoseStartsAreBlocked() {
    ProcessHandle task = worker.listSleepProcesses().getFirst();
    for (int taskId = 2; taskId < 20; taskId++) {
      worker.gateway.launchTask(createLaunch(taskId, "true"));
    }
    worker.gateway.waitForRenewal();
    worker.gateway.waitForRenewal();

    worker.getSupervisor().destroyForcibly();

    waitUntil("the task's exit", () -> !TestWorker.isRunning(task));
  }

  @Test
  void workerEndsStoppedTasksAndRegistersDiskPressure() throws Exception {
    worker.gateway.launchTask(createLaunch(2, "echo", "started"));
    worker.gateway.waitForRenewal();

    worker.gateway.stopTask(1);
    worker.gateway.stopTask(2);

    assertThat(worker.gateway.waitForEnd(1).getExitCode()).isEqualTo(143);
    assertThat(worker.gateway.waitForEnd(2).getStopReason()).isEqualTo(StopReason.JOB_STOPPED);
    waitUntil("the pressure", this::hasDiskPressure);
    disk.resumeWrites();
    waitUntil("the end of the pressure", () -> !hasDiskPressure());
    worker.gateway.enableLogRequestResend();
    assertThat(worker.gateway.runTask(createLaunch(3, "true")).getStopReason())
        .isEqualTo(StopReason.COMPLETED);
    waitUntil("the cleanup", () -> worker.getSupervisor().children().findAny().isEmpty());
    assertThat(worker.gateway.readStdout(2)).isEmpty();
  }

  private boolean hasDiskPressure() {
    return worker.gateway.getRegistration().getInfo().getAttributesList().stream()
        .anyMatch(attribute -> attribute.getName().equals("disk_pressure"));
  }
}
