package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.WaitReasons;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rollouts, drains, moves and scale-downs draw on one count of unavailable slots. */
class AvailabilityTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;
  private final JobSpec.Builder spec = createSpec("job", 3, 100);

  @BeforeEach
  void addWorkers() {
    fleet.addWorkers(5, 1000, "dc1");
    spec.getUpdateBuilder().setMaxParallel(1).setProgressDeadlineMs(10_000);
    spec.getRestartBuilder().setDelayMs(1_000).setMaxDelayMs(1_000);
    spec.getPlacementBuilder()
        .addDatacenters("dc1")
        .addConstraints(Constraint.newBuilder().setOperator(Constraint.Operator.DISTINCT_HOSTS));
  }

  private void updateJob() {
    spec.getTaskBuilder().addCommand("next");
    fixture.putJob(spec);
  }

  private int getWorkerId(int index) {
    return fleet.getTask("job", index).getWorkerId();
  }

  private Rollout getRollout() {
    return fixture.getJob("job").record().getRollout();
  }

  private String explainRollout() {
    return WaitReasons.explainRollout(fixture.getState(), fixture.getJob("job"));
  }

  /** Plays the workers to the end, with a new leader at each step. */
  private void assertFinishesWithHealthyCount(int minHealthyCount) {
    do {
      fixture.changeLeader();
      assertThat(fleet.getHealthyIndexes("job")).hasSizeGreaterThanOrEqualTo(minHealthyCount);
    } while (fleet.reportChanges());
    assertThat(getRollout().getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }

  @Test
  void updateWaitsForTheTaskThatADrainIsStopping() {
    fleet.runJob(spec);
    fleet.drainWorker(getWorkerId(1), HOUR_MILLIS);

    updateJob();

    assertThat(fleet.getHealthyIndexes("job")).containsExactly(0, 2);
    assertThat(explainRollout()).isEqualTo("1 of 3 slots are unavailable, and max_parallel is 1");
    assertFinishesWithHealthyCount(2);
  }

  @Test
  void drainWaitsForTheSlotThatARolloutIsUpdating() {
    fleet.runJob(spec);
    updateJob();
    int workerId = getWorkerId(2);

    fleet.drainWorker(workerId, HOUR_MILLIS);

    assertThat(fleet.getHealthyIndexes("job")).containsExactly(1, 2);
    assertThat(WaitReasons.explainMove(fixture.getState(), fixture.getJob("job")))
        .isEqualTo("1 of 3 slots are unavailable, and max_unavailable is 1");
    assertFinishesWithHealthyCount(2);
    assertThat(fleet.getWorker(workerId).slots()).isEmpty();
  }

  @Test
  void drainAndUpdateThatStartTogetherShareTheBudget() {
    fleet.runJob(spec);
    spec.getTaskBuilder().addCommand("next");
    fleet.submitJob(spec);

    fleet.drainWorker(getWorkerId(2), HOUR_MILLIS);

    assertFinishesWithHealthyCount(2);
  }

  @Test
  void updateWaitsForATaskOnAWorkerThatDoesNotRenew() {
    fleet.runJob(spec);
    int workerId = getWorkerId(2);
    fleet.disconnectWorker(workerId);

    updateJob();
    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();

    fleet.renewWorker(workerId);
    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(1);
  }

  @Test
  void updateReplacesUnavailableSlotsAtOnceAndHealthyOnesAfterThem() {
    fleet.runJob(spec);
    fleet.reportHealth(fleet.getTask("job", 1), false);
    fleet.reportEnds(List.of(fleet.getTask("job", 2)), StopReason.FAILED);

    updateJob();

    assertThat(fixture.getTasks("job")).extracting(Task::getJobVersion).containsExactly(1L, 2L, 2L);
    assertFinishesWithHealthyCount(1);
  }

  @Test
  void drainWaitsForAFailingSlotUntilItsDeadline() {
    spec.getRestartBuilder().setDelayMs(HOUR_MILLIS).setMaxDelayMs(HOUR_MILLIS);
    fleet.runJob(spec);
    fleet.reportEnds(List.of(fleet.getTask("job", 0)), StopReason.FAILED);

    fleet.drainWorker(getWorkerId(1), 90_000);
    fixture.advanceBy(60_000);
    fixture.advanceBy(29_999);
    assertThat(fleet.getHealthyIndexes("job")).containsExactly(1, 2);

    fixture.advanceBy(1);
    assertThat(fleet.getTask("job", 1).getStopReason()).isEqualTo(StopReason.DRAINED);
  }

  @Test
  void scaleDownKeepsAHealthyTaskWhileARemainingOneStarts() {
    fleet.runJob(spec);
    updateJob();

    fleet.scaleJob("job", 1);

    assertThat(fleet.getHealthyIndexes("job")).containsExactly(1);
    assertFinishesWithHealthyCount(1);
    assertThat(fixture.getTasks("job")).hasSize(1);
    assertThat(fleet.getHealthyIndexes("job")).containsExactly(0);
  }

  @Test
  void scaleDownWaitsAtMostForTheProgressDeadline() {
    fleet.runJob(spec);
    fleet.reportHealth(fleet.getTask("job", 0), false);

    fleet.scaleJob("job", 1);
    fixture.advanceBy(9_999);
    assertThat(fleet.getHealthyIndexes("job")).containsExactly(1);

    fixture.advanceBy(1);
    assertThat(fleet.getHealthyIndexes("job")).isEmpty();
  }

  @Test
  void scaleDownDoesNotWaitForASlotThatIsNotStarting() {
    fleet.runJob(spec);
    fleet.reportEnds(List.of(fleet.getTask("job", 0)), StopReason.FAILED);

    fleet.scaleJob("job", 1);

    assertThat(fleet.getHealthyIndexes("job")).isEmpty();
  }

  @Test
  void stopNeverWaits() {
    fleet.runJob(spec);
    updateJob();

    fixture.stopJob("job", false);

    assertThat(fixture.findTasks(task -> !Slots.isStopping(task))).isEmpty();
  }

  @Test
  void tasksLeaveWorkersThatNoLongerSatisfyTheirConstraintsWithinTheBudget() {
    fleet.runJob(spec);
    List<Integer> movedIds = List.of(getWorkerId(0), getWorkerId(1));

    movedIds.forEach(workerId -> fleet.moveWorker(workerId, "dc2"));

    assertThat(fleet.getTask("job", 0).getStopReason()).isEqualTo(StopReason.WORKER_INELIGIBLE);
    assertFinishesWithHealthyCount(2);
    assertThat(fixture.getTasks("job"))
        .extracting(Task::getWorkerId)
        .hasSize(3)
        .doesNotContainAnyElementsOf(movedIds);
  }

  @Test
  void constraintsOutrankTheBudgetAfterTheProgressDeadline() {
    fleet.runJob(spec);
    for (int workerId = 0; workerId < 5; workerId++) {
      fleet.moveWorker(workerId, "dc2");
    }
    fleet.reportUntilSettled();

    fixture.advanceBy(9_999);
    assertThat(fleet.getHealthyIndexes("job")).hasSize(2);
    fixture.advanceBy(1);
    assertThat(fleet.getHealthyIndexes("job")).isEmpty();
  }

  @Test
  void batchTaskLeavesAWorkerThatNoLongerSatisfiesItsConstraints() {
    fleet.runJob(spec.setType(JobType.BATCH).setCount(1));
    int workerId = getWorkerId(0);

    fleet.moveWorker(workerId, "dc2");
    fleet.reportUntilSettled();

    assertThat(getWorkerId(0)).isNotEqualTo(workerId);
    assertThat(fleet.getSlot("job", 0).getFailureCount()).isZero();
  }

  @Test
  void systemRolloutIgnoresSlotsThatWereUnavailableBeforeIt() {
    fleet.runJob(spec.setType(JobType.SYSTEM).setCount(0));
    fleet.disconnectWorker(3);
    fleet.reportEnds(List.of(fleet.getTask("job", 4)), StopReason.FAILED);

    updateJob();
    for (int failureCount = 0; failureCount < 3; failureCount++) {
      fixture.advanceBy(1_000);
      fleet.reportEnds(List.of(fleet.getTask("job", 4)), StopReason.START_FAILED);
    }

    assertFinishesWithHealthyCount(3);
    assertThat(fixture.getJob("job").record().getStableVersion()).isEqualTo(2);
    fleet.renewWorker(3);
    assertThat(fleet.getTask("job", 3).getJobVersion()).isEqualTo(2);
  }

  @Test
  void systemRolloutCountsSlotsThatFailDuringIt() {
    fleet.runJob(spec.setType(JobType.SYSTEM).setCount(0));
    updateJob();
    fleet.reportChanges();

    fleet.reportEnds(List.of(fleet.getTask("job", 4)), StopReason.FAILED);
    fleet.reportHealth(fleet.getTask("job", 0), true);

    assertThat(fleet.getHealthyIndexes("job")).containsExactly(0, 1, 2, 3);
    assertThat(explainRollout()).isEqualTo("1 of 5 slots are unavailable, and max_parallel is 1");
  }

  @Test
  void systemRolloutLeavesTheTaskOfADrainingWorkerUntilTheOthersHaveExited() {
    fleet.runJob(createSpec("batch", 1, 100).setType(JobType.BATCH));
    int workerId = fleet.getTask("batch", 0).getWorkerId();
    fleet.runJob(spec.setType(JobType.SYSTEM).setCount(0));
    fleet.drainWorker(workerId, HOUR_MILLIS);

    updateJob();
    assertFinishesWithHealthyCount(4);
    assertThat(fleet.getHealthyIndexes("job")).contains(workerId);

    fleet.reportEnds(List.of(fleet.getTask("batch", 0)), StopReason.COMPLETED);
    assertThat(fleet.getTask("job", workerId).getStopReason()).isEqualTo(StopReason.DRAINED);
  }

  @Test
  void systemVersionBecomesStableOnlyOnceATaskOfItIsHealthy() {
    spec.setType(JobType.SYSTEM).setCount(0).getPlacementBuilder().setDatacenters(0, "dc2");
    fleet.runJob(spec);
    assertThat(getRollout().getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
    assertThat(fixture.getJob("job").record().getStableVersion()).isZero();

    fleet.addWorkers(1, 1000, "dc2");
    assertThat(getRollout().getStatus()).isEqualTo(Rollout.Status.RUNNING);
    fleet.reportUntilSettled();
    assertThat(fixture.getJob("job").record().getStableVersion()).isEqualTo(1);
  }

  @Test
  void crashingVersionThatWasSubmittedWithoutTasksIsRevertedWhenItGetsOne() {
    spec.getUpdateBuilder().setAutoRevert(true);
    fleet.runJob(spec);
    spec.setCount(0);
    updateJob();
    fleet.reportUntilSettled();
    assertThat(fixture.getJob("job").record().getStableVersion()).isEqualTo(1);

    fleet.scaleJob("job", 1);
    for (int failureCount = 0; failureCount < 3; failureCount++) {
      fixture.advanceBy(1_000);
      fleet.reportEnds(List.of(fleet.getTask("job", 0)), StopReason.FAILED);
    }

    assertThat(fixture.getJob("job").getSpec().getTask().getCommandList()).containsExactly("v1");
  }
}
