package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections and exclusions that would not help. */
class NoisyClusterTest extends DirectedTest {
  private int leaderCount;

  @BeforeEach
  void startWarmCluster() {
    startCluster(5, 4);
    cluster.runFor(5 * SECOND);
    requireAllLeases();
    leaderCount = cluster.committedLog.getLeaderCount();
  }

  @Test
  void slowSyncsOnEveryServerElectNoOne() {
    Runnable undo = Noise.SLOW_SYNCS.inject(cluster);
    // The first slow syncs can be the leader's.
    var _ = NoisyRun.countDisruptions(cluster, 10 * SECOND);

    assertThat(NoisyRun.countDisruptions(cluster, 60 * SECOND).electionCount()).isZero();
    undo.run();
  }

  /** N1011. A server that has received no entries writes nothing, so its disk seems fast. */
  @Test
  void stallOfEveryDiskExcludesNoOne() {
    int exclusionCount = 0;
    for (long seed = 1; seed <= 8; seed++) {
      var small = new Cluster(Cluster.Options.createDefault(seed, 3, 1)).start();
      small.runFor(11 * SECOND);
      var smallFaults = new Faults(small);
      var _ = smallFaults.stallAllDisks();
      for (int round = 0; round < 12; round++) {
        Server server = small.events.drawElement(small.servers);
        Runnable undo =
            round % 2 == 0
                ? smallFaults.pauseServer(server)
                : smallFaults.isolateHost(server.hostId);
        exclusionCount += NoisyRun.countDisruptions(small, 3 * SECOND).exclusionCount();
        undo.run();
      }
    }

    assertThat(exclusionCount).isZero();
  }

  @Test
  void leaderOutlastsAPauseThatAMajorityHasHadRepeatedly() {
    Server leader = cluster.findLeader();
    for (int count = 0; count < 2; count++) {
      cluster.getFollowers().forEach(server -> pauseServers(List.of(server), 400 * MILLISECOND));
    }
    cluster.runFor(15 * SECOND);

    pauseServers(List.of(leader), 400 * MILLISECOND);

    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(leaderCount);
  }

  @Test
  void stuckLeaderIsReplacedPromptlyAfterOnePauseOfAMajority() {
    pauseServers(cluster.getFollowers().subList(0, 3), 1_500 * MILLISECOND);
    Server leader = cluster.findLeader();
    Runnable resume = MinorityFault.STUCK_REPLICA.inject(cluster, leader);

    awaitOtherLeader(leader, 500 * MILLISECOND);
    resume.run();
  }

  /** Its machine acknowledges nothing meanwhile, which is no packet loss. */
  @Test
  void shortPauseOfTheLeadersMachineElectsNoOne() {
    Server leader = cluster.findLeader();
    for (int count = 0; count < 20; count++) {
      cluster.events.scheduleAction(
          count * 300L * MILLISECOND, () -> faults.pauseMachine(leader, 130 * MILLISECOND));
    }

    new ChangeLoad(cluster, 100).runLoad(500, 6 * SECOND);

    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(leaderCount);
  }

  /** Any leader's consensus thread would be as busy under that load. */
  @Test
  void leaderWhoseConsensusThreadIsSaturatedStays() {
    for (int count = 0; count < 100; count++) {
      Runnable resume = cluster.findLeader().getProcess().ioThread.pauseThread();
      cluster.runFor(100 * MILLISECOND);
      resume.run();
      cluster.runFor(MILLISECOND);
      assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(leaderCount);
    }
  }

  @Test
  void serverThatIsSlowOnlyWhileItServesIsExcludedTwiceInAMinute() {
    Server starved = getFollower();
    starved.replicaSlowdown = () -> starved.isServing() ? 5 : 1;

    assertThat(NoisyRun.countDisruptions(cluster, 60 * SECOND).exclusionCount()).isEqualTo(2);
    starved.replicaSlowdown = () -> 1;
  }

  /** N1180. A slowness that outlasts the exclusion was not caused by the server's load. */
  @Test
  void serverReturnsSoonAfterASecondStallOfItsDisk() {
    Server stalled = getFollower();
    for (int count = 0; count < 2; count++) {
      Runnable resume = stalled.getLog().stallDisk();
      assertThat(NoisyRun.countDisruptions(cluster, 6 * SECOND).exclusionCount()).isEqualTo(1);
      resume.run();
      var _ = NoisyRun.countDisruptions(cluster, 6 * SECOND);

      assertThat(stalled.isServing()).isTrue();
    }
  }

  /** N1360. The delay stands for TCP's backoff, or for the backlog in a paused server's sockets. */
  @ParameterizedTest(name = "isPaused={0}")
  @ValueSource(booleans = {false, true})
  void serverThatIsSlowAtTheEndOfEachOutageReturnsSoon(boolean isPaused) {
    Server server = getFollower();
    for (int count = 0; count < 2; count++) {
      Runnable resume = isPaused ? faults.pauseServer(server) : faults.isolateHost(server.hostId);
      cluster.runFor(4 * SECOND);
      Runnable heal =
          faults.impairPackets(
              List.of(server.hostId), faults.getServerHostIds(), 0, 1_200 * MILLISECOND);
      resume.run();
      cluster.runFor(SECOND);
      heal.run();
      assertThat(NoisyRun.countDisruptions(cluster, 8 * SECOND).exclusionCount()).isEqualTo(1);

      assertThat(server.isServing()).isTrue();
    }
  }

  @Test
  void distantServerServes() {
    Server distant = getFollower();
    distant.crashProcess(true);
    Runnable undo = addDistance(distant);
    distant.start();
    cluster.runUntil("it serves", 5 * SECOND, distant::isServing);

    for (int count = 0; count < 300; count++) {
      cluster.runFor(100 * MILLISECOND);
      assertThat(distant.isServing()).isTrue();
    }
    assertThat(measureStartNanos(distant, "job")).isLessThan(300 * MILLISECOND);
    undo.run();
  }

  @Test
  void distantLeaderIsReplacedAndServes() {
    Server distant = cluster.findLeader();
    Runnable undo = addDistance(distant);

    awaitOtherLeader(distant, SECOND);
    cluster.runFor(SECOND);
    cluster.runUntil("the delay counts as distance", 60 * SECOND, distant::isServing);

    assertThat(NoisyRun.countDisruptions(cluster, 20 * SECOND))
        .isEqualTo(new NoisyRun.Result(0, 0));
    undo.run();
  }

  private Runnable addDistance(Server server) {
    List<Runnable> undos = new ArrayList<>();
    undos.add(faults.impairPackets(List.of(server.id), faults.getServerIds(), 0, 40 * MILLISECOND));
    undos.add(faults.impairPackets(faults.getServerIds(), List.of(server.id), 0, 40 * MILLISECOND));
    return Faults.combineUndos(undos);
  }

  private void pauseServers(List<Server> servers, long durationNanos) {
    servers.forEach(server -> faults.pauseMachine(server, durationNanos));
    cluster.runFor(durationNanos + SECOND / 2);
  }
}
