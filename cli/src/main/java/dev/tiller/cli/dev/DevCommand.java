package dev.tiller.cli.dev;

import static java.util.Objects.requireNonNullElse;

import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.EnvironmentFile;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.ServerPorts;
import dev.tiller.cli.support.ShutdownHooks;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.protocol.transport.ServerAddresses;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tiller dev}. */
@Command(
    name = "dev",
    description = {
      "Run a local cluster of separate processes, on loopback.",
      "Ctrl-C or SIGTERM stops it, and a second run resumes from the same directory."
    })
public final class DevCommand implements Callable<Integer> {
  private static final int DEFAULT_SERVER_COUNT = 5;
  private static final int DEFAULT_WORKER_COUNT = 2;
  private static final int MAX_SERVER_COUNT = 25;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  @Option(names = "--servers", paramLabel = "N", description = "The number of servers. Default: 5.")
  @Nullable Integer serverCount;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Workers that run real processes. Default: 2, or 0 with simulated workers.")
  @Nullable Integer workerCount;

  @Option(
      names = "--simulated-workers",
      paramLabel = "N",
      description = "Workers of 32 cores and 128 GiB that run no processes. Default: 0.")
  int simulatedWorkerCount;

  @Option(names = "--data-dir", paramLabel = "DIR", description = "Default: .tiller")
  Path directory = Path.of(".tiller");

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "Servers use 4 ports each from PORT, and workers 100 each from PORT+100. Default: 7400.")
  @Nullable Integer basePort;

  @Option(
      names = "--worker-option",
      paramLabel = "OPTION",
      description =
          "Passed to each real worker, such as --worker-option=--expose-path=/srv. Repeatable.")
  List<String> workerOptions = new ArrayList<>();

  @Mixin Output output = new Output();

  /** What is printed once the cluster is ready. */
  record ReadyCluster(String envFile, String address, int serverCount, int workerCount) {}

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    int realWorkerCount =
        requireNonNullElse(workerCount, simulatedWorkerCount > 0 ? 0 : DEFAULT_WORKER_COUNT);
    requireRange("--servers", requireNonNullElse(serverCount, 1), 1, MAX_SERVER_COUNT);
    requireRange("--workers", realWorkerCount, 0, 100);
    requireRange("--simulated-workers", simulatedWorkerCount, 0, 100_000);
    directory = directory.toAbsolutePath().normalize();
    Files.createDirectories(directory);
    try (var lockFile =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (lockFile.tryLock() == null) {
        throw new CommandException("another `tiller dev` is running in " + directory);
      }
      Files.deleteIfExists(getEnvFile());
      LocalCluster cluster = openCluster();
      ShutdownHooks.closeOnShutdown(() -> stopCluster(cluster));
      Output.printProgress("Starting; the logs are in " + directory.resolve("logs"));
      cluster.startServers();
      cluster.waitUntilServing(START_TIMEOUT);
      new LocalWorkers(cluster, directory, workerOptions)
          .startWorkers(realWorkerCount, simulatedWorkerCount, START_TIMEOUT);
      printReadyMessage(cluster, realWorkerCount + simulatedWorkerCount);
      Thread.currentThread().join();
    }
    return ExitCodes.SUCCESS;
  }

  private LocalCluster openCluster() throws IOException {
    LocalCluster.ServerLauncher launcher =
        (serverId, configFile) ->
            LocalCluster.ServerLauncher.DEFAULT
                .createCommand(serverId, configFile)
                .withCommandPrefix(JavaCommand.PARENT_DEATH_PREFIX);
    if (!LocalCluster.getFiles(directory).isInitialized()) {
      int count = requireNonNullElse(serverCount, DEFAULT_SERVER_COUNT);
      int firstPort = requireNonNullElse(basePort, ServerPorts.DEFAULT_HTTP_PORT);
      requireRange("--base-port", firstPort, 1, 65_536 - count * ServerPorts.PORTS_PER_SERVER);
      for (int port = firstPort; port < firstPort + count * ServerPorts.PORTS_PER_SERVER; port++) {
        if (!FreePorts.isFree(port)) {
          throw new CommandException(
              "cannot listen on port %d; choose another --base-port".formatted(port));
        }
      }
      return LocalCluster.createCluster(directory, count, firstPort, launcher);
    }
    LocalCluster cluster = LocalCluster.openCluster(directory, launcher);
    requireUnchanged("--servers", serverCount, cluster.getMembers().size());
    requireUnchanged("--base-port", basePort, cluster.getMembers().getFirst().getHttpPort());
    return cluster;
  }

  private void printReadyMessage(LocalCluster cluster, int totalWorkerCount) throws IOException {
    List<Member> members = cluster.getMembers();
    EnvironmentFile.writeFile(getEnvFile(), cluster.getFiles(), members);
    var ready =
        new ReadyCluster(
            getEnvFile().toString(),
            EnvironmentFile.formatAddresses(members),
            members.size(),
            totalWorkerCount);
    output.printResult(
        ready,
        () ->
            """
            Ready: %d servers and %d workers. Ctrl-C stops them. In another shell:
              source %s
              tiller cluster status
            Web UI: %s/ui/ (sign in with $TILLER_TOKEN)
            """
                .formatted(
                    members.size(),
                    totalWorkerCount,
                    EnvironmentFile.quoteWord(ready.envFile()),
                    ServerAddresses.formatHttpUrl(members.getFirst())));
  }

  /** Stops the workers first, so that the servers record the end of their tasks. */
  private void stopCluster(LocalCluster cluster) throws IOException {
    ProcessGroup processes = cluster.getProcesses();
    processes.stopProcesses(
        processes.getNames().stream().filter(name -> name.contains("worker")).toList());
    cluster.close();
    Files.deleteIfExists(getEnvFile());
    cluster.getFiles().deleteMarks();
  }

  private Path getEnvFile() {
    return directory.resolve("env");
  }

  private void requireUnchanged(String option, @Nullable Integer requested, int stored) {
    if (requested != null && requested != stored) {
      throw new CommandException(
          "the cluster in %s was created with %s=%d, not %d; omit the option or choose another --data-dir"
              .formatted(directory, option, stored, requested));
    }
  }

  private static void requireRange(String option, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new CommandException(
          "%s=%d is not between %d and %d".formatted(option, value, minimum, maximum));
    }
  }
}
