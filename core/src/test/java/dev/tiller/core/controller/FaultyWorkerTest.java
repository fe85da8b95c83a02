package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultyWorkerTest {
  private static final int BATCH_SECONDS = 4;

  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;
  private final Multiset<Integer> failuresByWorker = HashMultiset.create();
  private final Set<Integer> everAvoidedIds = new HashSet<>();
  private int maxAvoidedCount;
  private Predicate<Task> fails = _ -> false;
  private StopReason failureReason = StopReason.START_FAILED;

  private static JobSpec.Builder createBatch(String name, int count) {
    JobSpec.Builder spec = createSpec(name, count, 1000).setType(JobType.BATCH);
    spec.getRestartBuilder().setMaxAttempts(3).setDelayMs(1000).setMaxDelayMs(30_000);
    return spec;
  }

  /** Plays the workers: each task starts or fails within a second. */
  private void runSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      fixture.advanceBy(1000);
      for (WorkerState worker : fixture.getState().getWorkers().toList()) {
        fleet.renewWorker(worker.id());
        worker.slots().forEach(slot -> advanceTask(slot.jobName(), slot.slot().getIndex()));
      }
      List<Integer> avoidedIds = listAvoidedWorkers();
      everAvoidedIds.addAll(avoidedIds);
      maxAvoidedCount = Math.max(maxAvoidedCount, avoidedIds.size());
    }
  }

  private void advanceTask(String jobName, int index) {
    Task task = Slots.getLiveTasks(fleet.getSlot(jobName, index)).getFirst();
    if (Slots.isStopping(task)) {
      fleet.reportEnds(List.of(task), StopReason.JOB_STOPPED);
    } else if (fails.test(task) && !Slots.isStarted(task)) {
      failuresByWorker.add(task.getWorkerId());
      fleet.reportEnds(List.of(task), failureReason);
    } else if (!Slots.isStarted(task)) {
      fleet.reportHealth(task, true);
    } else if (fixture.getJob(jobName).getSpec().getType() == JobType.BATCH
        && fixture.proposed.getWallMillis() - task.getStartedAtMs() >= BATCH_SECONDS * 1000) {
      fleet.reportEnds(List.of(task), StopReason.COMPLETED);
    }
  }

  private List<Integer> listAvoidedWorkers() {
    return fixture.getState().getWorkers().toList().stream()
        .filter(Fit::isFaulty)
        .map(WorkerState::id)
        .toList();
  }

  private void assertAllJobsCompleted() {
    assertThat(fixture.getState().getJobs())
        .extracting(JobState::record)
        .allMatch(job -> job.getFinishedAtMs() != 0 && !job.getFailed());
  }

  private void submitBatches(String prefix, int jobCount) {
    IntStream.range(0, jobCount).forEach(index -> fixture.putJob(createBatch(prefix + index, 1)));
  }

  /** L25. No task is repeated, so no success elsewhere can mark the worker as faulty. */
  @Test
  void onlyAttemptAvoidsAWorkerWhoseLatestTaskFailed() {
    fleet.addWorkers(2, 1000, "dc1");
    fails = task -> task.getWorkerId() == 0;
    failureReason = StopReason.FAILED;

    for (int index = 0; index < 20; index++) {
      submitSingleAttempt("job-" + index, 1, "");
      runSeconds(BATCH_SECONDS + 2);
    }

    assertThat(failuresByWorker).containsExactly(0);
    assertThat(fixture.getState().getLastTaskId()).isEqualTo(20);
  }

  /** N585 with two workers. */
  @ParameterizedTest
  @CsvSource({"1, 1000, ''", "2, 1000, ''", "2, 2000, ''", "2, 2000, meta.rack"})
  void onlyAttemptsUseASuspectWorkerForItsCapacityOrTheirDistribution(
      int workerCount, int cpuMillis, String spread) {
    fleet.addWorkers(workerCount, cpuMillis, "dc1");
    submitSingleAttempt("bad", 1, "");
    fleet.reportEnds(fixture.getTasks("bad"), StopReason.FAILED);

    submitSingleAttempt("good", workerCount, spread);

    assertThat(fixture.getTasks("good"))
        .extracting(Task::getWorkerId)
        .hasSize(workerCount)
        .doesNotHaveDuplicates();
  }

  private void submitSingleAttempt(String name, int count, String spread) {
    JobSpec.Builder spec = createBatch(name, count);
    spec.getRestartBuilder().setMaxAttempts(1);
    spec.getPlacementBuilder().setSpread(spread);
    fixture.putJob(spec);
  }

  @ParameterizedTest
  @CsvSource({
    "2, 1, 10, START_FAILED",
    "2, 1, 10, FAILED",
    "2, 1, 2, FAILED",
    "5, 2, 30, FAILED",
    "20, 5, 100, START_FAILED"
  })
  void noBatchJobFailsOnFaultyWorkers(
      int workerCount, int faultyCount, int jobCount, StopReason reason) {
    fleet.addWorkers(workerCount, 1000, "dc1");
    fails = task -> task.getWorkerId() < faultyCount;
    failureReason = reason;

    submitBatches("job-", jobCount);
    runSeconds(90);

    assertAllJobsCompleted();
    assertThat(everAvoidedIds).allMatch(workerId -> workerId < faultyCount);
    assertThat(maxAvoidedCount).isEqualTo(jobCount == 2 ? 0 : Math.max(1, workerCount / 10));
  }

  @Test
  void slotsOfOneJobWithTwoAttemptsAllComplete() {
    fleet.addWorkers(2, 1000, "dc1");
    fails = task -> task.getWorkerId() == 0;
    JobSpec.Builder spec = createBatch("job", 6);
    spec.getRestartBuilder().setMaxAttempts(2);

    fixture.putJob(spec);
    runSeconds(60);

    assertAllJobsCompleted();
  }

  private void makeFirstWorkerFaulty() {
    fleet.addWorkers(2, 1000, "dc1");
    fails = task -> task.getWorkerId() == 0;
    submitBatches("first-", 4);
    for (int second = 0; second < 60 && listAvoidedWorkers().isEmpty(); second++) {
      runSeconds(1);
    }
    assertThat(listAvoidedWorkers()).containsExactly(0);
  }

  @Test
  void faultyWorkerIsAvoidedAlsoByANewLeaderAndRecoversWhenItIsTriedAgain() {
    makeFirstWorkerFaulty();
    assertThat(fleet.getWorker(0).worker().getFault().getReason()).contains("START_FAILED");
    int failureCount = failuresByWorker.size();

    fixture.changeLeader();
    submitBatches("second-", 12);
    runSeconds(28);
    assertThat(failuresByWorker).hasSize(failureCount);
    assertThat(fixture.getJob("second-11").record().getBlockedReason())
        .contains("1 avoided as faulty");

    fails = _ -> false;
    runSeconds(3);
    assertThat(fleet.getWorker(0).getSlotCount()).isEqualTo(1);
    runSeconds(BATCH_SECONDS + 1);
    assertThat(fleet.getWorker(0).worker().hasFault()).isFalse();
  }

  @Test
  void workerThatStillFailsIsAvoidedAgainForLonger() {
    makeFirstWorkerFaulty();
    runSeconds(31);
    assertThat(listAvoidedWorkers()).isEmpty();

    submitBatches("second-", 4);
    runSeconds(60);

    assertAllJobsCompleted();
    assertThat(fleet.getWorker(0).worker().getFault().getAvoidanceCount()).isEqualTo(2);
    assertThat(listAvoidedWorkers()).containsExactly(0);
  }

  @Test
  void jobThatOnlyTheFaultyWorkerMatchesRunsThereAndUsesItsAttempts() {
    makeFirstWorkerFaulty();
    JobSpec.Builder spec = createBatch("pinned", 1);
    spec.getPlacementBuilder()
        .addConstraints(Constraint.newBuilder().setAttribute("name").addValues("w0"));

    fixture.putJob(spec);
    runSeconds(10);

    assertThat(fixture.getJob("pinned").record().getFailed()).isTrue();
    assertThat(fleet.getSlot("pinned", 0).getFailureCount()).isEqualTo(3);
  }

  @Test
  void failuresOnAWorkerThatIsThenFoundFaultyAreNotCounted() {
    fleet.addWorkers(2, 1000, "dc1");
    Set<Long> unluckyTaskIds = new HashSet<>();
    // Its first task on the healthy worker fails too, which would be its third failure.
    fails =
        task ->
            task.getWorkerId() == 0
                || (fixture.getTasks("job-5").contains(task)
                    && unluckyTaskIds.isEmpty()
                    && unluckyTaskIds.add(task.getId()));

    submitBatches("job-", 5);
    fixture.putJob(createBatch("job-5", 1).setPriority(40));
    runSeconds(60);

    assertThat(unluckyTaskIds).hasSize(1);
    assertAllJobsCompleted();
  }

  @Test
  void jobsThatFailEverywhereExcludeNoWorkerAndFailAfterTheirAttempts() {
    fleet.addWorkers(3, 4000, "dc1");
    fails = _ -> true;

    submitBatches("bad-", 10);
    runSeconds(15);

    assertThat(everAvoidedIds).isEmpty();
    assertThat(failuresByWorker).hasSize(30);
    assertThat(fixture.getState().getJobs()).allMatch(job -> job.record().getFailed());
  }

  @Test
  void oneJobThatRunsOnOnlyOneWorkerExcludesNoOther() {
    fleet.addWorkers(4, 10_000, "dc1");
    fails = task -> task.getWorkerId() != 3;

    fixture.putJob(createSpec("picky", 8, 1000));
    runSeconds(30);

    assertThat(fleet.getHealthyIndexes("picky")).hasSize(8);
    assertThat(everAvoidedIds).isEmpty();
  }

  @Test
  void failingJobDoesNotWaitForAWorkerThatServicesFill() {
    fleet.addWorkers(2, 1000, "dc1");
    fleet.runJob(createSpec("service", 1, 1000));
    fails = _ -> true;

    fixture.putJob(createBatch("bad", 1));
    runSeconds(8);

    assertThat(fixture.getJob("bad").record().getFailed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "SERVICE, 1, SUCCEEDED",
    "SERVICE, 2, SUCCEEDED",
    "SERVICE, 5, FAILED",
    "SYSTEM, 1, SUCCEEDED",
    "SYSTEM, 2, FAILED",
    "SYSTEM, 5, FAILED"
  })
  void rolloutOutlastsAFaultyWorkerButNotABadRevision(
      JobType type, int faultyCount, Rollout.Status expectedStatus) {
    fleet.addWorkers(5, 10_000, "dc1");
    JobSpec.Builder spec = createSpec("job", type == JobType.SYSTEM ? 0 : 5, 1000).setType(type);
    spec.getUpdateBuilder().setMaxParallel(1);
    fleet.runJob(spec);
    fails = task -> (task.getWorkerId() + 3) % 5 < faultyCount;

    spec.getTaskBuilder().setCommand(0, "v2");
    fixture.putJob(spec);
    runSeconds(40);

    assertThat(fixture.getJob("job").record().getRollout().getStatus()).isEqualTo(expectedStatus);
  }

  /** Updates a system job. The new revision fails on the first {@code faultyCount} workers. */
  private Rollout updateSystemJob(int workerCount, int faultyCount, int canaryCount) {
    fleet.addWorkers(workerCount, 10_000, "dc1");
    JobSpec.Builder spec = createSpec("job", 0, 1000).setType(JobType.SYSTEM);
    spec.getUpdateBuilder()
        .setMaxParallel(1)
        .setCanary(canaryCount)
        .setAutoPromote(true)
        .setAutoRevert(true);
    fleet.runJob(spec);
    fails = task -> task.getJobVersion() == 2 && task.getWorkerId() < faultyCount;

    spec.getTaskBuilder().setCommand(0, "v2");
    fixture.putJob(spec);
    runSeconds(40);
    return fixture.getJob("job").record().getRollout();
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "5, 0", "5, 1", "5, 2"})
  void systemRolloutSucceedsIfOnlyItsFirstWorkerFails(int workerCount, int canaryCount) {
    Rollout rollout = updateSystemJob(workerCount, 1, canaryCount);

    assertThat(rollout.getFailedVersion()).isZero();
    assertThat(rollout.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
    assertThat(fixture.getJob("job").record().getStableVersion()).isEqualTo(2);
    assertThat(fleet.getHealthyIndexes("job")).hasSize(workerCount - 1);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "5, 1", "30, 0"})
  void badSystemRevisionIsRevertedAfterAtMostTwoWorkers(int workerCount, int canaryCount) {
    Rollout rollout = updateSystemJob(workerCount, workerCount, canaryCount);

    assertThat(rollout.getFailedVersion()).isEqualTo(2);
    assertThat(rollout.getDetail()).contains("keeps failing");
    assertThat(failuresByWorker.elementSet()).hasSize(Math.min(workerCount, 2));
    assertThat(failuresByWorker.count(Math.min(workerCount, 2) - 1)).isEqualTo(3);
    assertThat(fleet.getHealthyIndexes("job")).hasSize(workerCount);
  }

  private static JobSpec.Builder createSingleAttemptBatch(String name) {
    JobSpec.Builder spec = createBatch(name, 1);
    spec.getRestartBuilder().setMaxAttempts(1);
    return spec;
  }

  @Test
  void singleAttemptThatCannotStartMovesToAnotherWorker() {
    fleet.addWorkers(2, 1000, "dc1");
    fails = task -> task.getWorkerId() == 0;

    IntStream.range(0, 10).forEach(index -> fixture.putJob(createSingleAttemptBatch("j" + index)));
    runSeconds(90);

    assertThat(failuresByWorker).isNotEmpty();
    assertAllJobsCompleted();
  }

  @ParameterizedTest
  @CsvSource({"3, START_FAILED, 2, 2", "1, START_FAILED, 2, 1", "3, FAILED, 1, 1"})
  void singleAttemptIsRepeatedOnceAndOnlyIfItCouldNotStart(
      int workerCount, StopReason reason, int expectedTaskCount, int expectedWorkerCount) {
    fleet.addWorkers(workerCount, 1000, "dc1");
    fails = _ -> true;
    failureReason = reason;

    fixture.putJob(createSingleAttemptBatch("bad"));
    runSeconds(10);

    assertThat(fixture.getJob("bad").record().getFailed()).isTrue();
    assertThat(failuresByWorker).hasSize(expectedTaskCount);
    assertThat(failuresByWorker.elementSet()).hasSize(expectedWorkerCount);
  }

  @Test
  void singleAttemptIsNotRepeatedIfACommandMayHaveRun() {
    fleet.addWorkers(3, 1000, "dc1");
    JobSpec.Builder withInit = createSingleAttemptBatch("init");
    withInit.getTaskBuilder().addInitCommandsBuilder().setName("migrate").addCommand("migrate");
    fixture.putJob(withInit);
    fixture.putJob(createSingleAttemptBatch("started"));
    fleet.reportHealth(fleet.getTask("started", 0), true);

    for (String name : List.of("init", "started")) {
      fleet.reportEnds(List.of(fleet.getTask(name, 0)), StopReason.START_FAILED);
      assertThat(fixture.getJob(name).record().getFailed()).as(name).isTrue();
    }
  }

  @Test
  void repeatedSingleAttemptIsNotUsedUpByAnExpiredLease() {
    fleet.addWorkers(2, 1000, "dc1");
    fixture.putJob(createSingleAttemptBatch("job"));
    fleet.reportEnds(List.of(fleet.getTask("job", 0)), StopReason.START_FAILED);
    runSeconds(2);

    fleet.reportEnds(List.of(fleet.getTask("job", 0)), StopReason.LEASE_EXPIRED);
    runSeconds(10);

    assertAllJobsCompleted();
  }
}
