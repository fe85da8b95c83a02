package dev.tiller.cli.dev;

import dev.tiller.cli.support.EnvironmentFile;
import dev.tiller.cli.support.PollTimer;
import dev.tiller.cli.support.ServerPorts;
import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Member;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Server processes on the loopback interface. Under its directory, {@code cluster/} holds the
 * configuration and data, {@code logs/} the output and {@code pids/} the pid files.
 */
public final class LocalCluster implements AutoCloseable {
  /** Chooses the JVM that runs a server. */
  public interface ServerLauncher {
    /** Runs {@code tiller server}. */
    ServerLauncher DEFAULT =
        (_, configFile) ->
            JavaCommand.ofTiller(JvmProfile.SERVER, "server", "--config", configFile.toString());

    JavaCommand createCommand(int serverId, Path configFile);
  }

  public static final String LOOPBACK_ADDRESS = "127.0.0.1";

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterFiles files;
  private final List<Member> members;
  private final ServerLauncher launcher;
  private final ProcessGroup processes;
  private final ClientConfig clientConfig;
  private final TillerClient statusClient;

  private LocalCluster(Path directory, ServerLauncher launcher) throws IOException {
    this.files = getFiles(directory);
    this.members = ServerConfig.loadConfig(files.getConfigFile(1)).members();
    this.launcher = launcher;
    this.processes = new ProcessGroup(directory);
    this.clientConfig =
        ClientConfig.of(EnvironmentFile.formatAddresses(members), files.readAdminToken(), null);
    this.statusClient = new TillerClient(clientConfig.withTimeout(STATUS_TIMEOUT));
  }

  /**
   * Writes a new cluster, whose servers use {@code 4 * serverCount} ports from {@code basePort}.
   */
  public static LocalCluster createCluster(
      Path directory, int serverCount, int basePort, ServerLauncher launcher) throws IOException {
    List<Member> members =
        IntStream.range(0, serverCount)
            .mapToObj(index ->
                ServerPorts.createVoter(
                    index + 1, LOOPBACK_ADDRESS, basePort + index * ServerPorts.PORTS_PER_SERVER))
            .toList();
    ClusterInitializer.initializeCluster(
        getFiles(directory).directory(), members, Leases.MAX_LEASE_MILLIS);
    return openCluster(directory, launcher);
  }

  /** Opens an existing cluster. No server is started. */
  public static LocalCluster openCluster(Path directory, ServerLauncher launcher)
      throws IOException {
    return new LocalCluster(directory, launcher);
  }

  public static ClusterFiles getFiles(Path directory) {
    return new ClusterFiles(directory.toAbsolutePath().resolve("cluster"));
  }

  public static String getProcessName(int serverId) {
    return "server-" + serverId;
  }

  public ClusterFiles getFiles() {
    return files;
  }

  /** Returns the founding members, whose ids are 1 and up. */
  public List<Member> getMembers() {
    return members;
  }

  public List<GatewayAddress> getGatewayAddresses() {
    return members.stream()
        .map(member -> new GatewayAddress(member.getHost(), member.getWorkerPort()))
        .toList();
  }

  /** Returns the addresses of all servers and the admin token. */
  public ClientConfig getClientConfig() {
    return clientConfig;
  }

  /** Returns the servers' processes. Others that are added to it also stop with the cluster. */
  public ProcessGroup getProcesses() {
    return processes;
  }

  public void startServers() throws IOException {
    for (Member member : members) {
      startServer(member.getId());
    }
  }

  /** Starts or restarts a server, without waiting until it serves. */
  public Process startServer(int serverId) throws IOException {
    return processes.startProcess(
        getProcessName(serverId),
        launcher
            .createCommand(serverId, files.getConfigFile(serverId))
            .shareMemory(members.size()));
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killServer(int serverId) {
    processes.killProcess(getProcessName(serverId));
  }

  /** Waits until every member serves. Fails at once if a process has exited. */
  public ClusterStatus waitUntilServing(Duration timeout)
      throws InterruptedException, TimeoutException {
    return waitForStatus(
        "every server to serve",
        status ->
            status.servers().stream().allMatch(server -> server.reachable() && server.serving()),
        members.stream().map(member -> getProcessName(member.getId())).toList(),
        timeout);
  }

  /** Waits until the cluster has a leader and a quorum, and {@code condition} holds. */
  public ClusterStatus waitForStatus(
      String description, Predicate<ClusterStatus> condition, Duration timeout)
      throws InterruptedException, TimeoutException {
    return waitForStatus(description, condition, List.of(), timeout);
  }

  ClusterStatus waitForStatus(
      String description,
      Predicate<ClusterStatus> condition,
      List<String> requiredProcessNames,
      Duration timeout)
      throws InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    var timer = new PollTimer();
    while (true) {
      requiredProcessNames.forEach(processes::requireAlive);
      Object lastResult;
      try {
        ClusterStatus status = statusClient.execute(Api.getCluster());
        if (status.linearizable() && status.leaderId() != null && condition.test(status)) {
          return status;
        }
        lastResult = status;
      } catch (TillerException failure) {
        lastResult = failure;
      }
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new TimeoutException(
            "timed out after %d s waiting for %s; last result: %s"
                .formatted(timeout.toSeconds(), description, lastResult));
      }
      timer.sleepUntilNextPoll();
    }
  }

  /** Stops every process. The directory is kept. */
  @Override
  public void close() {
    processes.close();
    statusClient.close();
  }
}
