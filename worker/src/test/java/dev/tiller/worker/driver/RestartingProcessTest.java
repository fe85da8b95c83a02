package dev.tiller.worker.driver;

import static dev.tiller.worker.Launches.addVariable;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.Launches.setLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.RestartPolicy;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.ManualEventLoop;
import dev.tiller.worker.simulated.SimulatedRuntime;
import dev.tiller.worker.simulated.TaskObserver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each run of the task fails after 1 s. */
final class RestartingProcessTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Long> startSeconds = new ArrayList<>();
  private final List<TaskReport> reports = new ArrayList<>();
  private final TaskSupervisor supervisor =
      new TaskSupervisor(
          loop,
          new SimulatedRuntime(
              "w",
              loop,
              new TaskObserver() {
                @Override
                public void onTaskStarted(String worker, TaskLaunch launch, long nanos) {
                  startSeconds.add(nanos / 1_000_000_000);
                }

                @Override
                public void onTaskStopped(
                    String worker, TaskLaunch launch, StopReason reason, long nanos) {}
              }));

  private void startTask(int leaseMs, int maxAttempts) {
    supervisor.attachListener(reports::add);
    supervisor.extendLeases(0);
    TaskLaunch.Builder launch = setLease(createLaunch(1), leaseMs);
    addVariable(launch, SimulatedRuntime.RUN_MS, "1000");
    addVariable(launch, SimulatedRuntime.EXIT_CODE, "7");
    launch.setRestart(
        RestartPolicy.newBuilder()
            .setDelayMs(4000)
            .setMaxDelayMs(20_000)
            .setMaxAttempts(maxAttempts));
    supervisor.startTask(launch.build());
  }

  private void assertEndedWithItsExit() {
    assertThat(reports)
        .filteredOn(report -> report.getStopReason() != StopReason.NONE)
        .containsExactly(reports.getLast());
    assertThat(reports.getLast().getStopReason()).isEqualTo(StopReason.FAILED);
    assertThat(reports.getLast().getExitCode()).isEqualTo(7);
  }

  @Test
  void taskRestartsWithBackoffAndReportsNoEndWithoutAGrant() {
    startTask(300_000, 0);

    loop.advanceMillis(80_000);

    assertThat(startSeconds).containsExactly(0L, 6L, 15L, 32L, 53L, 74L);
    assertThat(reports).allMatch(report -> report.getStopReason() == StopReason.NONE);
    assertThat(reports.getLast().getHealthy()).isFalse();
  }

  @Test
  void onlyTheGrantOfALaterRenewalEndsTheTask() {
    startTask(300_000, 0);
    loop.advanceMillis(999);
    long earlierRenewalNanos = loop.readRawNanos();
    loop.advanceMillis(2);

    supervisor.extendLeases(earlierRenewalNanos);
    assertThat(reports.getLast().getAwaitsGrant()).isTrue();
    supervisor.extendLeases(loop.readRawNanos());
    loop.advanceMillis(60_000);

    assertEndedWithItsExit();
    assertThat(startSeconds).containsExactly(0L);
  }

  @Test
  void grantAfterARestartKeepsTheNewRun() {
    startTask(300_000, 0);
    loop.advanceMillis(6500);

    supervisor.extendLeases(loop.readRawNanos());

    assertThat(reports).map(TaskReport::getHealthy).containsExactly(true, false, true);
  }

  @Test
  void taskDoesNotRestartAfterItsLease() {
    startTask(15_000, 0);

    loop.advanceMillis(60_000);

    assertEndedWithItsExit();
    assertThat(startSeconds).containsExactly(0L, 6L);
  }

  @Test
  void taskDoesNotRestartAfterAStop() {
    startTask(300_000, 0);
    loop.advanceMillis(2000);

    supervisor.stopTask(1, StopReason.JOB_STOPPED);
    loop.advanceMillis(60_000);

    assertEndedWithItsExit();
    assertThat(startSeconds).containsExactly(0L);
  }

  @Test
  void restartsEndAtTheLimitOfAttempts() {
    startTask(300_000, 3);

    loop.advanceMillis(200_000);

    assertEndedWithItsExit();
    assertThat(startSeconds).containsExactly(0L, 6L, 15L);
  }
}
