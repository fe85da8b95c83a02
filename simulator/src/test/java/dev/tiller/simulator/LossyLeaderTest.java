package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The links of an idle cluster carry few segments, so their loss ratios are noisy. */
class LossyLeaderTest {
  @Test
  void idleLeaderThatLosesPacketsBesideADeadFollowerIsReplaced() {
    // In about one history of seven, a link of the follower that was lossy is still stalled.
    assertThat(
            LongStream.concat(LongStream.rangeClosed(1, 30), LongStream.of(77, 154))
                .map(LossyLeaderTest::measureReplacementNanos)
                .boxed())
        .allMatch(nanos -> nanos < 3 * SECOND);
  }

  /** Another follower has lost packets until 2 s before. */
  private static long measureReplacementNanos(long seed) {
    var cluster = new Cluster(Cluster.Options.createDefault(seed, 5, 4));
    cluster.start();
    cluster.runFor(11 * SECOND);
    var faults = new Faults(cluster);
    Server leader = cluster.findLeader();
    List<Server> followers = cluster.getFollowers();
    Runnable healFollower =
        faults.impairPackets(List.of(followers.getFirst().id), faults.getServerIds(), 30, 0);
    cluster.runFor(5 * SECOND);
    healFollower.run();
    cluster.runFor(2 * SECOND);
    followers.getLast().losePower();
    var _ = faults.impairPackets(faults.getServerIds(), List.of(leader.id), 15, 0);

    return cluster.runUntil(
        "another server leads",
        30 * SECOND,
        () -> cluster.findLeader() != null && cluster.findLeader().id != leader.id);
  }
}
