package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.state.JobState;
import java.lang.reflect.Field;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    replaceVersion(
        server,
        version -> version.toBuilder().setSpec(version.getSpec().toBuilder().setCount(2)).build());
  }

  private static void replaceVersion(Server server, UnaryOperator<JobVersion> change) {
    server
        .getNode()
        .transformState(state -> {
          JobState job = state.findJob("damaged");
          return state.withJob(
              new JobState(
                  job.name(),
                  job.record(),
                  List.of(change.apply(job.getCurrentVersion())),
                  job.slots(),
                  job.storedSummary(),
                  job.volumes(),
                  job.checksum()));
        });
  }

  @Test
  void recordWhoseEncodedSizeHasChangedIsReloaded() throws ReflectiveOperationException {
    JobSpec spec = getJob("damaged").getCurrentVersion().getSpec().toBuilder().build();
    // Protobuf memoizes the size, and throws if it then writes another number of bytes.
    var _ = spec.getSerializedSize();
    Field count = JobSpec.class.getDeclaredField("count_");
    count.setAccessible(true);
    count.setInt(spec, spec.getCount() ^ (1 << 14));
    Server follower = getFollower();

    replaceVersion(follower, version -> version.toBuilder().setSpec(spec).build());
    cluster.runFor(15 * SECOND);

    assertThat(follower.getNode().getCounters().reloads.sum()).isOne();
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
  void checksumsFollowTheWritesOnLeaderAndFollowers() {
    execute(Jobs.putJob(setCpu(Jobs.createService("damaged", 12), 900)));
    cluster.runUntilSettled();

    for (Server server : cluster.servers) {
      JobState job = server.getNode().getLocalState().findJob("damaged");
      assertThat(job.hasIntactDefinition()).isTrue();
      assertThat(job.hasIntactSlots()).isTrue();
    }
    assertThat(cluster.findLeader().getNode().getLocalState().getIncidents()).isEmpty();
  }
}
