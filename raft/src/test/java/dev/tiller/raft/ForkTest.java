package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Peer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Forced recovery, epochs, and what servers do when they meet another history. */
class ForkTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void rebootsBesideAReplacedDirectoryNeedNoOperatorInALaterEpoch(int rebootCount) {
    TestCluster cluster = TestCluster.startCluster(3);
    forceRecovery(cluster, 1, 2, 3);
    cluster.commitValue("before");
    cluster.runFor(500);

    cluster.getServer(3).crash();
    cluster.servers.subList(0, rebootCount).forEach(server -> server.reboot().start());
    TestServer replacement = cluster.createServer(3, "s3").start();

    cluster.commitValue("after");
    cluster.runFor(5_000);
    assertThat(cluster.listValues(replacement)).containsExactly("before", "after");
  }

  @Test
  void forcedRecoveryStartsAnEpochWithEverythingThatAnySurvivorHolds() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.isolateServers(cluster.listServers(3, 4));
    cluster.commitValue("on one survivor");
    cluster.healNetwork();
    cluster.servers.forEach(TestServer::crash);
    // Servers 3 and 4 are a majority of the survivors, and server 5 is slow to ask for votes.
    cluster.network =
        (from, _, message) ->
            from.getId() == 5 && !message.hasRecoveryAnswer() && !message.hasRecoveryQuery()
                ? 2_000
                : 1;
    forceRecovery(cluster, 3, 4, 5);
    cluster.runFor(1_500);
    cluster.network = (_, _, _) -> 1;

    cluster.commitValue("after");
    TestServer leader = cluster.awaitLeader();
    assertThat(cluster.listValues(leader)).containsExactly("on one survivor", "after");
    assertThat(leader.getStatus().epoch().getNumber()).isEqualTo(1);
    assertThat(leader.getStatus().membership().getEpoch()).isEqualTo(leader.getStatus().epoch());
    assertThat(leader.getStatus().membership().getVotersList())
        .extracting(Peer::getId)
        .containsExactly(3, 4, 5);
  }

  @Test
  void imageOfAWaitingSurvivorVouchesForNoOtherServer() {
    TestCluster cluster = TestCluster.startCluster(5);
    forceRecovery(cluster, 1, 2, 3, 4, 5);
    TestDisk waitingImage = cluster.getServer(1).disk.copy();
    cluster.electLeader(cluster.getServer(3));
    TestDisk laterImage = cluster.getServer(2).disk.copy();
    cluster.isolateServers(cluster.listServers(4, 5));
    cluster.commitValue("acknowledged");
    cluster.healNetwork();
    cluster.isolateServers(cluster.listServers(3));

    cluster.getServer(1).restoreImage(waitingImage).start();
    cluster.getServer(2).restoreImage(laterImage).start();
    cluster.runFor(10_000);
    assertThat(cluster.findLeader()).isNull();

    cluster.healNetwork();
    cluster.commitValue("after");
    assertThat(cluster.listValues(cluster.awaitLeader())).containsExactly("acknowledged", "after");
  }

  @Test
  void survivorsWaitForAllAndAgreeOnTheEpoch() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.servers.forEach(TestServer::crash);
    List<TestServer> survivors = cluster.listServers(3, 4, 5);
    cluster
        .getServer(3)
        .forceMembership(cluster.listServers(3, 4))
        .forceMembership(survivors)
        .start();
    cluster.getServer(4).forceMembership(survivors).start();
    cluster.runFor(5_000);
    assertThat(cluster.getServer(4).getStatus().recovery().silentIds()).containsExactly(5);

    cluster.getServer(5).wipe().forceMembership(survivors).start();
    cluster.commitValue("after");
    cluster.runFor(500);
    assertThat(survivors)
        .allMatch(server -> server.isRecovered() && server.getStatus().epoch().getNumber() == 2);
  }

  @Test
  void serversOfTheOldEpochCannotOverwriteTheSurvivors() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.isolateServers(cluster.listServers(4, 5));
    cluster.commitValue("lost");
    forceRecovery(cluster, 4, 5);
    cluster.listServers(1, 2, 3).forEach(TestServer::kill);
    cluster.commitValue("new history");

    cluster.healNetwork();
    cluster.listServers(1, 2, 3).forEach(TestServer::start);
    cluster.runFor(10_000);
    for (TestServer survivor : cluster.listServers(4, 5)) {
      assertThat(cluster.listValues(survivor)).containsExactly("new history");
      assertThat(survivor.getStatus().forkedPeers()).isNotEmpty();
    }
  }

  @Test
  void mistakenRecoveryOfOneServerDisturbsNoOther() {
    TestCluster cluster = TestCluster.startCluster(5);
    TestServer leader = cluster.getServer(1);
    long term = leader.leadingTerm;
    forceRecovery(cluster, 5);
    TestServer wiped = cluster.getServer(2).wipe().start();
    cluster.runFor(10_000);

    assertThat(leader.leadingTerm).isEqualTo(term);
    assertThat(leader.getStatus().forkedPeers()).containsExactly(cluster.getServer(5).peer);
    cluster.proposeValue(leader, "after");
    cluster.runUntil("the commit", () -> cluster.listValues(wiped).contains("after"));
  }

  @Test
  @ExpectedToFail("L4: survivors cannot tell a cut-off majority from a lost one")
  void forcedRecoveryBesideACutOffMajorityLeavesOneLeader() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.isolateServers(cluster.listServers(4, 5));

    forceRecovery(cluster, 4, 5);
    cluster.runFor(10_000);

    assertThat(cluster.servers).filteredOn(server -> server.leadingTerm != 0).hasSize(1);
  }

  @Test
  void serverStopsOnceAMajorityOfItsVotersHasAnotherHistory() {
    TestCluster cluster = TestCluster.startCluster(3);
    forceRecovery(cluster, 2, 3);
    cluster.runFor(5_000);

    assertThat(cluster.getServer(1).haltReason).contains("another history");
    cluster.commitValue("after");
  }

  @Test
  void wipedAndNewServersJoinTheCurrentEpoch() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.servers.forEach(TestServer::crash);
    forceRecovery(cluster, 3, 4, 5);
    cluster.commitValue("new history");
    TestServer wiped = cluster.getServer(5).wipe().start();
    cluster.runUntil("the recovery", wiped::isRecovered);
    TestServer added = cluster.addVoter(1, "s1");

    assertThat(cluster.listValues(wiped)).contains("new history");
    assertThat(cluster.listValues(added)).contains("new history");
  }

  @Test
  void imageOfAClusterOfOneStopsWhenItMeetsTheGrownCluster() {
    TestCluster cluster = TestCluster.startCluster(1);
    cluster.checker.isEnabled = false;
    TestServer first = cluster.getServer(1);
    TestDisk image = first.disk.copy();
    cluster.addVoter(2, "s2");
    cluster.addVoter(3, "s3");
    cluster.isolateServers(List.of(first));
    first.restoreImage(image).start();
    cluster.runFor(5_000);
    assertThat(cluster.servers).filteredOn(server -> server.leadingTerm != 0).hasSize(2);

    cluster.healNetwork();
    assertThat(cluster.runUntil("the stop", () -> !first.isRunning())).isLessThan(100);
    assertThat(first.haltReason).contains("rolled back");
    cluster.commitValue("after");
  }

  @Test
  void rolledBackSoleVoterStopsAndDoesNotOverwriteItsNonVoter() {
    TestCluster cluster = TestCluster.startCluster(1);
    cluster.checker.isEnabled = false;
    TestServer nonVoter = cluster.createServer(2, "s2").start();
    cluster.executeOperation(new Operation.AddServer(2, "s2", false));
    cluster.runFor(500);
    TestDisk image = cluster.getServer(1).disk.copy();
    cluster.commitValue("acknowledged");
    cluster.runFor(100);
    Entry acknowledged = nonVoter.disk.entries.lastEntry().getValue();

    TestServer first = cluster.getServer(1).restoreImage(image).start();
    cluster.runFor(1_000);
    assertThat(first.haltReason).contains("rolled back");
    assertThat(nonVoter.disk.entries.lastEntry().getValue()).isEqualTo(acknowledged);
  }

  private static void forceRecovery(TestCluster cluster, int... survivorIds) {
    List<TestServer> survivors = cluster.listServers(survivorIds);
    survivors.forEach(server -> server.forceMembership(survivors).start());
  }
}
