package dev.tiller.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the answers to comparable requests when an unanswered attempt is duplicated on
 * another server. See journal/client-hedging.md.
 */
final class HedgePolicy {
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(80);

  /** A latency that stays above this is mostly queueing, and varies by several times its mean. */
  private static final long MAX_UNLOADED_LATENCY_NANOS = MILLISECONDS.toNanos(40);

  private static final int QUEUEING_DELAY_FACTOR = 8;

  private final long minDelayNanos;
  private final AnswerHistory history;
  private final Map<ServerRoute, AnswerHistory> historiesByRoute = new HashMap<>();

  HedgePolicy(Duration minDelay) {
    minDelayNanos = minDelay.toNanos();
    history = new AnswerHistory(minDelayNanos, MAX_DELAY_NANOS);
  }

  /** Returns the time after which an attempt is late, however slow the cluster is. */
  long getDelayNanos() {
    return Math.max(minDelayNanos, Math.min(history.getLatencyBoundNanos(), MAX_DELAY_NANOS));
  }

  long getLatencyNanos() {
    return history.getLatencyNanos();
  }

  long getSustainedLatencyNanos() {
    return history.getSustainedLatencyNanos();
  }

  void recordAnswer(Attempt attempt, long nowNanos) {
    history.recordAnswer(attempt, nowNanos);
    getHistory(attempt.route).recordAnswer(attempt, nowNanos);
  }

  long getNewestAnsweredNanos(ServerRoute route) {
    return getHistory(route).getNewestAnsweredNanos();
  }

  /**
   * Returns the cause for a hedge of {@code attempt}, which has waited since {@code startNanos}, or
   * null. While answers arrive in order, the delay is the cluster's, and a hedge would add to it.
   */
  RetryBudget.@Nullable Cause findHedgeCause(Attempt attempt, long startNanos, long nowNanos) {
    if (attempt.overtakenNanos == Long.MAX_VALUE && history.getNewestAnsweredNanos() > startNanos) {
      attempt.overtakenNanos = nowNanos;
    }
    long waitNanos = nowNanos - startNanos;
    if (waitNanos < getDelayNanos()) {
      return null;
    }
    long queueingNanos = history.getSustainedLatencyNanos() - MAX_UNLOADED_LATENCY_NANOS;
    if (attempt.route.newestPassedProbeNanos > attempt.sentNanos
        && waitNanos < QUEUEING_DELAY_FACTOR * queueingNanos) {
      return null;
    }
    // A server that still answers may only have a longer queue than the others.
    AnswerHistory own = getHistory(attempt.route);
    if (own.getSilenceNanos(nowNanos) < getDelayNanos()
        && waitNanos < Math.max(own.getLatencyBoundNanos(), history.getLatencyBoundNanos())) {
      return null;
    }
    if (history.getNewestAnsweredNanos() > attempt.overtakenNanos) {
      // A later attempt was answered, and a whole round trip has completed since.
      return waitNanos >= 2 * getLatencyNanos() ? RetryBudget.Cause.DELAY : null;
    }
    // A client with few requests can have no such evidence.
    boolean overtaken = attempt.overtakenNanos != Long.MAX_VALUE;
    long stalledNanos =
        overtaken ? waitNanos : Math.min(waitNanos, history.getSilenceNanos(nowNanos));
    return stalledNanos >= history.getLatencyBoundNanos() ? RetryBudget.Cause.SPECULATION : null;
  }

  private AnswerHistory getHistory(ServerRoute route) {
    return historiesByRoute.computeIfAbsent(
        route, _ -> new AnswerHistory(minDelayNanos, MAX_DELAY_NANOS));
  }
}
