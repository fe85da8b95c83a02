package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.LOCAL_PLANNER_ID;
import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.planner.Effort;
import dev.tiller.core.planner.Planner;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Capacity appears between the snapshot of a plan with victims and its application. */
class NeedlessPreemptionTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  @BeforeEach
  void startVictims() {
    fleet.addWorkers(2, 1000, "dc0");
    fleet.runJob(createSpec("victim", 2, 1000).setPriority(10));
  }

  /** Returns a job that ranks before "urgent", and that cannot use the victims' workers. */
  private static JobSpec.Builder createEarlierJob(String name, int count, int cpuMillis) {
    JobSpec.Builder spec = createSpec(name, count, cpuMillis).setType(JobType.BATCH);
    spec.setPriority(60).getPlacementBuilder().addDatacenters("dc1");
    return spec;
  }

  private List<Task> findPreemptedTasks() {
    return fixture.findTasks(task -> task.getStopReason() == StopReason.PREEMPTED);
  }

  private Plan createPlan() {
    Plan plan =
        new Planner(new Random(1), Effort.UNLIMITED)
            .createPlan(
                fixture.getState(),
                fixture.evaluations.reversed().stream()
                    .filter(evaluation -> evaluation.getJobName().equals("urgent"))
                    .findFirst()
                    .orElseThrow(),
                0);
    assertThat(plan.getShortage().getPreemptionsList()).isNotEmpty();
    fixture.evaluations.clear();
    return plan;
  }

  private Plan submitAndPlanJob(JobSpec.Builder spec) {
    fixture.plannerIds = List.of(2);
    fixture.putJob(spec);
    fixture.plannerIds = List.of(LOCAL_PLANNER_ID);
    return createPlan();
  }

  /** Blocks "urgent" with one task, which has its victim, and returns the plan for a second. */
  private Plan planSecondTaskOfBlockedJob(JobSpec.Builder spec) {
    fixture.putJob(spec.setCount(1));
    assertThat(findPreemptedTasks()).hasSize(1);
    return submitAndPlanJob(spec.setCount(2));
  }

  private void submitWorkers(int count, int cpuMillis, String datacenter) {
    for (int index = 0; index < count; index++) {
      fleet.submitRegistration(
          WorkerInfo.newBuilder()
              .setName(datacenter + "-" + index)
              .setDatacenter(datacenter)
              .setCpuMillis(cpuMillis)
              .setMemoryMib(1024));
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 1, 0", "20, 2, 1", "50, 1, 1"})
  void taskIsPreemptedOnlyIfEarlierJobsLeaveTooLittleOfAFreedWorker(
      int earlierCpuMillis, int urgentCount, int expectedVictimCount) {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createEarlierJob("running", 1, 1000));
    for (int index = 0; index < 20; index++) {
      fleet.runJob(createEarlierJob("earlier-" + index, 1, earlierCpuMillis));
    }
    fixture.controller.addPlan(submitAndPlanJob(createSpec("urgent", urgentCount, 600)));

    fleet.reportEnds(fixture.getTasks("running"), StopReason.COMPLETED);
    fixture.advanceBy(5);

    assertThat(findPreemptedTasks()).hasSize(expectedVictimCount);
    assertThat(fixture.getTasks("urgent")).hasSize(urgentCount - expectedVictimCount);
    assertThat(fixture.getTasks("earlier-19")).hasSize(1);
  }

  /** The plan for "urgent" arrives together with the exits of all tasks of "earlier". */
  @Test
  void earlierJobsThatTakeEveryFreedWorkerDelayAPreemptionOnlyUntilTheirOffers() {
    fleet.addWorkers(16, 1000, "dc1");
    fleet.runJob(createEarlierJob("earlier", 500, 1000));
    fixture.controller.addPlan(submitAndPlanJob(createSpec("urgent", 1, 1000)));
    fixture.plannerIds = List.of(2);

    fleet.reportEnds(fixture.getTasks("earlier"), StopReason.COMPLETED);

    assertThat(fixture.getTasks("earlier")).hasSize(16);
    assertThat(findPreemptedTasks()).hasSize(1);
  }

  /** The bulk window lets "earlier" take one worker in 50 ms, which takes over 3 s in all. */
  @ParameterizedTest
  @CsvSource({"60, 1", "61, 0"})
  void preemptionWaitsForSlowOffersToAnEarlierJob(int workerCount, int expectedVictimCount) {
    fleet.runJob(createEarlierJob("earlier", 600, 100));
    fixture.controller.limitBulkOrders(1);
    submitWorkers(workerCount, 1000, "dc1");
    fixture.putJob(createSpec("urgent", 1, 100));

    int elapsedMillis = 0;
    for (; fixture.getTasks("earlier").size() < 600; elapsedMillis += 10) {
      assertThat(findPreemptedTasks()).as("victims after %d ms", elapsedMillis).isEmpty();
      fixture.advanceBy(10);
    }
    fixture.advanceBy(50);

    assertThat(elapsedMillis).isGreaterThan(2000);
    assertThat(findPreemptedTasks()).hasSize(expectedVictimCount);
    assertThat(fixture.getTasks("urgent")).hasSize(1 - expectedVictimCount);
  }

  /**
   * Tasks of "earlier" exit as fast as they are placed, so some offer is always pending. With small
   * tasks, the one worker never becomes full.
   */
  @ParameterizedTest
  @CsvSource({"4, 1000", "1, 8"})
  void endlessOffersToAnEarlierJobDoNotPreventAPreemption(int workerCount, int earlierCpuMillis) {
    fleet.addWorkers(workerCount, 1000, "dc1");
    fleet.runJob(createEarlierJob("earlier", 7_000, earlierCpuMillis));
    fixture.controller.limitBulkOrders(1);
    fleet.reportEnds(fixture.getTasks("earlier"), StopReason.COMPLETED);
    fixture.putJob(createSpec("urgent", 1, 400));

    int elapsedMillis = 0;
    for (; elapsedMillis < 5000 && findPreemptedTasks().isEmpty(); elapsedMillis += 20) {
      fixture.advanceBy(20);
      fleet.reportEnds(fixture.getTasks("earlier"), StopReason.COMPLETED);
    }

    assertThat(elapsedMillis).isBetween(1000, 1300);
  }

  /** The leader matches only the latest workers itself, and lists at most 1,024 changed ones. */
  @ParameterizedTest
  @CsvSource({"200, dc1, 1", "200, excluded, 2", "1100, dc1, 1", "1100, excluded, 2"})
  void blockedJobPreemptsOnlyIfNoUnclassifiedWorkerMatches(
      int otherWorkerCount, String datacenter, int expectedVictimCount) {
    JobSpec.Builder spec = createSpec("urgent", 1, 1000);
    spec.getPlacementBuilder()
        .addConstraints(
            Constraint.newBuilder()
                .setAttribute("datacenter")
                .setOperator(Constraint.Operator.REGEXP)
                .addValues("^dc[01]$"));
    Plan plan = planSecondTaskOfBlockedJob(spec);
    fixture.isMatcherStalled = true;
    submitWorkers(50, 1000, "before");
    submitWorkers(1, 1000, datacenter);
    submitWorkers(otherWorkerCount, 1000, "after");
    fixture.controller.addPlan(plan);

    fixture.runUntilSettled();
    fixture.advanceBy(5);

    assertThat(findPreemptedTasks()).hasSize(expectedVictimCount);
    assertThat(fixture.getTasks("urgent")).hasSize(2 - expectedVictimCount);
  }
}
