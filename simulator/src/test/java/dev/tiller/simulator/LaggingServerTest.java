package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.context.ServerEnvironment.Component;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** F1: a lagging, paused or restarting server gets no evaluations and delays no job. */
class LaggingServerTest extends DirectedTest {
  private int jobCount;

  @BeforeEach
  void startFiveServers() {
    startCluster(5, 6);
    requireAllLeases();
  }

  /**
   * Workers on a lagging server take evaluations: https://github.com/hashicorp/nomad/issues/18110
   */
  @Test
  void restartedFollowerGetsNoEvaluationsUntilItHasCaughtUp() {
    Server follower = getFollower();
    follower.crashProcess(true);
    commitEntries(5_000);
    follower.start();
    Runnable restoreSpeed = faults.slowThread(follower, Component.REPLICA, MILLISECOND / 2);

    while (cluster.getState().getSequence() - follower.getNode().getLocalState().getSequence()
        > 100) {
      assertThat(startNextJob()).isLessThan(25 * MILLISECOND);
      assertThat(follower.getNode().getCounters().plans.sum()).isZero();
      assertThat(follower.isServing()).isFalse();
      cluster.runFor(20 * MILLISECOND);
    }
    assertThat(jobCount).isGreaterThan(50);

    restoreSpeed.run();
    cluster.runUntilSettled();
    for (int count = 0; count < 10; count++) {
      startNextJob();
    }
    assertThat(follower.getNode().getCounters().plans.sum()).isPositive();
  }

  @Test
  void restartedFollowerServesAsSoonAsItHasCaughtUp() {
    Server follower = getFollower();
    follower.crashProcess(true);
    commitEntries(5_000);
    follower.start();
    Runnable endStall = follower.getLog().withholdEntries();
    cluster.runFor(SECOND / 2);
    assertThat(follower.isServing()).isFalse();
    long sequence = cluster.getState().getSequence();

    endStall.run();
    cluster.runUntil(
        "the follower catches up",
        SECOND,
        () -> follower.getNode().getLocalState().getSequence() >= sequence);

    cluster.runUntil("the follower serves", 100 * MILLISECOND, follower::isServing);
  }

  @Test
  void followerThatIsFarBehindFetchesTheStateInsteadOfReplaying() {
    Server follower = getFollower();
    long stalledSequence = follower.getNode().getLocalState().getSequence();
    Runnable endStall = follower.getLog().withholdEntries();
    commitEntries(8_000);
    assertThat(follower.getNode().getLocalState().getSequence())
        .isGreaterThan(stalledSequence + 5_000);
    assertThat(follower.isServing()).isFalse();

    endStall.run();
    cluster.runUntilSettled();
    cluster.runFor(SECOND);
    assertThat(follower.isServing()).isTrue();
    assertThat(follower.getNode().getCounters().appliedEntries.sum()).isLessThan(4_000);
  }

  @Test
  void serversThatRestartTogetherFetchTheNewestStoredSnapshotInsteadOfReplaying() {
    Server follower = getFollower();
    Server source = cluster.getFollowers().getLast();
    commitEntries(8_000);
    source.getLog().requestSnapshot();
    cluster.runFor(SECOND);
    cluster.servers.forEach(server -> server.crashProcess(true));

    cluster.servers.forEach(Server::start);
    cluster.runUntilSettled();

    assertThat(follower.getLog().getStatus().snapshotIndex()).isGreaterThan(8_000);
    assertThat(follower.getNode().getCounters().appliedEntries.sum()).isLessThan(4_000);
  }

  /** With the copy, the diverged state would have a majority of three servers. */
  @Test
  void followerThatIsFarBehindFetchesNoDivergedState() {
    startCluster(3, 2);
    runJob(Jobs.createService("damaged", 1));
    Server leader = cluster.findLeader();
    Server lagging = cluster.getFollowers().getFirst();
    Server diverged = cluster.getFollowers().getLast();
    lagging.crashProcess(true);
    commitEntries(8_000);
    new Damage(cluster).divergeState(diverged, "damaged");
    cluster.runFor(200 * MILLISECOND);

    lagging.start();
    Runnable endStall = lagging.getLog().withholdEntries();
    cluster.runFor(SECOND);
    endStall.run();
    cluster.runUntilSettled();

    assertThat(leader.getNode().getCounters().reloads.sum()).isZero();
    assertThat(getRuns("damaged")).singleElement().matches(TaskChecker.Run::isRunning);
  }

  /**
   * The leader stalls for lack of a confirmation, and the follower's log cannot win an election.
   */
  @Test
  void laggingFollowerRejoinsALeaderWhoseOtherFollowerIsReloading() {
    startCluster(3, 2);
    runJob(Jobs.createService("damaged", 0));
    Server reloading = cluster.getFollowers().getLast();
    Runnable endStall = cluster.getFollowers().getFirst().getLog().withholdEntries();
    new Damage(cluster).corruptRecord(reloading, "damaged");
    execute(Jobs.putJob(Jobs.createService("other", 0)));
    cluster.runUntil("the reload begins", 150 * SECOND, () -> !reloading.isServing());
    cluster.runFor(5 * SECOND);

    endStall.run();

    cluster.runUntil("the reload ends", 10 * SECOND, reloading::isServing);
  }

  @Test
  void followerThatReceivesNoEntriesGetsNoEvaluations() {
    Server follower = getFollower();
    Runnable endStall = follower.getLog().withholdEntries();
    commitEntries(20);

    for (int count = 0; count < 10; count++) {
      startNextJob();
    }

    assertThat(follower.getNode().getCounters().plans.sum()).isZero();
    endStall.run();
  }

  @Test
  void pausedFollowerDelaysNoJobBeyondTheTakeoverOfItsWorkers() {
    Runnable resume = faults.pauseServer(getFollower());

    for (int count = 0; count < 20; count++) {
      assertThat(startNextJob()).isLessThan(300 * MILLISECOND);
    }
    cluster.runFor(300 * MILLISECOND);
    for (int count = 0; count < 20; count++) {
      assertThat(startNextJob()).isLessThan(25 * MILLISECOND);
    }

    assertThat(cluster.findLeader().getNode().getCounters().controller.evaluationTimeouts.sum())
        .isLessThanOrEqualTo(1);
    resume.run();
  }

  @Test
  void wipedFollowerCatchesUpWithOneSnapshotUnderLoad() {
    Server follower = getFollower();
    commitEntries(500);
    cluster.findLeader().getLog().requestSnapshot();
    cluster.runFor(SECOND);
    follower.wipeDisk();
    follower.start();

    for (int count = 0; count < 100; count++) {
      assertThat(startNextJob()).isLessThan(25 * MILLISECOND);
      cluster.runFor(10 * MILLISECOND);
    }

    assertThat(follower.isServing()).isTrue();
    assertThat(follower.getLog().getLoadedSnapshotCount()).isEqualTo(1);
  }

  private long startNextJob() {
    return measureStartNanos(cluster.findLeader(), "job-" + jobCount++);
  }

  private void commitEntries(int entryCount) {
    int lastIndex = cluster.committedLog.getLastIndex() + entryCount;
    while (cluster.committedLog.getLastIndex() < lastIndex) {
      var _ = cluster.clients.readState(cluster.findLeader());
      cluster.runFor(2 * MILLISECOND);
    }
  }
}
