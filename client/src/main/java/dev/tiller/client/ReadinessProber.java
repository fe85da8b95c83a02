package dev.tiller.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Sends readiness probes to servers with late requests, and to avoided ones. A server answers a
 * probe without the leader, so a comparison of probes finds a silent or slow server also during an
 * election or an overload. See journal/client-hedging.md.
 */
final class ReadinessProber {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final long CONNECTION_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** A server that prefers others gets no request, so only a probe shows the end of that. */
  private static final long PREFERENCE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** One prompt answer is likely from a server that loses packets too. */
  private static final int REQUIRED_PASS_COUNT = 4;

  static final ApiRequest<Integer> PROBE =
      new ApiRequest<>("GET", "/health/ready", null, HttpReply::status, false);

  private final ServerPool pool;
  private final LongSupplier clock;
  private final long minDelayNanos;
  private final List<Target> targets;

  // These describe the probes that healthy servers have answered.
  private long newestAnsweredNanos = -1;
  private long newestRoundTripNanos;
  private long smoothedRoundTripNanos;

  private long minToleranceNanos;

  ReadinessProber(LongSupplier clock, ServerPool pool, Duration minDelay) {
    this.clock = clock;
    this.pool = pool;
    this.minDelayNanos = minDelay.toNanos();
    this.targets = pool.routes.stream().map(Target::new).toList();
  }

  /** The server is avoided if its answer takes {@code toleranceNanos} longer than the others'. */
  void probeRoute(ServerRoute route, long toleranceNanos, long nowNanos) {
    Target target = targets.get(pool.routes.indexOf(route));
    if (!route.isAvoided() && !target.pending && nowNanos - target.sentNanos >= INTERVAL_NANOS) {
      target.sendProbe(toleranceNanos, true, nowNanos);
    }
  }

  void handleTimers(long newMinToleranceNanos, long nowNanos) {
    minToleranceNanos = newMinToleranceNanos;
    for (Target target : targets) {
      if (target.pending) {
        checkPendingProbe(target, nowNanos);
      } else if (target.route.isAvoided() && isRecoveryProbeDue(target, nowNanos)) {
        target.sendProbe(minDelayNanos, true, nowNanos);
      } else if (target.route.prefersOthers()
          && nowNanos - target.sentNanos >= PREFERENCE_INTERVAL_NANOS) {
        target.sendProbe(minDelayNanos, false, nowNanos);
      }
    }
  }

  private void checkPendingProbe(Target target, long nowNanos) {
    long ageNanos = nowNanos - target.sentNanos;
    if (ageNanos >= CONNECTION_TIMEOUT_NANOS) {
      target.route.transport.closeConnection();
    } else if (newestAnsweredNanos >= target.sentNanos) {
      if (isLate(target, ageNanos)) {
        pool.markSlow(target.route, nowNanos);
      }
    } else if (target.needsComparison && ageNanos >= target.toleranceNanos / 2) {
      target.needsComparison = false;
      for (Target other : targets) {
        if (!other.pending && !other.route.isAvoided()) {
          other.sendProbe(target.toleranceNanos, false, nowNanos);
        }
      }
    }
  }

  private boolean isLate(Target target, long ageNanos) {
    return ageNanos
        > Math.max(target.toleranceNanos, minToleranceNanos)
            + 2 * Math.max(newestRoundTripNanos, smoothedRoundTripNanos);
  }

  private boolean isRecoveryProbeDue(Target target, long nowNanos) {
    ServerRoute route = target.route;
    long avoidedForNanos = nowNanos - route.getAvoidedNanos();
    if (target.sentNanos < route.getAvoidedNanos()) {
      target.passCount = 0;
    }
    long intervalNanos =
        target.passCount > 0
            ? INTERVAL_NANOS
            : Math.clamp(avoidedForNanos / 4, MIN_RETRY_NANOS, MAX_RETRY_NANOS);
    return nowNanos - target.sentNanos >= intervalNanos
        && avoidedForNanos >= route.getAvoidanceNanos() / (pool.isDegraded() ? 10 : 1);
  }

  /** The probes of one server, of which at most one is pending. */
  private final class Target implements Transport.Listener {
    final ServerRoute route;
    boolean pending;
    boolean needsComparison;
    long sentNanos = -INTERVAL_NANOS;
    long toleranceNanos;
    int passCount;

    Target(ServerRoute route) {
      this.route = route;
    }

    void sendProbe(long newToleranceNanos, boolean compare, long nowNanos) {
      pending = true;
      needsComparison = compare;
      sentNanos = nowNanos;
      toleranceNanos = newToleranceNanos;
      route.transport.sendRequest(PROBE, null, this);
    }

    @Override
    public void onReply(HttpReply reply) {
      pending = false;
      long nowNanos = clock.getAsLong();
      long roundTripNanos = nowNanos - sentNanos;
      route.recordPreference(reply);
      if (reply.status() >= 500) {
        recordFailure();
      } else if (!route.isAvoided()) {
        route.newestPassedProbeNanos = sentNanos;
        smoothedRoundTripNanos += (roundTripNanos - smoothedRoundTripNanos) / 8;
        if (sentNanos > newestAnsweredNanos) {
          newestAnsweredNanos = sentNanos;
          newestRoundTripNanos = roundTripNanos;
        }
      } else if (reply.status() == 200 && sentNanos > route.getAvoidedNanos()) {
        passCount = isLate(this, roundTripNanos) ? 0 : passCount + 1;
        if (passCount >= REQUIRED_PASS_COUNT || pool.isDegraded()) {
          pool.restoreRoute(route, nowNanos);
        }
      }
    }

    @Override
    public void onFailure(Throwable cause, boolean sent) {
      pending = false;
      recordFailure();
    }

    private void recordFailure() {
      passCount = 0;
      pool.markFailed(route, clock.getAsLong());
    }
  }
}
