package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.raft.model.SnapshotInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Runs cores in virtual time, on a network and disks that a test controls. */
final class TestCluster {
  static final long TIMEOUT_MILLIS = 30_000;

  /** Decides the fate of each message. */
  interface Network {
    /** Returns the delay of {@code message}, or a negative number to drop it. */
    long computeDelayMillis(TestServer from, TestServer to, RaftMessage message);
  }

  private record Event(long timeMillis, long sequence, Runnable action) {}

  private static final boolean IS_TRACING = Boolean.getBoolean("tiller.raft.trace");

  final SplittableRandom random;
  final SafetyChecker checker = new SafetyChecker();
  final List<TestServer> servers = new ArrayList<>();
  final Map<Long, Action.OperationFinished> results = new HashMap<>();
  RaftOptions.Limits limits = RaftOptions.Limits.DEFAULT;
  Network network = (_, _, _) -> 1;
  long nowMillis;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
  private final Set<List<TestServer>> blockedLinks = new HashSet<>();
  private long lastSequence;

  /** Creates the directories of {@code founderCount} founders, and starts none. */
  TestCluster(int founderCount, long seed) {
    random = new SplittableRandom(seed);
    List<Peer> founders =
        IntStream.rangeClosed(1, founderCount).mapToObj(id -> createPeer(id, "s" + id)).toList();
    Position position = Positions.of(1, StoredState.FOUNDING_INDEX);
    for (Peer founder : founders) {
      var server = new TestServer(this, founder, founders);
      server.disk.status = DiskStatus.FOUNDING;
      server.disk.snapshot =
          SnapshotInfo.newBuilder()
              .setPosition(position)
              .setMembership(Membership.newBuilder().addAllVoters(founders).setPosition(position))
              .build();
      servers.add(server);
    }
  }

  /** Starts a cluster that server 1 leads. */
  static TestCluster startCluster(int founderCount) {
    return new TestCluster(founderCount, 1).startServers();
  }

  TestCluster startServers() {
    servers.forEach(TestServer::start);
    electLeader(getServer(1));
    return this;
  }

  /** Returns the newest directory with {@code serverId}. */
  TestServer getServer(int serverId) {
    return servers.reversed().stream()
        .filter(server -> server.getId() == serverId)
        .findFirst()
        .orElseThrow();
  }

  List<TestServer> listServers(int... serverIds) {
    return IntStream.of(serverIds).mapToObj(this::getServer).toList();
  }

  /** Does what {@code tiller cluster init-server} does. */
  TestServer createServer(int serverId, String address) {
    List<Peer> contacts = servers.stream().map(server -> server.peer).toList();
    servers.add(new TestServer(this, createPeer(serverId, address), contacts));
    return servers.getLast();
  }

  TestServer addVoter(int serverId, String address) {
    TestServer server = createServer(serverId, address).start();
    executeOperation(new Operation.AddServer(serverId, address, true));
    return server;
  }

  TestServer findRunningServer(String address) {
    for (TestServer server : servers) {
      if (server.isRunning() && server.peer.getAddress().equals(address)) {
        return server;
      }
    }
    return null;
  }

  /** Returns the leader of the highest term, or null. */
  TestServer findLeader() {
    return servers.stream()
        .filter(server -> server.leadingTerm != 0)
        .max(Comparator.comparingLong(server -> server.leadingTerm))
        .orElse(null);
  }

  TestServer awaitLeader() {
    runUntil("a leader", () -> findLeader() != null);
    return findLeader();
  }

  /** Makes {@code server} the leader, once every running server has recovered. */
  void electLeader(TestServer server) {
    awaitLeader();
    runFor(200);
    submitOperation(awaitLeader(), new Operation.TransferLeadership(server.getId()));
    runUntil("the transfer", () -> findLeader() == server);
    runFor(200);
  }

  long submitOperation(TestServer server, Operation operation) {
    long operationId = ++lastSequence;
    server.runInput(core -> core.submitOperation(operationId, operation));
    return operationId;
  }

  Action.OperationFinished awaitResult(long operationId) {
    runUntil("the operation's result", () -> results.containsKey(operationId));
    return results.get(operationId);
  }

  void executeOperation(Operation operation) {
    Action.OperationFinished result = awaitResult(submitOperation(awaitLeader(), operation));
    assertThat(result.outcome()).as(result.detail()).isEqualTo(Operation.Outcome.APPLIED);
  }

  /** Returns the index of the proposed entry. */
  long proposeValue(TestServer leader, String value) {
    leader.runInput(core -> core.proposeEntry(leader.leadingTerm, ByteString.copyFromUtf8(value)));
    return leader.isRunning() ? leader.getStatus().lastIndex() : 0;
  }

  /** Commits {@code value} through the current leader. */
  void commitValue(String value) {
    TestServer leader = awaitLeader();
    proposeValue(leader, value);
    runUntil("the commit of " + value, () -> listValues(leader).contains(value));
  }

  /** Returns the values that {@code server} has applied, or has received in a snapshot. */
  List<String> listValues(TestServer server) {
    return checker
        .getHistory(server.getStatus().epoch())
        .headMap(server.appliedIndex, true)
        .values()
        .stream()
        .filter(Entry::hasData)
        .map(entry -> entry.getData().toStringUtf8())
        .toList();
  }

  void blockLink(TestServer from, TestServer to) {
    blockedLinks.add(List.of(from, to));
  }

  /** Cuts {@code side} off from all other servers, in both directions. */
  void isolateServers(List<TestServer> side) {
    for (TestServer inside : side) {
      for (TestServer outside : servers) {
        if (!side.contains(outside)) {
          blockLink(inside, outside);
          blockLink(outside, inside);
        }
      }
    }
  }

  void healNetwork() {
    blockedLinks.clear();
  }

  boolean isConnected(TestServer from, TestServer to) {
    return blockedLinks.isEmpty() || !blockedLinks.contains(List.of(from, to));
  }

  void closeConnections(TestServer closed) {
    for (TestServer server : servers) {
      scheduleEvent(1, () -> server.runInput(core -> core.onPeerDisconnected(closed.getId())));
    }
  }

  void sendMessage(TestServer from, RaftMessage message) {
    checker.checkMessage(from, message);
    String address = message.getTo().getAddress();
    TestServer to = findRunningServer(address);
    long delayMillis =
        to == null || !isConnected(from, to) ? -1 : network.computeDelayMillis(from, to, message);
    if (delayMillis >= 0) {
      scheduleEvent(delayMillis, () -> deliverMessage(message));
    }
  }

  /** Delivers {@code message} to whichever server now runs at its address. */
  void deliverMessage(RaftMessage message) {
    TestServer receiver = findRunningServer(message.getTo().getAddress());
    if (receiver != null) {
      receiver.runInput(core -> core.onMessage(message));
    }
  }

  long getNanos() {
    return nowMillis * 1_000_000;
  }

  void scheduleEvent(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, ++lastSequence, action));
  }

  void runFor(long durationMillis) {
    tryRunUntil(() -> false, durationMillis);
  }

  /** Returns the elapsed milliseconds. */
  long runUntil(String description, BooleanSupplier condition) {
    long startMillis = nowMillis;
    if (!tryRunUntil(condition, TIMEOUT_MILLIS)) {
      throw new AssertionError("timed out waiting for " + description + describeServers());
    }
    return nowMillis - startMillis;
  }

  boolean tryRunUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().timeMillis() > deadlineMillis) {
        nowMillis = deadlineMillis;
        return false;
      }
      Event event = events.remove();
      nowMillis = event.timeMillis();
      event.action().run();
    }
    return true;
  }

  void traceEvent(Object subject, Object event) {
    if (IS_TRACING) {
      System.out.printf(
          "%7d %s %s%n", nowMillis, subject, event.toString().replaceAll("\\s+", " "));
    }
  }

  private String describeServers() {
    var text = new StringBuilder();
    for (TestServer server : servers) {
      String state =
          server.isRunning() ? server.getStatus().toString() : "down: " + server.haltReason;
      text.append("\n").append(server).append(" ").append(state.replaceAll("\\s+", " "));
    }
    return text.toString();
  }

  private Peer createPeer(int serverId, String address) {
    return Peer.newBuilder()
        .setId(serverId)
        .setIncarnation(++lastSequence)
        .setAddress(address)
        .build();
  }
}
