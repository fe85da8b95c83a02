package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker's own ports are 20000 to 20003. */
class PortTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  @BeforeEach
  void registerWorker() {
    fixture.registerWorker("w0", 1000, 1);
  }

  /** A port of 0 is chosen by Tiller. */
  private static JobSpec.Builder createJob(String name, int count, int... ports) {
    JobSpec.Builder spec = createSpec(name, count, 1);
    Resources.Builder resources = spec.getTaskBuilder().getResourcesBuilder();
    Arrays.stream(ports).forEach(_ -> resources.addPortNames("p" + resources.getPortNamesCount()));
    if (Arrays.stream(ports).anyMatch(port -> port != 0)) {
      resources.addAllStaticPorts(Ints.asList(ports));
    }
    return spec;
  }

  @Test
  void tasksWithAStaticPortShareNoWorkerAndWaitForIt() {
    fixture.registerWorker("w1", 1000, 1);
    fixture.registerWorker("w2", 1000, 1);
    fleet.runJob(createJob("first", 1, 9000));
    fleet.runJob(createJob("second", 3, 0, 9000));
    assertThat(fixture.getJob("second").record().getBlockedReason())
        .endsWith("3 where a static port is in use");

    fixture.stopJob("first", false);
    assertThat(fixture.getTasks("second")).hasSize(2);
    fleet.reportUntilSettled();

    assertThat(fixture.getTasks("second"))
        .allMatch(task -> task.getPorts(0) >= 20_000 && task.getPorts(1) == 9000)
        .extracting(Task::getWorkerId)
        .containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void staticPortInTheWorkersRangeIsChosenForNoOtherPort() {
    fleet.runJob(createJob("static", 1, 0, 20_001));
    fleet.runJob(createJob("dynamic", 2, 0));

    assertThat(fixture.findTasks(_ -> true))
        .flatMap(Task::getPortsList)
        .containsExactlyInAnyOrder(20_000, 20_001, 20_002, 20_003);
  }

  @Test
  void updateKeepsAStaticPortInPlaceAndFreesOneThatItGivesUp() {
    JobSpec.Builder spec = createJob("job", 1, 9000);
    fleet.runJob(spec);
    fleet.runJob(createJob("waiting", 1, 9000));
    spec.getTaskBuilder().setCommand(0, "v2");
    fleet.runJob(spec);
    assertThat(fleet.getTask("job", 0).getJobVersion()).isEqualTo(2);

    fleet.runJob(createJob("job", 1, 9001));

    assertThat(fleet.getTask("job", 0).getPortsList()).containsExactly(9001);
    assertThat(fleet.getTask("waiting", 0).getPortsList()).containsExactly(9000);
  }

  /** The worker's usage counts two, so no wake-up would follow the release of two others. */
  @Test
  void slotHoldsNoMorePortsThanOneOfItsTasksNeeds() {
    fleet.runJob(createJob("job", 1, 0, 0));
    fixture.putJob(createJob("job", 1));
    fixture.putJob(createJob("job", 1, 0, 0));

    fixture.putJob(createJob("other", 1, 0, 0));

    assertThat(Slots.getLiveTasks(fleet.getSlot("job", 0))).hasSize(3);
    assertThat(fixture.getTasks("other")).hasSize(1);
  }
}
