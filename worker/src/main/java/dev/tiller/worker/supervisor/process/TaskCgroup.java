package dev.tiller.worker.supervisor.process;

import dev.tiller.core.model.ResourceLimits;
import dev.tiller.core.model.Resources;
import dev.tiller.worker.wire.CgroupSettings;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The CPU, memory and process limits of one task. Does nothing where the worker has no cgroups. */
public final class TaskCgroup {
  /** In version 2, the sibling of the tasks' cgroups that holds the supervisor. */
  public static final String AGENT_CGROUP = "tiller-agent";

  /** What a version 2 cgroup enables for its children. */
  public static final String CONTROLLERS = "+cpu +memory +pids";

  private static final Logger logger = LoggerFactory.getLogger(TaskCgroup.class);
  private static final int CPU_PERIOD_MICROS = 100_000;
  private static final int MIN_CPU_QUOTA_MICROS = 1_000;
  private static final int DEFAULT_PROCESS_LIMIT = 4096;
  private static final int MAX_PROCESS_LIMIT = 1 << 22;

  /**
   * A check that forks no more than this is refused only by a cgroup that is this near its limit.
   */
  private static final int CHECK_PROCESS_COUNT = 32;

  /** Held while the parent of the tasks' pids cgroups is created or deleted. */
  private static final Object PARENT_LOCK = new Object();

  private final int version;
  private final long totalProcessLimit;
  private final Path cpuDirectory;
  private final Path accountingDirectory;
  private final Path memoryDirectory;
  private final @Nullable Path pidsDirectory;

  /** Limits the processes of all tasks together, and exists while any has a cgroup. */
  private final @Nullable Path parentDirectory;

  private final List<Path> directories;

  public TaskCgroup(CgroupSettings settings, long taskId) {
    version = settings.getVersion();
    totalProcessLimit = Math.min(MAX_PROCESS_LIMIT, settings.getTotalProcessLimit());
    String pidsPrefix = settings.getPidsPrefix();
    Path parent =
        pidsPrefix.isEmpty() || totalProcessLimit == 0 ? null : Path.of(pidsPrefix + "all");
    Function<String, Path> getDirectory =
        prefix ->
            parent != null && prefix.equals(pidsPrefix)
                ? parent.resolve("" + taskId)
                : Path.of(prefix + taskId);
    parentDirectory = parent;
    cpuDirectory = getDirectory.apply(settings.getCpuPrefix());
    accountingDirectory =
        settings.getCpuAccountingPrefix().isEmpty()
            ? cpuDirectory
            : getDirectory.apply(settings.getCpuAccountingPrefix());
    memoryDirectory = getDirectory.apply(settings.getMemoryPrefix());
    pidsDirectory = pidsPrefix.isEmpty() ? null : getDirectory.apply(pidsPrefix);
    directories = listPrefixes(settings).stream().map(getDirectory).toList();
  }

  public static int getProcessLimit(Resources resources) {
    return resources.getProcessCount() == 0 ? DEFAULT_PROCESS_LIMIT : resources.getProcessCount();
  }

  private static List<String> listPrefixes(CgroupSettings settings) {
    return Stream.of(
            settings.getCpuPrefix(),
            settings.getCpuAccountingPrefix(),
            settings.getMemoryPrefix(),
            settings.getPidsPrefix())
        .filter(prefix -> !prefix.isEmpty())
        .distinct()
        .toList();
  }

  /** Deletes the cgroups that a killed supervisor left behind. */
  public static void deleteAll(CgroupSettings settings) {
    for (String prefix : listPrefixes(settings)) {
      try (DirectoryStream<Path> stale =
          Files.newDirectoryStream(
              Objects.requireNonNull(Path.of(prefix).getParent()),
              path -> path.toString().startsWith(prefix))) {
        for (Path cgroup : stale) {
          try (DirectoryStream<Path> children =
              Files.newDirectoryStream(cgroup, Files::isDirectory)) {
            children.forEach(TaskCgroup::deleteDirectory);
          }
          deleteDirectory(cgroup);
        }
      } catch (IOException e) {
        logger.warn("cannot list cgroups {}*: {}", prefix, e.toString());
      }
    }
  }

  public void create(Resources resources, int runtimeThreadCount) throws IOException {
    synchronized (PARENT_LOCK) {
      for (Path directory : directories) {
        Files.createDirectories(directory);
      }
    }
    if (parentDirectory != null) {
      Files.writeString(parentDirectory.resolve("pids.max"), "" + totalProcessLimit);
      if (version == 2) {
        Files.writeString(parentDirectory.resolve("cgroup.subtree_control"), CONTROLLERS);
      }
    }
    int limitMillis = ResourceLimits.getCpuMillis(resources);
    String quotaMicros =
        limitMillis == ResourceLimits.UNLIMITED_CPU
            ? (version == 1 ? "-1" : "max")
            : "" + Math.max(MIN_CPU_QUOTA_MICROS, (long) limitMillis * CPU_PERIOD_MICROS / 1000);
    String memoryBytes = Long.toString((long) ResourceLimits.getMemoryMib(resources) << 20);
    if (version == 1) {
      Files.writeString(cpuDirectory.resolve("cpu.cfs_period_us"), "" + CPU_PERIOD_MICROS);
      Files.writeString(cpuDirectory.resolve("cpu.cfs_quota_us"), quotaMicros);
      Files.writeString(memoryDirectory.resolve("memory.limit_in_bytes"), memoryBytes);
      writeSwapLimit("memory.memsw.limit_in_bytes", memoryBytes);
    } else if (version == 2) {
      Files.writeString(cpuDirectory.resolve("cpu.max"), quotaMicros + " " + CPU_PERIOD_MICROS);
      Files.writeString(memoryDirectory.resolve("memory.max"), memoryBytes);
      writeSwapLimit("memory.swap.max", "0");
    }
    if (version != 0) {
      protectReservation(resources);
    }
    if (pidsDirectory != null) {
      Files.writeString(
          pidsDirectory.resolve("pids.max"),
          "" + Math.min(MAX_PROCESS_LIMIT, getProcessLimit(resources) + runtimeThreadCount));
    }
  }

  /**
   * Makes a busy machine divide its CPU by the reservations, with the kernel's default weight for
   * one core. A task that cannot exceed its reservation takes nothing from others with more weight.
   */
  private void protectReservation(Resources resources) throws IOException {
    long millis = resources.getCpuMillis();
    if (resources.getCpuLimitMillis() != 0 || millis > 1000) {
      Files.writeString(
          cpuDirectory.resolve(version == 1 ? "cpu.shares" : "cpu.weight"),
          ""
              + (version == 1
                  ? Math.clamp(millis * 1024 / 1000, 2, 1 << 18)
                  : Math.clamp(millis / 10, 1, 10_000)));
    }
  }

  /** When the machine runs out of memory, the kernel first kills tasks that may have caused it. */
  static void adjustOutOfMemoryScore(Resources resources, long pid) throws IOException {
    if (resources.getMemoryLimitMib() != 0) {
      Files.writeString(Path.of("/proc", "" + pid, "oom_score_adj"), "1000");
    }
  }

  /** Returns the task's one directory in version 2, and otherwise null. */
  public @Nullable Path findUnifiedDirectory() {
    return version == 2 ? memoryDirectory : null;
  }

  public void addProcess(long pid) throws IOException {
    for (Path directory : directories) {
      Files.writeString(directory.resolve("cgroup.procs"), Long.toString(pid));
    }
  }

  public int getVersion() {
    return version;
  }

  /** Returns the path of an interface file of the cpu, cpuacct or memory controller. */
  public Path resolveFile(String name) {
    Path directory = name.startsWith("cpuacct.") ? accountingDirectory : cpuDirectory;
    return (name.startsWith("memory.") ? memoryDirectory : directory).resolve(name);
  }

  public long countOutOfMemoryKills() {
    return version == 0
        ? 0
        : readCounter(
            memoryDirectory.resolve(version == 1 ? "memory.oom_control" : "memory.events"),
            "oom_kill ");
  }

  boolean hasRefusedProcess() {
    return pidsDirectory != null && readCounter(pidsDirectory.resolve("pids.events"), "max ") > 0;
  }

  /**
   * Increases with each fork of the task that a limit refuses. From Linux 6.11, version 2 counts
   * that only in the cgroup that has the limit, so the parent's refusals are included.
   */
  public long countRefusedForks() {
    long count =
        pidsDirectory == null ? 0 : readCounter(pidsDirectory.resolve("pids.events"), "max ");
    return version == 2 && parentDirectory != null
        ? count + readCounter(parentDirectory.resolve("pids.events.local"), "max ")
        : count;
  }

  /** Returns whether the task has never had {@code count} processes, if the kernel records that. */
  boolean hasStayedBelow(int count) {
    long peak = pidsDirectory == null ? 0 : readCounter(pidsDirectory.resolve("pids.peak"), "");
    return peak > 0 && peak < count;
  }

  /** Returns whether the tasks together are at their limit of processes, and this one is not. */
  public boolean isStarvedByOtherTasks(int processLimit) {
    return parentDirectory != null
        && pidsDirectory != null
        && readCounter(parentDirectory.resolve("pids.current"), "")
            > totalProcessLimit - CHECK_PROCESS_COUNT
        && readCounter(pidsDirectory.resolve("pids.current"), "")
            < processLimit - CHECK_PROCESS_COUNT;
  }

  /** Returns 0 if {@code file} is unreadable, which must not replace a task's result. */
  private static long readCounter(Path file, String linePrefix) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith(linePrefix))
          .mapToLong(line -> Long.parseLong(line.substring(linePrefix.length())))
          .sum();
    } catch (IOException e) {
      logger.debug("cannot read {}", file, e);
      return 0;
    }
  }

  public void deleteDirectories() {
    directories.forEach(TaskCgroup::deleteDirectory);
    if (parentDirectory != null) {
      synchronized (PARENT_LOCK) {
        // This fails while it has another task's cgroup.
        var _ = parentDirectory.toFile().delete();
      }
    }
  }

  /** The file exists only if the kernel accounts for swap. */
  private void writeSwapLimit(String fileName, String value) throws IOException {
    if (Files.exists(memoryDirectory.resolve(fileName))) {
      Files.writeString(memoryDirectory.resolve(fileName), value);
    }
  }

  private static void deleteDirectory(Path directory) {
    try {
      Files.deleteIfExists(directory);
    } catch (IOException e) {
      logger.warn("cannot delete cgroup {}: {}", directory, e.toString());
    }
  }
}
