package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.LOCAL_PLANNER_ID;
import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.RepairJob;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.planner.Effort;
import dev.tiller.core.planner.Planner;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing but a lack of capacity keeps a task waiting. */
class BlockedJobTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  private static JobSpec.Builder createBatch(String name, int count, int cpuMillis) {
    return createSpec(name, count, cpuMillis).setType(JobType.BATCH);
  }

  private void advanceSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      fixture.advanceBy(1000);
    }
  }

  /** Answers the latest evaluation of another server from the present state. */
  private void answerEvaluation() {
    fixture.plannerIds = List.of(LOCAL_PLANNER_ID);
    fixture.controller.addPlan(
        new Planner(new Random(1), Effort.UNLIMITED)
            .createPlan(fixture.getState(), fixture.evaluations.getLast(), 0));
    fixture.runUntilSettled();
  }

  @ParameterizedTest
  @ValueSource(strings = {"joined", "changed"})
  void blockedJobGetsAWorkerWhileTheMatcherThreadIsStalled(String event) {
    fleet.addWorkers(1, 1000, "other");
    JobSpec.Builder spec = createSpec("waiting", 1, 1000);
    spec.getPlacementBuilder().addDatacenters("dc1");
    fleet.runJob(spec);
    fixture.isMatcherStalled = true;

    if (event.equals("joined")) {
      fleet.addWorkers(1, 1000, "dc1");
    } else {
      fleet.moveWorker(0, "dc1");
    }

    assertThat(fixture.getTasks("waiting")).hasSize(1);
  }

  @Test
  void amongManyClassesAStalledMatchDelaysAKnownWorkerOnlyUntilItsTimeout() {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createBatch("running", 1, 1000));
    fleet.runJob(createSpec("waiting", 1, 1000));
    for (int index = 0; index < 100; index++) {
      JobSpec.Builder spec = createSpec("pinned-" + index, 1, 1000);
      spec.getPlacementBuilder()
          .addConstraints(
              Constraint.newBuilder()
                  .setAttribute("name")
                  .setOperator(Constraint.Operator.REGEXP)
                  .addValues("^x" + index));
      fleet.runJob(spec);
    }
    fixture.isMatcherStalled = true;
    fleet.moveWorker(0, "dc2");
    fleet.reportEnds(fixture.getTasks("running"), StopReason.COMPLETED);
    fixture.advanceBy(100);
    assertThat(fixture.getTasks("waiting")).isEmpty();

    fixture.advanceBy(1);

    assertThat(fixture.getTasks("waiting")).hasSize(1);
  }

  /** The evaluation lists the ended task, although the planner's snapshot no longer has it. */
  @Test
  void workerThatTheJobsOwnTaskLeavesDuringTheSearchIsUsed() {
    fleet.addWorkers(1, 1000, "dc1");
    JobSpec.Builder spec = createBatch("distinct", 1, 100);
    spec.getPlacementBuilder()
        .addConstraints(Constraint.newBuilder().setOperator(Constraint.Operator.DISTINCT_HOSTS));
    fleet.runJob(spec);
    fixture.plannerIds = List.of(2);
    fleet.scaleJob("distinct", 2);
    fleet.reportEnds(fixture.getTasks("distinct"), StopReason.COMPLETED);

    answerEvaluation();

    assertThat(fleet.getSlot("distinct", 1)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shutdownDelayOfAQuarantinedJobEnds(boolean changesLeader) {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createSpec("damaged", 1, 1000).setShutdownDelayMs(400));
    fleet.scaleJob("damaged", 0);
    fleet.runJob(createSpec("waiting", 1, 1000));
    fixture.proposed.commitTransaction(
        Transaction.newBuilder()
            .setRepair(true)
            .addJobWrites(JobWrite.newBuilder().setName("damaged").addDeletedVersions(2))
            .build());
    fixture.decideCommand(
        Command.newBuilder().setRepairJob(RepairJob.newBuilder().setName("damaged")));
    assertThat(fixture.getJob("damaged").record().getQuarantineReason()).isNotEmpty();
    if (changesLeader) {
      fixture.changeLeader();
    }
    fixture.advanceBy(399);
    fleet.reportUntilSettled();
    assertThat(fixture.getTasks("waiting")).isEmpty();

    fixture.advanceBy(1);
    fleet.reportUntilSettled();

    assertThat(fixture.getTasks("waiting")).hasSize(1);
  }

  @Test
  void slotUsesAWorkerThatOnlyTheLastAttemptOfAnotherSlotAvoids() {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createBatch("long", 1, 1000));
    fleet.addWorkers(1, 1000, "dc1");
    JobSpec.Builder spec = createBatch("flaky", 2, 1000);
    spec.getRestartBuilder().setMaxAttempts(2);
    fleet.runJob(spec);

    fleet.reportEnds(fixture.getTasks("flaky"), StopReason.FAILED);
    fixture.advanceBy(10);

    assertThat(fleet.getSlot("flaky", 0).hasTask()).isFalse();
    assertThat(fleet.getSlot("flaky", 1)).isNotNull();

    fleet.reportEnds(fixture.getTasks("long"), StopReason.COMPLETED);
    assertThat(fleet.getTask("flaky", 0).getId()).isPositive();
    assertThat(fleet.getTask("flaky", 0).getWorkerId()).isZero();
  }

  /** N1020: the restarts of an unhealthy service counted as services that leave the worker. */
  @Test
  void reservationBehindAnUnhealthyServiceKeepsNoJobWaitingForLong() {
    fleet.addWorkers(1, 4000, "dc1");
    fleet.runJob(createBatch("first", 1, 1000));
    fleet.runJob(createSpec("large", 1, 4000));
    fixture.advanceBy(1);
    fleet.runJob(createSpec("endless", 1, 1000));
    fleet.runJob(createSpec("unhealthy", 1, 1000));
    fleet.reportEnds(fixture.getTasks("first"), StopReason.COMPLETED);

    for (int index = 0; index < 10; index++) {
      List<Task> tasks = fixture.getTasks("unhealthy");
      fleet.reportCheckFailure(tasks, CheckFailure.AT_THRESHOLD);
      assertThat(fixture.findTasks(Slots::isStopping)).hasSize(1);
      fleet.reportEnds(tasks, StopReason.UNHEALTHY);
      advanceSeconds(21);
      fleet.reportUntilSettled();
      assertThat(fixture.getTasks("unhealthy")).as("restart %d", index).hasSize(1);
    }
  }

  /** N1485. */
  @Test
  void reservationBehindAPreemptedServiceKeepsNoJobWaitingForLong() {
    fleet.addWorkers(1, 4000, "dc1");
    fleet.runJob(createBatch("first", 1, 1000));
    fleet.runJob(createSpec("large", 1, 4000));
    fixture.advanceBy(1);
    fleet.runJob(createSpec("service", 2, 1000));
    fleet.reportEnds(fixture.getTasks("first"), StopReason.COMPLETED);

    for (int index = 0; index < 10; index++) {
      String name = "urgent-" + index;
      fleet.runJob(createBatch(name, 1, 3000).setPriority(90));
      assertThat(fixture.getTasks("service")).hasSize(1);
      fleet.reportEnds(fixture.getTasks(name), StopReason.COMPLETED);
      fleet.reportUntilSettled();
      advanceSeconds(11);
      String smallName = "small-" + index;
      fleet.runJob(createBatch(smallName, 1, 1000));
      advanceSeconds(21);
      assertThat(fixture.getTasks(smallName)).as(smallName).hasSize(1);
      fleet.reportEnds(fixture.getTasks(smallName), StopReason.COMPLETED);
      fleet.reportUntilSettled();
    }
  }

  @Test
  void reservationBehindServicesThatNeverEndKeepsNoJobWaitingForLong() {
    fleet.addWorkers(1, 4000, "dc1");
    fleet.runJob(createBatch("first", 1, 1000));
    fleet.runJob(createSpec("large", 1, 4000));
    fixture.advanceBy(1);
    fleet.runJob(createSpec("service", 1, 1000));
    fleet.reportEnds(fixture.getTasks("first"), StopReason.COMPLETED);

    for (int index = 0; index < 30; index++) {
      String name = "small-" + index;
      fleet.runJob(createBatch(name, 1, 1000));
      advanceSeconds(21);
      assertThat(fixture.getTasks(name)).as(name).hasSize(1);
      fleet.reportEnds(fixture.getTasks(name), StopReason.COMPLETED);
    }
  }
}
