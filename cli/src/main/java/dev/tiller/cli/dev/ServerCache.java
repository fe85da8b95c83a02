package dev.tiller.cli.dev;

import com.google.common.io.MoreFiles;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.ServerPorts;
import dev.tiller.client.Api;
import dev.tiller.client.TillerClient;
import dev.tiller.protocol.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The server's ahead-of-time cache: linked classes and method profiles (JEP 483, JEP 515), recorded
 * from a server that restarts, follows and leads. journal/cold-code.md has the figures.
 */
public final class ServerCache {
  private static final int SERVER_COUNT = 3;
  private static final int RECORDED_SERVER_ID = 1;
  private static final int FAILING_SERVER_ID = 2;
  private static final int WORKER_COUNT = 900;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private ServerCache() {}

  /** Returns the path that the launcher chose for this JDK and class path, if there is one. */
  static @Nullable Path findPath() {
    String path = System.getProperty("tiller.serverCache");
    return path == null ? null : Path.of(path);
  }

  /** Returns the JVM flags that load the cache, if it exists. */
  static List<String> getJvmFlags() {
    Path cache = findPath();
    return cache != null && Files.isReadable(cache)
        ? appendToTrainedFlags("-XX:AOTCache=" + cache)
        : List.of();
  }

  private static List<String> appendToTrainedFlags(String... flags) {
    return Stream.concat(JvmProfile.readFlags("trained-server").stream(), Stream.of(flags))
        .toList();
  }

  /** Does nothing in a JVM that no launcher started. */
  public static void createIfMissing() throws IOException, InterruptedException {
    Path cache = findPath();
    if (cache == null || Files.exists(cache)) {
      return;
    }
    Output.printProgress("Training the server's ahead-of-time cache; this takes about a minute");
    Path partialCache = Files.createTempFile(cache.getParent(), "server", ".partial");
    Path directory = Files.createTempDirectory("tiller-training");
    try {
      String configurationFlag = "-XX:AOTConfiguration=" + directory.resolve("configuration");
      recordServer(directory, appendToTrainedFlags("-XX:AOTMode=record", configurationFlag));
      assembleCache(
          directory,
          appendToTrainedFlags(
              "-XX:AOTMode=create", configurationFlag, "-XX:AOTCache=" + partialCache));
      Files.setPosixFilePermissions(partialCache, PosixFilePermissions.fromString("rw-r--r--"));
      Files.move(partialCache, cache, StandardCopyOption.ATOMIC_MOVE);
    } catch (TimeoutException exception) {
      throw new IOException("the training cluster failed: " + exception.getMessage(), exception);
    } finally {
      Files.deleteIfExists(partialCache);
      MoreFiles.deleteRecursively(directory);
    }
  }

  private static void recordServer(Path directory, List<String> recordingFlags)
      throws IOException, InterruptedException, TimeoutException {
    LocalCluster cluster =
        LocalCluster.createCluster(
            directory,
            SERVER_COUNT,
            FreePorts.findBasePort(SERVER_COUNT * ServerPorts.PORTS_PER_SERVER),
            (serverId, configFile) ->
                LocalCluster.ServerLauncher.DEFAULT
                    .createCommand(serverId, configFile)
                    .withCommandPrefix(JavaCommand.PARENT_DEATH_PREFIX)
                    .withExtraJvmFlags(
                        serverId == RECORDED_SERVER_ID
                            ? recordingFlags
                            : List.of("-XX:TieredStopAtLevel=1")));
    try (cluster;
        var client = new TillerClient(cluster.getClientConfig().withTimeout(TIMEOUT))) {
      cluster.startServers();
      cluster.waitUntilServing(TIMEOUT);
      new LocalWorkers(cluster, directory, List.of()).startWorkers(0, WORKER_COUNT, TIMEOUT);
      var workload = new TrainingWorkload(client);

      // Only the second process is recorded. It loads a snapshot, and merges the entries after it.
      workload.changeJobs();
      cluster.killServer(RECORDED_SERVER_ID);
      cluster.startServer(RECORDED_SERVER_ID);
      cluster.waitUntilServing(TIMEOUT);

      client.execute(Api.transferLeader(FAILING_SERVER_ID));
      workload.changeJobs();
      cluster.killServer(FAILING_SERVER_ID);
      client.execute(Api.transferLeader(RECORDED_SERVER_ID));
      cluster.startServer(FAILING_SERVER_ID);
      workload.changeJobs();
      workload.readLists();

      // The JVM writes its recording when it exits, which may outlast the timeout of a stop.
      Process recorded =
          cluster.getProcesses().getProcess(LocalCluster.getProcessName(RECORDED_SERVER_ID));
      recorded.destroy();
      recorded.waitFor(TIMEOUT);
    } finally {
      cluster.getFiles().deleteMarks();
    }
  }

  private static void assembleCache(Path directory, List<String> flags)
      throws IOException, InterruptedException {
    try (var processes = new ProcessGroup(directory)) {
      JavaCommand command = JavaCommand.ofTiller(JvmProfile.SERVER).withExtraJvmFlags(flags);
      if (processes.startProcess("cache assembly", command).waitFor() != 0) {
        processes.requireAlive("cache assembly");
      }
    }
  }
}
