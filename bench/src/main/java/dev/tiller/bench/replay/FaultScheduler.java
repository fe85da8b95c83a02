package dev.tiller.bench.replay;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.FaultTarget;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent.Fault;
import dev.tiller.client.Api;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts each fault on time, and chooses its servers or workers. */
final class FaultScheduler implements AutoCloseable {
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private static final Logger logger = LoggerFactory.getLogger(FaultScheduler.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final History history;
  private final ClusterObserver observer;
  private final WorkerFaults workerFaults;
  private final @Nullable ServerFaults serverFaults;
  private final RunClock clock;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<Future<?>> steps = new ConcurrentLinkedQueue<>();

  /** Servers with a fault that has not been reverted. */
  private final Set<Integer> reservedServerIds = ConcurrentHashMap.newKeySet();

  /** Losing the disks of a majority loses data by design, so a further disk fault waits. */
  private final Semaphore intactDisks;

  private final Semaphore terminations = new Semaphore(1, true);
  private int followerFaultCount;

  /** {@code serverFaults} is null if the servers are not this program's processes. */
  FaultScheduler(
      History history,
      ClusterObserver observer,
      WorkerFaults workerFaults,
      @Nullable ServerFaults serverFaults,
      RunClock clock) {
    this.history = history;
    this.observer = observer;
    this.workerFaults = workerFaults;
    this.serverFaults = serverFaults;
    this.clock = clock;
    intactDisks = new Semaphore((history.voterCount - 1) / 2, true);
  }

  static boolean requiresLocalServers(Fault fault) {
    return fault.kind() != FaultKind.TRANSFER_LEADER
        && (fault.target().getScope() != FaultTarget.Scope.WORKERS
            || fault.kind() == FaultKind.CORRUPT);
  }

  /** Schedules the faults among {@code lines}, at their offsets from {@code originUs}. */
  void scheduleFaults(List<Trace.Line> lines, long originUs) {
    lines.stream()
        .filter(line -> line.event() instanceof Fault)
        .collect(groupingBy(line -> line.event().atMs(), TreeMap::new, toList()))
        .forEach((atMs, simultaneous) ->
            startStep(() -> {
              clock.sleepUntil(originUs + Math.round(atMs * 1_000));
              startFaults(simultaneous);
            }));
  }

  /** Waits until every fault has been reverted and recovered from, or has no duration. */
  void awaitFaults() throws IOException, InterruptedException {
    for (Future<?> step; (step = steps.poll()) != null; ) {
      Concurrently.awaitResult(step);
    }
  }

  List<Integer> listUnfaultedServerIds() {
    return observer.listServerIds().stream().filter(id -> !reservedServerIds.contains(id)).toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** Looks up the leader once, so that simultaneous faults do not wait for an election. */
  void startFaults(List<Trace.Line> lines) throws InterruptedException {
    boolean needsLeader =
        lines.stream()
            .anyMatch(
                line -> ((Fault) line.event()).target().getScope() == FaultTarget.Scope.SERVER);
    int leaderId = needsLeader ? findLeaderId() : 0;
    for (Trace.Line line : lines) {
      var fault = (Fault) line.event();
      if (fault.kind() == FaultKind.TRANSFER_LEADER) {
        int serverId = selectServer(fault.target(), leaderId);
        startStep(() -> transferLeader(recordFault(line, serverId), leaderId));
      } else if (!requiresLocalServers(fault)) {
        startStep(() -> workerFaults.runFault(recordFault(line, 0)));
      } else if (fault.target().getScope() == FaultTarget.Scope.SERVERS) {
        startStep(() -> requireNonNull(serverFaults).runClusterFault(recordFault(line, 0)));
      } else if (fault.target().getScope() != FaultTarget.Scope.SERVER) {
        startStep(() -> injectOnce(line, 0, listUnfaultedServerIds()));
      } else if (fault.kind().impairsServer()) {
        startServerFault(line, fault, leaderId);
      } else {
        int serverId = selectServer(fault.target(), leaderId);
        startStep(() -> injectOnce(line, serverId, List.of(serverId)));
      }
    }
  }

  /** While all disks are faulty, the cluster's status comes late or has no leader. */
  private int findLeaderId() throws InterruptedException {
    return history.faults.stream()
            .anyMatch(fault -> fault.affectsAllServers() && fault.endUs == History.NEVER)
        ? requireNonNull(serverFaults).probeLeaderId(listUnfaultedServerIds())
        : observer.readStatus().map(ClusterStatus::leaderId).orElse(0);
  }

  private synchronized void startServerFault(Trace.Line line, Fault fault, int leaderId) {
    int serverId = selectServer(fault.target(), leaderId);
    boolean reserved = reservedServerIds.add(serverId);
    startStep(() -> {
      if (!reserved
          && !clock.waitUntil(
              () -> reservedServerIds.add(serverId),
              POLL_INTERVAL,
              ServerFaults.RECOVERY_TIMEOUT)) {
        throw new IOException(
            "line=%d: server %d still has an earlier fault".formatted(line.index(), serverId));
      }
      runServerFault(line, fault.kind(), serverId);
    });
  }

  private void runServerFault(Trace.Line line, FaultKind kind, int serverId)
      throws IOException, InterruptedException {
    Semaphore limit =
        kind.damagesDisk()
            ? intactDisks
            : kind == FaultKind.TERMINATE ? terminations : new Semaphore(1);
    limit.acquire();
    try {
      FaultRecord fault = recordFault(line, serverId);
      requireNonNull(serverFaults).runFault(fault);
      if (fault.endUs != History.NEVER) {
        reservedServerIds.remove(serverId);
        serverFaults.awaitRecovery(fault);
        logger.info(
            "line={} server={} serving={}",
            line.index(),
            serverId,
            fault.recoveredUs != History.NEVER);
      }
    } finally {
      limit.release();
    }
  }

  /** Other faults may make a transfer fail, which is no violation. */
  private void transferLeader(FaultRecord fault, int leaderId) {
    try {
      observer
          .getClient()
          .execute(Api.transferLeader(fault.serverId == leaderId ? null : fault.serverId));
    } catch (TillerException e) {
      logger.warn("line={}: the leadership was not transferred: {}", fault.line, e.getMessage());
    }
    fault.effectiveUs = clock.readMicros();
    fault.endUs = fault.effectiveUs;
    fault.recoveredUs = fault.effectiveUs;
  }

  private void injectOnce(Trace.Line line, int serverId, List<Integer> serverIds)
      throws IOException, InterruptedException {
    FaultRecord fault = recordFault(line, serverId);
    List<String> workerNames =
        fault.workers.stream().mapToObj(index -> history.workers.get(index).name()).toList();
    requireNonNull(serverFaults).injectOnce(fault, serverIds, workerNames);
  }

  /**
   * Prefers a voter without a fault, and then one with the requested role. Successive follower
   * faults rotate over the followers.
   */
  private synchronized int selectServer(FaultTarget target, int leaderId) {
    boolean leader = target.equals(FaultTarget.LEADER);
    if (!leader && !target.equals(FaultTarget.FOLLOWER)) {
      return Integer.parseInt(target.getArgument());
    }
    int rotation = followerFaultCount++;
    return observer.listServerIds().stream()
        .limit(history.voterCount)
        .min(
            Comparator.<Integer, Boolean>comparing(reservedServerIds::contains)
                .thenComparing(id -> (id == leaderId) != leader)
                .thenComparing(this::isRecovering)
                .thenComparingInt(id -> (id + rotation) % history.voterCount))
        .orElseThrow();
  }

  private boolean isRecovering(int serverId) {
    return history.faults.stream()
        .anyMatch(fault -> fault.serverId == serverId && fault.recoveredUs == History.NEVER);
  }

  private FaultRecord recordFault(Trace.Line line, int serverId) throws IOException {
    var event = (Fault) line.event();
    var workers = new BitSet();
    if (event.target().getScope() == FaultTarget.Scope.WORKERS) {
      workers = history.selectWorkers(event.target().getArgument());
      if (workers.isEmpty()) {
        throw new IOException(
            "line=%d: no worker matches %s".formatted(line.index(), event.target()));
      }
    }
    var fault = new FaultRecord(line.index(), event, serverId, workers, clock.readMicros());
    history.faults.add(fault);
    logger.info(
        "line={} fault={} target={} server={} duration_ms={}",
        line.index(),
        event.kind(),
        event.target(),
        serverId,
        event.durationMs());
    return fault;
  }

  private void startStep(Step step) {
    steps.add(
        executor.submit(() -> {
          step.run();
          return null;
        }));
  }
}
