package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N712: among victims of equal priority, a preemption prefers those within their job's budget. */
class VictimBudgetTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  /** Each task needs half of a worker, and a worker of its own. */
  private static JobSpec.Builder createService(String name, int count, int maxUnavailable) {
    JobSpec.Builder spec = createSpec(name, count, 500).setMaxUnavailable(maxUnavailable);
    spec.getPlacementBuilder()
        .addConstraints(Constraint.newBuilder().setOperator(Constraint.Operator.DISTINCT_HOSTS));
    return spec;
  }

  private void runUrgentJob(int count) {
    fleet.runJob(createService("urgent", count, 1).setPriority(90));
    assertThat(countHealthyTasks("urgent")).isEqualTo(count);
  }

  private int countHealthyTasks(String jobName) {
    return fleet.getHealthyIndexes(jobName).size();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void placementsOfOnePlanShareTheBudget(boolean isStoreFirst) {
    fleet.addWorkers(4, 1000, "dc1");
    List<JobSpec.Builder> specs =
        List.of(createService("store", 4, 1), createService("cache", 4, 3));
    (isStoreFirst ? specs : specs.reversed()).forEach(fleet::runJob);

    runUrgentJob(4);

    assertThat(countHealthyTasks("store")).isEqualTo(3);
    assertThat(countHealthyTasks("cache")).isEqualTo(1);
  }

  @Test
  void concurrentPlansShareTheBudget() {
    fleet.addWorkers(12, 1000, "dc1");
    fleet.runJob(createService("store", 12, 3));
    fleet.runJob(createService("cache", 12, 3));

    for (int index = 0; index < 6; index++) {
      fleet.submitJob(createService("urgent" + index, 1, 1).setPriority(90));
    }
    do {
      fixture.advanceBy(1_000);
    } while (fleet.reportChanges());

    assertThat(countHealthyTasks("store")).isEqualTo(9);
    assertThat(countHealthyTasks("cache")).isEqualTo(9);
  }

  @Test
  void searchFindsTheFewWorkersWhoseVictimsHaveNoBudget() {
    fleet.addWorkers(300, 500, "dc1");
    fleet.runJob(createService("store", 296, 1));
    fleet.runJob(createService("import", 4, 1).setType(JobType.BATCH));

    runUrgentJob(5);

    assertThat(countHealthyTasks("store")).isEqualTo(295);
  }

  @Test
  void budgetIsKeptForTheWorkerThatHasNoOtherVictim() {
    fleet.addWorkers(8, 1000, "dc1");
    fleet.runJob(createService("store", 8, 1));
    fleet.runJob(createService("cache", 7, 100));
    fleet.runJob(createService("pinned", 1, 1).setPriority(95));

    runUrgentJob(8);

    assertThat(countHealthyTasks("store")).isEqualTo(7);
  }

  @Test
  void taskOnADisconnectedWorkerCountsAsUnavailable() {
    fleet.addWorkers(3, 1000, "dc1");
    fleet.runJob(createService("store", 3, 1));
    fleet.addWorkers(1, 500, "dc1");
    fleet.runJob(createService("pinned", 3, 1).setPriority(95));
    fleet.runJob(createSpec("import", 2, 250).setType(JobType.BATCH));
    List<Task> storeTasks = fixture.getTasks("store");
    fleet.disconnectWorker(storeTasks.getFirst().getWorkerId());

    runUrgentJob(1);

    assertThat(fixture.getTasks("store")).isEqualTo(storeTasks);
  }

  @Test
  void unhealthyTaskCostsNoAvailability() {
    fleet.addWorkers(20, 500, "dc1");
    fleet.runJob(createService("store", 20, 1));
    fleet.reportHealth(fleet.getTask("store", 7), false);

    runUrgentJob(1);

    assertThat(countHealthyTasks("store")).isEqualTo(19);
  }

  @Test
  void budgetNeitherPreventsAPreemptionNorOutranksThePriority() {
    fleet.addWorkers(3, 1000, "dc1");
    fleet.runJob(createService("store", 3, 1).setPriority(10));
    fleet.runJob(createService("cache", 3, 3).setPriority(20));

    runUrgentJob(3);

    assertThat(countHealthyTasks("store")).isZero();
    assertThat(countHealthyTasks("cache")).isEqualTo(3);
  }
}
