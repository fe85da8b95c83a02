package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SaturatedLinkTest {
  private static final long SLOW_BITS_PER_SECOND = 20_000_000;
  private static final int LARGE_COMMAND_BYTES = 250_000;

  @Test
  void largeJobsOnSlowLinksCauseNoElection() {
    // Without LargeTransfer, about two of three histories have an election, and a seed's history
    // changes with the code.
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
  @ExpectedToFail(
      value = "N271: renewals wait behind large commands, and healthy leaders are replaced",
      withExceptions = Violation.class)
  void shortestLeaseOutlastsLargeJobsOnSlowLinks() {
    // About two of three histories lose a lease, and a seed's history changes with the code.
    for (long seed = 1; seed <= 12; seed++) {
      var cluster = new Cluster(Cluster.Options.createDefault(seed, 5, 40));
      cluster.start();
      cluster.runFor(6 * SECOND);
      var spec = DirectedTest.setLease(Jobs.createService("service", 40), 5_000);
      var _ = cluster.clients.submitCommand(Jobs.putJob(spec));
      cluster.runFor(3 * SECOND);
      assertThat(cluster.tasks.getRunning("service")).hasSize(40);
      cluster.tasks.mustKeepLease = _ -> true;
      cluster.network.uplinkBitsPerSecond = 8_000_000;

      submitJobs(cluster, LARGE_COMMAND_BYTES);
      cluster.runFor(10 * SECOND);
    }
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

  /** Submits 40 jobs to five servers within 4 s. */
  private static void submitJobs(Cluster cluster, int commandBytes) {
    for (int index = 0; index < 40; index++) {
      Server server = cluster.servers.get(index % 5);
      // The arguments differ, because equal content is stored once.
      String argument = Character.toString('a' + index).repeat(commandBytes / 2);
      var spec = Jobs.createService("job-" + index, 0);
      spec.getTaskBuilder().addCommand("a" + argument).addCommand("b" + argument);
      cluster.clients.sendWrite(cluster.clients.createWrite(Jobs.putJob(spec)), server);
      cluster.runFor(SECOND / 10);
    }
  }
}
