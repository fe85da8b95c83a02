package dev.tiller.core.controller.queue;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** At most one timer for each key, on the leader's monotonic clock. */
public final class TimerSet<K> {
  /** Firing at least each minute lets a wall-clock deadline follow a step of that clock. */
  private static final long MAX_DELAY_MILLIS = 60_000;

  /** {@code number} orders the timers that are due at the same time. */
  private record Timer<K>(long dueNanos, long number, K key) implements Comparable<Timer<K>> {
    @Override
    public int compareTo(Timer<K> other) {
      return dueNanos != other.dueNanos
          ? Long.signum(dueNanos - other.dueNanos)
          : Long.compare(number, other.number);
    }
  }

  private final Map<K, Timer<K>> timersByKey = new HashMap<>();
  private final TreeSet<Timer<K>> timers = new TreeSet<>();
  private long lastNumber;

  public static long getDueNanos(long nowNanos, long delayMillis) {
    return nowNanos + Math.min(delayMillis, MAX_DELAY_MILLIS) * 1_000_000;
  }

  public boolean isEmpty() {
    return timers.isEmpty();
  }

  @Nullable Long findDueNanos(K key) {
    Timer<K> timer = timersByKey.get(key);
    return timer == null ? null : timer.dueNanos();
  }

  /** Requires a timer. */
  public long getFirstDueNanos() {
    return timers.first().dueNanos();
  }

  /** Replaces the timer of {@code key}, or with a null {@code dueNanos} removes it. */
  public void setTimer(K key, @Nullable Long dueNanos) {
    Timer<K> previous = timersByKey.remove(key);
    if (previous != null) {
      timers.remove(previous);
    }
    if (dueNanos != null) {
      Timer<K> timer = new Timer<>(dueNanos, ++lastNumber, key);
      timersByKey.put(key, timer);
      timers.add(timer);
    }
  }

  /** Requires a timer. */
  public K getFirstKey() {
    return timers.first().key();
  }

  public boolean isAnyDue(long nowNanos) {
    return !timers.isEmpty() && getFirstDueNanos() - nowNanos <= 0;
  }
}
