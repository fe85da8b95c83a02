package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster whose disks are all slow keeps its leader and its tasks, and elects in one term. */
class SlowDisksTest extends DirectedTest {
  private static final long WRITE_INTERVAL_NANOS = 50 * MILLISECOND;

  enum LeaderFault {
    KILL,
    POWER_LOSS,
    SHUTDOWN,
    ISOLATION
  }

  /** The default size, so that a new segment is as rare as in production. */
  @Override
  void configureCluster() {
    cluster.segmentBytes = 4 << 20;
  }

  @ParameterizedTest(name = "serverCount={0} syncMillis={1} fault={2}")
  @CsvSource({
    "5, 800, KILL",
    "5, 800, POWER_LOSS",
    "5, 800, SHUTDOWN",
    "5, 800, ISOLATION",
    "3, 800, KILL",
    "3, 800, SHUTDOWN",
    "7, 800, KILL",
    "5, 250, KILL",
    "5, 100, POWER_LOSS"
  })
  void writesResumeWithinASecondAndTwelveSyncs(
      int serverCount, long syncMillis, LeaderFault fault) {
    startWithSlowDisks(serverCount, syncMillis);
    Server leader = cluster.findLeader();
    long term = leader.getLog().getStatus().term();
    List<Server> followers = cluster.getFollowers();

    Runnable undo = injectFault(leader, fault);

    assertThat(measureLongestGapNanos(followers, 30 * SECOND))
        .isLessThan(SECOND + 12 * syncMillis * MILLISECOND);
    assertThat(cluster.committedLog.getLastTerm()).isEqualTo(term + 1);
    assertThat(getRuns("service")).hasSize(4);
    cluster.servers.forEach(server -> server.disk.syncNanos = 0);
    undo.run();
  }

  /** A leader with uncompiled code stalls like this, for far less time than an election takes. */
  @Test
  @ExpectedToFail(
      value = "N1181: the first stall of a new leader's thread causes a second election",
      withExceptions = AssertionError.class)
  void newLeaderStaysThroughAStallThatIsShorterThanAnElection() {
    startWithSlowDisks(5, 800);
    Server leader = cluster.findLeader();
    long term = cluster.committedLog.getLastTerm();
    leader.crashProcess(true);
    awaitOtherLeader(leader, 15 * SECOND);

    Runnable resume = MinorityFault.STUCK_REPLICA.inject(cluster, cluster.findLeader());
    cluster.runFor(1_100 * MILLISECOND);
    resume.run();
    cluster.runFor(15 * SECOND);
    cluster.servers.forEach(server -> server.disk.syncNanos = 0);
    leader.start();

    assertThat(cluster.committedLog.getLastTerm()).isEqualTo(term + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {800, 1_500})
  void slowDisksAloneCauseNoElectionAndTakeNoServerOutOfService(long syncMillis) {
    startWithSlowDisks(5, syncMillis);
    long term = cluster.committedLog.getLastTerm();

    for (int count = 0; count < 60; count++) {
      var _ = measureLongestGapNanos(cluster.servers, SECOND / 2);
      assertThat(cluster.servers).allMatch(Server::isServing);
    }

    assertThat(cluster.committedLog.getLastTerm()).isEqualTo(term);
    cluster.servers.forEach(server -> server.disk.syncNanos = 0);
  }

  @Test
  void writesResumeWithinTwoSecondsOfTheEndOfAStall() {
    startCluster(5, 2);
    runJob(Jobs.createService("service", 4));
    for (int round = 0; round < 3; round++) {
      Runnable resume = faults.stallAllDisks();
      var _ = measureLongestGapNanos(cluster.servers, 25 * SECOND);
      resume.run();

      assertThat(measureLongestGapNanos(cluster.servers, 20 * SECOND)).isLessThan(2 * SECOND);
    }
  }

  /**
   * N1642. The short lease ends before its renewal commits, so its worker always needs promises.
   */
  @Test
  void promisesToOneWorkerPostponeNoLossOfAnother() {
    startCluster(3, 3);
    runJob(Jobs.createService("service", 1));
    Machine dead = getRunning("service").getFirst().machine;
    runJob(setLease(Jobs.createSystemJob("bystander"), 5_000));
    cluster.servers.forEach(server -> server.disk.syncNanos = 800 * MILLISECOND);
    cluster.runFor(10 * SECOND);
    dead.crashMachine();

    cluster.runUntil("the replacement starts", 35 * SECOND, () -> getRuns("service").size() == 2);

    assertThat(cluster.servers)
        .anyMatch(server -> server.getNode().getStatus().findPromiseRemainingMillis().isPresent());
    assertThat(getRunning("bystander")).hasSize(2);
    cluster.servers.forEach(server -> server.disk.syncNanos = 0);
    dead.start();
  }

  private void startWithSlowDisks(int serverCount, long syncMillis) {
    startCluster(serverCount, 2);
    runJob(Jobs.createService("service", 4));
    cluster.runFor(10 * SECOND);
    requireAllLeases();
    long term = cluster.committedLog.getLastTerm();
    cluster.servers.forEach(server -> server.disk.syncNanos = syncMillis * MILLISECOND);
    var _ = measureLongestGapNanos(cluster.servers, 8 * SECOND);
    assertThat(cluster.committedLog.getLastTerm()).isEqualTo(term);
  }

  /** Returns the undo. */
  private Runnable injectFault(Server leader, LeaderFault fault) {
    switch (fault) {
      case KILL -> leader.crashProcess(true);
      case POWER_LOSS -> leader.losePower();
      case SHUTDOWN -> {
        var _ =
            leader
                .getNode()
                .beginShutdown()
                .thenRun(() -> cluster.events.scheduleAction(0, () -> leader.crashProcess(true)));
      }
      case ISOLATION -> {
        return faults.isolateHost(leader.hostId);
      }
    }
    return leader::start;
  }

  /** Sends writes to {@code servers}, and returns the longest time without an acknowledgement. */
  private long measureLongestGapNanos(List<Server> servers, long durationNanos) {
    List<Clients.Write> pendingWrites = new ArrayList<>();
    long gapNanos = 0;
    long maxGapNanos = 0;
    for (int count = 0; count < durationNanos / WRITE_INTERVAL_NANOS; count++) {
      pendingWrites.add(
          cluster.clients.createWrite(Jobs.putJob(Jobs.createService("job-" + count % 8, 0))));
      cluster.clients.sendWrite(pendingWrites.getLast(), cluster.events.drawElement(servers));
      cluster.runFor(WRITE_INTERVAL_NANOS);
      boolean isAcknowledged = pendingWrites.removeIf(write -> write.result != null);
      gapNanos = isAcknowledged ? 0 : gapNanos + WRITE_INTERVAL_NANOS;
      maxGapNanos = Math.max(maxGapNanos, gapNanos);
    }
    return maxGapNanos;
  }
}
