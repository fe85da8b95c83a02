package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.WaitReasons;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerSession;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code max_surge}, {@code surge_after} and {@code shutdown_delay}. */
class ExtraSlotTest {
  private static final int HOUR_MILLIS = 3_600_000;
  private static final int WORKER_COUNT = 4;

  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;
  private final JobSpec.Builder spec = createSpec("job", 1, 100);

  @BeforeEach
  void addWorkers() {
    fleet.addWorkers(WORKER_COUNT, 1000, "dc1");
    spec.getUpdateBuilder().setMaxParallel(1).setMaxSurge(1).setProgressDeadlineMs(10_000);
  }

  private void updateJob() {
    spec.getTaskBuilder().addCommand("next");
    fixture.putJob(spec);
  }

  private List<Integer> getSlotIndexes() {
    return fixture.getJob("job").slots().toList().stream().map(Slot::getIndex).toList();
  }

  /** Plays the workers to the end, and returns the number of steps. */
  private int finishWithin(int minHealthyCount, int maxSlotCount) {
    int stepCount = 0;
    do {
      stepCount++;
      if (stepCount % 2 == 0) {
        fixture.changeLeader();
      }
      assertThat(fleet.getHealthyIndexes("job")).hasSizeGreaterThanOrEqualTo(minHealthyCount);
      assertThat(getSlotIndexes()).allMatch(index -> index < maxSlotCount);
    } while (fleet.reportChanges());
    assertThat(fixture.getJob("job").record().getRollout().getStatus())
        .isEqualTo(Rollout.Status.SUCCEEDED);
    assertThat(getSlotIndexes()).isEqualTo(fleet.getHealthyIndexes("job")).hasSize(spec.getCount());
    return stepCount;
  }

  @ParameterizedTest
  @CsvSource({"1,1,1,1,5", "1,3,2,1,5", "6,1,1,6,15", "6,1,3,6,7", "6,3,1,4,7", "6,0,1,1,5"})
  void updateStopsTasksOnlyOnceExtraSlotsAreHealthy(
      int count, int maxParallel, int maxSurge, int minHealthyCount, int expectedStepCount) {
    spec.setCount(count).getUpdateBuilder().setMaxParallel(maxParallel).setMaxSurge(maxSurge);
    fleet.runJob(spec);

    updateJob();

    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();
    assertThat(finishWithin(minHealthyCount, count + Math.min(count, maxSurge)))
        .isEqualTo(expectedStepCount);
    assertThat(fixture.getTasks("job")).allMatch(task -> task.getJobVersion() == 2);
  }

  @Test
  void drainStopsTheOnlyTaskOnceAnExtraSlotIsHealthy() {
    fleet.runJob(spec);
    int workerId = fleet.getTask("job", 0).getWorkerId();

    fleet.drainWorker(workerId, HOUR_MILLIS);

    assertThat(WaitReasons.explainMove(fixture.getState(), fixture.getJob("job")))
        .isEqualTo("0 of 1 extra slots are healthy, and max_surge is 1");
    finishWithin(1, 2);
    assertThat(fleet.getWorker(workerId).slots()).isEmpty();
  }

  @Test
  void drainOfTheExtraSlotsWorkerKeepsTheServiceUp() {
    fleet.runJob(spec);
    fleet.drainWorker(fleet.getTask("job", 0).getWorkerId(), HOUR_MILLIS);
    fleet.reportChanges();

    fleet.drainWorker(fleet.getTask("job", 1).getWorkerId(), HOUR_MILLIS);

    finishWithin(1, 2);
  }

  @Test
  void versionThatFailsInTheExtraSlotNeverStopsTheOldTask() {
    spec.getUpdateBuilder().setAutoRevert(true);
    fleet.runJob(spec);
    Task oldTask = fleet.getTask("job", 0);

    updateJob();
    for (int failureCount = 0; failureCount < 3; failureCount++) {
      fleet.reportEnds(List.of(fleet.getTask("job", 1)), StopReason.FAILED);
    }

    assertThat(fixture.getJob("job").record().getRollout().getFailedVersion()).isEqualTo(2);
    finishWithin(1, 1);
    assertThat(fleet.getTask("job", 0)).isEqualTo(oldTask);
  }

  @Test
  void extraSlotOutlastsFailuresOfTheSlotThatItCovers() {
    spec.getRestartBuilder().setDelayMs(30_000).setMaxDelayMs(30_000);
    fleet.runJob(spec);
    fleet.drainWorker(fleet.getTask("job", 0).getWorkerId(), HOUR_MILLIS);
    fleet.reportChanges();
    fleet.reportChanges();

    fleet.reportEnds(List.of(fleet.getTask("job", 0)), StopReason.FAILED);
    fixture.advanceBy(30_000);

    finishWithin(1, 2);
  }

  @Test
  void extraSlotGivesItsCapacityToABlockedSlotAfterTheProgressDeadline() {
    spec.getPlacementBuilder()
        .addConstraints(Constraint.newBuilder().setOperator(Constraint.Operator.DISTINCT_HOSTS));
    fleet.runJob(spec.setCount(WORKER_COUNT - 1));
    fleet.drainWorker(fleet.getTask("job", 0).getWorkerId(), HOUR_MILLIS);
    fleet.reportUntilSettled();
    assertThat(fleet.getHealthyIndexes("job")).containsExactly(1, 2, 3);

    fixture.advanceBy(10_000);

    finishWithin(2, 4);
  }

  @Test
  void extraSlotDoesNotProlongAScaleDown() {
    spec.setCount(3).getUpdateBuilder().setMaxParallel(0);
    spec.getRestartBuilder().setMaxAttempts(1);
    fleet.runJob(spec);
    fleet.drainWorker(fleet.getTask("job", 0).getWorkerId(), HOUR_MILLIS);
    fleet.reportChanges();
    fleet.reportChanges();
    fleet.reportEnds(List.of(fleet.getTask("job", 0), fleet.getTask("job", 1)), StopReason.FAILED);

    fleet.scaleJob("job", 2);

    assertThat(fleet.getHealthyIndexes("job")).containsExactly(3);
  }

  @Test
  void scaleUpAdoptsAnExtraSlot() {
    fleet.runJob(spec);
    updateJob();
    fleet.reportChanges();
    Task extraTask = fleet.getTask("job", 1);

    fleet.scaleJob("job", 2);
    spec.setCount(2);

    finishWithin(1, 2);
    assertThat(fleet.getTask("job", 1)).isEqualTo(extraTask.toBuilder().clearExtra().build());
  }

  @Test
  void canaryGetsAnExtraSlotOfTheStableVersion() {
    spec.setCount(2).getUpdateBuilder().setCanary(1);
    fleet.runJob(spec);

    updateJob();
    assertThat(fleet.getTask("job", 2).getJobVersion()).isEqualTo(1);
    fleet.reportUntilSettled();

    assertThat(fixture.getTasks("job")).extracting(Task::getJobVersion).containsExactly(2L, 1L);
  }

  private int runWithSurgeAfter() {
    spec.setSurgeAfterMs(20_000).getUpdateBuilder().setMaxSurge(0);
    spec.getTaskBuilder().setLeaseMs(HOUR_MILLIS);
    fleet.runJob(spec);
    return fleet.getTask("job", 0).getWorkerId();
  }

  /** N320. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void startingExtraTaskOutlastsTheDisconnectionOfTheOldTasksWorker(
      boolean drains, boolean changesLeader) {
    fleet.runJob(spec);
    int workerId = fleet.getTask("job", 0).getWorkerId();
    if (drains) {
      fleet.drainWorker(workerId, HOUR_MILLIS);
    } else {
      updateJob();
    }
    Task extraTask = fleet.getTask("job", 1);

    fleet.disconnectWorker(workerId);
    if (changesLeader) {
      fixture.changeLeader();
    }
    assertThat(fleet.getTask("job", 1)).isEqualTo(extraTask);

    fleet.renewWorker(workerId);
    finishWithin(1, 2);
  }

  /** {@code serverCount} servers attest that only {@code silentIds} have not renewed for a time. */
  private void attestSilence(List<Integer> silentIds, int serverCount, long elapsedMillis) {
    long sequence = fixture.getState().getSequence();
    for (int workerId = 0; workerId < WORKER_COUNT; workerId++) {
      if (!silentIds.contains(workerId)) {
        fleet.renewWorker(workerId);
      }
    }
    fixture.attestations =
        ControllerFixture.MEMBERS.subList(0, serverCount).stream()
            .map(member ->
                Attestation.newBuilder()
                    .setServerId(member.getId())
                    .setSequence(sequence)
                    .setElapsedMs(elapsedMillis)
                    .build())
            .toList();
    fixture.advanceBy(250);
    fleet.reportUntilSettled();
  }

  @Test
  void renewalEndsTheSilenceAlthoughTheWorkerDisconnectsBeforeTheNextRound() {
    int workerId = runWithSurgeAfter();
    for (int otherId = 0; otherId < WORKER_COUNT; otherId++) {
      if (otherId != workerId) {
        fleet.drainWorker(otherId, HOUR_MILLIS);
      }
    }
    attestSilence(List.of(workerId), 2, 20_000);
    assertThat(fixture.getJob("job").record().getBlockedReason()).isNotEmpty();

    WorkerSession.Builder session =
        WorkerSession.newBuilder().setWorkerId(workerId).setIncarnation(1);
    fixture.attestations = List.of();
    fixture.decideBatch(WorkerBatch.newBuilder().addRenewals(session).addDisconnections(session));

    assertThat(fleet.getWorker(workerId).status()).isEqualTo(Worker.Status.DISCONNECTED);
    assertThat(fixture.getJob("job").record().getBlockedReason()).isEmpty();
  }

  @Test
  void silentWorkersSlotGetsAnExtraSlotUntilItIsHealthyAgain() {
    int workerId = runWithSurgeAfter();
    Task task = fleet.getTask("job", 0);

    attestSilence(List.of(workerId), 3, 19_999);
    attestSilence(List.of(workerId), 1, 20_000);
    assertThat(getSlotIndexes()).containsExactly(0);
    attestSilence(List.of(workerId), 2, 20_000);
    fixture.changeLeader();
    assertThat(fleet.getHealthyIndexes("job")).containsExactly(0, 1);

    fleet.renewWorker(workerId);
    finishWithin(1, 2);
    assertThat(fleet.getTask("job", 0).getId()).isEqualTo(task.getId());
  }

  @Test
  void shortenedSurgeAfterAppliesToAWorkerThatIsAlreadySilent() {
    int workerId = runWithSurgeAfter();
    attestSilence(List.of(workerId), 2, 15_000);
    fixture.advanceBy(5_000);
    assertThat(getSlotIndexes()).containsExactly(0);

    fleet.runJob(spec.setSurgeAfterMs(15_000));
    fixture.advanceBy(2_000);

    assertThat(getSlotIndexes()).containsExactly(0, 1);
  }

  private void runVersionWithVolume() {
    spec.setCount(2).getUpdateBuilder().setMaxSurge(0).setCanary(1);
    spec.getTaskBuilder()
        .setLeaseMs(HOUR_MILLIS)
        .addVolumes(VolumeMount.newBuilder().setName("data").setPath("data"));
    fleet.runJob(spec);
    spec.getTaskBuilder().clearVolumes();
  }

  /** N514. */
  @Test
  void maxSurgeWaitsForThePromotionIfTheStableVersionHasAVolume() {
    runVersionWithVolume();
    spec.getUpdateBuilder().setMaxSurge(1);
    fleet.runJob(spec);

    assertThat(fixture.getTasks("job"))
        .extracting(Task::getJobVersion)
        .containsExactlyInAnyOrder(1L, 2L);

    fixture.decideCommand(
        Command.newBuilder().setPromoteJob(PromoteJob.newBuilder().setName("job")));
    assertThat(fleet.getTask("job", 2).getJobVersion()).isEqualTo(2);
    fleet.reportUntilSettled();
    assertThat(fixture.getTasks("job")).extracting(Task::getJobVersion).containsExactly(2L, 2L);
    assertThat(fixture.getJob("job").volumes().size()).isEqualTo(2);
  }

  /** N514. */
  @Test
  void surgeAfterWaitsForThePromotionIfTheStableVersionHasAVolume() {
    runVersionWithVolume();
    fleet.runJob(spec.setSurgeAfterMs(20_000));

    attestSilence(List.of(fleet.getTask("job", 1).getWorkerId()), 2, 20_000);
    assertThat(getSlotIndexes()).containsExactly(0, 1);

    fixture.decideCommand(
        Command.newBuilder().setPromoteJob(PromoteJob.newBuilder().setName("job")));
    assertThat(fleet.getTask("job", 2).getJobVersion()).isEqualTo(2);
  }

  /** N565. The new version fits once, and its second canary is a slot whose worker was silent. */
  @Test
  void slotDoesNotStayEmptyForALateCanaryThatFitsNowhere() {
    spec.setCount(2).getUpdateBuilder().setCanary(2);
    int silentWorkerId = runWithSurgeAfter();
    attestSilence(List.of(silentWorkerId), 2, 20_000);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(600);
    spec.getPlacementBuilder()
        .addConstraints(
            Constraint.newBuilder()
                .setAttribute("name")
                .addValues("w" + fleet.getTask("job", 1).getWorkerId()));
    fleet.runJob(spec);

    attestSilence(List.of(), 0, 0);
    fixture.advanceBy(60_000);
    fleet.reportUntilSettled();

    assertThat(fleet.getHealthyIndexes("job"))
        .as("%s", fixture.getJob("job").record())
        .contains(0, 1);
  }

  @Test
  void silentExtraSlotGetsAnother() {
    int workerId = runWithSurgeAfter();
    attestSilence(List.of(workerId), 2, 20_000);

    attestSilence(List.of(workerId, fleet.getTask("job", 1).getWorkerId()), 2, 20_000);

    assertThat(fleet.getHealthyIndexes("job")).containsExactly(0, 1, 2);
  }

  @Test
  void extraSlotLastsUntilTheLostTasksReplacementIsHealthy() {
    int workerId = runWithSurgeAfter();
    attestSilence(List.of(workerId), 2, 20_000);

    attestSilence(List.of(workerId), 2, 2L * HOUR_MILLIS);

    assertThat(getSlotIndexes()).containsExactly(0);
    assertThat(fleet.getTask("job", 0).getWorkerId()).isNotEqualTo(workerId);
  }

  @Test
  void rolloutSucceedsBesideASilentSlotAndUpdatesItOnItsReturn() {
    int workerId = runWithSurgeAfter();
    attestSilence(List.of(workerId), 2, 20_000);

    updateJob();
    fleet.reportUntilSettled();
    assertThat(fixture.getJob("job").record().getStableVersion()).isEqualTo(2);

    fleet.renewWorker(workerId);
    finishWithin(1, 2);
    assertThat(fleet.getTask("job", 0).getJobVersion()).isEqualTo(2);
  }

  @Test
  void stopReachesTheWorkerOnlyAfterTheShutdownDelayAlsoUnderANewLeader() {
    fleet.runJob(spec.setShutdownDelayMs(5_000));

    fixture.stopJob("job", true);
    fixture.advanceBy(2_000);
    fixture.changeLeader();
    fixture.advanceBy(2_999);
    assertThat(fleet.getHealthyIndexes("job")).isEmpty();
    assertThat(fleet.reportChanges()).isFalse();

    fixture.advanceBy(1);
    fleet.reportUntilSettled();
    assertThat(fixture.getJob("job")).isNull();
  }

  @Test
  void preemptedTaskGetsItsShutdownDelay() {
    spec.setCount(WORKER_COUNT).setShutdownDelayMs(5_000).getUpdateBuilder().setMaxSurge(0);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(1000);
    fleet.runJob(spec);

    fleet.runJob(createSpec("urgent", 1, 1000).setPriority(90));
    assertThat(fleet.getHealthyIndexes("job")).hasSize(WORKER_COUNT - 1);
    assertThat(fixture.getTasks("urgent")).isEmpty();

    fixture.advanceBy(5_000);
    fleet.reportUntilSettled();
    assertThat(fleet.getHealthyIndexes("urgent")).hasSize(1);
  }

  @Test
  void stopAtTheEndOfAShutdownDelayReachesTheSuccessorToo() {
    spec.setShutdownDelayMs(5_000).getUpdateBuilder().setMaxSurge(0);
    fleet.runJob(spec);
    updateJob();

    fixture.advanceClock(5_000);
    fixture.stopJob("job", false);

    assertThat(fixture.findTasks(_ -> true)).hasSize(2).allMatch(Slots::isStopping);
  }

  @Test
  void taskThatIsNotInDiscoveryStopsWithoutTheShutdownDelay() {
    fixture.putJob(spec.setShutdownDelayMs(5_000));

    fixture.stopJob("job", true);
    fleet.reportUntilSettled();

    assertThat(fixture.getJob("job")).isNull();
  }
}
