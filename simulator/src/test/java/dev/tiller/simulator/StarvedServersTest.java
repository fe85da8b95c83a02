package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.context.ServerEnvironment.Component;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leases while all servers are short of CPU, which delays their messages and stalls their logs. */
class StarvedServersTest extends DirectedTest {
  /** Returns the undo of the delay. */
  private Runnable startWithDelay(long delayNanos) {
    startCluster(5, 60);
    runJob(Jobs.createService("service", 60));
    cluster.runFor(5 * SECOND);
    requireAllLeases();
    return faults.impairPackets(faults.getServerIds(), faults.getServerIds(), 0, delayNanos);
  }

  /** The next stall may follow soon, so every further round trip can cost the leases. */
  @Test
  void workersRenewWithinARoundTripOfTheFirstCommitAfterAStall() {
    Runnable undo = startWithDelay(100 * MILLISECOND);
    cluster.runFor(5 * SECOND);
    Runnable endStalls =
        Faults.combineUndos(
            cluster.servers.stream().map(server -> server.getLog().stallDisk()).toList());
    cluster.runFor(6 * SECOND);
    long stalledSequence = cluster.getState().getSequence();

    endStalls.run();
    cluster.runUntil(
        "the latest leader commits",
        10 * SECOND,
        () ->
            cluster.getState().getSequence() > stalledSequence
                && cluster.getState().getHead().getTerm() == cluster.committedLog.getLastTerm());
    cluster.runFor(300 * MILLISECOND);

    assertThat(cluster.getState().getWorkers().toList())
        .allMatch(worker -> cluster.getState().getRenewalSequence(worker.id()) > stalledSequence);
    undo.run();
  }

  /** On a starved machine, loading and compiling the leader's code can take that long. */
  @Test
  void leasesOutlastLeadersWhoseFirstStepTakesSeconds() {
    startCluster(5, 20);
    runJob(Jobs.createService("service", 20));
    requireAllLeases();
    Runnable undo =
        faults.impairPackets(faults.getServerIds(), faults.getServerIds(), 0, 100 * MILLISECOND);
    int leaderCount = cluster.committedLog.getLeaderCount();

    pauseEachLeader(3500 * MILLISECOND, 30 * SECOND);

    assertThat(cluster.committedLog.getLeaderCount()).isLessThanOrEqualTo(leaderCount + 2);
    undo.run();
  }

  /** The leader's replica thread has the most work, so it also reports the largest slowdown. */
  @ParameterizedTest
  @ValueSource(longs = {300, 800})
  void serversThatAllWaitForAProcessorKeepTheirLeaderAndEveryLease(long maxPauseMillis) {
    startCluster(5, 4);
    runJob(setLease(Jobs.createService("service", 4), 10_000));
    cluster.runFor(10 * SECOND);
    requireAllLeases();
    int leaderCount = cluster.committedLog.getLeaderCount();
    long endNanos = cluster.events.getNowNanos() + 60 * SECOND;

    for (Server server : cluster.servers) {
      pauseRepeatedly(server, maxPauseMillis * MILLISECOND, endNanos);
      server.replicaSlowdown = () -> server.getLog().isLeading() ? 20 : 4;
    }
    cluster.runFor(60 * SECOND);

    // The first long pause can be the leader's.
    assertThat(cluster.committedLog.getLeaderCount()).isLessThanOrEqualTo(leaderCount + 1);
    cluster.servers.forEach(server -> server.replicaSlowdown = () -> 1);
  }

  /** The leader's timestamp in a renewal is then over 4 s old when the leader decides it. */
  @Test
  void requestsThatTakeSecondsOnEveryServerKeepTheLeaderAndTheDefaultLease() {
    startCluster(5, 4);
    runJob(Jobs.createService("service", 4));
    requireAllLeases();
    int leaderCount = cluster.committedLog.getLeaderCount();
    long endNanos = cluster.events.getNowNanos() + 60 * SECOND;

    cluster.servers.forEach(server -> pauseRepeatedly(server, 1500 * MILLISECOND, endNanos));
    Runnable undo =
        faults.impairPackets(faults.getServerIds(), faults.getServerIds(), 0, 1500 * MILLISECOND);
    cluster.runFor(60 * SECOND);

    assertThat(getRuns("service")).hasSize(4);
    assertThat(cluster.committedLog.getLeaderCount()).isLessThanOrEqualTo(leaderCount + 1);
    undo.run();
  }

  /** A barrier then takes 6 s, which exceeds the timeout of a user's command. */
  @Test
  void serversServeWithARoundTripOfThreeSeconds() {
    startCluster(5, 1);
    cluster.runFor(10 * SECOND);
    int leaderCount = cluster.committedLog.getLeaderCount();
    Runnable undo = () -> {};

    // A sudden delay would be a silence.
    for (long delayMillis = 20; delayMillis <= 1500; delayMillis += 20) {
      undo.run();
      undo =
          faults.impairPackets(
              faults.getServerIds(), faults.getServerIds(), 0, delayMillis * MILLISECOND);
      cluster.runFor(SECOND / 2);
    }
    cluster.runFor(30 * SECOND);

    assertThat(cluster.servers).allMatch(Server::isServing);
    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(leaderCount);
    undo.run();
  }

  /** Lets {@code server} run for 20 ms between pauses of random lengths. */
  private void pauseRepeatedly(Server server, long maxPauseNanos, long endNanos) {
    if (cluster.events.getNowNanos() < endNanos) {
      long pauseNanos = cluster.events.random.nextLong(maxPauseNanos);
      cluster.events.scheduleAction(pauseNanos, faults.pauseServer(server));
      cluster.events.scheduleAction(
          pauseNanos + 20 * MILLISECOND, () -> pauseRepeatedly(server, maxPauseNanos, endNanos));
    }
  }

  /** An entry that is expensive to apply has this effect. */
  @Test
  void stallOfEveryReplicaThreadElectsNoOne() {
    startCluster(5, 1);
    cluster.runFor(10 * SECOND);
    int leaderCount = cluster.committedLog.getLeaderCount();

    for (Server server : cluster.servers) {
      cluster.events.scheduleAction(
          (server.getLog().isLeading() ? 900 : 600) * MILLISECOND,
          server.getThread(Component.REPLICA).pauseThread());
    }
    cluster.runFor(5 * SECOND);

    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(leaderCount);
  }

  @Test
  void thirdLeaderInARowIsReplacedAfterEightSeconds() {
    startCluster(5, 1);
    List<Runnable> undos = new ArrayList<>();
    Server leader = cluster.findLeader();
    for (int index = 0; index < 3; index++) {
      Server paused = leader;
      undos.add(paused.getThread(Component.REPLICA).pauseThread());
      long elapsedNanos = 0;
      while (leader == null || leader.equals(paused)) {
        assertThat(elapsedNanos).isLessThan(9 * SECOND);
        cluster.runFor(MILLISECOND / 10);
        elapsedNanos += MILLISECOND / 10;
        leader = cluster.findLeader();
      }
      assertThat(elapsedNanos > 7 * SECOND).isEqualTo(index == 2);
      if (index == 1) {
        undos.removeFirst().run();
      }
    }
    undos.forEach(Runnable::run);
  }

  @Test
  void successorIsToleratedAlsoAfterASlowElection() {
    Runnable undo = startWithDelay(100 * MILLISECOND);

    pauseEachLeader(1500 * MILLISECOND, 40 * SECOND);

    assertThat(getRuns("service")).hasSize(60);
    undo.run();
  }
}
