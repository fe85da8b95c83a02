package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Worker;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** F3 and P5: whatever one server says or fails to do, no healthy task stops. */
class FaultyServerTest extends DirectedTest {
  private static final int TASK_COUNT = 8;

  @BeforeEach
  void startWithAService() {
    startCluster(5, 8);
    runJob(setLease(setCpu(Jobs.createService("service", TASK_COUNT), 3_000), 10_000));
    requireAllLeases();
  }

  @AfterEach
  void assertNoTaskRestarted() {
    cluster.runUntilSettled();
    assertThat(getRuns("service")).hasSize(TASK_COUNT).allMatch(Run::isRunning);
  }

  @Test
  void lyingFollowerRemovesNeitherWorkersNorTheLeader() {
    runWithFault(faults.sendFalseReports(getFollower()));

    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(1);
  }

  @Test
  void lyingLeaderCannotRecordTasksAsLost() {
    Server leader = cluster.findLeader();
    // Behind another entry, the false one would be skipped before the lease rules see it.
    cluster.runUntil("the log is idle", SECOND, () -> !leader.getLog().hasUncommittedProposal());

    // The false entry is skipped, and so not judged, if another is in flight.
    for (int count = 0;
        count < 3 && cluster.committedLog.getRejectionReasons().isEmpty();
        count++) {
      new Damage(cluster)
          .commitFalseLosses(leader, List.of(Faults.createFalseAttestation(leader.id)));
      cluster.runFor(SECOND / 100);
    }
    runWithFault(faults.sendFalseReports(leader));

    assertThat(cluster.committedLog.getRejectionReasons())
        .singleElement()
        .asString()
        .contains("no majority attests");
  }

  /** Lease rule 4. */
  @Test
  void leaderWithAFastClockExpiresNoLease() {
    runWithFault(faults.speedUpClock(cluster.findLeader()));
  }

  @Test
  void followerWithAFastClockExpiresNoLease() {
    runWithFault(faults.speedUpClock(getFollower()));
  }

  /**
   * A step of the wall clock marks every node as not ready:
   * https://github.com/kubernetes/kubernetes/issues/108844
   */
  @Test
  void wallClockStepOfADayExpiresNoLease() {
    cluster.machines.forEach(machine -> machine.clock.setWallOffsetMillis(86_400_000));
    runWithFault(
        Faults.combineUndos(
            cluster.servers.stream()
                .map(server -> faults.stepWallClock(server, 86_400_000))
                .toList()));
  }

  /** Agents keep contacting a hung leader: https://github.com/hashicorp/nomad/issues/4666 */
  @Test
  void workersLeaveAPausedLeaderWhoseSocketsStayOpen() {
    Server leader = cluster.findLeader();
    Runnable resume = faults.pauseServer(leader);

    cluster.runUntil(
        "no worker uses the leader",
        2 * SECOND,
        () ->
            cluster.machines.stream()
                .allMatch(machine -> machine.getAgent().getPrimaryServerId() != leader.id));
    runWithFault(resume);
  }

  /**
   * A leader that is blocked in fdatasync expires leases:
   * https://github.com/etcd-io/etcd/issues/15247
   */
  @Test
  void leaderWithAStalledDiskIsReplaced() {
    assertLeaderIsReplaced(cluster.findLeader().getLog().stallDisk());
  }

  @Test
  void leaderWithAStuckReplicaThreadIsReplaced() {
    assertLeaderIsReplaced(cluster.findLeader().getThread(Component.REPLICA).pauseThread());
  }

  @Test
  void leaderThatConfirmsRenewalsWithoutRecordingThemIsReplaced() {
    assertLeaderIsReplaced(faults.ignoreRenewals(cluster.findLeader()));
  }

  @Test
  void leaderThatDropsRenewalsAndAnswersReadsIsReplaced() {
    assertLeaderIsReplaced(faults.dropBatches(cluster.findLeader()));
  }

  @Test
  void followersThatTheLeaderHasCutOffSupportItsReplacement() {
    Server leader = cluster.findLeader();
    List<Integer> cutIds =
        cluster.getFollowers().stream().limit(2).map(server -> server.id).toList();

    assertLeaderIsReplaced(
        Faults.combineUndos(
            List.of(
                faults.partitionServers(List.of(leader.id), cutIds), faults.dropBatches(leader))));
  }

  @Test
  void leaderThatCannotReceiveIsReplaced() {
    assertLeaderIsReplaced(
        faults.blockTraffic(faults.getHostIds(), List.of(cluster.findLeader().id)));
  }

  @Test
  void leaderThatCannotSendIsReplaced() {
    assertLeaderIsReplaced(
        faults.blockTraffic(List.of(cluster.findLeader().id), faults.getHostIds()));
  }

  @Test
  void followerThatCannotReceiveDisturbsNoOne() {
    runWithFault(faults.blockTraffic(faults.getHostIds(), List.of(getFollower().id)));

    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(1);
  }

  @Test
  void workersLeaveAGatewayThatCannotReachTheLeader() {
    Server gateway =
        cluster.machines.stream()
            .map(machine -> cluster.getServer(machine.getAgent().getPrimaryServerId()))
            .filter(server -> !server.getLog().isLeading())
            .findFirst()
            .orElseThrow();

    runWithFault(faults.blockTraffic(List.of(gateway.id), List.of(cluster.findLeader().id)));
  }

  /**
   * A departing member marks healthy peers unreachable: https://github.com/apache/pekko/issues/578
   */
  @Test
  void departingServerThatResumesWithExpiredTimersRemovesNoOne() {
    Server follower = getFollower();
    var _ = follower.getNode().beginShutdown();
    runWithFault(faults.pauseServer(follower));
    cluster.runFor(10 * SECOND);

    assertThat(cluster.servers.stream().filter(Server::isServing)).hasSize(4);
    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(1);
    follower.crashProcess(true);
    follower.start();
  }

  @Test
  void departingLeaderHandsOverFirst() {
    Server leader = cluster.findLeader();

    CompletableFuture<Void> drained = leader.getNode().beginShutdown();
    cluster.runUntil("the leader has drained", SECOND / 10, drained::isDone);

    leader.crashProcess(true);
    assertThat(measureStartNanos(getFollower(), "new")).isLessThan(SECOND / 10);
    leader.start();
  }

  private void assertLeaderIsReplaced(Runnable undo) {
    awaitOtherLeader(cluster.findLeader(), 8 * SECOND);
    runWithFault(undo);
  }

  /** Keeps the fault for longer than the default lease, and checks that no worker goes down. */
  private void runWithFault(Runnable undo) {
    for (int second = 0; second < 30; second++) {
      cluster.runFor(SECOND);
      assertThat(cluster.getState().getWorkers().toList())
          .noneMatch(worker -> worker.worker().getStatus() == Worker.Status.DOWN);
    }
    undo.run();
  }
}
