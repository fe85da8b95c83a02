package dev.tiller.worker.exec;

import com.google.common.base.Splitter;
import dev.tiller.core.model.Resources;
import dev.tiller.worker.supervisor.process.TaskCgroup;
import dev.tiller.worker.wire.CgroupSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether cgroups may be created below the supervisor's. Tasks stay inside the limits
 * that were set for the worker, and no other process is ever moved.
 *
 * @param mountPoint normally /sys/fs/cgroup
 * @param membershipFile the supervisor's /proc/PID/cgroup
 * @param workerPids the agent, the supervisor and the supervisor's wrapper processes
 */
public record CgroupDetector(Path mountPoint, Path membershipFile, Set<Long> workerPids) {
  private static final Logger logger = LoggerFactory.getLogger(CgroupDetector.class);

  /** No task has this id. */
  private static final long PROBE_TASK_ID = 0;

  public static CgroupDetector forSupervisor(ProcessHandle supervisor) {
    Set<Long> pids = new HashSet<>(Set.of(ProcessHandle.current().pid()));
    Stream.iterate(Optional.of(supervisor), process -> process.flatMap(ProcessHandle::parent))
        .limit(SupervisorLauncher.PROCESS_COUNT)
        .flatMap(Optional::stream)
        .forEach(process -> pids.add(process.pid()));
    return new CgroupDetector(
        Path.of("/sys/fs/cgroup"), Path.of("/proc", "" + supervisor.pid(), "cgroup"), pids);
  }

  /** Returns version 0, and logs why, if cgroups named {@code namePrefix}* cannot be used. */
  public CgroupSettings detectCgroups(String namePrefix) {
    try {
      CgroupSettings settings = locateCgroups(namePrefix);
      var probe = new TaskCgroup(settings, PROBE_TASK_ID);
      try {
        probe.create(Resources.newBuilder().setCpuMillis(10).setMemoryMib(16).build(), 0);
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

  /**
   * Returns the least limit of processes that the kernel and the supervisor's cgroups set, or 0.
   */
  long detectProcessLimit() {
    List<Path> files =
        new ArrayList<>(
            List.of(Path.of("/proc/sys/kernel/pid_max"), Path.of("/proc/sys/kernel/threads-max")));
    try {
      Map<String, String> pathsByController = readMembership();
      String controller = pathsByController.containsKey("pids") ? "pids" : "";
      for (Path cgroup =
              mountPoint.resolve(controller, pathsByController.getOrDefault(controller, ""));
          cgroup != null && cgroup.startsWith(mountPoint);
          cgroup = cgroup.getParent()) {
        files.add(cgroup.resolve("pids.max"));
      }
      List<String> values = new ArrayList<>();
      for (Path file : files) {
        values.addAll(Files.isReadable(file) ? Files.readAllLines(file) : List.of());
      }
      return values.stream()
          .filter(value -> !value.equals("max"))
          .mapToLong(Long::parseLong)
          .min()
          .orElse(0);
    } catch (IOException e) {
      logger.warn("cannot read the machine's limit of processes: {}", e.toString());
      return 0;
    }
  }

  private Map<String, String> readMembership() throws IOException {
    // A line is "ID:CONTROLLERS:PATH", and that of version 2 names no controller.
    Map<String, String> pathsByController = new HashMap<>();
    for (String line : Files.readAllLines(membershipFile)) {
      List<String> fields = Splitter.on(':').limit(3).splitToList(line);
      for (String controller : Splitter.on(',').split(fields.get(1))) {
        pathsByController.put(controller, fields.get(2).substring(1));
      }
    }
    return pathsByController;
  }

  private CgroupSettings locateCgroups(String namePrefix) throws IOException {
    Map<String, String> pathsByController = readMembership();
    if (pathsByController.containsKey("memory")) {
      Path pids = mountPoint.resolve("pids", pathsByController.getOrDefault("pids", ""));
      Path accounting =
          mountPoint.resolve("cpuacct", pathsByController.getOrDefault("cpuacct", ""));
      boolean needsAccounting =
          !Files.exists(findCgroup(pathsByController, "cpu").resolve("cpuacct.usage"))
              && Files.isWritable(accounting);
      return CgroupSettings.newBuilder()
          .setVersion(1)
          .setCpuAccountingPrefix(needsAccounting ? accounting.resolve(namePrefix).toString() : "")
          .setCpuPrefix(findCgroup(pathsByController, "cpu").resolve(namePrefix).toString())
          .setMemoryPrefix(findCgroup(pathsByController, "memory").resolve(namePrefix).toString())
          .setPidsPrefix(Files.isWritable(pids) ? pids.resolve(namePrefix).toString() : "")
          .build();
    }
    String prefix =
        enableControllers(findCgroup(pathsByController, "")).resolve(namePrefix).toString();
    return CgroupSettings.newBuilder()
        .setVersion(2)
        .setCpuPrefix(prefix)
        .setMemoryPrefix(prefix)
        .setPidsPrefix(prefix)
        .build();
  }

  private Path findCgroup(Map<String, String> pathsByController, String controller)
      throws IOException {
    String path = pathsByController.get(controller);
    if (path == null || !Files.exists(mountPoint.resolve(controller, path, "cgroup.procs"))) {
      throw new IOException(
          "the supervisor's cgroup is not mounted below " + mountPoint.resolve(controller));
    }
    return mountPoint.resolve(controller, path);
  }

  /**
   * Returns the parent of the tasks' cgroups. In version 2 it must hold no process itself, so the
   * worker's processes move to a child if they are alone in it.
   */
  private Path enableControllers(Path ownCgroup) throws IOException {
    boolean hasMoved = ownCgroup.endsWith(TaskCgroup.AGENT_CGROUP);
    Path parent = hasMoved ? Objects.requireNonNull(ownCgroup.getParent()) : ownCgroup;
    if (parent.toString().endsWith(".service")) {
      throw new IOException(
          "the supervisor is not in a scope of its own, and systemd resets %s when it restarts the agent"
              .formatted(parent));
    }
    List<String> pids = Files.readAllLines(ownCgroup.resolve("cgroup.procs"));
    if (!hasMoved && pids.stream().map(Long::valueOf).allMatch(workerPids::contains)) {
      Path child = Files.createDirectories(ownCgroup.resolve(TaskCgroup.AGENT_CGROUP));
      for (String pid : pids) {
        Files.writeString(child.resolve("cgroup.procs"), pid);
      }
    }
    Files.writeString(parent.resolve("cgroup.subtree_control"), TaskCgroup.CONTROLLERS);
    return parent;
  }
}
