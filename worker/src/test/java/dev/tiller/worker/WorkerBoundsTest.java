package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import dev.tiller.worker.supervisor.process.Linux;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No job exhausts the heap of a worker's processes, or keeps its disk full. */
final class WorkerBoundsTest {
  private static final InlineFile TEMPLATE =
      InlineFile.newBuilder().setPath("conf").setTemplate(true).setOnChange("none").build();

  @Test
  void sixHundredTasksWithALargeFileSurviveItsChangesAndARestartOfTheAgent(@TempDir Path directory)
      throws Exception {
    try (var silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var worker = new TestWorker(Linux.isRoot() ? User.ROOT : User.ORDINARY, directory, false)) {
      TestGateway gateway = worker.gateway;
      long incarnation = gateway.getRegistration().getIncarnation();
      // Tasks that wait for a download hold their content, and need no processes.
      Artifact.Builder artifact =
          Artifact.newBuilder()
              .setUrl("http://127.0.0.1:" + silentServer.getLocalPort() + "/file")
              .setSha256("0".repeat(64))
              .setPath("file");
      List<Long> taskIds = LongStream.rangeClosed(1, 600).boxed().toList();
      gateway.launchTasks(
          taskIds.stream()
              .map(taskId -> {
                TaskLaunch.Builder launch = createLaunch(taskId, "true");
                launch.getTemplateBuilder().addFiles(TEMPLATE).addArtifacts(artifact);
                return launch.build();
              })
              .toList());
      gateway.sendInputs(createInputs(1, "a".repeat(1_000_000)).addAllTaskIds(taskIds));
      gateway.waitForReport(600, TaskReport::getPreparing);

      for (List<Long> jobTaskIds : Lists.partition(taskIds, 100)) {
        gateway.sendInputs(createInputs(2, "b".repeat(1_000_000)).addAllTaskIds(jobTaskIds));
      }
      gateway.waitForRenewal();
      gateway.waitForRenewal();
      worker.getAgent().destroyForcibly().waitFor();
      worker.startAgent(false);

      assertThat(gateway.runTask(createLaunch(601, "true")).getStopReason())
          .isEqualTo(StopReason.COMPLETED);
      assertThat(gateway.getRegistration().getIncarnation()).isEqualTo(incarnation);
      assertThat(taskIds).allMatch(id -> gateway.waitForReport(id, _ -> true).getPreparing());

      TaskLaunch.Builder expanding = createLaunch(602, "echo", "${VALUE}".repeat(30_000));
      Launches.addVariable(expanding, "VALUE", "v".repeat(64_000));
      assertThat(gateway.runTask(expanding).getDetail()).contains("expand to more than");
    }
  }

  @Test
  void namespaceCannotTakeAllProcessesOfTheSupervisor(@TempDir Path directory) throws Exception {
    try (var silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var worker = new TestWorker(Linux.isRoot() ? User.ROOT : User.ORDINARY, directory, false)) {
      TestGateway gateway = worker.gateway;
      // Tasks that wait for one download have reserved their processes, and have started none.
      TaskLaunch.Builder launch = createLaunch(1, "true").setJobName("large/job");
      for (int index = 0; index < 16; index++) {
        launch
            .getTemplateBuilder()
            .addArtifactsBuilder()
            .setUrl("http://127.0.0.1:" + silentServer.getLocalPort() + "/file")
            .setSha256("0".repeat(64))
            .setPath("file" + index);
      }
      List<Long> taskIds = LongStream.rangeClosed(1, 250).boxed().toList();

      gateway.launchTasks(
          taskIds.stream()
              .map(id -> launch.setTaskId(id).setSlotIndex(id.intValue()).build())
              .toList());

      assertThat(taskIds)
          .map(id -> gateway.waitForReport(id, report -> !report.getDetail().isEmpty()).getDetail())
          .anyMatch(detail -> detail.contains("exceed its share"));
      assertThat(gateway.runTask(createLaunch(251, "true")).getStopReason())
          .isEqualTo(StopReason.COMPLETED);
      taskIds.forEach(gateway::stopTask);
      taskIds.forEach(gateway::waitForEnd);
      gateway.launchTask(launch.setTaskId(252));
      assertThat(gateway.waitForReport(252, _ -> true).getPreparing()).isTrue();
    }
  }

  @Test
  void smallDiskIsFreedAndItsPressureIsRegisteredAndStopsNoService(@TempDir Path directory)
      throws Exception {
    assumeTrue(
        runCommand("mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", "" + directory) == 0,
        "the tests may not mount a file system");
    try (var worker = new TestWorker(User.ROOT, directory, true)) {
      TestGateway gateway = worker.gateway;
      TaskLaunch.Builder service = createLaunch(1, "sleep", "1000");
      service.getTemplateBuilder().addFiles(TEMPLATE);
      gateway.launchTask(service);
      gateway.sendInputs(createInputs(1, "old").addTaskIds(1));
      gateway.waitForReport(1, TaskReport::getHealthy);

      for (long taskId = 2; taskId < 8; taskId++) {
        TaskLaunch.Builder batch =
            createLaunch(taskId, "sh", "-c", "head -c 30M /dev/zero >output && echo done");
        assertThat(gateway.runTask(batch).getStopReason()).isEqualTo(StopReason.COMPLETED);
        waitUntil("free space", () -> directory.toFile().getUsableSpace() > 30 << 20);
      }
      gateway.enableLogRequestResend();
      assertThat(gateway.readStdout(2)).isEqualTo("done\n");

      Path filler = directory.resolve("filler");
      waitUntil(
          "the pressure",
          () -> {
            runCommand("sh", "-c", "cat /dev/zero >>$0 2>/dev/null", "" + filler);
            // Only the service's directory and that of all logs remain, so no more space is freed.
            return worker.dataDirectory.resolve("tasks").toFile().list().length == 2
                && hasDiskPressure(gateway);
          });
      gateway.waitForRenewal();
      runCommand("sh", "-c", "cat /dev/zero >>$0 2>/dev/null", "" + filler);
      String content = "new".repeat(300_000);
      gateway.sendInputs(createInputs(2, content).addTaskIds(1));
      // The write is retried every second.
      Thread.sleep(1500);
      Path file = worker.dataDirectory.resolve("tasks/1/work/conf");
      assertThat(file).hasContent("old");

      Files.delete(filler);
      waitUntil("the update", () -> Files.readString(file).equals(content));
      waitUntil("the end of the pressure", () -> !hasDiskPressure(gateway));
      assertThat(gateway.waitForReport(1, _ -> true).getHealthy()).isTrue();
      assertThat(worker.listSleepProcesses()).hasSize(1);
    } finally {
      runCommand("umount", "--lazy", "" + directory);
    }
  }

  @Test
  void supervisorStartsAndFreesADiskWithoutAFreeInode(@TempDir Path directory) throws Exception {
    assumeTrue(
        runCommand("mount", "-t", "tmpfs", "-o", "nr_inodes=500", "tmpfs", "" + directory) == 0,
        "the tests may not mount a file system");
    try (var worker = new TestWorker(User.ROOT, directory, false)) {
      String script = "echo filling; while touch $((n += 1)); do :; done; exec sleep 1000";
      worker.gateway.launchTask(createLaunch(1, "sh", "-c", script));
      waitUntil("the last inode", () -> worker.listSleepProcesses().size() == 1);
      long incarnation = worker.gateway.getRegistration().getIncarnation();

      worker.killSupervisor();

      waitUntil(
          "a supervisor", () -> worker.gateway.getRegistration().getIncarnation() != incarnation);
      waitUntil("the deletion", () -> !Files.exists(worker.dataDirectory.resolve("tasks/1/work")));
    } finally {
      runCommand("umount", "--lazy", "" + directory);
    }
  }

  private static boolean hasDiskPressure(TestGateway gateway) {
    return gateway.getRegistration().getInfo().getAttributesList().stream()
        .anyMatch(attribute -> attribute.getName().equals("disk_pressure"));
  }

  private static TaskInputs.Builder createInputs(long sequence, String content) {
    return TaskInputs.newBuilder()
        .setSequence(sequence)
        .addFiles(TEMPLATE.toBuilder().setContent(content));
  }

  private static int runCommand(String... command) throws Exception {
    return TestWorker.runCommand(List.of(command));
  }
}
