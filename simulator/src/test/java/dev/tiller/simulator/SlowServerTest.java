package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.context.NodeCounters;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowServerTest extends DirectedTest {
  @BeforeEach
  void startWarmCluster() {
    startCluster(5, 4);
    cluster.runFor(5 * SECOND);
    requireAllLeases();
  }

  @Test
  void leaderWithASlowNetworkLeavesThePathWithinASecondAndReturnsOnceWell() {
    Server slow = cluster.findLeader();
    int leaderCount = cluster.committedLog.getLeaderCount();
    Runnable heal = slowDownNetwork(List.of(slow.id));

    awaitOtherLeader(slow, SECOND);
    cluster.runFor(SECOND);
    for (int count = 0; count < 20; count++) {
      assertThat(measureStartNanos(cluster.findLeader(), "job-" + count))
          .isLessThan(25 * MILLISECOND);
      assertThat(slow.isServing()).isFalse();
      cluster.runFor(500 * MILLISECOND);
    }
    heal.run();

    assertThat(cluster.runUntil("it serves", 4 * SECOND, slow::isServing))
        .isGreaterThan(2 * SECOND);
    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(leaderCount + 1);
  }

  @Test
  void delayedLeaderWhoseReportsThenQueueIsReplacedBeforeItCountsAsSilent() {
    Server slow = cluster.findLeader();
    Runnable endDelay =
        faults.impairPackets(List.of(slow.id), faults.getHostIds(), 0, 100 * MILLISECOND);
    cluster.runFor(80 * MILLISECOND);
    endDelay.run();
    Runnable heal =
        faults.impairPackets(List.of(slow.id), faults.getHostIds(), 0, 400 * MILLISECOND);

    awaitOtherLeader(slow, 200 * MILLISECOND);
    heal.run();
  }

  /** A transfer would time out. */
  @Test
  void leaderWithARoundTripOfSecondsIsReplaced() {
    Server slow = cluster.findLeader();
    Runnable heal = faults.impairPackets(faults.getHostIds(), List.of(slow.id), 0, 3 * SECOND);

    awaitOtherLeader(slow, 400 * MILLISECOND);
    heal.run();
  }

  @Test
  void followerWithASlowDiskLeavesService() {
    Server slow = getFollower();

    for (int count = 0; count < 20; count++) {
      Runnable endStall = slow.getLog().stallDisk();
      var _ = cluster.clients.readState(cluster.findLeader());
      cluster.runFor(50 * MILLISECOND);
      endStall.run();
      cluster.runFor(MILLISECOND / 10);
    }

    assertThat(slow.getNode().getStatus().unavailableReason()).contains("slow");
  }

  @Test
  void uniformlySlowNetworkExcludesNoServer() {
    Runnable heal = slowDownNetwork(faults.getServerIds());

    assertNoExclusion();
    heal.run();
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "0, 250"})
  void suddenLossOrDelayOfAllPacketsExcludesNoServer(int lossPercent, long delayMillis) {
    Runnable heal =
        faults.impairPackets(
            faults.getServerIds(), faults.getServerIds(), lossPercent, delayMillis * MILLISECOND);

    assertNoExclusion();
    heal.run();
  }

  /**
   * Each seed had an election when a server judged the network by its own links alone, or before a
   * loss could be ambiguous.
   */
  @ParameterizedTest
  @CsvSource({"2, 9", "2, 14", "2, 15", "5, 0", "5, 1", "5, 2", "5, 12", "5, 25", "5, 33"})
  void suddenLossOnAllLinksElectsNoOneUnderLoad(int lossPercent, long seed) {
    Cluster loaded = MinorityRun.startCluster(seed, 1);
    var loadedFaults = new Faults(loaded);
    int leaderCount = loaded.committedLog.getLeaderCount();
    submitWrites(loaded, SECOND);

    var _ =
        loadedFaults.impairPackets(
            loadedFaults.getServerIds(), loadedFaults.getServerIds(), lossPercent, 0);
    submitWrites(loaded, 15 * SECOND);

    assertThat(loaded.committedLog.getLeaderCount()).isEqualTo(leaderCount);
  }

  private static void submitWrites(Cluster target, long durationNanos) {
    for (int count = 0; count < durationNanos / (5 * MILLISECOND); count++) {
      target.clients.sendWrite(
          target.clients.createWrite(Jobs.putJob(Jobs.createService("job-" + count % 8, 0))),
          target.events.drawElement(target.servers));
      target.runFor(5 * MILLISECOND);
    }
  }

  @Test
  void silentLeaderIsReplacedOnALossyNetwork() {
    Runnable heal = faults.impairPackets(faults.getServerIds(), faults.getServerIds(), 1, 0);
    cluster.runFor(5 * SECOND);
    Server leader = cluster.findLeader();
    leader.losePower();

    awaitOtherLeader(leader, 700 * MILLISECOND);
    heal.run();
    leader.start();
  }

  @Test
  void serversThatCatchUpDoNotBlameTheLeaderForTheirRoundTrip() {
    Server leader = cluster.findLeader();
    List<Integer> followerIds = cluster.getFollowers().stream().map(server -> server.id).toList();
    Runnable reconnect =
        Faults.combineUndos(followerIds.stream().limit(2).map(faults::isolateHost).toList());
    cluster.runFor(2 * SECOND);

    // The entries that they missed fill their links, and delay a third one.
    Runnable endDelay =
        faults.impairPackets(List.of(leader.id), followerIds.subList(0, 3), 0, 50 * MILLISECOND);
    reconnect.run();
    cluster.runFor(2 * SECOND);
    endDelay.run();

    assertThat(cluster.findLeader()).isEqualTo(leader);
  }

  @Test
  void serversThatCatchUpReplaceALeaderThatIsDelayedOnAllLinks() {
    Server leader = cluster.findLeader();
    Runnable reconnect =
        Faults.combineUndos(
            cluster.getFollowers().stream()
                .limit(2)
                .map(server -> faults.isolateHost(server.id))
                .toList());
    cluster.runFor(2 * SECOND);
    reconnect.run();
    cluster.runFor(SECOND);
    Runnable heal =
        faults.impairPackets(List.of(leader.id), faults.getHostIds(), 0, 100 * MILLISECOND);

    // The leader measures the delay and reports it, and each takes 100 ms.
    awaitOtherLeader(leader, 450 * MILLISECOND);
    heal.run();
  }

  /** Their workers' renewals arrive before they have caught up, so the leader finds those late. */
  @Test
  void serversThatReturnDoNotBlameTheLeaderForLateRenewals() {
    Cluster large = MinorityRun.startCluster(0, 200);
    var largeFaults = new Faults(large);
    int leaderCount = large.committedLog.getLeaderCount();
    List<Integer> followerIds =
        large.getFollowers().stream().limit(2).map(each -> each.id).toList();
    Runnable reconnect =
        Faults.combineUndos(followerIds.stream().map(largeFaults::isolateHost).toList());
    Runnable endPartition = largeFaults.partitionServers(followerIds, largeFaults.getServerIds());
    submitWrites(large, 5 * SECOND);
    reconnect.run();
    submitWrites(large, 500 * MILLISECOND);

    endPartition.run();
    large.runFor(5 * SECOND);

    assertThat(large.committedLog.getLeaderCount()).isEqualTo(leaderCount);
  }

  @Test
  void stuckSuccessorOfASlowLeaderIsNotTolerated() {
    Server slow = cluster.findLeader();
    Runnable heal = slowDownNetwork(List.of(slow.id));
    awaitOtherLeader(slow, SECOND);
    Server successor = cluster.findLeader();
    Runnable resume = MinorityFault.STUCK_REPLICA.inject(cluster, successor);

    awaitOtherLeader(successor, 500 * MILLISECOND);
    resume.run();
    heal.run();
  }

  @Test
  void followersThatHaveJustReturnedDoNotDelayAnElection() {
    Runnable resume =
        Faults.combineUndos(
            cluster.getFollowers().stream().limit(2).map(faults::pauseServer).toList());
    cluster.runFor(2 * SECOND);
    resume.run();
    cluster.runFor(SECOND);
    Server leader = cluster.findLeader();
    leader.losePower();

    awaitOtherLeader(leader, 250 * MILLISECOND);
    leader.start();
  }

  @Test
  void followerThatHearsTheLeaderVotesWithAMajorityThatReportsIt() {
    Server leader = cluster.findLeader();
    List<Server> followers = cluster.getFollowers();
    // The third reports the leader but grants no pre-vote, as if the requests were lost.
    changeReports(followers.get(2), report -> report.addSilentServerIds(leader.id));
    Runnable heal =
        faults.blockTraffic(List.of(leader.id), List.of(followers.get(0).id, followers.get(1).id));

    awaitOtherLeader(leader, 250 * MILLISECOND);
    heal.run();
  }

  @Test
  void outageOfTwoFollowersDoesNotHideThatTheLeaderHearsNoOne() {
    Runnable resume =
        Faults.combineUndos(
            cluster.getFollowers().stream().limit(2).map(faults::pauseServer).toList());
    cluster.runFor(2 * SECOND);
    resume.run();
    cluster.runFor(SECOND);
    Server leader = cluster.findLeader();
    Runnable heal = MinorityFault.INBOUND_BLOCK.inject(cluster, leader);

    awaitOtherLeader(leader, 400 * MILLISECOND);
    heal.run();
  }

  @Test
  void followerThatWasLossyDoesNotHideALossyLeader() {
    Server leader = cluster.findLeader();
    List<Server> followers = cluster.getFollowers();
    Runnable healFollower =
        faults.impairPackets(List.of(followers.getFirst().id), faults.getServerIds(), 30, 0);
    cluster.runFor(5 * SECOND);
    healFollower.run();
    cluster.runFor(2 * SECOND);
    followers.getLast().losePower();
    Runnable heal = faults.impairPackets(faults.getServerIds(), List.of(leader.id), 15, 0);

    awaitOtherLeader(leader, SECOND);
    heal.run();
    followers.getLast().start();
  }

  @Test
  void collectionPausesOfTheLeaderElectNoOne() {
    Server leader = cluster.findLeader();

    for (int count = 0; count < 40; count++) {
      Runnable resume = faults.pauseServer(leader);
      cluster.runFor(120 * MILLISECOND);
      resume.run();
      cluster.runFor(130 * MILLISECOND);
      assertThat(cluster.findLeader()).isEqualTo(leader);
    }
  }

  @Test
  void rejectionOfALeaderThatOnlyPausedCountsAsFalse() {
    Server leader = cluster.findLeader();
    Runnable resume = faults.pauseServer(leader);

    awaitOtherLeader(leader, 250 * MILLISECOND);
    resume.run();
    cluster.runFor(100 * MILLISECOND);

    NodeCounters counters = cluster.findLeader().getNode().getCounters();
    assertThat(counters.leaderRejections.sum()).isOne();
    assertThat(counters.falseRejections.sum()).isOne();
  }

  @Test
  void followerThatLosesPacketsLeavesServiceAndReturns() {
    Server lossy = getFollower();
    Runnable heal = faults.impairPackets(List.of(lossy.id), faults.getHostIds(), 15, 0);

    cluster.runUntil("it is excluded", 3 * SECOND, () -> isExcluded(lossy));
    heal.run();

    cluster.runUntil("it serves", 10 * SECOND, lossy::isServing);
  }

  @Test
  void successorIsTheFollowerWithTheShortestDelay() {
    Server leader = cluster.findLeader();
    List<Server> followers = cluster.getFollowers();
    // Too little to be slow.
    followers
        .subList(0, 3)
        .forEach(server ->
            server.getProcess().getThread(LogThread.WRITER).setTaskCostNanos(15 * MILLISECOND));
    cluster.runFor(2 * SECOND);

    leader.losePower();

    awaitOtherLeader(leader, 400 * MILLISECOND);
    assertThat(cluster.findLeader()).isEqualTo(followers.getLast());
    leader.start();
  }

  @Test
  void successorIsNotAServerThatHasRestartedRecently() {
    Server leader = cluster.findLeader();
    Server restarted = getFollower();
    restarted.crashProcess(true);
    restarted.start();
    cluster.runFor(12 * SECOND);

    leader.losePower();

    awaitOtherLeader(leader, 400 * MILLISECOND);
    assertThat(cluster.findLeader()).isNotEqualTo(restarted);
    leader.start();
  }

  @Test
  void isolatedServerRefusesRequestsOnceItFindsTheOthersSilent() {
    Server isolated = getFollower();
    Runnable heal = faults.partitionServers(List.of(isolated.id), faults.getServerIds());
    cluster.runFor(200 * MILLISECOND);

    assertThat(cluster.clients.readState(isolated))
        .satisfies(answer -> cluster.runUntil("a refusal", 10 * MILLISECOND, answer::isDone))
        .isCompletedExceptionally();
    heal.run();
  }

  private static boolean isExcluded(Server server) {
    return server.getNode().getStatus().unavailableReason().contains("slow");
  }

  @Test
  void minorityThatCallsEveryServerSlowExcludesNone() {
    for (Server server : cluster.getFollowers().subList(0, 2)) {
      changeReports(server, report -> report.addAllSlowServerIds(faults.getServerIds()));
    }

    assertNoExclusion();
  }

  @Test
  void slownessThatFollowsLeadershipMovesItEverMoreRarely() {
    int leaderCount = cluster.committedLog.getLeaderCount();
    for (Server server : cluster.servers) {
      server.replicaSlowdown = () -> server.getLog().isLeading() ? 5 : 1;
    }

    // The successors stay for 2, 8, 32 and 128 s.
    for (int seconds : List.of(1, 8, 32, 128)) {
      cluster.runFor(seconds * SECOND);
      assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(++leaderCount);
    }
    assertThat(cluster.servers).allMatch(Server::isServing);
  }

  @ParameterizedTest
  @CsvSource({"0, 2500", "500, 1500", "5000, 700"})
  void successorThatWasSlowForAMomentIsReplacedOnceItStaysSlow(long healthyMillis, long maxMillis) {
    Server first = cluster.findLeader();
    Runnable healFirst = slowDownNetwork(List.of(first.id));
    awaitOtherLeader(first, SECOND);
    healFirst.run();
    Server second = cluster.findLeader();
    Runnable endMoment = slowDownNetwork(List.of(second.id));
    cluster.runFor(800 * MILLISECOND);
    endMoment.run();
    cluster.runFor(healthyMillis * MILLISECOND);
    assertThat(cluster.findLeader()).isEqualTo(second);

    Runnable healSecond = slowDownNetwork(List.of(second.id));

    awaitOtherLeader(second, maxMillis * MILLISECOND);
    healSecond.run();
  }

  private Runnable slowDownNetwork(List<Integer> senderIds) {
    return faults.degradeTraffic(senderIds, faults.getHostIds(), 0, 100 * MILLISECOND);
  }

  private static void changeReports(Server server, UnaryOperator<HealthReport.Builder> change) {
    var _ =
        Faults.addFilter(
            server.outboundFilters,
            message ->
                message.hasHealth()
                    ? PeerMessage.newBuilder()
                        .setHealth(change.apply(message.getHealth().toBuilder()))
                        .build()
                    : message);
  }

  private void assertNoExclusion() {
    int leaderCount = cluster.committedLog.getLeaderCount();
    for (int count = 0; count < 300; count++) {
      cluster.runFor(100 * MILLISECOND);
      assertThat(cluster.servers).noneMatch(SlowServerTest::isExcluded);
    }
    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(leaderCount);
  }
}
