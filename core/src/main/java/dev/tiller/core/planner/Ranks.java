package dev.tiller.core.planner;

/**
 * The order in which jobs get capacity, as one number of which the lowest goes first: by priority,
 * then system jobs before others, then by the time since which they have waited.
 */
public final class Ranks {
  private static final int TIME_BITS = 52;
  private static final long MAX_TIME_MICROS = (1L << TIME_BITS) - 1;
  private static final int MAX_PRIORITY = 1023;

  /** The waiting time of a job that does not wait, which is after every other. */
  public static final long NOT_WAITING = MAX_TIME_MICROS;

  private Ranks() {}

  public static long createRank(int priority, boolean isSystemJob, long waitingSinceMicros) {
    long tier = 2L * (MAX_PRIORITY - Math.clamp(priority, 0, MAX_PRIORITY)) + (isSystemJob ? 0 : 1);
    return tier << TIME_BITS | Math.clamp(waitingSinceMicros, 0, MAX_TIME_MICROS);
  }

  public static int getPriority(long rank) {
    return MAX_PRIORITY - (int) (rank >>> (TIME_BITS + 1));
  }

  public static long getWaitingSinceMicros(long rank) {
    return rank & MAX_TIME_MICROS;
  }
}
