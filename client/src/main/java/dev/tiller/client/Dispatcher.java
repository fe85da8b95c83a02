package dev.tiller.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Spreads requests over the servers, and retries and hedges them. It has no I/O, thread or clock of
 * its own, and is confined to one thread together with all that it refers to.
 */
final class Dispatcher {
  private static final int MAX_ACTIVE_CALLS = 100_000;
  private static final int MAX_IDLE_FLOWS = 256;
  private static final long MIN_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  final Duration timeout;
  final LongSupplier clock;
  final RandomGenerator random;
  final ServerPool pool;
  final ReadinessProber prober;
  final RetryBudget retryBudget = new RetryBudget();
  final AtomicLong retryCount = new AtomicLong();
  final AtomicLong hedgeCount = new AtomicLong();
  final AtomicLong overloadedCount = new AtomicLong();
  final AtomicLong unavailableCount = new AtomicLong();

  /** The send time of the newest attempt, of any flow, that was answered. */
  long newestAnsweredNanos = -1;

  private final Duration minHedgeDelay;
  // Oldest first.
  private final Set<Call> activeCalls = new LinkedHashSet<>();

  /** Includes finished calls, until the next tick. */
  private final List<Call> sentCalls = new ArrayList<>();

  private final Map<String, CallSequence> sequencesByJob = new HashMap<>();
  private final RequestFlow readFlow;
  private final Map<String, RequestFlow> writeFlowsByNamespace = new LinkedHashMap<>();
  private long callCount;
  private boolean closed;

  /** {@code clock} returns monotonic nanoseconds that are not negative. */
  Dispatcher(
      List<ServerRoute> routes,
      Duration timeout,
      Duration minHedgeDelay,
      LongSupplier clock,
      RandomGenerator random) {
    this.timeout = timeout;
    this.minHedgeDelay = minHedgeDelay;
    this.clock = clock;
    this.random = random;
    this.pool = new ServerPool(routes, random.nextInt(routes.size()));
    this.prober = new ReadinessProber(clock, pool, minHedgeDelay);
    this.readFlow = new RequestFlow(minHedgeDelay);
  }

  /** Completes {@code result} with a successful reply or a {@link TillerException}. */
  void start(
      ApiRequest<?> request, @Nullable String idempotencyKey, CompletableFuture<HttpReply> result) {
    if (closed || activeCalls.size() >= MAX_ACTIVE_CALLS) {
      String message =
          closed
              ? TillerClient.CLOSED_MESSAGE
              : "the client already has %d requests in flight".formatted(MAX_ACTIVE_CALLS);
      result.completeExceptionally(new TillerException(message, null, false));
      return;
    }
    String orderingKey = request.getOrderingKey();
    CallSequence sequence =
        orderingKey == null
            ? new CallSequence(null)
            : sequencesByJob.computeIfAbsent(orderingKey, CallSequence::new);
    RequestFlow flow = request.write ? getWriteFlow(request) : readFlow;
    var call = new Call(this, ++callCount, request, idempotencyKey, flow, sequence, result);
    flow.activeCallCount++;
    activeCalls.add(call);
    sequence.addCall(call);
  }

  /** Runs the timers. Call it every {@link #getTickNanos} while calls are active. */
  void handleTimers() {
    long nowNanos = clock.getAsLong();
    prober.handleTimers(getNegligibleDelayNanos(), nowNanos);
    activeCalls.stream()
        .takeWhile(call -> call.mayHaveExpired(nowNanos))
        .toList()
        .forEach(call -> call.checkDeadline(nowNanos));
    sentCalls.removeIf(Call::isFinished);
    for (Call call : sentCalls.toArray(Call[]::new)) {
      call.handleTimers(nowNanos);
    }
    for (RequestFlow flow : writeFlowsByNamespace.values()) {
      flow.window.handleTimers(flow.hedgePolicy.getLatencyNanos(), nowNanos);
    }
  }

  /** A tick visits every call that has been sent, so its interval grows with their number. */
  long getTickNanos() {
    return (long) (MIN_TICK_NANOS * Math.max(1, Math.sqrt(sentCalls.size()) / 12));
  }

  /** No server is avoided for a delay that is small beside the latency of the slowest flow. */
  long getNegligibleDelayNanos() {
    long latencyNanos = 0;
    for (RequestFlow flow : writeFlowsByNamespace.values()) {
      if (flow.activeCallCount > 0) {
        latencyNanos = Math.max(latencyNanos, flow.hedgePolicy.getLatencyNanos());
        latencyNanos = Math.max(latencyNanos, flow.hedgePolicy.getSustainedLatencyNanos());
      }
    }
    return latencyNanos / 3;
  }

  int getActiveCallCount() {
    return activeCalls.size();
  }

  ClientStatistics getStatistics() {
    return new ClientStatistics(
        retryCount.get(), hedgeCount.get(), overloadedCount.get(), unavailableCount.get());
  }

  /** Fails the active calls and all later ones. */
  void close() {
    closed = true;
    // Newest first, so that no end of a call sends its successor.
    List.copyOf(activeCalls)
        .reversed()
        .forEach(call -> call.failCall(TillerClient.CLOSED_MESSAGE, call.mayTakeEffect()));
  }

  void recordFirstAttempt(Call call) {
    sentCalls.add(call);
  }

  void removeCall(Call call, boolean outcomeUnknown) {
    activeCalls.remove(call);
    if (activeCalls.isEmpty()) {
      sentCalls.clear();
    }
    call.flow.activeCallCount--;
    call.sequence.removeCall(call, outcomeUnknown, clock.getAsLong());
    if (call.sequence.isEmpty() && call.sequence.orderingKey != null) {
      sequencesByJob.remove(call.sequence.orderingKey, call.sequence);
    }
  }

  private RequestFlow getWriteFlow(ApiRequest<?> request) {
    String namespace = Objects.requireNonNullElse(request.getNamespace(), "default");
    if (writeFlowsByNamespace.size() >= MAX_IDLE_FLOWS
        && !writeFlowsByNamespace.containsKey(namespace)) {
      writeFlowsByNamespace.values().removeIf(flow -> flow.activeCallCount == 0);
    }
    return writeFlowsByNamespace.computeIfAbsent(namespace, _ -> new RequestFlow(minHedgeDelay));
  }
}
