package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Four tasks were placed while one of two datacenters was away, and it has returned. */
class RebalanceTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;
  private final JobSpec.Builder spec = createSpec("job", 4, 100);

  @BeforeEach
  void addFirstDatacenter() {
    fleet.addWorkers(2, 1000, "dc1");
    spec.getPlacementBuilder().setSpread("datacenter");
    spec.getUpdateBuilder().setMaxParallel(1);
  }

  private void runUnbalancedJob() {
    fleet.runJob(spec);
    fleet.addWorkers(2, 1000, "dc2");
  }

  private Code rebalanceJob(String name) {
    return fixture
        .decideCommand(
            Command.newBuilder().setRebalanceJob(RebalanceJob.newBuilder().setName(name)))
        .getCode();
  }

  private void finishWithHealthyCount(int minHealthyCount) {
    do {
      assertThat(fleet.getHealthyIndexes("job")).hasSizeGreaterThanOrEqualTo(minHealthyCount);
    } while (fleet.reportChanges());
    assertThat(fixture.getJob("job").record().getRebalanceSequence()).isZero();
  }

  private List<String> getDatacenters() {
    return fixture.getTasks("job").stream()
        .map(task -> fleet.getWorker(task.getWorkerId()).info().getDatacenter())
        .sorted()
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"1,0,3", "2,0,2", "0,0,0", "1,1,4"})
  void updateRestoresTheSpread(int maxParallel, int maxSurge, int minHealthyCount) {
    spec.getUpdateBuilder().setMaxParallel(maxParallel).setMaxSurge(maxSurge);
    runUnbalancedJob();

    spec.getTaskBuilder().setCommand(0, "v2");
    fixture.putJob(spec);

    finishWithHealthyCount(minHealthyCount);
    assertThat(getDatacenters()).containsExactly("dc1", "dc1", "dc2", "dc2");
  }

  /** N801. The leader repeated the job's pass without end. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void rebalanceEndsIfAnotherTaskHasTakenItsLastDestination() {
    fleet.runJob(spec.setCount(2));
    fleet.addWorkers(1, 1000, "dc2");
    Task unhealthy = fleet.getTask("job", 1);
    Task healthy = fleet.getTask("job", 0);
    fleet.reportHealth(unhealthy, false);
    rebalanceJob("job");

    fleet.reportEnds(List.of(unhealthy), StopReason.WORKER_STOPPED);
    fleet.reportUntilSettled();

    assertThat(fixture.getJob("job").record().getRebalanceSequence()).isZero();
    assertThat(fleet.getTask("job", 0)).isEqualTo(healthy);
    assertThat(getDatacenters()).containsExactly("dc1", "dc2");
  }

  @Test
  void updateOfABalancedJobKeepsEachTaskOnItsWorker() {
    fleet.addWorkers(2, 1000, "dc2");
    fleet.runJob(spec);
    List<Integer> workerIds = fixture.getTasks("job").stream().map(Task::getWorkerId).toList();

    spec.getTaskBuilder().setCommand(0, "v2");
    fleet.runJob(spec);

    assertThat(fixture.getTasks("job")).extracting(Task::getWorkerId).isEqualTo(workerIds);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rebalanceMovesTheFewestTasksWithinTheBudgetAlsoUnderANewLeader(int maxSurge) {
    spec.getUpdateBuilder().setMaxSurge(maxSurge);
    runUnbalancedJob();
    List<Task> oldTasks = fixture.getTasks("job");

    assertThat(rebalanceJob("job")).isEqualTo(Code.APPLIED);
    fleet.reportChanges();
    fixture.changeLeader();

    finishWithHealthyCount(3 + maxSurge);
    assertThat(getDatacenters()).containsExactly("dc1", "dc1", "dc2", "dc2");
    assertThat(fixture.getTasks("job")).filteredOn(oldTasks::contains).hasSize(2);
  }

  @Test
  void rebalanceSeparatesReplicasOfAJobWithoutSpread() {
    spec.clearPlacement();
    runUnbalancedJob();

    rebalanceJob("job");

    finishWithHealthyCount(3);
    assertThat(fixture.getTasks("job"))
        .extracting(Task::getWorkerId)
        .containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void rebalanceMovesNothingWhenTheOtherDatacenterIsFull() {
    fleet.runJob(spec);
    fleet.addWorkers(2, 99, "dc2");
    List<Task> oldTasks = fixture.getTasks("job");

    rebalanceJob("job");

    finishWithHealthyCount(4);
    assertThat(fixture.getTasks("job")).isEqualTo(oldTasks);
  }

  @Test
  void onlyARunningServiceCanBeRebalanced() {
    fleet.runJob(spec);
    fixture.stopJob("job", false);
    fleet.runJob(createSpec("batch", 1, 100).setType(JobType.BATCH));

    assertThat(rebalanceJob("job")).isEqualTo(Code.CONFLICT);
    assertThat(rebalanceJob("batch")).isEqualTo(Code.INVALID);
    assertThat(rebalanceJob("absent")).isEqualTo(Code.NOT_FOUND);
  }
}
