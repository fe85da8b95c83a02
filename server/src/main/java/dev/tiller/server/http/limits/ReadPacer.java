package dev.tiller.server.http.limits;

import dev.tiller.core.fairness.Flow;
import dev.tiller.server.admission.ShareContext;
import java.util.HashMap;
import java.util.Map;

/**
 * Makes a flow pay for the time that the replica's thread loses while the flow's reads run. Reads
 * cause pauses of the collector and compete for processors, which no fair queue of the writes can
 * see. Not thread-safe; see journal/overload-by-reads.md.
 */
public final class ReadPacer {
  /** A flow of weight 1 may delay the replica for one part in this many of the time. */
  public static final int DELAY_DIVISOR = 50;

  /** A flow may first cause this much delay, so an occasional read never waits. */
  public static final long MAX_CREDIT_NANOS = 250_000_000;

  public static final long MAX_WAIT_NANOS = 10_000_000_000L;

  private final ShareContext context;

  /** When each flow's credit was, or will be, zero. A flow that is absent has all its credit. */
  private final Map<Flow, Long> emptyNanosByFlow = new HashMap<>();

  ReadPacer(ShareContext context) {
    this.context = context;
  }

  boolean mayRead(Flow flow) {
    Long emptyNanos = emptyNanosByFlow.get(flow);
    return emptyNanos == null || context.clock().getAsLong() - emptyNanos >= 0;
  }

  void chargeDelay(Flow flow, long delayNanos) {
    if (delayNanos == 0) {
      return;
    }
    long nowNanos = context.clock().getAsLong();
    long refillNanos = MAX_CREDIT_NANOS * DELAY_DIVISOR;
    emptyNanosByFlow.values().removeIf(emptyNanos -> nowNanos - emptyNanos >= refillNanos);
    long waitNanos =
        emptyNanosByFlow.getOrDefault(flow, nowNanos - refillNanos)
            - nowNanos
            + delayNanos * DELAY_DIVISOR / context.weights().applyAsInt(flow.namespace());
    emptyNanosByFlow.put(flow, nowNanos + Math.min(waitNanos, MAX_WAIT_NANOS));
  }
}
