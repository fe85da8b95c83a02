package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.FailoverPhases;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailoverPhasesTest extends DirectedTest {
  @BeforeEach
  void startWarmCluster() {
    cluster = MinorityRun.startCluster(1, 1);
    cluster.runFor(SECOND);
  }

  @ParameterizedTest
  @CsvSource({
    "KILL, disconnection",
    "POWER_LOSS, silence",
    "STUCK_REPLICA, stuck_replica",
    "SLOW_PROCESSOR, processor"
  })
  void phasesAddUpToTheTimeWithoutALeader(MinorityFault fault, String expectedCause) {
    Server leader = cluster.findLeader();
    long startNanos = cluster.events.getNowNanos();
    Runnable undo = fault.inject(cluster, leader);
    awaitOtherLeader(leader, SECOND);
    long outageMillis = (cluster.events.getNowNanos() - startNanos) / MILLISECOND;

    FailoverPhases phases = readPhases();
    assertThat(phases.getCause()).isEqualTo(expectedCause);
    assertThat(phases.getFormerLeaderId()).isEqualTo(leader.id);
    assertThat(phases.getElectionMs()).isBetween(5L, 40L);
    // The leader samples its own health every 40 ms, and reports it every 20 ms.
    assertThat(phases.getDetectionMs() + phases.getElectionMs() + phases.getFirstDecisionMs())
        .isBetween(outageMillis - 70, outageMillis + 50);
    undo.run();
  }

  @Test
  void transferDoesNotInheritTheDetectionOfAnEarlierFailover() {
    changeLeader();
    cluster.runFor(SECOND / 2);
    Server leader = cluster.findLeader();
    var _ = leader.getLog().transferLeadership(0);
    awaitOtherLeader(leader, SECOND);

    FailoverPhases phases = readPhases();
    assertThat(phases.getCause()).isEqualTo("transfer_or_timeout");
    assertThat(phases.getDetectionMs()).isZero();
  }

  private FailoverPhases readPhases() {
    cluster.runFor(200 * MILLISECOND);
    Server leader = cluster.findLeader();
    return leader.getNode().getStatus().servers().get(leader.id - 1).status().getLastFailover();
  }
}
