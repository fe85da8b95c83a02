package dev.tiller.core.placement.search;

import dev.tiller.core.placement.WaitingJob;

/** When a job is searched for again after a plan, unless something changes earlier. */
public record NextSearch(long delayNanos, boolean isPeriodic) {
  public static final NextSearch NOW = new NextSearch(0, false);
  public static final NextSearch NEVER = new NextSearch(Long.MAX_VALUE, false);
  public static final NextSearch SHORTLY = new NextSearch(5_000_000, false);

  private static final long MAX_RETRY_NANOS = 1_000_000_000;

  /** The delay grows with the wait, which bounds the rate of a search that keeps failing. */
  public static NextSearch createRetry(WaitingJob job, long nowNanos) {
    return createRetry(nowNanos - job.createdAtNanos);
  }

  public static NextSearch createRetry(long waitedNanos) {
    long delayNanos = Math.clamp(waitedNanos / 4, SHORTLY.delayNanos, MAX_RETRY_NANOS);
    return new NextSearch(delayNanos, /* isPeriodic= */ delayNanos == MAX_RETRY_NANOS);
  }
}
