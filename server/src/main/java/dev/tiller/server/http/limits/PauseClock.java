package dev.tiller.server.http.limits;

import dev.tiller.server.config.Timeouts;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Adds up the time for which the HTTP server has not read its sockets. A request that it reads just
 * after such a pause may have waited since the pause began. Thread-safe.
 */
public final class PauseClock {
  private static final long ROUND_INTERVAL_MILLIS = 25;

  /**
   * After this many rounds, the accept queue is empty, and the first request that waited on each
   * connection has been read.
   */
  static final int BACKLOG_ROUND_COUNT = 12;

  private final LongSupplier clock;
  private long roundNanos;
  private long pausedNanos;
  private long pausedNanosBeforeBacklog;
  private int remainingRoundCount;

  public PauseClock(LongSupplier clock) {
    this.clock = clock;
    this.roundNanos = clock.getAsLong();
  }

  /** Runs a task on each of {@code eventLoops} in turn, until they shut down. */
  public void watchEventLoops(List<ScheduledExecutorService> eventLoops) {
    synchronized (this) {
      roundNanos = clock.getAsLong();
    }
    visitEventLoop(eventLoops, 0);
  }

  private void visitEventLoop(List<ScheduledExecutorService> eventLoops, int index) {
    if (index == 0) {
      recordRound();
    }
    // Netty polls the sockets before it runs a scheduled task.
    var _ =
        eventLoops
            .get(index)
            .schedule(
                () -> visitEventLoop(eventLoops, (index + 1) % eventLoops.size()),
                index == 0 ? ROUND_INTERVAL_MILLIS : 0,
                TimeUnit.MILLISECONDS);
  }

  /** Records that every event loop has polled its sockets. */
  synchronized void recordRound() {
    roundNanos = detectPause();
    if (remainingRoundCount > 0 && --remainingRoundCount == 0) {
      pausedNanosBeforeBacklog = pausedNanos;
    }
  }

  /**
   * Returns the nanoseconds by which pauses may have delayed a request that is read now, so far.
   */
  public synchronized LongSupplier trackRequest() {
    long startNanos = pausedNanosBeforeBacklog;
    return () -> getPausedNanos() - startNanos;
  }

  private synchronized long getPausedNanos() {
    detectPause();
    return pausedNanos;
  }

  /** Returns the current time. */
  private long detectPause() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - roundNanos >= Timeouts.RESPONSIVE_NANOS) {
      pausedNanos += nowNanos - roundNanos;
      roundNanos = nowNanos;
      remainingRoundCount = BACKLOG_ROUND_COUNT;
    }
    return nowNanos;
  }
}
