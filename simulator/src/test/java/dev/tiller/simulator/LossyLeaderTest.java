package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The links of an idle cluster carry few segments, so their loss ratios are noisy. */
class LossyLeaderTest {
  @Test
  void idleLeaderThatLosesPacketsBesideADeadFollowerIsReplaced() {
    // In about one history of seven, a link of the follower that was lossy is still stalled.
    assertThat(
            LongStream.rangeClosed(1, 90).parallel().mapToObj(LossyLeaderTest::measureReplacement))
        .allMatch(times -> times.totalNanos() - times.cutOffNanos() < 3 * SECOND)
        .filteredOn(times -> times.cutOffNanos() > 0)
        .hasSizeLessThan(6);
  }

  @Test
  @ExpectedToFail("N2080: no server replaces a connection that TCP's backoff keeps stalled")
  void followerIsHeardSoonAfterItsLossHasEnded() {
    assertThat(
            LongStream.rangeClosed(1, 1000)
                .filter(seed -> measureReplacement(seed).totalNanos() >= 3 * SECOND)
                .findFirst())
        .isEmpty();
  }

  /**
   * During the first {@code cutOffNanos}, no other follower hears the one that was lossy. With it,
   * three of five servers are faulty, and every quorum includes the leader.
   */
  private record Times(long cutOffNanos, long totalNanos) {}

  /** Another follower has lost packets until 2 s before. */
  private static Times measureReplacement(long seed) {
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

    BooleanSupplier isReplaced =
        () -> cluster.findLeader() != null && cluster.findLeader().id != leader.id;
    long cutOffNanos =
        cluster.runUntil(
            "another follower hears the one that was lossy",
            30 * SECOND,
            () ->
                isReplaced.getAsBoolean()
                    || followers.subList(1, 3).stream()
                        .anyMatch(other ->
                            !cluster
                                .network
                                .getStatistics(followers.getFirst().id, other.id)
                                .isStalled()));
    return new Times(
        cutOffNanos,
        cutOffNanos + cluster.runUntil("another server leads", 30 * SECOND, isReplaced));
  }
}
