package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MICROSECOND;
import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;

import dev.tiller.core.model.Leases;
import dev.tiller.raft.RaftOptions;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.ServerEnvironment;
import dev.tiller.server.log.driver.CompactionPolicy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One seed: a random cluster, workload and set of faults, and then a wait for progress. */
final class RandomRun {
  /** From here on, each even seed has gangs and arrays. The others keep their workloads. */
  static final long FIRST_GANG_SEED = 10_000;

  /** A million seeds from here on have an entry whose digest differs in each replay. */
  static final long FIRST_REPLAY_SEED = 3_000_000;

  private RandomRun() {}

  /**
   * Returns the cluster once it has settled.
   *
   * @param traceSink gets a line for each notable event; may be null
   */
  static Cluster runSeed(long seed, Consumer<String> traceSink) {
    var random = new SplittableRandom(~seed);
    var cluster =
        new Cluster(
            new Cluster.Options(
                seed,
                random.nextInt(4) == 0 ? 5 : 3,
                random.nextInt(2, 7),
                random.nextInt(8) == 0 ? (int) Timeouts.RAFT.getTickMillis() : 45,
                random.nextInt(4) == 0 ? 3 * MILLISECOND : 150 * MICROSECOND,
                // A minute ends early in most runs, so that schedules launch.
                Instant.parse("2027-01-07T12:00:45Z").toEpochMilli() + random.nextInt(12_000),
                // A run is too short to lag by the default.
                seed % 2 == 0 ? ServerEnvironment.MIN_FETCH_LAG_ENTRY_COUNT : 20));
    cluster.events.enableTrace(traceSink);
    drawLogSettings(cluster);
    if (cluster.options.hasSmallBounds()) {
      cluster.bounds = HistoryLoad.drawBounds(cluster.events);
      cluster.jobs.finishedRetentionMillis = 0;
    }
    var diskFaults = new DiskFaults(cluster);
    // These images still hold their bootstrap tokens.
    cluster.servers.forEach(diskFaults::takeImage);
    cluster.start();
    boolean keepsQuorum = random.nextInt(3) == 0;
    long durationNanos = random.nextLong(8 * SECOND, 22 * SECOND);
    cluster.events.traceLine(() -> cluster.options + " keepsQuorum=" + keepsQuorum);
    cluster.clients.responseLossPercent = 15;
    new RandomWorkload(
            cluster,
            keepsQuorum ? List.of(seed % 4 < 2 ? 10_000 : 5_000) : List.of(5_000, 5_000, 7_500),
            /* hasGangs= */ seed >= FIRST_GANG_SEED && seed % 2 == 0)
        .scheduleRequests(durationNanos);
    if (cluster.options.hasSmallBounds()) {
      new HistoryLoad(cluster).scheduleCommands(durationNanos);
    }
    if (seed / 1_000_000 == FIRST_REPLAY_SEED / 1_000_000) {
      scheduleDisagreeingReplay(cluster, random.nextLong(durationNanos), keepsQuorum);
    }
    RandomFaults faults =
        keepsQuorum
            ? createMinorityFaults(cluster, diskFaults)
            : new RandomFaults(
                cluster,
                diskFaults,
                cluster.servers,
                List.copyOf(cluster.machines),
                scheduleOperations(cluster, durationNanos));
    faults.scheduleFaults(durationNanos, random.nextInt(3) == 0);
    cluster.runFor(durationNanos + SECOND / 10);
    cluster.events.traceLine(() -> "all faults have ended");
    cluster.runUntilSettled();
    return cluster;
  }

  /**
   * Small limits make a short run fill segments, compact its log and read entries from the disk.
   */
  private static void drawLogSettings(Cluster cluster) {
    EventQueue events = cluster.events;
    cluster.maxLeaseMillis = Leases.DEFAULT_LEASE_MILLIS;
    cluster.syncNanos = events.drawElement(List.of(0L, 0L, 300 * MICROSECOND, 3 * MILLISECOND));
    cluster.costs = events.drawPercent(25) ? WorkCosts.TYPICAL : WorkCosts.NONE;
    cluster.segmentBytes = events.drawElement(List.of(2 << 10, 16 << 10));
    if (events.drawPercent(60)) {
      cluster.compaction =
          new CompactionPolicy(
              2 << 10,
              Duration.ofMillis(events.random.nextInt(1_000, 8_000)),
              1 << 20,
              Duration.ofMillis(200));
    }
    if (events.random.nextBoolean()) {
      cluster.raftLimits =
          new RaftOptions.Limits(1 << 10, 16 << 10, events.random.nextInt(2 << 10), 16 << 20);
    }
  }

  /** Without a lasting quorum, most servers restart soon after, while the entry may be the last. */
  private static void scheduleDisagreeingReplay(
      Cluster cluster, long delayNanos, boolean keepsQuorum) {
    EventQueue events = cluster.events;
    events.scheduleAction(delayNanos, new Damage(cluster)::falsifyReplayedDigest);
    if (keepsQuorum) {
      return;
    }
    events.scheduleAction(
        delayNanos + events.random.nextLong(100 * MILLISECOND),
        () -> {
          List<Server> restarted =
              cluster.servers.stream()
                  .filter(server -> server.isUp() && events.drawPercent(80))
                  .toList();
          restarted.forEach(server -> server.crashProcess(true));
          restarted.forEach(Server::start);
        });
  }

  private static RandomFaults.Scope scheduleOperations(Cluster cluster, long durationNanos) {
    var operations = new RandomOperations(cluster);
    boolean changesMembership = cluster.events.random.nextBoolean();
    if (changesMembership) {
      operations.scheduleMembershipChanges(durationNanos);
    }
    int kind = cluster.events.random.nextInt(12);
    if (kind < 2) {
      operations.scheduleForcedRecovery(durationNanos);
      return RandomFaults.Scope.FORCED_RECOVERY;
    }
    if (kind == 2) {
      operations.scheduleRestore(durationNanos);
    }
    return changesMembership
        ? RandomFaults.Scope.CHANGING_MEMBERSHIP
        : RandomFaults.Scope.FIXED_MEMBERSHIP;
  }

  /** With a quorum, faults hit a fixed minority and one worker, and no other lease may run out. */
  private static RandomFaults createMinorityFaults(Cluster cluster, DiskFaults diskFaults) {
    List<Server> servers = new ArrayList<>(cluster.getFollowers());
    servers.add(cluster.events.drawPercent(70) ? 0 : servers.size(), cluster.findLeader());
    Machine faultyMachine = cluster.machines.getFirst();
    cluster.tasks.mustKeepLease =
        machine -> !machine.info.getName().equals(faultyMachine.info.getName());
    return new RandomFaults(
        cluster,
        diskFaults,
        servers.subList(0, servers.size() / 2),
        List.of(faultyMachine),
        RandomFaults.Scope.MINORITY);
  }
}
