package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.GangTest.createGang;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.planner.Effort;
import dev.tiller.core.planner.Planner;
import dev.tiller.core.state.WorkerState;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gang gets workers for all its tasks or for none, in its turn. */
class GangPlacementTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  private static JobSpec.Builder createBatch(String name, int count, int cpuMillis) {
    return createSpec(name, count, cpuMillis).setType(JobType.BATCH);
  }

  private void completeTasks(String jobName, int count) {
    fleet.reportEnds(fixture.getTasks(jobName).subList(0, count), StopReason.COMPLETED);
  }

  private void advanceSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      fixture.advanceBy(1000);
    }
  }

  private long countHeldWorkers() {
    return fixture.getState().getWorkers().toList().stream().filter(WorkerState::hasHold).count();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gangHasNoTaskUntilAllFitAndThenStartsAtOnce(boolean changesLeader) {
    fleet.addWorkers(8, 1000, "dc1");
    fleet.runJob(createBatch("other", 5, 1000));
    fleet.runJob(createGang("gang", 8, 1000));
    assertThat(fixture.getJob("gang").record().getBlockedReason())
        .startsWith("the gang needs room for all 8 tasks at once, and has it for 3;");
    if (changesLeader) {
      fixture.changeLeader();
    }

    completeTasks("other", 4);
    assertThat(fixture.getTasks("gang")).isEmpty();
    completeTasks("other", 1);

    assertThat(fixture.getTasks("gang")).hasSize(8);
    assertThat(fixture.getJob("gang").record().getBlockedReason()).isEmpty();
  }

  @Test
  void joiningWorkerWakesTheGang() {
    fleet.addWorkers(2, 1000, "dc1");
    fleet.runJob(createGang("gang", 3, 1000));

    fleet.addWorkers(1, 1000, "dc1");

    assertThat(fixture.getTasks("gang")).hasSize(3);
  }

  @Test
  void capacityThatCompletesAGangGoesToNoLaterJob() {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.addWorkers(1, 1000, "dc2");
    JobSpec.Builder other = createBatch("other", 1, 1000);
    JobSpec.Builder later = createBatch("later", 1, 1000);
    other.getPlacementBuilder().addDatacenters("dc1");
    later.getPlacementBuilder().addDatacenters("dc1");
    fleet.runJob(other);
    fleet.runJob(createGang("gang", 2, 1000));
    fleet.runJob(later);

    completeTasks("other", 1);

    assertThat(fixture.getTasks("gang")).hasSize(2);
  }

  /** N1484. No planner answers, so the gang's search does not end. */
  @Test
  void wokenGangThatLosesItsRoomKeepsNoLaterJobWaiting() {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.addWorkers(1, 1000, "dc2");
    JobSpec.Builder other = createBatch("other", 1, 1000);
    JobSpec.Builder later = createBatch("later", 1, 1000);
    other.getPlacementBuilder().addDatacenters("dc1");
    later.getPlacementBuilder().addDatacenters("dc1");
    fleet.runJob(other);
    fleet.runJob(createGang("gang", 2, 1000));
    fleet.runJob(later);
    fixture.plannerIds = List.of(2);
    completeTasks("other", 1);
    assertThat(fixture.getTasks("later")).isEmpty();

    fleet.drainWorker(1, 1_000);

    assertThat(fixture.getTasks("later")).hasSize(1);
  }

  /** The planner's snapshot has room on every worker, of which other jobs have since taken some. */
  @ParameterizedTest
  @CsvSource({"1, 4", "3, 0"})
  void outdatedPlanUsesItsSpareWorkersOrPlacesNothing(int takenCount, int expectedCount) {
    fleet.addWorkers(6, 1000, "dc1");
    fixture.plannerIds = List.of(2);
    fixture.putJob(createGang("gang", 4, 1000));
    Plan plan =
        new Planner(new Random(1), Effort.UNLIMITED)
            .createPlan(fixture.getState(), fixture.evaluations.getLast(), 0);
    for (int index = 0; index < takenCount; index++) {
      fleet.drainWorker(plan.getWorkerIds(index), 1_000);
    }

    fixture.controller.addPlan(plan);
    fixture.runUntilSettled();

    assertThat(fixture.getTasks("gang")).hasSize(expectedCount);
  }

  /** The cluster is full of small jobs. One ends each period, and their queue is never empty. */
  @ParameterizedTest
  @CsvSource({
    "BATCH, 1, false",
    "BATCH, 1, true",
    "BATCH, 100, false",
    "SERVICE, 1, false",
    "SERVICE, 100, false"
  })
  void smallJobsDoNotStarveAGang(JobType type, int periodSeconds, boolean changesLeader) {
    fleet.addWorkers(4, 2000, "dc1");
    for (int index = 0; index < 8; index++) {
      fleet.runJob(createSpec("small-" + index, 1, 1000).setType(type));
    }
    fleet.runJob(createGang("gang", 3, 2000));

    for (int round = 0; round < 24 && fixture.getTasks("gang").isEmpty(); round++) {
      fleet.runJob(createSpec("small-" + (round + 8), 1, 1000).setType(type));
      advanceSeconds(periodSeconds);
      if (changesLeader) {
        fixture.changeLeader();
      }
      fixture.stopJob("small-" + round, true);
      fleet.reportUntilSettled();
    }

    assertThat(fixture.getTasks("gang")).hasSize(3);
    assertThat(countHeldWorkers()).isZero();
  }

  @Test
  void laterJobsUseWhatAWaitingGangDoesNotNeed() {
    fleet.addWorkers(2, 3000, "dc1");
    fleet.runJob(createBatch("other", 1, 3000));
    fleet.runJob(createGang("gang", 2, 2000));
    advanceSeconds(2);

    fleet.runJob(createSpec("later", 2, 1000));

    assertThat(countHeldWorkers()).isEqualTo(2);
    assertThat(fixture.getTasks("later")).hasSize(1);
  }

  @Test
  void gangThatCanNeverFitHoldsNothing() {
    fleet.addWorkers(4, 1000, "dc1");
    fleet.runJob(createSpec("service", 1, 1000));
    fleet.runJob(createGang("gang", 4, 1000));

    advanceSeconds(30);

    assertThat(countHeldWorkers()).isZero();
  }

  @Test
  void gangsBehindAnEndlessServiceKeepNoJobWaitingForLong() {
    fleet.addWorkers(3, 1000, "dc1");
    fleet.runJob(createBatch("first", 1, 1000));
    for (int index = 0; index < 3; index++) {
      fleet.runJob(createGang("gang-" + index, 3, 1000));
    }
    fixture.advanceBy(1);
    fleet.runJob(createSpec("endless", 1, 1000));
    completeTasks("first", 1);

    for (int index = 0; index < 20; index++) {
      fleet.runJob(createBatch("small-" + index, 1, 1000));
      advanceSeconds(31);
      assertThat(fixture.getTasks("small-" + index)).as("small-%d", index).hasSize(1);
      completeTasks("small-" + index, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void gangsThatEachNeedMostOfTheClusterRunInTheirOrder(int waitSeconds) {
    fleet.addWorkers(4, 1000, "dc1");
    for (int index = 0; index < 6; index++) {
      fleet.runJob(createGang("gang-" + index, 3, 1000 - index % 2));
    }

    for (int index = 0; index < 6; index++) {
      assertThat(fixture.getTasks("gang-" + index)).as("gang-%d", index).hasSize(3);
      for (int count = 0; count < 3; count++) {
        advanceSeconds(waitSeconds);
        completeTasks("gang-" + index, 1);
      }
    }
  }

  @Test
  void gangOfAHigherPriorityTakesOverTheHolds() {
    fleet.addWorkers(4, 1000, "dc1");
    fleet.runJob(createBatch("other", 2, 1000).setPriority(90));
    fleet.runJob(createGang("first", 4, 1000));
    advanceSeconds(2);
    fleet.runJob(createGang("urgent", 4, 1000).setPriority(60));
    advanceSeconds(2);

    completeTasks("other", 2);
    assertThat(fixture.getTasks("urgent")).hasSize(4);
    completeTasks("urgent", 4);

    assertThat(fixture.getTasks("first")).hasSize(4);
  }

  @Test
  void gangPreemptsNothingUnlessAllItsTasksThenFit() {
    fleet.addWorkers(4, 1000, "dc1");
    fleet.runJob(createSpec("equal", 1, 1000));
    fleet.runJob(createSpec("low", 3, 1000).setPriority(10));

    fixture.putJob(createGang("gang", 4, 1000));
    advanceSeconds(30);

    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();
  }

  @Test
  void gangPreemptsNothingIfAWorkerOfItsPlanHasBecomeUnusable() {
    fleet.addWorkers(4, 1000, "dc1");
    fleet.runJob(createSpec("low", 4, 1000).setPriority(10));
    fixture.plannerIds = List.of(2);
    fixture.putJob(createGang("gang", 4, 1000));
    Plan plan =
        new Planner(new Random(1), Effort.UNLIMITED)
            .createPlan(fixture.getState(), fixture.evaluations.getLast(), 0);
    assertThat(plan.getShortage().getPreemptionsCount()).isEqualTo(4);
    fleet.disconnectWorker(0);

    fixture.controller.addPlan(plan);
    fixture.runUntilSettled();

    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void preemptingGangKeepsFreeAndFreedCapacityUntilItsLastVictimHasExited(boolean changesLeader) {
    fleet.addWorkers(50, 1000, "dc1");
    fleet.runJob(createSpec("low", 45, 1000).setPriority(10));
    JobSpec.Builder gang = createGang("gang", 40, 1000);
    JobPreview preview = JobPreview.previewJob(fixture.getState(), gang.build(), 0);

    fixture.putJob(gang);
    List<Task> victims = fixture.findTasks(Slots::isStopping);
    assertThat(victims).hasSize(35);
    assertThat(fixture.getJob("gang").record().getBlockedReason()).contains("preempted tasks");
    fleet.reportEnds(victims.subList(1, 35), StopReason.PREEMPTED);
    if (changesLeader) {
      fixture.changeLeader();
    }
    advanceSeconds(15);
    assertThat(fixture.getTasks("gang")).isEmpty();
    fleet.reportEnds(victims.subList(0, 1), StopReason.PREEMPTED);

    assertThat(fixture.getTasks("gang")).hasSize(40);
    assertThat(fixture.createdTaskCount).isEqualTo(45 + 40);
    assertThat(countHeldWorkers()).isZero();
    assertThat(List.of(preview.createdCount(), preview.preemptedCount())).containsExactly(40, 35);
  }

  /** N1323. */
  @Test
  void previewCountsAllTasksOfAPreemptedGang() {
    fleet.addWorkers(5, 1000, "dc1");
    fleet.runJob(createGang("gang", 5, 1000).setPriority(10));

    JobPreview preview =
        JobPreview.previewJob(fixture.getState(), createSpec("high", 1, 1000).build(), 0);

    assertThat(List.of(preview.createdCount(), preview.preemptedCount())).containsExactly(1, 5);
  }

  @Test
  void previewCountsNoTaskOfTheUpdatedGangAsPreempted() {
    fleet.addWorkers(5, 1000, "dc1");
    fleet.runJob(createGang("gang", 5, 1000));

    JobPreview preview =
        JobPreview.previewJob(fixture.getState(), createGang("gang", 3, 1000).build(), 0);

    assertThat(preview.preemptedCount()).isZero();
  }

  @Test
  void previewOfAGangThatDoesNotFitHasNoTaskAndTheReason() {
    fleet.addWorkers(3, 1000, "dc1");

    JobPreview preview =
        JobPreview.previewJob(fixture.getState(), createGang("gang", 8, 1000).build(), 0);

    assertThat(List.of(preview.createdCount(), preview.blockedCount())).containsExactly(0, 8);
    assertThat(preview.blockedReason()).contains("all 8 tasks at once, and has it for 3");
  }

  @Test
  void preemptionPrefersOtherTasksAndStopsAWholeGang() {
    fleet.addWorkers(6, 1000, "dc1");
    fleet.runJob(createGang("gang", 5, 1000).setPriority(10));
    fleet.runJob(createBatch("single", 1, 1000).setPriority(10));

    fleet.runJob(createSpec("high", 1, 1000));
    assertThat(fixture.getTasks("gang")).hasSize(5);
    fixture.stopJob("single", true);
    fixture.putJob(createSpec("higher", 2, 1000));
    assertThat(fixture.getTasks("gang")).hasSize(5).allMatch(Slots::isStopping);
    fleet.reportUntilSettled();

    assertThat(fixture.getTasks("gang")).isEmpty();
    assertThat(fixture.getTasks("higher")).hasSize(2);
  }

  @Test
  void largestGangIsWokenBehindMoreKindsOfGangThanAreCounted() {
    fleet.addWorkers(1024, 1000, "dc1");
    fleet.runJob(createSpec("service", 1, 1000));
    for (int index = 0; index < 150; index++) {
      fleet.submitJob(createGang("waiting-" + index, 1024, 600 + index).setPriority(10));
    }
    fleet.runJob(createGang("gang", 1024, 1000));

    fixture.stopJob("service", true);
    fleet.reportUntilSettled();

    assertThat(fixture.getTasks("gang")).hasSize(1024);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 50})
  void gangOfAThousandTasksHoldsItsWorkersOnceAndStartsWithoutDelay(int otherPriority) {
    fleet.addWorkers(1_100, 1000, "dc1");
    fleet.runJob(createBatch("other", 1_000, 1000).setPriority(otherPriority));
    fixture.putJob(createGang("gang", 1_000, 1000));
    advanceSeconds(3);
    assertThat(countHeldWorkers()).isEqualTo(1_000);
    var workers = fixture.getState().getWorkers();
    advanceSeconds(5);
    assertThat(fixture.getState().getWorkers()).isSameAs(workers);

    fleet.reportEnds(
        fixture.getTasks("other").stream()
            .filter(task -> fleet.getWorker(task.getWorkerId()).hasHold())
            .toList(),
        StopReason.COMPLETED);

    assertThat(fixture.getTasks("gang")).hasSize(1_000);
    assertThat(countHeldWorkers()).isZero();
  }

  @Test
  void waitingGangsAddLittleToTheWorkOfOtherChanges() {
    long aloneWork = new GangPlacementTest().measureWorkOfSmallJobs(0);
    long besideWork = measureWorkOfSmallJobs(2_000);

    assertThat(besideWork).isLessThan(aloneWork * 3 / 2);
  }

  private long measureWorkOfSmallJobs(int gangCount) {
    fleet.addWorkers(200, 1000, "dc1");
    for (int index = 0; index < gangCount; index++) {
      fleet.submitJob(createGang("gang-" + index, 201, 600 + index % 400).setPriority(10));
    }
    fixture.runUntilSettled();
    long startWork = fixture.proposed.getWork();
    for (int index = 0; index < 100; index++) {
      fleet.runJob(createBatch("small-" + index, 4, 500));
      completeTasks("small-" + index, 4);
    }
    return fixture.proposed.getWork() - startWork;
  }

  @Test
  void changesThatLetNoGangFitCauseNoSearchForOne() {
    fleet.addWorkers(10, 1000, "dc1");
    fleet.runJob(createBatch("small", 20, 500));
    for (int index = 0; index < 100; index++) {
      fleet.submitJob(createGang("gang-" + index, 11, 1000));
    }
    fixture.runUntilSettled();
    fixture.plannerIds = List.of(2);

    for (int index = 0; index < 20; index++) {
      completeTasks("small", 1);
    }

    assertThat(fixture.evaluations).isEmpty();
  }
}
