package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.raft.Action.OperationFinished;
import dev.tiller.raft.Operation;
import dev.tiller.raft.RaftOptions;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.jvm.ComponentThread;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.DiskHook;
import dev.tiller.server.log.storage.LocalDisk;
import dev.tiller.server.network.LogRunner;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.awaitility.core.ConditionTimeoutException;

/** Raft servers in one process, with real sockets, TLS and files. */
final class TestCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Takes snapshots only on request. */
  static final CompactionPolicy MANUAL_COMPACTION =
      new CompactionPolicy(Long.MAX_VALUE, Duration.ZERO, Long.MAX_VALUE, Duration.ofMillis(10));

  private static final CertificateAuthority AUTHORITY = CertificateAuthority.generateAuthority();
  private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();

  private static final LogRunner.MessageReceiver IGNORING_RECEIVER =
      new LogRunner.MessageReceiver() {
        @Override
        public void onMessage(int serverId, PeerMessage message) {}

        @Override
        public void onDisconnected(int serverId) {}
      };

  final class Server {
    final Member member;
    final Path directory;
    final Path dataDirectory;
    final Path markDirectory;
    final Path tokenFile;
    final TlsContext tls;
    volatile List<Member> initialMembers;
    volatile DiskHook diskHook = DiskHook.NONE;
    volatile RecordingListener listener;
    volatile RaftLog log;
    private LogRunner runner;
    private ComponentThread applyThread;

    private Server(int id) throws IOException {
      // A bound socket that does not listen keeps the kernel from assigning the port elsewhere.
      SocketChannel reservation = SocketChannel.open();
      portReservations.add(reservation);
      reservation.socket().setReuseAddress(true);
      reservation.bind(new InetSocketAddress(HOST, 0));
      member =
          Member.newBuilder()
              .setId(id)
              .setHost(HOST)
              .setRaftPort(1)
              .setPeerPort(reservation.socket().getLocalPort())
              .setWorkerPort(2)
              .setHttpPort(3)
              .setVoter(true)
              .build();
      directory = Files.createDirectories(root.resolve("server-" + id));
      dataDirectory = Files.createDirectories(directory.resolve("data"));
      markDirectory = directory.resolve("volatile");
      tokenFile = LocalDisk.getTokenFile(dataDirectory);
      tls = createTls(new Identity.Server(id));
    }

    int getId() {
      return member.getId();
    }

    void start() throws IOException {
      start(new RecordingListener());
    }

    void start(RecordingListener newListener) throws IOException {
      listener = newListener;
      listeners.add(newListener);
      applyThread =
          new ComponentThread(
              "apply", (_, error) -> newListener.contractViolations.add("" + error));
      applyThread.start();
      var disk = new LocalDisk(dataDirectory, markDirectory, getId());
      runner =
          new LogRunner(
              new RaftLogOptions(
                  getPeer(),
                  Peers.toMembership(initialMembers, _ -> 0),
                  disk,
                  target -> diskHook.beforeWrite(target),
                  DataDirectory.DEFAULT_SEGMENT_BYTES,
                  compaction,
                  RaftOptions.Limits.DEFAULT,
                  new Random()),
              disk.openFrameCounter(),
              tls,
              TestCluster.this::isBlocked,
              newListener,
              applyThread,
              newListener.contractViolations::add);
      runner.start(new InetSocketAddress(HOST, member.getPeerPort()), IGNORING_RECEIVER);
      log = runner.getLog();
    }

    /** Hands leadership over first, as a server does. */
    void stop() {
      RaftLog running = log;
      log = null;
      if (running != null) {
        running.transferLeadership(0).completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
      }
      if (runner != null) {
        runner.close();
        runner = null;
        applyThread.stop();
      }
    }

    Peer getPeer() {
      return Peers.toPeer(member, getId());
    }

    DataDirectory.Options getStorageOptions() throws IOException {
      return new DataDirectory.Options(
          new LocalDisk(dataDirectory, markDirectory, getId()), getId());
    }

    void seedSnapshot(List<Long> values) throws IOException {
      RaftAdmin.seedSnapshot(
          getStorageOptions(),
          Peers.toMembership(initialMembers, id -> id),
          output -> output.write(RecordingListener.encodeSnapshot(values)));
    }

    /** Removes the high-water mark, as a reboot of the machine does. */
    void loseVolatileStorage() throws IOException {
      MoreFiles.deleteDirectoryContents(markDirectory);
    }

    void wipeDisk() throws IOException {
      MoreFiles.deleteDirectoryContents(dataDirectory);
    }

    void saveDisk() throws IOException {
      copyFiles(dataDirectory, Files.createDirectories(directory.resolve("copy")));
    }

    void rollBackDisk() throws IOException {
      wipeDisk();
      copyFiles(directory.resolve("copy"), dataDirectory);
    }

    /** Saves what a snapshot of the machine with its memory holds of a stopped server. */
    void saveMachine() throws IOException {
      saveDisk();
      copyFiles(markDirectory, Files.createDirectories(directory.resolve("memory")));
    }

    void restoreMachine() throws IOException {
      rollBackDisk();
      loseVolatileStorage();
      copyFiles(directory.resolve("memory"), markDirectory);
    }

    List<Path> listFiles(String suffix) throws IOException {
      try (Stream<Path> files = Files.list(dataDirectory)) {
        return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
      }
    }

    String getRecoveryDetail() {
      return log.getStatus().recoveryDetail();
    }

    void takeSnapshot() {
      long index = listener.getLastIndex();
      log.requestSnapshot();
      waitUntil("a snapshot of " + this, () -> log.getStatus().snapshotIndex() >= index);
    }

    @Override
    public String toString() {
      RaftLog running = log;
      return "server %d %s".formatted(getId(), running == null ? "stopped" : running.getStatus());
    }
  }

  private final Path root;
  private final CompactionPolicy compaction;
  private final Map<Integer, Server> servers = new ConcurrentSkipListMap<>();
  private final List<SocketChannel> portReservations = new ArrayList<>();
  private final List<RecordingListener> listeners = new CopyOnWriteArrayList<>();
  private final Set<Integer> isolatedIds = ConcurrentHashMap.newKeySet();
  private final Set<List<Integer>> cutLinks = ConcurrentHashMap.newKeySet();
  private final Set<Long> acknowledgedValues = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastValue = new AtomicLong();

  /** Creates founding servers, without starting them. */
  TestCluster(Path root, int serverCount, CompactionPolicy compaction) throws IOException {
    this.root = root;
    this.compaction = compaction;
    for (int id = 1; id <= serverCount; id++) {
      servers.put(id, new Server(id));
    }
    for (Server server : servers.values()) {
      server.initialMembers = toMembers(getServers());
      Files.writeString(server.tokenFile, UUID.randomUUID().toString());
      server.seedSnapshot(List.of());
    }
  }

  static TestCluster start(Path root, int serverCount) throws IOException {
    var cluster = new TestCluster(root, serverCount, MANUAL_COMPACTION);
    cluster.startServers(cluster.getServers());
    return cluster;
  }

  static TlsContext createTls(Identity identity) {
    return new TlsContext(AUTHORITY.issueCredentials(identity, List.of(HOST)));
  }

  static List<Member> toMembers(List<Server> servers) {
    return servers.stream()
        .map(server -> server.member)
        .sorted(Comparator.comparingInt(Member::getId))
        .toList();
  }

  List<Server> getServers() {
    return List.copyOf(servers.values());
  }

  List<Server> getServersExcept(Server... excluded) {
    return servers.values().stream()
        .filter(server -> !Arrays.asList(excluded).contains(server))
        .toList();
  }

  /** Creates a server that has no bootstrap token. */
  Server addServer() throws IOException {
    List<Member> contacts = toMembers(getServers());
    var server = new Server(servers.size() + 1);
    server.initialMembers = contacts;
    servers.put(server.getId(), server);
    return server;
  }

  void startServers(List<Server> stopped) throws IOException {
    for (Server server : stopped) {
      server.start();
    }
  }

  /** Stops followers first, so that the leader has no successor. */
  void stopServers(List<Server> running) {
    running.stream()
        .sorted(
            Comparator.comparingLong(server -> server.log == null ? 0 : server.listener.leaderTerm))
        .toList()
        .forEach(Server::stop);
  }

  void isolateServers(List<Server> isolated) {
    isolated.forEach(server -> isolatedIds.add(server.getId()));
  }

  void cutLink(Server first, Server second) {
    cutLinks.add(List.of(first.getId(), second.getId()));
    cutLinks.add(List.of(second.getId(), first.getId()));
  }

  void healNetwork() {
    cutLinks.clear();
    isolatedIds.clear();
  }

  /** Ignores isolated servers. */
  Optional<Server> findLeader() {
    return servers.values().stream()
        .filter(server -> server.log != null && !isolatedIds.contains(server.getId()))
        .filter(server -> server.listener.leaderTerm != 0)
        .findAny();
  }

  Server awaitLeader() {
    return createCondition("a leader").until(this::findLeader, Optional::isPresent).orElseThrow();
  }

  /** Proposes a new value once. */
  long proposeValue(Server leader, int entryBytes) {
    long value = lastValue.incrementAndGet();
    RaftLog log = leader.log;
    long term = leader.listener.leaderTerm;
    if (log != null && term != 0) {
      log.proposeEntry(term, ByteBuffer.allocate(entryBytes).putLong(value).array());
    }
    return value;
  }

  /** Submits {@code operation} to the leader, and again to the next if leadership changes. */
  OperationFinished executeOperation(Operation operation) {
    return createCondition(operation.toString())
        .until(
            () -> awaitLeader().log.submitOperation(ReplicatedLog.ANY_TERM, operation).get(),
            finished -> finished.outcome() != Operation.Outcome.NOT_LEADER);
  }

  void addMember(Server server, boolean isVoter) {
    assertApplied(new Operation.AddServer(server.getId(), server.getPeer().getAddress(), isVoter));
  }

  void removeMember(Server server) {
    assertApplied(new Operation.RemoveServer(server.getId()));
  }

  private void assertApplied(Operation operation) {
    OperationFinished finished = executeOperation(operation);
    assertThat(finished.outcome())
        .as(finished.detail())
        .isIn(Operation.Outcome.APPLIED, Operation.Outcome.UNCHANGED);
  }

  /** Returns once a leader has applied {@code count} new values, which must then never be lost. */
  void commitValues(int count, int entryBytes) {
    waitUntil("%d commits".formatted(count), () -> tryCommitValues(count, entryBytes));
  }

  void commitValues(int count) {
    commitValues(count, Long.BYTES);
  }

  /** Returns false if there is no leader, or if it is replaced or commits nothing in time. */
  boolean tryCommitValues(int count, int entryBytes) throws InterruptedException {
    Server leader = findLeader().orElse(null);
    if (leader == null) {
      return false;
    }
    RecordingListener listener = leader.listener;
    long term = listener.leaderTerm;
    List<Long> values =
        Stream.generate(() -> proposeValue(leader, entryBytes)).limit(count).toList();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos() / 3;
    while (!listener.containsValue(values.getLast())) {
      if (listener.leaderTerm != term || term == 0 || System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(1);
    }
    values.stream().filter(listener::containsValue).forEach(acknowledgedValues::add);
    return true;
  }

  /** Asserts that {@code group} reaches one state, which holds every acknowledged value. */
  void assertConverged(List<Server> group) {
    commitValues(1);
    createCondition("convergence")
        .untilAsserted(() -> {
          List<Long> expected = group.getFirst().listener.getValues();
          assertThat(Set.copyOf(expected).containsAll(acknowledgedValues))
              .as("every acknowledged value is in %s", servers.values())
              .isTrue();
          for (Server server : group) {
            assertThat(server.listener.getValues().equals(expected))
                .as("equal values in %s", servers.values())
                .isTrue();
            assertThat(server.getRecoveryDetail()).isEmpty();
          }
        });
  }

  void assertConverged() {
    assertConverged(getServers());
  }

  /** The duration spans several election timeouts. */
  void assertNoLeader() throws InterruptedException {
    for (int sampleCount = 0; sampleCount < 300; sampleCount++) {
      assertThat(findLeader()).isEmpty();
      Thread.sleep(5);
    }
  }

  void waitUntil(String description, Callable<Boolean> condition) {
    try {
      createCondition(description).until(condition);
    } catch (ConditionTimeoutException e) {
      throw new AssertionError("timed out on %s: %s".formatted(description, servers.values()), e);
    }
  }

  @Override
  public void close() throws IOException {
    stopServers(getServers());
    for (SocketChannel reservation : portReservations) {
      reservation.close();
    }
    assertThat(listeners).flatMap(listener -> listener.contractViolations).isEmpty();
  }

  private static ConditionFactory createCondition(String description) {
    return Awaitility.await(description)
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(5));
  }

  private boolean isBlocked(Identity sender, Identity receiver) {
    return sender instanceof Identity.Server(int senderId)
        && receiver instanceof Identity.Server(int receiverId)
        && (isolatedIds.contains(senderId) != isolatedIds.contains(receiverId)
            || cutLinks.contains(List.of(senderId, receiverId)));
  }

  /** Skips temporary files, which a running server renames and a starting one deletes. */
  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (!file.toString().endsWith(".tmp")) {
          Files.copy(file, target.resolve(file.getFileName()));
        }
      }
    }
  }
}
