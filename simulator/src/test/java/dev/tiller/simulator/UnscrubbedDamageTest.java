package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobVersion;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What one server does with a record that changed in its memory, before the scrubber's pass. */
class UnscrubbedDamageTest extends DirectedTest {
  private Damage damage;

  @BeforeEach
  void runService() {
    startCluster(3, 6);
    runJob(setCpu(Jobs.createService("damaged", 18), 1000));
    damage = new Damage(cluster);
  }

  private static void corruptCount(Server server) {
    server
        .getNode()
        .transformState(state -> {
          JobState job = state.findJob("damaged");
          JobVersion.Builder version = job.getCurrentVersion().toBuilder();
          version.getSpecBuilder().setCount(2);
          return state.withJob(
              new JobState(
                  job.name(),
                  job.job(),
                  List.of(version.build()),
                  job.slots(),
                  job.storedSummary()));
        });
  }

  @Test
  void leaderStopsNoTaskBecauseOfADamagedSpec() {
    Server oldLeader = cluster.findLeader();
    cluster.runUntilSettled();
    corruptCount(oldLeader);
    // A drain makes the leader reconcile the job without a write of its record.
    cluster.clients.submitCommand(
        Jobs.drainWorker(cluster.machines.getFirst().info.getName(), true, 600_000));
    cluster.runFor(15 * SECOND);

    assertThat(oldLeader.getNode().getCounters().reloads.sum()).isOne();
    assertThat(getRuns("damaged").subList(0, 18)).filteredOn(run -> !run.isRunning()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void gatewayStopsNoTaskBecauseOfADamagedSlotList(int serverIndex) {
    runJob(setCpu(Jobs.createSystemJob("earlier"), 1));
    damage.removeFromSlotLists(cluster.servers.get(serverIndex), "damaged");
    execute(Jobs.putJob(setCpu(Jobs.createSystemJob("later"), 1)));
    cluster.runFor(15 * SECOND);

    assertThat(getRuns("damaged").size()).isEqualTo(18);
    assertThat(getRunning("damaged")).hasSize(18);
    assertThat(getRunning("later")).hasSize(6);
  }

  @Test
  @ExpectedToFail("L6: a read does not verify the records that it returns")
  void readReturnsNoDamagedRecord() {
    Server follower = getFollower();
    corruptCount(follower);
    CompletableFuture<ClusterState> read = cluster.clients.readState(follower);
    cluster.runFor(15 * SECOND);

    if (!read.isCompletedExceptionally()) {
      assertThat(read.join().findJob("damaged").getSpec().getCount()).isEqualTo(18);
    }
  }
}
