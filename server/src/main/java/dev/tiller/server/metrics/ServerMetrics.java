package dev.tiller.server.metrics;

import com.google.common.collect.Maps;
import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.StateBudget;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.context.MessageCounts;
import dev.tiller.server.context.NodeCounters;
import dev.tiller.server.context.NodeStatus;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.context.ServerEnvironment.Stage;
import dev.tiller.server.log.driver.ReplicatedLog;
import dev.tiller.server.node.ServerNode;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * One server's metrics. Only latencies are pushed; the rest is read at each scrape. Thread-safe.
 */
public final class ServerMetrics implements AutoCloseable {
  /** How often to call {@link #sampleState}; the resolution of the lease headroom. */
  public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  private static final Duration[] LATENCY_BUCKETS =
      LongStream.of(
              100,
              250,
              500,
              1_000,
              2_500,
              5_000,
              10_000,
              25_000,
              50_000,
              100_000,
              250_000,
              500_000,
              1_000_000,
              2_500_000,
              5_000_000,
              10_000_000,
              30_000_000)
          .mapToObj(micros -> Duration.ofNanos(micros * 1_000))
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final LeaseHeadroom leaseHeadroom = new LeaseHeadroom();
  private final ServerNode node;
  private final ShareMetrics shares;
  private final Map<Stage, Timer> timersByStage;
  private final Map<StepKind, Timer> timersByStepKind;

  // Replaced at the start of each scrape.
  private volatile StateCounts counts = new StateCounts(ClusterState.EMPTY);
  private volatile LeaseHeadroom.Measurement leases = new LeaseHeadroom.Measurement(0, 0);

  public ServerMetrics(
      ServerNode node,
      ReplicatedLog log,
      IntSupplier workerConnectionCount,
      Supplier<Instant> certificateExpiry) {
    this.node = node;
    this.shares = new ShareMetrics(registry, node.getCounters().shares);
    this.timersByStage =
        Maps.immutableEnumMap(Maps.toMap(EnumSet.allOf(Stage.class), this::registerTimer));
    this.timersByStepKind =
        Maps.immutableEnumMap(Maps.toMap(EnumSet.allOf(StepKind.class), this::registerStepTimer));
    registerServerGauges();
    registerLogGauges(log);
    registerStateGauges();
    registerCounters(node.getCounters());
    registerGauge(
        "worker.connections",
        "Open worker connections, standby ones included",
        workerConnectionCount::getAsInt);
    registerGauge(
        "certificate.expiry.timestamp.seconds",
        "When this server's certificate expires",
        () -> certificateExpiry.get().getEpochSecond());
  }

  public void registerQueue(Component component, IntSupplier taskCount) {
    Gauge.builder("tiller.thread.queued.tasks", taskCount::getAsInt)
        .description("Tasks that wait for one of the server's threads")
        .tag("thread", formatLabel(component))
        .register(registry);
  }

  public void recordLatency(Stage stage, long nanos) {
    Objects.requireNonNull(timersByStage.get(stage)).record(nanos, TimeUnit.NANOSECONDS);
  }

  public void recordStep(StepKind kind, long nanos) {
    Objects.requireNonNull(timersByStepKind.get(kind)).record(nanos, TimeUnit.NANOSECONDS);
  }

  public void sampleState() {
    leaseHeadroom.recordSequence(node.getLocalState().getSequence(), readMonotonicMillis());
  }

  /**
   * Returns the Prometheus text format. It visits every task, so it must not run on an event loop.
   */
  public synchronized String scrapeMetrics() {
    if (registry.find("process.uptime").timeGauge() == null) {
      // Bound on first use, because loading the JVM's management beans would delay the start.
      new UptimeMetrics().bindTo(registry);
      new FileDescriptorMetrics().bindTo(registry);
      new JvmMemoryMetrics().bindTo(registry);
    }
    ClusterState state = node.getLocalState();
    counts = new StateCounts(state);
    leases = leaseHeadroom.measureHeadroom(state, readMonotonicMillis());
    shares.updateSeries(state.getNamespaces());
    return registry.scrape();
  }

  @Override
  public void close() {
    registry.close();
  }

  private void registerServerGauges() {
    registerGauge(
        "serving",
        "1 if this server serves clients and workers",
        () -> toInt(node.getStatus().isServing()));
    registerGauge(
        "leader", "1 if this server leads", () -> toInt(readOwnStatus().getLeaderTerm() != 0));
    registerGauge(
        "quorum",
        "1 if this server hears from a majority of the voters",
        () -> toInt(node.getStatus().hasQuorum()));
    registerGauge("voters", "Voting members", () -> countVoters(false));
    registerGauge(
        "responsive.voters", "Voting members that this server hears from", () -> countVoters(true));
    registerGauge(
        "critical.sites",
        "Sites whose loss would end the quorum",
        () -> node.getStatus().listCriticalSites().size());
    registerGauge(
        "lease.promise.remaining.seconds",
        "The time until tasks that run on the voters' promises stop; infinite if none does",
        () -> {
          OptionalLong millis = node.getStatus().findPromiseRemainingMillis();
          return millis.isEmpty() ? Double.POSITIVE_INFINITY : millis.getAsLong() / 1e3;
        });
    registerGauge(
        "applied.index",
        "The last log index that this server applied",
        () -> readOwnStatus().getAppliedIndex());
    registerGauge(
        "lag.entries",
        "Entries by which this server trails its most advanced peer",
        this::computeLag);
    registerGauge(
        "queued.jobs",
        "Jobs that wait for the controller or a planner; 0 on a follower",
        () -> readOwnStatus().getQueuedJobCount());
    registerGauge(
        "primary.workers",
        "Workers that renew through this server",
        () -> node.getGateway().getPrimaryWorkerCount());
  }

  private void registerLogGauges(ReplicatedLog log) {
    registerGauge("log.term", "The current Raft term", () -> log.getStatus().term());
    registerGauge(
        "log.commit.index",
        "The last index known to be committed",
        () -> log.getStatus().commitIndex());
    registerGauge(
        "log.snapshot.index",
        "The index of the latest snapshot",
        () -> log.getStatus().snapshotIndex());
    registerGauge(
        "log.recovering",
        "1 while this server neither votes nor acknowledges",
        () -> toInt(!log.getStatus().recoveryDetail().isEmpty()));
    registerGauge(
        "log.forked.peers",
        "Servers that this one refuses, because their history has diverged from its own",
        () -> log.getStatus().forkedServerIds().size());
    registerGauge(
        "log.disk.stall.seconds",
        "The age of the oldest unfinished log write",
        () -> log.getStatus().diskStallMillis() / 1e3);
  }

  private void registerStateGauges() {
    registerStateGauge("jobs", "Jobs", () -> counts.jobCount);
    registerStateGauge(
        "blocked.jobs", "Jobs with a slot that cannot be filled", () -> counts.blockedJobCount);
    registerStateGauge(
        "faulty.workers",
        "Workers that are avoided because tasks fail on them that succeed elsewhere",
        () -> counts.faultyWorkerCount);
    registerStateGauge(
        "unresponsive.workers",
        "Ready workers that new tasks avoid because they answer no probe",
        () -> counts.unresponsiveWorkerCount);
    registerStateGauge(
        "quarantined.jobs",
        "Jobs with damage that could not be repaired",
        () -> counts.quarantinedJobCount);
    registerStateGauge(
        "crash.looping.jobs",
        "Services and system jobs with a slot whose tasks keep failing",
        () -> counts.crashLoopingJobCount);
    registerStateGauge("tasks", "Live tasks", () -> counts.taskCount);
    registerStateGauge(
        "lease.headroom.seconds",
        "The least that remains of any task's lease",
        () -> leases.minMillis() / 1e3);
    registerStateGauge(
        "lease.at.risk.workers",
        "Workers with a task of whose lease less than half remains",
        () -> leases.atRiskWorkerCount());
    registerStateGauge(
        "state.charged.bytes",
        "The memory that the state's records and admitted tasks are charged for",
        () -> StateBudget.getChargeBytes(node.getLocalState()));
    registerStateGauge(
        "state.budget.bytes",
        "The charge beyond which growth is refused, set by the smallest server's heap",
        () -> node.getLocalState().getClusterInfo().getStateBudgetBytes());
    for (Worker.Status status :
        List.of(Worker.Status.READY, Worker.Status.DISCONNECTED, Worker.Status.DOWN)) {
      Gauge.builder("tiller.workers", () -> hideIfUnknown(counts.workersByStatus.count(status)))
          .description("Workers by status")
          .tag("status", formatLabel(status))
          .register(registry);
    }
  }

  private void registerStateGauge(String name, String description, Supplier<Number> value) {
    registerGauge(name, description, () -> hideIfUnknown(value.get()));
  }

  /** A state that is not recent may be an old snapshot, or predate the revocation of a token. */
  private double hideIfUnknown(Number value) {
    return node.hasRecentState() ? value.doubleValue() : Double.NaN;
  }

  private void registerCounters(NodeCounters counters) {
    registerCounter("applied.entries", "Log entries that applied", counters.appliedEntries);
    registerCounter(
        "skipped.entries",
        "Log entries that were decided on another state",
        counters.skippedEntries);
    registerCounter(
        "rejected.entries",
        "Log entries that were undecodable or broke an invariant",
        counters.rejectedEntries);
    registerCounter(
        "derived.rebuilds",
        "Damaged derived records that this server rebuilt",
        counters.derivedRebuilds);
    registerCounter(
        "state.reloads", "Times that this server reloaded its state from a peer", counters.reloads);
    registerCounter("plans", "Plans that this server computed", counters.plans);
    registerCounter(
        "overload.refusals",
        "Requests refused because too many were in progress",
        counters.overloadRefusals);
    registerCounter(
        "leader.replacements", "Attempts to replace a stalled leader", counters.leaderReplacements);
    registerCounter(
        "leader.rejections",
        "Leaders that this server and a majority found silent or slow",
        counters.leaderRejections);
    registerCounter(
        "leader.false.rejections",
        "Leaders that were rejected as silent, and heard again within 160 ms",
        counters.falseRejections);
    registerMessageCounts("received", counters.messagesFromWorkers);
    registerMessageCounts("sent", counters.messagesToWorkers);
    ControllerCounters controller = counters.controller;
    registerCounter(
        "placement.conflicts",
        "Planned placements that the leader refused",
        controller.placementConflicts);
    registerCounter(
        "evaluation.timeouts",
        "Evaluations that a planner did not answer in time",
        controller.evaluationTimeouts);
    registerCounter(
        "leader.plans",
        "Evaluations that the leader sent again after a conflict or a timeout",
        controller.repeatedEvaluations);
    registerCounter(
        "early.plans",
        "Evaluations that the leader answered with a plan that came with the job change",
        controller.earlyPlans);
    registerCounter(
        "partitioned.steps",
        "Steps that the leader ran in a job partition",
        controller.partitionedSteps);
    registerCounter(
        "repeated.steps",
        "Steps of partitioned rounds that needed shared state, and ran serially",
        controller.repeatedSteps);
    registerCounter(
        "failed.joins",
        "Partitioned rounds that were rolled back and repeated serially",
        controller.failedJoins);
    registerCounter(
        "lost.tasks", "Tasks recorded as lost because their lease ran out", controller.lostTasks);
    registerCounter("expired.workers", "Workers recorded as down", controller.expiredWorkers);
  }

  private void registerMessageCounts(String direction, MessageCounts<?> counts) {
    counts.forEachKind((kind, count) ->
        FunctionCounter.builder("tiller.worker.messages", count, LongAdder::doubleValue)
            .description("Messages on this server's worker connections")
            .tags("direction", direction, "kind", formatLabel(kind))
            .register(registry));
  }

  private Timer registerTimer(Stage stage) {
    Timer.Builder builder =
        stage == Stage.START
            ? Timer.builder("tiller.task.start")
                .description("From the need for a task to the record of its start, on the leader")
            : Timer.builder("tiller.stage")
                .description("The stages of start latency")
                .tag("stage", formatLabel(stage));
    return builder.serviceLevelObjectives(LATENCY_BUCKETS).register(registry);
  }

  private Timer registerStepTimer(StepKind kind) {
    return Timer.builder("tiller.leader.step")
        .description("The steps of the leader's thread")
        .tag("kind", formatLabel(kind))
        .serviceLevelObjectives(LATENCY_BUCKETS)
        .register(registry);
  }

  private void registerGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder("tiller." + name, value).description(description).register(registry);
  }

  private void registerCounter(String name, String description, LongAdder counter) {
    FunctionCounter.builder("tiller." + name, counter, LongAdder::doubleValue)
        .description(description)
        .register(registry);
  }

  private PeerStatus readOwnStatus() {
    NodeStatus status = node.getStatus();
    for (NodeStatus.Server server : status.servers()) {
      if (server.member().getId() == status.serverId() && server.status() != null) {
        return server.status();
      }
    }
    return PeerStatus.getDefaultInstance();
  }

  private long countVoters(boolean onlyResponsive) {
    return node.getStatus().servers().stream()
        .filter(server -> server.member().getVoter() && (server.responsive() || !onlyResponsive))
        .count();
  }

  private long computeLag() {
    long highestIndex =
        node.getStatus().servers().stream()
            .mapToLong(server -> server.status() == null ? 0 : server.status().getAppliedIndex())
            .max()
            .orElse(0);
    return Math.max(0, highestIndex - readOwnStatus().getAppliedIndex());
  }

  private static long readMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private static String formatLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static int toInt(boolean value) {
    return value ? 1 : 0;
  }
}
