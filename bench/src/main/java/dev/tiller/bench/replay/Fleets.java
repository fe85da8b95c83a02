package dev.tiller.bench.replay;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Range;
import com.google.common.math.Quantiles;
import dev.tiller.bench.control.wire.AddWorkers;
import dev.tiller.bench.control.wire.AwaitWorkers;
import dev.tiller.bench.control.wire.ControlRequest;
import dev.tiller.bench.control.wire.ResetFleet;
import dev.tiller.bench.control.wire.SetFault;
import dev.tiller.bench.control.wire.TaskEvent;
import dev.tiller.bench.history.FileVersion;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.JobHistory;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.StopReason;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Distributes workers over fleet processes, and merges their task events into the history. */
final class Fleets implements AutoCloseable {
  private record TaskKey(long taskId, int workerIndex) {}

  private static final Logger logger = LoggerFactory.getLogger(Fleets.class);
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(3);

  private final List<FleetLink> links;
  private final History history;
  private final RunClock clock;
  private final Map<String, WorkerRecord> workersByName = new ConcurrentHashMap<>();
  private final Map<TaskKey, TaskRecord> runningTasks = new HashMap<>();

  /** The stopped tasks whose end the servers have not confirmed. */
  private final Map<TaskKey, TaskRecord> unconfirmedTasks = new HashMap<>();

  private final Thread fetcher = Thread.ofVirtual().unstarted(this::fetchPeriodically);
  private volatile long startedCount;
  private volatile long lastEventUs;

  Fleets(List<FleetLink> links, History history, RunClock clock) {
    this.links = links;
    this.history = history;
    this.clock = clock;
  }

  void start(List<Member> servers, int workerCount, int requestsPerSecond, boolean useStandby)
      throws IOException, InterruptedException {
    resetFleets(
        ResetFleet.newBuilder()
            .addAllServers(servers)
            .setWorkerCount(Math.ceilDiv(workerCount, links.size()))
            .setRequestsPerSecond(requestsPerSecond / links.size())
            .setUseStandby(useStandby)
            .build());
    Concurrently.forEach(links, FleetLink::sampleClock);
    fetcher.start();
  }

  void addWorkers(List<WorkerRecord> workers) throws IOException, InterruptedException {
    workers.forEach(worker -> workersByName.put(worker.name(), worker));
    sendToOwners(
        workers,
        owned ->
            ControlRequest.newBuilder()
                .setAddWorkers(
                    AddWorkers.newBuilder()
                        .addAllWorkers(owned.stream().map(WorkerRecord::createInfo).toList())));
  }

  void awaitWorkers(boolean ignoresStandbys) throws IOException, InterruptedException {
    var await =
        AwaitWorkers.newBuilder()
            .setTimeoutMs((int) JOIN_TIMEOUT.toMillis())
            .setIgnoresStandbys(ignoresStandbys)
            .build();
    Concurrently.forEach(
        links,
        link ->
            link.sendRequest(
                ControlRequest.newBuilder().setAwaitWorkers(await), JOIN_TIMEOUT.multipliedBy(2)));
  }

  void setFault(List<WorkerRecord> workers, FaultKind kind, boolean enabled)
      throws IOException, InterruptedException {
    sendToOwners(
        workers,
        owned ->
            ControlRequest.newBuilder()
                .setSetFault(
                    SetFault.newBuilder()
                        .setKind(kind.name())
                        .setEnabled(enabled)
                        .addAllWorkerNames(owned.stream().map(WorkerRecord::name).toList())));
  }

  /** Fetches every event so far. Throws if a fleet is unreachable: the history is incomplete. */
  void fetchEvents() throws IOException, InterruptedException {
    Concurrently.forEach(links, link -> link.fetchEvents(this::recordEvent));
  }

  /** Calls {@code reader} while no task of the history changes. */
  synchronized <T> T readTasks(Supplier<T> reader) {
    return reader.get();
  }

  /** Fetches the last events. The history's tasks do not change afterwards. */
  void finishRecording() throws IOException, InterruptedException {
    fetcher.interrupt();
    fetcher.join();
    history.endUs = clock.readMicros();
    fetchEvents();
    history.clockErrorUs =
        Math.ceilDiv(
            links.stream().mapToLong(FleetLink::getClockErrorNanos).max().orElse(0), 1_000);
  }

  /** Returns the median round trip to remote fleets in the interval, or NaN without any. */
  double measureRoundTripMs(long fromUs, long toUs) {
    Range<Long> interval = Range.closed(fromUs, toUs);
    List<Long> roundTripsNanos =
        links.stream()
            .flatMap(link ->
                link
                    .listRoundTripNanos(nanos -> interval.contains(clock.convertToMicros(nanos)))
                    .stream())
            .toList();
    return roundTripsNanos.isEmpty()
        ? Double.NaN
        : Quantiles.median().compute(roundTripsNanos) / 1e6;
  }

  long getStartedCount() {
    return startedCount;
  }

  long getLastEventUs() {
    return lastEventUs;
  }

  /** Removes the workers, so that a fleet process on another host can serve the next run. */
  @Override
  public void close() {
    fetcher.interrupt();
    try {
      resetFleets(ResetFleet.getDefaultInstance());
    } catch (IOException e) {
      logger.warn("a fleet may still run its workers: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void resetFleets(ResetFleet reset) throws IOException, InterruptedException {
    Concurrently.forEach(
        links,
        link ->
            link.sendRequest(
                ControlRequest.newBuilder().setResetFleet(reset), FleetLink.REQUEST_TIMEOUT));
  }

  private void sendToOwners(
      List<WorkerRecord> workers, Function<List<WorkerRecord>, ControlRequest.Builder> buildRequest)
      throws IOException, InterruptedException {
    Map<FleetLink, List<WorkerRecord>> byOwner =
        workers.stream().collect(groupingBy(worker -> links.get(worker.index() % links.size())));
    Concurrently.forEach(
        List.copyOf(byOwner.entrySet()),
        entry ->
            entry
                .getKey()
                .sendRequest(buildRequest.apply(entry.getValue()), FleetLink.REQUEST_TIMEOUT));
  }

  /** Spreads the fetches over time, so that a thousand fleets cause no burst of work. */
  private void fetchPeriodically() {
    Duration gap = Duration.ofMillis(Math.max(5, 100 / links.size()));
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Map<FleetLink, Future<?>> fetches = new HashMap<>();
      for (int index = 0; true; index = (index + 1) % links.size()) {
        Thread.sleep(gap);
        FleetLink link = links.get(index);
        var previous = fetches.get(link);
        if (previous == null || previous.isDone()) {
          fetches.put(link, executor.submit(() -> tryFetchEvents(link)));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void tryFetchEvents(FleetLink link) {
    try {
      link.fetchEvents(this::recordEvent);
    } catch (IOException e) {
      logger.debug("the fleet keeps its events for the next fetch", e);
    }
  }

  private synchronized void recordEvent(TaskEvent event, long nanos) {
    WorkerRecord worker = requireNonNull(workersByName.get(event.getWorkerName()));
    var key = new TaskKey(event.getTaskId(), worker.index());
    long timeUs = clock.convertToMicros(nanos);
    if (event.getIsLeaseStart()) {
      history.leaseStartsUs.put(worker.index(), timeUs);
      return;
    } else if (event.getConfirmsEnd()) {
      TaskRecord task = unconfirmedTasks.remove(key);
      if (task != null) {
        task.endConfirmedUs = timeUs;
      }
      return;
    }
    lastEventUs = Math.max(lastEventUs, timeUs);
    if (event.hasMaxRenderedTaskId()) {
      TaskRecord task = runningTasks.get(key);
      if (task != null) {
        history
            .fileVersions
            .computeIfAbsent(task, _ -> new ArrayList<>(1))
            .add(new FileVersion(timeUs, event.getMaxRenderedTaskId()));
      }
      return;
    }
    if (event.getStopReason() == StopReason.NONE) {
      JobHistory job = history.getJob(event.getJobName());
      var task =
          new TaskRecord(
              event.getTaskId(),
              job.id,
              event.getSlotIndex(),
              event.getSystem(),
              event.getRevision(),
              worker,
              timeUs);
      task.jobVersion = event.getJobVersion();
      task.gatewayId = event.getGatewayId();
      task.devicePaths = List.copyOf(event.getDevicePathsList());
      job.tasks.add(task);
      runningTasks.put(key, task);
      startedCount++;
      return;
    }
    // The second stop of a task that started twice finds no record; the checker reports the start.
    TaskRecord task = runningTasks.remove(key);
    if (task != null) {
      task.stopUs = timeUs;
      task.reason = event.getStopReason();
      unconfirmedTasks.put(key, task);
    }
  }
}
