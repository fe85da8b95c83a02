package dev.tiller.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.model.Member;
import dev.tiller.server.consensus.TestCluster.Server;
import dev.tiller.server.consensus.storage.Memberships;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  @TempDir Path directory;

  @Test
  void peerIdPreservesEveryAddressOfAMember() {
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

    assertThat(
            RaftMembers.toMembers(
                Memberships.toConfiguration(RaftMembers.toMembership(List.of(member)))))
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

      changeMembers(cluster, TestCluster.toMembers(cluster.getServers()), cluster.getServers());
      changeMembers(cluster, TestCluster.toMembers(joined), joined);
      founder.stop();

      cluster.assertConverged(joined);
    }
  }

  @Test
  void deadVoterIsReplacedInOneChange() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.commitValues(100);
      Server dead = cluster.getServersExcept(cluster.awaitLeader()).getFirst();
      dead.stop();
      Server replacement = cluster.addServer();
      replacement.start();
      List<Server> remaining = cluster.getServersExcept(dead);

      changeMembers(cluster, TestCluster.toMembers(remaining), remaining);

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
      changeMembers(cluster, listMembers(cluster, learner), cluster.getServers());

      follower.stop();
      assertThat(cluster.tryCommitValues(1, 8)).isFalse();
      follower.start();
      cluster.assertConverged();

      changeMembers(cluster, listMembers(cluster, follower), cluster.getServers());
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

      assertRefused(follower, List.of(follower.member), "not the leader");
      assertRefused(leader, List.of(), "at least one voter");
      assertRefused(leader, List.of(leader.member, leader.member), "positive and unique");
      assertRefused(leader, List.of(moved, follower.member), "another address");
      assertRefused(leader, List.of(leader.member, dead.member), "no quorum");
      assertThat(leader.listener.members).isEqualTo(TestCluster.toMembers(cluster.getServers()));
    }
  }

  private static List<Member> listMembers(TestCluster cluster, Server learner) {
    return cluster.getServers().stream()
        .map(server -> server.member.toBuilder().setVoter(!server.equals(learner)).build())
        .toList();
  }

  private static void changeMembers(TestCluster cluster, List<Member> members, List<Server> group) {
    cluster.assertConverged(List.of(cluster.awaitLeader()));
    cluster.changeMembers(cluster.awaitLeader(), members).join();
    cluster.waitUntil(
        "the new members",
        () -> group.stream().allMatch(server -> server.listener.members.equals(members)));
    cluster.assertConverged(group);
  }

  private static void assertRefused(Server server, List<Member> members, String reason) {
    assertThatThrownBy(server.log.changeMembers(members)::join).hasMessageContaining(reason);
  }
}
