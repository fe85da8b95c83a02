package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.EventLoop;
import dev.tiller.worker.driver.TaskSupervisor;
import dev.tiller.worker.simulated.SimulatedRuntime;
import dev.tiller.worker.simulated.TaskObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A supervisor that handles its agent's requests before its overdue timers revives no task. */
class LateSupervisorTest implements EventLoop {
  private static final TaskLaunch LAUNCH =
      TaskLaunch.newBuilder()
          .setTaskId(1)
          .setTemplate(Jobs.createService("service", 1).getTask())
          .build();

  private final EventQueue events = new EventQueue(1);
  private final List<TaskReport> reports = new ArrayList<>();
  private long pausedNanos;
  private TaskSupervisor supervisor;

  @BeforeEach
  void grantLease() {
    supervisor = new TaskSupervisor(this, new SimulatedRuntime("w0", this, TaskObserver.NONE));
    supervisor.attachListener(reports::add);
    supervisor.extendLeases(readRawNanos());
  }

  @Test
  void promiseExtendsATaskBeforeItsDeadline() {
    supervisor.startTask(LAUNCH);
    pausedNanos = 19 * SECOND;
    supervisor.extendOnPromises(readRawNanos() + 10 * SECOND);

    assertThat(runAndGetStopReason(8 * SECOND)).isEqualTo(StopReason.NONE);
  }

  @Test
  void promiseExtendsNoTaskAfterItsDeadline() {
    supervisor.startTask(LAUNCH);
    pausedNanos = 20 * SECOND;
    supervisor.extendOnPromises(readRawNanos() + 10 * SECOND);

    assertThat(runAndGetStopReason(SECOND)).isEqualTo(StopReason.LEASE_EXPIRED);
  }

  @Test
  void noTaskStartsOnPromises() {
    pausedNanos = 20 * SECOND;
    supervisor.extendOnPromises(readRawNanos() + 10 * SECOND);
    supervisor.startTask(LAUNCH);

    assertThat(runAndGetStopReason(SECOND)).isEqualTo(StopReason.LEASE_EXPIRED);
    assertThat(reports.getLast().getStarted()).isFalse();
  }

  private StopReason runAndGetStopReason(long durationNanos) {
    events.runFor(durationNanos);
    return reports.getLast().getStopReason();
  }

  @Override
  public long readNanos() {
    return events.getNowNanos();
  }

  @Override
  public long readRawNanos() {
    return events.getNowNanos() + pausedNanos;
  }

  @Override
  public Timer scheduleAction(long delayNanos, Runnable action) {
    var isCancelled = new AtomicBoolean();
    events.scheduleAction(
        Math.max(0, delayNanos),
        () -> {
          if (!isCancelled.get()) {
            action.run();
          }
        });
    return () -> isCancelled.set(true);
  }
}
