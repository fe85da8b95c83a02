package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import dev.tiller.core.model.Member;
import dev.tiller.raft.Operation;
import dev.tiller.raft.RaftOptions;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.log.model.PeerFrame;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.Disk;
import dev.tiller.server.log.storage.DiskHook;
import dev.tiller.server.log.storage.LocalDisk;
import dev.tiller.server.log.storage.UnreadableFileException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Raft logs on real files, with one thread, a virtual clock and links of limited bandwidth. */
final class VirtualTimeCluster implements AutoCloseable {
  static final int SEGMENT_BYTES = 16 << 10;

  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final long LATENCY_NANOS = 1_000_000;

  private record Event(long nanos, long sequence, Runnable action) {}

  final class Server implements LogEnvironment {
    final Member member;
    final Path dataDirectory;
    final Path markDirectory;
    long incarnation;
    DiskHook diskHook = DiskHook.NONE;
    long inboundBitsPerSecond = Long.MAX_VALUE;

    /** Cannot be opened until it has been moved, or this is null again. */
    Path unreadableFile;

    long receivedChunkBytes;
    String failure = "";
    Epoch sentEpoch = Epoch.getDefaultInstance();
    RecordingListener listener;
    RaftLog log;

    private final Map<Server, Long> linkIdleNanos = new HashMap<>();

    private Server(Path directory, int id) throws IOException {
      member = Member.newBuilder().setId(id).setHost("s" + id).setVoter(true).build();
      incarnation = id;
      dataDirectory = Files.createDirectories(directory.resolve("data"));
      markDirectory = directory.resolve("volatile");
    }

    void start() throws IOException {
      listener = new RecordingListener();
      log =
          new RaftLog(
              new RaftLogOptions(
                  getPeer(),
                  Peers.toMembership(listMembers(servers), _ -> 0),
                  addReadFault(getStorageOptions().disk()),
                  target -> diskHook.beforeWrite(target),
                  SEGMENT_BYTES,
                  compaction,
                  RaftOptions.Limits.DEFAULT,
                  new Random(random.nextLong())),
              this,
              listener);
      log.start();
    }

    private Disk addReadFault(Disk disk) {
      return Reflection.newProxy(
          Disk.class,
          (_, method, arguments) -> {
            if (unreadableFile != null && !Files.exists(unreadableFile)) {
              unreadableFile = null;
            }
            if (method.getName().equals("openFile")
                && dataDirectory.resolve((String) arguments[0]).equals(unreadableFile)) {
              throw new UnreadableFileException(
                  (String) arguments[0], new IOException("Input/output error"));
            }
            try {
              return method.invoke(disk, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          });
    }

    void stop() {
      if (log != null) {
        var stopped = log.stop();
        log = null;
        runUntil("the stop", stopped::isDone);
      }
    }

    DataDirectory.Options getStorageOptions() throws IOException {
      return new DataDirectory.Options(
          new LocalDisk(dataDirectory, markDirectory, incarnation), member.getId());
    }

    void forceMembers(Server... survivors) throws IOException {
      RaftAdmin.forceMembers(getStorageOptions(), listMembers(List.of(survivors)));
    }

    void deleteMark() throws IOException {
      MoreFiles.deleteDirectoryContents(markDirectory);
    }

    List<Path> listFiles(String suffix) throws IOException {
      try (Stream<Path> files = Files.list(dataDirectory)) {
        return files
            .filter(file -> Files.isRegularFile(file) && file.toString().endsWith(suffix))
            .sorted()
            .toList();
      }
    }

    void deleteFiles(String suffix) throws IOException {
      for (Path file : listFiles(suffix)) {
        Files.delete(file);
      }
    }

    void takeSnapshot() {
      long index = listener.getLastIndex();
      log.requestSnapshot();
      runUntil("a snapshot", () -> log.getStatus().snapshotIndex() >= index);
    }

    boolean isLeader() {
      return log != null && listener.leaderTerm != 0;
    }

    String getRecoveryDetail() {
      return log.getStatus().recoveryDetail();
    }

    @Override
    public long readNanos() {
      return nowNanos;
    }

    @Override
    public long readWallMillis() {
      return nowNanos / 1_000_000;
    }

    @Override
    public Executor getExecutor(LogThread thread) {
      return task -> scheduleEvent(nowNanos, task);
    }

    @Override
    public void sendFrame(Peer peer, PeerFrame frame) {
      sentEpoch = frame.getRaft().hasEpoch() ? frame.getRaft().getEpoch() : sentEpoch;
      Server receiver = getServer(peer.getId());
      long sentNanos =
          Math.max(nowNanos, linkIdleNanos.getOrDefault(receiver, 0L))
              + frame.getSerializedSize() * 8_000_000_000L / receiver.inboundBitsPerSecond;
      linkIdleNanos.put(receiver, sentNanos);
      scheduleEvent(
          sentNanos + LATENCY_NANOS,
          () -> {
            if (receiver.log != null) {
              receiver.receivedChunkBytes += frame.getSnapshotChunk().getData().size();
              var _ = receiver.log.receiveFrame(getPeer(), frame);
            }
          });
    }

    @Override
    public void failServer(String reason) {
      failure = reason;
      log.abort();
    }

    @Override
    public String toString() {
      return "server %d: %s %s"
          .formatted(member.getId(), log == null ? "stopped" : log.getStatus(), failure);
    }

    Peer getPeer() {
      return Peers.toPeer(member, incarnation);
    }
  }

  final List<Server> servers = new ArrayList<>();

  private final CompactionPolicy compaction;
  private final Random random = new Random(1);
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long lastSequence;
  private long lastValue;

  /** Starts a cluster that takes snapshots only on request. */
  VirtualTimeCluster(Path root, int serverCount) throws IOException {
    this(root, serverCount, TestCluster.MANUAL_COMPACTION);
  }

  /** Starts a cluster that server 1 leads. */
  VirtualTimeCluster(Path root, int serverCount, CompactionPolicy compaction) throws IOException {
    this.compaction = compaction;
    for (int id = 1; id <= serverCount; id++) {
      servers.add(new Server(root.resolve("server-" + id), id));
    }
    for (Server server : servers) {
      Files.writeString(LocalDisk.getTokenFile(server.dataDirectory), "token");
      RaftAdmin.seedSnapshot(
          server.getStorageOptions(),
          Peers.toMembership(listMembers(servers), id -> id),
          output -> output.write(RecordingListener.encodeSnapshot(List.of())));
      server.start();
    }
    runTick();
    transferLeadership(1);
  }

  Server getServer(int serverId) {
    return servers.get(serverId - 1);
  }

  Server awaitLeader() {
    runUntil("a leader", () -> servers.stream().anyMatch(Server::isLeader));
    return servers.stream().filter(Server::isLeader).findFirst().orElseThrow();
  }

  void transferLeadership(int serverId) {
    runFor(Duration.ofSeconds(2));
    executeOperation(new Operation.TransferLeadership(serverId));
    runUntil("the transfer", getServer(serverId)::isLeader);
  }

  void executeOperation(Operation operation) {
    var result = awaitLeader().log.submitOperation(ReplicatedLog.ANY_TERM, operation);
    runUntil("the operation", result::isDone);
    assertThat(result.join().outcome())
        .isIn(Operation.Outcome.APPLIED, Operation.Outcome.UNCHANGED);
  }

  /** Returns a new value, once the leader has applied it. */
  long commitValue(int entryBytes) {
    Server leader = awaitLeader();
    long value = ++lastValue;
    leader.log.proposeEntry(
        leader.listener.leaderTerm, ByteBuffer.allocate(entryBytes).putLong(value).array());
    runUntil("the commit", () -> leader.listener.containsValue(value));
    return value;
  }

  long commitValue() {
    return commitValue(Long.BYTES);
  }

  void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    runUntil("the end of " + duration, () -> nowNanos >= endNanos);
  }

  /** Returns the virtual time that has elapsed. */
  Duration runUntil(String description, BooleanSupplier condition) {
    long startNanos = nowNanos;
    while (!condition.getAsBoolean()) {
      if (nowNanos - startNanos > TIMEOUT.toNanos()) {
        throw new AssertionError("timed out on %s: %s".formatted(description, servers));
      }
      Event event = events.remove();
      nowNanos = event.nanos();
      event.action().run();
    }
    return Duration.ofNanos(nowNanos - startNanos);
  }

  void stopServers() {
    servers.forEach(Server::stop);
  }

  @Override
  public void close() {
    stopServers();
  }

  private void runTick() {
    servers.stream()
        .filter(server -> server.log != null)
        .forEach(server -> server.log.handleTick());
    scheduleEvent(nowNanos + Timeouts.TICK_NANOS, this::runTick);
  }

  private void scheduleEvent(long nanos, Runnable action) {
    events.add(new Event(nanos, ++lastSequence, action));
  }

  private static List<Member> listMembers(List<Server> group) {
    return group.stream().map(server -> server.member).toList();
  }
}
