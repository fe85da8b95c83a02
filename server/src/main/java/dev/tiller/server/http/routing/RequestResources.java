package dev.tiller.server.http.routing;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.server.admission.PermitPool;
import dev.tiller.server.admission.ShareContext;
import dev.tiller.server.http.limits.PauseClock;
import dev.tiller.server.http.limits.ReadLane;
import dev.tiller.server.http.limits.RequestLimits;
import dev.tiller.server.http.limits.UnsentResponses;
import dev.tiller.server.http.writes.IdempotencyRetention;
import dev.tiller.server.http.writes.ServerClock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The threads and memory that one server's requests share. Each kind of work has its own, so that
 * no read delays a write, and no scan a small read or the metrics.
 */
public final class RequestResources implements AutoCloseable {
  /** Between calls of {@link #expireWaiters}. */
  public static final long EXPIRY_INTERVAL_MILLIS = 25;

  /** Of each lane. Reads get no more processors on a large machine, where writes need them. */
  private static final int MAX_READ_THREAD_COUNT = 2;

  private static final Duration PARSER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration REGISTRY_TIMEOUT = Duration.ofSeconds(60);

  /** One flow of weight 1 can have 32 of them. */
  private static final int MAX_REGISTRY_LOOKUP_COUNT = 48;

  /** Their answers, of up to 256 KiB each, queue ahead of workers' renewals and peers' messages. */
  private static final int MAX_LOG_READ_COUNT = 32;

  /** One flow can have 4 of them. A silent worker keeps each for seconds. */
  private static final int MAX_LOG_READS_PER_WORKER = 6;

  private static final Duration LOG_READ_TIMEOUT = Duration.ofSeconds(2);

  final PermitPool requests;

  /** For monitoring and for requests without a valid token, which others must not crowd out. */
  final PermitPool exemptRequests;

  /** In bytes. Large bodies have their own memory, so that they never exclude small ones. */
  final PermitPool smallBodies;

  final PermitPool largeBodies;
  final UnsentResponses unsentResponses;

  public final IdempotencyRetention idempotencyRetention =
      new IdempotencyRetention(System::nanoTime);
  public final PauseClock pauses = new PauseClock(System::nanoTime);
  final ServerClock clock = new ServerClock(System::nanoTime);

  /** For reads that may visit the whole cluster. */
  final ReadLane scans;

  /** For reads that visit a few thousand records at most. */
  final ReadLane lookups;

  /** For the metrics and the cluster's status. Their number is small, so they may wait longer. */
  final ReadLane monitoring;

  private final PermitPool parsers;
  private final PermitPool registryLookups;
  private final PermitPool logReads;

  /** A pool stays for as long as one of its permits is held. */
  private final LoadingCache<String, PermitPool> logReadsByWorker;

  private final ExecutorService registryThreads =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("image-lookup-%d").setDaemon(true).build());
  private final ExecutorService parserThreads =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("http-body-%d").setDaemon(true).build());

  /** {@code replicaDelay} returns the nanoseconds that the replica's thread has lost in total. */
  public RequestResources(
      ShareContext context, RequestLimits limits, int threadCount, LongSupplier replicaDelay) {
    int requestCount = limits.requestsInFlight();
    requests = new PermitPool(context, Resource.REQUESTS, requestCount, "requests in flight");
    exemptRequests = new PermitPool(context, Resource.REQUESTS, requestCount, "requests in flight");
    long bodyBytes = limits.bufferedBytes();
    smallBodies = new PermitPool(context, Resource.BODIES, bodyBytes, "bytes for small bodies");
    largeBodies = new PermitPool(context, Resource.BODIES, bodyBytes, "bytes for large bodies");
    unsentResponses = new UnsentResponses(context, limits.unsentBytes());
    int readThreadCount = Math.min(threadCount, MAX_READ_THREAD_COUNT);
    scans =
        new ReadLane(
            context, Resource.SCANS, readThreadCount, Duration.ofMillis(600), replicaDelay);
    lookups =
        new ReadLane(context, Resource.LOOKUPS, readThreadCount, Duration.ofMillis(900), () -> 0);
    monitoring = new ReadLane(context, Resource.MONITORING, 1, Duration.ofSeconds(5), () -> 0);
    // One flow can use threadCount of them.
    parsers = new PermitPool(context, Resource.PARSERS, threadCount + 1, "parsers of large bodies");
    registryLookups =
        new PermitPool(
            context, Resource.REGISTRY_LOOKUPS, MAX_REGISTRY_LOOKUP_COUNT, "registry lookups");
    logReads = new PermitPool(context, Resource.LOG_READS, MAX_LOG_READ_COUNT, "running log reads");
    logReadsByWorker =
        CacheBuilder.newBuilder()
            .weakValues()
            .build(
                CacheLoader.from(() ->
                    new PermitPool(
                        context,
                        Resource.WORKER_REQUESTS,
                        MAX_LOG_READS_PER_WORKER,
                        "log reads of one worker")));
  }

  /** Runs {@code handler}, which parses a large body, off the event loop in its flow's turn. */
  @SuppressWarnings("FutureReturnValueIgnored") // The inner future is returned.
  <T> CompletableFuture<T> runParser(Flow flow, Supplier<CompletableFuture<T>> handler) {
    return runWithPermit(parsers, flow, PARSER_TIMEOUT, parserThreads, handler)
        .thenCompose(result -> result);
  }

  <T> CompletableFuture<T> runRegistryLookup(Flow flow, Supplier<T> lookup) {
    return runWithPermit(registryLookups, flow, REGISTRY_TIMEOUT, registryThreads, lookup);
  }

  <T> CompletableFuture<T> runLogRead(
      Flow flow, String workerName, Supplier<CompletableFuture<T>> read) {
    return runLogRead(
        logReadsByWorker.getUnchecked(workerName),
        flow,
        workerName,
        () -> runLogRead(logReads, flow, workerName, read));
  }

  private static <T> CompletableFuture<T> runLogRead(
      PermitPool pool, Flow flow, String workerName, Supplier<CompletableFuture<T>> read) {
    return pool.acquirePermit(flow, workerName, 1, LOG_READ_TIMEOUT.toNanos())
        // Asynchronous, because reads that fail at once would otherwise start each other
        // recursively.
        .thenComposeAsync(permit -> read.get().whenComplete((_, _) -> permit.release()));
  }

  private static <T> CompletableFuture<T> runWithPermit(
      PermitPool pool, Flow flow, Duration queueTimeout, Executor threads, Supplier<T> task) {
    return pool.acquirePermit(flow, flow, 1, queueTimeout.toNanos())
        .thenApplyAsync(
            permit -> {
              try {
                return task.get();
              } finally {
                permit.release();
              }
            },
            threads);
  }

  public void expireWaiters() {
    parsers.expireWaiters();
    registryLookups.expireWaiters();
    logReads.expireWaiters();
    logReadsByWorker.asMap().values().forEach(PermitPool::expireWaiters);
    scans.expireWaiters();
    lookups.expireWaiters();
    monitoring.expireWaiters();
  }

  @Override
  public void close() {
    scans.close();
    lookups.close();
    monitoring.close();
    parserThreads.shutdownNow();
    registryThreads.shutdownNow();
  }
}
