package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;

import dev.tiller.core.decision.Results;
import dev.tiller.core.leases.Restore;
import dev.tiller.core.model.AddServer;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.RemoveServer;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.raft.Positions;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Position;
import dev.tiller.server.log.driver.RaftAdmin;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.worker.agent.HistoryStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Follows the procedures of docs/operations.md that change which servers form the cluster. */
final class Operator {
  private static final int FIRST_ADDED_HOST_ID = 10;

  private final Cluster cluster;
  private final EventQueue events;

  /** The servers that are being added or removed, each with its latest command. */
  private final Map<Server, Command> changingServers = new LinkedHashMap<>();

  private int nextHostId = FIRST_ADDED_HOST_ID;
  private long changeCount;
  private boolean hasReplacedDirectory;
  private boolean hasCutHistory;

  Operator(Cluster cluster) {
    this.cluster = cluster;
    this.events = cluster.events;
  }

  boolean hasReplacedDirectory() {
    return hasReplacedDirectory;
  }

  boolean hasCutHistory() {
    return hasCutHistory;
  }

  /** Returns the members that no pending command adds or removes. */
  List<Server> listSettledServers() {
    return cluster.servers.stream().filter(server -> !changingServers.containsKey(server)).toList();
  }

  long countSettledVoters() {
    return listSettledServers().stream().filter(server -> server.isVoter).count();
  }

  /** Returns the first unfinished or undone change of the membership, or null. */
  String findProblem() {
    if (!changingServers.isEmpty()) {
      return "the change of " + changingServers.keySet() + " has no answer";
    }
    for (Server server : cluster.servers) {
      if (server.isUp() && !server.getLog().getMembers().equals(cluster.listMembers())) {
        List<Integer> ids = server.getLog().getMembers().stream().map(Member::getId).toList();
        return "P1: %s has the members %s instead of %s".formatted(server, ids, cluster.servers);
      }
    }
    return null;
  }

  /** Adds a server on a new machine. A {@code serverId} of 0 selects an unused one. */
  Server addServer(int serverId, boolean isVoter) {
    int hostId = nextHostId++;
    var server = new Server(cluster, serverId == 0 ? hostId : serverId, hostId, isVoter);
    cluster.servers.add(server);
    server.start();
    changeMembership(
        server,
        Command.newBuilder().setAddServer(AddServer.newBuilder().setMember(server.getMember())),
        () -> {});
    return server;
  }

  /** The server keeps running, as if the operator had forgotten it. */
  void removeServer(Server server) {
    changeMembership(
        server,
        Command.newBuilder().setRemoveServer(RemoveServer.newBuilder().setServerId(server.id)),
        () -> retireServer(server));
  }

  /** Replaces a lost machine through {@code init-server} alone. */
  Server replaceDirectory(Server lost) {
    hasReplacedDirectory = true;
    var server = new Server(cluster, lost.id, lost.hostId, lost.isVoter);
    lost.destroyMachine();
    retireServer(lost);
    cluster.servers.add(server);
    server.start();
    followAdvice();
    return server;
  }

  /** Runs {@code cluster recover --trust-disk}, and leaves the server stopped. */
  void trustDisk(Server server) {
    events.traceLine(() -> "the operator trusts the disk of " + server);
    try {
      server.runOffline(RaftAdmin::trustDisk);
    } catch (UncheckedIOException e) {
      events.traceLine(() -> "the command fails: " + e.getMessage());
    }
  }

  /** Stops all servers, runs {@code cluster recover --survivors}, and starts the survivors. */
  void forceRecovery(List<Server> survivors) {
    beginCut();
    survivors.forEach(server -> server.isVoter = true);
    List<Member> members = survivors.stream().map(Server::getMember).toList();
    List<SurvivingLog> logs = new ArrayList<>();
    for (Server server : survivors) {
      server.runOffline(options -> {
        RaftAdmin.forceMembers(options, members);
        logs.add(readLog(options));
      });
      server.recordDataLoss();
    }
    SurvivingLog newest =
        Collections.max(logs, Comparator.comparing(SurvivingLog::lastPosition, Positions.ORDER));
    cutHistory(newest.lastCommittedIndex());
    for (Server server : cluster.listAllServers()) {
      if (!survivors.contains(server)) {
        server.hasLostHistory = true;
        server.destroyMachine();
        retireServer(server);
      }
    }
    survivors.forEach(
        server -> events.scheduleAction(events.random.nextLong(SECOND), server::start));
    if (survivors.stream().allMatch(server -> server.hostId >= FIRST_ADDED_HOST_ID)) {
      // A worker may know none of their addresses.
      restartAgents();
    }
  }

  /** Replaces all servers with a cluster that is restored from the state at {@code backupIndex}. */
  void restoreBackup(long backupIndex) {
    beginCut();
    cutHistory(backupIndex);
    List<Server> oldServers = List.copyOf(cluster.servers);
    cluster.listAllServers().forEach(Server::destroyMachine);
    oldServers.forEach(this::retireServer);
    oldServers.forEach(old -> cluster.servers.add(new Server(cluster, old.id, old.hostId, true)));
    ClusterState state =
        Restore.prepareSnapshot(
                new Snapshot(cluster.getState(), backupIndex),
                cluster.listMembers(),
                List.of(),
                cluster.maxLeaseMillis,
                cluster.getWallMillis())
            .state();
    cluster.committedLog.restartFrom(state);
    cluster.seedServers(state);
    cluster.servers.forEach(Server::start);
    // The workers need the new cluster's join token. Its new CA voids their stored history.
    cluster.machines.forEach(machine -> machine.historyStore = new HistoryStore.InMemory());
    restartAgents();
  }

  private void restartAgents() {
    for (Machine machine : cluster.machines) {
      if (machine.hasAgent()) {
        machine.crashAgent();
        machine.start();
      }
    }
  }

  /** {@code lastCommittedIndex} ends the part of the log that equals the committed one. */
  private record SurvivingLog(Position lastPosition, long lastCommittedIndex) {}

  private SurvivingLog readLog(DataDirectory.Options options) throws IOException {
    try (DataDirectory storage = DataDirectory.open(options)) {
      Position last = storage.getLog().getLastPosition();
      long index = storage.getSnapshots().getLatest().getIndex();
      for (; index < last.getIndex(); index++) {
        Entry entry = storage.getLog().readEntries(index + 1, index + 1, 1).getFirst();
        byte[] bytes = entry.hasData() ? entry.getData().toByteArray() : null;
        if (!Arrays.equals(bytes, cluster.committedLog.findRecord(index + 1))) {
          break;
        }
      }
      return new SurvivingLog(last, index);
    }
  }

  private void beginCut() {
    hasCutHistory = true;
    changingServers.clear();
    cluster.listAllServers().forEach(server -> server.crashProcess(true));
  }

  void cutHistory(long lastIndex) {
    events.traceLine(() -> "the history is cut after index " + lastIndex);
    cluster.jobs.forgetJobs();
    cluster.committedLog.cutHistory(lastIndex, cluster.jobs::checkEntry);
    cluster.clients.forgetWritesAfter(cluster.getState().getSequence());
    cluster.logChecker.restartAt(cluster.getState());
  }

  private void retireServer(Server server) {
    if (cluster.servers.remove(server)) {
      cluster.formerServers.add(server);
    }
  }

  /** With a voter gone for good, a reboot can leave the cluster waiting for the operator. */
  private void followAdvice() {
    for (Server server : cluster.servers) {
      if (server.isUp()
          && !server.isRecovering()
          && server.getLog().getStatus().recoveryDetail().contains("--trust-disk")) {
        trustDisk(server);
        server.start();
      }
    }
    events.scheduleAction(3 * SECOND, this::followAdvice);
  }

  private void changeMembership(Server server, Command.Builder command, Runnable onAcknowledged) {
    // As with the CLI, all attempts have one key. The clients' keys have no negative high part.
    command.getIdempotencyKeyBuilder().setHigh(-1).setLow(++changeCount);
    changingServers.put(server, command.build());
    sendCommand(server, command.build(), onAcknowledged);
  }

  /** Repeats {@code command} until it is acknowledged. */
  private void sendCommand(Server subject, Command command, Runnable onAcknowledged) {
    Server receiver = events.drawElement(cluster.servers);
    ServerProcess process = receiver.getProcess();
    var answer = new CompletableFuture<CommandResult>();
    if (process != null && command.equals(changingServers.get(subject))) {
      events.traceLine(() ->
          "the operator sends to %s: %s".formatted(receiver, CommittedLog.formatMessage(command)));
      process.ioThread.execute(() -> {
        var _ = process.node.submitCommand(command).thenAccept(answer::complete);
      });
    }
    pollAnswer(
        subject,
        command,
        onAcknowledged,
        () -> answer.isDone() || process == null || !process.equals(receiver.getProcess()),
        answer);
  }

  private void pollAnswer(
      Server subject,
      Command command,
      Runnable onAcknowledged,
      BooleanSupplier hasEnded,
      CompletableFuture<CommandResult> answer) {
    events.scheduleAction(
        100 * MILLISECOND,
        () -> {
          CommandResult result = answer.getNow(null);
          if (!command.equals(changingServers.get(subject))) {
            return;
          }
          if (result != null) {
            events.traceLine(
                () -> "the operator is answered: " + CommittedLog.formatMessage(result));
          }
          if (result != null
              && (result.equals(Results.APPLIED) || result.equals(Results.UNCHANGED))) {
            changingServers.remove(subject);
            onAcknowledged.run();
          } else if (hasEnded.getAsBoolean()) {
            sendCommand(subject, command, onAcknowledged);
          } else {
            pollAnswer(subject, command, onAcknowledged, hasEnded, answer);
          }
        });
  }
}
