package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MICROSECOND;
import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;

import dev.tiller.server.config.Timeouts;
import dev.tiller.server.replica.ServerEnvironment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One seed: a random cluster, workload and set of faults, and then a wait for progress. */
final class RandomRun {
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
    cluster.start();
    boolean keepsQuorum = random.nextInt(3) == 0;
    long durationNanos = random.nextLong(8 * SECOND, 22 * SECOND);
    cluster.events.traceLine(() -> cluster.options + " keepsQuorum=" + keepsQuorum);
    cluster.clients.responseLossPercent = 15;
    new RandomWorkload(cluster, keepsQuorum ? List.of(10_000) : List.of(5_000, 5_000, 7_500))
        .scheduleRequests(durationNanos);
    createFaults(cluster, keepsQuorum).scheduleFaults(durationNanos, random.nextInt(3) == 0);
    cluster.runFor(durationNanos + SECOND / 10);
    cluster.events.traceLine(() -> "all faults have ended");
    cluster.runUntilSettled();
    return cluster;
  }

  /** With a quorum, faults hit a fixed minority and one worker, and no other lease may run out. */
  private static RandomFaults createFaults(Cluster cluster, boolean keepsQuorum) {
    if (!keepsQuorum) {
      return new RandomFaults(cluster, cluster.servers, List.copyOf(cluster.machines), false);
    }
    List<Server> servers = new ArrayList<>(cluster.getFollowers());
    servers.add(cluster.events.drawPercent(70) ? 0 : servers.size(), cluster.findLeader());
    Machine faultyMachine = cluster.machines.getFirst();
    cluster.tasks.mustKeepLease =
        machine -> !machine.info.getName().equals(faultyMachine.info.getName());
    return new RandomFaults(
        cluster, servers.subList(0, servers.size() / 2), List.of(faultyMachine), true);
  }
}
