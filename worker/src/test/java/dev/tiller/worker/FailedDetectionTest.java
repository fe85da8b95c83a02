package dev.tiller.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.core.model.TaskReport;
import dev.tiller.worker.TestWorker.User;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An agent that restarts beside running tasks keeps what it can no longer detect. */
final class FailedDetectionTest {
  @TempDir Path directory;

  @Test
  void agentRestartsBesideAnUnresponsiveHostVolume() throws Exception {
    assumeTrue(Linux.isRoot() && Files.exists(Path.of("/dev/fuse")));
    try (var worker = new TestWorker(User.ROOT, directory, false)) {
      worker.gateway.launchTask(
          Launches.setLease(Launches.createLaunch(1, "sleep", "600"), 300_000));
      worker.gateway.waitForReport(1, TaskReport::getHealthy);
      String mountPoint = directory.resolve("exposed").toString();
      String script =
          "exec 3<>/dev/fuse; mount -i -t fuse"
              + " -o fd=3,rootmode=40000,user_id=0,group_id=0,allow_other stalled \"$0\";"
              + " echo mounted; read _";
      Process fuseServer = new ProcessBuilder("sh", "-ec", script, mountPoint).start();
      try (var _ = fuseServer.getOutputStream()) {
        assumeTrue("mounted".equals(fuseServer.inputReader(UTF_8).readLine()));

        restartAgent(worker);
      } finally {
        fuseServer.waitFor();
        Programs.runProgram(List.of("sh", "-c", "umount -cl \"$0\" || :", mountPoint));
      }

      assertThat(worker.listCapabilities()).contains("host_volume.private");
      assertThat(worker.listSleepProcesses()).hasSize(1);
    }
  }

  @Test
  void attributesOutlastFailedLookupsWhileTheSupervisorRuns() throws Exception {
    try (var worker = new TestWorker(User.ROOT, directory, false)) {
      // A GPU is described only if it is offered, and its minor number names its node.
      Files.createDirectory(directory.resolve("bin"));
      writeProgram(
          "nvidia-smi",
          "echo '<nvidia_smi_log><gpu><product_name>L4</product_name>"
              + "<minor_number>0</minor_number></gpu></nvidia_smi_log>'");
      String script =
          "mkdir -p dev; mount -t tmpfs dev dev; cp -a /dev/null /dev/urandom /dev/random dev;"
              + " cp -a /dev/zero dev/nvidia0; mount --move dev /dev; exec \"$@\"";
      worker.agentWrapper.addAll(List.of("unshare", "--mount", "sh", "-ec", script, "sh"));
      worker.agentEnvironment.put("PATH", directory.resolve("bin") + ":/usr/bin:/bin");
      restartAgent(worker);
      assertThat(worker.getAttribute("device.gpu.model")).isEqualTo("L4");

      writeProgram("nvidia-smi", "exit 18");
      Path volume = directory.resolve("read only");
      Files.delete(volume);
      writeProgram("id", "case $* in *daemon) exit 1 ;; esac; exec /usr/bin/id \"$@\"");
      restartAgent(worker);
      assertThat(worker.getAttribute("device.gpu.model")).isEqualTo("L4");
      assertThat(worker.listCapabilities()).contains("user.daemon");

      worker.getAgent().destroyForcibly().waitFor();
      worker.killSupervisor();
      Files.createDirectory(volume);
      worker.startAgent(false);
      assertThat(worker.listCapabilities()).doesNotContain("user.daemon");
    }
  }

  private void writeProgram(String name, String script) throws IOException {
    Path file = Files.writeString(directory.resolve("bin").resolve(name), "#!/bin/sh\n" + script);
    Files.setAttribute(file, "unix:mode", 0755);
  }

  private static void restartAgent(TestWorker worker) throws Exception {
    worker.getAgent().destroyForcibly().waitFor();
    worker.startAgent(false);
  }
}
