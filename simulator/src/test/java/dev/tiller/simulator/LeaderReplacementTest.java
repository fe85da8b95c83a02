package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.context.ServerEnvironment.Component;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P5: a faulty minority cannot keep the cluster from getting a leader that works. */
class LeaderReplacementTest extends DirectedTest {
  private void startWithAService(int serverCount) {
    startCluster(serverCount, 8);
    runJob(setLease(setCpu(Jobs.createService("service", 8), 3_000), 10_000));
    cluster.runFor(5 * SECOND);
    requireAllLeases();
  }

  /** Packet loss delivers the leader's entries in bursts, which a follower needs time to apply. */
  @ParameterizedTest
  @ValueSource(ints = {2, 60})
  void followersThatLagBecauseOfTheLeaderReplaceIt(int burstEntryCount) {
    startWithAService(3);
    Server leader = cluster.findLeader();
    List<Server> followers = cluster.getFollowers();
    Runnable undo = faults.dropBatches(leader);
    followers.forEach(server -> faults.slowThread(server, Component.REPLICA, MILLISECOND));
    long startNanos = cluster.events.getNowNanos();

    while (cluster.findLeader() == null || cluster.findLeader().equals(leader)) {
      assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(6 * SECOND);
      // Each follower in turn lags, while the other one completes the quorum.
      for (Server follower : followers) {
        Runnable deliver = follower.getLog().withholdEntries();
        for (int count = 0; count < burstEntryCount; count++) {
          var _ = cluster.clients.readState(leader);
          cluster.runFor(360 * MILLISECOND / burstEntryCount);
        }
        deliver.run();
      }
    }
    undo.run();
  }

  @Test
  void followersThatFindTheMajorityAtDifferentTimesReplaceTheLeader() {
    startWithAService(3);
    Server leader = cluster.findLeader();
    Server early = cluster.getFollowers().getFirst();
    Runnable undo = faults.delayMessages(leader, PeerMessage::hasDecisions);
    Runnable revealStall =
        Faults.addFilter(
            cluster.getFollowers().getLast().inboundFilters,
            message ->
                message.hasStatus()
                    ? message.toBuilder()
                        .setStatus(message.getStatus().toBuilder().clearStalledTerm())
                        .build()
                    : message);
    cluster.runUntil(
        "one follower rejects the leader",
        3 * SECOND,
        () -> early.getNode().getCounters().leaderReplacements.sum() > 0);
    cluster.runFor(2200 * MILLISECOND);

    revealStall.run();

    awaitOtherLeader(leader, 700 * MILLISECOND);
    undo.run();
  }

  @Test
  void serverWithAStuckReplicaThreadIsNotElected() {
    startWithAService(5);
    Server leader = cluster.findLeader();
    Runnable resume = getFollower().getThread(Component.REPLICA).pauseThread();
    cluster.runFor(600 * MILLISECOND);

    leader.crashProcess(true);

    awaitOtherLeader(leader, 300 * MILLISECOND);
    resume.run();
    leader.start();
  }

  /** It wins despite its rank if no other follower holds the last entry. */
  @Test
  void serverWithAStuckReplicaThreadPassesLeadershipOnAtOnce() {
    startWithAService(5);
    Server stuck = getFollower();
    long term = cluster.committedLog.getLastTerm();
    Runnable resume = stuck.getThread(Component.REPLICA).pauseThread();
    cluster.runFor(2500 * MILLISECOND);

    var _ = cluster.findLeader().getLog().transferLeadership(stuck.id);

    cluster.runUntil(
        "a later leader works",
        300 * MILLISECOND,
        () -> cluster.getState().getHead().getTerm() > term);
    assertThat(cluster.committedLog.getLastTerm()).isEqualTo(term + 2);
    resume.run();
  }

  /** Its clock may be too fast. */
  @Test
  void leaderThatFindsRecentRenewalsLateIsReplaced() {
    startWithAService(5);
    Server leader = cluster.findLeader();
    Runnable undo =
        Faults.filterBatches(leader, batch -> batch.toBuilder().setWaitedNanos(5 * SECOND).build());

    awaitOtherLeader(leader, 5 * SECOND);
    cluster.runFor(10 * SECOND);
    undo.run();
  }

  @Test
  void shortestLeaseOutlastsAFaultyMinority() {
    startCluster(5, 40);
    runJob(setLease(Jobs.createService("service", 40), 5_000));
    requireAllLeases();

    for (int round = 0; round < 10; round++) {
      Runnable repair =
          Faults.combineUndos(
              List.of(
                  faults.dropBatches(getFollower()), faults.ignoreRenewals(cluster.findLeader())));
      cluster.runFor(10 * SECOND);
      repair.run();
      cluster.runFor(35 * SECOND);
    }
  }

  /** The pause lengthens the timeouts, but passed barriers show that the cluster is fast again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shortestLeaseOutlastsAFaultyLeaderJustAfterAPauseOfAMajority(boolean dropsBatches) {
    startCluster(5, 40);
    runJob(setLease(Jobs.createService("service", 40), 5_000));
    requireAllLeases();
    Runnable resume =
        Faults.combineUndos(
            cluster.servers.subList(0, 3).stream().map(faults::pauseServer).toList());
    cluster.runFor(SECOND);
    resume.run();
    cluster.runFor(2 * SECOND);
    Server leader = cluster.findLeader();

    Runnable undo = dropsBatches ? faults.dropBatches(leader) : faults.ignoreRenewals(leader);

    awaitOtherLeader(leader, 2 * SECOND);
    cluster.runFor(10 * SECOND);
    undo.run();
  }

  @Test
  void stallTimeoutIsShortOnlyWhileATaskHasAShortLease() {
    startCluster(5, 40);
    runJob(setLease(Jobs.createService("service", 4), 5_000));
    runJob(Jobs.createService("service", 4));
    Server leader = cluster.findLeader();

    Runnable undo = faults.dropBatches(leader);
    cluster.runFor(1900 * MILLISECOND);

    assertThat(cluster.findLeader()).isSameAs(leader);
    awaitOtherLeader(leader, 2 * SECOND);
    undo.run();
  }

  /** The election timeout is longest after a start, and passes slowly with coalesced ticks. */
  @Test
  void leaderThatRebootsBeforeItIsFoundSilentIsReplacedAtOnce() {
    Cluster.Options options = Cluster.Options.createDefault(1, 3, 1);
    cluster =
        new Cluster(
                new Cluster.Options(
                    options.seed(),
                    options.serverCount(),
                    options.workerCount(),
                    /* tickMillis= */ 45,
                    options.latencyNanos(),
                    options.wallOriginMillis(),
                    options.minFetchLagEntryCount()))
            .start();
    Server leader = cluster.findLeader();

    leader.losePower();
    cluster.runFor(100 * MILLISECOND);
    leader.start();

    awaitOtherLeader(leader, SECOND);
  }

  @Test
  void twoFaultyServersDoNotAlternateAsLeader() {
    startWithAService(5);
    List<Server> faulty = List.of(cluster.getServer(1), cluster.getServer(2));
    assertThat(cluster.findLeader()).isIn(faulty);
    Runnable undo = Faults.combineUndos(faulty.stream().map(faults::dropBatches).toList());

    cluster.runFor(15 * SECOND);

    assertThat(cluster.findLeader()).isNotIn(faulty);
    undo.run();
  }
}
