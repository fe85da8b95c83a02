package dev.tiller.bench.replay;

import static java.util.Objects.requireNonNullElse;

import dev.tiller.bench.report.Measurements;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.Failover;
import dev.tiller.client.model.ServerStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples processes and servers during the measure phase. */
final class RunSampler implements AutoCloseable {
  private interface Probe {
    long readCount(LocalServers servers, int serverId) throws IOException, InterruptedException;
  }

  private static final Logger logger = LoggerFactory.getLogger(RunSampler.class);
  private static final int DISK_SAMPLE_INTERVAL_SECONDS = 5;

  /** A shorter run is not disturbed by a garbage collection halfway. */
  private static final long MIN_GROWTH_RUN_US = 300_000_000;

  private final Testbed testbed;
  private final ProcessMonitor monitor;
  private final Measurements measurements;
  private final Supplier<List<Integer>> unfaultedServerIds;
  private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(3);
  private final Map<Integer, Long> lastPlanCounts = new HashMap<>();
  private final Map<Integer, Long> firstSnapshotCounts;
  private final ThreadMonitor threads = new ThreadMonitor();
  private long firstStealMillis;
  private long firstTerm = Long.MAX_VALUE;

  RunSampler(
      Testbed testbed,
      ProcessMonitor monitor,
      Measurements measurements,
      Supplier<List<Integer>> unfaultedServerIds)
      throws IOException, InterruptedException {
    this.testbed = testbed;
    this.monitor = monitor;
    this.measurements = measurements;
    this.unfaultedServerIds = unfaultedServerIds;
    sampleStatus();
    firstSnapshotCounts = probeServers(RunSampler::readSnapshotCount);
  }

  /** Call it shortly before the measure phase, because it takes tens of milliseconds. */
  void sampleIdleThreads() throws IOException {
    monitor.sampleThreads(threads);
    threads.beginInterval();
    firstStealMillis = ThreadMonitor.readStealMillis();
  }

  /** Records the threads' CPU time in the {@code loadUs} from the start to the last response. */
  void finishLoad(long loadUs) throws IOException {
    monitor.sampleThreads(threads);
    measurements.loadUs = loadUs;
    measurements.threadUsages = threads.listUsages();
    measurements.stealMillis = ThreadMonitor.readStealMillis() - firstStealMillis;
  }

  void start() {
    // Only for the threads that exit during the run.
    var _ =
        executor.scheduleAtFixedRate(() -> monitor.sampleThreads(threads), 5, 5, TimeUnit.SECONDS);
    var _ = executor.scheduleAtFixedRate(this::sampleProcesses, 0, 1, TimeUnit.SECONDS);
    var _ = executor.scheduleWithFixedDelay(this::sampleStatus, 1, 1, TimeUnit.SECONDS);
    if (measurements.traceUs >= MIN_GROWTH_RUN_US) {
      var _ =
          executor.scheduleAtFixedRate(
              this::sampleDisks, 0, DISK_SAMPLE_INTERVAL_SECONDS, TimeUnit.SECONDS);
      var _ =
          executor.schedule(
              () -> measurements.halfwayLiveHeapBytes = findMax(LocalServers::measureLiveHeap),
              measurements.traceUs / 2,
              TimeUnit.MICROSECONDS);
    }
  }

  void finishSampling() throws IOException, InterruptedException {
    executor.close();
    sampleProcesses();
    sampleStatus();
    probeServers(RunSampler::readSnapshotCount)
        .forEach((serverId, count) -> {
          if (count > firstSnapshotCounts.getOrDefault(serverId, 0L)) {
            measurements.snapshottedServerCount++;
          }
        });
    measurements.snapshotMillis =
        findMax((servers, serverId) -> servers.readProbe(serverId).getLastSnapshotMs());
    measurements.liveHeapBytes = findMax(LocalServers::measureLiveHeap);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void sampleProcesses() {
    measurements.processSamples.add(monitor.sampleProcesses());
  }

  /** A server's plan count starts again at 0 when it restarts. */
  private void sampleStatus() {
    ClusterStatus status = testbed.observer().readStatus().orElse(null);
    if (status == null) {
      return;
    }
    measurements.leaderId = requireNonNullElse(status.leaderId(), 0);
    firstTerm = Math.min(firstTerm, status.term());
    measurements.electionCount = Math.max(measurements.electionCount, status.term() - firstTerm);
    for (ServerStatus server : status.servers()) {
      Failover failover = server.lastFailover();
      if (failover != null && failover.term() > firstTerm) {
        measurements.failovers.put(failover.term(), server.id(), failover);
      }
      if (server.reachable()) {
        if (!server.serving() && !hasHadFault(server.id())) {
          measurements.excludedServerIds.add(server.id());
        }
        long count = server.planCount();
        Long last = lastPlanCounts.put(server.id(), count);
        long increase = last == null ? 0 : count >= last ? count - last : count;
        measurements.plansByServer.merge(server.id(), increase, Long::sum);
      }
    }
  }

  private boolean hasHadFault(int serverId) {
    return testbed.history().faults.stream()
        .anyMatch(fault -> fault.serverId == serverId && fault.event.kind() != FaultKind.SNAPSHOT);
  }

  private void sampleDisks() {
    try {
      measurements.diskBytes.add(
          findMax((servers, serverId) ->
              DiskDamage.listFiles(servers.getDataDirectory(serverId)).stream()
                  .mapToLong(file -> file.toFile().length())
                  .sum()));
    } catch (IOException e) {
      logger.warn("no disk sample: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private long findMax(Probe probe) throws IOException, InterruptedException {
    return probeServers(probe).values().stream().max(Long::compare).orElse(0L);
  }

  /** Omits a server that fails meanwhile. Returns nothing if the servers are not local. */
  private Map<Integer, Long> probeServers(Probe probe) throws IOException, InterruptedException {
    Map<Integer, Long> values = new ConcurrentHashMap<>();
    LocalServers servers = testbed.servers();
    if (servers != null) {
      Concurrently.forEach(
          unfaultedServerIds.get(),
          serverId -> {
            try {
              values.put(serverId, probe.readCount(servers, serverId));
            } catch (IOException | UncheckedIOException e) {
              logger.debug("no sample of server {}", serverId, e);
            }
          });
    }
    return values;
  }

  private static long readSnapshotCount(LocalServers servers, int serverId)
      throws IOException, InterruptedException {
    return servers.readProbe(serverId).getSnapshotCount();
  }
}
