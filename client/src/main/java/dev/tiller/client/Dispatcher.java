package dev.tiller.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Problem;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Spreads requests over the servers, and retries and hedges them. Confined to one thread. */
final class Dispatcher {
  private static final int MAX_ACTIVE_CALLS = 100_000;
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(40);
  private static final long MAX_UNAVAILABLE_BACKOFF_NANOS = MILLISECONDS.toNanos(300);
  private static final long MAX_OVERLOAD_BACKOFF_NANOS = MILLISECONDS.toNanos(2000);

  /** While every server is avoided, the other retries wait for a readiness probe to pass. */
  private static final int OUTAGE_RETRIES_PER_SECOND = 20;

  private final List<ServerRoute> routes;
  private final Duration timeout;
  private final LongSupplier clock;
  private final RandomGenerator random;
  private final HedgePolicy hedgePolicy;
  private final TokenBucket outageRetryTokens = new TokenBucket(OUTAGE_RETRIES_PER_SECOND, 0);
  private final Set<Call> activeCalls = new LinkedHashSet<>();

  // Writes that back off after a 429, and those that began behind them, oldest first. Each
  // success sends one of them at once, and each tick at most one more.
  private final SequencedSet<Call> refusedCalls = new LinkedHashSet<>();

  private int nextRouteIndex;
  private final AtomicLong retryCount = new AtomicLong();
  private final AtomicLong hedgeCount = new AtomicLong();
  private final AtomicLong overloadedCount = new AtomicLong();
  private final AtomicLong unavailableCount = new AtomicLong();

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
    var call = new Call(request, idempotencyKey, result);
    if (activeCalls.size() >= MAX_ACTIVE_CALLS) {
      call.failCall(
          "the client already has %d requests in flight".formatted(MAX_ACTIVE_CALLS), false);
      return;
    }
    activeCalls.add(call);
    if (request.write && !refusedCalls.isEmpty()) {
      call.lastProblem = refusedCalls.getFirst().lastProblem;
      call.lastFailure = refusedCalls.getFirst().lastFailure;
      call.backOffFromOverload();
    } else {
      call.sendToAnyServer();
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
    List.copyOf(activeCalls).forEach(call -> call.failCall(reason, call.mayTakeEffect()));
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
  private @Nullable ServerRoute selectRoute(Call call, boolean includeAvoided) {
    for (int i = 0; i < routes.size(); i++) {
      ServerRoute route = routes.get(nextRouteIndex);
      nextRouteIndex = (nextRouteIndex + 1) % routes.size();
      if ((includeAvoided || !route.isAvoided()) && !call.isInFlightOn(route)) {
        return route;
      }
    }
    return null;
  }

  private static Problem parseProblem(HttpReply reply) {
    try {
      Problem problem = ApiJson.MAPPER.readValue(reply.body(), Problem.class);
      if (problem != null && problem.detail() != null && problem.outcome() != null) {
        return problem;
      }
    } catch (JacksonException _) {
      // The reply is not Tiller's, for example a proxy's; it is described below.
    }
    return new Problem(
        "about:blank",
        "Unexpected response",
        reply.status(),
        "HTTP status %d without a problem document".formatted(reply.status()),
        reply.status() < 500 ? Problem.Outcome.REFUSED : Problem.Outcome.UNKNOWN,
        null);
  }

  /** One request, through all its attempts. */
  private final class Call {
    private final ApiRequest<?> request;
    private final @Nullable String idempotencyKey;
    private final CompletableFuture<HttpReply> result;
    private final long deadlineNanos;
    private final List<Attempt> inFlight = new ArrayList<>(2);
    private long retryDueNanos = Long.MAX_VALUE;
    private int backoffCount;
    private int certificateFailureCount;
    private int goneCount;
    private boolean endedAttemptMayTakeEffect;
    private @Nullable Problem lastProblem;
    private String lastFailure = "no server responded";

    Call(
        ApiRequest<?> request,
        @Nullable String idempotencyKey,
        CompletableFuture<HttpReply> result) {
      this.request = request;
      this.idempotencyKey = idempotencyKey;
      this.result = result;
      this.deadlineNanos = clock.getAsLong() + timeout.toNanos() + request.serverTime.toNanos();
    }

    boolean isInFlightOn(ServerRoute route) {
      for (Attempt attempt : inFlight) {
        if (attempt.route == route) {
          return true;
        }
      }
      return false;
    }

    boolean mayTakeEffect() {
      return request.write && (endedAttemptMayTakeEffect || !inFlight.isEmpty());
    }

    void sendToAnyServer() {
      ServerRoute route = selectRoute(this, false);
      route = route == null ? selectRoute(this, true) : route;
      if (route != null) {
        sendAttempt(route);
      }
    }

    void sendAttempt(ServerRoute route) {
      var attempt = new Attempt(this, route, clock.getAsLong());
      inFlight.add(attempt);
      route.transport.sendRequest(request, idempotencyKey, attempt);
    }

    void handleTimers(long nowNanos) {
      if (nowNanos >= deadlineNanos) {
        inFlight.forEach(attempt -> attempt.route.markAvoided(nowNanos));
        failCall(
            "%s timed out after %d ms: %s"
                .formatted(request, timeout.plus(request.serverTime).toMillis(), lastFailure),
            mayTakeEffect());
      } else if (retryDueNanos == Long.MAX_VALUE) {
        if (!inFlight.isEmpty()) {
          hedgeIfDue(inFlight.getLast(), nowNanos);
        }
      } else if (!refusedCalls.contains(this)) {
        retryIfDue(nowNanos);
      } else if (inFlight.isEmpty() && deadlineNanos - nowNanos < timeout.toNanos() / 4) {
        // Sent this late, it would probably time out with an unknown outcome.
        failCall("%s was refused: %s".formatted(request, lastFailure), mayTakeEffect());
      }
    }

    void retryIfDue(long nowNanos) {
      if (nowNanos >= retryDueNanos
          && (!areAllRoutesAvoided() || outageRetryTokens.tryAcquire(nowNanos))) {
        retryNow();
      }
    }

    void backOffFromOverload() {
      // A server refuses reads separately, so a refused read must not delay the writes.
      if (request.write && activeCalls.contains(this)) {
        refusedCalls.add(this);
      }
      scheduleRetry(MAX_OVERLOAD_BACKOFF_NANOS);
    }

    private void retryNow() {
      refusedCalls.remove(this);
      retryDueNanos = Long.MAX_VALUE;
      retryCount.incrementAndGet();
      sendToAnyServer();
    }

    private void hedgeIfDue(Attempt latest, long nowNanos) {
      long dueNanos = latest.sentNanos + request.serverTime.toNanos();
      if (latest.overtakenNanos == Long.MAX_VALUE && hedgePolicy.hasServedSince(dueNanos)) {
        latest.overtakenNanos = nowNanos;
      }
      if (nowNanos - dueNanos < hedgePolicy.getDelayNanos() * inFlight.size()
          || inFlight.size() == routes.size()) {
        return;
      }
      // The delay is this server's if it has served nothing newer, although another server overtook
      // it and a whole round trip has completed since.
      if (latest.route.newestServedNanos < dueNanos
          && hedgePolicy.hasServedSince(latest.overtakenNanos)) {
        latest.route.markAvoided(nowNanos);
      } else if (!hedgePolicy.tryAcquireToken(nowNanos)) {
        return;
      }
      hedgeCount.incrementAndGet();
      sendToAnyServer();
    }

    void handleReply(Attempt attempt, HttpReply reply) {
      long nowNanos = clock.getAsLong();
      int status = reply.status();
      inFlight.remove(attempt);
      if (status == 429 || status == 503) {
        (status == 429 ? overloadedCount : unavailableCount).incrementAndGet();
      }
      if (status == 429 || status >= 500) {
        Problem problem = recordProblem(attempt, reply);
        if (status == 429) {
          backOffFromOverload();
        } else if (status == 500 || status == 502) {
          failCall(problem.detail(), mayTakeEffect());
        } else {
          retryElsewhere(attempt.route);
        }
        return;
      }
      attempt.route.newestServedNanos =
          Math.max(attempt.route.newestServedNanos, attempt.sentNanos);
      if (request.serverTime.isZero()) {
        hedgePolicy.recordServed(attempt.sentNanos, nowNanos);
      }
      if (!activeCalls.contains(this)) {
        return;
      }
      for (Attempt other : inFlight) {
        if (other.sentNanos < attempt.sentNanos
            && other.route.newestServedNanos < other.sentNanos) {
          other.route.markAvoided(nowNanos);
        }
      }
      if (status < 300) {
        deactivateAttempt();
        if (!refusedCalls.isEmpty()) {
          refusedCalls.getFirst().retryNow();
        }
        result.complete(reply);
      } else if (status == 410 && ++goneCount < routes.size()) {
        // A server that has loaded a snapshot retains fewer events than the others.
        sendToAnyServer();
      } else {
        // Any other refusal is the same for every attempt with this idempotency key, but a token
        // can have been revoked, or have expired, after an earlier attempt took effect.
        failCall(recordProblem(attempt, reply).detail(), status == 401 && mayTakeEffect());
      }
    }

    void handleFailure(Attempt attempt, Throwable cause, boolean sent) {
      inFlight.remove(attempt);
      endedAttemptMayTakeEffect |= sent;
      String message =
          attempt.route.name
              + ": "
              + Objects.requireNonNullElse(cause.getMessage(), cause.toString());
      if (lastProblem == null) {
        lastFailure = message;
      }
      if (ExceptionUtils.indexOfType(cause, CertificateException.class) >= 0) {
        certificateFailureCount++;
      }
      if (certificateFailureCount >= routes.size()) {
        failCall(
            "TLS handshake failed; check the CA certificate (TILLER_CA_FILE): %s: %s"
                .formatted(attempt.route.name, ExceptionUtils.getRootCause(cause).getMessage()),
            mayTakeEffect());
      } else {
        retryElsewhere(attempt.route);
      }
    }

    private Problem recordProblem(Attempt attempt, HttpReply reply) {
      Problem problem = parseProblem(reply);
      lastProblem = problem;
      lastFailure = attempt.route.name + ": " + problem.detail();
      endedAttemptMayTakeEffect |= problem.outcome() == Problem.Outcome.UNKNOWN;
      return problem;
    }

    /**
     * Retries at once while a server is left that has not failed, and otherwise after a backoff.
     */
    private void retryElsewhere(ServerRoute failed) {
      failed.markAvoided(clock.getAsLong());
      if (!activeCalls.contains(this)
          || inFlight.stream().anyMatch(other -> !other.route.isAvoided())) {
        return;
      }
      ServerRoute route = selectRoute(this, false);
      if (route == null) {
        scheduleRetry(MAX_UNAVAILABLE_BACKOFF_NANOS);
      } else {
        retryCount.incrementAndGet();
        sendAttempt(route);
      }
    }

    private void scheduleRetry(long maxBackoffNanos) {
      long backoffNanos =
          Math.min(MIN_BACKOFF_NANOS << Math.min(backoffCount++, 10), maxBackoffNanos);
      retryDueNanos = clock.getAsLong() + random.nextLong(backoffNanos / 2, backoffNanos);
    }

    void failCall(String message, boolean outcomeUnknown) {
      deactivateAttempt();
      result.completeExceptionally(new TillerException(message, lastProblem, outcomeUnknown));
    }

    private void deactivateAttempt() {
      activeCalls.remove(this);
      refusedCalls.remove(this);
    }
  }

  /** One transmission of a request. A losing attempt is left to end, as it cannot be recalled. */
  private static final class Attempt implements Transport.Listener {
    private final Call call;
    private final ServerRoute route;
    private final long sentNanos;

    /** When a later attempt was first seen to have been served. */
    private long overtakenNanos = Long.MAX_VALUE;

    Attempt(Call call, ServerRoute route, long sentNanos) {
      this.call = call;
      this.route = route;
      this.sentNanos = sentNanos;
    }

    @Override
    public void onReply(HttpReply reply) {
      call.handleReply(this, reply);
    }

    @Override
    public void onFailure(Throwable cause, boolean sent) {
      call.handleFailure(this, cause, sent);
    }
  }
}
