package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.core.model.VolumeMount;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import dev.tiller.worker.supervisor.process.Linux;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file system that stops responding in one task must not affect the isolation of another. */
final class UnresponsiveMountTest {
  @Test
  void unresponsiveVolumeOfOneTaskLeavesNoHiddenFileVisibleToAnother(@TempDir Path directory)
      throws Exception {
    assumeTrue(Linux.isRoot() && Files.exists(Path.of("/dev/fuse")));
    try (var worker = new TestWorker(User.ROOT, directory, true)) {
      Path hiddenFile = Files.createFile(directory.resolve("read only/hidden file"));
      long blockedPid = startTask(worker, 1);
      long readerPid = startTask(worker, 2);
      Path view = Path.of("/proc/" + readerPid + "/root" + getVolume(worker, 2), "hidden file");

      try (var _ = mountUnresponsiveFileSystem(blockedPid, getVolume(worker, 1))) {
        // The first replacement blocks the update of task 1.
        for (String content : List.of("first", "second")) {
          Path replacement = Files.writeString(hiddenFile.resolveSibling("new"), content);
          Files.move(replacement, hiddenFile, StandardCopyOption.ATOMIC_MOVE);

          waitUntil("the hiding of content " + content, () -> Files.readString(view).isEmpty());
        }
      }
    }
  }

  /** Returns the PID of the task's program. */
  private static long startTask(TestWorker worker, long taskId) throws Exception {
    List<ProcessHandle> earlier = worker.listSleepProcesses();
    TaskLaunch.Builder launch = Launches.setLease(createLaunch(taskId, "sleep", "600"), 300_000);
    launch
        .getTemplateBuilder()
        .addVolumes(VolumeMount.newBuilder().setHostVolume("maps").setPath("maps"));
    worker.gateway.launchTask(launch);
    waitUntil("the task's start", () -> worker.listSleepProcesses().size() > earlier.size());
    return worker.listSleepProcesses().stream()
        .filter(process -> !earlier.contains(process))
        .findAny()
        .orElseThrow()
        .pid();
  }

  private static Path getVolume(TestWorker worker, long taskId) {
    return worker.dataDirectory.resolve("tasks/" + taskId + "/work").resolve("maps");
  }

  /** Mounts in the namespace of {@code pid}. Requests block until the result is closed. */
  private static Closeable mountUnresponsiveFileSystem(long pid, Path mountPoint)
      throws IOException {
    String script =
        "exec 3<>/dev/fuse; mount --namespace $0 -cin -t fuse"
            + " -o fd=3,rootmode=40000,user_id=0,group_id=0,allow_other stalled \"$1\";"
            + " echo mounted; read _";
    Process server = new ProcessBuilder("sh", "-ec", script, "" + pid, "" + mountPoint).start();
    assumeTrue("mounted".equals(server.inputReader(UTF_8).readLine()));
    return server.getOutputStream();
  }
}
