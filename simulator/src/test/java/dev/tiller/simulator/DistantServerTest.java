package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The fifth server and half of the workers are a round trip of 40 ms from everything else. */
class DistantServerTest extends DirectedTest {
  private static final int SITE_WORKER_COUNT = 15;

  private Server distant;
  private List<Machine> distantMachines;
  private List<Machine> otherMachines;

  @BeforeEach
  void startTwoSites() {
    startCluster(5, 2 * SITE_WORKER_COUNT);
    distant = getFollower();
    distantMachines = cluster.machines.subList(0, SITE_WORKER_COUNT);
    otherMachines = cluster.machines.subList(SITE_WORKER_COUNT, 2 * SITE_WORKER_COUNT);
    List<Integer> siteIds =
        faults.getHostIds().stream()
            .filter(id ->
                id == distant.hostId
                    || distantMachines.stream().anyMatch(each -> each.hostId == id))
            .toList();
    List<Integer> otherIds =
        faults.getHostIds().stream().filter(id -> !siteIds.contains(id)).toList();
    distant.crashProcess(true);
    var _ = faults.impairPackets(siteIds, otherIds, 0, 20 * MILLISECOND);
    var _ = faults.impairPackets(otherIds, siteIds, 0, 20 * MILLISECOND);
    distant.start();
    cluster.runUntil("it serves", 5 * SECOND, distant::isServing);
  }

  @Test
  void onlyTheWorkersNearItMakeItTheirPrimary() {
    cluster.runFor(240 * SECOND);

    assertThat(otherMachines).noneMatch(this::hasDistantPrimary);
    // Three workers in five have a connection to it.
    assertThat(distantMachines.stream().filter(this::hasDistantPrimary))
        .hasSizeGreaterThan(SITE_WORKER_COUNT * 2 / 5);
  }

  @Test
  void clientPrefersTheNearerServers() {
    cluster.runFor(10 * SECOND);
    var load = new ChangeLoad(cluster, 1_000);
    var _ = load.runLoad(200, 2 * SECOND);

    var changes = load.runLoad(200, 10 * SECOND);
    load.waitUntilAnswered();

    assertThat(distant.isServing()).isTrue();
    assertThat(ChangeLoad.getMaxLatencyNanos(changes)).isLessThan(20 * MILLISECOND);
  }

  private boolean hasDistantPrimary(Machine machine) {
    return machine.getAgent().getPrimaryServerId() == distant.id;
  }
}
