package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.RaftStatus.RecoveryStage;
import dev.tiller.raft.RaftStatus.RecoveryStatus;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.raft.model.TimeoutNow;
import dev.tiller.raft.model.VoteResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Schedules in which a lost disk would lose a committed entry, or elect two leaders. */
class RecoveryTest {
  private final List<RaftMessage> heldMessages = new ArrayList<>();

  @Test
  void floorFallsWhenItsOnlyHolderLosesItsDisk() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.commitValue("acknowledged");
    cluster.runFor(500);
    TestServer holder = cluster.awaitLeader();
    cluster.isolateServers(List.of(holder));
    cluster.proposeValue(holder, "uncommitted");
    cluster.runFor(50);
    cluster.servers.forEach(TestServer::kill);
    cluster.healNetwork();
    // No election completes before the disk is lost.
    cluster.network =
        (_, _, message) -> message.hasRecoveryQuery() || message.hasRecoveryAnswer() ? 1 : -1;
    cluster.getServer(2).reboot();
    cluster.servers.forEach(TestServer::start);
    cluster.runFor(1_000);

    // The wiped server has a floor before it is first asked.
    cluster.network =
        (from, _, message) ->
            message.hasRecoveryAnswer()
                    || (message.hasRecoveryQuery() && from.getId() == holder.getId())
                ? 1
                : -1;
    cluster.runFor(10);
    holder.wipe().start();
    cluster.runFor(1_000);
    cluster.network = (_, _, _) -> 1;

    assertCommitSurvives(cluster);
  }

  @Test
  void wipedServerRecoversWithoutAnElection() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.commitValue("acknowledged");
    long term = cluster.getServer(1).leadingTerm;
    TestServer wiped = cluster.getServer(3).wipe().start();

    assertThat(cluster.runUntil("the recovery", wiped::isRecovered)).isLessThan(300);
    cluster.runFor(1_000);
    assertThat(cluster.listValues(wiped)).contains("acknowledged");
    assertThat(cluster.getServer(1).leadingTerm).isEqualTo(term);
  }

  @Test
  void wipedServerElectsNoOneWhileTheOtherHolderIsCutOff() {
    TestCluster cluster = commitOnServers1And2();
    cluster.getServer(1).wipe().start();
    assertNoLeaderUntilHealed(cluster);
  }

  @Test
  void rolledBackServerElectsNoOneWhileTheOtherHolderIsCutOff() {
    TestCluster cluster = TestCluster.startCluster(3);
    TestDisk image = cluster.getServer(1).disk.copy();
    commitOnServers1And2(cluster);
    cluster.getServer(1).restoreImage(image).start();
    assertNoLeaderUntilHealed(cluster);
  }

  @Test
  void imageWithBootstrapTokenRecoversLikeAWipedServer() {
    var cluster = new TestCluster(3, 1);
    TestDisk image = cluster.getServer(1).disk.copy();
    // Server 3 founds the cluster with the others, but receives no entry.
    cluster.network = (_, to, message) -> to.getId() == 3 && message.hasAppendRequest() ? -1 : 1;
    commitOnServers1And2(cluster.startServers());
    cluster.network = (_, _, _) -> 1;
    cluster.getServer(1).restoreImage(image).start();
    assertNoLeaderUntilHealed(cluster);
  }

  @Test
  void imageWithBootstrapTokenVotesForNoOlderLog() {
    var cluster = new TestCluster(3, 1);
    TestDisk image = cluster.getServer(1).disk.copy();
    commitOnServers1And2(cluster.startServers());
    cluster.getServer(1).restoreImage(image).start();
    assertNoLeaderWhileServer2OnlyAnswers(cluster);
  }

  @Test
  void wipedServerVotesForNoLogBelowItsFloor() {
    TestCluster cluster = commitOnServers1And2();
    cluster.getServer(1).wipe().start();
    assertNoLeaderWhileServer2OnlyAnswers(cluster);
  }

  @Test
  void wipedServersDoNotVouchForEachOther() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.isolateServers(cluster.listServers(4, 5));
    cluster.commitValue("acknowledged");
    cluster.healNetwork();
    cluster.isolateServers(cluster.listServers(3));
    cluster.listServers(1, 2).forEach(server -> server.wipe().start());
    assertNoLeaderUntilHealed(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolledBackServerVouchesForNoOtherWhileTheLastHolderIsCutOff(boolean isSecondWiped) {
    TestCluster cluster = TestCluster.startCluster(5);
    TestDisk firstImage = cluster.getServer(1).disk.copy();
    TestDisk secondImage = isSecondWiped ? new TestDisk() : cluster.getServer(2).disk.copy();
    cluster.isolateServers(cluster.listServers(4, 5));
    cluster.commitValue("acknowledged");
    cluster.healNetwork();
    cluster.isolateServers(cluster.listServers(3));

    cluster.getServer(1).restoreImage(firstImage).start();
    cluster.getServer(2).restoreImage(secondImage).start();

    assertNoLeaderUntilHealed(cluster);
  }

  @Test
  void clusterRestartsAfterAPowerLossThatWipesTwoOfFiveServers() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.commitValue("acknowledged");

    cluster.listServers(1, 2).forEach(TestServer::wipe);
    cluster.servers.forEach(server -> server.reboot().start());

    assertCommitSurvives(cluster);
  }

  @ParameterizedTest(name = "{0} voters, {1} reboots")
  @CsvSource({"3, 1", "3, 2", "4, 1", "4, 3", "5, 4"})
  void rebootsBesideAReplacedDirectoryNeedNoOperator(int voterCount, int rebootCount) {
    TestCluster cluster = TestCluster.startCluster(voterCount);
    cluster.commitValue("acknowledged");

    cluster.getServer(voterCount).crash();
    TestServer replacement = cluster.createServer(voterCount, "s" + voterCount).start();
    cluster.servers.subList(0, rebootCount).forEach(server -> server.reboot().start());

    assertCommitSurvives(cluster);
    assertThat(cluster.awaitLeader().getStatus().membership().getVotersList())
        .contains(replacement.peer);
  }

  @Test
  void recoveringServerThatLosesItsAnswersDeposesNoLeader() {
    TestCluster cluster = TestCluster.startCluster(3);
    long term = cluster.getServer(1).leadingTerm;
    TestServer added = cluster.createServer(4, "s4").start();
    cluster.runFor(1_000);

    cluster.isolateServers(List.of(added));
    cluster.runFor(1_000);
    cluster.healNetwork();
    cluster.runFor(3_000);

    assertThat(cluster.getServer(1).leadingTerm).isEqualTo(term);
  }

  /** The mark is restored together with the disk, and no frame counter reports the restore. */
  @Test
  @ExpectedToFail(
      "L2: without a witness, a server that is restored with its memory looks like a paused one")
  void serverRestoredWithItsMemoryElectsNoOneWhileTheOtherHolderIsCutOff() {
    TestCluster cluster = TestCluster.startCluster(3);
    TestDisk image = cluster.getServer(1).disk.copy();
    commitOnServers1And2(cluster);

    cluster.getServer(1).crash().disk = image;
    cluster.getServer(1).start();

    assertNoLeaderUntilHealed(cluster);
  }

  @Test
  void answersToAnEarlierBootDoNotCount() {
    TestCluster cluster = TestCluster.startCluster(3);
    holdMessages(cluster, RaftMessage::hasRecoveryAnswer, true);
    cluster.listServers(1).forEach(server -> server.reboot().start());
    cluster.runUntil("the recovery", cluster.getServer(1)::isRecovered);
    cluster.network = (_, _, _) -> 1;
    cluster.electLeader(cluster.getServer(1));
    commitOnServers1And2(cluster);
    cluster.getServer(1).wipe().start();
    heldMessages.forEach(cluster::deliverMessage);
    assertNoLeaderUntilHealed(cluster);
  }

  @Test
  void leaderDiscardsTheAcknowledgementsOfARecoveringServer() {
    TestCluster cluster = TestCluster.startCluster(5);
    TestServer leader = cluster.getServer(1);
    cluster.network = (_, to, message) -> to.getId() > 2 && hasEntries(message) ? -1 : 10;
    cluster.proposeValue(leader, "on two disks");
    cluster.runFor(100);

    // Server 2 recovers without the entry, and then server 3 receives it.
    cluster.network =
        (_, to, message) ->
            (to.getId() == 2 && message.hasAppendRequest()) || hasEntries(message) ? -1 : 10;
    cluster.getServer(2).wipe().start();
    cluster.runFor(100);
    cluster.network = (_, to, message) -> to.getId() != 3 && message.hasAppendRequest() ? -1 : 10;
    cluster.runFor(150);
    assertThat(cluster.getServer(3).getStatus().durableIndex())
        .isEqualTo(leader.getStatus().lastIndex());
    assertThat(cluster.listValues(leader)).isEmpty();
  }

  @Test
  void acknowledgementInTransitDoesNotCountAfterRecovery() {
    TestCluster cluster = TestCluster.startCluster(3);
    TestServer leader = cluster.getServer(1);
    TestDisk image = cluster.getServer(2).disk.copy();
    holdMessages(cluster, RaftMessage::hasAppendResponse, false);
    cluster.blockLink(leader, cluster.getServer(3));
    cluster.proposeValue(leader, "on one disk");
    cluster.runFor(20);
    cluster.network = (_, _, message) -> message.hasAppendRequest() ? -1 : 1;
    TestServer restored = cluster.getServer(2).restoreImage(image).start();
    cluster.runUntil("the recovery", restored::isRecovered);

    heldMessages.forEach(cluster::deliverMessage);
    assertThat(cluster.listValues(leader)).isEmpty();
  }

  @Test
  void unreachableLeaderCannotCommitWithALostAcknowledgement() {
    TestCluster cluster = TestCluster.startCluster(5);
    TestServer leader = cluster.getServer(1);
    TestDisk image = cluster.getServer(2).disk.copy();
    holdMessages(
        cluster, message -> message.getFrom().getId() == 1 && message.getTo().getId() > 2, false);
    cluster.proposeValue(leader, "on two disks");
    cluster.runFor(20);
    cluster.network =
        (from, to, message) ->
            from == leader || (to == leader && from.getId() == 2) || message.hasVoteRequest()
                ? -1
                : 1;
    TestServer restored = cluster.getServer(2).restoreImage(image).start();
    cluster.runUntil("the recovery", restored::isRecovered);

    heldMessages.forEach(cluster::deliverMessage);
    cluster.runFor(20);
    assertThat(cluster.listValues(leader)).isEmpty();
  }

  @Test
  void deposedLeaderGivesNoFloor() {
    TestCluster cluster = TestCluster.startCluster(5);
    TestDisk image = cluster.getServer(3).disk.copy();
    cluster.isolateServers(cluster.listServers(1, 5));
    cluster.closeConnections(cluster.getServer(1));
    cluster.runUntil("a new leader", () -> cluster.findLeader() == cluster.getServer(2));
    cluster.commitValue("acknowledged");

    // Server 1 still leads its old term, and answers together with servers 4 and 5.
    cluster.healNetwork();
    cluster.isolateServers(cluster.listServers(2));
    cluster.network =
        (from, to, message) ->
            (from.getId() == 4 || to.getId() == 4) && !isRecoveryMessage(message) ? -1 : 1;
    cluster.getServer(3).restoreImage(image).start();
    cluster.runFor(10_000);
    cluster.network = (_, _, _) -> 1;
    assertCommitSurvives(cluster);
  }

  @Test
  void voteThatItsVoterHasLostElectsNoOne() {
    TestCluster cluster = TestCluster.startCluster(5);
    TestServer candidate = cluster.getServer(3);
    TestDisk image = cluster.getServer(4).disk.copy();
    long term = cluster.getServer(1).leadingTerm;
    // Only server 4 hears of the campaign. It votes, loses the vote, and recovers in the old term.
    cluster.network =
        (from, to, message) -> {
          if (from == candidate && to.getId() == 5) {
            heldMessages.add(message);
          }
          return from == candidate && to.getId() != 4 ? -1 : 1;
        };
    orderCampaign(cluster, candidate);
    cluster.runFor(6);
    assertThat(cluster.getServer(4).disk.hardState.getVotedFor()).isEqualTo(candidate.peer);
    cluster.network = (from, to, _) -> from == candidate || to == candidate ? -1 : 1;
    TestServer restored = cluster.getServer(4).restoreImage(image).start();
    cluster.runUntil("the recovery", restored::isRecovered);
    assertThat(restored.getStatus().term()).isEqualTo(term);

    cluster.network = (from, to, _) -> from == candidate && to.getId() != 5 ? -1 : 1;
    heldMessages.forEach(cluster::deliverMessage);
    cluster.runFor(100);
    assertThat(candidate.getStatus().leaderId()).isZero();
  }

  @Test
  void voteRepeatedAfterARestartConfirmsNothing() {
    TestCluster cluster = TestCluster.startCluster(5);
    TestServer candidate = cluster.getServer(3);
    cluster.isolateServers(List.of(candidate));
    orderCampaign(cluster, candidate);
    long term = candidate.getStatus().term();
    cluster.healNetwork();
    // Every response comes from another boot, so no vote is known to have lasted.
    List<Integer> grantingIds = new ArrayList<>();
    cluster.network =
        (from, to, message) -> {
          VoteResponse response = message.getVoteResponse();
          if (response.getIsGranted() && !response.getIsPreVote()) {
            grantingIds.add(from.getId());
            cluster.scheduleEvent(0, () -> from.crash().start());
          }
          return from == candidate && to.getId() < 4 ? -1 : 1;
        };
    cluster.runUntil(
        "two votes each of servers 4 and 5",
        () ->
            Collections.frequency(grantingIds, 4) > 1 && Collections.frequency(grantingIds, 5) > 1);
    cluster.runFor(5);
    assertThat(candidate.getStatus().term()).isEqualTo(term);
    assertThat(cluster.getServer(4).disk.hardState.getVotedFor()).isEqualTo(candidate.peer);
    assertThat(candidate.getStatus().leaderId()).isNotEqualTo(3);
  }

  @Test
  void recoveredServerDoesNotVoteAgainInATermThatHasALeader() {
    TestCluster cluster = TestCluster.startCluster(5);
    TestDisk image = cluster.getServer(3).disk.copy();
    // Servers 2 and 5 campaign in one term. Servers 3 and 4 elect server 2, and server 1 backs 5.
    cluster.isolateServers(cluster.listServers(1, 5));
    orderCampaign(cluster, cluster.getServer(5));
    orderCampaign(cluster, cluster.getServer(2));
    cluster.network = (_, _, message) -> message.hasAppendRequest() ? -1 : 1;
    cluster.runFor(20);
    assertThat(cluster.getServer(2).getStatus().leaderId()).isEqualTo(2);

    cluster.healNetwork();
    cluster.getServer(3).restoreImage(image).start();
    cluster.runFor(200);
    assertThat(cluster.getServer(3).isRecovered()).isTrue();
    assertThat(cluster.getServer(5).getStatus().leaderId()).isZero();
  }

  @Test
  void answersMustSufficeForAnUncommittedMembership() {
    TestCluster cluster = TestCluster.startCluster(4);
    TestServer leader = cluster.getServer(1);
    // Server 3 receives the joint membership without server 4, but never learns of its commit.
    cluster.network =
        (_, to, message) ->
            (to.getId() >= 3
                        && message.hasAppendRequest()
                        && Memberships.isJoint(cluster.getServer(3).getStatus().membership()))
                    || (to.getId() == 4 && hasEntries(message))
                ? -1
                : 1;
    cluster.executeOperation(new Operation.RemoveServer(4));
    cluster.commitValue("acknowledged");

    // Servers 3 and 4 suffice for the old voters, but only servers 1 and 2 hold the entry.
    cluster.network = (_, _, _) -> 1;
    cluster.isolateServers(List.of(leader.crash().start()));
    cluster.getServer(2).wipe().start();
    assertNoLeaderUntilHealed(cluster);
  }

  @Test
  void rebootedServersDoNotWaitForTheTailOfACrashedLeader() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.commitValue("acknowledged");
    cluster.runFor(100);
    cluster.network =
        (from, _, message) -> from.getId() == 1 && message.hasAppendRequest() ? -1 : 1;
    cluster.proposeValue(cluster.getServer(1), "uncommitted");
    cluster.listServers(2, 3).forEach(server -> server.reboot().start());
    cluster.runFor(100);
    cluster.getServer(1).crash();

    cluster.commitValue("after");
  }

  @Test
  void floorFallsWhenTheOnlyServerThatReachesItFails() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.network = (_, _, message) -> isRecoveryMessage(message) ? 1 : -1;
    cluster.proposeValue(cluster.getServer(1), "uncommitted");
    cluster.runFor(3_000);
    // The former leader forgets its commit index, and is one of only three servers that answer.
    cluster.getServer(1).crash().start();
    cluster.getServer(5).crash();
    cluster.getServer(2).reboot().start();
    cluster.runFor(1_000);
    assertThat(cluster.getServer(2).getStatus().recovery().stage()).isEqualTo(RecoveryStage.LOG);

    cluster.getServer(1).crash();
    cluster.getServer(5).start();
    cluster.runUntil("the recovery without a leader", cluster.getServer(2)::isRecovered);
    cluster.network = (_, _, _) -> 1;
    cluster.commitValue("after");
  }

  @Test
  void rebootedServersDoNotWaitForTheTailOfALeaderThatHasSteppedDown() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.network = (_, _, message) -> isRecoveryMessage(message) ? 1 : -1;
    cluster.proposeValue(cluster.getServer(1), "uncommitted");
    cluster.runFor(3_000);
    cluster.listServers(2, 3).forEach(server -> server.reboot().start());
    cluster.runFor(1_000);

    cluster.getServer(1).crash();
    cluster.network = (_, _, _) -> 1;

    cluster.commitValue("after");
  }

  @Test
  void wipedServerReportsItsFloorToARebootedOne() {
    TestCluster cluster = commitOnServers1And2();
    cluster.healNetwork();
    cluster.getServer(1).wipe().start();
    cluster.getServer(2).reboot().start();
    assertCommitSurvives(cluster);
  }

  @Test
  void floorPassesFromOneWipedServerToTheNext() {
    TestCluster cluster = commitOnServers1And2();
    cluster.healNetwork();
    cluster.network = (_, _, message) -> isRecoveryMessage(message) ? 1 : -1;
    cluster.getServer(1).wipe().start();
    cluster.runFor(5_000);
    // The last copy is lost, so the cluster must wait for an operator.
    cluster.getServer(2).wipe().start();
    cluster.network = (_, _, _) -> 1;
    cluster.runFor(10_000);
    assertThat(cluster.findLeader()).isNull();
  }

  @Test
  void damagedServerReportsNoMembershipBeyondItsFloor() {
    TestCluster cluster = TestCluster.startCluster(5);
    TestServer wiped = cluster.getServer(5).wipe().start();
    cluster.network =
        (from, to, message) -> {
          if (from == wiped && message.hasRecoveryAnswer()) {
            heldMessages.add(message);
          }
          return to == wiped && !isRecoveryMessage(message) ? -1 : 1;
        };
    cluster.runFor(500);
    cluster.executeOperation(new Operation.RemoveServer(4));
    cluster.runFor(500);
    cluster.getServer(3).reboot().start();
    cluster.runFor(100);

    assertThat(heldMessages)
        .extracting(RaftMessage::getRecoveryAnswer)
        .filteredOn(answer -> !answer.getIsDamaged() || answer.getMembershipsCount() > 0)
        .isNotEmpty()
        .allMatch(answer ->
            !Positions.isOlder(answer.getLastPosition(), answer.getMemberships(0).getPosition()));
  }

  /** Servers 2 and 3 could be old copies, and servers 4 and 5 could have lagged. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fourOfFiveServersAfterAPowerLossNeedTheFifthOrThreeTrustedDisks(boolean trustsDisks) {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.commitValue("acknowledged");
    cluster.servers.forEach(TestServer::reboot);
    cluster.listServers(2, 3, 4, 5).forEach(TestServer::start);
    cluster.runFor(10_000);
    assertThat(cluster.getServer(2).getStatus().recovery())
        .isEqualTo(new RecoveryStatus(DiskStatus.UNVERIFIED, RecoveryStage.ANSWERS, 1, List.of(1)));

    if (trustsDisks) {
      for (TestServer server : cluster.listServers(3, 4, 5)) {
        server.crash().disk.status = DiskStatus.INTACT;
        server.start();
      }
    } else {
      cluster.getServer(1).start();
    }
    cluster.runUntil("the recovery", cluster.getServer(2)::isRecovered);
    assertCommitSurvives(cluster);
  }

  @Test
  void rebootBesideADeadServerWaitsUntilItsDiskIsTrusted() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.commitValue("acknowledged");
    cluster.getServer(3).kill();
    TestServer rebooted = cluster.getServer(2).reboot().start();
    cluster.runFor(10_000);
    assertThat(rebooted.getStatus().recovery())
        .isEqualTo(new RecoveryStatus(DiskStatus.UNVERIFIED, RecoveryStage.ANSWERS, 1, List.of(3)));

    rebooted.crash().disk.status = DiskStatus.INTACT;
    rebooted.start();
    assertCommitSurvives(cluster);
  }

  @Test
  @ExpectedToFail("L3: without a witness, an old image of a sole voter looks like a reboot")
  void rolledBackSoleVoterDoesNotLead() {
    TestCluster cluster = TestCluster.startCluster(1);
    TestDisk image = cluster.getServer(1).disk.copy();
    cluster.commitValue("acknowledged");

    cluster.getServer(1).restoreImage(image).start();
    cluster.runFor(10_000);

    assertThat(cluster.findLeader()).isNull();
  }

  @Test
  void damagedSoleVoterWaitsForAnOperator() {
    TestCluster cluster = TestCluster.startCluster(1);
    TestServer server = cluster.getServer(1).reboot().start();
    cluster.commitValue("acknowledged");
    server.crash().disk.status = DiskStatus.DAMAGED;
    server.start();
    cluster.runFor(10_000);
    assertThat(server.getStatus().recovery().stage()).isEqualTo(RecoveryStage.OPERATOR);
  }

  @Test
  void serverThatBecameTheSoleVoterDoesNotReturnFromAnEarlierImage() {
    TestCluster cluster = TestCluster.startCluster(2);
    TestDisk image = cluster.getServer(1).disk.copy();
    cluster.executeOperation(new Operation.RemoveServer(2));
    cluster.commitValue("acknowledged");
    TestServer restored = cluster.getServer(1).restoreImage(image).start();
    cluster.runFor(10_000);

    assertThat(restored.getStatus().recovery().stage()).isEqualTo(RecoveryStage.OPERATOR);
  }

  /** Leaves server 2 cut off, with the only other copy of the entry that server 1 committed. */
  private static TestCluster commitOnServers1And2() {
    return commitOnServers1And2(TestCluster.startCluster(3));
  }

  private static TestCluster commitOnServers1And2(TestCluster cluster) {
    cluster.isolateServers(cluster.listServers(3));
    cluster.commitValue("acknowledged");
    cluster.healNetwork();
    cluster.isolateServers(cluster.listServers(2));
    return cluster;
  }

  private static void assertNoLeaderWhileServer2OnlyAnswers(TestCluster cluster) {
    cluster.healNetwork();
    cluster.network =
        (from, _, message) -> from.getId() == 2 && !isRecoveryMessage(message) ? -1 : 1;
    cluster.runFor(10_000);
    assertThat(cluster.findLeader()).isNull();
    cluster.network = (_, _, _) -> 1;
    assertCommitSurvives(cluster);
  }

  private static void assertNoLeaderUntilHealed(TestCluster cluster) {
    cluster.runFor(10_000);
    assertThat(cluster.findLeader()).isNull();
    assertCommitSurvives(cluster);
  }

  private static void assertCommitSurvives(TestCluster cluster) {
    cluster.healNetwork();
    cluster.runFor(3_000);
    cluster.commitValue("after");
    assertThat(cluster.listValues(cluster.awaitLeader())).containsExactly("acknowledged", "after");
  }

  private void holdMessages(
      TestCluster cluster, Predicate<RaftMessage> isHeld, boolean isAlsoDelivered) {
    cluster.network =
        (_, _, message) -> {
          if (isHeld.test(message)) {
            heldMessages.add(message);
            return isAlsoDelivered ? 1 : -1;
          }
          return 1;
        };
  }

  private static void orderCampaign(TestCluster cluster, TestServer candidate) {
    cluster.deliverMessage(
        RaftMessage.newBuilder()
            .setFrom(cluster.getServer(1).peer)
            .setTo(candidate.peer)
            .setEpoch(candidate.getStatus().epoch())
            .setTerm(candidate.getStatus().term())
            .setTimeoutNow(TimeoutNow.getDefaultInstance())
            .build());
  }

  private static boolean hasEntries(RaftMessage message) {
    return message.getAppendRequest().getEntriesCount() > 0;
  }

  private static boolean isRecoveryMessage(RaftMessage message) {
    return message.hasRecoveryQuery() || message.hasRecoveryAnswer();
  }
}
