package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.Operation.AddServer;
import dev.tiller.raft.Operation.Outcome;
import dev.tiller.raft.Operation.RemoveServer;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
  @Test
  void concurrentChangesOfDifferentServersAllLast() {
    TestCluster cluster = TestCluster.startCluster(3);
    TestServer leader = cluster.getServer(1);
    for (int round = 0; round < 20; round++) {
      List<Long> operationIds = new ArrayList<>();
      List<Integer> expectedIds = new ArrayList<>();
      for (int serverId = 10; serverId < 14; serverId++) {
        boolean isAdded = (round + serverId) % 2 == 0;
        operationIds.add(
            cluster.submitOperation(
                leader,
                isAdded
                    ? new AddServer(serverId, "absent" + serverId, false)
                    : new RemoveServer(serverId)));
        if (isAdded) {
          expectedIds.add(serverId);
        }
      }
      operationIds.forEach(id ->
          assertThat(cluster.awaitResult(id).outcome()).isIn(Outcome.APPLIED, Outcome.UNCHANGED));
      assertThat(leader.getStatus().membership().getNonVotersList())
          .extracting(Peer::getId)
          .containsExactlyInAnyOrderElementsOf(expectedIds);
    }
  }

  @Test
  void removedServerIsAddedAgainWithinOneTerm() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.commitValue("before");
    // A new server rejects the first request, so its session is no longer the first.
    TestServer added = cluster.addVoter(4, "s4");
    cluster.executeOperation(new RemoveServer(4));
    cluster.commitValue("between");

    long operationId = cluster.submitOperation(cluster.findLeader(), new AddServer(4, "s4", true));

    assertThat(cluster.awaitResult(operationId).outcome()).isEqualTo(Outcome.APPLIED);
    cluster.runFor(100);
    assertThat(added.getStatus().membership().getVotersCount()).isEqualTo(4);
  }

  @Test
  void serverVotesForCandidateThatItsMembershipLacks() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.electLeader(cluster.getServer(2));
    cluster.blockLink(cluster.getServer(2), cluster.getServer(1));
    TestServer added = cluster.addVoter(4, "s4");
    cluster.executeOperation(new RemoveServer(3));
    cluster.getServer(3).kill();
    cluster.getServer(2).kill();
    cluster.healNetwork();

    assertThat(cluster.awaitLeader()).isSameAs(added);
    cluster.commitValue("after");
  }

  @Test
  void removedIncarnationDoesNotVouchForItsSuccessor() {
    TestCluster cluster = TestCluster.startCluster(3);
    TestServer removed = cluster.getServer(3).kill();
    cluster.executeOperation(new RemoveServer(3));
    TestServer successor = cluster.addVoter(3, "s3-new");
    removed.start();
    cluster.commitValue("acknowledged");
    cluster.runFor(100);

    // Server 2 tells the wiped server of the current membership, but the new server 3 is silent.
    cluster.isolateServers(List.of(successor));
    TestServer wiped = cluster.getServer(1).wipe().start();
    cluster.runFor(5_000);
    assertThat(wiped.getStatus().recovery().stage()).isEqualTo(RaftStatus.RecoveryStage.ANSWERS);
    cluster.isolateServers(cluster.listServers(2));
    wiped.wipe().start();
    cluster.runFor(5_000);
    assertThat(cluster.findLeader()).isNull();

    cluster.healNetwork();
    cluster.commitValue("after");
    cluster.runUntil("the recovery", wiped::isRecovered);
    assertThat(cluster.listValues(wiped)).contains("acknowledged");
  }

  @Test
  void wipedServerRejoinsAfterAllItsConfiguredPeersWereReplaced() {
    TestCluster cluster = TestCluster.startCluster(3);
    for (int serverId = 2; serverId <= 3; serverId++) {
      cluster.addVoter(serverId + 2, "s" + (serverId + 2));
      cluster.executeOperation(new RemoveServer(serverId));
      cluster.getServer(serverId).kill();
    }
    cluster.commitValue("acknowledged");
    TestServer wiped = cluster.getServer(1).wipe().start();

    cluster.runUntil(
        "the recovery",
        () -> wiped.isRecovered() && cluster.listValues(wiped).contains("acknowledged"));
  }

  @Test
  void newDirectoryReplacesLostOneWithoutAnOperation() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.commitValue("before");
    cluster.getServer(3).kill();
    TestServer successor = cluster.createServer(3, "s3").start();
    cluster.runFor(1_000);
    assertThat(successor.getStatus().membership().getVotersList())
        .contains(successor.peer)
        .hasSize(3);

    cluster.getServer(1).kill();
    cluster.commitValue("after");
    assertThat(cluster.listValues(cluster.awaitLeader())).containsExactly("before", "after");
  }

  @Test
  void nonVoterReceivesTheLogOnceItStartsAndCountsForNoQuorum() {
    TestCluster cluster = TestCluster.startCluster(2);
    cluster.executeOperation(new AddServer(3, "s3", false));
    cluster.commitValue("before");
    TestServer nonVoter = cluster.createServer(3, "s3").start();
    cluster.runUntil("the log", () -> cluster.listValues(nonVoter).contains("before"));

    cluster.getServer(2).kill();
    cluster.proposeValue(cluster.getServer(1), "without quorum");
    cluster.runFor(5_000);
    assertThat(cluster.listValues(cluster.getServer(1))).containsExactly("before");
    assertThat(cluster.findLeader()).isNull();
  }

  @Test
  void leaderThatRemovesItselfHandsOver() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.executeOperation(new RemoveServer(1));

    long elapsedMillis =
        cluster.runUntil(
            "a successor", () -> cluster.findLeader() != null && cluster.findLeader().getId() != 1);
    assertThat(elapsedMillis).isLessThan(50);
  }

  @Test
  void removedLeaderFinishesItsRemovalIfOnlyItHoldsTheLastEntry() {
    TestCluster cluster = TestCluster.startCluster(2);
    TestServer leader = cluster.getServer(1);
    cluster.network =
        (_, _, message) ->
            message.getAppendRequest().getEntriesList().stream()
                    .anyMatch(entry ->
                        entry.getMembership().getVotersCount() == 1
                            && !Memberships.isJoint(entry.getMembership()))
                ? -1
                : 1;
    cluster.submitOperation(leader, new RemoveServer(1));
    cluster.runFor(100);
    leader.crash();
    cluster.network = (_, _, _) -> 1;
    leader.start();

    cluster.runUntil("server 2 to lead", () -> cluster.findLeader() == cluster.getServer(2));
  }

  @Test
  void jointMembershipNeedsBothMajorities() {
    TestCluster cluster = TestCluster.startCluster(4);
    TestServer leader = cluster.getServer(1);
    cluster.network =
        (_, to, message) ->
            to.getId() >= 3 && message.getAppendRequest().getEntriesCount() > 0 ? -1 : 10;
    long operationId = cluster.submitOperation(leader, new RemoveServer(4));
    cluster.runFor(1_000);
    assertThat(cluster.results).doesNotContainKey(operationId);

    // Servers 1 and 2 are a majority of the new voters, but not of the old ones.
    cluster.isolateServers(cluster.listServers(1, 2));
    leader.crash().start();
    cluster.runFor(10_000);
    assertThat(cluster.getServer(2).getStatus().term())
        .isEqualTo(cluster.getServer(3).getStatus().term());
  }

  @Test
  void deposedLeaderDoesNotReportAnUnchangedMembership() {
    TestCluster cluster = TestCluster.startCluster(3);
    TestServer deposed = cluster.getServer(1);
    cluster.isolateServers(List.of(deposed));

    long operationId = cluster.submitOperation(deposed, new RemoveServer(9));
    assertThat(cluster.awaitResult(operationId).outcome()).isEqualTo(Outcome.NOT_LEADER);
  }

  @Test
  void unsafeChangesAreRefused() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.getServer(3).kill();

    assertRefused(cluster, new RemoveServer(2), "no healthy quorum");
    assertRefused(cluster, new AddServer(2, "elsewhere", true), "another address or role");
    assertRefused(cluster, new AddServer(2, "s2", false), "another address or role");
    assertRefused(cluster, new AddServer(4, "absent", true), "did not catch up");
    assertRefused(cluster, new Operation.TransferLeadership(3), "no healthy voter");
    assertRefused(TestCluster.startCluster(1), new RemoveServer(1), "last voter");
    cluster.commitValue("after");
  }

  @Test
  void serverOfAnEarlierFeatureLevelBecomesAVoterOnlyAfterItsUpgrade() {
    TestCluster cluster = TestCluster.startCluster(1);
    TestServer added = cluster.createServer(2, "s2").start();
    var addition = new AddServer(2, "s2", true, 3);

    assertRefused(cluster, addition, "upgrade it");

    added.crash().featureLevel = 3;
    added.start();
    cluster.executeOperation(addition);
  }

  private static void assertRefused(
      TestCluster cluster, Operation operation, String expectedDetail) {
    TestServer leader = cluster.awaitLeader();
    Membership before = leader.getStatus().membership();
    Action.OperationFinished result =
        cluster.awaitResult(cluster.submitOperation(leader, operation));
    assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
    assertThat(result.detail()).contains(expectedDetail);
    assertThat(leader.getStatus().membership()).isEqualTo(before);
  }
}
