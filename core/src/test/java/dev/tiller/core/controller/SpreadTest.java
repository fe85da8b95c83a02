package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.WorkerState;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a job's tasks, and a burst of jobs, are distributed over the workers. */
class SpreadTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  private List<Integer> countTasks(Function<Task, Object> getGroup) {
    Multiset<Object> groups = HashMultiset.create();
    fixture.getTasks("job").forEach(task -> groups.add(getGroup.apply(task)));
    return groups.entrySet().stream().map(Multiset.Entry::getCount).sorted().toList();
  }

  private List<Integer> countTasksByDatacenter() {
    return countTasks(task -> fleet.getWorker(task.getWorkerId()).info().getDatacenter());
  }

  private static JobSpec.Builder createSpreadJob(int count) {
    JobSpec.Builder spec = createSpec("job", count, 1);
    spec.getPlacementBuilder().setSpread("datacenter");
    return spec;
  }

  private void rebalanceJob() {
    fixture.decideCommand(
        Command.newBuilder().setRebalanceJob(RebalanceJob.newBuilder().setName("job")));
    fleet.reportUntilSettled();
  }

  @Test
  void replicasGoToDifferentWorkersAlsoWhenScaledOneByOne() {
    fleet.addWorkers(5, 10_000, "dc1");
    fleet.runJob(createSpec("job", 3, 100));
    assertThat(countTasks(Task::getWorkerId)).containsExactly(1, 1, 1);

    for (int count = 4; count <= 11; count++) {
      fleet.scaleJob("job", count);
    }

    assertThat(countTasks(Task::getWorkerId)).containsExactly(2, 2, 2, 2, 3);
  }

  @Test
  void blockedReplicasAreSharedAmongWorkersThatJoinTogether() {
    fleet.runJob(createSpec("job", 6, 100));

    fleet.addWorkers(3, 10_000, "dc1");

    assertThat(countTasks(Task::getWorkerId)).containsExactly(2, 2, 2);
  }

  @Test
  void largeJobIsEvenAcrossItsPlans() {
    fleet.addWorkers(4, 10_000, "dc1");
    fleet.addWorkers(2, 10_000, "dc2");
    fleet.addWorkers(1, 10_000, "dc3");

    fixture.putJob(createSpreadJob(3600));

    assertThat(countTasks(Task::getWorkerId)).containsExactly(300, 300, 300, 300, 600, 600, 1200);
  }

  @ParameterizedTest
  @CsvSource({"3, 30", "3, 2000", "10, 2000", "50, 2000"})
  void noWorkerGetsMostOfABurst(int workerCount, int jobCount) {
    fleet.addWorkers(workerCount, 32_000, "dc1");

    for (int index = 0; index < jobCount; index++) {
      fleet.submitJob(createSpec("job-" + index, 1, 1));
    }
    fixture.runUntilSettled();

    assertThat(fixture.getState().getWorkers().toList())
        .extracting(WorkerState::getSlotCount)
        .allMatch(count -> count < 1.5 * jobCount / workerCount);
  }

  @ParameterizedTest
  @CsvSource({"4, 0, 0", "4, 1, 0", "4, 1, 1", "4, 1, 2", "600, 50, 0"})
  void updateRestoresTheSpread(int count, int maxParallel, int maxSurge) {
    fleet.addWorkers(2, 10_000, "dc1");
    JobSpec.Builder spec = createSpreadJob(count);
    spec.getUpdateBuilder().setMaxParallel(maxParallel).setMaxSurge(maxSurge);
    fleet.runJob(spec);
    fleet.addWorkers(2, 10_000, "dc2");

    spec.getTaskBuilder().setCommand(0, "v2");
    fleet.runJob(spec);

    assertThat(fixture.getTasks("job")).allMatch(task -> task.getJobVersion() == 2);
    assertThat(countTasksByDatacenter()).containsExactly(count / 2, count / 2);
  }

  @Test
  void updateMovesNoTaskToADatacenterWithoutCapacity() {
    fleet.addWorkers(1, 10, "dc2");
    fleet.runJob(createSpec("filler", 1, 10));
    fleet.addWorkers(1, 4, "dc1");
    JobSpec.Builder spec = createSpreadJob(4);
    fleet.runJob(spec);

    spec.getTaskBuilder().setCommand(0, "v2");
    fixture.putJob(spec);

    assertThat(fixture.getTasks("job")).hasSize(4).allMatch(task -> task.getJobVersion() == 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebalanceMovesTheFewestTasks(boolean hasSpread) {
    fleet.addWorkers(1, 10_000, "dc1");
    fleet.runJob(hasSpread ? createSpreadJob(12) : createSpec("job", 12, 1));
    fleet.addWorkers(2, 10_000, "dc1");
    fleet.addWorkers(1, 10_000, "dc2");

    rebalanceJob();
    rebalanceJob();

    assertThat(countTasks(Task::getWorkerId))
        .isEqualTo(hasSpread ? List.of(2, 2, 2, 6) : List.of(3, 3, 3, 3));
    assertThat(fixture.getState().getLastTaskId()).isEqualTo(12 + (hasSpread ? 10 : 9));
  }

  @Test
  void datacenterThatEndsInAnAsteriskMatchesEverySuffix() {
    List.of("eu-west", "eu-", "eu", "us-eu-1", "us").forEach(name -> fleet.addWorkers(1, 1, name));
    JobSpec.Builder spec = createSpec("job", 5, 1);
    spec.getPlacementBuilder().addDatacenters("eu-*").addDatacenters("us");

    fleet.runJob(spec);
    fleet.addWorkers(1, 1, "eu-north");

    assertThat(fixture.getTasks("job"))
        .extracting(Task::getWorkerId)
        .containsExactlyInAnyOrder(0, 1, 4, 5);
  }
}
