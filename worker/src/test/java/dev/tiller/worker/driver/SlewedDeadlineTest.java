package dev.tiller.worker.driver;

import static dev.tiller.worker.Launches.addVariable;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.Launches.setLease;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.ManualEventLoop;
import dev.tiller.worker.RecordingObserver;
import dev.tiller.worker.simulated.SimulatedRuntime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The supervisor's deadlines while NTP slews the clock of its timers and its watchdog. */
final class SlewedDeadlineTest implements TaskRuntime {
  private static final int LEASE_MILLIS = 60_000;
  private static final int KILL_MILLIS = LEASE_MILLIS - 250;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final SimulatedRuntime runtime = new SimulatedRuntime("w", loop, new RecordingObserver());
  private final TaskSupervisor supervisor = new TaskSupervisor(loop, this);
  private long watchdogNanos;

  @Override
  public TaskProcess createProcess(TaskLaunch launch, ProcessListener listener) {
    return runtime.createProcess(launch, listener);
  }

  @Override
  public void armWatchdog(long deadlineNanos) {
    watchdogNanos = deadlineNanos;
  }

  @Override
  public void disarmWatchdog() {
    watchdogNanos = Long.MAX_VALUE;
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.9, 1, 1.1})
  void taskIsKilledByItsRawDeadlineAndBeforeTheWatchdog(double slewFactor) {
    loop.setSlewFactor(slewFactor);
    startTask();

    for (int elapsedMillis = 1; elapsedMillis < KILL_MILLIS; elapsedMillis++) {
      loop.advanceMillis(1);
      assertThat(watchdogNanos - loop.readNanos()).isGreaterThan(MILLISECONDS.toNanos(240));
      assertThat(NANOSECONDS.toMillis(watchdogNanos) / slewFactor).isLessThan(LEASE_MILLIS + 101);
    }
    assertThat(getStopReason()).isEqualTo(StopReason.NONE);
    loop.advanceMillis(4);

    assertThat(getStopReason()).isEqualTo(StopReason.LEASE_EXPIRED);
  }

  /** Starts a task that ignores its stop signal, under a renewal that was sent at time 0. */
  private void startTask() {
    supervisor.extendLeases(0);
    TaskLaunch.Builder launch = setLease(createLaunch(1), LEASE_MILLIS);
    supervisor.startTask(addVariable(launch, SimulatedRuntime.STOP_MS, 1_000_000).build());
  }

  private StopReason getStopReason() {
    return supervisor.listTasks().getFirst().report().getStopReason();
  }
}
