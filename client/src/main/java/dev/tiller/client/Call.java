package dev.tiller.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.model.Problem;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;

/**
 * One request, through all its attempts. An attempt is live while the client expects its server to
 * answer; the sequence sends a call again whenever it has no live attempt.
 */
final class Call {
  private static final int PREDECESSOR_UNKNOWN_STATUS = 424;

  /** Increases in the order of submission. */
  final long number;

  final RequestFlow flow;
  final CallSequence sequence;
  private final Dispatcher dispatcher;
  private final ApiRequest<?> request;
  private final CompletableFuture<HttpReply> result;
  private final long startNanos;
  private final long serverTimeNanos;
  private final Attempts attempts;
  private final CertificateFailures certificateFailures = new CertificateFailures();
  private final CallEffects effects = new CallEffects();
  private final Backoff backoff;
  private @Nullable String idempotencyKey;

  /** The request as it is sent under the current key, which may name a predecessor. */
  private @Nullable ApiRequest<?> sentRequest;

  /** The predecessor's key for which the cluster has refused this call. */
  private @Nullable String refusedPredecessorKey;

  /** The cause of a resend that the budget has paid for, and that waits for the window. */
  private RetryBudget.@Nullable Cause chargedCause;

  private boolean sent;
  private boolean queued;
  private boolean occupiesWindow;
  private boolean finished;
  private boolean behindUnknownOutcome;
  private @Nullable ServerSearch search;

  /** How long servers may have worked on the attempts that have ended. */
  private long endedAttemptNanos;

  /** The longest time that a server took to report that a registry is unavailable, or 0. */
  private long registryFailureNanos;

  private @Nullable AttemptFailure lastFailure;

  /** One server's refusal, with which the call fails unless an attempt in flight succeeds. */
  private @Nullable AttemptFailure pendingRefusal;

  /** When the oldest attempt that may take effect was sent. */
  private long keySentNanos;

  Call(
      Dispatcher dispatcher,
      long number,
      ApiRequest<?> request,
      @Nullable String idempotencyKey,
      RequestFlow flow,
      CallSequence sequence,
      CompletableFuture<HttpReply> result) {
    this.dispatcher = dispatcher;
    this.number = number;
    this.request = request;
    this.idempotencyKey = idempotencyKey;
    this.flow = flow;
    this.sequence = sequence;
    this.result = result;
    this.startNanos = dispatcher.clock.getAsLong();
    this.serverTimeNanos = request.getServerTime().toNanos();
    this.attempts = new Attempts(this, dispatcher, request);
    this.backoff = new Backoff(dispatcher.random);
  }

  boolean isFinished() {
    return finished;
  }

  @Nullable ServerSearch findSearch() {
    return search;
  }

  boolean isInFlight() {
    return !attempts.inFlight.isEmpty();
  }

  boolean mayTakeEffect() {
    return request.write && (effects.mayTakeEffect() || isInFlight());
  }

  private boolean hasOutstandingAttempt() {
    return isInFlight() || effects.mayArrive() || effects.mayHaveBeenRepeated();
  }

  /** Returns the server of the newest live attempt, or null. */
  @Nullable ServerRoute findLiveRoute() {
    Attempt live = attempts.findLiveAttempt();
    return live == null ? null : live.route;
  }

  void abandonAttempt(ServerRoute route) {
    attempts.abandonAttempt(route);
  }

  /** Gives this call a live attempt, unless it has to wait. {@code predecessor} has one. */
  boolean trySend(@Nullable Call predecessor, boolean admitted) {
    long nowNanos = dispatcher.clock.getAsLong();
    ServerRoute route = predecessor == null ? null : predecessor.findLiveRoute();
    if (queued
        || finished
        || pendingRefusal != null
        || (predecessor != null
            && (route == null || route.isAvoided() || !mayFollow(predecessor)))) {
      return false;
    }
    if (sent && chargedCause == null) {
      chargedCause = backoff.tryAcquireResend(dispatcher, nowNanos);
      if (chargedCause == null) {
        return false;
      }
    }
    // Successors that are in flight must not occupy the slot that their predecessor needs.
    if (isWindowed()
        && !(admitted || occupiesWindow || flow.window.isOpen())
        && !(sent && sequence.hasSuccessorInFlight(this))) {
      queued = true;
      flow.window.enqueueCall(this, nowNanos);
      return false;
    }
    RetryBudget.Cause cause = chargedCause;
    chargedCause = null;
    if (sentRequest == null) {
      sentRequest =
          predecessor == null
              ? request
              : request.withPredecessor(Objects.requireNonNull(predecessor.idempotencyKey));
    }
    if (predecessor == null) {
      attempts.inFlight.forEach(replaced -> sequence.abandonRoute(replaced.route));
    }
    sendAttempt(route == null ? attempts.selectRoute(nowNanos) : route, cause, nowNanos);
    return true;
  }

  /** A refusal for the predecessor is final for a key, so only a generated key may risk one. */
  private boolean mayFollow(Call predecessor) {
    return sentRequest != null
        || (request.getIdempotencyKey() == null
            && request.getPredecessorKey() == null
            && !Objects.equals(predecessor.idempotencyKey, refusedPredecessorKey));
  }

  /** A request that is slow by design would occupy its slot without loading the cluster. */
  boolean isWindowed() {
    return request.write && serverTimeNanos == 0;
  }

  void handleDequeue() {
    queued = false;
    if (!finished) {
      sequence.sendReadyCalls(this);
    }
  }

  private void sendAttempt(
      ServerRoute route, RetryBudget.@Nullable Cause resendCause, long nowNanos) {
    Attempt existing = attempts.findAttempt(route);
    if (existing != null) {
      existing.abandoned = false;
      return;
    }
    if (sent) {
      (isInFlight() ? dispatcher.hedgeCount : dispatcher.retryCount).incrementAndGet();
    } else {
      dispatcher.recordFirstAttempt(this);
    }
    if (!mayTakeEffect()) {
      keySentNanos = nowNanos;
    }
    var attempt = new Attempt(this, route, nowNanos, resendCause, !sequence.isFirst(this));
    sent = true;
    attempts.inFlight.add(attempt);
    updateWindowSlot();
    route.transport.sendRequest(Objects.requireNonNull(sentRequest), idempotencyKey, attempt);
  }

  /** Returns 0 unless an attempt other than the newest may take effect. */
  long getKeyAgeMillis() {
    if (request.getKeyAge().isPositive()) {
      return request.getKeyAge().plusNanos(dispatcher.clock.getAsLong() - startNanos).toMillis();
    }
    return request.write && (effects.mayTakeEffect() || attempts.inFlight.size() > 1)
        ? TimeUnit.NANOSECONDS.toMillis(dispatcher.clock.getAsLong() - keySentNanos)
        : 0;
  }

  /** Returns the time until the latest end of this call, when all its attempts expire. */
  long getTimeoutMillis() {
    long elapsedNanos = dispatcher.clock.getAsLong() - startNanos;
    return TimeUnit.NANOSECONDS.toMillis(
        Math.max(0, dispatcher.timeout.toNanos() + serverTimeNanos - elapsedNanos));
  }

  private void updateWindowSlot() {
    boolean needsSlot = isWindowed() && isInFlight() && !finished;
    if (needsSlot && !occupiesWindow) {
      flow.window.acquireSlot(request);
    } else if (!needsSlot && occupiesWindow) {
      flow.window.releaseSlot(request);
    }
    occupiesWindow = needsSlot;
  }

  /** An earlier change may still take effect, so this one is not sent without a predecessor. */
  void markBehindUnknownOutcome() {
    behindUnknownOutcome = true;
    if (sentRequest == null) {
      failCall(
          "%s was refused: an earlier change of the job has an unknown outcome".formatted(request),
          false);
    }
  }

  /** Is false for every later call too, and then {@link #checkDeadline} does nothing. */
  boolean mayHaveExpired(long nowNanos) {
    return nowNanos - startNanos >= dispatcher.timeout.toNanos() / 4 * 3;
  }

  void checkDeadline(long nowNanos) {
    if (finished) {
      return;
    }
    long remainingNanos = getRemainingNanos(nowNanos);
    if (remainingNanos <= 0 && search != null) {
      finishSearch(search.fallbackReply);
    } else if (remainingNanos <= 0) {
      failCall(
          "%s timed out after %d ms: %s%s"
              .formatted(
                  request,
                  dispatcher.timeout.plusNanos(getExtensionNanos()).toMillis(),
                  getLastFailure().message(),
                  certificateFailures.isEmpty()
                      ? ""
                      : "; a TLS handshake failed, so check the CA certificate (TILLER_CA_FILE)"),
          mayTakeEffect());
    } else if (request.write
        && !hasOutstandingAttempt()
        && remainingNanos < dispatcher.timeout.toNanos() / 4
        && (dispatcher.pool.hasHealthyRoute() || !sequence.isFirst(this))) {
      // Sent this late, it would probably time out with an unknown outcome.
      failAsRefused();
    }
    if (finished) {
      sequence.sendReadyCalls();
    }
  }

  private long getRemainingNanos(long nowNanos) {
    return startNanos + dispatcher.timeout.toNanos() + getExtensionNanos() - nowNanos;
  }

  /** {@link #serverTimeNanos} extends the timeout only as far as a server may have the request. */
  private long getExtensionNanos() {
    return effects.mayArrive()
            || attempts.inFlight.stream().anyMatch(attempt -> attempt.route.transport.isConnected())
        ? serverTimeNanos
        : Math.min(serverTimeNanos, endedAttemptNanos);
  }

  void handleTimers(long nowNanos) {
    // A call that waits for its predecessor says nothing about its server.
    if (finished || !sequence.isFirst(this)) {
      return;
    }
    Attempt live = attempts.findLiveAttempt();
    if (live != null) {
      attempts.probeIfLate(live, nowNanos);
      hedgeIfDue(live, nowNanos);
    } else if (registryFailureNanos > 0
        && !hasOutstandingAttempt()
        && getRemainingNanos(nowNanos) < registryFailureNanos * 3 / 2) {
      failAsRefused();
    }
    sequence.sendReadyCalls();
  }

  private void hedgeIfDue(Attempt attempt, long nowNanos) {
    Attempt latest = attempts.inFlight.getLast();
    RetryBudget.Cause cause =
        flow.hedgePolicy.findHedgeCause(latest, attempts.getWaitStartNanos(latest), nowNanos);
    // Attempts on a majority include one on a healthy server.
    if (cause == null
        || pendingRefusal != null
        || registryFailureNanos > 0
        || attempts.inFlight.size() > Math.max(1, dispatcher.pool.routes.size() / 2)) {
      return;
    }
    ServerRoute route =
        dispatcher.pool.selectHedgeRoute(
            other -> attempts.isInFlightOn(other) || (search != null && !search.isRemaining(other)),
            flow.hedgePolicy::getNewestAnsweredNanos);
    if (route == null) {
      return;
    }
    cause = route.isAvoided() ? RetryBudget.Cause.SPECULATION : cause;
    if (dispatcher.retryBudget.tryAcquire(cause, nowNanos)) {
      if (cause == RetryBudget.Cause.DELAY) {
        sequence.abandonRoute(attempt.route);
      }
      sendAttempt(route, cause, nowNanos);
    }
  }

  void recordAmbiguousRefusal(Attempt attempt) {
    if (attempts.inFlight.contains(attempt)) {
      effects.recordAmbiguousRefusal();
    }
  }

  void handleReply(Attempt attempt, HttpReply reply) {
    // An attempt is missing if it had a key that the cluster has refused.
    if (!attempts.inFlight.remove(attempt)) {
      return;
    }
    updateWindowSlot();
    long nowNanos = dispatcher.clock.getAsLong();
    endedAttemptNanos += nowNanos - attempt.sentNanos;
    if (reply.status() == 429 || reply.status() >= 500) {
      handleTransientProblem(attempt, reply, nowNanos);
    } else {
      attempt.route.recordPreference(reply);
      attempts.recordAnswer(attempt, nowNanos);
      if (!finished) {
        handleAnswer(attempt, reply);
      }
    }
    sendReadyCalls();
  }

  private void handleTransientProblem(Attempt attempt, HttpReply reply, long nowNanos) {
    Problem problem = recordProblem(attempt, reply);
    int status = reply.status();
    if (status == 429 || status == 503) {
      (status == 429 ? dispatcher.overloadedCount : dispatcher.unavailableCount).incrementAndGet();
    }
    if ((status == 429 || status == 503) && problem.field() != null) {
      effects.recordRequestRefusal();
      // The cause is what the field names, such as an image's registry. The server is healthy.
      registryFailureNanos = Math.max(registryFailureNanos, nowNanos - attempt.sentNanos + 1);
      // The other attempts are likely to end the same way, so wait for them.
      attempts.inFlight.forEach(other -> other.abandoned = false);
      backoff.recordOwnRefusal(nowNanos);
    } else if (status == 429) {
      flow.lastFailure = Objects.requireNonNull(lastFailure);
      if (isWindowed() && !backoff.hasOwnRefusals()) {
        flow.window.recordRefusal(attempt.sentNanos, nowNanos);
      }
      backoff.recordOverload(nowNanos);
    } else if (AttemptFailure.isForeign(problem)) {
      recordServerFailure(attempt, nowNanos);
    } else if (status == 500) {
      pendingRefusal = new AttemptFailure(problem.detail(), problem);
    } else if (status == 502) {
      // Only logs and exec get this, and no other write depends on their order.
      failCall(problem.detail(), mayTakeEffect());
    } else {
      recordServerFailure(attempt, nowNanos);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void handleAnswer(Attempt attempt, HttpReply reply) {
    int status = reply.status();
    if (Api.isServerSpecific(request, reply)) {
      if (search == null) {
        search = new ServerSearch(dispatcher.pool.routes, reply);
      }
      search.removeRoute(attempt.route);
      return;
    } else if (status < 300) {
      finishCall(false);
      result.complete(reply);
      return;
    }
    Problem problem = recordProblem(attempt, reply);
    effects.recordRefusal(status);
    if (status == PREDECESSOR_UNKNOWN_STATUS && sentRequest != request) {
      replaceKey();
    } else if (reply.headers().contains(ApiHeaders.FINAL_REFUSAL, "true")) {
      pendingRefusal = null;
      failCall(problem.detail(), false);
    } else {
      pendingRefusal = new AttemptFailure(problem.detail(), problem);
    }
  }

  private void finishSearch(HttpReply fallbackReply) {
    if (fallbackReply.status() < 300) {
      finishCall(false);
      result.complete(fallbackReply);
    } else {
      Problem problem = AttemptFailure.parseProblem(fallbackReply);
      pendingRefusal = new AttemptFailure(problem.detail(), problem);
      failCall(problem.detail(), mayTakeEffect());
    }
  }

  /** The cluster has refused this key for good, so the call waits to start again with another. */
  private void replaceKey() {
    attempts.inFlight.clear();
    updateWindowSlot();
    effects.recordRefusedKey();
    refusedPredecessorKey = Objects.requireNonNull(sentRequest).getPredecessorKey();
    sentRequest = null;
    idempotencyKey =
        UUID.nameUUIDFromBytes(Objects.requireNonNull(idempotencyKey).getBytes(UTF_8)).toString();
    if (behindUnknownOutcome) {
      markBehindUnknownOutcome();
    }
  }

  void handleFailure(Attempt attempt, Throwable cause, boolean transmitted) {
    if (!attempts.inFlight.remove(attempt)) {
      return;
    }
    updateWindowSlot();
    long nowNanos = dispatcher.clock.getAsLong();
    effects.recordEndedAttempt(transmitted, transmitted && request.write);
    endedAttemptNanos += transmitted ? nowNanos - attempt.sentNanos : 0;
    if (lastFailure == null || lastFailure.problem() == null) {
      lastFailure = AttemptFailure.fromException(attempt.route, cause);
    }
    certificateFailures.recordFailure(attempt.route, cause);
    if (certificateFailures.indicatesWrongCa(dispatcher.pool.routes) && !effects.mayArrive()) {
      failCall(
          "TLS handshake failed; check the CA certificate (TILLER_CA_FILE): %s: %s"
              .formatted(attempt.route.name, ExceptionUtils.getRootCause(cause).getMessage()),
          request.write
              && (effects.mayTakeEffect()
                  || attempts.inFlight.stream()
                      .anyMatch(other -> other.route.transport.mayHaveSent(other))));
    } else {
      recordServerFailure(attempt, nowNanos);
    }
    sendReadyCalls();
  }

  private void recordServerFailure(Attempt attempt, long nowNanos) {
    // Calls that are never sent report this failure, so it must not be this request's own refusal.
    if (lastFailure != null && lastFailure.isOfServer()) {
      flow.lastFailure = lastFailure;
    }
    // The failure of an attempt from before the server's last avoidance is already accounted for.
    if (attempt.sentNanos >= attempt.route.getAvoidedNanos()) {
      dispatcher.pool.markFailed(attempt.route, nowNanos);
    }
    backoff.recordServerFailure(nowNanos);
    if (search != null) {
      search.recordFailure(attempt.route);
      if (search.isRemaining(attempt.route)) {
        backoff.recordOwnRefusal(nowNanos);
      }
    }
  }

  private void sendReadyCalls() {
    if (!finished && search != null && search.isExhausted()) {
      finishSearch(search.fallbackReply);
    }
    if (pendingRefusal != null && !(request.write && hasOutstandingAttempt())) {
      failCall(pendingRefusal.message(), mayTakeEffect());
    }
    sequence.sendReadyCalls();
    flow.window.sendQueuedCalls();
  }

  private Problem recordProblem(Attempt attempt, HttpReply reply) {
    Problem problem = AttemptFailure.parseProblem(reply);
    lastFailure = new AttemptFailure(attempt.route.name + ": " + problem.detail(), problem);
    effects.recordEndedAttempt(
        problem.outcome() == Problem.Outcome.UNKNOWN,
        request.write && reply.status() >= 500 && AttemptFailure.isForeign(problem));
    return problem;
  }

  private AttemptFailure getLastFailure() {
    if (pendingRefusal != null) {
      return pendingRefusal;
    }
    return lastFailure != null ? lastFailure : sent ? AttemptFailure.NO_RESPONSE : flow.lastFailure;
  }

  private void failAsRefused() {
    failCall("%s was refused: %s".formatted(request, getLastFailure().message()), mayTakeEffect());
  }

  void failCall(String message, boolean outcomeUnknown) {
    if (!finished) {
      // A server continues a write or a plan for as long as its stream is open.
      attempts.inFlight.forEach(attempt -> attempt.route.transport.cancelRequest(attempt));
      finishCall(outcomeUnknown);
      result.completeExceptionally(
          new TillerException(message, getLastFailure().problem(), outcomeUnknown));
    }
  }

  private void finishCall(boolean outcomeUnknown) {
    finished = true;
    updateWindowSlot();

    dispatcher.removeCall(this, outcomeUnknown);
  }
}
