package dev.tiller.bench.replay;

import com.google.common.net.HostAndPort;
import dev.tiller.cli.dev.JavaCommand;
import dev.tiller.cli.dev.ProcessGroup;
import dev.tiller.server.log.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The servers and fleets that a run starts. Each publishes its control port in a file. */
final class ChildProcesses implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final Path volatileDirectory;
  private final ProcessGroup group;
  private final ProcessMonitor monitor;
  private final RunClock clock;
  private final Set<String> signalledNames = ConcurrentHashMap.newKeySet();

  ChildProcesses(Path directory, ProcessMonitor monitor, RunClock clock) throws IOException {
    volatileDirectory =
        Files.createTempDirectory(LocalDisk.DEFAULT_MARK_DIRECTORY, "tiller-bench-");
    this.directory = directory;
    this.group = new ProcessGroup(directory);
    this.monitor = monitor;
    this.clock = clock;
  }

  /** Starts {@code command} with the path of its port file as the last argument. */
  void startProcess(String name, JavaCommand command, List<String> jvmFlags) throws IOException {
    Files.deleteIfExists(getPortFile(name));
    Process process =
        group.startProcess(
            name,
            command
                .withExtraJvmFlags(
                    Stream.concat(command.extraJvmFlags().stream(), jvmFlags.stream())
                        .map(flag -> flag.replace("{name}", name))
                        .toList())
                .appendArguments(List.of(getPortFile(name).toString())));
    signalledNames.remove(name);
    monitor.watchProcess(name, process.toHandle());
  }

  /** Returns a directory on tmpfs that lasts as long as the run. */
  Path getVolatileDirectory() {
    return volatileDirectory;
  }

  boolean isAlive(String name) {
    return group.isAlive(name);
  }

  boolean isListening(String name) {
    return isAlive(name) && Files.exists(getPortFile(name));
  }

  HostAndPort awaitControlAddress(String name) throws IOException, InterruptedException {
    clock.waitUntil(
        () -> !isAlive(name) || isListening(name), Duration.ofMillis(20), START_TIMEOUT);
    if (!isListening(name)) {
      requireNoCrash();
      throw new IOException("%s does not respond; see %s".formatted(name, group.getLogFile(name)));
    }
    return HostAndPort.fromParts(
        "127.0.0.1", Integer.parseInt(Files.readString(getPortFile(name))));
  }

  /** Throws if a process has ended without a signal from this class. */
  void requireNoCrash() {
    for (String name : group.getNames()) {
      if (!isAlive(name) && !signalledNames.contains(name)) {
        group.requireAlive(name);
      }
    }
  }

  void killProcess(String name) {
    signalledNames.add(name);
    monitor.sampleProcesses();
    group.killProcess(name);
  }

  void terminateProcess(String name) {
    signalledNames.add(name);
    monitor.sampleProcesses();
    group.stopProcesses(List.of(name));
  }

  /** The JDK sends only SIGTERM and SIGKILL; every POSIX shell has a kill command. */
  void sendSignal(String name, String signal) throws IOException, InterruptedException {
    String command = "kill -%s %d".formatted(signal, group.getProcess(name).pid());
    if (!isAlive(name) || new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
      throw new IOException("cannot send SIG%s to %s".formatted(signal, name));
    }
  }

  /** Lets each process write its profiles on SIGTERM. */
  void terminateAll() {
    group.close();
  }

  @Override
  public void close() {
    group.getNames().forEach(name -> group.getProcess(name).destroyForcibly());
    group.close();
  }

  private Path getPortFile(String name) {
    return directory.resolve(name + ".port");
  }
}
