package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
      value = "L7: a failover can outlast a lease of 5 s",
      withExceptions = Violation.class)
  void shortestLeaseOutlastsAFaultyMinority() {
    startCluster(5, 40);
    runJob(setLease(Jobs.createService("service", 40), 5_000));
    requireAllLeases();

    for (int round = 0; round < 10; round++) {
      Runnable repair =
          Faults.combineUndos(
              List.of(
                  faults.dropBatches(getFollower()), faults.ignoreRenewals(cluster.findLeader())));
      cluster.runFor(10 * SECOND);
      repair.run();
      cluster.runFor(35 * SECOND);
    }
  }
}
