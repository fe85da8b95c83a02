package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of leases. */
class LeaseLimitsTest extends DirectedTest {
  /** A cluster cannot settle after a violation. */
  @Override
  void waitUntilSettled() {}

  @Test
  @ExpectedToFail("L12: the lease began before the outage, and the stop signal precedes its end")
  void outageShorterThanTheLeaseStopsNoTask() {
    startCluster(3, 1);
    runJob(Jobs.createService("service", 1));

    Runnable reconnect = faults.blockTraffic(faults.getServerIds(), faults.getServerIds());
    cluster.runFor(19 * SECOND);
    reconnect.run();
    cluster.runUntilSettled();

    assertThat(getRuns("service")).hasSize(1);
  }

  /** On a starved machine, loading and compiling the leader's code can take that long. */
  @Test
  @ExpectedToFail(
      value = "N90: each new leader is replaced before its first decision",
      withExceptions = Violation.class)
  void leasesOutlastLeadersWhoseFirstStepTakesSeconds() {
    startCluster(5, 20);
    runJob(Jobs.createService("service", 20));
    requireAllLeases();
    faults.impairPackets(faults.getServerIds(), faults.getServerIds(), 0, 100 * MILLISECOND);

    pauseEachLeader(3500 * MILLISECOND, 30 * SECOND);
  }
}
