package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;

import dev.tiller.simulator.StartLoad.Start;
import java.util.ArrayList;
import java.util.List;

/** One seed of a {@link StartLoad}, during which one minority after another fails and returns. */
final class StartLatencyRun {
  private static final int WORKER_COUNT = 20;
  private static final int ROUND_COUNT = 2;

  /**
   * One failure of a minority, with the slowest start of each phase.
   *
   * @param healthyMillis the time since the previous minority's return, or -1 for the first
   * @param leaderFault null if only followers failed
   */
  record Round(
      long seed,
      long healthyMillis,
      MinorityFault leaderFault,
      List<MinorityFault> followerFaults,
      Start duringFault,
      Start afterReturn) {}

  private final Cluster cluster;
  private final StartLoad load;
  private long healthyMillis = -1;

  private StartLatencyRun(long seed) {
    cluster = MinorityRun.startCluster(seed, WORKER_COUNT);
    cluster.network.hasStreamBackoff = true;
    cluster.tasks.mustKeepLease = _ -> true;
    load = new StartLoad(cluster);
    var _ = load.runLoad(SECOND);
  }

  static List<Round> runSeed(long seed) {
    var run = new StartLatencyRun(seed);
    List<Round> rounds = new ArrayList<>();
    while (rounds.size() < ROUND_COUNT) {
      rounds.add(run.runRound());
    }
    return rounds;
  }

  private Round runRound() {
    EventQueue events = cluster.events;
    List<MinorityFault> kinds = List.of(MinorityFault.values());
    List<Server> followers = new ArrayList<>(cluster.getFollowers());
    List<Runnable> undos = new ArrayList<>();
    MinorityFault leaderFault = events.drawPercent(70) ? events.drawElement(kinds) : null;
    if (leaderFault != null) {
      undos.add(leaderFault.inject(cluster, cluster.findLeader()));
    }
    List<MinorityFault> followerFaults = new ArrayList<>();
    for (int faultCount = events.drawPercent(70) ? 2 : 1; undos.size() < faultCount; ) {
      followerFaults.add(events.drawElement(kinds));
      Server follower = followers.remove(events.random.nextInt(followers.size()));
      undos.add(followerFaults.getLast().inject(cluster, follower));
    }
    Start duringFault = load.runLoad(events.random.nextLong(3 * SECOND, 12 * SECOND));
    events.traceLine(() -> "the faults end");
    undos.forEach(Runnable::run);
    long previousHealthyMillis = healthyMillis;
    healthyMillis = events.random.nextLong(1_000, 12_000);
    Start afterReturn = load.runLoad(healthyMillis * MILLISECOND);
    return new Round(
        cluster.options.seed(),
        previousHealthyMillis,
        leaderFault,
        followerFaults,
        duringFault,
        afterReturn);
  }
}
