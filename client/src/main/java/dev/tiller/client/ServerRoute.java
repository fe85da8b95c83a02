package dev.tiller.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * One server and whether the client avoids it. An avoided server gets requests again only after it
 * has answered a readiness probe, so that no request pays for finding out.
 */
final class ServerRoute implements Transport.Listener {
  private static final long MIN_AVOIDANCE_NANOS = MILLISECONDS.toNanos(200);
  private static final long MAX_AVOIDANCE_NANOS = SECONDS.toNanos(5);
  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final ApiRequest<Integer> PROBE =
      new ApiRequest<>("GET", "/health/ready", null, HttpReply::status, false);

  final String name;
  final Transport transport;

  /** The send time of the newest attempt that this server has served. */
  long newestServedNanos = -1;

  private boolean avoided;
  private long avoidanceNanos = MIN_AVOIDANCE_NANOS;
  private long lastAvoidedNanos = -MAX_AVOIDANCE_NANOS;
  private long probeDueNanos;
  private boolean probing;

  ServerRoute(String name, Transport transport) {
    this.name = name;
    this.transport = transport;
  }

  boolean isAvoided() {
    return avoided;
  }

  /** A server that fails again soon after it passed a probe is avoided twice as long. */
  void markAvoided(long nowNanos) {
    if (avoided) {
      return;
    }
    boolean repeated = nowNanos - lastAvoidedNanos < avoidanceNanos + SECONDS.toNanos(1);
    avoidanceNanos =
        repeated ? Math.min(2 * avoidanceNanos, MAX_AVOIDANCE_NANOS) : MIN_AVOIDANCE_NANOS;
    avoided = true;
    lastAvoidedNanos = nowNanos;
    probeDueNanos = nowNanos + avoidanceNanos;
  }

  void probeIfDue(long nowNanos) {
    if (!avoided || nowNanos < probeDueNanos) {
      return;
    }
    if (!probing) {
      probing = true;
      probeDueNanos = nowNanos + MIN_AVOIDANCE_NANOS;
      transport.sendRequest(PROBE, null, this);
    } else if (nowNanos - probeDueNanos > PROBE_TIMEOUT_NANOS) {
      transport.closeConnection();
    }
  }

  @Override
  public void onReply(HttpReply reply) {
    probing = false;
    avoided = reply.status() != 200;
  }

  @Override
  public void onFailure(Throwable cause, boolean sent) {
    probing = false;
  }
}
