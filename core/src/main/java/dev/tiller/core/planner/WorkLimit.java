package dev.tiller.core.planner;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Limits the computations whose cost a user's input decides: regexps and cron searches. They charge
 * the limit that is bound to their thread before they do the work, so no caller can omit it. One
 * unit is about 0.1 microseconds.
 */
public final class WorkLimit {
  /** Thrown in place of the work that would exceed the limit. */
  public static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private ExceededException(String message) {
      super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private static final int UNITS_PER_MILLISECOND = 10_000;

  /** Less than the stall after which a leader is replaced. */
  private static final int MAX_MILLIS = 200;

  private static final ScopedValue<WorkLimit> CURRENT = ScopedValue.newInstance();

  private final LongConsumer onCharge;
  private final Set<Object> chargedKeys = new HashSet<>();
  private long work;

  private WorkLimit(LongConsumer onCharge) {
    this.onCharge = onCharge;
  }

  /** Runs {@code action} under a new limit, and passes each charge to {@code onCharge}. */
  public static void runWithinLimit(LongConsumer onCharge, Runnable action) {
    ScopedValue.where(CURRENT, new WorkLimit(onCharge)).run(action);
  }

  /** Returns the charges to this thread's limit so far, or 0 if it has none. */
  public static long getChargedWork() {
    return CURRENT.isBound() ? CURRENT.get().work : 0;
  }

  /** Does nothing on a thread without a limit. */
  public static void chargeWork(long amount, String inputKind, String input) {
    if (!CURRENT.isBound()) {
      return;
    }
    WorkLimit limit = CURRENT.get();
    limit.work += amount;
    if (limit.work > (long) MAX_MILLIS * UNITS_PER_MILLISECOND) {
      throw new ExceededException(
          "%s \"%s\" would take one scheduling step to about %d ms; the limit is %d ms"
              .formatted(inputKind, input, limit.work / UNITS_PER_MILLISECOND, MAX_MILLIS));
    }
    limit.onCharge.accept(amount);
  }

  /**
   * Charges for a cached result once in each limit, whether or not the cache has it. So the outcome
   * is the same on every server.
   */
  public static void chargeOnce(Object cacheKey, long amount, String inputKind, String input) {
    if (CURRENT.isBound() && CURRENT.get().chargedKeys.add(cacheKey)) {
      chargeWork(amount, inputKind, input);
    }
  }
}
