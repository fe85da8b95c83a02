package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N727: a slot that starts again on the same worker has the ports of its ended task. */
class PortRetentionTest {
  private final RolloutFixture job = new RolloutFixture();
  private Task first;

  @BeforeEach
  void runTaskWithAVolume() {
    job.fleet.portCountPerWorker = 100;
    job.fleet.addWorkers(1, 1_000, "dc1");
    job.addVolume();
    job.spec.setCount(1).getTaskBuilder().getResourcesBuilder().addPortNames("a").addPortNames("b");
    job.runRelease("v1");
    first = job.getTask(0);
  }

  private void drainUntilTheDeadline() {
    job.fleet.drainWorker(0, 2_000);
    job.fixture.advanceBy(2_000);
    job.fleet.reportUntilSettled();
    assertThat(job.fixture.getTasks(RolloutFixture.NAME)).isEmpty();
  }

  private void cancelDrain() {
    job.runCommand(Command.newBuilder().setDrainWorker(DrainWorker.newBuilder().setName("w0")));
  }

  @Test
  void taskKeepsItsPortsAfterACancelledDrain() {
    drainUntilTheDeadline();

    cancelDrain();

    assertThat(job.getTask(0).getPortsList()).isEqualTo(first.getPortsList());
  }

  @Test
  void newVersionKeepsThePortsByName() {
    drainUntilTheDeadline();
    job.spec.getTaskBuilder().getResourcesBuilder().setPortNames(0, "c").setPortNames(1, "a");
    job.runRelease("v2");

    cancelDrain();

    assertThat(job.getTask(0).getPorts(1)).isEqualTo(first.getPorts(0));
  }

  @Test
  void portThatAnotherTaskHasTakenIsReplaced() {
    job.fixture.advanceBy(60_000);
    job.fleet.reportEnds(List.of(first), StopReason.FAILED);
    JobSpec.Builder other = ControllerFixture.createSpec("other", 1, 100);
    other
        .getTaskBuilder()
        .getResourcesBuilder()
        .addPortNames("a")
        .addStaticPorts(first.getPorts(0));
    job.fleet.runJob(other);

    job.fixture.advanceBy(1_000);

    assertThat(job.getTask(0).getPorts(0)).isNotEqualTo(first.getPorts(0));
    assertThat(job.getTask(0).getPorts(1)).isEqualTo(first.getPorts(1));
  }

  @ParameterizedTest
  @CsvSource({"FAILED, 60000, true", "FAILED, 59999, false", "WORKER_STOPPED, 0, true"})
  void onlyAnEarlyFailureChangesThePorts(StopReason reason, long runMillis, boolean keepsPorts) {
    job.fixture.advanceBy(runMillis);
    job.fleet.reportEnds(List.of(first), reason);

    job.fixture.advanceBy(1_000);

    assertThat(job.getTask(0).getPortsCount()).isEqualTo(2);
    assertThat(job.getTask(0).getPortsList().equals(first.getPortsList())).isEqualTo(keepsPorts);
  }
}
