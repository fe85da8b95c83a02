package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.simulator.ShippedClient.Submission;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A burst of one job's changes in a failover's backlog that exhausts the write permits. */
class FailoverBacklogTest extends DirectedTest {
  private static final int CHANGES_PER_SECOND = 2_000;

  private int jobCount;

  @Override
  void configureCluster() {
    cluster.costs = WorkCosts.TYPICAL;
  }

  @Test
  void burstOfOneJobIsNotRefusedWhileItWaitsForPermits() {
    submitBurstAfterFailover(22);

    assertThat(cluster.clients.getAnswerCount(Code.OVERLOADED)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "N891: a job gets 16 changes in each pass over a queue",
      withExceptions = AssertionError.class)
  void burstOfOneJobWaitsNoLongerThanItsFirstChange() {
    List<Submission> burst = submitBurstAfterFailover(40);

    assertThat(burst.getLast().endNanos - burst.getFirst().endNanos).isLessThan(200 * MILLISECOND);
  }

  /** The new leader is slower than the wave for about 0.4 s, as one with uncompiled code is. */
  @Test
  @ExpectedToFail(
      value = "N1012: the backlog of a slow leader's replacement outlasts the target",
      withExceptions = AssertionError.class)
  void changesAreAnsweredWithinHalfASecondWhenTheLeadersNetworkTurnsSlow() {
    startCluster(5, 2);
    cluster.runFor(5 * SECOND);
    cluster.costs = WorkCosts.TYPICAL.multiplyBy(3);
    var load = new ChangeLoad(cluster, 10_000);
    var _ = load.runLoad(CHANGES_PER_SECOND, SECOND / 2);
    Runnable heal =
        faults.degradeTraffic(
            List.of(cluster.findLeader().hostId), faults.getHostIds(), 0, 100 * MILLISECOND);
    cluster.events.scheduleAction(
        250 * MILLISECOND, () -> cluster.costs = WorkCosts.TYPICAL.multiplyBy(15));
    cluster.events.scheduleAction(
        650 * MILLISECOND, () -> cluster.costs = WorkCosts.TYPICAL.multiplyBy(3));

    List<Submission> changes = load.runLoad(CHANGES_PER_SECOND, SECOND);
    load.waitUntilAnswered();
    heal.run();
    cluster.costs = WorkCosts.TYPICAL;

    assertThat(ChangeLoad.getMaxLatencyNanos(changes)).isLessThan(500 * MILLISECOND);
  }

  /** Returns the answered changes of the burst. The new leader is slower than the load. */
  private List<Submission> submitBurstAfterFailover(int changeCount) {
    startCluster(3, 2);
    submitNewJobs(SECOND / 5);
    Server leader = cluster.findLeader();
    leader.losePower();
    cluster.costs = WorkCosts.TYPICAL.multiplyBy(6);
    submitNewJobs(3 * SECOND / 2);

    List<Submission> burst =
        IntStream.range(0, changeCount).mapToObj(index -> submitChange("busy", index)).toList();
    submitNewJobs(2 * SECOND);

    cluster.costs = WorkCosts.TYPICAL;
    cluster.runUntil(
        "every change is answered", 60 * SECOND, () -> cluster.clients.getRetryingCount() == 0);
    leader.start();
    return burst;
  }

  private void submitNewJobs(long durationNanos) {
    for (long nanos = 0; nanos < durationNanos; nanos += SECOND / CHANGES_PER_SECOND) {
      submitChange("job-" + jobCount++, 0);
      cluster.runFor(SECOND / CHANGES_PER_SECOND);
    }
  }

  private Submission submitChange(String jobName, int revision) {
    var spec = setCommand(Jobs.createService(jobName, 0), "v" + revision);
    return cluster.clients.getShippedClient().submitOrdered(jobName, Jobs.putJob(spec));
  }
}
