package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader is the primary gateway of no worker while two other servers serve. */
class LeaderOffloadTest extends DirectedTest {
  private static final int WORKER_COUNT = 30;

  @Test
  void workersLeaveEachLeaderWithoutAHandshakeAndThenStay() {
    startCluster(5, WORKER_COUNT);
    requireAllLeases();
    // Every worker has then rebalanced its connections.
    cluster.runFor(200 * SECOND);
    assertThat(listPrimaryIds()).doesNotContain(0, cluster.findLeader().id);
    List<WorkerSocket> sockets = listSockets();
    Server successor = getFollower();
    assertThat(listPrimaryIds()).contains(successor.id);

    var _ = cluster.findLeader().getLog().transferLeadership(successor.id);
    cluster.runFor(5 * SECOND);
    assertThat(listPrimaryIds()).doesNotContain(0, successor.id);

    cluster.runFor(130 * SECOND);
    List<Integer> primaryIds = listPrimaryIds();
    for (int second = 0; second < 130; second++) {
      cluster.runFor(SECOND);
      assertThat(listPrimaryIds()).isEqualTo(primaryIds).doesNotContain(successor.id);
    }
    assertThat(listSockets()).isEqualTo(sockets);
  }

  /** N1012. */
  @Test
  void slowLeaderInvitesNoClientBetweenItsReplacementAndItsExclusion() {
    startCluster(5, WORKER_COUNT);
    cluster.runFor(5 * SECOND);
    Server slow = cluster.findLeader();
    Runnable heal =
        faults.degradeTraffic(List.of(slow.hostId), faults.getHostIds(), 0, 100 * MILLISECOND);

    cluster.runUntil(
        "it leaves service",
        3 * SECOND,
        () -> {
          assertThat(slow.getNode().prefersOtherServers()).isTrue();
          return !slow.isServing();
        });
    heal.run();
  }

  @Test
  void leaderSharesTheWorkersWithTheOnlyOtherServer() {
    startCluster(3, WORKER_COUNT);
    requireAllLeases();
    Server follower = getFollower();

    follower.crashProcess(true);
    cluster.runFor(130 * SECOND);

    assertThat(listPrimaryIds())
        .filteredOn(id -> id == cluster.findLeader().id)
        .hasSizeBetween(WORKER_COUNT / 4, WORKER_COUNT * 3 / 4);
    follower.start();
  }

  @Test
  void workerDoesNotReturnAtOnceToTheSlowGatewayThatItLeftForTheLeader() {
    Machine machine = moveWorkerToLeader();

    for (int count = 0; count < 45; count++) {
      assertThat(machine.getAgent().getPrimaryServerId()).isEqualTo(cluster.findLeader().id);
      cluster.runFor(100 * MILLISECOND);
    }
  }

  /** N980. */
  @Test
  void workerLeavesTheLeaderSoonAfterOneLateAnswer() {
    Machine machine = moveWorkerToLeader();

    cluster.runFor(8 * SECOND);

    assertThat(machine.getAgent().getPrimaryServerId()).isNotIn(0, cluster.findLeader().id);
  }

  /** N1160. The leader needs no forwarding, so under load it answers hedged reports first. */
  @Test
  void workerMovesFromASlowPrimaryToAFollowerAlthoughTheLeaderAnswersFirst() {
    startCluster(5, WORKER_COUNT);
    cluster.runFor(200 * SECOND);
    int leaderId = cluster.findLeader().id;
    Machine machine =
        cluster.machines.stream()
            .filter(other -> other.getAgent().listStandbyServerIds().contains(leaderId))
            .findFirst()
            .orElseThrow();
    int primaryId = machine.getAgent().getPrimaryServerId();
    int standbyId = machine.getAgent().listStandbyServerIds().getFirst();
    Runnable healPrimary = delayMessages(machine, primaryId, 200 * MILLISECOND);
    Runnable healStandby = delayMessages(machine, standbyId, 20 * MILLISECOND);

    execute(Jobs.putJob(setCpu(Jobs.createSystemJob("everywhere"), 1)));
    cluster.runUntil(
        "the worker moves", SECOND, () -> machine.getAgent().getPrimaryServerId() != primaryId);

    assertThat(machine.getAgent().getPrimaryServerId()).isEqualTo(standbyId).isNotEqualTo(leaderId);
    healPrimary.run();
    healStandby.run();
  }

  /** Each worker has a standby on a follower that does not lag. */
  @Test
  @ExpectedToFail(
      value = "N1160: workers take the offer of the leader to replace a lagging follower",
      withExceptions = AssertionError.class)
  void workersOfALaggingFollowerMoveToOtherFollowers() {
    startCluster(5, WORKER_COUNT);
    cluster.runFor(200 * SECOND);
    int leaderId = cluster.findLeader().id;

    long maxCount = 0;
    for (Server follower : cluster.getFollowers()) {
      Runnable resume = MinorityFault.STUCK_REPLICA.inject(cluster, follower);
      for (int count = 0; count < 30; count++) {
        cluster.runFor(100 * MILLISECOND);
        maxCount = Math.max(maxCount, Collections.frequency(listPrimaryIds(), leaderId));
      }
      resume.run();
      cluster.runFor(30 * SECOND);
    }

    assertThat(maxCount).isZero();
  }

  private Runnable delayMessages(Machine machine, int serverId, long delayNanos) {
    return faults.impairPackets(
        List.of(machine.hostId),
        cluster.servers.stream()
            .filter(server -> server.id == serverId)
            .map(server -> server.hostId)
            .toList(),
        0,
        delayNanos);
  }

  /** Delays one worker's messages to the followers until the leader has answered a report. */
  private Machine moveWorkerToLeader() {
    startCluster(3, WORKER_COUNT);
    int leaderId = cluster.findLeader().id;
    Machine machine =
        cluster.machines.stream()
            .filter(other -> other.getAgent().listStandbyServerIds().contains(leaderId))
            .findFirst()
            .orElseThrow();
    Runnable heal =
        faults.degradeTraffic(
            List.of(machine.hostId),
            cluster.getFollowers().stream().map(server -> server.hostId).toList(),
            0,
            200 * MILLISECOND);
    execute(Jobs.putJob(setCpu(Jobs.createSystemJob("everywhere"), 1)));
    cluster.runUntil(
        "the leader is primary", SECOND, () -> machine.getAgent().getPrimaryServerId() == leaderId);
    heal.run();
    return machine;
  }

  private List<Integer> listPrimaryIds() {
    return IntStream.range(0, WORKER_COUNT)
        .mapToObj(index -> cluster.machines.get(index).getAgent().getPrimaryServerId())
        .toList();
  }

  private List<WorkerSocket> listSockets() {
    return cluster.machines.stream().flatMap(machine -> machine.sockets.stream()).toList();
  }
}
