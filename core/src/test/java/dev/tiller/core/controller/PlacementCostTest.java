package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.OperationCounter.assertCostIgnoresScale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Constraint.Operator;
import dev.tiller.core.model.JobSpec;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * What an event costs the leader in a full cluster, at 1 and 10 times the workers and the queue.
 */
@ExtendWith(OperationCounter.class)
class PlacementCostTest {
  private static final int WORKER_COUNT = 140;
  private static final int QUEUE_LENGTH = 30;

  private static JobSpec.Builder constrainJob(
      JobSpec.Builder spec, String attribute, Operator operator, String value) {
    spec.getPlacementBuilder()
        .addConstraints(
            Constraint.newBuilder().setAttribute(attribute).setOperator(operator).addValues(value));
    return spec;
  }

  /** Worker 0 is the only one in dc0, and runs "small" and "low". The others are full. */
  private static Fleet createFleet(int scale) {
    var fleet = new Fleet();
    fleet.addWorkers(1, 1000, "dc0");
    fleet.runJob(createSpec("small", 1, 100));
    fleet.runJob(createSpec("low", 1, 900).setPriority(40));
    fleet.addWorkers(WORKER_COUNT * scale, 1000, "dc1");
    fleet.runJob(createSpec("filler", WORKER_COUNT * scale, 1000));
    for (int index = 0; index < QUEUE_LENGTH * scale; index++) {
      submitBlockedJobs(fleet, index);
    }
    fleet.fixture.runUntilSettled();
    assertThat(fleet.fixture.controller.getBlockedJobCount()).isEqualTo(7 * QUEUE_LENGTH * scale);
    return fleet;
  }

  private static void submitBlockedJobs(Fleet fleet, int index) {
    JobSpec.Builder small = createSpec("", 1, 1 + index % 50).setPriority(30);
    String suffix = "-" + index;
    fleet.submitJob(
        constrainJob(small.clone().setName("site" + suffix), "meta.site", Operator.EQUAL, suffix));
    fleet.submitJob(
        constrainJob(
            small.clone().setName("regexp" + suffix), "name", Operator.REGEXP, "x" + index));
    fleet.submitJob(
        constrainJob(
            small.clone().setName("rack" + suffix),
            "meta.rack",
            Operator.EQUAL,
            "r" + (index + 1)));
    fleet.submitJob(
        constrainJob(small.clone().setName("dc" + suffix), "datacenter", Operator.EQUAL, "dc1"));
    JobSpec.Builder wide = createSpec("wide" + suffix, 1, 1001 + index).setPriority(30);
    fleet.submitJob(wide);
    wide.getPlacementBuilder().addDatacenters("dc0").addDatacenters("dc1");
    fleet.submitJob(
        constrainJob(wide.setName("distinct" + suffix), "name", Operator.NOT_EQUAL, suffix));
    small.getTaskBuilder().getResourcesBuilder().setMemoryMib((2 << 20) + index);
    fleet.submitJob(small.setName("memory" + suffix));
  }

  private static void assertEventCost(Consumer<Fleet> event) {
    assertCostIgnoresScale(scale -> {
      Fleet fleet = createFleet(scale);
      return () -> event.accept(fleet);
    });
  }

  private static void stopJob(Fleet fleet, String name) {
    fleet.fixture.stopJob(name, true);
    fleet.reportUntilSettled();
  }

  @Test
  void capacityIsFreedThatNoBlockedJobCanUseAndANewJobTakesIt() {
    assertEventCost(fleet -> {
      stopJob(fleet, "small");
      fleet.runJob(createSpec("new", 1, 100).setPriority(20));
      assertThat(fleet.fixture.getTasks("new")).hasSize(1);
    });
  }

  @Test
  void jobIsBlockedAndWoken() {
    assertEventCost(fleet -> {
      fleet.runJob(createSpec("new", 1, 100).setPriority(20));
      assertThat(fleet.fixture.getJob("new").record().getBlockedReason()).isNotEmpty();
      stopJob(fleet, "small");
      assertThat(fleet.fixture.getTasks("new")).hasSize(1);
    });
  }

  @Test
  void jobWithANewRegexpIsBlockedAndPurged() {
    assertEventCost(fleet -> {
      fleet.runJob(constrainJob(createSpec("new", 1, 100), "name", Operator.REGEXP, "^w.*1$"));
      assertThat(fleet.fixture.getJob("new").record().getBlockedReason()).contains("regexp");
      stopJob(fleet, "new");
    });
  }

  @Test
  void jobPreemptsTheOnlyVictim() {
    assertEventCost(fleet -> {
      fleet.runJob(createSpec("new", 1, 900).setPriority(45));
      assertThat(fleet.fixture.getTasks("new")).hasSize(1);
    });
  }

  @Test
  void workerJoinsThatOneRegexpMatches() {
    assertCostIgnoresScale(scale -> {
      Fleet fleet = createFleet(scale);
      fleet.runJob(constrainJob(createSpec("new", 1, 100), "datacenter", Operator.REGEXP, "2$"));
      fleet.addWorkers(1, 1, "dc3");
      return () -> {
        fleet.addWorkers(1, 100, "dc2");
        assertThat(fleet.fixture.getTasks("new")).hasSize(1);
      };
    });
  }
}
