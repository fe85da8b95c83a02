package dev.tiller.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.client.RetryBudget.Cause;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** When one call may be sent again, and which part of the retry budget pays for that. */
final class Backoff {
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(40);
  private static final long MAX_OUTAGE_DELAY_NANOS = MILLISECONDS.toNanos(300);
  private static final long MAX_REFUSAL_DELAY_NANOS = MILLISECONDS.toNanos(2000);

  /** A call that is refused this often while others succeed is refused for a cause of its own. */
  private static final int MAX_EARLY_RETRY_COUNT = 3;

  private final RandomGenerator random;
  private int delayCount;
  private int earlyRetryCount;
  private boolean refused;
  private long startNanos;
  private long dueNanos;

  Backoff(RandomGenerator random) {
    this.random = random;
  }

  /** The delay applies only while no server is healthy. */
  void recordServerFailure(long nowNanos) {
    refused = false;
    startDelay(MAX_OUTAGE_DELAY_NANOS, nowNanos);
  }

  /** The delay ends early once a later request has been answered. */
  void recordOverload(long nowNanos) {
    refused = true;
    startDelay(MAX_REFUSAL_DELAY_NANOS, nowNanos);
  }

  /** The refusal concerns only this call, so the delay always applies. */
  void recordOwnRefusal(long nowNanos) {
    earlyRetryCount = MAX_EARLY_RETRY_COUNT;
    recordOverload(nowNanos);
  }

  boolean hasOwnRefusals() {
    return earlyRetryCount >= MAX_EARLY_RETRY_COUNT;
  }

  /** Charges {@code dispatcher}'s budget and returns the cause, or null if the call has to wait. */
  @Nullable Cause tryAcquireResend(Dispatcher dispatcher, long nowNanos) {
    boolean due = nowNanos >= dueNanos;
    RetryBudget budget = dispatcher.retryBudget;
    if (!dispatcher.pool.hasHealthyRoute()) {
      return due && budget.tryAcquire(Cause.SPECULATION, nowNanos) ? Cause.SPECULATION : null;
    } else if (!refused) {
      return budget.tryAcquire(Cause.FAILOVER, nowNanos) ? Cause.FAILOVER : null;
    }
    boolean early = !due && !hasOwnRefusals() && dispatcher.newestAnsweredNanos > startNanos;
    if (!(due || early) || !budget.tryAcquire(Cause.REFUSAL, nowNanos)) {
      return null;
    }
    earlyRetryCount += early ? 1 : 0;
    refused = false;
    return Cause.REFUSAL;
  }

  private void startDelay(long maxDelayNanos, long nowNanos) {
    long delayNanos = Math.min(MIN_DELAY_NANOS << Math.min(delayCount++, 10), maxDelayNanos);
    startNanos = nowNanos;
    dueNanos = nowNanos + random.nextLong(delayNanos / 2, delayNanos);
  }
}
