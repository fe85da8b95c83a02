package dev.tiller.core.decision;

import java.util.concurrent.TimeUnit;

/**
 * How much history a server keeps. Servers use {@link #DEFAULT}; tests lower the bounds, so that a
 * short run passes each many times.
 *
 * @param maxStateBudgetBytes the bounds of the audit log and of idempotency keys follow the budget
 * @param eventBytes the size of the latest entries that are kept as events
 */
public record HistoryBounds(
    int finishedJobCount,
    long finishedJobMillis,
    long auditMillis,
    long maxStateBudgetBytes,
    long eventBytes) {
  public static final HistoryBounds DEFAULT =
      new HistoryBounds(
          30_000,
          TimeUnit.HOURS.toMillis(24),
          TimeUnit.DAYS.toMillis(90),
          Long.MAX_VALUE,
          16 << 20);
}
