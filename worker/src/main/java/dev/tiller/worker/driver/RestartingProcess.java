package dev.tiller.worker.driver;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.RestartPolicy;
import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.EventLoop.Timer;
import dev.tiller.worker.driver.TaskRuntime.HealthListener;
import dev.tiller.worker.driver.TaskRuntime.ProcessListener;
import dev.tiller.worker.driver.TaskRuntime.TaskProcess;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Restarts a service's or system job's task in place while the servers do not answer.
 *
 * <p>The report of a task's end lets the servers start its replacement, and it may arrive even if
 * no answer does. So an exit is withheld until a renewal that was sent after it is granted. Until
 * then the task keeps its slot and its lease, and may run again.
 */
final class RestartingProcess implements TaskProcess {
  /** Exceeds the time that a grant takes, also across a change of leader. */
  static final long MIN_DELAY_MILLIS = 5000;

  interface Listener extends ProcessListener {
    void onExitWithheld(RestartingProcess process, String detail);

    /** Stops the task if its lease has run out. */
    void enforceLease();
  }

  private record Exit(StopReason reason, int exitCode, String detail, long rawNanos, Timer timer) {}

  private final EventLoop loop;
  private final TaskRuntime runtime;
  private final Listener listener;

  /** Has the latest content of each file. */
  private TaskLaunch launch;

  private RestartPolicy policy;
  private @Nullable TaskProcess process;
  private @Nullable Exit withheldExit;
  private boolean hasStarted;
  private boolean isStopping;
  private long runStartNanos;
  private int failureCount;

  RestartingProcess(EventLoop loop, TaskRuntime runtime, TaskLaunch launch, Listener listener) {
    this.loop = loop;
    this.runtime = runtime;
    this.launch = launch;
    this.policy = launch.getRestart();
    this.listener = listener;
  }

  @Override
  public void start() {
    runStartNanos = loop.readNanos();
    process = runtime.createProcess(launch, new RunListener());
    process.start();
  }

  void setPolicy(RestartPolicy newPolicy) {
    policy = newPolicy;
  }

  /** {@code renewalSentNanos} is on the raw clock. */
  void recordGrant(long renewalSentNanos) {
    if (withheldExit != null && renewalSentNanos - withheldExit.rawNanos() >= 0) {
      reportExit(withheldExit);
    }
  }

  @Override
  public boolean hasResult() {
    return withheldExit != null || requireNonNull(process).hasResult();
  }

  @Override
  public void sendStopSignal(StopReason reason) {
    isStopping = true;
    if (withheldExit != null) {
      reportExit(withheldExit);
    } else {
      requireNonNull(process).sendStopSignal(reason);
    }
  }

  @Override
  public void killProcess(StopReason reason) {
    isStopping = true;
    if (withheldExit != null) {
      reportExit(withheldExit);
    } else {
      requireNonNull(process).killProcess(reason);
    }
  }

  @Override
  public void updateFiles(List<InlineFile> files, List<String> signals) {
    Map<String, InlineFile> filesByPath = Maps.uniqueIndex(files, InlineFile::getPath);
    TaskLaunch.Builder updated = launch.toBuilder();
    updated.getTemplateBuilder().clearFiles();
    for (InlineFile file : launch.getTemplate().getFilesList()) {
      updated.getTemplateBuilder().addFiles(filesByPath.getOrDefault(file.getPath(), file));
    }
    launch = updated.build();
    if (withheldExit == null) {
      requireNonNull(process).updateFiles(files, signals);
    }
  }

  @Override
  public void checkHealth(HealthListener healthListener) {
    requireNonNull(process).checkHealth(healthListener);
  }

  private void handleExit(StopReason reason, int exitCode, String detail) {
    long maxDelayMillis = Math.max(MIN_DELAY_MILLIS, policy.getMaxDelayMs());
    boolean wasStable = loop.readNanos() - runStartNanos > MILLISECONDS.toNanos(maxDelayMillis);
    failureCount = wasStable ? 1 : failureCount + 1;
    if (isStopping
        || !hasStarted
        || reason == StopReason.NONE
        || (policy.getMaxAttempts() > 0 && failureCount >= policy.getMaxAttempts())) {
      listener.onExited(reason, exitCode, detail);
      return;
    }
    long delayMillis =
        LongMath.saturatedMultiply(policy.getDelayMs(), LongMath.saturatedPow(2, failureCount - 1));
    Timer timer =
        loop.scheduleAction(
            MILLISECONDS.toNanos(Math.clamp(delayMillis, MIN_DELAY_MILLIS, maxDelayMillis)),
            this::restartProcess);
    withheldExit = new Exit(reason, exitCode, detail, loop.readRawNanos(), timer);
    listener.onExitWithheld(this, "exited with code " + exitCode);
  }

  private void restartProcess() {
    // After a pause, this timer can precede the one that enforces the lease.
    listener.enforceLease();
    if (withheldExit != null) {
      withheldExit = null;
      launch = launch.toBuilder().setRestartCount(launch.getRestartCount() + 1).build();
      start();
    }
  }

  private void reportExit(Exit exit) {
    exit.timer().cancel();
    withheldExit = null;
    listener.onExited(exit.reason(), exit.exitCode(), exit.detail());
  }

  private final class RunListener implements ProcessListener {
    @Override
    public void onPreparing(String activity) {
      if (!hasStarted) {
        listener.onPreparing(activity);
      }
    }

    @Override
    public void onInitCommandStarted(String name) {
      if (!hasStarted) {
        listener.onInitCommandStarted(name);
      }
    }

    @Override
    public void onStarted() {
      hasStarted = true;
      listener.onStarted();
    }

    @Override
    public void onResult(StopReason reason, int exitCode, String detail) {
      listener.onResult(reason, exitCode, detail);
    }

    @Override
    public void onExited(StopReason reason, int exitCode, String detail) {
      handleExit(reason, exitCode, detail);
    }
  }
}
