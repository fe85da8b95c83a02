package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the servers that a forced recovery has left out do when they start. */
class EpochProbeTest {
  private final TestCluster cluster = TestCluster.startCluster(5);

  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(longs = {1, 450})
  void formerMajorityElectsNoLeader(long survivorDelayMillis) {
    recoverIntentionally(4, 5);
    cluster.network =
        (from, to, _) -> (from.getId() > 3) == (to.getId() > 3) ? 1 : survivorDelayMillis;

    cluster.listServers(1, 2, 3).forEach(TestServer::start);

    assertNoLeaderAmong(1, 2, 3);
    assertThat(cluster.listServers(1, 2, 3))
        .allMatch(server -> server.getStatus().laterEpochMember().getId() > 3);
    cluster.commitValue("the survivors continue");
  }

  @ParameterizedTest(name = "unawareCount={0}")
  @ValueSource(ints = {1, 2})
  void oneServerThatReachesASurvivorIsEnough(int unawareCount) {
    recoverIntentionally(4, 5);
    for (TestServer survivor : cluster.listServers(4, 5)) {
      cluster.servers.subList(0, unawareCount).forEach(old -> cluster.blockLink(survivor, old));
    }

    cluster.listServers(1, 2, 3).forEach(TestServer::start);

    assertNoLeaderAmong(1, 2, 3);
  }

  @Test
  void restartedSurvivorWithoutAQuorumStillStopsTheFormerMajority() {
    recoverIntentionally(4, 5);
    cluster.getServer(4).crash();
    cluster.getServer(5).reboot().start();

    cluster.listServers(1, 2, 3).forEach(TestServer::start);

    assertNoLeaderAmong(1, 2, 3);
  }

  @Test
  void formerSoleVoterDoesNotElectItselfBesideItsRecoveredNonVoter() {
    TestCluster small = TestCluster.startCluster(1);
    TestServer nonVoter = small.createServer(2, "s2").start();
    small.executeOperation(new Operation.AddServer(2, "s2", false));
    small.runFor(500);
    TestServer voter = small.getServer(1).crash();
    nonVoter.forceMembership(List.of(nonVoter)).start();
    small.commitValue("new history");

    voter.start();

    assertThat(small.tryRunUntil(() -> voter.leadingTerm != 0, 10_000)).isFalse();
    assertThat(voter.getStatus().laterEpochMember()).isEqualTo(nonVoter.peer);
  }

  @Test
  void answerAfterTheTimeoutCountsUntilThereIsALeader() {
    recoverIntentionally(4, 5);
    cluster.isolateServers(cluster.listServers(4, 5));
    cluster.listServers(1, 2).forEach(TestServer::start);
    cluster.runFor(5_000);
    cluster.healNetwork();
    cluster.runFor(200);
    cluster.isolateServers(cluster.listServers(4, 5));

    cluster.getServer(3).start();

    assertNoLeaderAmong(1, 2, 3);
  }

  @Test
  void mistakenRecoveryOfOneServerAllowsRollingRestartsOfTheOthers() {
    recoverByMistake();

    for (int restartCount = 0; restartCount < 8; restartCount++) {
      TestServer server = cluster.getServer(1 + restartCount % 4).kill();
      // The answer of server 5 arrives before the leader's first heartbeat.
      cluster.listServers(1, 2, 3, 4).forEach(other -> cluster.blockLink(other, server));
      cluster.runFor(10);
      server.start();
      cluster.runUntil("the answer", () -> server.getStatus().laterEpochMember() != null);
      cluster.healNetwork();
      cluster.runUntil("a leader", () -> server.getStatus().leaderId() != 0);
      assertThat(server.getStatus().laterEpochMember()).isNull();
    }
  }

  @Test
  void overrideLastsUntilTheServerHasALeader() {
    recoverByMistake();
    List<TestServer> others = cluster.listServers(1, 2, 3, 4);
    others.forEach(TestServer::crash);
    for (TestServer server : cluster.listServers(1, 2, 3)) {
      server.disk.hardState = server.disk.hardState.toBuilder().setKeepsEpoch(true).build();
    }

    others.forEach(TestServer::start);
    cluster.runFor(3_000);
    assertThat(others).allMatch(server -> server.getStatus().leaderId() != 0);

    others.forEach(TestServer::crash);
    others.forEach(TestServer::start);
    assertNoLeaderAmong(1, 2, 3, 4);
  }

  @ParameterizedTest(name = "startedSurvivorCount={0}")
  @ValueSource(ints = {1, 2})
  void formerMajorityElectsNoLeaderBeforeTheEpochHasBegun(int startedSurvivorCount) {
    cluster.servers.forEach(TestServer::crash);
    List<TestServer> survivors = cluster.listServers(4, 5);
    survivors.forEach(server -> server.forceMembership(survivors));
    cluster.network = (from, _, message) -> from.getId() > 3 && message.hasVoteRequest() ? -1 : 1;

    cluster.listServers(1, 2, 3).forEach(TestServer::start);
    survivors.subList(0, startedSurvivorCount).forEach(TestServer::start);

    assertNoLeaderAmong(1, 2, 3);
    cluster.network = (_, _, _) -> 1;
    survivors.subList(startedSurvivorCount, 2).forEach(TestServer::start);
    assertThat(cluster.awaitLeader().getId()).isGreaterThan(3);
  }

  @ParameterizedTest(name = "stoppedId={0}")
  @ValueSource(ints = {1, 5})
  void recoveryStopsNoServerWhileOneOfItsSurvivorsRunsInTheFormerEpoch(int stoppedId) {
    cluster.servers.forEach(TestServer::crash);
    cluster.getServer(4).forceMembership(cluster.listServers(3, 4)).start();
    cluster.runFor(1_000);

    cluster.listServers(2, 3, 6 - stoppedId).forEach(TestServer::start);

    assertThat(cluster.awaitLeader().getId()).isNotEqualTo(4);
  }

  @Test
  void pendingRecoveryWhoseOtherSurvivorIsDownAllowsTheRestartOfAFollower() {
    cluster.getServer(5).crash();
    cluster.getServer(4).forceMembership(cluster.listServers(4, 5)).start();
    TestServer leader = cluster.awaitLeader();
    TestServer follower = cluster.getServer(leader.getId() % 3 + 1).kill();
    cluster.blockLink(leader, follower);
    follower.start();
    cluster.runUntil("the answer", () -> follower.getStatus().laterEpochMember() != null);

    cluster.healNetwork();

    cluster.commitValue("the former epoch continues");
    assertThat(follower.getStatus().laterEpochMember()).isNull();
  }

  @Test
  void probeDelaysAnElectionOnlyWhileAMemberIsSilent() {
    long timeoutMillis = RaftOptions.Timing.DEFAULT.getProbeTimeoutMillis();

    assertThat(measureRestartMillis(1, 2, 3, 4, 5)).isLessThan(400);
    assertThat(measureRestartMillis(1, 2, 3)).isBetween(timeoutMillis, timeoutMillis + 100);
  }

  private long measureRestartMillis(int... serverIds) {
    cluster.servers.forEach(TestServer::crash);
    cluster.listServers(serverIds).forEach(TestServer::start);
    return cluster.runUntil("a leader", () -> cluster.findLeader() != null);
  }

  private void recoverIntentionally(int... survivorIds) {
    cluster.servers.forEach(TestServer::crash);
    List<TestServer> survivors = cluster.listServers(survivorIds);
    survivors.forEach(server -> server.forceMembership(survivors).start());
    cluster.commitValue("new history");
  }

  private void recoverByMistake() {
    TestServer mistaken = cluster.getServer(5);
    mistaken.forceMembership(List.of(mistaken)).start();
    cluster.runUntil("the new epoch", () -> mistaken.leadingTerm != 0);
  }

  private void assertNoLeaderAmong(int... serverIds) {
    List<TestServer> servers = cluster.listServers(serverIds);
    assertThat(
            cluster.tryRunUntil(
                () -> servers.stream().anyMatch(server -> server.leadingTerm != 0), 10_000))
        .as("a server of the former epoch leads")
        .isFalse();
  }
}
