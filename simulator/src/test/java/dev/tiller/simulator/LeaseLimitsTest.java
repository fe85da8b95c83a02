package dev.tiller.simulator;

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
  void promisesWithARoundTripOfTwoSecondsStopNoTask() {
    assertTaskOutlastsStalledDisks(2 * SECOND);
  }

  @Test
  @ExpectedToFail("N1460: a gateway discards a request that no majority has answered within 3 s")
  void promisesWithARoundTripOfFourSecondsStopNoTask() {
    assertTaskOutlastsStalledDisks(4 * SECOND);
  }

  private void assertTaskOutlastsStalledDisks(long peerRoundTripNanos) {
    startCluster(3, 1);
    runJob(Jobs.createService("service", 1));

    var _ = faults.stallAllDisks();
    for (Server source : cluster.servers) {
      for (Server target : cluster.servers) {
        var _ = cluster.network.impairPackets(source.id, target.id, 0, peerRoundTripNanos / 2);
      }
    }
    cluster.runFor(60 * SECOND);

    assertThat(getRuns("service")).singleElement().matches(TaskChecker.Run::isRunning);
  }
}
