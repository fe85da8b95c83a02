package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SaturatedLinkTest {
  private static final long SLOW_BITS_PER_SECOND = 20_000_000;
  private static final int LARGE_COMMAND_BYTES = 250_000;

  @Test
  void largeJobsOnSlowLinksCauseNoElection() {
    // If reports wait behind entries, about two of three histories have an election, and a seed's
    // history changes with the code.
    assertThat(
            LongStream.rangeClosed(1, 12)
                .anyMatch(
                    seed -> countElections(seed, SLOW_BITS_PER_SECOND, LARGE_COMMAND_BYTES) > 0))
        .as("a run has an election")
        .isFalse();
  }

  @Test
  void leaderThatLosesPowerDuringALargeTransferIsReplacedWithin700Milliseconds() {
    Cluster cluster = startCluster(1, SLOW_BITS_PER_SECOND);
    submitJobs(cluster, LARGE_COMMAND_BYTES);
    Server leader = cluster.findLeader();
    leader.losePower();
    // The frames that the simulated uplink has queued still arrive.
    cluster.runFor(SECOND / 2);

    cluster.runUntil(
        "another server leads",
        SECOND * 7 / 10,
        () -> cluster.findLeader() != null && cluster.findLeader().id != leader.id);
  }

  @Test
  void smallJobsOnSlowLinksCauseNoElection() {
    assertThat(countElections(1, SLOW_BITS_PER_SECOND, 100)).isZero();
  }

  @Test
  void largeJobsOnFastLinksCauseNoElection() {
    assertThat(countElections(1, 1_000_000_000, LARGE_COMMAND_BYTES)).isZero();
  }

  @Test
  void shortestLeaseOutlastsLargeJobsOnSlowLinks() {
    for (long seed = 1; seed <= 12; seed++) {
      Cluster cluster = startClusterWithShortLeases(seed, 8_000_000);

      submitJobs(cluster, LARGE_COMMAND_BYTES);
      cluster.runFor(10 * SECOND);
    }
  }

  /** Each job occupies the leader's uplink for 1 s. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void shortestLeaseCausesNoElectionOnSaturatedLinks(long seed) {
    Cluster cluster = startClusterWithShortLeases(seed, 8_000_000);
    long initialTerm = cluster.committedLog.getLastTerm();

    submitRandomJobs(cluster, 100);

    assertThat(cluster.committedLog.getLastTerm()).isEqualTo(initialTerm);
  }

  @Test
  void shortestLeaseOutlastsALeaderThatDropsRenewalsOnSaturatedLinks() {
    Cluster cluster = startClusterWithShortLeases(1, 14_000_000);
    submitRandomJobs(cluster, 30);
    Server leader = cluster.findLeader();

    var _ = new Faults(cluster).dropBatches(leader);
    submitRandomJobs(cluster, 70);

    assertThat(cluster.findLeader()).isNotIn(null, leader);
  }

  @Test
  void shortestLeaseOutlastsAFaultyMinorityOnSaturatedLinks() {
    // Without promises two of three histories lost a lease, and a seed's history changes with the
    // code.
    for (long seed = 1; seed <= 24; seed++) {
      Cluster cluster = startClusterWithShortLeases(seed, 8_000_000);
      submitRandomJobs(cluster, 30);
      var faults = new Faults(cluster);

      var _ = faults.dropBatches(cluster.getFollowers().getFirst());
      var _ = faults.ignoreRenewals(cluster.findLeader());
      submitRandomJobs(cluster, 70);
    }
  }

  @Test
  @ExpectedToFail(
      value = "N23: the log is first in, first out, and a leader that stalls for 2 s is replaced",
      withExceptions = AssertionError.class)
  void jobWhoseReplicationTakesThreeSecondsCausesNoElection() {
    Cluster cluster = startCluster(1, 2_700_000);
    long initialTerm = cluster.committedLog.getLastTerm();

    submitRandomJobs(cluster, 100);

    assertThat(cluster.committedLog.getLastTerm()).isEqualTo(initialTerm);
  }

  /** The run fails if one of the 40 tasks stops because of its lease. */
  private static Cluster startClusterWithShortLeases(long seed, long uplinkBitsPerSecond) {
    var cluster = new Cluster(Cluster.Options.createDefault(seed, 5, 40));
    cluster.start();
    cluster.runFor(6 * SECOND);
    var spec = DirectedTest.setLease(Jobs.createService("service", 40), 5_000);
    var _ = cluster.clients.submitCommand(Jobs.putJob(spec));
    cluster.runFor(3 * SECOND);
    assertThat(cluster.tasks.getRunning("service")).hasSize(40);
    cluster.tasks.mustKeepLease = _ -> true;
    cluster.network.uplinkBitsPerSecond = uplinkBitsPerSecond;
    return cluster;
  }

  private static long countElections(long seed, long uplinkBitsPerSecond, int commandBytes) {
    Cluster cluster = startCluster(seed, uplinkBitsPerSecond);
    long initialTerm = cluster.committedLog.getLastTerm();
    submitJobs(cluster, commandBytes);
    cluster.runFor(10 * SECOND);
    return cluster.committedLog.getLastTerm() - initialTerm;
  }

  private static Cluster startCluster(long seed, long uplinkBitsPerSecond) {
    var cluster = new Cluster(Cluster.Options.createDefault(seed, 5, 1));
    cluster.start();
    cluster.runFor(6 * SECOND);
    cluster.network.uplinkBitsPerSecond = uplinkBitsPerSecond;
    return cluster;
  }

  /** Submits 40 jobs within 4 s. The chunks of each repeat, so its entry has about 60 kB. */
  private static void submitJobs(Cluster cluster, int commandBytes) {
    for (int index = 0; index < 40; index++) {
      // The arguments differ, because equal content is stored once.
      String argument = Character.toString('a' + index).repeat(commandBytes / 2);
      submitJob(cluster, index, "a" + argument, "b" + argument);
    }
  }

  /** Each job's entry has LARGE_COMMAND_BYTES, because no chunk of its content repeats. */
  private static void submitRandomJobs(Cluster cluster, int jobCount) {
    var random = new Random(cluster.events.getNowNanos());
    var bytes = new byte[LARGE_COMMAND_BYTES / 4];
    Supplier<String> createArgument =
        () -> {
          random.nextBytes(bytes);
          return HexFormat.of().formatHex(bytes);
        };
    for (int index = 0; index < jobCount; index++) {
      submitJob(cluster, index, createArgument.get(), createArgument.get());
    }
  }

  private static void submitJob(Cluster cluster, int index, String... command) {
    var spec = Jobs.createService("job-" + index, 0);
    spec.getTaskBuilder().addAllCommand(List.of(command));
    cluster.clients.sendWrite(
        cluster.clients.createWrite(Jobs.putJob(spec)), cluster.servers.get(index % 5));
    cluster.runFor(SECOND / 10);
  }
}
