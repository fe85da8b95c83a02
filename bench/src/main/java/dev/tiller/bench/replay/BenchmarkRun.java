package dev.tiller.bench.replay;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.sun.management.HotSpotDiagnosticMXBean;
import dev.tiller.bench.history.History;
import dev.tiller.bench.report.Measurements;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceEvent.Fault;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the directory and the processes of one run, and removes them also on SIGINT or SIGTERM. */
public final class BenchmarkRun implements AutoCloseable {
  /** Everything that a run observed. */
  public record Outcome(History history, Measurements measurements) {}

  private static final Logger logger = LoggerFactory.getLogger(BenchmarkRun.class);

  /** Twice the live size of the wave's history while it is checked. */
  private static final long HEAP_BYTES_PER_EVENT = 2_500;

  private static final long HEAP_BYTES_PER_TASK = 1_000;

  private final ReplayOptions options;
  private final Path directory;
  private final RunClock clock = new RunClock();
  private final ProcessMonitor monitor = new ProcessMonitor();
  private final ChildProcesses processes;
  private final Thread shutdownHook = new Thread(this::cleanUp);
  private volatile boolean passed;

  public BenchmarkRun(ReplayOptions options) throws IOException {
    this.options = options;
    Files.createDirectories(options.workDirectory);
    directory = Files.createTempDirectory(options.workDirectory, "tiller-bench-").toAbsolutePath();
    processes = new ChildProcesses(directory, monitor, clock);
    monitor.watchProcess("replayer", ProcessHandle.current());
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public Outcome replayTrace(Trace fullTrace) throws IOException, InterruptedException {
    boolean skipsPacketLoss = !PrivateNetwork.isActive();
    Trace trace =
        new Trace(
            fullTrace.lines().stream()
                .filter(line -> !(options.withoutServerFaults && isServerFault(line)))
                .filter(line -> !(skipsPacketLoss && PrivateNetwork.isPacketLoss(line)))
                .toList());
    checkArgument(
        options.clusterDirectory == null
            || trace.lines().stream().noneMatch(BenchmarkRun::isServerFault),
        "the trace has faults that need local servers; with --cluster, pass --no-server-faults");
    raiseSoftHeapLimit(
        trace.lines().size() * HEAP_BYTES_PER_EVENT
            + trace
                    .selectEvents(TraceEvent.Submit.class)
                    .mapToLong(submit -> submit.job().count())
                    .sum()
                * HEAP_BYTES_PER_TASK);
    logger.info("starting in {}", directory);
    try (Closer closer = Closer.create()) {
      Testbed testbed = Testbed.start(trace, options, directory, processes, clock, closer);
      var replayer = new Replayer(trace, testbed, options.serialChanges, clock);
      closer.register(replayer::close);
      var replay = new FutureTask<>(() -> replayer.replayTrace(monitor));
      Thread.ofPlatform().daemon().name("replay").start(replay);
      closer.register(() -> replay.cancel(true));
      // A process that has crashed fails the run at once, rather than after every timeout.
      while (!clock.waitUntil(replay::isDone, Duration.ofMillis(100), Duration.ofSeconds(1))) {
        processes.requireNoCrash();
      }
      Measurements measurements = Concurrently.awaitResult(replay);
      measurements.skippedFaultCount = fullTrace.lines().size() - trace.lines().size();
      if (options.recordsHops) {
        List<Integer> serverIds = testbed.observer().listServerIds();
        Concurrently.forEach(serverIds, requireNonNull(testbed.servers())::terminateServer);
        measurements.hopTimes = HopRecordings.readTimes(directory, serverIds, clock);
      }
      return new Outcome(testbed.history(), measurements);
    } finally {
      if (!options.serverJvmFlags.isEmpty() || !options.fleetJvmFlags.isEmpty()) {
        processes.terminateAll();
      }
      processes.close();
    }
  }

  /** Allows the logs to be deleted. */
  public void markPassed() {
    passed = true;
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    cleanUp();
  }

  /** Above its soft limit ZGC collects continuously, which takes cores from the servers. */
  private static void raiseSoftHeapLimit(long minBytes) {
    var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long limitBytes = Math.min(minBytes, Runtime.getRuntime().maxMemory());
    if (limitBytes > Long.parseLong(diagnostics.getVMOption("SoftMaxHeapSize").getValue())) {
      diagnostics.setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
    }
  }

  private static boolean isServerFault(Trace.Line line) {
    return line.event() instanceof Fault fault && FaultScheduler.requiresLocalServers(fault);
  }

  private void cleanUp() {
    processes.close();
    boolean keepLogs = options.keepFiles || (!passed && Files.exists(directory.resolve("logs")));
    Path obsolete = keepLogs ? directory.resolve("cluster") : directory;
    try {
      DiskDamage.deleteDirectory(processes.getVolatileDirectory());
      if (!options.keepFiles && Files.exists(obsolete)) {
        DiskDamage.deleteDirectory(obsolete);
      }
    } catch (IOException e) {
      logger.warn("cannot delete the files of the run: {}", e.toString());
    }
    if (keepLogs) {
      logger.info("the logs are in {}", directory.resolve("logs"));
    }
  }
}
