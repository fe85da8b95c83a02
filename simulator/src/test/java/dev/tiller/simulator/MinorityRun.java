package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One seed of five servers with round trips of 3 ms, under a stream of writes: one or two get a
 * random fault, and later return. It measures in virtual time what the others' clients wait.
 */
final class MinorityRun {
  private static final long WRITE_INTERVAL_NANOS = 5 * MILLISECOND;

  /**
   * The outcome. Each time is the longest of its phase.
   *
   * @param leaderFault null if only followers failed
   */
  record Result(
      long seed,
      MinorityFault leaderFault,
      List<MinorityFault> followerFaults,
      Latencies duringFault,
      Latencies afterReturn) {}

  /** The longest acknowledgement and the longest gap between commits, and the new leaders. */
  record Latencies(long acknowledgementMillis, long commitGapMillis, int electionCount) {}

  private record PendingWrite(Clients.Write write, long startNanos) {}

  private final Cluster cluster;
  private final List<Server> healthyServers;
  private final Set<Long> leaderTerms = new HashSet<>();
  private int writeCount;

  private MinorityRun(long seed) {
    cluster = startCluster(seed, 1);
    healthyServers = new ArrayList<>(cluster.servers);
  }

  /** Returns five servers with round trips of 3 ms, past their warm-up. */
  static Cluster startCluster(long seed, int workerCount) {
    Cluster.Options defaults = Cluster.Options.createDefault(seed, 5, workerCount);
    var cluster =
        new Cluster(
            new Cluster.Options(
                seed,
                defaults.serverCount(),
                defaults.workerCount(),
                defaults.tickMillis(),
                MILLISECOND,
                defaults.wallOriginMillis(),
                defaults.minFetchLagEntryCount()));
    cluster.syncNanos = MILLISECOND / 2;
    cluster.start().runFor(10 * SECOND);
    return cluster;
  }

  /** Consecutive seeds take the leader's faults in turn, and then two without one. */
  static Result runSeed(long seed) {
    return new MinorityRun(seed).injectFaults(seed);
  }

  private Result injectFaults(long seed) {
    EventQueue events = cluster.events;
    List<MinorityFault> kinds = List.of(MinorityFault.values());
    int kindIndex = (int) (seed % (kinds.size() + 2));
    MinorityFault leaderFault = kindIndex < kinds.size() ? kinds.get(kindIndex) : null;
    var _ = measureLatencies(events.random.nextLong(200, 300) * MILLISECOND);
    Server leader = cluster.findLeader();
    healthyServers.remove(leader);
    List<Runnable> undos = new ArrayList<>();
    List<MinorityFault> followerFaults = new ArrayList<>();
    for (int count = events.random.nextInt(2) + (leaderFault == null ? 1 : 0); count > 0; count--) {
      Server follower = events.drawElement(healthyServers);
      healthyServers.remove(follower);
      followerFaults.add(events.drawElement(kinds));
      undos.add(followerFaults.getLast().inject(cluster, follower));
    }
    if (leaderFault == null) {
      healthyServers.add(leader);
    } else {
      undos.add(leaderFault.inject(cluster, leader));
    }
    Latencies duringFault = measureLatencies(2 * SECOND);
    undos.forEach(Runnable::run);
    Latencies afterReturn = measureLatencies(SECOND);
    cluster.runUntilSettled();
    return new Result(seed, leaderFault, followerFaults, duringFault, afterReturn);
  }

  /** Sends writes for {@code durationNanos}, and waits for their answers. */
  private Latencies measureLatencies(long durationNanos) {
    EventQueue events = cluster.events;
    int leaderCount = countLeaders();
    long endNanos = events.getNowNanos() + durationNanos;
    long committedNanos = events.getNowNanos();
    long maxWaitNanos = 0;
    long maxGapNanos = 0;
    List<PendingWrite> pending = new ArrayList<>();
    while (events.getNowNanos() < endNanos || !pending.isEmpty()) {
      if (events.getNowNanos() < endNanos) {
        Clients.Write write =
            cluster.clients.createWrite(
                Jobs.putJob(Jobs.createService("job-" + writeCount++ % 8, 0)));
        pending.add(new PendingWrite(write, events.getNowNanos()));
      }
      // The first attempt, or the next after a refusal.
      pending.stream()
          .filter(each -> each.write().isRefused())
          .forEach(
              each -> cluster.clients.sendWrite(each.write(), events.drawElement(healthyServers)));
      long sequence = cluster.getState().getSequence();
      cluster.runFor(WRITE_INTERVAL_NANOS);
      var _ = countLeaders();
      long nowNanos = events.getNowNanos();
      maxGapNanos = Math.max(maxGapNanos, nowNanos - committedNanos);
      committedNanos = cluster.getState().getSequence() > sequence ? nowNanos : committedNanos;
      maxWaitNanos = Math.max(maxWaitNanos, nowNanos - pending.getFirst().startNanos());
      if (maxWaitNanos > 10 * SECOND) {
        throw new Violation("a write has no answer after 10 s");
      }
      pending.removeIf(each -> each.write().result != null);
    }
    return new Latencies(
        maxWaitNanos / MILLISECOND, maxGapNanos / MILLISECOND, countLeaders() - leaderCount);
  }

  /** A stuck replica learns of its election only when it resumes, so this also asks the logs. */
  private int countLeaders() {
    leaderTerms.addAll(cluster.committedLog.getLeaderTerms());
    for (Server server : cluster.servers) {
      if (server.isUp() && server.getLog().getStatus().leaderId() == server.id) {
        leaderTerms.add(server.getLog().getStatus().term());
      }
    }
    return leaderTerms.size();
  }
}
