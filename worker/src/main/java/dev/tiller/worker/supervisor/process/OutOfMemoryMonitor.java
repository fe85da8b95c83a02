package dev.tiller.worker.supervisor.process;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.core.model.ResourceLimits;
import dev.tiller.core.model.Resources;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.logs.TaskLogs;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Writes to a task's standard error when the kernel kills a process that the task survives. */
public final class OutOfMemoryMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final TaskCgroup cgroup;
  private final TaskLogs logs;
  private final String limitField;
  private final int limitMib;
  private volatile long loggedCount;
  private volatile boolean stopped;

  public OutOfMemoryMonitor(TaskContext task, TaskCgroup cgroup, TaskLogs logs) {
    this.cgroup = cgroup;
    this.logs = logs;
    Resources resources = task.getTemplate().getResources();
    this.limitField = resources.getMemoryLimitMib() == 0 ? "memory" : "memory_limit";
    this.limitMib = ResourceLimits.getMemoryMib(resources);
  }

  public void startPolling(Executor blockingExecutor) {
    Thread.startVirtualThread(() -> {
      while (!stopped) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        if (!stopped && cgroup.countOutOfMemoryKills() > loggedCount) {
          CompletableFuture.runAsync(this::logNewKills, blockingExecutor).join();
        }
      }
    });
  }

  /** Blocks on the disk. {@code isReported} is true if the task's result names the kills. */
  public synchronized void stopPolling(boolean isReported) {
    if (!isReported) {
      logNewKills();
    }
    stopped = true;
  }

  private synchronized void logNewKills() {
    long count = cgroup.countOutOfMemoryKills();
    if (!stopped && count > loggedCount) {
      logs.appendError(
          "out of memory: the kernel killed %d of the task's processes; resources.%s is %d MiB"
              .formatted(count - loggedCount, limitField, limitMib));
      loggedCount = count;
    }
  }
}
