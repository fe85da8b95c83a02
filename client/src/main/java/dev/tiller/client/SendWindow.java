package dev.tiller.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Limits the writes in flight to what the cluster accepts, as TCP's congestion window does. The
 * others wait in the client, oldest first. See journal/client-window.md.
 */
final class SendWindow {
  private static final int INITIAL_LIMIT = 1024;
  private static final int MAX_LIMIT = 4096;
  private static final double DECREASE_FACTOR = 0.9;

  /** After a refusal the limit grows with time, so that the clients of one token get equal ones. */
  private static final long INCREASE_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private static final long INCREASE_PAUSE_NANOS = MILLISECONDS.toNanos(20);

  /** Beyond this, more writes only lengthen the servers' queues, so the limit grows slowly. */
  private static final long BACKLOG_LATENCY_NANOS = MILLISECONDS.toNanos(300);

  /** The limit on the number of writes is sufficient for this much of each body. */
  private static final int UNCOUNTED_BODY_BYTES = 1024;

  private static final long MIN_BYTE_LIMIT = 256 << 10;
  private static final long MAX_BYTE_LIMIT = 64 << 20;

  /** The byte limit grows below this latency, and falls above twice as much. */
  private static final long TARGET_TRANSFER_NANOS = MILLISECONDS.toNanos(500);

  private final PriorityQueue<Call> queue =
      new PriorityQueue<>(Comparator.comparingLong(call -> call.number));
  private double limit = INITIAL_LIMIT;
  private int inFlightCount;
  private long byteLimit = MIN_BYTE_LIMIT;
  private long inFlightBytes;
  private long increaseStartNanos;
  private long decreasedNanos = -1;
  private boolean isBacklogged;

  /** Returns true if a new call may be sent without queueing. */
  boolean isOpen() {
    return queue.isEmpty() && hasCapacity();
  }

  void enqueueCall(Call call, long nowNanos) {
    if (queue.isEmpty()) {
      increaseStartNanos = Math.max(increaseStartNanos, nowNanos);
    }
    queue.add(call);
  }

  void sendQueuedCalls() {
    while (!queue.isEmpty() && (hasCapacity() || queue.element().isFinished())) {
      queue.remove().handleDequeue();
    }
  }

  void handleTimers(long latencyNanos, long nowNanos) {
    isBacklogged = latencyNanos >= BACKLOG_LATENCY_NANOS;
    if (!queue.isEmpty() && nowNanos > increaseStartNanos) {
      increaseLimit((double) (nowNanos - increaseStartNanos) / INCREASE_INTERVAL_NANOS);
      increaseStartNanos = nowNanos;
    }
    sendQueuedCalls();
  }

  void acquireSlot(ApiRequest<?> request) {
    inFlightBytes += countBytes(request);
    inFlightCount++;
  }

  void releaseSlot(ApiRequest<?> request) {
    inFlightBytes -= countBytes(request);
    inFlightCount--;
  }

  /** A full window doubles with each round trip until the first refusal. An unused one recovers. */
  void recordAnswer(ApiRequest<?> request, long latencyNanos) {
    if (latencyNanos > 2 * TARGET_TRANSFER_NANOS) {
      byteLimit = Math.max(byteLimit - countBytes(request) / 2, MIN_BYTE_LIMIT);
    } else if (latencyNanos < TARGET_TRANSFER_NANOS && !queue.isEmpty()) {
      byteLimit = Math.min(byteLimit + countBytes(request), MAX_BYTE_LIMIT);
    }
    if (queue.isEmpty() ? limit < INITIAL_LIMIT : decreasedNanos < 0) {
      increaseLimit(1);
    }
  }

  /** No call replaces a refused one, and the limit also falls once for each round trip. */
  void recordRefusal(long sentNanos, long nowNanos) {
    limit = Math.min(limit, inFlightCount);
    if (sentNanos > decreasedNanos) {
      decreasedNanos = nowNanos;
      limit *= DECREASE_FACTOR;
    }
    increaseStartNanos = nowNanos + INCREASE_PAUSE_NANOS;
  }

  private void increaseLimit(double increment) {
    limit = Math.min(limit + (isBacklogged ? increment / 10 : increment), MAX_LIMIT);
  }

  private boolean hasCapacity() {
    return inFlightCount + 1 <= limit && inFlightBytes < byteLimit;
  }

  private static int countBytes(ApiRequest<?> request) {
    return request.body == null ? 0 : Math.max(0, request.body.length - UNCOUNTED_BODY_BYTES);
  }
}
