package dev.tiller.worker.supervisor;

import dev.tiller.protocol.tls.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** The layout of a worker's data directory, whose {@code root} is a real, absolute path. */
public record WorkerDirectory(Path root) {
  public static final String SOCKET_NAME = "supervisor.sock";

  /** Creates {@code path} and its private subdirectories, unless they exist. */
  public static WorkerDirectory create(Path path) throws IOException {
    PrivateFiles.createDirectories(path);
    var directory = new WorkerDirectory(path.toRealPath());
    PrivateFiles.createDirectories(directory.getRunDirectory());
    PrivateFiles.createDirectories(directory.getTasksDirectory());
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

  Path getTasksDirectory() {
    return root.resolve("tasks");
  }

  /** Holds the task's logs and scripts, and its work directory. */
  Path getTaskDirectory(long taskId) {
    return getTasksDirectory().resolve(Long.toString(taskId));
  }

  /** The only part of the data directory that the task can see. */
  Path getWorkDirectory(long taskId) {
    return getTaskDirectory(taskId).resolve("work");
  }

  public TaskLog getTaskLog(long taskId, boolean stderr) {
    return new TaskLog(getTaskDirectory(taskId), stderr ? "stderr" : "stdout");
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
