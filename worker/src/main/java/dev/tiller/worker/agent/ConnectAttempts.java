package dev.tiller.worker.agent;

import dev.tiller.worker.agent.GatewayDirectory.Gateway;
import dev.tiller.worker.driver.EventLoop;
import dev.tiller.worker.driver.EventLoop.Timer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Starts and times out a worker's connection attempts. The current attempt's link is the candidate.
 * See journal/gateway-failover.md.
 */
final class ConnectAttempts {
  /** Why a new connection is needed. Each has its own delay. */
  enum Need {
    NONE,
    FURTHER_STANDBY,
    STANDBY,
    RESPONSIVE_PRIMARY,
    PRIMARY;

    boolean isUrgent() {
      return this == PRIMARY || this == RESPONSIVE_PRIMARY;
    }
  }

  /** Holds the established links. */
  interface Owner {
    Need findNeed();

    boolean hasPrimary();

    /**
     * Returns whether a missing standby is one that was lost, and not one that is still to come.
     */
    boolean hadAllLinks();

    boolean isLinked(Gateway gateway);

    GatewayLink openLink(Gateway gateway);
  }

  private final EventLoop loop;
  private final RandomGenerator random;
  private final GatewayDirectory directory;
  private final LeaseTiming timing;
  private final Owner owner;
  private final ConnectPacer pacer;

  private @Nullable GatewayLink candidate;

  /** Whether the candidate has had half a renewal interval to answer. */
  private boolean answerDue;

  /** An earlier candidate that has not answered. It stays open, so its handshake is not wasted. */
  private @Nullable GatewayLink slowCandidate;

  /** The delay before the next candidate, or the timeout of the current one. */
  private @Nullable Timer timer;

  private Need scheduledNeed = Need.NONE;
  private Need lastNeed = Need.NONE;
  private long missingSinceNanos;

  ConnectAttempts(
      EventLoop loop,
      RandomGenerator random,
      GatewayDirectory directory,
      LeaseTiming timing,
      Owner owner) {
    this.loop = loop;
    this.random = random;
    this.directory = directory;
    this.timing = timing;
    this.owner = owner;
    this.pacer = new ConnectPacer(random);
  }

  void close() {
    cancelTimer();
    if (candidate != null) {
      candidate.close();
      candidate = null;
    }
    closeSlowCandidate();
  }

  void setWorkerCount(int count) {
    pacer.setWorkerCount(count);
  }

  boolean hasCandidate() {
    return candidate != null;
  }

  /** Starts, reschedules or cancels the next attempt, according to the owner's need. */
  void updateAttempts() {
    Need need = owner.findNeed();
    if (lastNeed == Need.NONE) {
      missingSinceNanos = loop.readNanos();
    }
    lastNeed = need;
    if (candidate != null
        && answerDue
        && !candidate.hasAnswered()
        && slowCandidate == null
        && need.isUrgent()) {
      demoteCandidate(candidate);
    }
    if (candidate == null && need != scheduledNeed) {
      cancelTimer();
      scheduleCandidate(need);
    }
  }

  /** Connects to a gateway ahead of {@code rank}, if one is unused and has not failed recently. */
  void openPreferredTo(int rank) {
    Gateway preferred = directory.findPreferredTo(rank, this::isInUse);
    if (preferred != null && pacer.getLimitDelayNanos(loop.readNanos()) == 0) {
      openCandidate(preferred);
    }
  }

  /** Returns whether {@code link}, which has answered, is now the candidate. */
  boolean recordAnswer(GatewayLink link) {
    if (link != slowCandidate) {
      return link == candidate;
    }
    if (!link.isServing() || owner.findNeed() == Need.NONE) {
      closeSlowCandidate();
      return false;
    }
    slowCandidate = null;
    if (candidate != null) {
      demoteCandidate(candidate);
    }
    candidate = link;
    return true;
  }

  /** Ends the attempt, because the owner has taken its {@code link} to meet {@code need}. */
  void completeAttempt(GatewayLink link, Need need) {
    cancelTimer();
    candidate = null;
    pacer.recordSuccess(
        link.getAgeNanos(), need != Need.RESPONSIVE_PRIMARY && !owner.hadAllLinks());
    if (need == Need.RESPONSIVE_PRIMARY) {
      // It counts as wasted until a grant arrives in time.
      pacer.recordWastedAttempt();
    }
  }

  void recordClosed(GatewayLink link) {
    if (link == candidate) {
      pacer.recordFailure(link.getAgeNanos());
      cancelTimer();
      candidate = null;
    } else if (link == slowCandidate) {
      slowCandidate = null;
    }
  }

  /** Postpones every attempt that is not urgent, because a server has no room for a standby. */
  void recordConnectionLimit() {
    pacer.recordConnectionLimit(loop.readNanos());
    if (candidate == null && !scheduledNeed.isUrgent()) {
      cancelTimer();
    }
  }

  void recordTimelyGrant() {
    pacer.recordTimelyGrant();
    if (owner.findNeed() == Need.NONE) {
      pacer.resetBackoff();
    }
  }

  private void scheduleCandidate(Need need) {
    Gateway gateway = need == Need.NONE ? null : directory.findLeastRecentlyFailed(this::isInUse);
    if (gateway == null) {
      return;
    }
    long intervalNanos = timing.getRenewalIntervalNanos();
    long jitterNanos =
        switch (need) {
          case NONE, PRIMARY -> pacer.choosePrimaryDelayNanos(intervalNanos);
          case RESPONSIVE_PRIMARY ->
              pacer.choosePrimaryDelayNanos(intervalNanos) + random.nextLong(intervalNanos / 4);
          case STANDBY, FURTHER_STANDBY ->
              pacer.chooseStandbyDelayNanos(
                  owner.hadAllLinks(), need != Need.STANDBY, loop.readNanos() - missingSinceNanos);
        };
    scheduledNeed = need;
    long delayNanos = Math.max(jitterNanos, gateway.getRetryDelayNanos());
    if (need.isUrgent()) {
      delayNanos = timing.limitWaitNanos(delayNanos, intervalNanos / 8);
    } else {
      delayNanos = Math.max(delayNanos, pacer.getLimitDelayNanos(loop.readNanos()));
    }
    timer =
        loop.scheduleAction(
            delayNanos,
            () -> {
              // Another server may have failed during the delay.
              Gateway best = directory.findLeastRecentlyFailed(this::isInUse);
              openCandidate(best == null || best.getRetryDelayNanos() > 0 ? gateway : best);
            });
  }

  private boolean isInUse(Gateway gateway) {
    return owner.isLinked(gateway) || (slowCandidate != null && slowCandidate.gateway == gateway);
  }

  private void openCandidate(Gateway gateway) {
    cancelTimer();
    GatewayLink link = owner.openLink(gateway);
    candidate = link;
    answerDue = false;
    scheduleTimeout(link);
    // Without any connection, the whole fleet may be connecting, and slow handshakes are expected.
    if (owner.hasPrimary()) {
      loop.scheduleAction(
          timing.getRenewalIntervalNanos() / 2,
          () -> {
            if (link == candidate && !link.hasAnswered()) {
              answerDue = true;
              updateAttempts();
            }
          });
    }
  }

  /** An attempt is abandoned early only while a lease depends on it. */
  private void scheduleTimeout(GatewayLink link) {
    timer =
        loop.scheduleAction(
            timing.limitWaitNanos(
                pacer.getUrgentTimeoutNanos(timing.getShortestLeaseNanos()),
                timing.getRenewalIntervalNanos()),
            () -> {
              if (!owner.findNeed().isUrgent()
                  && link.getAgeNanos() < ConnectPacer.MAX_TIMEOUT_NANOS) {
                scheduleTimeout(link);
              } else {
                closeAsUnanswered(link);
              }
            });
  }

  /** Lets the next attempt start, although {@code link} has neither answered nor failed. */
  private void demoteCandidate(GatewayLink link) {
    cancelTimer();
    candidate = null;
    slowCandidate = link;
    loop.scheduleAction(
        Math.max(0, ConnectPacer.MAX_TIMEOUT_NANOS - link.getAgeNanos()),
        () -> {
          if (link == slowCandidate) {
            closeAsUnanswered(link);
          }
        });
  }

  private static void closeAsUnanswered(GatewayLink link) {
    link.onClosed("no answer within " + link.getAgeNanos() / 1_000_000 + " ms");
  }

  private void closeSlowCandidate() {
    if (slowCandidate != null) {
      slowCandidate.close();
      slowCandidate = null;
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    scheduledNeed = Need.NONE;
  }
}
