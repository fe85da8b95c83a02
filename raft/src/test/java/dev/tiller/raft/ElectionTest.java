package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.Operation.Outcome;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.raft.model.RecoveryQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionTest {
  @ParameterizedTest(name = "{0} servers, {1} ms each way")
  @CsvSource({"3, 1, 15", "5, 1, 15", "5, 5, 50", "5, 20, 180"})
  void closedConnectionsElectASuccessorInOneTerm(
      int serverCount, long delayMillis, long maxMillis) {
    TestCluster cluster = TestCluster.startCluster(serverCount);
    cluster.network = (_, _, _) -> delayMillis;
    cluster.runFor(1_000);
    long term = cluster.getServer(1).leadingTerm;
    cluster.getServer(1).kill();

    assertThat(cluster.runUntil("a leader", () -> cluster.findLeader() != null))
        .isLessThan(maxMillis);
    assertThat(cluster.findLeader().leadingTerm).isEqualTo(term + 1);
  }

  @Test
  void votersThatDeferredToAStalledCandidateCampaignInTurn() {
    TestCluster cluster = TestCluster.startCluster(5);
    long term = cluster.getServer(1).leadingTerm;
    cluster.getServer(2).diskMillis = 1_000;
    cluster.getServer(1).kill();

    assertThat(cluster.runUntil("a leader", () -> cluster.findLeader() != null)).isLessThan(200);
    assertThat(cluster.getServer(3).leadingTerm).isEqualTo(term + 1);
  }

  /** Nothing has shown beforehand that the disk of the first candidate is slow. */
  @Test
  void stalledCandidateDelaysTheElectionByLessThan120Millis() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.getServer(2).diskMillis = 1_000;
    cluster.getServer(1).kill();

    assertThat(cluster.runUntil("a leader", () -> cluster.findLeader() != null)).isLessThan(120);
  }

  @ParameterizedTest(name = "diskMillis={0} quorumDelayMillis={1}")
  @CsvSource({"150, 0", "1600, 800"})
  void slowVotesElectASuccessorInOneTerm(long diskMillis, long quorumDelayMillis) {
    TestCluster cluster = TestCluster.startCluster(5);
    long term = cluster.getServer(1).leadingTerm;
    for (TestServer server : cluster.servers) {
      server.diskMillis = diskMillis;
      server.runInput(core -> core.setQuorumDelayMillis(quorumDelayMillis));
    }
    cluster.getServer(1).kill();

    assertThat(cluster.awaitLeader().leadingTerm).isEqualTo(term + 1);
  }

  @Test
  void electionThatARecoveringServerVoidsIsRepeatedWithoutATimeout() {
    TestCluster cluster = TestCluster.startCluster(3);
    Peer recovering = cluster.getServer(1).peer;
    long electionTerm = cluster.getServer(1).leadingTerm + 1;
    long requiredTerm = electionTerm + 1;
    cluster.getServer(1).kill();
    cluster.runUntil(
        "both survivors have voted",
        () ->
            cluster.listServers(2, 3).stream()
                .allMatch(server -> server.getStatus().term() == electionTerm));

    for (TestServer server : cluster.listServers(2, 3)) {
      cluster.deliverMessage(
          RaftMessage.newBuilder()
              .setFrom(recovering)
              .setTo(server.peer)
              .setRecoveryQuery(
                  RecoveryQuery.newBuilder().setBootId(77).setRequiredTerm(requiredTerm))
              .build());
    }

    long elapsedMillis =
        cluster.runUntil(
            "a later leader",
            () -> cluster.findLeader() != null && cluster.findLeader().leadingTerm > requiredTerm);
    assertThat(elapsedMillis).isLessThan(300);
  }

  @Test
  void silentLeaderIsReplacedAfterTheElectionTimeout() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.runFor(20_000);
    cluster.getServer(1).crash();

    assertThat(cluster.runUntil("a leader", () -> cluster.findLeader() != null))
        .isBetween(250L, 350L);
  }

  @Test
  void recoveringServerThatAdvancesTheTermDoesNotPostponeTheElection() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.runFor(20_000);
    long term = cluster.getServer(1).leadingTerm;
    TestServer wiped = cluster.getServer(5).wipe();
    cluster.getServer(1).crash();
    cluster.runFor(210);
    wiped.start();

    assertThat(cluster.runUntil("a leader", () -> cluster.findLeader() != null)).isLessThan(160);
    assertThat(cluster.findLeader().leadingTerm).isEqualTo(term + 2);
  }

  @Test
  void uniformlySlowNetworkCausesNoElection() {
    TestCluster cluster = TestCluster.startCluster(5);
    long term = cluster.getServer(1).leadingTerm;
    cluster.network = (_, _, _) -> cluster.random.nextInt(20, 60);
    cluster.runFor(60_000);

    assertThat(cluster.getServer(1).leadingTerm).isEqualTo(term);
  }

  @Test
  void slowDisksStillElectALeader() {
    var cluster = new TestCluster(5, 1);
    cluster.servers.forEach(server -> server.start().diskMillis = 900);

    cluster.commitValue("first");
  }

  @Test
  void oneServerCannotDeposeALeaderThatTheOthersHear() {
    TestCluster cluster = TestCluster.startCluster(3);
    TestServer leader = cluster.getServer(1);
    long term = leader.leadingTerm;
    cluster.blockLink(leader, cluster.getServer(2));
    cluster.runFor(5_000);
    cluster.healNetwork();
    cluster.getServer(3).runInput(core -> core.onPeerDisconnected(1));
    cluster.runFor(1_000);
    cluster.getServer(3).runInput(core -> core.replaceLeader(term));
    cluster.runFor(5_000);

    assertThat(leader.leadingTerm).isEqualTo(term);
  }

  @Test
  void majorityReplacesALeaderThatStillSendsHeartbeats() {
    TestCluster cluster = TestCluster.startCluster(5);
    long term = cluster.getServer(1).leadingTerm;
    cluster.getServer(2).runInput(core -> core.setDeprioritized(true));
    cluster
        .listServers(2, 3, 4)
        .forEach(server -> server.runInput(core -> core.replaceLeader(term)));

    cluster.runFor(60);
    assertThat(cluster.findLeader()).isSameAs(cluster.getServer(3));
  }

  @Test
  void rejectedLeaderCannotOutdateTheCandidateWithFurtherEntries() {
    TestCluster cluster = TestCluster.startCluster(3);
    TestServer rejected = cluster.getServer(1);
    long term = rejected.leadingTerm;
    cluster.listServers(2, 3).forEach(server -> server.runInput(core -> core.rejectLeader(term)));
    cluster.runFor(1);
    cluster.blockLink(rejected, cluster.getServer(2));
    cluster.proposeValue(rejected, "last");
    cluster.healNetwork();
    cluster.runFor(20);

    assertThat(cluster.getServer(2).leadingTerm).isEqualTo(term + 1);
  }

  @Test
  void followerWithTheLastEntryDoesNotWaitForItsTurn() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.isolateServers(cluster.listServers(2, 3));
    cluster.commitValue("last");
    cluster.healNetwork();
    cluster.getServer(1).kill();

    assertThat(cluster.runUntil("a leader", () -> cluster.findLeader() != null)).isLessThan(20);
  }

  @Test
  void deposedLeaderDoesNotReturnIfItsLastEntryDefeatsTheFirstCandidate() {
    TestCluster cluster = TestCluster.startCluster(3);
    TestServer deposed = cluster.getServer(1);
    long term = deposed.leadingTerm;
    cluster.listServers(2, 3).forEach(server -> server.runInput(core -> core.replaceLeader(term)));
    // The entry reaches server 3 between server 2's pre-vote and its vote.
    cluster.runFor(1);
    cluster.blockLink(deposed, cluster.getServer(2));
    cluster.proposeValue(deposed, "last");
    cluster.healNetwork();
    cluster.runUntil("the deposition", () -> deposed.leadingTerm == 0);

    assertThat(cluster.runUntil("a leader", () -> cluster.findLeader() != null))
        .isBetween(100L, 200L);
    assertThat(cluster.findLeader()).isSameAs(cluster.getServer(3));
  }

  @Test
  void leaderThatReceivesNothingStepsDownAndEveryOtherServerGoesOn() {
    TestCluster cluster = TestCluster.startCluster(5);
    TestServer deaf = cluster.getServer(1);
    cluster.servers.forEach(server -> cluster.blockLink(server, deaf));
    cluster.runFor(5_000);
    assertThat(deaf.leadingTerm).isZero();

    cluster.commitValue("after");
    cluster.runFor(10);
    assertThat(cluster.listServers(2, 3, 4, 5))
        .allMatch(server -> cluster.listValues(server).contains("after"));
  }

  @Test
  void serverWithAnOlderLogIsNotElected() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.isolateServers(cluster.listServers(2));
    cluster.commitValue("acknowledged");
    cluster.getServer(1).kill();
    cluster.healNetwork();
    cluster.network = (from, _, message) -> from.getId() == 3 && message.hasVoteRequest() ? 500 : 1;

    assertThat(cluster.awaitLeader()).isSameAs(cluster.getServer(3));
  }

  @Test
  void transferKeepsProposalsInOrderWhenItFails() {
    TestCluster cluster = TestCluster.startCluster(3);
    TestServer leader = cluster.getServer(1);
    cluster.getServer(3).crash();
    long operationId = cluster.submitOperation(leader, new Operation.TransferLeadership(3));
    cluster.proposeValue(leader, "during");
    assertThat(cluster.awaitResult(operationId).outcome()).isEqualTo(Outcome.REFUSED);
    cluster.commitValue("after");

    assertThat(cluster.listValues(leader)).containsExactly("during", "after");
  }

  @Test
  void leaderWithAStalledDiskCommitsAndHandsOver() {
    TestCluster cluster = TestCluster.startCluster(3);
    TestServer stalled = cluster.getServer(1);
    stalled.diskMillis = 60_000;
    cluster.commitValue("on the followers");
    stalled.runInput(core -> core.replaceLeader(stalled.leadingTerm));
    cluster.runFor(20);

    assertThat(cluster.findLeader()).isNotNull().isNotSameAs(stalled);
  }
}
