package dev.tiller.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.AddServerRequest;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobSummary;
import dev.tiller.core.model.Member;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.admission.RefusedException;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.context.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The steps of a fault schedule, on a {@link TestCluster} whose members change. */
final class ClusterScript implements AutoCloseable {
  /** Spans several election timeouts. */
  private static final Duration OBSERVATION_TIME = Duration.ofMillis(2_500);

  final TestCluster cluster;
  final TestFaults faults;
  private final Path directory;
  private final Map<Integer, ServerConfig> configs = new ConcurrentHashMap<>();

  ClusterScript(Path directory, TestCluster cluster) throws IOException {
    this.directory = directory;
    this.cluster = cluster;
    faults = cluster.getFaults();
    for (Member member : cluster.getMembers()) {
      configs.put(member.getId(), cluster.loadConfig(member.getId()));
    }
  }

  static ClusterScript start(Path directory, int serverCount) throws IOException {
    return new ClusterScript(
        directory, TestCluster.start(directory.resolve("cluster"), serverCount));
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    if (Files.exists(target)) {
      MoreFiles.deleteRecursively(target);
    }
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  static void waitUntil(String description, Callable<Boolean> condition) {
    await(description)
        .pollInterval(Duration.ofMillis(10))
        .atMost(TestCluster.TIMEOUT)
        .until(condition);
  }

  static AddServerRequest toRequest(Member member) {
    return new AddServerRequest(
        member.getId(),
        member.getHost(),
        member.getRaftPort(),
        member.getPeerPort(),
        member.getWorkerPort(),
        member.getHttpPort(),
        member.getVoter());
  }

  ServerConfig getConfig(int serverId) {
    return configs.get(serverId);
  }

  NodeStatus getStatus(int serverId) {
    return cluster.getServer(serverId).getNode().getStatus();
  }

  /** Writes a new directory for {@code member}, as {@code init-server} does, and starts it. */
  void startNewServer(Member member) throws IOException {
    Path configFile =
        ClusterInitializer.initializeServer(
            Files.createTempDirectory(directory, "server-"),
            cluster.getFiles().directory(),
            member,
            configs.values().stream().map(ServerConfig::getSelf).toList());
    configs.put(member.getId(), ServerConfig.loadConfig(configFile));
    startServers(member.getId());
  }

  void addVoter(int viaId, int serverId) throws IOException {
    Member member = TestCluster.createMember(serverId);
    startNewServer(member);
    execute(viaId, Api.addServer(toRequest(member)));
    awaitServing(serverId);
  }

  void startServers(int... serverIds) throws IOException {
    for (int serverId : serverIds) {
      cluster.startServer(getConfig(serverId));
    }
  }

  /** Stops the servers without letting them hand anything over. */
  void killServers(int... serverIds) {
    List<Thread> threads = new ArrayList<>();
    for (int serverId : serverIds) {
      cluster.getServer(serverId).terminateServer("killed by the test");
      threads.add(Thread.ofPlatform().start(() -> cluster.stopServer(serverId)));
    }
    waitUntil("the servers stop", () -> threads.stream().noneMatch(Thread::isAlive));
  }

  void wipeAndRestart(int serverId) throws IOException {
    killServers(serverId);
    MoreFiles.deleteRecursively(getConfig(serverId).dataDirectory());
    startServers(serverId);
  }

  void rebootServers(int... serverIds) throws IOException {
    killServers(serverIds);
    for (int serverId : serverIds) {
      faults.loseMark(serverId);
    }
    startServers(serverIds);
  }

  void moveLeadership(int serverId) throws IOException {
    // On a busy machine, the new leader may be replaced before its status is read.
    waitUntil(
        "the transfer",
        () -> {
          execute(serverId, Api.transferLeader(serverId));
          return getStatus(serverId).leaderId() == serverId;
        });
  }

  /** Repeats a request that is refused until the leader has heard that the others serve. */
  <T> T execute(int serverId, ApiRequest<T> request) throws IOException {
    try (TillerClient client = createClient(serverId)) {
      return await()
          .pollDelay(Duration.ZERO)
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptionsMatching(
              failure -> failure instanceof TillerException refusal && refusal.getStatus() == 409)
          .until(() -> client.execute(request), _ -> true);
    }
  }

  TillerClient createClient(int serverId) throws IOException {
    return cluster.createClient(List.of(getConfig(serverId).getSelf()));
  }

  void submitJob(int serverId, String name) throws IOException {
    execute(serverId, Api.putJob(JobDefinition.builder(name).command(List.of("true")).build()));
  }

  void awaitServing(int... serverIds) {
    for (int serverId : serverIds) {
      waitUntil("server " + serverId + " serves", () -> getStatus(serverId).isServing());
    }
  }

  void assertJobs(List<Integer> serverIds, String... expectedNames) throws IOException {
    for (int serverId : serverIds) {
      assertThat(execute(serverId, Api.listJobs(null, null, null)).items())
          .as("the jobs of server %d", serverId)
          .extracting(JobSummary::name)
          .containsExactlyInAnyOrder(expectedNames);
    }
  }

  /** Asserts that none of the servers leads, serves or answers a read for a while. */
  void assertRefusing(List<TillerServer> servers) {
    await()
        .pollInterval(Duration.ofMillis(10))
        .during(OBSERVATION_TIME)
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            servers.stream()
                .map(server -> server.getNode().getStatus())
                .noneMatch(status -> status.isServing() || status.leaderId() == status.serverId()));
    for (TillerServer server : servers) {
      assertThatThrownBy(server.getNode().readState()::join)
          .hasCauseInstanceOf(RefusedException.class);
    }
  }

  void assertRefusing(int... serverIds) {
    assertRefusing(Arrays.stream(serverIds).mapToObj(cluster::getServer).toList());
  }

  @Override
  public void close() {
    killServers(cluster.getRunningIds().stream().mapToInt(Integer::intValue).toArray());
    cluster.close();
  }
}
