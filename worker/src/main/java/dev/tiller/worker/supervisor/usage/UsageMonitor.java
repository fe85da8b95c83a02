package dev.tiller.worker.supervisor.usage;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.core.model.Resources;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.protocol.wire.UsageReport;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.exec.NamespacePermits;
import dev.tiller.worker.supervisor.process.Linux;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the supervisor's tasks, and sends nothing until a server asks. Thread-safe; see
 * journal/task-usage.md.
 */
public final class UsageMonitor {
  private static final Logger logger = LoggerFactory.getLogger(UsageMonitor.class);

  /** Requests make the kernel sum a task's counters at most this often. */
  private static final long MAX_SAMPLE_AGE_MILLIS = 1000;

  private static final int MAX_ENDED_TASK_COUNT = 100;
  private static final int MAX_CONCURRENT_REQUESTS = 80;

  private final Executor blockingExecutor;
  private final NamespacePermits permits = new NamespacePermits(MAX_CONCURRENT_REQUESTS);
  private final Map<Long, Entry> liveTasksById = new ConcurrentHashMap<>();
  private final Cache<Long, Entry> endedTasksById =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_ENDED_TASK_COUNT).build();

  private UsageMonitor(Executor blockingExecutor) {
    this.blockingExecutor = blockingExecutor;
  }

  public static UsageMonitor start(Executor blockingExecutor) {
    var monitor = new UsageMonitor(blockingExecutor);
    Thread.ofPlatform().daemon().name("task-usage").start(monitor::sampleTasks);
    return monitor;
  }

  /** Must precede the task's first command. */
  public void addTask(TaskContext task, UsageReader reader) {
    Resources resources = task.getTemplate().getResources();
    UsageReport header =
        UsageReport.newBuilder()
            .setTaskId(task.getId())
            .setIsUnlimited(reader.cgroup().getVersion() == 0)
            .setResources(
                resources.toBuilder().clearPortNames().clearPortMappings().clearStaticPorts())
            .build();
    liveTasksById.put(task.getId(), new Entry(new UsageHistory(header, readMillis()), reader));
  }

  /** Takes the last sample, so it must precede the deletion of the task's cgroup. */
  public void endTask(long taskId) {
    Entry entry = liveTasksById.get(taskId);
    if (entry != null) {
      entry.takeLastSample();
      endedTasksById.put(taskId, entry);
      liveTasksById.remove(taskId, entry);
    }
  }

  /** Returns at once, and calls {@code callback} once, on any thread. */
  public void handleRequest(LogRequest request, Consumer<LogChunk> callback) {
    LogChunk.Builder reply = LogChunk.newBuilder().setRequestId(request.getRequestId());
    if (!permits.tryAcquire(request.getNamespace())) {
      callback.accept(
          reply
              .setError("the namespace has too many usage requests in progress on the worker")
              .setExceedsShare(true)
              .build());
      return;
    }
    blockingExecutor.execute(() -> {
      try {
        addReports(request.getTaskId(), reply);
      } finally {
        permits.releasePermit(request.getNamespace());
      }
      callback.accept(reply.build());
    });
  }

  private void sampleTasks() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(UsageHistory.INTERVAL_MILLIS));
      liveTasksById.values().forEach(Entry::retainSample);
    }
  }

  private void addReports(long taskId, LogChunk.Builder reply) {
    if (taskId == 0) {
      liveTasksById.values().forEach(entry -> reply.addUsage(entry.createReport(false)));
      return;
    }
    Entry live = liveTasksById.get(taskId);
    Entry entry = live != null ? live : endedTasksById.getIfPresent(taskId);
    if (entry != null) {
      reply.addUsage(entry.createReport(true));
    }
  }

  /** Rates must not depend on steps of the wall clock. */
  private static long readMillis() {
    return TimeUnit.NANOSECONDS.toMillis(Linux.readBootNanos());
  }

  private static final class Entry {
    private final UsageHistory history;

    /** Null once the task has ended. */
    private @Nullable UsageReader reader;

    Entry(UsageHistory history, UsageReader reader) {
      this.history = history;
      this.reader = reader;
    }

    synchronized void retainSample() {
      takeSample();
      history.retainLatest();
    }

    synchronized void takeLastSample() {
      takeSample();
      reader = null;
    }

    synchronized UsageReport createReport(boolean hasHistory) {
      if (readMillis() - history.getLatestMillis() >= MAX_SAMPLE_AGE_MILLIS || history.isEmpty()) {
        takeSample();
      }
      return history.createReport(hasHistory, System.currentTimeMillis() - readMillis());
    }

    private void takeSample() {
      try {
        if (reader != null) {
          history.setLatest(reader.readSample().setTimeMs(readMillis()));
        }
      } catch (IOException | RuntimeException e) {
        logger.debug("a task keeps its previous sample", e);
      }
    }
  }
}
