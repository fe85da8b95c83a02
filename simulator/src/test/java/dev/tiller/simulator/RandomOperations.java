package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;

/** Schedules an operator's changes of the membership, forced recoveries and restores. */
final class RandomOperations {
  private static final int MIN_VOTER_COUNT = 3;
  private static final int MAX_SERVER_COUNT = 7;

  private final Cluster cluster;
  private final EventQueue events;
  private final Operator operator;

  RandomOperations(Cluster cluster) {
    this.cluster = cluster;
    this.events = cluster.events;
    this.operator = cluster.operator;
  }

  /** Changes often overlap. */
  void scheduleMembershipChanges(long durationNanos) {
    long startNanos = 0;
    for (int count = events.random.nextInt(1, 8); count > 0; count--) {
      startNanos = events.drawPercent(30) ? startNanos : events.random.nextLong(durationNanos);
      events.scheduleAction(startNanos, this::changeMembership);
    }
  }

  /** The survivors are first cut off, so that the history often loses its end. */
  void scheduleForcedRecovery(long durationNanos) {
    events.scheduleAction(
        events.random.nextLong(durationNanos / 2),
        () -> {
          List<Server> candidates =
              cluster.servers.stream().filter(_ -> events.drawPercent(45)).toList();
          var faults = new Faults(cluster);
          List<Integer> ids = candidates.stream().map(server -> server.hostId).toList();
          List<Integer> otherIds =
              faults.getServerHostIds().stream().filter(id -> !ids.contains(id)).toList();
          events.traceLine(() -> "FAULT partition %s and %s".formatted(ids, otherIds));
          Runnable undo = faults.partitionServers(ids, otherIds);
          events.scheduleAction(
              events.random.nextLong(durationNanos / 3),
              () -> {
                undo.run();
                forceRecovery(candidates.stream().filter(cluster.servers::contains).toList());
              });
        });
  }

  void scheduleRestore(long durationNanos) {
    events.scheduleAction(
        events.random.nextLong(durationNanos / 2),
        () -> {
          long backupIndex = cluster.committedLog.getLastIndex();
          events.scheduleAction(
              events.random.nextLong(durationNanos / 2), () -> operator.restoreBackup(backupIndex));
        });
  }

  private void changeMembership() {
    Server server = events.drawElement(cluster.servers);
    if (events.random.nextBoolean()
        && operator.listSettledServers().contains(server)
        && (!server.isVoter || operator.countSettledVoters() > MIN_VOTER_COUNT)) {
      operator.removeServer(server);
    } else if (cluster.servers.size() < MAX_SERVER_COUNT) {
      // A removed server's id is used again, while that server may still run.
      int serverId =
          cluster.formerServers.stream()
              .mapToInt(former -> former.id)
              .filter(id -> cluster.servers.stream().noneMatch(member -> member.id == id))
              .findFirst()
              .orElse(0);
      operator.addServer(serverId, events.drawPercent(70));
    }
  }

  private void forceRecovery(List<Server> survivors) {
    if (survivors.stream().allMatch(Server::isRecovering)
        || survivors.stream().anyMatch(server -> server.disk.isFailing())) {
      return;
    }
    List<Server> lost = new ArrayList<>(cluster.servers);
    lost.removeAll(survivors);
    operator.forceRecovery(survivors);
    // One lost server returns with its old data. It is no majority of the old voters.
    if (!lost.isEmpty() && events.random.nextBoolean()) {
      events.scheduleAction(
          events.random.nextLong(5 * SECOND), events.drawElement(lost)::reviveMachine);
    }
  }
}
