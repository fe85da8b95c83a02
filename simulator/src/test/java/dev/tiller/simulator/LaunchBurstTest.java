package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Launches that take a worker several leases to receive. */
class LaunchBurstTest extends DirectedTest {
  private static final int BYTES_PER_SECOND = 50_000;

  /** One launch of 100 kB takes longer than the grant timeout, so connections change often. */
  @ParameterizedTest
  @CsvSource({"300, 10000, false, 150", "300, 10000, true, 150", "30, 100000, false, 300"})
  void grantsOvertakeABurstOfLaunches(
      int jobCount, int specBytes, boolean losesPrimary, long maxSentPercent) {
    startCluster(5, 1);
    runJob(setCpu(Jobs.createService("running", 1), 1));
    requireAllLeases();
    Machine machine = cluster.machines.getFirst();
    machine.bytesPerSecond = BYTES_PER_SECOND;

    for (int index = 0; index < jobCount; index++) {
      JobSpec.Builder spec = Jobs.createService("job-" + index, 1);
      spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(1).setMemoryMib(1);
      execute(Jobs.putJob(Jobs.addContent(spec, specBytes, cluster.events.random)));
    }
    Runnable heal =
        faults.partitionServers(
            List.of(machine.hostId),
            losesPrimary ? List.of(machine.getAgent().getPrimaryServerId()) : List.of());

    cluster.runUntil(
        "all tasks run", 200 * SECOND, () -> cluster.tasks.getRunning(machine).size() > jobCount);
    heal.run();
    assertThat(machine.sockets.stream().mapToLong(socket -> socket.sentBytes).sum())
        .isBetween((long) jobCount * specBytes, maxSentPercent * jobCount * specBytes / 100);
  }
}
