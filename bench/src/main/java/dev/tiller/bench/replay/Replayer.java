package dev.tiller.bench.replay;

import static java.util.stream.Collectors.toSet;

import dev.tiller.bench.check.Expectation;
import dev.tiller.bench.check.MatchedJob;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.JobHistory;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.report.ClientCounts;
import dev.tiller.bench.report.FloodCounts;
import dev.tiller.bench.report.Measurements;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceEvent.Phase;
import dev.tiller.client.TillerException;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Leases;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays a trace on a testbed, and fills its history. */
final class Replayer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Replayer.class);
  private static final int DEFAULT_MAX_IN_FLIGHT = 4_096;

  /** A client has one thread, and a realistic job takes it about 200 µs. */
  private static final int REQUESTS_PER_SECOND_PER_CLIENT = 4_000;

  private static final int MAX_CLIENT_COUNT = 6;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(3);

  /** Without a task event for this long, the tasks that are missing are taken to be blocked. */
  private static final long QUIET_US = 10_000_000;

  private static final long EXPIRY_US = Leases.getExpiryMillis(Leases.DEFAULT_LEASE_MILLIS) * 1_000;
  private static final long MAX_AWAITED_BATCH_RUN_MS = 30_000;

  private final Trace trace;
  private final Testbed testbed;
  private final History history;
  private final Fleets fleets;
  private final RunClock clock;
  private final List<Trace.Line> measureLines;
  private final RequestRouter sender;
  private final ReasonPoller reasons;
  private final FaultScheduler faults;
  private final Measurements measurements = new Measurements();
  private final Thread progressPrinter = Thread.ofVirtual().unstarted(this::printProgress);
  private volatile boolean loadFinished;

  Replayer(Trace trace, Testbed testbed, boolean serialChanges, RunClock clock) {
    this.trace = trace;
    this.testbed = testbed;
    this.clock = clock;
    history = testbed.history();
    fleets = testbed.fleets();
    measureLines = trace.selectPhase(Phase.MEASURE);
    measurements.traceUs = measureLines.isEmpty() ? 0 : getOffsetUs(measureLines.getLast());
    int maxInFlight = trace.getConfiguration().maxInFlight();
    var mainSender =
        new RequestSender(
            testbed.createSenderConfig(JobHistory.NO_CONDITION),
            Math.clamp(
                1 + trace.computeEventsPerSecond() / REQUESTS_PER_SECOND_PER_CLIENT,
                1,
                MAX_CLIENT_COUNT),
            maxInFlight == 0 ? DEFAULT_MAX_IN_FLIGHT : maxInFlight,
            serialChanges,
            clock);
    sender =
        new RequestRouter(
            trace,
            mainSender,
            (condition, windowSize) ->
                new RequestSender(
                    testbed.createSenderConfig(condition), 1, windowSize, serialChanges, clock));
    reasons =
        new ReasonPoller(
            condition -> testbed.tenants().configureCondition(testbed.clientConfig(), condition),
            clock);
    Set<String> systemJobIds =
        trace
            .selectEvents(TraceEvent.Submit.class)
            .filter(submit -> submit.job().type() == JobType.SYSTEM)
            .map(TraceEvent.Submit::jobId)
            .collect(toSet());
    ClusterObserver observer = testbed.observer();
    LocalServers servers = testbed.servers();
    faults =
        new FaultScheduler(
            history,
            observer,
            new WorkerFaults(fleets, observer.getClient(), history, systemJobIds, clock),
            servers != null
                ? new ServerFaults(
                    servers, testbed.clientLinks(), observer, clock, () -> loadFinished)
                : null,
            clock);
  }

  Measurements replayTrace(ProcessMonitor monitor) throws IOException, InterruptedException {
    progressPrinter.start();
    long setupStartUs = clock.readMicros();
    runSetup();
    measurements.setupUs = clock.readMicros() - setupStartUs;
    logger.info(
        "setup settled: workers={} tasks={}", history.workers.size(), fleets.getStartedCount());
    try (var sampler =
        new RunSampler(testbed, monitor, measurements, faults::listUnfaultedServerIds)) {
      ClientCounts setupCounts = sender.readCounts();
      runMeasure(sampler);
      measurements.clientCounts = sender.readCounts().minus(setupCounts);
      sampler.finishSampling();
    }
    progressPrinter.interrupt();
    recordFinalState();
    return measurements;
  }

  @Override
  public void close() {
    progressPrinter.interrupt();
    faults.close();
    sender.close();
    reasons.close();
  }

  private void runSetup() throws IOException, InterruptedException {
    List<WorkerRecord> joining = new ArrayList<>();
    for (Trace.Line line : trace.selectPhase(Phase.SETUP)) {
      boolean addsWorkers = line.event() instanceof TraceEvent.AddWorkers;
      if (!joining.isEmpty() && !addsWorkers) {
        joinWorkers(joining);
      } else if (addsWorkers || line.event() instanceof TraceEvent.Fault) {
        sender.awaitResponses();
      }
      switch (line.event()) {
        case TraceEvent.AddWorkers group ->
            joining.addAll(history.addWorkers(group, clock.readMicros()));
        case TraceEvent.JobEvent event -> {
          submitRequest(line.index(), event, clock.readMicros());
          // Setup has no schedule, so the main window limits its rate.
          sender.awaitMainSubmissions();
        }
        case TraceEvent.Fault _ -> {
          faults.startFaults(List.of(line));
          faults.awaitFaults();
        }
        case TraceEvent.Configure _,
            TraceEvent.Wait _,
            TraceEvent.AwaitReason _,
            TraceEvent.Flood _,
            TraceEvent.Readers _ -> {}
      }
    }
    if (!joining.isEmpty()) {
      joinWorkers(joining);
    }
    sender.awaitResponses();
    awaitSettled(false);
    ClientWarmUp.warmUp(testbed.observer().getClient(), trace);
  }

  private void runMeasure(RunSampler sampler) throws IOException, InterruptedException {
    sampler.sampleIdleThreads();
    long originUs = clock.readMicros() + 300_000;
    faults.scheduleFaults(measureLines, originUs);
    clock.sleepUntil(originUs);
    history.measureStartTime = Instant.now();
    history.measureStartUs = originUs;
    sampler.start();
    logger.info("measuring from time_us={}", originUs);
    var readerLoops =
        new ReaderLoops(
            testbed.tenants().configureCondition(testbed.clientConfig(), Tenants.READERS),
            clock,
            measurements.readerSamples::add);
    List<FutureTask<?>> actions = new ArrayList<>();
    for (Trace.Line line : measureLines) {
      long scheduledUs = originUs + getOffsetUs(line);
      clock.sleepUntil(scheduledUs);
      switch (line.event()) {
        case TraceEvent.JobEvent event -> submitRequest(line.index(), event, scheduledUs);
        case TraceEvent.AddWorkers group ->
            actions.add(
                Concurrently.start(history.addWorkers(group, scheduledUs), fleets::addWorkers));
        case TraceEvent.AwaitReason await ->
            actions.add(
                Concurrently.start(
                    history.getJob(await.jobId()).condition,
                    condition ->
                        measurements.reasonSamples.add(
                            reasons.awaitReason(await.jobId(), condition, scheduledUs))));
        case TraceEvent.Flood flood ->
            actions.add(Concurrently.start(scheduledUs, createFloodLoops(flood)::runLoops));
        case TraceEvent.Readers readers ->
            actions.add(
                Concurrently.start(readers, loops -> readerLoops.runLoops(loops, scheduledUs)));
        case TraceEvent.Configure _, TraceEvent.Wait _, TraceEvent.Fault _ -> {}
      }
    }
    sender.awaitMainSubmissions();
    loadFinished = true;
    for (FutureTask<?> action : actions) {
      Concurrently.awaitResult(action);
    }
    sender.awaitResponses();
    sampler.finishLoad(clock.readMicros() - originUs);
    faults.awaitFaults();
    awaitSettled(true);
    measurements.elapsedUs = clock.readMicros() - originUs;
    measurements.roundTripMs = fleets.measureRoundTripMs(originUs, originUs + measurements.traceUs);
  }

  private FloodLoops createFloodLoops(TraceEvent.Flood flood) {
    var counts = new FloodCounts(flood);
    measurements.floodCounts.add(counts);
    return new FloodLoops(
        testbed.tenants().configureNamespace(testbed.clientConfig(), Tenants.FLOOD),
        flood,
        counts,
        clock);
  }

  private void submitRequest(int lineIndex, TraceEvent.JobEvent event, long scheduledUs) {
    RequestRecord request = history.addRequest(lineIndex, event, scheduledUs);
    sender.submitRequest(request, history.getJob(event.jobId()).condition);
  }

  /** Starts all {@code workers} at once, waits until they are ready, and clears the list. */
  private void joinWorkers(List<WorkerRecord> workers) throws IOException, InterruptedException {
    long startUs = clock.readMicros();
    fleets.addWorkers(workers);
    fleets.awaitWorkers(/* ignoresStandbys= */ true);
    long grantedUs = clock.readMicros();
    fleets.awaitWorkers(/* ignoresStandbys= */ false);
    logger.info(
        "joined: workers={} grants_ms={} standbys_ms={}",
        workers.size(),
        (grantedUs - startUs) / 1_000,
        (clock.readMicros() - startUs) / 1_000);
    workers.clear();
  }

  /** Waits until every slot is as the last change says, or nothing more happens. */
  private void awaitSettled(boolean awaitBatchTasks) throws IOException, InterruptedException {
    long startUs = clock.readMicros();
    long quietUs = QUIET_US + (history.faults.isEmpty() ? 0 : EXPIRY_US);
    while (clock.readMicros() - startUs < SETTLE_TIMEOUT.toMillis() * 1_000) {
      // Matching takes much CPU time, so it waits for a pause in the events, or at most 3 s.
      clock.waitUntil(
          () -> clock.readMicros() - fleets.getLastEventUs() > 300_000,
          Duration.ofMillis(50),
          Duration.ofSeconds(3));
      fleets.fetchEvents();
      List<Expectation> pending =
          fleets.readTasks(() -> MatchedJob.matchAll(history)).stream()
              .flatMap(job -> job.expectations().stream())
              .filter(expectation ->
                  (expectation.lacksTask() && !expectation.blocked)
                      || expectation.hasObsoleteTask()
                      || expectation.hasExtraTask()
                      || (awaitBatchTasks && isFinishingSoon(expectation)))
              .toList();
      long idleUs = clock.readMicros() - Math.max(startUs, fleets.getLastEventUs());
      if (pending.isEmpty()) {
        return;
      }
      if (idleUs > quietUs && pending.stream().noneMatch(Replayer::isFinishingSoon)) {
        logger.warn("{} slots have not settled, such as {}", pending.size(), pending.getFirst());
        return;
      }
      Thread.sleep(500);
    }
    logger.warn("tasks are still starting or stopping after {}", SETTLE_TIMEOUT);
  }

  private static boolean isFinishingSoon(Expectation expectation) {
    Long runForMs = expectation.job.runForMs();
    return expectation.job.type() == JobType.BATCH
        && runForMs != null
        && runForMs <= MAX_AWAITED_BATCH_RUN_MS
        && !expectation.tasks.isEmpty()
        && expectation.tasks.getLast().isRunning();
  }

  private void recordFinalState() throws IOException, InterruptedException {
    try {
      history.finalJobs = testbed.observer().readJobs(testbed.tenants().getJobNamespaces());
    } catch (TillerException | IOException e) {
      logger.error("cannot read the jobs: {}", e.getMessage());
    }
    fleets.finishRecording();
    // Without workers the log is idle, so that the servers report equal indexes.
    fleets.close();
    // The faults of servers that run elsewhere are unknown, so any of them may be down.
    List<Integer> serverIds =
        testbed.servers() != null
            ? faults.listUnfaultedServerIds()
            : faults.listUnfaultedServerIds().stream()
                .filter(testbed.observer()::isServing)
                .toList();
    if (!testbed.observer().collectFingerprints(serverIds, history.fingerprints)) {
      history.serverFailures.add(
          "serverIds=%s did not all reach a common log index; the last is %s"
              .formatted(serverIds, testbed.observer().readStatus()));
    }
    for (int serverId : serverIds) {
      if (!clock.waitUntil(
          () -> testbed.observer().isServing(serverId),
          Duration.ofMillis(200),
          Duration.ofSeconds(10))) {
        history.serverFailures.add("serverId=%d is not serving".formatted(serverId));
      }
    }
  }

  private void printProgress() {
    try {
      while (true) {
        Thread.sleep(PROGRESS_INTERVAL);
        boolean measuring = history.measureStartUs != History.NEVER;
        logger.info(
            "{}: workers={} responses={} task_starts={}",
            measuring
                ? "measure %d/%d s"
                    .formatted(
                        (clock.readMicros() - history.measureStartUs) / 1_000_000,
                        measurements.traceUs / 1_000_000)
                : "setup",
            history.workers.size(),
            sender.getAcknowledgedCount(),
            fleets.getStartedCount());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static long getOffsetUs(Trace.Line line) {
    return Math.round(line.event().atMs() * 1_000);
  }
}
