package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;

/**
 * One machine's raw clock, which drifts, its monotonic clock, which can also be slewed, and its
 * wall clock, which can step.
 */
final class Clock {
  private static final double MAX_DRIFT = 0.02;

  private final EventQueue events;
  private final long wallOriginMillis;
  private final double normalRate;
  private double rate;
  private double slewFactor = 1;
  private long baseLocalNanos;
  private long baseRawNanos;
  private long baseTrueNanos;
  private long wallOffsetMillis;
  private boolean hasRunFast;

  Clock(EventQueue events, long wallOriginMillis) {
    this.events = events;
    this.wallOriginMillis = wallOriginMillis;
    this.normalRate = 1 + events.random.nextDouble(-MAX_DRIFT, MAX_DRIFT);
    this.rate = normalRate;
    this.baseLocalNanos = events.random.nextLong(SECOND, 1_000_000 * SECOND);
    this.baseRawNanos = baseLocalNanos / 2;
    this.baseTrueNanos = events.getNowNanos();
  }

  long readNanos() {
    return baseLocalNanos + (long) ((events.getNowNanos() - baseTrueNanos) * rate * slewFactor);
  }

  long readRawNanos() {
    return baseRawNanos + (long) ((events.getNowNanos() - baseTrueNanos) * rate);
  }

  long readWallMillis() {
    return wallOriginMillis + events.getNowNanos() / MILLISECOND + wallOffsetMillis;
  }

  /** Returns the simulated time after which this clock has advanced by {@code localNanos}. */
  long toTrueNanos(long localNanos) {
    return localNanos <= 0 ? 0 : (long) (localNanos / (rate * slewFactor)) + 2;
  }

  void setSpeedFactor(double factor) {
    updateBases();
    rate = normalRate * factor;
    hasRunFast |= factor > 1;
  }

  void setSlewFactor(double factor) {
    updateBases();
    slewFactor = factor;
  }

  private void updateBases() {
    baseLocalNanos = readNanos();
    baseRawNanos = readRawNanos();
    baseTrueNanos = events.getNowNanos();
  }

  boolean hasRunFast() {
    return hasRunFast;
  }

  void setWallOffsetMillis(long offsetMillis) {
    wallOffsetMillis = offsetMillis;
  }
}
