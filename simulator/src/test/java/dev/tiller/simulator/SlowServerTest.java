package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.PeerStatus;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  @Test
  void minorityThatCallsEveryServerSlowExcludesNone() {
    for (Server server : cluster.getFollowers().subList(0, 2)) {
      changeStatuses(server, status -> status.addAllSlowServerIds(faults.getServerIds()));
    }

    assertNoExclusion();
  }

  @Test
  void slownessThatFollowsLeadershipMovesItOnlyOnce() {
    int leaderCount = cluster.committedLog.getLeaderCount();
    for (Server server : cluster.servers) {
      changeStatuses(
          server, status -> status.setThreadSlowdown(status.getLeaderTerm() == 0 ? 1 : 5));
    }

    cluster.runFor(90 * SECOND);

    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(leaderCount + 1);
    assertThat(cluster.servers).allMatch(Server::isServing);
  }

  private Runnable slowDownNetwork(List<Integer> senderIds) {
    return faults.degradeTraffic(senderIds, faults.getHostIds(), 0, 100 * MILLISECOND);
  }

  private static void changeStatuses(Server server, UnaryOperator<PeerStatus.Builder> change) {
    var _ =
        Faults.addFilter(
            server.outboundFilters,
            message ->
                message.hasStatus()
                    ? PeerMessage.newBuilder()
                        .setStatus(change.apply(message.getStatus().toBuilder()))
                        .build()
                    : message);
  }

  private void assertNoExclusion() {
    int leaderCount = cluster.committedLog.getLeaderCount();
    for (int count = 0; count < 300; count++) {
      cluster.runFor(100 * MILLISECOND);
      assertThat(cluster.servers)
          .noneMatch(server -> server.getNode().getStatus().unavailableReason().contains("slow"));
    }
    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(leaderCount);
  }
}
