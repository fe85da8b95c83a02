package dev.tiller.client;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The attempts of one call that are in flight, and what their timing says about their servers. */
final class Attempts {
  /** Oldest first. */
  final List<Attempt> inFlight = new ArrayList<>(2);

  private final Call call;
  private final Dispatcher dispatcher;
  private final ApiRequest<?> request;
  private final RequestFlow flow;
  private final CallSequence sequence;
  private final long serverTimeNanos;

  Attempts(Call call, Dispatcher dispatcher, ApiRequest<?> request) {
    this.call = call;
    this.dispatcher = dispatcher;
    this.request = request;
    this.flow = call.flow;
    this.sequence = call.sequence;
    this.serverTimeNanos = request.getServerTime().toNanos();
  }

  @Nullable Attempt findLiveAttempt() {
    for (int index = inFlight.size() - 1; index >= 0; index--) {
      Attempt attempt = inFlight.get(index);
      if (!attempt.abandoned && (!attempt.route.isAvoided() || isExemptFromFailover(attempt))) {
        return attempt;
      }
    }
    return null;
  }

  private boolean isExemptFromFailover(Attempt attempt) {
    // In a slow cluster, a resend would join the end of the queue that the attempt may be in.
    return !dispatcher.pool.hasHealthyRoute()
        || call.findSearch() != null
        || dispatcher.clock.getAsLong() - getWaitStartNanos(attempt)
            < flow.hedgePolicy.getLatencyNanos();
  }

  /** Returns since when neither a predecessor nor the request's design explains the wait. */
  long getWaitStartNanos(Attempt attempt) {
    return Math.max(attempt.sentNanos, sequence.getFirstSinceNanos()) + serverTimeNanos;
  }

  @Nullable Attempt findAttempt(ServerRoute route) {
    for (Attempt attempt : inFlight) {
      if (attempt.route.equals(route)) {
        return attempt;
      }
    }
    return null;
  }

  boolean isInFlightOn(ServerRoute route) {
    return findAttempt(route) != null;
  }

  void abandonAttempt(ServerRoute route) {
    Attempt attempt = findAttempt(route);
    if (attempt != null) {
      attempt.abandoned = true;
    }
  }

  ServerRoute selectRoute(long nowNanos) {
    ServerSearch search = call.findSearch();
    if (search != null) {
      return search.selectRoute(this::isInFlightOn);
    }
    ServerRoute answered = sequence.answeredRoute;
    return answered != null
            && !inFlight.isEmpty()
            && !answered.isAvoided()
            && !isInFlightOn(answered)
        ? answered
        : dispatcher.pool.selectRoute(this::isInFlightOn, nowNanos);
  }

  void probeIfLate(Attempt attempt, long nowNanos) {
    long ageNanos = nowNanos - attempt.sentNanos - serverTimeNanos;
    long delayNanos = flow.hedgePolicy.getDelayNanos();
    if (ageNanos >= Math.max(delayNanos, 2 * attempt.probedAgeNanos)) {
      attempt.probedAgeNanos = ageNanos;
      dispatcher.prober.probeRoute(attempt.route, delayNanos, nowNanos);
    }
  }

  void recordAnswer(Attempt attempt, long nowNanos) {
    dispatcher.newestAnsweredNanos = Math.max(dispatcher.newestAnsweredNanos, attempt.sentNanos);
    if (serverTimeNanos == 0) {
      flow.hedgePolicy.recordAnswer(attempt, nowNanos);
    }
    if (request.write
        && dispatcher.pool.isDegraded()
        && attempt.sentNanos > attempt.route.getAvoidedNanos()) {
      dispatcher.pool.restoreRoute(attempt.route, nowNanos);
    }
    if (call.isFinished()) {
      return;
    }
    sequence.answeredRoute = attempt.route;
    if (attempt.behindPredecessor) {
      flow.recordSuccessorLatency(nowNanos - attempt.sentNanos, sequence.size());
    }
    boolean duplicated = false;
    for (Attempt other : inFlight) {
      if (other.sentNanos < attempt.sentNanos) {
        handleLostRace(other, attempt, nowNanos);
      }
      duplicated |= !other.route.isAvoided();
    }
    dispatcher.retryBudget.recordAnswer(duplicated ? null : attempt.resendCause);
    if (call.isWindowed()) {
      flow.window.recordAnswer(request, nowNanos - attempt.sentNanos);
    }
  }

  private void handleLostRace(Attempt loser, Attempt winner, long nowNanos) {
    if (winner.behindPredecessor
        || flow.hedgePolicy.getNewestAnsweredNanos(loser.route) > loser.sentNanos) {
      return;
    }
    // A speculative hedge proves little: after an election, either attempt may be answered first.
    if (!loser.abandoned) {
      sequence.abandonRoute(loser.route);
    } else if (nowNanos - loser.sentNanos > dispatcher.getNegligibleDelayNanos()) {
      dispatcher.pool.markSlow(loser.route, nowNanos);
    }
  }
}
