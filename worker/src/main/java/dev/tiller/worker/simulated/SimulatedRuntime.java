package dev.tiller.worker.simulated;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Variable;
import dev.tiller.protocol.wire.DownloadOrder;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.EventLoop;
import dev.tiller.worker.driver.EventLoop.Timer;
import dev.tiller.worker.driver.TaskRuntime;
import dev.tiller.worker.driver.TaskRuntime.HealthListener;
import dev.tiller.worker.driver.TaskRuntime.ProcessListener;
import dev.tiller.worker.driver.TaskRuntime.TaskProcess;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@code simulated} driver's tasks: timers whose behavior the task's environment describes. */
public final class SimulatedRuntime implements TaskRuntime {
  /** The task exits by itself after this many milliseconds. By default it runs until stopped. */
  public static final String RUN_MS = "TILLER_SIMULATED_RUN_MS";

  /** The exit code after {@link #RUN_MS}; 0 by default. */
  public static final String EXIT_CODE = "TILLER_SIMULATED_EXIT_CODE";

  /** The task exits this many milliseconds after the stop signal; 0 by default. */
  public static final String STOP_MS = "TILLER_SIMULATED_STOP_MS";

  /** The health check fails from this many milliseconds after the start. By default it passes. */
  public static final String UNHEALTHY_AFTER_MS = "TILLER_SIMULATED_UNHEALTHY_AFTER_MS";

  /**
   * A download before a stop takes the milliseconds that an artifact's URL names as "delay=N", and
   * fails on the workers that it names as "fail=NAME", or on all with "fail=*".
   */
  private static final Pattern DOWNLOAD_DELAY = Pattern.compile("delay=(\\d{1,9})");

  private static final int NEVER = -1;
  private static final int SIGTERM_EXIT_CODE = 143;
  private static final int SIGKILL_EXIT_CODE = 137;

  private final String workerName;
  private final EventLoop loop;
  private final TaskObserver observer;

  public SimulatedRuntime(String workerName, EventLoop loop, TaskObserver observer) {
    this.workerName = workerName;
    this.loop = loop;
    this.observer = observer;
  }

  @Override
  public TaskProcess createProcess(TaskLaunch launch, ProcessListener listener) {
    return new SimulatedProcess(launch, listener);
  }

  @Override
  public Runnable startDownload(DownloadOrder order, DownloadListener listener) {
    String url = order.getArtifactsCount() == 0 ? "" : order.getArtifacts(0).getUrl();
    Matcher delay = DOWNLOAD_DELAY.matcher(url);
    Timer timer =
        loop.scheduleAction(
            MILLISECONDS.toNanos(delay.find() ? Long.parseLong(delay.group(1)) : 0),
            () -> {
              if (url.contains("fail=*") || url.contains("fail=" + workerName)) {
                listener.onFailed("the simulated download failed on " + workerName);
              } else {
                observer.onDownloaded(workerName, order);
                listener.onFinished();
              }
            });
    return timer::cancel;
  }

  /** Simulated tasks run on the supervisor's own loop, so none can outlive it. */
  @Override
  public void armWatchdog(long deadlineNanos) {}

  @Override
  public void disarmWatchdog() {}

  private static long readVariable(TaskLaunch launch, String name, long defaultValue) {
    for (int index = 0; index < launch.getTemplate().getEnvCount(); index++) {
      Variable variable = launch.getTemplate().getEnv(index);
      if (variable.getName().equals(name)) {
        try {
          return Long.parseLong(variable.getValue());
        } catch (NumberFormatException e) {
          throw new IllegalArgumentException(
              "%s=%s is not an integer".formatted(name, variable.getValue()), e);
        }
      }
    }
    return defaultValue;
  }

  private final class SimulatedProcess implements TaskProcess {
    private final TaskLaunch launch;
    private final ProcessListener listener;
    private final long startNanos = loop.readNanos();
    private long stopMs;
    private long unhealthyAfterMs;
    private @Nullable Timer exitTimer;

    SimulatedProcess(TaskLaunch launch, ProcessListener listener) {
      this.launch = launch;
      this.listener = listener;
    }

    @Override
    public void start() {
      try {
        stopMs = readVariable(launch, STOP_MS, 0);
        unhealthyAfterMs = readVariable(launch, UNHEALTHY_AFTER_MS, NEVER);
        long runMs = readVariable(launch, RUN_MS, NEVER);
        if (runMs != NEVER) {
          int exitCode = (int) readVariable(launch, EXIT_CODE, 0);
          scheduleExit(runMs, exitCode == 0 ? StopReason.COMPLETED : StopReason.FAILED, exitCode);
        }
      } catch (IllegalArgumentException e) {
        listener.onExited(StopReason.START_FAILED, 0, String.valueOf(e.getMessage()));
        return;
      }
      observer.onTaskStarted(workerName, launch, startNanos);
      listener.onStarted();
    }

    @Override
    public void sendStopSignal(StopReason reason) {
      if (stopMs == 0) {
        reportExit(reason, SIGTERM_EXIT_CODE);
      } else {
        scheduleExit(stopMs, reason, SIGTERM_EXIT_CODE);
      }
    }

    @Override
    public void killProcess(StopReason reason) {
      reportExit(reason, SIGKILL_EXIT_CODE);
    }

    @Override
    public void updateFiles(List<InlineFile> files, List<String> signals) {
      observer.onFilesUpdated(workerName, launch, files, loop.readNanos());
    }

    @Override
    public void checkHealth(HealthListener healthListener) {
      boolean passed =
          unhealthyAfterMs == NEVER
              || loop.readNanos() - startNanos < MILLISECONDS.toNanos(unhealthyAfterMs);
      healthListener.onHealthChecked(passed, passed ? "" : UNHEALTHY_AFTER_MS + " has passed");
    }

    private void scheduleExit(long delayMs, StopReason reason, int exitCode) {
      cancelExitTimer();
      exitTimer =
          loop.scheduleAction(MILLISECONDS.toNanos(delayMs), () -> reportExit(reason, exitCode));
    }

    private void reportExit(StopReason reason, int exitCode) {
      cancelExitTimer();
      observer.onTaskStopped(workerName, launch, reason, loop.readNanos());
      listener.onExited(reason, exitCode, "");
    }

    private void cancelExitTimer() {
      if (exitTimer != null) {
        exitTimer.cancel();
      }
    }
  }
}
