package dev.tiller.worker.exec;

import com.google.common.base.Splitter;
import dev.tiller.worker.supervisor.SupervisorProcess;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.File;
import java.io.IOException;
import java.net.SocketException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects to the supervisor of a data directory, and starts one if none runs. */
final class SupervisorLauncher {
  /** The JVM, PID 1 of its namespace, and unshare. */
  static final int PROCESS_COUNT = 3;

  private static final Logger logger = LoggerFactory.getLogger(SupervisorLauncher.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private static final List<String> JVM_FLAGS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:+ExitOnOutOfMemoryError",
          // The file would be named after a PID that every supervisor has in its namespace.
          "-XX:-UsePerfData",
          // The default runs a program of the Java directory, which an upgrade may delete.
          "-Djdk.lang.Process.launchMechanism=VFORK",
          "-Xms16m",
          "-Xmx1g");

  private SupervisorLauncher() {}

  static SocketChannel openConnection(WorkerDirectory directory)
      throws IOException, InterruptedException {
    SocketChannel socket = tryConnect(directory);
    if (socket != null) {
      return socket;
    }
    Process process = startSupervisor(directory);
    while (true) {
      boolean exited = process.waitFor(POLL_INTERVAL);
      socket = tryConnect(directory);
      if (socket != null) {
        return socket;
      }
      if (exited) {
        throw new IOException(
            "the supervisor exited with code %s; it needs util-linux and permission to create PID and mount namespaces (as root, or in an unprivileged user namespace): %s"
                .formatted(
                    process.exitValue(), Files.readString(directory.getSupervisorLog()).strip()));
      }
    }
  }

  /** Returns the data directory with which {@code supervisor} was started. */
  static Path readDataDirectory(ProcessHandle supervisor) throws IOException {
    String commandLine = Files.readString(Path.of("/proc/" + supervisor.pid() + "/cmdline"));
    if (commandLine.isEmpty()) {
      throw new IOException("the supervisor with pid=%d is exiting".formatted(supervisor.pid()));
    }
    return Path.of(Splitter.on('\0').omitEmptyStrings().splitToList(commandLine).getLast());
  }

  private static @Nullable SocketChannel tryConnect(WorkerDirectory directory) throws IOException {
    try (var handle = new Linux.DirectoryHandle(directory.getRunDirectory())) {
      return SocketChannel.open(
          UnixDomainSocketAddress.of(handle.resolveFile(WorkerDirectory.SOCKET_NAME)));
    } catch (SocketException e) {
      return null;
    }
  }

  private static Process startSupervisor(WorkerDirectory directory) throws IOException {
    // A new session keeps the signals of the agent's terminal away.
    List<String> command = new ArrayList<>(List.of("setsid"));
    addScopeCommand(command);
    command.add("unshare");
    if (!Linux.isRoot()) {
      command.add("--map-root-user");
    }
    // As a slave, the mount namespace receives the file systems that the host mounts later.
    Collections.addAll(
        command, "--pid", "--fork", "--kill-child", "--mount-proc", "--propagation=slave");
    // The JVM must not be PID 1, which ignores a SIGKILL from its own timer.
    Collections.addAll(command, "/bin/sh", "-c", "\"$@\"; exit $?", "tiller-supervisor-init");
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_FLAGS);
    Collections.addAll(command, SupervisorProcess.class.getName(), directory.root().toString());
    Path log = directory.getSupervisorLog();
    try {
      // It may say why the previous supervisor ended.
      directory.archiveSupervisorLog();
    } catch (IOException e) {
      // Only a supervisor frees a full disk, so it appends to the existing file.
      logger.debug("cannot archive {}", log, e);
    }
    var builder =
        new ProcessBuilder(command)
            .directory(directory.root().toFile())
            // See MachineMounts.
            .redirectInput(new File("/proc/self/mountinfo"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    // The agent's environment may hold tokens.
    builder.environment().clear();
    builder.environment().put("PATH", Programs.SYSTEM_PATH);
    builder.environment().put("LC_ALL", "C.UTF-8");
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    return builder.start();
  }

  /**
   * If systemd runs the agent, moves the supervisor to a scope unit, which a restart of the agent's
   * unit does not touch. An ordinary user can create one only in its own service manager.
   */
  private static void addScopeCommand(List<String> command) {
    String runtimeDirectory = System.getenv("XDG_RUNTIME_DIR");
    if (!Long.toString(ProcessHandle.current().pid()).equals(System.getenv("SYSTEMD_EXEC_PID"))
        || (!Linux.isRoot() && runtimeDirectory == null)) {
      return;
    }
    if (Linux.isRoot()) {
      command.add("systemd-run");
    } else {
      Collections.addAll(
          command, "env", "XDG_RUNTIME_DIR=" + runtimeDirectory, "systemd-run", "--user");
    }
    Collections.addAll(command, "--scope", "--collect", "--quiet", "--description=Tiller tasks");
    // The scope of the previous supervisor may still be ending.
    command.add("--unit=tiller-tasks-" + System.currentTimeMillis());
    Collections.addAll(command, "--property=Delegate=yes", "--property=TasksMax=infinity", "--");
  }

  private static String getAbsoluteClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
