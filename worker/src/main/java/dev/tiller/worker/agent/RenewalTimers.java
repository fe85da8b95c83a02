package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.worker.driver.EventLoop;
import dev.tiller.worker.driver.EventLoop.Timer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Decides when an agent renews its lease, and when a grant is overdue. */
final class RenewalTimers {
  private static final long MAX_RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(2);
  private static final int MIN_RENEWALS_PER_LEASE = 5;
  private static final int MAX_GRANT_TIMEOUT_FACTOR = 3;
  private static final int MIN_WAITS_PER_HEADROOM = 4;

  interface Owner {
    void sendRenewal();

    long getLeaseAgeNanos();

    /** Differs from {@link #getLeaseAgeNanos} while tasks run on an earlier agent's lease. */
    long getTaskLeaseAgeNanos();
  }

  private final EventLoop loop;
  private final RandomGenerator random;
  private final GatewayLinks links;
  private final TaskTable tasks;
  private final PromiseRequester promises;
  private final LateGrantLog lateGrants;
  private final Owner owner;

  private @Nullable Timer renewalTimer;
  private long scheduledIntervalNanos;
  private @Nullable Timer grantTimer;
  private long timedRequestId;

  /** Runs once between two grants, if a task waits for the second. */
  private @Nullable Timer probeTimer;

  RenewalTimers(
      EventLoop loop,
      RandomGenerator random,
      GatewayLinks links,
      TaskTable tasks,
      PromiseRequester promises,
      LateGrantLog lateGrants,
      Owner owner) {
    this.loop = loop;
    this.random = random;
    this.links = links;
    this.tasks = tasks;
    this.promises = promises;
    this.lateGrants = lateGrants;
    this.owner = owner;
  }

  /** Precedes each renewal, whether or not there is a connection for it. */
  void resetInterval() {
    cancelRenewalTimer();
    scheduledIntervalNanos = getRenewalIntervalNanos();
  }

  boolean hasIntervalShrunk() {
    return getRenewalIntervalNanos() < scheduledIntervalNanos;
  }

  void recordRenewal(long requestId) {
    scheduleRenewal(0);
    if (grantTimer == null) {
      timedRequestId = requestId;
      scheduleGrantTimeout();
    }
  }

  /** Returns whether the grant answers the renewal that is timed, or a later one. */
  boolean recordGrant(long requestId) {
    if (probeTimer != null) {
      probeTimer.cancel();
      probeTimer = null;
    }
    boolean isTimely = requestId >= timedRequestId;
    if (isTimely) {
      cancelGrantTimer();
    }
    return isTimely;
  }

  void scheduleProbe(long delayNanos) {
    if (probeTimer == null) {
      probeTimer = loop.scheduleAction(delayNanos, links::probeStandbys);
    }
  }

  void cancelTimers() {
    cancelGrantTimer();
    cancelRenewalTimer();
  }

  /** {@code elapsedNanos} is the part of the interval that has already passed. */
  void scheduleRenewal(long elapsedNanos) {
    // Without a takeover, only an overdue grant reveals a silent primary.
    long intervalNanos = scheduledIntervalNanos / (links.isTakeoverUnavailable() ? 2 : 1);
    long delayNanos = random.nextLong(intervalNanos * 9 / 10, intervalNanos * 11 / 10);
    cancelRenewalTimer();
    renewalTimer = loop.scheduleAction(Math.max(0, delayNanos - elapsedNanos), owner::sendRenewal);
  }

  private void cancelRenewalTimer() {
    if (renewalTimer != null) {
      renewalTimer.cancel();
    }
  }

  /** The timeout grows, so that a slow cluster is not left before it can answer. */
  private void scheduleGrantTimeout() {
    long timeoutNanos =
        getRenewalIntervalNanos()
            / 2
            * Math.min(links.getOverdueGrantCount() + 1, MAX_GRANT_TIMEOUT_FACTOR);
    if (links.getOverdueGrantCount() > 0) {
      timeoutNanos = limitWaitNanos(timeoutNanos, getRenewalIntervalNanos() / 2);
    }
    grantTimer =
        loop.scheduleAction(
            random.nextLong(timeoutNanos, timeoutNanos * 3 / 2),
            () -> {
              grantTimer = null;
              lateGrants.recordOverdueGrant(owner.getLeaseAgeNanos(), getRenewalIntervalNanos());
              links.recordOverdueGrant();
              if (grantTimer == null) {
                scheduleGrantTimeout();
              }
            });
  }

  /**
   * Leaves time for further attempts before a lease ends. Never limits below {@code floorNanos}.
   */
  long limitWaitNanos(long waitNanos, long floorNanos) {
    long headroomNanos =
        tasks.findLeaseHeadroomNanos(owner.getTaskLeaseAgeNanos(), promises.getRemainingNanos());
    return Math.min(waitNanos, Math.max(floorNanos, headroomNanos / MIN_WAITS_PER_HEADROOM));
  }

  void cancelGrantTimer() {
    if (grantTimer != null) {
      grantTimer.cancel();
      grantTimer = null;
    }
  }

  long getRenewalIntervalNanos() {
    return Math.min(
        MAX_RENEWAL_INTERVAL_NANOS, tasks.getShortestLeaseNanos() / MIN_RENEWALS_PER_LEASE);
  }
}
