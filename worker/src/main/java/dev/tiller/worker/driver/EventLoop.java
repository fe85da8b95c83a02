package dev.tiller.worker.driver;

/** The monotonic clock and the timers of the one thread to which a component is confined. */
public interface EventLoop {
  /** A scheduled action. */
  interface Timer {
    /** Guarantees that the action does not run after this call. */
    void cancel();
  }

  /** Reads the clock of the timers, which NTP may slew. */
  long readNanos();

  /** Reads a clock with another origin, which NTP does not slew. */
  long readRawNanos();

  /** Runs {@code action} later, never within this call. A negative delay counts as 0. */
  Timer scheduleAction(long delayNanos, Runnable action);
}
