package dev.tiller.bench.replay;

import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.MoreExecutors;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.report.ClientCounts;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.ClientStatistics;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.JobDetail;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends requests through the shipped client, until each has a final response. The client keeps the
 * order of one job's changes. In serial mode this class does, by sending one at a time.
 */
final class RequestSender implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RequestSender.class);
  private static final int HTTP_TOO_MANY_REQUESTS = 429;
  private static final int HTTP_INSUFFICIENT_STORAGE = 507;
  private static final int MAX_LOGGED_COUNT = 5;
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(50, MILLISECONDS);

  /** The sender gives up if no request at all completes for this long. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);

  /** A change that the client gave up could be repeated neither under its key nor in its order. */
  private static final Duration ORDERED_TIMEOUT = Duration.ofHours(1);

  private final List<TillerClient> clients;

  /** For each client, where its requests are built and serialized, in order. */
  private final List<ExecutorService> encoders;

  private final RunClock clock;
  private final boolean serial;
  private final int maxInFlight;
  private final Semaphore window;
  private final String keyPrefix = UUID.randomUUID() + "-";

  /** In serial mode: for each job with a change in flight, the changes that wait for it. */
  private final Map<String, Queue<RequestRecord>> waitingChanges = new HashMap<>();

  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final AtomicLong failedCount = new AtomicLong();
  private final AtomicLong refusedCount = new AtomicLong();
  private volatile boolean abandoned;

  RequestSender(
      ClientConfig config, int clientCount, int maxInFlight, boolean serial, RunClock clock) {
    this.serial = serial;
    this.clients =
        Stream.generate(
                () -> new TillerClient(serial ? config : config.withTimeout(ORDERED_TIMEOUT)))
            .limit(clientCount)
            .toList();
    // One thread suffices for one client's rate, and then a hand-off would only add latency.
    encoders =
        clientCount == 1
            ? List.of(MoreExecutors.newDirectExecutorService())
            : Stream.<ExecutorService>generate(() ->
                    Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().daemon().name("request-encoder").factory()))
                .limit(clientCount)
                .toList();
    this.clock = clock;
    this.maxInFlight = maxInFlight;
    this.window = new Semaphore(maxInFlight);
  }

  /** Blocks while the window is full. Latency counts from the scheduled time regardless. */
  void submitRequest(RequestRecord request) throws InterruptedException {
    if (acquirePermits(1)) {
      beginRequest(request);
    }
  }

  /** Returns false, and sends nothing, if the window is full or the requests are abandoned. */
  boolean trySubmitRequest(RequestRecord request) {
    if (abandoned || !window.tryAcquire()) {
      return false;
    }
    beginRequest(request);
    return true;
  }

  private void beginRequest(RequestRecord request) {
    if (!isSerialChange(request) || tryBeginChange(request)) {
      sendRequest(request);
    }
  }

  /** Waits for every final response, or abandons the requests if the cluster makes no progress. */
  void awaitResponses() throws InterruptedException {
    if (acquirePermits(maxInFlight)) {
      window.release(maxInFlight);
    }
  }

  long getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  ClientCounts readCounts() {
    return new ClientCounts(
        failedCount.get(),
        sumStatistic(ClientStatistics::retryCount),
        sumStatistic(ClientStatistics::hedgeCount),
        sumStatistic(ClientStatistics::overloadedCount),
        sumStatistic(ClientStatistics::unavailableCount));
  }

  @Override
  public void close() {
    abandoned = true;
    encoders.forEach(ExecutorService::shutdownNow);
    clients.forEach(TillerClient::close);
  }

  private long sumStatistic(ToLongFunction<ClientStatistics> getter) {
    return clients.stream().map(TillerClient::getStatistics).mapToLong(getter).sum();
  }

  private boolean acquirePermits(int count) throws InterruptedException {
    while (!abandoned) {
      long countBefore = acknowledgedCount.get();
      if (window.tryAcquire(count, PROGRESS_TIMEOUT.toMillis(), MILLISECONDS)) {
        return true;
      }
      if (acknowledgedCount.get() == countBefore) {
        logger.error("no request completed in {}; abandoning the rest", PROGRESS_TIMEOUT);
        close();
      }
    }
    return false;
  }

  private boolean isSerialChange(RequestRecord request) {
    return serial && !(request.event instanceof TraceEvent.Read);
  }

  private synchronized boolean tryBeginChange(RequestRecord change) {
    Queue<RequestRecord> waiting =
        waitingChanges.putIfAbsent(change.event.jobId(), new ArrayDeque<>(0));
    if (waiting != null) {
      waiting.add(change);
    }
    return waiting == null;
  }

  private synchronized @Nullable RequestRecord pollNextChange(String jobId) {
    RequestRecord next = requireNonNull(waitingChanges.get(jobId)).poll();
    if (next == null) {
      waitingChanges.remove(jobId);
    }
    return next;
  }

  private void sendRequest(RequestRecord request) {
    int index = Math.floorMod(request.event.jobId().hashCode(), clients.size());
    encoders.get(index).execute(() -> sendRequest(request, clients.get(index)));
  }

  private void sendRequest(RequestRecord request, TillerClient client) {
    request.sendUs = Math.min(request.sendUs, clock.readMicros());
    ApiRequest<?> apiRequest =
        switch (request.event) {
          case TraceEvent.Submit submit -> Api.putJob(JobDefinitions.defineJob(submit.job()));
          case TraceEvent.Scale scale -> Api.scaleJob(scale.jobId(), scale.count());
          case TraceEvent.Stop stop -> Api.stopJob(stop.jobId(), stop.purge());
          case TraceEvent.Read read -> Api.getJob(read.jobId());
        };
    if (isSerialChange(request)) {
      apiRequest = apiRequest.withIdempotencyKey(keyPrefix + request.line);
    }
    var _ =
        client
            .executeAsync(apiRequest)
            .whenComplete((result, error) -> handleResponse(request, result, error));
  }

  private void handleResponse(
      RequestRecord request, @Nullable Object result, @Nullable Throwable error) {
    if (abandoned) {
      return;
    }
    int status = HTTP_OK;
    if (error != null) {
      Throwable cause = Throwables.getRootCause(error);
      status = cause instanceof TillerException failure ? failure.getStatus() : 0;
      boolean retryable =
          status == 0
              || status == HTTP_TOO_MANY_REQUESTS
              || (status >= HTTP_INTERNAL_ERROR && status != HTTP_INSUFFICIENT_STORAGE);
      if (status != HTTP_NOT_FOUND
          && (retryable ? failedCount : refusedCount).incrementAndGet() <= MAX_LOGGED_COUNT) {
        logger.warn("line={} status={}: {}", request.line, status, cause.getMessage());
      }
      if (retryable) {
        if (serial || request.event instanceof TraceEvent.Read) {
          RETRY_EXECUTOR.execute(() -> sendRequest(request));
        } else {
          // The checker reports the change as unacknowledged.
          window.release();
        }
        return;
      }
    } else if (result instanceof JobChange change) {
      request.version = change.version();
    } else if (result instanceof JobDetail job) {
      request.observed = JobDefinitions.observeJob(job);
    }
    request.status = status;
    request.ackUs = clock.readMicros();
    acknowledgedCount.incrementAndGet();
    if (!serial
        && request.ackUs - request.sendUs > ClientConfig.DEFAULT_TIMEOUT.toMillis() * 1_000) {
      failedCount.incrementAndGet();
    }
    RequestRecord next = isSerialChange(request) ? pollNextChange(request.event.jobId()) : null;
    if (next != null) {
      sendRequest(next);
    }
    window.release();
  }
}
