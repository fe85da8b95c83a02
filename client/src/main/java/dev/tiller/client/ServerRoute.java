package dev.tiller.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** One server, whether the client avoids it, and its share of the requests after it returns. */
final class ServerRoute {
  private static final long MIN_AVOIDANCE_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_AVOIDANCE_NANOS = SECONDS.toNanos(5);
  private static final long RAMP_NANOS = SECONDS.toNanos(2);

  final String name;
  final Transport transport;

  /** The send time of the newest probe that found the server ready. */
  long newestPassedProbeNanos = -1;

  /** The attempts that the server has not answered. */
  int attemptCount;

  private boolean avoided;
  private long avoidanceNanos = MIN_AVOIDANCE_NANOS;
  private long avoidedNanos;
  private long restoredNanos = Long.MIN_VALUE / 2;
  private double turnCredit;
  private boolean prefersOthers;

  ServerRoute(String name, Transport transport) {
    this.name = name;
    this.transport = transport;
  }

  boolean isAvoided() {
    return avoided;
  }

  /** Returns when the current or latest avoidance began. */
  long getAvoidedNanos() {
    return avoidedNanos;
  }

  /** Returns the least duration of the avoidance while enough other servers are healthy. */
  long getAvoidanceNanos() {
    return avoidanceNanos;
  }

  /** A server that fails again soon after its return is avoided twice as long. */
  void markAvoided(long nowNanos) {
    boolean repeated = nowNanos - restoredNanos < RAMP_NANOS;
    avoidanceNanos =
        repeated ? Math.min(2 * avoidanceNanos, MAX_AVOIDANCE_NANOS) : MIN_AVOIDANCE_NANOS;
    avoided = true;
    avoidedNanos = nowNanos;
  }

  void markRestored(long nowNanos) {
    avoided = false;
    restoredNanos = nowNanos;
    turnCredit = 0;
  }

  /**
   * Records whether a successful reply asks the client to use other servers, as a leader's does.
   */
  void recordPreference(HttpReply reply) {
    if (reply.status() < 300) {
      prefersOthers = reply.headers().contains(ApiHeaders.PREFER_OTHER, "true");
    }
  }

  boolean prefersOthers() {
    return prefersOthers;
  }

  /**
   * Returns false while the server prefers others, and for a share of the calls that falls from all
   * to none after a return.
   */
  boolean tryTakeTurn(long nowNanos) {
    if (prefersOthers) {
      return false;
    }
    turnCredit += Math.min(1, (double) (nowNanos - restoredNanos) / RAMP_NANOS);
    if (turnCredit < 1) {
      return false;
    }
    turnCredit--;
    return true;
  }
}
