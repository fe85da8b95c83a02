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

  @Test
  @ExpectedToFail(
      value = "N90: the first two slow leaders are replaced like a faulty minority",
      withExceptions = Violation.class)
  void leaseOfTenSecondsOutlastsLeadersWhoseFirstStepTakesSeconds() {
    startCluster(5, 40);
    runJob(setLease(Jobs.createService("service", 40), 10_000));
    requireAllLeases();
    faults.impairPackets(faults.getServerIds(), faults.getServerIds(), 0, 100 * MILLISECOND);

    pauseEachLeader(4500 * MILLISECOND, 30 * SECOND);
  }
}
