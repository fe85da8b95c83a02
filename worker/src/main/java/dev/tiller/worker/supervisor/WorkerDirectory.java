package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.supervisor.logs.TaskLog;
import dev.tiller.worker.supervisor.process.Linux;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The layout of a worker's data directory, whose {@code root} is a real, absolute path. */
public record WorkerDirectory(Path root) {
  public static final String SOCKET_NAME = "supervisor.sock";

  /** Occurs only in the name of a directory whose job's name is shortened. */
  public static final String HASH_SEPARATOR = "~";

  private static final int MAX_NAME_LENGTH = 255;
  private static final int SHORTENED_NAME_LENGTH = 150;
  private static final String LOGS = "logs";
  private static final long MAX_SUPERVISOR_LOG_BYTES = 10 << 20;

  /** Creates {@code path} and its private subdirectories, unless they exist. */
  public static WorkerDirectory create(Path path) throws IOException {
    PrivateFiles.createDirectories(path);
    var directory = new WorkerDirectory(path.toRealPath());
    Directories.createPrivate(directory.getRunDirectory());
    Directories.createPrivate(directory.getTasksDirectory());
    Directories.createPrivate(directory.getCacheDirectory());
    Directories.createPrivate(directory.getVolumesDirectory());
    Directories.createPublic(directory.getLogsDirectory());
    return directory;
  }

  /** Holds the locks and the supervisor's socket. Whoever can reach that can run commands. */
  public Path getRunDirectory() {
    return root.resolve("run");
  }

  public Path getTlsDirectory() {
    return root.resolve("tls");
  }

  public Path getSupervisorLog() {
    return root.resolve("supervisor.log");
  }

  void rotateSupervisorLog() throws IOException {
    if (getSupervisorLog().toFile().length() > MAX_SUPERVISOR_LOG_BYTES) {
      archiveSupervisorLog();
    }
  }

  /** Copies and truncates the log, which a supervisor may have open. So it keeps its inode. */
  public void archiveSupervisorLog() throws IOException {
    Path log = getSupervisorLog();
    // A start that fails before the supervisor runs must not replace the last supervisor's log.
    if (log.toFile().length() > 0) {
      Files.copy(log, Path.of(log + ".previous"), StandardCopyOption.REPLACE_EXISTING);
      Files.write(log, new byte[0]);
    }
  }

  /** Reads the file system that holds the directories of tasks. */
  public DiskSpace readDiskSpace() throws IOException {
    return Linux.readDiskSpace(getTasksDirectory());
  }

  Path getTasksDirectory() {
    return root.resolve("tasks");
  }

  /** Holds the task's sandboxes, its work and temporary directories, and a link to its logs. */
  Path getTaskDirectory(long taskId) {
    return getTasksDirectory().resolve(Long.toString(taskId));
  }

  /** The only part of the data directory that the task can see. */
  Path getWorkDirectory(long taskId) {
    return getTaskDirectory(taskId).resolve("work");
  }

  /** Exists only while the task runs, since it holds the task's variables. */
  Path getSandboxesDirectory(long taskId) {
    return getTaskDirectory(taskId).resolve("sandboxes");
  }

  Path getCacheDirectory() {
    return root.resolve("cache");
  }

  /** The job's name keeps apart the volumes of two clusters, whose ids may be equal. */
  public Path getSlotVolumesDirectory(String jobName, long volumeId) {
    return getVolumesDirectory().resolve(formatName(jobName, "." + volumeId));
  }

  void deleteSlotVolumes(long volumeId) throws IOException {
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(getVolumesDirectory(), "*." + volumeId)) {
      for (Path path : paths) {
        Directories.deleteTree(path);
      }
    }
  }

  public Path getLogDirectory(TaskLaunch launch) {
    return getLogsDirectory()
        .resolve(
            formatName(
                launch.getJobName(), "." + launch.getSlotIndex() + "." + launch.getTaskId()));
  }

  public void createLogDirectory(TaskLaunch launch) throws IOException {
    Path logs = Directories.createPublic(getLogDirectory(launch));
    Path taskDirectory = getTaskDirectory(launch.getTaskId());
    Files.createSymbolicLink(taskDirectory.resolve(LOGS), taskDirectory.relativize(logs));
  }

  /** A supervisor of release 0.1.0 writes the logs in the task's directory itself. */
  public TaskLog getTaskLog(long taskId, boolean stderr) {
    Path link = getTaskDirectory(taskId).resolve(LOGS);
    return TaskLog.forStream(Files.isSymbolicLink(link) ? link : getTaskDirectory(taskId), stderr);
  }

  /** Deletes the task's subdirectories, except that of its logs. */
  public void deleteTaskFiles(long taskId) throws IOException {
    try (Stream<Path> paths = Files.list(getTaskDirectory(taskId))) {
      Directories.deleteTrees(
          paths.filter(Files::isDirectory).filter(path -> !path.endsWith(LOGS)).toList());
    }
  }

  public void deleteTaskDirectory(long taskId) throws IOException {
    deleteTaskDirectories(List.of(taskId));
  }

  void deleteTaskDirectories(List<Long> taskIds) throws IOException {
    List<Path> paths = new ArrayList<>();
    for (long taskId : taskIds) {
      Path link = getTaskDirectory(taskId).resolve(LOGS);
      if (Files.isSymbolicLink(link)) {
        paths.add(link.resolveSibling(Files.readSymbolicLink(link)));
      }
      if (Files.exists(getTaskDirectory(taskId))) {
        paths.add(getTaskDirectory(taskId));
      }
    }
    Directories.deleteTrees(paths);
  }

  /** Holds nothing but logs, so that it can be a host volume. */
  private Path getLogsDirectory() {
    return getTasksDirectory().resolve(LOGS);
  }

  public Path getVolumesDirectory() {
    return root.resolve("volumes");
  }

  /** Replaces the end of {@code jobName} with its hash, if the name would be too long. */
  private static String formatName(String jobName, String suffix) {
    String name = jobName.replace('/', '+');
    if (name.length() + suffix.length() > MAX_NAME_LENGTH) {
      name =
          name.substring(0, SHORTENED_NAME_LENGTH)
              + HASH_SEPARATOR
              + Hashing.sha256().hashString(jobName, UTF_8);
    }
    return name + suffix;
  }

  /** Returns the job that {@code text}, a part of a directory's name, stands for. */
  public static String parseJobName(String text) {
    return text.replace('+', '/');
  }

  /** Returns the supervisor's JVM. It must be called from another process. */
  public ProcessHandle findSupervisor() throws IOException {
    long pid = Linux.findLockOwner(getRunDirectory().resolve("supervisor.lock"));
    return ProcessHandle.of(pid)
        .orElseThrow(() -> new IOException("the supervisor exited; see " + getSupervisorLog()));
  }

  /**
   * Returns a channel that holds the lock until it is closed, or null if a process has the lock.
   */
  public @Nullable FileChannel tryLock(String name) throws IOException {
    FileChannel channel =
        FileChannel.open(
            getRunDirectory().resolve(name + ".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (channel.tryLock() != null) {
      return channel;
    }
    channel.close();
    return null;
  }
}
