package dev.tiller.server.http.routing;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads for work that is too long for an event loop. Each kind has its own, so that no read
 * delays a write, and no scan a small read or the metrics.
 */
public final class RequestExecutors implements AutoCloseable {
  private static final int MAX_QUEUED_BODIES = 256;

  /** For reads that may visit the whole cluster. */
  final ReadLane scans;

  /** For reads that visit a few thousand records at most. */
  final ReadLane lookups;

  /** For the metrics and the cluster's status. Their number is small, so they may wait longer. */
  final ReadLane monitoring = new ReadLane("monitoring", 1, Duration.ofSeconds(5));

  /** For parsing large request bodies. */
  final ExecutorService largeBodies;

  public RequestExecutors(int threadCount) {
    scans = new ReadLane("scan", threadCount, Duration.ofMillis(600));
    lookups = new ReadLane("lookup", threadCount, Duration.ofMillis(900));
    largeBodies =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_BODIES),
            new ThreadFactoryBuilder().setNameFormat("http-body-%d").setDaemon(true).build());
  }

  @Override
  public void close() {
    scans.close();
    lookups.close();
    monitoring.close();
    largeBodies.shutdownNow();
  }
}
