package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.LOCAL_PLANNER_ID;
import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.planner.Effort;
import dev.tiller.core.planner.Planner;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which job gets capacity that becomes free. */
class FairnessTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  private static JobSpec.Builder createBatch(String name, int cpuMillis) {
    return createSpec(name, 1, cpuMillis).setType(JobType.BATCH);
  }

  private void stopJob(String name) {
    fixture.stopJob(name, true);
    fleet.reportUntilSettled();
  }

  private List<WorkerState> listHeldWorkers() {
    return fixture.getState().getWorkers().toList().stream()
        .filter(worker -> worker.worker().hasHold())
        .toList();
  }

  private void advanceSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      fixture.advanceBy(1000);
    }
  }

  @ParameterizedTest
  @CsvSource({"50, false, agent", "50, true, agent", "49, false, agent", "51, false, service"})
  void joiningWorkerGoesToASystemJobBeforeAServiceOfItsPriority(
      int servicePriority, boolean changesLeader, String expectedJob) {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createSpec("agent", 0, 1000).setType(JobType.SYSTEM));
    JobSpec.Builder service = createSpec("service", 1, 1000).setPriority(servicePriority);
    // It must wait for the second worker, instead of preempting the system task on the first.
    service
        .getPlacementBuilder()
        .addConstraintsBuilder()
        .setAttribute("name")
        .setOperator(Constraint.Operator.NOT_EQUAL)
        .addValues(fleet.getWorker(0).info().getName());
    fleet.runJob(service);
    if (changesLeader) {
      fixture.changeLeader();
    }

    fleet.addWorkers(1, 1000, "dc1");

    assertThat(fleet.getWorker(1).slots())
        .singleElement()
        .matches(
            slot -> slot.jobName().equals(expectedJob) && !Slots.isStopping(slot.slot().getTask()));
  }

  /** Slot 1 is the system job's slot for worker 1, but has a task of the service on worker 0. */
  @Test
  void systemJobKeepsItsRankWhenItsSlotIsVacatedOnAnotherWorker() {
    fleet.decidesAtOnce = true;
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createSpec("agent", 2, 100));
    fleet.addWorkers(1, 1000, "dc1");
    fixture.stopJob("agent", false);
    fixture.putJob(createSpec("agent", 0, 100).setType(JobType.SYSTEM));
    Task stopping = fleet.getTask("agent", 1);
    assertThat(stopping.getWorkerId()).isZero();
    fixture.plannerIds = List.of(2);
    fixture.putJob(createSpec("later", 1, 1000));
    fixture.plannerIds = List.of(LOCAL_PLANNER_ID);
    fixture.controller.addPlan(
        new Planner(new Random(1), Effort.UNLIMITED)
            .createPlan(fixture.getState(), fixture.evaluations.getLast(), 0));

    fleet.reportEnds(List.of(stopping), StopReason.JOB_STOPPED);

    assertThat(fixture.getTasks("agent")).extracting(Task::getWorkerId).contains(1);
    assertThat(fixture.getTasks("later")).isEmpty();
  }

  @Test
  void freedCapacityGoesToASystemJobBeforeAnEarlierServiceOfItsPriority() {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createSpec("running", 1, 1000));
    fleet.runJob(createSpec("service", 1, 1000));
    fleet.runJob(createSpec("agent", 0, 1000).setType(JobType.SYSTEM));

    stopJob("running");

    assertThat(fixture.getTasks("agent")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobsOfOnePriorityStartInTheOrderOfTheirArrival(boolean changesLeader) {
    fleet.addWorkers(1, 1000, "dc1");
    for (int index = 0; index < 20; index++) {
      JobSpec.Builder spec = createSpec("job-" + index, 1, 600 + index * 7 % 20);
      spec.getPlacementBuilder().addDatacenters("dc*").addDatacenters("other-" + index % 3);
      fleet.runJob(spec);
    }

    for (int index = 1; index < 20; index++) {
      if (changesLeader) {
        fixture.changeLeader();
      }
      stopJob("job-" + (index - 1));
      assertThat(fixture.getTasks("job-" + index)).hasSize(1);
    }
  }

  /** Four small jobs run at a time. One ends each period, and the queue is never empty. */
  @ParameterizedTest
  @CsvSource({"BATCH, 1", "BATCH, 100", "SERVICE, 1", "SERVICE, 100"})
  void largeJobIsNotOvertakenForEverBySmallOnes(JobType type, int periodSeconds) {
    fleet.addWorkers(1, 4000, "dc1");
    for (int index = 0; index < 4; index++) {
      fleet.runJob(createSpec("small-" + index, 1, 1000).setType(type));
    }
    fleet.runJob(createBatch("large", 4000));

    int round = 0;
    for (; round < 12 && fixture.getTasks("large").isEmpty(); round++) {
      fleet.runJob(createSpec("small-" + (round + 4), 1, 1000).setType(type));
      advanceSeconds(periodSeconds);
      stopJob("small-" + round);
    }

    assertThat(fixture.getTasks("large")).hasSize(1);
    assertThat(listHeldWorkers()).isEmpty();
    assertThat(fixture.getJob("small-" + (round + 3)).record().getBlockedReason()).isNotEmpty();
  }

  @Test
  void largeJobThatOlderServicesKeepOutHoldsNothing() {
    fleet.addWorkers(1, 4000, "dc1");
    fleet.runJob(createSpec("service", 1, 1000));
    fleet.runJob(createBatch("large", 4000));

    for (int index = 0; index < 3; index++) {
      advanceSeconds(20);
      fleet.runJob(createBatch("small-" + index, 1000));
      assertThat(fixture.getTasks("small-" + index)).hasSize(1);
    }
  }

  private void reserveWorker() {
    fleet.addWorkers(1, 4000, "dc1");
    fleet.runJob(createBatch("endless", 1000));
    fleet.runJob(createBatch("large", 4000));
    fixture.advanceBy(1);
    fleet.runJob(createBatch("first", 1000));
    advanceSeconds(2);
    fleet.runJob(createBatch("second", 1000));
    assertThat(fixture.getJob("second").record().getBlockedReason()).contains("1 held for jobs");
  }

  @Test
  void reservationWithoutProgressLetsOtherJobsRun() {
    reserveWorker();

    advanceSeconds(20);

    assertThat(fixture.getTasks("second")).hasSize(1);
  }

  @Test
  void twoLargeJobsDoNotKeepAWorkerIdleByTurns() {
    fleet.addWorkers(1, 4000, "dc1");
    fleet.runJob(createBatch("endless", 1000));
    fleet.runJob(createBatch("large", 4000));
    fleet.runJob(createBatch("other-large", 4000));
    fixture.advanceBy(1);
    fleet.runJob(createBatch("small", 1000));

    int heldSeconds = 0;
    for (int second = 0; second < 600; second++) {
      advanceSeconds(1);
      heldSeconds += listHeldWorkers().size();
    }

    assertThat(heldSeconds).isBetween(100, 450);
  }

  @Test
  void reservationEndsWithItsJobAlsoUnderANewLeader() {
    reserveWorker();
    fixture.changeLeader();
    assertThat(fixture.getTasks("second")).isEmpty();

    stopJob("large");

    assertThat(fixture.getTasks("second")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"4000, dc2, false", "4000, dc2, true", "4001, dc1, false"})
  void reservationEndsWhenItsJobCanNoLongerUseTheWorker(
      int cpuMillis, String datacenter, boolean changesLeader) {
    fleet.decidesAtOnce = changesLeader;
    reserveWorker();
    JobSpec.Builder spec = createBatch("large", cpuMillis);
    spec.getPlacementBuilder().addDatacenters(datacenter);

    fleet.submitJob(spec);
    if (changesLeader) {
      fixture.applyOpenEntry();
      fixture.changeLeader();
    }
    fixture.runUntilSettled();

    assertThat(listHeldWorkers()).isEmpty();
    assertThat(fixture.getTasks("second")).hasSize(1);
  }

  @Test
  void reservationOutlastsAChangeThatStillSuitsTheWorker() {
    reserveWorker();
    JobSpec.Builder spec = createBatch("large", 3500);
    spec.getPlacementBuilder().addDatacenters("dc1");

    fleet.runJob(spec);

    assertThat(fixture.getTasks("second")).isEmpty();
  }

  @Test
  void reservationDoesNotDelayAHigherPriority() {
    reserveWorker();

    fleet.runJob(createBatch("urgent", 1000).setPriority(51));

    assertThat(fixture.getTasks("urgent")).hasSize(1);
  }

  @Test
  void atMostOneWorkerInFiftyIsReservedAndTheEarliestJobsHoldThem() {
    fleet.addWorkers(100, 4000, "dc1");
    fleet.runJob(createBatch("old", 1000).setCount(100));
    for (int index = 0; index < 10; index++) {
      fleet.runJob(createBatch("large-" + (9 - index), 4000));
    }
    fixture.advanceBy(1);
    fleet.runJob(createBatch("later", 1000).setCount(100));

    advanceSeconds(2);

    assertThat(listHeldWorkers())
        .extracting(worker -> worker.worker().getHold().getJobName())
        .containsExactlyInAnyOrder("large-9", "large-8");
  }

  @Test
  void newLeaderPreemptsAtOnce() {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createSpec("low", 1, 1000).setPriority(10));
    fixture.plannerIds = List.of(2);
    fixture.putJob(createSpec("high", 1, 1000).setPriority(90));
    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();

    fixture.plannerIds = List.of(LOCAL_PLANNER_ID);
    fixture.changeLeader();

    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(1);
  }

  @Test
  void newLeaderKeepsTheHoldOfAPreemptionAndStopsNoFurtherTask() {
    fleet.addWorkers(2, 1000, "dc1");
    fleet.runJob(createSpec("low", 4, 500).setPriority(10));
    fixture.putJob(createSpec("high", 1, 1000).setPriority(90));
    List<Task> victims = fixture.findTasks(Slots::isStopping);

    fixture.changeLeader();
    fleet.reportEnds(victims.subList(0, 1), StopReason.JOB_STOPPED);
    fixture.changeLeader();
    fleet.reportEnds(victims.subList(1, 2), StopReason.JOB_STOPPED);

    assertThat(fixture.getTasks("high")).hasSize(1);
    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();
    assertThat(listHeldWorkers()).isEmpty();
  }

  @Test
  void manyPreemptingJobsStopOnlyTheTasksThatTheyNeed() {
    checkPreemptionByManyJobs();
  }

  private void checkPreemptionByManyJobs() {
    fleet.addWorkers(50, 1000, "dc1");
    fleet.runJob(createSpec("low", 200, 250).setPriority(10));

    fleet.submitJob(createSpec("wide", 70, 250).setPriority(90));
    for (int index = 0; index < 30; index++) {
      fleet.submitJob(createSpec("high-" + index, 1, 500).setPriority(80));
    }
    for (int round = 0; round < 20; round++) {
      fleet.reportUntilSettled();
      fixture.advanceBy(10);
    }

    assertThat(fixture.findTasks(_ -> true)).hasSize(70 + 30 + 70);
    assertThat(fixture.createdTaskCount).isEqualTo(200 + 70 + 30);
  }

  /** The planner's seed is the term, and decides whether two jobs await victims on one worker. */
  @Test
  void jobsThatPreemptOnOneWorkerStopOnlyTheTasksThatTheyNeed() {
    for (int termCount = 1; termCount <= 30; termCount++) {
      var test = new FairnessTest();
      for (int term = 0; term < termCount; term++) {
        test.fixture.changeLeader();
      }
      test.checkPreemptionByManyJobs();
    }
  }

  @Test
  void preemptionThatIsRolledBackLeavesNoHold() {
    fleet.addWorkers(1, 1500, "dc1");
    fleet.runJob(createSpec("low", 1, 1000).setPriority(10));
    ClusterState before = fixture.proposed.getState();
    fleet.submitJob(createSpec("high", 1, 1500).setPriority(90));
    while (fixture.controller.scheduleJobs()) {}
    assertThat(fixture.proposed.getState().findWorker(0).worker().hasHold()).isTrue();

    var dropped = fixture.proposed.sealEntry();
    fixture.proposed.restartAt(before);
    fixture.controller.retryEntry(dropped);
    fixture.putJob(createSpec("small", 1, 500).setPriority(20));

    assertThat(fixture.getTasks("small")).hasSize(1);
    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();
    assertThat(fixture.controller.getBlockedJobCount()).isZero();
  }

  /** The plan comes from a snapshot in which the job fits nowhere. */
  @ParameterizedTest
  @ValueSource(strings = {"freed", "joined", "changed"})
  void capacityThatAppearsDuringTheSearchWakesTheJob(String event) {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createSpec("running", 1, 1000));
    fleet.addWorkers(1, 1000, "other");
    fixture.plannerIds = List.of(2);
    JobSpec.Builder spec = createSpec("waiting", 1, 1000);
    spec.getPlacementBuilder()
        .addConstraints(
            Constraint.newBuilder()
                .setAttribute("datacenter")
                .setOperator(Constraint.Operator.REGEXP)
                .addValues("^dc"));
    fixture.putJob(spec);
    ClusterState snapshot = fixture.getState();
    fixture.plannerIds = List.of(LOCAL_PLANNER_ID);
    switch (event) {
      case "freed" -> stopJob("running");
      case "joined" -> fleet.addWorkers(1, 1000, "dc2");
      default -> fleet.moveWorker(1, "dc2");
    }

    fixture.controller.addPlan(
        new Planner(new Random(1), Effort.UNLIMITED)
            .createPlan(snapshot, fixture.evaluations.getLast(), 0));
    fixture.runUntilSettled();

    assertThat(fixture.getTasks("waiting")).hasSize(1);
  }

  @Test
  void workerThatLeavesAClassIsOfferedToTheNextJob() {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createSpec("running", 1, 1000));
    for (String datacenter : List.of("dc1", "dc2")) {
      JobSpec.Builder spec = createSpec("in-" + datacenter, 1, 1000);
      spec.getPlacementBuilder().addDatacenters(datacenter);
      fleet.runJob(spec);
    }

    fleet.moveWorker(0, "dc2");
    stopJob("running");

    assertThat(fixture.getTasks("in-dc2")).hasSize(1);
  }
}
