package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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

  @Test
  void successorIsToleratedAlsoAfterASlowElection() {
    Runnable undo = startWithDelay(100 * MILLISECOND);

    pauseEachLeader(1500 * MILLISECOND, 40 * SECOND);

    assertThat(getRuns("service")).hasSize(60);
    undo.run();
  }
}
