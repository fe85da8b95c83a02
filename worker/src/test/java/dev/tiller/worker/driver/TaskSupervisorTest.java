package dev.tiller.worker.driver;

import static dev.tiller.worker.Launches.addVariable;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.Launches.setLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.HealthCheck;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.ListenerRecordingRuntime;
import dev.tiller.worker.ManualEventLoop;
import dev.tiller.worker.RecordingObserver;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TaskSupervisorTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final RecordingObserver observer = new RecordingObserver();
  private final ListenerRecordingRuntime runtime =
      new ListenerRecordingRuntime(new SimulatedRuntime("w", loop, observer));
  private final TaskSupervisor supervisor = new TaskSupervisor(loop, runtime);
  private final List<TaskReport> reports = new ArrayList<>();

  @BeforeEach
  void grantLease() {
    supervisor.attachListener(reports::add);
    supervisor.extendLeases(0);
  }

  @Test
  void eachTaskIsKilledBeforeItsOwnDeadline() {
    supervisor.startTask(ignoreStopSignal(createLaunch(1)).build());
    supervisor.startTask(ignoreStopSignal(setLease(createLaunch(2), 5000)).build());

    assertEndsAfter(4750, StopReason.LEASE_EXPIRED);
    assertThat(reports.getLast().getTaskId()).isEqualTo(2);
    reports.clear();
    assertEndsAfter(15_000, StopReason.LEASE_EXPIRED);
  }

  @Test
  void killMarginGrowsWithTheTaskCountUpToItsLimits() {
    supervisor.startTask(ignoreStopSignal(setLease(createLaunch(1), 5000)).build());
    for (int taskId = 2; taskId <= 100; taskId++) {
      supervisor.startTask(ignoreStopSignal(createLaunch(taskId)).build());
    }

    assertEndsAfter(4000, StopReason.LEASE_EXPIRED);
    reports.clear();
    assertEndsAfter(18_500 - 4000, StopReason.LEASE_EXPIRED);
  }

  @Test
  void stopTimeoutNeverOutlastsTheLease() {
    supervisor.startTask(ignoreStopSignal(createLaunch(1)).build());
    loop.advanceMillis(15_000);
    supervisor.stopTask(1, StopReason.JOB_STOPPED);

    assertEndsAfter(4750, StopReason.JOB_STOPPED);
  }

  @Test
  void taskThatGotTheStopSignalForItsLeaseIsUnhealthy() {
    supervisor.startTask(ignoreStopSignal(createLaunch(1)).build());
    loop.advanceMillis(18_000);
    supervisor.extendLeases(loop.readNanos());

    loop.advanceMillis(1000);

    assertThat(reports).map(TaskReport::getHealthy).containsExactly(true, false);
    assertThat(reports.getLast().getStopReason()).isEqualTo(StopReason.NONE);
  }

  @Test
  void taskDoesNotStartUnderAnExpiredLease() {
    loop.advanceMillis(19_000);
    supervisor.startTask(createLaunch(1).build());

    assertThat(observer.events).isEmpty();
    assertThat(reports).map(TaskReport::getStopReason).containsExactly(StopReason.LEASE_EXPIRED);
  }

  @Test
  void timeoutSendsTheStopSignalAndThenKills() {
    TaskLaunch.Builder launch = ignoreStopSignal(createLaunch(1));
    launch.getTemplateBuilder().setTimeoutMs(1000).setStopTimeoutMs(500);
    supervisor.startTask(launch.build());

    assertEndsAfter(1500, StopReason.TIMED_OUT);
  }

  @Test
  void taskIsHealthyOnlyAfterMinHealthy() {
    supervisor.startTask(createLaunch(1).setMinHealthyMs(3000).build());

    loop.advanceMillis(2999);
    assertThat(reports).map(TaskReport::getHealthy).containsExactly(false);
    loop.advanceMillis(1);
    assertThat(reports).map(TaskReport::getHealthy).containsExactly(false, true);
  }

  @Test
  void failuresDuringTheStartPeriodDoNotCount() {
    supervisor.startTask(createCheckedLaunch(0));

    assertEndsAfter(4000 + 2 * 2000, StopReason.UNHEALTHY);
    assertThat(reports).noneMatch(TaskReport::getHealthy);
  }

  @Test
  void firstFailureMakesATaskUnhealthyAndTheThresholdStopsIt() {
    supervisor.startTask(createCheckedLaunch(1000));

    loop.advanceMillis(2500);
    assertThat(reports).map(TaskReport::getHealthy).containsExactly(false, true, false);
    assertEndsAfter(2 * 2000, StopReason.UNHEALTHY);
    assertThat(reports).map(TaskReport::getReportNumber).containsExactly(1, 2, 3, 4);
  }

  /** N713. */
  @Test
  void taskThatHasBeenHealthyAwaitsTheControllersStop() {
    supervisor.startTask(
        createCheckedLaunch(1000).toBuilder().setReportsCheckFailures(true).build());

    loop.advanceMillis(12_000);
    assertThat(reports)
        .allMatch(report -> report.getStopReason() == StopReason.NONE)
        .map(TaskReport::getCheckFailure)
        .endsWith(CheckFailure.BELOW_THRESHOLD, CheckFailure.AT_THRESHOLD)
        .hasSize(4);

    supervisor.stopTask(1, StopReason.JOB_STOPPED);
    loop.advanceMillis(1);
    assertThat(reports.getLast().getStopReason()).isEqualTo(StopReason.JOB_STOPPED);
    assertThat(reports.getLast().getDetail()).startsWith("health check failed 3 times in a row");
  }

  @Test
  void taskThatHasNeverBeenHealthyIsStoppedByItsWorker() {
    supervisor.startTask(createCheckedLaunch(0).toBuilder().setReportsCheckFailures(true).build());

    assertEndsAfter(4000 + 2 * 2000, StopReason.UNHEALTHY);
  }

  @Test
  void endingTaskWithdrawsItsCheckFailure() {
    supervisor.startTask(
        ignoreStopSignal(createCheckedLaunch(1000).toBuilder())
            .setReportsCheckFailures(true)
            .build());
    loop.advanceMillis(2500);
    assertThat(reports.getLast().getCheckFailure()).isEqualTo(CheckFailure.BELOW_THRESHOLD);

    supervisor.stopTask(1, StopReason.WORKER_STOPPED);
    loop.advanceMillis(200);

    assertThat(reports.getLast())
        .returns(CheckFailure.NO_CHECK_FAILURE, TaskReport::getCheckFailure)
        .returns(StopReason.NONE, TaskReport::getStopReason);
  }

  @Test
  void invalidSimulatedVariableFailsTheStart() {
    supervisor.startTask(addVariable(createLaunch(1), SimulatedRuntime.RUN_MS, "soon").build());

    assertThat(reports).map(TaskReport::getStopReason).containsExactly(StopReason.START_FAILED);
    assertThat(reports.getFirst().getDetail()).contains("TILLER_SIMULATED_RUN_MS=soon");
  }

  /** N580. */
  @ParameterizedTest
  @CsvSource({
    "BATCH, COMPLETED, false, true",
    "BATCH, COMPLETED, true, false",
    "BATCH, FAILED, false, false",
    "SERVICE, COMPLETED, false, false"
  })
  void completionOfABatchTaskIsReportedWhileItsSidecarsStop(
      JobType type, StopReason result, boolean isStoppedFirst, boolean expectedCompleted) {
    TaskRuntime.ProcessListener process = startTaskWithListener(type);
    if (isStoppedFirst) {
      supervisor.stopTask(1, StopReason.JOB_STOPPED);
    }

    process.onResult(result, 0, "");
    loop.advanceMillis(200);

    assertThat(reports.getLast().getCompleted()).isEqualTo(expectedCompleted);
    assertThat(reports).map(TaskReport::getStopReason).containsOnly(StopReason.NONE);
  }

  /** N931. */
  @Test
  void taskThatIsStoppedBeforeItsStartReportsItsActivity() {
    String activity = "downloading artifact app; retrying after a failed DNS lookup";
    TaskRuntime.ProcessListener process = startTaskWithListener(JobType.SERVICE);
    process.onPreparing(activity);

    supervisor.stopTask(1, StopReason.JOB_STOPPED);
    process.onExited(StopReason.NONE, 0, "");

    assertThat(reports.getLast())
        .returns(StopReason.JOB_STOPPED, TaskReport::getStopReason)
        .returns(activity, TaskReport::getDetail);
  }

  @Test
  void reportOfACompletionDoesNotReplaceThatOfTheExit() {
    TaskRuntime.ProcessListener process = startTaskWithListener(JobType.BATCH);

    process.onResult(StopReason.COMPLETED, 0, "");
    process.onExited(StopReason.COMPLETED, 0, "");
    loop.advanceMillis(200);

    assertThat(reports)
        .map(TaskReport::getStopReason)
        .containsExactly(StopReason.NONE, StopReason.COMPLETED);
  }

  private TaskRuntime.ProcessListener startTaskWithListener(JobType type) {
    supervisor.startTask(ignoreStopSignal(createLaunch(1)).setJobType(type).build());
    return runtime.listeners.getFirst();
  }

  private void assertEndsAfter(long millis, StopReason expectedReason) {
    loop.advanceMillis(millis - 1);
    assertThat(reports).allMatch(report -> report.getStopReason() == StopReason.NONE);
    loop.advanceMillis(1);
    assertThat(reports.getLast().getStopReason()).isEqualTo(expectedReason);
  }

  private static TaskLaunch.Builder ignoreStopSignal(TaskLaunch.Builder launch) {
    return addVariable(launch, SimulatedRuntime.STOP_MS, 1_000_000);
  }

  private static TaskLaunch createCheckedLaunch(int unhealthyAfterMs) {
    TaskLaunch.Builder launch =
        addVariable(createLaunch(1), SimulatedRuntime.UNHEALTHY_AFTER_MS, unhealthyAfterMs);
    launch
        .getTemplateBuilder()
        .setHealthCheck(
            HealthCheck.newBuilder()
                .setIntervalMs(2000)
                .setStartPeriodMs(4000)
                .setFailureThreshold(3));
    return launch.build();
  }
}
