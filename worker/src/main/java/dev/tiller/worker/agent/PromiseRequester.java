package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.core.model.PromiseTerms;
import dev.tiller.core.model.Promises;
import dev.tiller.protocol.wire.PromiseRequest;
import dev.tiller.protocol.wire.Promised;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.driver.Driver;
import dev.tiller.worker.driver.EventLoop;
import dev.tiller.worker.driver.EventLoop.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the voters' promises while a grant is overdue, and extends the tasks' deadlines on those
 * of a majority. See journal/lease-promises.md. All times are on the raw clock.
 */
final class PromiseRequester {
  private static final long PROMISE_NANOS = MILLISECONDS.toNanos(Promises.PROMISE_MILLIS);
  private static final long REQUEST_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Driver driver;
  private final GatewayLinks links;
  private final TaskTable tasks;

  // Of the last grant that this incarnation has honored.
  private PromiseTerms terms;
  private long leaseStartNanos;

  private long promisedUntilNanos;
  private long requestedNanos;
  private @Nullable Timer timer;
  private long timerNanos;

  /** The first link to answer the latest request. The next one goes to it alone. */
  private @Nullable GatewayLink answeringLink;

  PromiseRequester(EventLoop loop, Driver driver, GatewayLinks links, TaskTable tasks) {
    this.loop = loop;
    this.driver = driver;
    this.links = links;
    this.tasks = tasks;
    long nowNanos = loop.readRawNanos();
    this.terms = driver.getPromiseTerms();
    this.leaseStartNanos = driver.findLeaseStartNanos().orElse(nowNanos);
    this.promisedUntilNanos = driver.getPromisedUntilNanos();
    this.requestedNanos = nowNanos - REQUEST_INTERVAL_NANOS;
  }

  void recordGrant(long renewalSentNanos, PromiseTerms grantedTerms) {
    leaseStartNanos = renewalSentNanos;
    terms = grantedTerms;
    answeringLink = null;
  }

  void recordPromises(GatewayLink link, Promised promised) {
    if (!Promises.isMajority(terms, promised.getVotersList()::contains)) {
      return;
    }
    long untilNanos = promised.getSentNanos() + PROMISE_NANOS;
    untilNanos -= Math.max(0, untilNanos - getLimitEndNanos());
    if (untilNanos - promisedUntilNanos > 0) {
      promisedUntilNanos = untilNanos;
      answeringLink = link;
      driver.extendOnPromises(untilNanos);
    }
  }

  /** Returns a negative value once the promises have ended. */
  long getRemainingNanos() {
    return promisedUntilNanos - loop.readRawNanos();
  }

  /** Returns whether a majority has just reported that no gateway could grant a renewal. */
  boolean hasRecentPromises() {
    return getRemainingNanos() > PROMISE_NANOS - 3 * REQUEST_INTERVAL_NANOS;
  }

  /** Lets the next request go out at once, and on every connection. */
  void recordNewPrimary() {
    answeringLink = null;
    requestedNanos = loop.readRawNanos() - REQUEST_INTERVAL_NANOS;
  }

  /** Call it after each change of the tasks, the grant or the primary. */
  void updateTimer() {
    if (!canExtendLeases()) {
      return;
    }
    long dueNanos = getDueNanos();
    if (timer == null || dueNanos - timerNanos < 0) {
      cancelTimer();
      timerNanos = dueNanos;
      timer = loop.scheduleAction(Math.max(0, dueNanos - loop.readRawNanos()), this::handleTimer);
    }
  }

  void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void handleTimer() {
    timer = null;
    long nowNanos = loop.readRawNanos();
    // The timer follows the slewed clock, so it can be early also without a grant.
    if (canExtendLeases() && getDueNanos() - nowNanos <= MILLISECONDS.toNanos(1)) {
      requestedNanos = nowNanos;
      if (tasks.hasStartedTasks()) {
        sendRequest(nowNanos);
      }
    }
    updateTimer();
  }

  private void sendRequest(long nowNanos) {
    PromiseRequest.Builder request =
        PromiseRequest.newBuilder()
            .setSentNanos(nowNanos)
            .setTerms(terms)
            .setRemainingMs(NANOSECONDS.toMillis(getLimitEndNanos() - nowNanos));
    WorkerMessage message = WorkerMessage.newBuilder().setPromiseRequest(request).build();
    if (answeringLink != null) {
      answeringLink.sendMessage(message);
      answeringLink = null;
    } else {
      links.sendOnPrimary(message);
      links.sendOnStandbys(message);
    }
  }

  private boolean canExtendLeases() {
    return tasks.getShortestLeaseNanos() < MILLISECONDS.toNanos(terms.getLimitMs())
        && getLimitEndNanos() - loop.readRawNanos() > 0
        && driver.acceptsPromises();
  }

  private long getLimitEndNanos() {
    return leaseStartNanos + MILLISECONDS.toNanos(terms.getLimitMs());
  }

  /**
   * Each promise postpones all losses, so the first request waits for 1.5 renewal intervals or
   * more.
   */
  private long getDueNanos() {
    long firstNanos = leaseStartNanos + tasks.getShortestLeaseNanos() * 3 / 10;
    return firstNanos + Math.max(0, requestedNanos + REQUEST_INTERVAL_NANOS - firstNanos);
  }
}
