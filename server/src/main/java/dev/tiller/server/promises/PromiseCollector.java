package dev.tiller.server.promises;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.core.model.PromiseTerms;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.ServerIdentity;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.Promise;
import dev.tiller.protocol.wire.PromiseBatch;
import dev.tiller.protocol.wire.PromiseRequest;
import dev.tiller.protocol.wire.Promised;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.gateway.WorkerConnection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the servers for promises on behalf of this gateway's workers, once for a whole batch of
 * requests. It needs no state. Public methods are thread-safe; the rest runs on the gateway's
 * executor.
 */
public final class PromiseCollector {
  /** The worker has asked again by then, if it still needs promises. */
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** Bounds the work for one request. */
  private static final int MAX_VOTER_COUNT = 255;

  /** Only answers to {@code firstBatchId} and later batches were given after it arrived. */
  private record PendingRequest(PromiseRequest request, long firstBatchId, long arrivalNanos) {}

  /** The earliest limit among the requests that were recently answered. */
  private record EarliestLimit(long endNanos, long answeredNanos) {}

  private final NodeContext context;
  private final Supplier<List<Integer>> serverIds;
  private final Executor executor;
  private final CoalescedTask batchTask;
  private final CoalescedTask answerTask;
  private final SequencedMap<WorkerConnection, PendingRequest> requests = new LinkedHashMap<>();

  /** The keys of {@link #requests}, and those that wait for the executor. */
  private final Set<WorkerConnection> waitingConnections = ConcurrentHashMap.newKeySet();

  private final Map<ServerIdentity, Long> promisedBatchIds = new HashMap<>();
  private final long initialBatchId;
  private long lastBatchId;
  private long batchNanos;

  private volatile @Nullable EarliestLimit earliestLimit;

  /** Call it on the replica's executor. {@code serverIds} gives the members on any thread. */
  public PromiseCollector(NodeContext context, Supplier<List<Integer>> serverIds) {
    this.context = context;
    this.serverIds = serverIds;
    this.executor = context.environment().getExecutor(Component.GATEWAY);
    this.batchTask = new CoalescedTask(executor, this::sendBatchIfDue);
    this.answerTask = new CoalescedTask(executor, this::answerRequests);
    this.initialBatchId = context.random().nextLong(Long.MAX_VALUE / 2);
    this.lastBatchId = initialBatchId;
    this.batchNanos = context.readNanos() - Timeouts.STATUS_INTERVAL_NANOS;
  }

  /** Ignores the request while an earlier one of {@code connection} is pending. */
  public void onRequest(WorkerConnection connection, PromiseRequest request) {
    if (request.getTerms().getVotersCount() <= MAX_VOTER_COUNT
        && waitingConnections.add(connection)) {
      executor.execute(() -> {
        requests.put(connection, new PendingRequest(request, lastBatchId + 1, context.readNanos()));
        sendBatchIfDue();
      });
    }
  }

  public void onPromise(Promise promise) {
    executor.execute(() -> {
      if (promise.getBatchId() > initialBatchId && promise.getBatchId() <= lastBatchId) {
        promisedBatchIds.merge(promise.getVoter(), promise.getBatchId(), Math::max);
        answerTask.scheduleRun();
      }
    });
  }

  public void handleTimers() {
    if (!waitingConnections.isEmpty()) {
      batchTask.scheduleRun();
    }
  }

  /**
   * Returns the time until the first of this gateway's workers reaches the limit of its promises,
   * unless none runs on promises.
   */
  public OptionalLong findRemainingMillis() {
    EarliestLimit limit = earliestLimit;
    long nowNanos = context.readNanos();
    return limit == null || nowNanos - limit.answeredNanos() >= REQUEST_TIMEOUT_NANOS
        ? OptionalLong.empty()
        : OptionalLong.of(NANOSECONDS.toMillis(Math.max(0, limit.endNanos() - nowNanos)));
  }

  /** A voter answers only during a stall, so a pending request is part of every batch. */
  private void sendBatchIfDue() {
    long nowNanos = context.readNanos();
    if (nowNanos - batchNanos < Timeouts.STATUS_INTERVAL_NANOS) {
      return;
    }
    while (!requests.isEmpty()
        && nowNanos - requests.firstEntry().getValue().arrivalNanos() >= REQUEST_TIMEOUT_NANOS) {
      waitingConnections.remove(requests.pollFirstEntry().getKey());
    }
    if (!requests.isEmpty()) {
      batchNanos = nowNanos;
      PromiseBatch.Builder builder = PromiseBatch.newBuilder().setBatchId(++lastBatchId);
      if (requests.size() <= Promises.MAX_LISTED_WORKER_COUNT) {
        requests
            .keySet()
            .forEach(connection ->
                builder.addWorkerHashes(Promises.hashWorkerName(connection.getWorkerName())));
      }
      PromiseBatch batch = builder.build();
      for (int serverId : serverIds.get()) {
        context.sendMessage(serverId, PeerMessage.newBuilder().setPromiseBatch(batch));
      }
    }
  }

  private void answerRequests() {
    requests.entrySet().removeIf(entry -> tryAnswer(entry.getKey(), entry.getValue()));
  }

  private boolean tryAnswer(WorkerConnection connection, PendingRequest pending) {
    PromiseTerms terms = pending.request().getTerms();
    if (!Promises.isMajority(terms, voter -> hasPromised(voter, pending))) {
      return false;
    }
    Promised.Builder promised =
        Promised.newBuilder().setSentNanos(pending.request().getSentNanos());
    terms.getVotersList().stream()
        .filter(voter -> hasPromised(voter, pending))
        .forEach(promised::addVoters);
    waitingConnections.remove(connection);
    connection.sendToWorker(GatewayMessage.newBuilder().setPromised(promised).build());
    recordLimit(pending.arrivalNanos() + MILLISECONDS.toNanos(pending.request().getRemainingMs()));
    return true;
  }

  private boolean hasPromised(ServerIdentity voter, PendingRequest pending) {
    return promisedBatchIds.getOrDefault(voter, initialBatchId) >= pending.firstBatchId();
  }

  /** A worker asks every second, so its limit is replaced only once it has left or been granted. */
  private void recordLimit(long endNanos) {
    EarliestLimit limit = earliestLimit;
    long nowNanos = context.readNanos();
    if (limit == null
        || endNanos - limit.endNanos() < 0
        || nowNanos - limit.answeredNanos() >= REQUEST_TIMEOUT_NANOS / 2) {
      earliestLimit = new EarliestLimit(endNanos, nowNanos);
    }
  }
}
