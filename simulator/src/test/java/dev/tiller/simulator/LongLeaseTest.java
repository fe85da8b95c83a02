package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.simulator.TaskChecker.Run;
import org.junit.jupiter.api.Test;

class LongLeaseTest extends DirectedTest {
  private void restartAllServers(long outageNanos) {
    faults.getServerIds().forEach(id -> cluster.getServer(id).crashProcess(true));
    cluster.runFor(outageNanos);
    faults.getServerIds().forEach(id -> cluster.getServer(id).start());
  }

  @Test
  void taskOutlastsAnOutageOfAllServers() {
    startCluster(5, 2);
    runJob(setLease(Jobs.createService("service", 2), 300_000));

    restartAllServers(120 * SECOND);
    cluster.runFor(240 * SECOND);

    assertThat(getRuns("service")).hasSize(2).allMatch(Run::isRunning);
  }

  @Test
  void leaseExpiresAlthoughAllServersRestartMoreOftenThanItLasts() {
    startCluster(3, 2);
    runJob(setLease(Jobs.createService("service", 1), 100_000));
    Runnable resume = getRunning("service").getFirst().machine.pauseAgent();

    for (int restartCount = 0; restartCount < 6; restartCount++) {
      cluster.runFor(22 * SECOND);
      restartAllServers(SECOND);
    }
    cluster.runFor(15 * SECOND);

    assertThat(getRuns("service")).hasSize(2).last().matches(Run::isRunning);
    resume.run();
  }
}
