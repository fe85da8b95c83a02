package dev.tiller.server;

import static org.awaitility.Awaitility.await;

import dev.tiller.client.ApiRequest;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.JoinToken;
import dev.tiller.protocol.transport.ServerAddresses;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.admin.ClusterRecovery;
import dev.tiller.server.config.ServerConfig;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Real servers in the test's JVM, on loopback. */
public final class TestCluster implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Test JVMs that run side by side take ports with different remainders. */
  private static final int PORT_STRIDE = 4;

  /** Below the kernel's ephemeral range, so that no outgoing connection takes a chosen port. */
  private static final AtomicInteger nextPort =
      new AtomicInteger(
          PORT_STRIDE * ThreadLocalRandom.current().nextInt(2_500, 4_000)
              + Integer.getInteger("tiller.forkNumber", 0));

  private final ClusterFiles files;
  private final List<Member> members;
  private final TestFaults faults;
  private final Map<Integer, TillerServer> servers = new ConcurrentHashMap<>();
  private final TillerClient client;

  /** Starts every member from {@code files}, and waits until all serve. */
  public TestCluster(ClusterFiles files, List<Member> members) throws IOException {
    this(files, members, Instant.now());
  }

  /** The servers' wall clocks start at {@code wallTime}. */
  TestCluster(ClusterFiles files, List<Member> members, Instant wallTime) throws IOException {
    this.files = files;
    this.members = members;
    this.faults = new TestFaults(files.directory().resolve("marks"));
    faults.setWallTime(wallTime);
    for (Member member : members) {
      startServer(member.getId());
    }
    awaitServing();
    this.client = createClient(members);
  }

  public static TestCluster start(Path directory, int serverCount) throws IOException {
    List<Member> members = createMembers(serverCount);
    return new TestCluster(ClusterInitializer.initializeCluster(directory, members), members);
  }

  public static List<Member> createMembers(int serverCount) {
    return IntStream.rangeClosed(1, serverCount).mapToObj(TestCluster::createMember).toList();
  }

  public static Member createMember(int id) {
    return Member.newBuilder()
        .setId(id)
        .setHost("127.0.0.1")
        .setRaftPort(findFreePort())
        .setPeerPort(findFreePort())
        .setWorkerPort(findFreePort())
        .setHttpPort(findFreePort())
        .setVoter(true)
        .build();
  }

  JoinToken readJoinToken() throws IOException {
    return JoinToken.parse(Files.readString(files.getJoinTokenFile()));
  }

  TestFaults getFaults() {
    return faults;
  }

  Set<Integer> getRunningIds() {
    return new TreeSet<>(servers.keySet());
  }

  public ClusterFiles getFiles() {
    return files;
  }

  public List<Member> getMembers() {
    return members;
  }

  public Member getMember(int serverId) {
    return ServerConfig.findMember(members, serverId);
  }

  public TillerServer getServer(int serverId) {
    return servers.get(serverId);
  }

  public ServerConfig loadConfig(int serverId) throws IOException {
    return ServerConfig.loadConfig(files.getConfigFile(serverId));
  }

  public List<InetSocketAddress> getWorkerAddresses() {
    return members.stream()
        .map(member -> InetSocketAddress.createUnresolved(member.getHost(), member.getWorkerPort()))
        .toList();
  }

  /** Sends {@code request} with the admin token, to any server. */
  public <T> T execute(ApiRequest<T> request) {
    return client.execute(request);
  }

  /** Creates an admin's client that uses only {@code targets}. */
  public TillerClient createClient(List<Member> targets) throws IOException {
    String addresses =
        targets.stream().map(ServerAddresses::formatHttpUrl).collect(Collectors.joining(","));
    return new TillerClient(
        ClientConfig.of(addresses, files.readAdminToken(), null).withTimeout(TIMEOUT));
  }

  public void startServer(int serverId) throws IOException {
    startServer(loadConfig(serverId));
  }

  void startServer(ServerConfig config) throws IOException {
    servers.put(
        config.serverId(), TillerServer.start(config, faults.createHooks(config.serverId())));
  }

  public void recoverServer(int serverId, Set<Integer> survivorIds) throws IOException {
    ClusterRecovery.recoverServer(
        loadConfig(serverId), survivorIds, faults.getMarkDirectory(serverId));
  }

  public void stopServer(int serverId) {
    servers.remove(serverId).close();
  }

  /** Waits until every running server serves. */
  public void awaitServing() {
    await()
        .pollInterval(Duration.ofMillis(20))
        .atMost(TIMEOUT)
        .until(() ->
            servers.values().stream().allMatch(server -> server.getNode().getStatus().isServing()));
  }

  @Override
  public void close() {
    client.close();
    List.copyOf(servers.keySet()).parallelStream().forEach(this::stopServer);
  }

  private static int findFreePort() {
    while (true) {
      try (var socket =
          new ServerSocket(nextPort.addAndGet(PORT_STRIDE), 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (BindException e) {
        // The port is in use, so the next one is tried.
      } catch (IOException e) {
        throw new AssertionError("cannot open a socket", e);
      }
    }
  }
}
