package dev.tiller.server.gateway;

import dev.tiller.protocol.wire.WorkerMessage;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A shard's events in the order of their arrival. The shard's thread also reads its workers'
 * sockets, so above {@link #MAX_BYTES} it runs the oldest events before it reads on, and TCP slows
 * the workers. See journal/bug-B1-unbounded-inbox.md.
 */
final class Inbox {
  static final int MAX_BYTES = 4 << 20;

  // The heap that parsed objects take beyond their serialized size, roughly.
  private static final int EVENT_OVERHEAD_BYTES = 256;
  private static final int REPORT_OVERHEAD_BYTES = 96;

  private record Event(Runnable handler, long byteCount) {}

  private final Executor executor;
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final AtomicLong byteCount = new AtomicLong();
  private volatile @Nullable Thread shardThread;

  /** {@code executor} is the shard's, and has one thread. */
  Inbox(Executor executor) {
    this.executor = executor;
  }

  /** Never runs an event, so a running event may call it. Thread-safe. */
  void addEvent(Runnable handler) {
    queueEvent(new Event(handler, EVENT_OVERHEAD_BYTES));
  }

  /** Thread-safe, but no task of the shard may call it. */
  void addMessage(WorkerMessage message, Runnable handler) {
    long reportBytes = (long) REPORT_OVERHEAD_BYTES * message.getReports().getReportsCount();
    queueEvent(
        new Event(handler, message.getSerializedSize() + reportBytes + EVENT_OVERHEAD_BYTES));
    // Another thread delivers only the last frames of a connection that closed in its handshake.
    if (!Thread.currentThread().equals(shardThread)) {
      return;
    }
    try {
      while (byteCount.get() > MAX_BYTES && runEvents(1)) {}
    } catch (RuntimeException | Error failure) {
      // It is the shard's failure, not that of the caller's connection.
      executor.execute(() -> {
        throw failure;
      });
    }
  }

  /** Returns whether there were {@code maxCount} events to run. Only on the shard's thread. */
  boolean runEvents(int maxCount) {
    shardThread = Thread.currentThread();
    for (int count = 0; count < maxCount; count++) {
      Event event = events.poll();
      if (event == null) {
        return false;
      }
      byteCount.addAndGet(-event.byteCount());
      event.handler().run();
    }
    return true;
  }

  private void queueEvent(Event event) {
    byteCount.addAndGet(event.byteCount());
    events.add(event);
  }
}
