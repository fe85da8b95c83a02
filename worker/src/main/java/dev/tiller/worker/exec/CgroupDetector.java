package dev.tiller.worker.exec;

import com.google.common.base.Splitter;
import dev.tiller.core.model.Resources;
import dev.tiller.worker.supervisor.TaskCgroup;
import dev.tiller.worker.wire.CgroupSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this process may create cgroups below its own. Tasks stay inside the limits
 * that were set for the worker, and no other process is ever moved.
 *
 * @param mountPoint normally /sys/fs/cgroup
 * @param membershipFile normally /proc/self/cgroup
 */
public record CgroupDetector(Path mountPoint, Path membershipFile) {
  private static final Logger logger = LoggerFactory.getLogger(CgroupDetector.class);

  /** No task has this id. */
  private static final long PROBE_TASK_ID = 0;

  public static CgroupDetector forThisProcess() {
    return new CgroupDetector(Path.of("/sys/fs/cgroup"), Path.of("/proc/self/cgroup"));
  }

  /** Returns version 0, and logs why, if cgroups named {@code namePrefix}* cannot be used. */
  public CgroupSettings detectCgroups(String namePrefix) {
    try {
      CgroupSettings settings = locateCgroups(namePrefix);
      var probe = new TaskCgroup(settings, PROBE_TASK_ID);
      try {
        probe.create(Resources.newBuilder().setCpuMillis(10).setMemoryMib(16).build());
      } finally {
        probe.deleteDirectories();
      }
      return settings;
    } catch (IOException e) {
      logger.warn(
          "tasks run without CPU and memory limits: cgroups are unusable: {}", e.toString());
      return CgroupSettings.getDefaultInstance();
    }
  }

  private CgroupSettings locateCgroups(String namePrefix) throws IOException {
    // A line is "ID:CONTROLLERS:PATH", and that of version 2 names no controller.
    Map<String, String> pathsByController = new HashMap<>();
    for (String line : Files.readAllLines(membershipFile)) {
      List<String> fields = Splitter.on(':').limit(3).splitToList(line);
      for (String controller : Splitter.on(',').split(fields.get(1))) {
        pathsByController.put(controller, fields.get(2).substring(1));
      }
    }
    if (pathsByController.containsKey("memory")) {
      return CgroupSettings.newBuilder()
          .setVersion(1)
          .setCpuPrefix(findCgroup(pathsByController, "cpu").resolve(namePrefix).toString())
          .setMemoryPrefix(findCgroup(pathsByController, "memory").resolve(namePrefix).toString())
          .build();
    }
    String prefix =
        enableControllers(findCgroup(pathsByController, "")).resolve(namePrefix).toString();
    return CgroupSettings.newBuilder()
        .setVersion(2)
        .setCpuPrefix(prefix)
        .setMemoryPrefix(prefix)
        .build();
  }

  private Path findCgroup(Map<String, String> pathsByController, String controller)
      throws IOException {
    String path = pathsByController.get(controller);
    if (path == null || !Files.exists(mountPoint.resolve(controller, path, "cgroup.procs"))) {
      throw new IOException(
          "the cgroup of this process is not mounted below " + mountPoint.resolve(controller));
    }
    return mountPoint.resolve(controller, path);
  }

  /**
   * Returns the parent of the tasks' cgroups. In version 2 it must hold no process itself, so an
   * agent that is alone in its cgroup moves to a child.
   */
  private static Path enableControllers(Path ownCgroup) throws IOException {
    Path parent = ownCgroup;
    String pid = Long.toString(ProcessHandle.current().pid());
    if (ownCgroup.endsWith(TaskCgroup.AGENT_CGROUP)) {
      parent = Objects.requireNonNull(ownCgroup.getParent());
    } else if (Files.readAllLines(ownCgroup.resolve("cgroup.procs")).equals(List.of(pid))) {
      Path agentCgroup = Files.createDirectories(ownCgroup.resolve(TaskCgroup.AGENT_CGROUP));
      Files.writeString(agentCgroup.resolve("cgroup.procs"), pid);
    }
    Files.writeString(parent.resolve("cgroup.subtree_control"), "+cpu +memory");
    return parent;
  }
}
