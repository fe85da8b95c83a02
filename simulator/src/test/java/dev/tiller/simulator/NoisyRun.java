package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import dev.tiller.server.health.SlowExclusion;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One seed of five equal servers with the same {@link Noise}, under a stream of writes. No server
 * is better than another, so no election and no exclusion helps.
 */
final class NoisyRun {
  record Result(int electionCount, int exclusionCount) {}

  private NoisyRun() {}

  static Result runSeed(long seed, Noise noise, long durationNanos) {
    Cluster cluster = MinorityRun.startCluster(seed, 4);
    var _ = noise.inject(cluster);
    return countDisruptions(cluster, durationNanos);
  }

  /** Sends 50 writes a second for {@code durationNanos}. */
  static Result countDisruptions(Cluster cluster, long durationNanos) {
    int leaderCount = cluster.committedLog.getLeaderCount();
    Set<Server> excluded = new HashSet<>();
    int exclusionCount = 0;
    long endNanos = cluster.events.getNowNanos() + durationNanos;
    for (int count = 0; cluster.events.getNowNanos() < endNanos; count++) {
      cluster.clients.sendWrite(
          cluster.clients.createWrite(Jobs.putJob(Jobs.createService("job-" + count % 8, 0))),
          cluster.events.drawElement(cluster.servers));
      cluster.runFor(20 * MILLISECOND);
      Set<Server> current =
          cluster.servers.stream().filter(NoisyRun::isExcluded).collect(Collectors.toSet());
      exclusionCount += (int) current.stream().filter(each -> !excluded.contains(each)).count();
      excluded.clear();
      excluded.addAll(current);
    }
    return new Result(cluster.committedLog.getLeaderCount() - leaderCount, exclusionCount);
  }

  private static boolean isExcluded(Server server) {
    return server.getNode().getStatus().unavailableReason().equals(SlowExclusion.REASON);
  }
}
