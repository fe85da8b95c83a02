package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker drops the correct copies of an assignment if a damaged gateway's arrives first. */
class DamagedGatewayTest extends DirectedTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void tasksThatOneGatewayOmitsAreReplacedAfterItsRepair(int serverIndex) {
    omitTasks(serverIndex);
    cluster.runFor(15 * SECOND);

    assertThat(getRunning("omitted")).hasSize(18);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void tasksThatOneGatewayOmitsAreReplacedAfterItsCrash(int serverIndex) {
    omitTasks(serverIndex);
    cluster.servers.get(serverIndex).crashProcess(true);
    cluster.runFor(5 * SECOND);
    execute(Jobs.putJob(setCpu(Jobs.createSystemJob("last"), 1)));
    cluster.runFor(15 * SECOND);

    assertThat(getRunning("omitted")).hasSize(18);
    cluster.servers.get(serverIndex).start();
  }

  private void omitTasks(int serverIndex) {
    startCluster(3, 6);
    runJob(setCpu(Jobs.createService("omitted", 18), 1000));
    // Its assignments list the first job's tasks as healthy on every connection.
    runJob(setCpu(Jobs.createSystemJob("earlier"), 1));

    new Damage(cluster).removeFromSlotLists(cluster.servers.get(serverIndex), "omitted");
    execute(Jobs.putJob(setCpu(Jobs.createSystemJob("later"), 1)));
    awaitRunning("later", 6, SECOND);
  }
}
