package dev.tiller.worker.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.ManualEventLoop;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The task has a min_healthy of 30 s, and is checked every second. */
class HealthMonitorTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final CheckedTask task = new CheckedTask();

  @BeforeEach
  void startMonitor() {
    TaskLaunch.Builder launch = TaskLaunch.newBuilder().setMinHealthyMs(30_000);
    launch.getTemplateBuilder().getHealthCheckBuilder().setIntervalMs(1000).setFailureThreshold(3);
    var _ = new HealthMonitor(loop, launch.build(), task, task, /* isRestart= */ false);
  }

  private void failOneCheck() {
    task.isPassing = false;
    loop.advanceMillis(1000);
    task.isPassing = true;
    assertThat(task.isHealthy).isFalse();
  }

  /** N535. */
  @Test
  void taskThatHasBeenHealthyReturnsWithItsNextPass() {
    loop.advanceMillis(31_000);
    assertThat(task.isHealthy).isTrue();
    failOneCheck();

    loop.advanceMillis(1000);

    assertThat(task.isHealthy).isTrue();
  }

  @Test
  void failureOfANewTaskRestartsMinHealthy() {
    loop.advanceMillis(20_000);
    failOneCheck();

    loop.advanceMillis(30_000);
    assertThat(task.isHealthy).isFalse();
    loop.advanceMillis(1000);
    assertThat(task.isHealthy).isTrue();
  }

  private static final class CheckedTask
      implements TaskRuntime.TaskProcess, HealthMonitor.Listener {
    boolean isPassing = true;
    boolean isHealthy;

    @Override
    public void checkHealth(TaskRuntime.HealthListener listener) {
      listener.onHealthChecked(isPassing, "");
    }

    @Override
    public void onHealthChanged(boolean healthy, String detail) {
      isHealthy = healthy;
    }

    @Override
    public void onFailureThresholdReached(String detail) {
      throw new AssertionError(detail);
    }

    @Override
    public void onCheckFailed(CheckFailure failure, String detail) {
      throw new AssertionError(detail);
    }

    @Override
    public void start() {}

    @Override
    public void sendStopSignal(StopReason reason) {}

    @Override
    public void killProcess(StopReason reason) {}

    @Override
    public void updateFiles(List<InlineFile> files, List<String> signals) {}
  }
}
