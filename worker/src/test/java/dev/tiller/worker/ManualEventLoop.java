package dev.tiller.worker;

import dev.tiller.worker.driver.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** An event loop whose time passes only on request. */
public final class ManualEventLoop implements EventLoop {
  private record Entry(long atNanos, long sequence, Runnable action) {}

  private final NavigableSet<Entry> entries =
      new TreeSet<>(Comparator.comparingLong(Entry::atNanos).thenComparingLong(Entry::sequence));
  private long nowNanos;
  private long nextSequence;
  private double slewFactor = 1;

  /** Sets the rate of the timers' clock relative to the raw one. Call it before time passes. */
  public void setSlewFactor(double factor) {
    slewFactor = factor;
  }

  @Override
  public long readNanos() {
    return (long) (nowNanos * slewFactor);
  }

  @Override
  public long readRawNanos() {
    return nowNanos;
  }

  @Override
  public Timer scheduleAction(long delayNanos, Runnable action) {
    long rawDelayNanos = (long) Math.ceil(Math.max(0, delayNanos) / slewFactor);
    var entry = new Entry(nowNanos + rawDelayNanos, nextSequence++, action);
    entries.add(entry);
    return () -> entries.remove(entry);
  }

  public void advanceMillis(long millis) {
    long endNanos = nowNanos + Duration.ofMillis(millis).toNanos();
    while (!entries.isEmpty() && entries.first().atNanos() <= endNanos) {
      Entry entry = entries.removeFirst();
      nowNanos = entry.atNanos();
      entry.action().run();
    }
    nowNanos = endNanos;
  }
}
