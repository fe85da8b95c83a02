package dev.tiller.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Problem;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** One request, through all its attempts. Confined to the thread of its dispatcher. */
final class Call {
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(40);
  private static final long MAX_UNAVAILABLE_BACKOFF_NANOS = MILLISECONDS.toNanos(300);
  private static final long MAX_OVERLOAD_BACKOFF_NANOS = MILLISECONDS.toNanos(2000);
  private static final int PREDECESSOR_UNKNOWN_STATUS = 424;

  private final Dispatcher dispatcher;
  private final ApiRequest<?> request;
  private @Nullable String idempotencyKey;
  // The request as it is sent, which may name a predecessor.
  private ApiRequest<?> sentRequest;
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

  // The rest concerns the order of one job's changes.
  @Nullable CallSequence sequence;
  private boolean released;
  private boolean behindUnknownOutcome;
  private @Nullable Attempt followedAttempt;

  Call(
      Dispatcher dispatcher,
      ApiRequest<?> request,
      @Nullable String idempotencyKey,
      CompletableFuture<HttpReply> result) {
    this.dispatcher = dispatcher;
    this.request = request;
    this.sentRequest = request;
    this.idempotencyKey = idempotencyKey;
    this.result = result;
    this.deadlineNanos =
        dispatcher.clock.getAsLong()
            + dispatcher.timeout.toNanos()
            + request.getServerTime().toNanos();
  }

  /** Lets the first attempt be sent, behind {@code predecessor} if that is not null. */
  void release(@Nullable Call predecessor) {
    released = true;
    sentRequest =
        predecessor == null
            ? request
            : request.withPredecessor(Objects.requireNonNull(predecessor.idempotencyKey));
    if (request.write && !dispatcher.refusedCalls.isEmpty()) {
      lastProblem = dispatcher.refusedCalls.getFirst().lastProblem;
      lastFailure = dispatcher.refusedCalls.getFirst().lastFailure;
      backOffFromOverload();
    } else if (predecessor == null) {
      sendToAnyServer();
    }
  }

  boolean isReleased() {
    return released;
  }

  /**
   * Sends this call to the server of {@code predecessor}'s latest attempt, so that the two arrive
   * in order. Returns false if it has to wait.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean followCall(Call predecessor) {
    // A refusal for the predecessor is final for a key, so only a generated key may risk one.
    boolean mayRelease =
        request.getIdempotencyKey() == null
            && request.getPredecessorKey() == null
            && !Objects.equals(predecessor.idempotencyKey, sentRequest.getPredecessorKey());
    if (predecessor.inFlight.isEmpty() || (!released && !mayRelease)) {
      return false;
    }
    if (!released) {
      release(predecessor);
    }
    Attempt latest = predecessor.inFlight.getLast();
    if (latest != followedAttempt && !dispatcher.refusedCalls.contains(this)) {
      followedAttempt = latest;
      if (!isInFlightOn(latest.route)) {
        retryDueNanos = Long.MAX_VALUE;
        transmitAttempt(latest.route);
      }
    }
    return true;
  }

  /** An earlier change may still take effect, so this one is not sent without a predecessor. */
  void markBehindUnknownOutcome() {
    behindUnknownOutcome = true;
    if (!released) {
      failCall(
          "%s was refused: an earlier change of the job has an unknown outcome".formatted(request),
          false);
    }
  }

  /** The cluster has refused this key for good, so the call waits to start again with another. */
  private void handleUnknownPredecessor() {
    inFlight.clear();
    dispatcher.refusedCalls.remove(this);
    endedAttemptMayTakeEffect = false;
    retryDueNanos = Long.MAX_VALUE;
    followedAttempt = null;
    released = false;
    idempotencyKey = UUID.randomUUID().toString();
    dispatcher.retryCount.incrementAndGet();
    if (behindUnknownOutcome) {
      markBehindUnknownOutcome();
    } else {
      Objects.requireNonNull(sequence).sendReadyCalls();
    }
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
    ServerRoute route = dispatcher.selectRoute(this, false);
    route = route == null ? dispatcher.selectRoute(this, true) : route;
    if (route != null) {
      sendAttempt(route);
    }
  }

  private void sendAttempt(ServerRoute route) {
    transmitAttempt(route);
    if (sequence != null) {
      sequence.sendReadyCalls();
    }
  }

  private void transmitAttempt(ServerRoute route) {
    var attempt = new Attempt(this, route, dispatcher.clock.getAsLong());
    inFlight.add(attempt);
    route.transport.sendRequest(sentRequest, idempotencyKey, attempt);
  }

  void handleTimers(long nowNanos) {
    if (!dispatcher.activeCalls.contains(this)) {
      return;
    }
    if (nowNanos >= deadlineNanos) {
      inFlight.forEach(attempt -> attempt.route.markAvoided(nowNanos));
      failCall(
          "%s timed out after %d ms: %s"
              .formatted(
                  request,
                  dispatcher.timeout.plus(request.getServerTime()).toMillis(),
                  lastFailure),
          mayTakeEffect());
    } else if (released && retryDueNanos == Long.MAX_VALUE) {
      // A call that waits for its predecessor says nothing about its server.
      if (!inFlight.isEmpty() && (sequence == null || sequence.isFirst(this))) {
        hedgeIfDue(inFlight.getLast(), nowNanos);
      }
    } else if (released && !dispatcher.refusedCalls.contains(this)) {
      retryIfDue(nowNanos);
    } else if (inFlight.isEmpty() && deadlineNanos - nowNanos < dispatcher.timeout.toNanos() / 4) {
      // Sent this late, it would probably time out with an unknown outcome.
      failCall("%s was refused: %s".formatted(request, lastFailure), mayTakeEffect());
    }
  }

  void retryIfDue(long nowNanos) {
    if (nowNanos >= retryDueNanos && dispatcher.tryAcquireRetry(nowNanos)) {
      retryNow();
    }
  }

  void backOffFromOverload() {
    // A server refuses reads separately, so a refused read must not delay the writes.
    if (request.write && dispatcher.activeCalls.contains(this)) {
      dispatcher.refusedCalls.add(this);
    }
    scheduleRetry(MAX_OVERLOAD_BACKOFF_NANOS);
  }

  private void retryNow() {
    dispatcher.refusedCalls.remove(this);
    retryDueNanos = Long.MAX_VALUE;
    dispatcher.retryCount.incrementAndGet();
    sendToAnyServer();
  }

  private void hedgeIfDue(Attempt latest, long nowNanos) {
    long dueNanos = latest.sentNanos + request.getServerTime().toNanos();
    if (latest.overtakenNanos == Long.MAX_VALUE
        && dispatcher.hedgePolicy.hasServedSince(dueNanos)) {
      latest.overtakenNanos = nowNanos;
    }
    if (nowNanos - dueNanos < dispatcher.hedgePolicy.getDelayNanos() * inFlight.size()
        || inFlight.size() == dispatcher.routes.size()) {
      return;
    }
    // The delay is this server's if it has served nothing newer, although another server overtook
    // it and a whole round trip has completed since.
    if (latest.route.newestServedNanos < dueNanos
        && dispatcher.hedgePolicy.hasServedSince(latest.overtakenNanos)) {
      latest.route.markAvoided(nowNanos);
    } else if (!dispatcher.hedgePolicy.tryAcquireToken(nowNanos)) {
      return;
    }
    dispatcher.hedgeCount.incrementAndGet();
    sendToAnyServer();
  }

  @SuppressWarnings("ReferenceEquality")
  private void handleReply(Attempt attempt, HttpReply reply) {
    long nowNanos = dispatcher.clock.getAsLong();
    int status = reply.status();
    if (!inFlight.remove(attempt)) {
      // It had the key that the cluster refused.
      return;
    }
    if (status == 429 || status == 503) {
      (status == 429 ? dispatcher.overloadedCount : dispatcher.unavailableCount).incrementAndGet();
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
    attempt.route.newestServedNanos = Math.max(attempt.route.newestServedNanos, attempt.sentNanos);
    if (request.getServerTime().isZero()) {
      dispatcher.hedgePolicy.recordServed(attempt.sentNanos, nowNanos);
    }
    if (!dispatcher.activeCalls.contains(this)) {
      return;
    }
    for (Attempt other : inFlight) {
      if (other.sentNanos < attempt.sentNanos && other.route.newestServedNanos < other.sentNanos) {
        other.route.markAvoided(nowNanos);
      }
    }
    if (status < 300) {
      dispatcher.removeCall(this, false);
      if (!dispatcher.refusedCalls.isEmpty()) {
        dispatcher.refusedCalls.getFirst().retryNow();
      }
      result.complete(reply);
    } else if (status == PREDECESSOR_UNKNOWN_STATUS && sentRequest != request) {
      recordProblem(attempt, reply);
      handleUnknownPredecessor();
    } else if (status == 410 && ++goneCount < dispatcher.routes.size()) {
      // A server that has loaded a snapshot retains fewer events than the others.
      sendToAnyServer();
    } else {
      // Any other refusal is the same for every attempt with this idempotency key, but a token
      // can have been revoked, or have expired, after an earlier attempt took effect.
      failCall(recordProblem(attempt, reply).detail(), status == 401 && mayTakeEffect());
    }
  }

  private void handleFailure(Attempt attempt, Throwable cause, boolean sent) {
    if (!inFlight.remove(attempt)) {
      return;
    }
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
    if (certificateFailureCount >= dispatcher.routes.size()) {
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

  /** Retries at once while a server is left that has not failed, and otherwise after a backoff. */
  private void retryElsewhere(ServerRoute failed) {
    failed.markAvoided(dispatcher.clock.getAsLong());
    if (!dispatcher.activeCalls.contains(this)
        || inFlight.stream().anyMatch(other -> !other.route.isAvoided())) {
      return;
    }
    ServerRoute route = dispatcher.selectRoute(this, false);
    if (route == null) {
      scheduleRetry(MAX_UNAVAILABLE_BACKOFF_NANOS);
    } else {
      dispatcher.retryCount.incrementAndGet();
      sendAttempt(route);
    }
  }

  private void scheduleRetry(long maxBackoffNanos) {
    long backoffNanos =
        Math.min(MIN_BACKOFF_NANOS << Math.min(backoffCount++, 10), maxBackoffNanos);
    retryDueNanos =
        dispatcher.clock.getAsLong() + dispatcher.random.nextLong(backoffNanos / 2, backoffNanos);
  }

  void failCall(String message, boolean outcomeUnknown) {
    dispatcher.removeCall(this, outcomeUnknown);
    result.completeExceptionally(new TillerException(message, lastProblem, outcomeUnknown));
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
