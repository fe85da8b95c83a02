package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.protocol.wire.Assignment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What standby connections send for a task with a large launch. */
class DeferredAssignmentTest extends DirectedTest {
  private final List<Assignment> assignments = new ArrayList<>();
  private Machine machine;

  @BeforeEach
  void startObservedWorker() {
    startCluster(5, 1);
    // The first assignment of a connection is a full one, which withholds large launches.
    runJob(Jobs.createService("small", 1));
    machine = cluster.machines.getFirst();
    machine.dropsMessage =
        message -> {
          if (message.hasAssignment()) {
            assignments.add(message.getAssignment());
          }
          return false;
        };
  }

  @Test
  void promptStartAndReplacementCostNoMessageOnAStandby() {
    runJob(createLargeJob());
    runJob(createLargeJob());
    cluster.runFor(SECOND);

    assertThat(getRuns("large")).hasSize(2);
    assertThat(assignments).filteredOn(sent -> sent.getLaunchesCount() > 0).hasSize(2);
    assertThat(assignments).allMatch(sent -> sent.getWithheldTaskIdsCount() == 0);
  }

  @Test
  void promptStopCostsNoMessageOnAStandby() {
    runJob(createLargeJob());

    execute(Jobs.stopJob("large", false));
    cluster.runFor(SECOND);

    assertThat(assignments).filteredOn(sent -> sent.getStoppingTaskIdsCount() > 0).hasSize(1);
  }

  @Test
  void replacementBehindASilentPrimaryWaitsForOneTimeoutOnly() {
    runJob(createLargeJob());
    Server primary =
        cluster.servers.stream()
            .filter(server -> server.id == machine.getAgent().getPrimaryServerId())
            .findFirst()
            .orElseThrow();
    Runnable heal = faults.blockTraffic(List.of(primary.hostId), List.of(machine.hostId));

    execute(Jobs.putJob(createLargeJob()));

    cluster.runUntil("the successor starts", 60 * MILLISECOND, () -> getRuns("large").size() == 2);
    heal.run();
  }

  private JobSpec.Builder createLargeJob() {
    JobSpec.Builder spec = Jobs.createService("large", 1);
    Jobs.addContent(spec, 5000, cluster.events.random);
    return spec;
  }
}
