package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Member;
import dev.tiller.raft.Action.OperationFinished;
import dev.tiller.raft.Operation;
import dev.tiller.raft.Operation.AddServer;
import dev.tiller.raft.Operation.Outcome;
import dev.tiller.raft.Operation.RemoveServer;
import dev.tiller.server.log.driver.TestCluster.Server;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  @TempDir Path directory;

  @Test
  void peerPreservesEveryAddressOfAMember() {
    Member member =
        Member.newBuilder()
            .setId(7)
            .setHost("fe80::1%eth/0")
            .setRaftPort(1)
            .setPeerPort(2)
            .setWorkerPort(3)
            .setHttpPort(65_535)
            .setVoter(true)
            .build();

    assertThat(Peers.toMembers(Peers.toMembership(List.of(member), _ -> 1)))
        .containsExactly(member);
  }

  @Test
  void clusterGrowsFromOneServerAndThenRemovesItsFounder() throws Exception {
    try (var cluster = TestCluster.start(directory, 1)) {
      Server founder = cluster.awaitLeader();
      for (int count = 0; count < 2; count++) {
        cluster.commitValues(100);
        founder.takeSnapshot();
      }
      List<Server> joined = List.of(cluster.addServer(), cluster.addServer());
      cluster.startServers(joined);

      joined.forEach(server -> cluster.addMember(server, true));
      awaitMembers(cluster, TestCluster.toMembers(cluster.getServers()), cluster.getServers());
      cluster.removeMember(founder);
      awaitMembers(cluster, TestCluster.toMembers(joined), joined);
      founder.stop();

      cluster.assertConverged(joined);
    }
  }

  @Test
  void deadVoterIsReplaced() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.commitValues(100);
      Server dead = cluster.getServersExcept(cluster.awaitLeader()).getFirst();
      dead.stop();
      Server replacement = cluster.addServer();
      replacement.start();
      List<Server> remaining = cluster.getServersExcept(dead);

      cluster.addMember(replacement, true);
      cluster.removeMember(dead);
      awaitMembers(cluster, TestCluster.toMembers(remaining), remaining);

      // Its configuration file still lists the dead voter instead of the replacement.
      Server wiped = remaining.getFirst();
      wiped.stop();
      wiped.wipeDisk();
      wiped.start();
      cluster.assertConverged(remaining);
      assertThat(wiped.listener.members).isEqualTo(TestCluster.toMembers(remaining));
    }
  }

  @Test
  void learnerReplicatesWithoutVotingAndCanSwapRolesWithAVoter() throws Exception {
    try (var cluster = TestCluster.start(directory, 2)) {
      Server leader = cluster.awaitLeader();
      Server follower = cluster.getServersExcept(leader).getFirst();
      Server learner = cluster.addServer();
      learner.start();
      cluster.addMember(learner, false);
      awaitMembers(cluster, listMembers(cluster, learner), cluster.getServers());

      follower.stop();
      assertThat(cluster.tryCommitValues(1, 8)).isFalse();
      follower.start();
      cluster.assertConverged();

      cluster.removeMember(learner);
      cluster.addMember(learner, true);
      cluster.removeMember(follower);
      cluster.addMember(follower, false);
      awaitMembers(cluster, listMembers(cluster, follower), cluster.getServers());
      follower.stop();
      cluster.assertConverged(List.of(leader, learner));
    }
  }

  @Test
  void unsafeChangesAreRefused() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      Server dead = cluster.getServersExcept(leader).getFirst();
      Server follower = cluster.getServersExcept(leader).getLast();
      dead.stop();
      cluster.commitValues(1);
      Member moved = leader.member.toBuilder().setHttpPort(9).build();

      assertThat(
              follower
                  .log
                  .submitOperation(leader.listener.leaderTerm, new RemoveServer(dead.getId()))
                  .join()
                  .outcome())
          .isEqualTo(Outcome.NOT_LEADER);
      assertRefused(
          cluster,
          new AddServer(leader.getId(), Peers.formatAddress(moved), true),
          "another address");
      cluster.waitUntil(
          "the dead server's silence",
          () -> leader.log.transferLeadership(dead.getId()).join().outcome() == Outcome.REFUSED);
      assertRefused(cluster, new RemoveServer(follower.getId()), "quorum");
      assertThat(leader.listener.members).isEqualTo(TestCluster.toMembers(cluster.getServers()));
    }
  }

  @Test
  void operationOfAnEarlierTermIsNotExecutedByTheSameServerInALaterOne() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      Server other = cluster.getServersExcept(leader).getFirst();
      long term = leader.listener.leaderTerm;
      leader.log.transferLeadership(other.getId()).join();
      cluster.waitUntil("the transfer", () -> other.listener.leaderTerm != 0);
      other.log.transferLeadership(leader.getId()).join();
      cluster.waitUntil("the return", () -> leader.listener.leaderTerm > term);

      assertThat(leader.log.submitOperation(term, new RemoveServer(other.getId())).join().outcome())
          .isEqualTo(Outcome.NOT_LEADER);
    }
  }

  @Test
  void lastVoterIsNotRemoved() throws Exception {
    try (var cluster = TestCluster.start(directory, 1)) {
      assertRefused(cluster, new RemoveServer(1), "voter");
    }
  }

  private static List<Member> listMembers(TestCluster cluster, Server learner) {
    return cluster.getServers().stream()
        .map(server -> server.member.toBuilder().setVoter(!server.equals(learner)).build())
        .toList();
  }

  private static void awaitMembers(TestCluster cluster, List<Member> members, List<Server> group) {
    cluster.waitUntil(
        "the new members",
        () -> group.stream().allMatch(server -> server.listener.members.equals(members)));
    cluster.assertConverged(group);
  }

  private static void assertRefused(TestCluster cluster, Operation operation, String reason) {
    OperationFinished finished = cluster.executeOperation(operation);
    assertThat(finished.outcome()).isEqualTo(Outcome.REFUSED);
    assertThat(finished.detail()).contains(reason);
  }
}
