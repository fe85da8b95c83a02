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
import dev.tiller.worker.agent.GatewayConnector;
import dev.tiller.worker.simulated.SimulatedFleet;
import dev.tiller.worker.simulated.TaskObserver;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** Holds task starts and stops until the replayer fetches them. Workers never wait for it. */
final class EventBuffer implements TaskObserver {
  /** Encoded only when it is fetched, which takes no time on a worker's event loop. */
  private record Event(String workerName, long nanos, Supplier<TaskEvent.Builder> encoder) {}

  private static final int MAX_BUFFERED_COUNT = 4_000_000;

  /** By identity: equal files are one object, which each of a thousand workers would scan again. */
  private static final LoadingCache<String, Long> MAX_TASK_IDS =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(EventBuffer::findMaxTaskId));

  private static final int MAX_BATCH_COUNT = 50_000;

  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final AtomicInteger bufferedCount = new AtomicInteger();
  private final Map<String, ProtocolRecorder> recordersByName = new ConcurrentHashMap<>();
  private volatile ToIntFunction<String> getGatewayId = _ -> 0;
  private volatile boolean overflowed;
  private long batchNumber = -1;
  private TaskEvents batch = TaskEvents.getDefaultInstance();

  @Override
  public void onTaskStarted(String workerName, TaskLaunch launch, long nanos) {
    int gatewayId = getGatewayId.applyAsInt(workerName);
    addEvent(new Event(workerName, nanos, () -> encodeStart(launch).setGatewayId(gatewayId)));
    onFilesUpdated(workerName, launch, launch.getTemplate().getFilesList(), nanos);
  }

  @Override
  public void onFilesUpdated(
      String workerName, TaskLaunch launch, List<InlineFile> files, long nanos) {
    for (InlineFile file : files) {
      if (file.getPath().equals(TraceJob.RENDERED_FILE)) {
        long maxTaskId = MAX_TASK_IDS.getUnchecked(file.getContent());
        addEvent(
            new Event(
                workerName,
                nanos,
                () -> encodeTask(launch.getTaskId()).setMaxRenderedTaskId(maxTaskId)));
      }
    }
  }

  @Override
  public void onTaskStopped(String workerName, TaskLaunch launch, StopReason reason, long nanos) {
    long taskId = launch.getTaskId();
    getRecorder(workerName).recordStop(taskId, reason);
    addEvent(new Event(workerName, nanos, () -> encodeTask(taskId).setStopReason(reason)));
  }

  @Override
  public GatewayConnector wrapConnector(String workerName, GatewayConnector connector) {
    return getRecorder(workerName).wrapConnector(connector);
  }

  /** Call it when a fault of the worker has taken effect. */
  void recordLeaseStart(String workerName) {
    addEvent(
        new Event(
            workerName,
            getRecorder(workerName).getLeaseStartNanos(),
            () -> TaskEvent.newBuilder().setIsLeaseStart(true)));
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
        builder.addEvents(
            event.encoder().get().setWorkerName(event.workerName()).setClockNanos(event.nanos()));
      }
      bufferedCount.addAndGet(-builder.getEventsCount());
      batch = builder.setTruncated(builder.getEventsCount() == MAX_BATCH_COUNT).build();
      batchNumber = requestedNumber;
    }
    return batch;
  }

  private ProtocolRecorder getRecorder(String workerName) {
    return recordersByName.computeIfAbsent(
        workerName,
        name ->
            new ProtocolRecorder(taskId ->
                addEvent(
                    new Event(
                        name, System.nanoTime(), () -> encodeTask(taskId).setConfirmsEnd(true)))));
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

  private static TaskEvent.Builder encodeTask(long taskId) {
    return TaskEvent.newBuilder().setTaskId(taskId);
  }

  private static TaskEvent.Builder encodeStart(TaskLaunch launch) {
    TaskEvent.Builder encoded =
        encodeTask(launch.getTaskId())
            .setJobName(Namespaces.getLocalName(launch.getJobName()))
            .setSlotIndex(launch.getSlotIndex())
            .setJobVersion(launch.getJobVersion())
            .setSystem(launch.getJobType() == JobType.SYSTEM);
    launch.getDevicesList().forEach(device -> encoded.addDevicePaths(device.getPath()));
    launch.getTemplate().getEnvList().stream()
        .filter(variable -> variable.getName().equals(TraceJob.REVISION_VARIABLE))
        .forEach(variable -> encoded.setRevision(Long.parseLong(variable.getValue())));
    return encoded;
  }
}
