package dev.tiller.bench.fleet;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tiller.bench.control.wire.TaskEvent;
import dev.tiller.bench.control.wire.TaskEvents;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.simulated.SimulatedFleet;
import dev.tiller.worker.simulated.TaskObserver;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;

/** Holds task starts and stops until the replayer fetches them. Workers never wait for it. */
final class EventBuffer implements TaskObserver {
  /** {@code maxRenderedTaskId} is {@link #NO_FILE} for a start or a stop. */
  private record Event(
      String workerName,
      TaskLaunch launch,
      StopReason reason,
      long nanos,
      int gatewayId,
      long maxRenderedTaskId) {}

  private static final long NO_FILE = -1;

  private static final int MAX_BUFFERED_COUNT = 4_000_000;

  /** By identity: equal files are one object, which each of a thousand workers would scan again. */
  private static final LoadingCache<String, Long> MAX_TASK_IDS =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(EventBuffer::findMaxTaskId));

  private static final int MAX_BATCH_COUNT = 50_000;

  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final AtomicInteger bufferedCount = new AtomicInteger();
  private volatile ToIntFunction<String> getGatewayId = _ -> 0;
  private volatile boolean overflowed;
  private long batchNumber = -1;
  private TaskEvents batch = TaskEvents.getDefaultInstance();

  @Override
  public void onTaskStarted(String workerName, TaskLaunch launch, long nanos) {
    addEvent(
        new Event(
            workerName,
            launch,
            StopReason.NONE,
            nanos,
            getGatewayId.applyAsInt(workerName),
            NO_FILE));
    onFilesUpdated(workerName, launch, launch.getTemplate().getFilesList(), nanos);
  }

  @Override
  public void onFilesUpdated(
      String workerName, TaskLaunch launch, List<InlineFile> files, long nanos) {
    for (InlineFile file : files) {
      if (file.getPath().equals(TraceJob.RENDERED_FILE)) {
        addEvent(
            new Event(
                workerName,
                launch,
                StopReason.NONE,
                nanos,
                0,
                MAX_TASK_IDS.getUnchecked(file.getContent())));
      }
    }
  }

  @Override
  public void onTaskStopped(String workerName, TaskLaunch launch, StopReason reason, long nanos) {
    addEvent(new Event(workerName, launch, reason, nanos, 0, NO_FILE));
  }

  /** Records the gateway of each later start. */
  void attachFleet(SimulatedFleet fleet) {
    getGatewayId = name -> fleet.getWorker(name).getPrimaryServerId();
  }

  synchronized TaskEvents fetchBatch(long requestedNumber) {
    checkState(!overflowed, "more than %s events were not fetched", MAX_BUFFERED_COUNT);
    if (requestedNumber > batchNumber) {
      var builder = TaskEvents.newBuilder();
      Event event;
      while (builder.getEventsCount() < MAX_BATCH_COUNT && (event = events.poll()) != null) {
        builder.addEvents(encodeEvent(event));
      }
      bufferedCount.addAndGet(-builder.getEventsCount());
      batch = builder.setTruncated(builder.getEventsCount() == MAX_BATCH_COUNT).build();
      batchNumber = requestedNumber;
    }
    return batch;
  }

  private void addEvent(Event event) {
    if (overflowed || bufferedCount.incrementAndGet() > MAX_BUFFERED_COUNT) {
      overflowed = true;
    } else {
      events.add(event);
    }
  }

  /** Allocates nothing, because it runs on the worker's event loop for files of 100 KB. */
  private static long findMaxTaskId(String lines) {
    long maxTaskId = 0;
    for (int start = 0, end; (end = lines.indexOf('\n', start)) >= 0; start = end + 1) {
      maxTaskId = Math.max(maxTaskId, Long.parseLong(lines, start, lines.indexOf(' ', start), 10));
    }
    return maxTaskId;
  }

  private static TaskEvent encodeEvent(Event event) {
    TaskLaunch launch = event.launch();
    var encoded =
        TaskEvent.newBuilder()
            .setTaskId(launch.getTaskId())
            .setWorkerName(event.workerName())
            .setClockNanos(event.nanos())
            .setStopReason(event.reason());
    if (event.maxRenderedTaskId() != NO_FILE) {
      encoded.setMaxRenderedTaskId(event.maxRenderedTaskId());
    } else if (event.reason() == StopReason.NONE) {
      encoded
          .setGatewayId(event.gatewayId())
          .setJobName(Namespaces.getLocalName(launch.getJobName()))
          .setSlotIndex(launch.getSlotIndex())
          .setJobVersion(launch.getJobVersion())
          .setSystem(launch.getJobType() == JobType.SYSTEM);
      launch.getDevicesList().forEach(device -> encoded.addDevicePaths(device.getPath()));
      launch.getTemplate().getEnvList().stream()
          .filter(variable -> variable.getName().equals(TraceJob.REVISION_VARIABLE))
          .forEach(variable -> encoded.setRevision(Long.parseLong(variable.getValue())));
    }
    return encoded.build();
  }
}
