package dev.tiller.simulator;

import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Simulated time, the pending events and the only source of randomness of one run. */
final class EventQueue {
  static final long MICROSECOND = 1_000;
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1_000_000_000;

  private record Event(long nanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos == other.nanos
          ? Long.compare(order, other.order)
          : Long.compare(nanos, other.nanos);
    }
  }

  final SplittableRandom random;
  private final PriorityQueue<Event> future = new PriorityQueue<>();
  private final ArrayDeque<Runnable> immediate = new ArrayDeque<>();
  private long nowNanos;
  private long eventCount;
  private long historyHash;
  private Consumer<String> traceSink;

  EventQueue(long seed) {
    this.random = new SplittableRandom(seed);
  }

  long getNowNanos() {
    return nowNanos;
  }

  void scheduleAction(long delayNanos, Runnable action) {
    if (delayNanos <= 0) {
      immediate.add(action);
    } else {
      future.add(new Event(nowNanos + delayNanos, eventCount++, action));
    }
  }

  void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (true) {
      while (!immediate.isEmpty()) {
        immediate.remove().run();
      }
      if (future.isEmpty() || future.element().nanos() > endNanos) {
        nowNanos = endNanos;
        return;
      }
      Event event = future.remove();
      nowNanos = event.nanos();
      event.action().run();
    }
  }

  boolean drawPercent(int percent) {
    return percent > 0 && random.nextInt(100) < percent;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Adds {@code value} and the current time to the hash by which two runs are compared. */
  void recordHistory(long value) {
    historyHash = (historyHash * 31 + value) * 31 + nowNanos;
  }

  long getHistoryHash() {
    return historyHash * 31 + eventCount;
  }

  void enableTrace(Consumer<String> sink) {
    traceSink = sink;
  }

  void traceLine(Supplier<String> line) {
    if (traceSink != null) {
      traceSink.accept("%10.6f %s".formatted((double) nowNanos / SECOND, line.get()));
    }
  }
}
