package dev.tiller.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Spreads requests over the servers, and retries and hedges them. Confined to one thread. */
final class Dispatcher {
  private static final int MAX_ACTIVE_CALLS = 100_000;

  /** While every server is avoided, the other retries wait for a readiness probe to pass. */
  private static final int OUTAGE_RETRIES_PER_SECOND = 20;

  final List<ServerRoute> routes;
  final Duration timeout;
  final LongSupplier clock;
  final RandomGenerator random;
  final HedgePolicy hedgePolicy;
  private final TokenBucket outageRetryTokens = new TokenBucket(OUTAGE_RETRIES_PER_SECOND, 0);
  final Set<Call> activeCalls = new LinkedHashSet<>();

  // Writes that back off after a 429, and those that began behind them, oldest first. Each
  // success sends one of them at once, and each tick at most one more.
  final SequencedSet<Call> refusedCalls = new LinkedHashSet<>();

  private final Map<String, CallSequence> sequencesByJob = new HashMap<>();
  private int nextRouteIndex;
  final AtomicLong retryCount = new AtomicLong();
  final AtomicLong hedgeCount = new AtomicLong();
  final AtomicLong overloadedCount = new AtomicLong();
  final AtomicLong unavailableCount = new AtomicLong();

  /** {@code clock} returns monotonic nanoseconds that are not negative. */
  Dispatcher(
      List<ServerRoute> routes,
      Duration timeout,
      Duration minHedgeDelay,
      LongSupplier clock,
      RandomGenerator random) {
    this.routes = routes;
    this.timeout = timeout;
    this.hedgePolicy = new HedgePolicy(minHedgeDelay);
    this.clock = clock;
    this.random = random;
    this.nextRouteIndex = random.nextInt(routes.size());
  }

  /** Completes {@code result} with a successful reply or a {@link TillerException}. */
  void start(
      ApiRequest<?> request, @Nullable String idempotencyKey, CompletableFuture<HttpReply> result) {
    var call = new Call(this, request, idempotencyKey, result);
    if (activeCalls.size() >= MAX_ACTIVE_CALLS) {
      call.failCall(
          "the client already has %d requests in flight".formatted(MAX_ACTIVE_CALLS), false);
      return;
    }
    activeCalls.add(call);
    String orderingKey = request.getOrderingKey();
    if (orderingKey == null) {
      call.release(null);
    } else {
      sequencesByJob.computeIfAbsent(orderingKey, CallSequence::new).addCall(call);
    }
  }

  /** Runs the timers. Call it every few milliseconds while calls are active. */
  void handleTimers() {
    long nowNanos = clock.getAsLong();
    routes.forEach(route -> route.probeIfDue(nowNanos));
    for (Call call : List.copyOf(activeCalls)) {
      call.handleTimers(nowNanos);
    }
    if (!refusedCalls.isEmpty()) {
      refusedCalls.getFirst().retryIfDue(nowNanos);
    }
  }

  int getActiveCallCount() {
    return activeCalls.size();
  }

  ClientStatistics getStatistics() {
    return new ClientStatistics(
        retryCount.get(), hedgeCount.get(), overloadedCount.get(), unavailableCount.get());
  }

  void failAll(String reason) {
    // Newest first, so that no end of a call sends its successor.
    List.copyOf(activeCalls)
        .reversed()
        .forEach(call -> call.failCall(reason, call.mayTakeEffect()));
  }

  boolean tryAcquireRetry(long nowNanos) {
    return !areAllRoutesAvoided() || outageRetryTokens.tryAcquire(nowNanos);
  }

  /** Forgets {@code call}, and lets the later changes of its job continue. */
  void removeCall(Call call, boolean outcomeUnknown) {
    refusedCalls.remove(call);
    if (activeCalls.remove(call) && call.sequence != null) {
      call.sequence.removeCall(call, outcomeUnknown);
      if (call.sequence.isEmpty()) {
        sequencesByJob.remove(call.sequence.orderingKey, call.sequence);
      }
    }
  }

  private boolean areAllRoutesAvoided() {
    for (ServerRoute route : routes) {
      if (!route.isAvoided()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the next server in turn that has no attempt of {@code call} in flight. */
  @Nullable ServerRoute selectRoute(Call call, boolean includeAvoided) {
    for (int i = 0; i < routes.size(); i++) {
      ServerRoute route = routes.get(nextRouteIndex);
      nextRouteIndex = (nextRouteIndex + 1) % routes.size();
      if ((includeAvoided || !route.isAvoided()) && !call.isInFlightOn(route)) {
        return route;
      }
    }
    return null;
  }
}
