package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MICROSECOND;
import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.JobState;
import dev.tiller.simulator.TaskChecker.Run;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollouts, restarts, drains, preemption and schedules, each with a leader change halfway. */
class LeaderChangeTest extends DirectedTest {
  private static final String FIRST_CHILD = "cron@20270107T120100Z";
  private static final String SECOND_CHILD = "cron@20270107T120200Z";

  @BeforeEach
  void startThreeServers() {
    startCluster(3, 3);
    requireAllLeases();
  }

  @Test
  void rollingUpdateKeepsToMaxParallel() {
    JobSpec.Builder spec = createCheckedService(6);
    spec.getUpdateBuilder().setMaxParallel(2);
    runJob(spec);
    checkEveryEntry(() -> assertThat(countHealthy("service")).isGreaterThanOrEqualTo(4));

    execute(Jobs.putJob(setCommand(spec, "v2")));
    cluster.runUntil("the second pair starts", 5 * SECOND, () -> getRuns("service").size() == 10);
    changeLeader();
    cluster.runUntilSettled();

    assertThat(getRuns("service")).hasSize(12);
    assertThat(getRunningCommands()).containsOnly("v2");
    assertThat(getJob("service").record().getRollout().getStatus())
        .isEqualTo(Rollout.Status.SUCCEEDED);
  }

  /** N713. The first reports of the threshold are lost. */
  @Test
  void tasksWhoseChecksFailTogetherRestartOneAtATime() {
    execute(
        Jobs.putJob(
            Jobs.setVariable(
                createCheckedService(4), SimulatedRuntime.UNHEALTHY_AFTER_MS, 30_000)));
    cluster.runUntil("all are healthy", 5 * SECOND, () -> countHealthy("service") == 4);
    checkEveryEntry(() -> {
      JobState job = getJob("service");
      assertThat(job.record().getStopped() || job.getSummary().runningCount() >= 3).isTrue();
    });
    for (Machine machine : cluster.machines) {
      machine.dropsReport = report -> report.getCheckFailure() == CheckFailure.AT_THRESHOLD;
    }
    cluster.runFor(35 * SECOND);
    assertThat(getRuns("service")).hasSize(4);
    cluster.machines.forEach(machine -> machine.dropsReport = _ -> false);

    cluster.runUntil("the first restart", 10 * SECOND, () -> getRuns("service").size() == 5);
    changeLeader();
    cluster.runUntil("all are healthy", 20 * SECOND, () -> countHealthy("service") == 4);

    assertThat(cluster.logChecker.getEndCount(StopReason.UNHEALTHY)).isEqualTo(4);
    execute(Jobs.stopJob("service", false));
  }

  @Test
  void canaryWaitsForItsPromotion() {
    JobSpec.Builder spec = createCheckedService(3);
    spec.getUpdateBuilder().setCanary(1);
    runJob(spec);

    execute(Jobs.putJob(setCommand(spec, "v2")));
    changeLeader();
    cluster.runFor(10 * SECOND);
    assertThat(getRunningCommands()).containsExactlyInAnyOrder("v1", "v1", "v2");

    assertThat(execute(Jobs.promoteJob("service")).getCode()).isEqualTo(Code.APPLIED);
    changeLeader();
    cluster.runUntilSettled();
    assertThat(getRunningCommands()).containsExactly("v2", "v2", "v2");
  }

  @Test
  void failingVersionIsRevertedAfterCostingOneSlot() {
    JobSpec.Builder spec = createCheckedService(3);
    spec.getUpdateBuilder().setAutoRevert(true);
    runJob(spec);
    checkEveryEntry(() -> assertThat(countHealthy("service")).isGreaterThanOrEqualTo(2));

    execute(Jobs.putJob(Jobs.makeFailing(setCommand(spec, "v2"), 300)));
    cluster.runUntil(
        "the first failure",
        5 * SECOND,
        () -> cluster.logChecker.getEndCount(StopReason.FAILED) == 1);
    changeLeader();
    cluster.runUntilSettled();

    assertThat(getRunningCommands()).containsExactly("v1", "v1", "v1");
    assertThat(getJob("service").record().getRollout().getFailedVersion()).isEqualTo(2);
  }

  @Test
  void restartBackoffAndAttemptLimitCarryOver() {
    JobSpec.Builder spec = Jobs.makeFailing(Jobs.createBatch("batch", 1, 0), 10);
    spec.getRestartBuilder().setDelayMs(2_000).setMaxDelayMs(60_000);

    execute(Jobs.putJob(spec));
    cluster.runUntil(
        "the second failure",
        5 * SECOND,
        () -> cluster.logChecker.getEndCount(StopReason.FAILED) == 2);
    changeLeader();
    cluster.runUntilSettled();

    List<Run> runs = getRuns("batch");
    assertThat(runs).hasSize(3);
    assertThat(runs.get(2).startNanos - runs.get(1).stopNanos)
        .isBetween(4 * SECOND, 4_200 * MILLISECOND);
    assertThat(runs.get(1).machine).isSameAs(runs.get(0).machine).isNotSameAs(runs.get(2).machine);
    assertThat(getJob("batch").record().getFailed()).isTrue();
  }

  @Test
  void batchResultsAndTimeoutsDuringAnElectionAreRecorded() {
    JobSpec.Builder slow = Jobs.createBatch("slow", 1, 60_000);
    slow.getTaskBuilder().setTimeoutMs(200);
    slow.getRestartBuilder().setMaxAttempts(1);
    execute(Jobs.putJob(slow));
    execute(Jobs.putJob(Jobs.createBatch("batch", 3, 200)));
    awaitRunning("batch", 3, SECOND);

    changeLeader();
    cluster.runUntilSettled();

    assertThat(getRuns("batch")).hasSize(3);
    assertThat(getJob("batch").getSummary().completedCount()).isEqualTo(3);
    assertThat(getJob("slow").slots().get(0).getLastEnd().getReason())
        .isEqualTo(StopReason.TIMED_OUT);
  }

  @Test
  void drainKeepsToTheDisruptionLimit() {
    JobSpec.Builder spec = createCheckedService(9);
    spec.getPlacementBuilder().setSpread("meta.rack");
    runJob(spec);
    checkEveryEntry(() -> assertThat(countHealthy("service")).isGreaterThanOrEqualTo(8));

    execute(Jobs.drainWorker("w0", true, 60_000));
    cluster.runUntil(
        "the second task leaves",
        5 * SECOND,
        () -> cluster.logChecker.getEndCount(StopReason.DRAINED) == 2);
    changeLeader();
    cluster.runUntilSettled();

    assertThat(cluster.tasks.getRunning(cluster.machines.getFirst())).isEmpty();
    assertThat(getRuns("service")).hasSize(12);
  }

  /**
   * A drain never stops tasks that lack deployment health:
   * https://github.com/hashicorp/nomad/issues/7432
   */
  @Test
  void drainMovesTasksThatNeverBecomeHealthyByItsDeadline() {
    JobSpec.Builder spec = Jobs.createService("service", 9);
    spec.getPlacementBuilder().setSpread("meta.rack");
    spec.getUpdateBuilder().setMinHealthyMs(30_000);
    execute(Jobs.putJob(spec));
    execute(
        Jobs.putJob(
            Jobs.addConstraint(
                Jobs.createBatch("batch", 1, 60_000), "name", Constraint.Operator.EQUAL, "w0")));
    awaitRunning("batch", 1, SECOND);

    execute(Jobs.drainWorker("w0", true, 5_000));
    changeLeader();
    cluster.runFor(3 * SECOND + 2 * SECOND / 5);
    assertThat(cluster.getState().findWorker("w0").slots())
        .extracting(AssignedSlot::jobName)
        .containsExactly("batch");

    cluster.runUntil(
        "w0 is empty", 2 * SECOND, () -> cluster.getState().findWorker("w0").slots().isEmpty());
    assertThat(getRunning("service")).hasSize(9);
  }

  @Test
  void preemptionStopsOnlyTheFewestAndLowestTasks() {
    runJob(setCpu(Jobs.createService("middle", 3), 3_000));
    runJob(
        Jobs.setVariable(
            setCpu(Jobs.createService("low", 3), 1_000).setPriority(10),
            SimulatedRuntime.STOP_MS,
            1_500));

    execute(Jobs.putJob(setCpu(Jobs.createService("high", 1), 1_000).setPriority(90)));
    cluster.runUntil(
        "a victim is chosen", SECOND, () -> getJob("low").getSummary().stoppingCount() == 1);
    changeLeader();
    awaitRunning("high", 1, 2 * SECOND);
    cluster.runUntilSettled();

    assertThat(getRuns("middle")).hasSize(3).allMatch(Run::isRunning);
    assertThat(getRunning("low")).hasSize(2);
    assertThat(cluster.logChecker.getEndCount(StopReason.PREEMPTED)).isEqualTo(1);
  }

  /** A new leader forces periodic launches: https://github.com/hashicorp/nomad/issues/11052 */
  @ParameterizedTest
  @ValueSource(ints = {-400_000, -500, 100, 400, 800, 1_500, 20_000})
  void launchAroundALeaderCrashHappensOnce(int crashOffsetMicros) {
    runJob(createCronJob(Schedule.Overlap.SKIP, 1_000));

    cluster.runFor(60 * SECOND + crashOffsetMicros * MICROSECOND - cluster.events.getNowNanos());
    changeLeader();
    cluster.runFor(10 * SECOND);

    assertThat(getRuns(FIRST_CHILD)).hasSize(1);
    assertThat(cluster.getState().getJobCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {86_400_000, -86_400_000})
  void scheduleIgnoresAStepOfTheLeadersWallClock(long stepMillis) {
    runJob(createCronJob(Schedule.Overlap.SKIP, 1_000));

    Runnable undoStep = faults.stepWallClock(cluster.findLeader(), stepMillis);
    cluster.runFor(70 * SECOND - cluster.events.getNowNanos());
    assertThat(getRuns(FIRST_CHILD)).hasSize(1);
    undoStep.run();
    cluster.runFor(60 * SECOND);

    assertThat(getRuns(SECOND_CHILD)).hasSize(1);
    assertThat(cluster.getState().getJobCount()).isEqualTo(3);
  }

  /** With one voter down, no majority can confirm or contradict the new leader's clock. */
  @Test
  void scheduleIgnoresAStepOfTheWallClockBeforeAnElection() {
    runJob(createCronJob(Schedule.Overlap.SKIP, 1_000));
    Server leader = cluster.findLeader();
    Server successor = getFollower();
    Server stopped = cluster.getFollowers().getLast();
    stopped.losePower();
    cluster.runFor(2 * SECOND);

    Runnable undoStep = faults.stepWallClock(successor, 86_400_000);
    var _ = leader.getLog().transferLeadership(successor.id);
    awaitOtherLeader(leader, SECOND);
    cluster.runFor(5 * SECOND);

    assertThat(cluster.getState().getJobCount()).isOne();
    undoStep.run();
    stopped.start();
  }

  @ParameterizedTest
  @ValueSource(longs = {86_400_000, -86_400_000})
  void serverThatRestartsWithAWrongWallClockLeadsByItsPeersTime(long stepMillis) {
    runJob(createCronJob(Schedule.Overlap.SKIP, 1_000));
    Server leader = cluster.findLeader();
    Server restarted = getFollower();
    Server stopped = cluster.getFollowers().getLast();
    stopped.losePower();
    restarted.crashProcess(false);

    Runnable undoStep = faults.stepWallClock(restarted, stepMillis);
    restarted.start();
    cluster.runUntil("both servers serve", 10 * SECOND, restarted::isServing);
    var _ = leader.getLog().transferLeadership(restarted.id);
    awaitOtherLeader(leader, SECOND);
    cluster.runFor(50 * SECOND - cluster.events.getNowNanos());
    assertThat(cluster.getState().getJobCount()).isOne();
    cluster.runFor(20 * SECOND);

    assertThat(getRuns(FIRST_CHILD)).hasSize(1);
    undoStep.run();
    stopped.start();
  }

  /** A new leader ignores the overlap policy: https://github.com/hashicorp/nomad/issues/11052 */
  @ParameterizedTest
  @CsvSource({"SKIP, 0, 0", "WAIT, 0, 1", "ALLOW, 1, 1"})
  void overlapPolicyHoldsAcrossALeaderChange(
      Schedule.Overlap overlap, int startsDuringFirst, int startsInAll) {
    runJob(createCronJob(overlap, 70_000));
    cluster.runFor(120 * SECOND - cluster.events.getNowNanos());

    changeLeader();
    cluster.runFor(5 * SECOND);
    assertThat(getRunning(FIRST_CHILD)).hasSize(1);
    assertThat(getRuns(SECOND_CHILD)).hasSize(startsDuringFirst);
    changeLeader();
    cluster.runFor(10 * SECOND);

    assertThat(getRuns(SECOND_CHILD)).hasSize(startsInAll);
    execute(Jobs.stopJob("cron", false));
  }

  @Test
  void dependentJobStartsAfterTheDispatchedChildCompletes() {
    JobSpec.Builder template = Jobs.createBatch("import", 2, 2_000);
    template.getParametersBuilder().addOptional("REGION");
    runJob(template);
    runJob(Jobs.createBatch("report", 1, 10).addDependsOn("import"));

    String child = execute(Jobs.dispatchJob("import")).getJobName();
    changeLeader();
    cluster.runUntilSettled();

    assertThat(getRuns("report")).hasSize(1);
    assertThat(getRuns(child))
        .hasSize(2)
        .allMatch(run -> run.stopNanos < getRuns("report").getFirst().startNanos);
  }

  @Test
  void reusedNameWaitsForThePurgedJobsTasks() {
    JobSpec.Builder spec =
        Jobs.setVariable(Jobs.createService("service", 3), SimulatedRuntime.STOP_MS, 1_800);
    runJob(spec);

    execute(Jobs.stopJob("service", true));
    execute(Jobs.putJob(setCommand(spec, "v2")));
    changeLeader();
    assertThat(getRunningCommands()).containsExactly("v1", "v1", "v1");
    cluster.runUntilSettled();

    assertThat(getRunningCommands()).containsExactly("v2", "v2", "v2");
  }

  private static JobSpec.Builder createCheckedService(int count) {
    JobSpec.Builder spec = Jobs.createService("service", count);
    spec.getTaskBuilder()
        .getHealthCheckBuilder()
        .setIntervalMs(500)
        .setTimeoutMs(100)
        .setFailureThreshold(3);
    spec.getUpdateBuilder().setMinHealthyMs(500);
    return spec;
  }

  private static JobSpec.Builder createCronJob(Schedule.Overlap overlap, long runMillis) {
    return Jobs.createBatch("cron", 1, runMillis)
        .setSchedule(
            Schedule.newBuilder().setCron("* * * * *").setTimeZone("UTC").setOverlap(overlap));
  }

  private void checkEveryEntry(Runnable check) {
    cluster.committedLog.addObserver((_, _, _) -> check.run());
  }

  private long countHealthy(String jobName) {
    return getJob(jobName).slots().toList().stream()
        .filter(slot -> slot.getTask().getHealthy() && !Slots.isStopping(slot.getTask()))
        .count();
  }

  private List<String> getRunningCommands() {
    return getRunning("service").stream()
        .map(run -> run.launch.getTemplate().getCommand(0))
        .toList();
  }
}
