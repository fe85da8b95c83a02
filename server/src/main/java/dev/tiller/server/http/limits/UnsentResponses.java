package dev.tiller.server.http.limits;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tiller.core.fairness.CapacityShares;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.server.admission.ShareContext;
import org.jspecify.annotations.Nullable;

/** Bounds and shares the memory of complete responses that wait for their client. Thread-safe. */
public final class UnsentResponses {
  /** The memory of a response besides its body: its request, headers and stream. */
  private static final int OVERHEAD_BYTES = 2048;

  /** Each flow's reservations are in the order of their creation. */
  private record Budget(CapacityShares shares, SetMultimap<Flow, Reservation> reservationsByFlow) {
    Budget(ShareContext context, long limitBytes) {
      this(new CapacityShares(limitBytes, context.weights()), LinkedHashMultimap.create());
    }
  }

  /** The memory of one response. */
  public final class Reservation {
    private final Budget budget;
    private final Flow flow;
    private final long byteCount;
    private final Runnable closeConnection;
    private final long createdNanos = context.clock().getAsLong();

    private Reservation(Budget budget, Flow flow, long byteCount, Runnable closeConnection) {
      this.budget = budget;
      this.flow = flow;
      this.byteCount = byteCount;
      this.closeConnection = closeConnection;
    }

    public void release() {
      synchronized (UnsentResponses.this) {
        if (budget.reservationsByFlow().remove(flow, this)) {
          budget.shares().addUnits(flow, -byteCount);
          var meter = context.meters().getMeter(Resource.RESPONSES, flow);
          meter.recordWait(0);
          meter.usedNanos.add(context.clock().getAsLong() - createdNanos);
        }
      }
    }
  }

  private final ShareContext context;
  private final Budget refusableBudget;

  /** For the answers of writes and the refusals themselves, which large reads must not exclude. */
  private final Budget unrefusableBudget;

  public UnsentResponses(ShareContext context, long limitBytes) {
    this.context = context;
    this.refusableBudget = new Budget(context, limitBytes);
    this.unrefusableBudget = new Budget(context, limitBytes);
  }

  /**
   * Reserves memory, if necessary by closing the connections of the flow that is furthest over its
   * share. For a {@code refusable} response it closes only stalled ones, and returns null if that
   * does not suffice.
   */
  public synchronized @Nullable Reservation reserveMemory(
      Flow flow, int bodyBytes, boolean refusable, Runnable closeConnection) {
    Budget budget = refusable ? refusableBudget : unrefusableBudget;
    var added = new Reservation(budget, flow, bodyBytes + OVERHEAD_BYTES, closeConnection);
    while (!budget.shares().mayHold(flow, added.byteCount)
        && !budget.reservationsByFlow().isEmpty()) {
      Reservation oldest =
          budget.reservationsByFlow().get(budget.shares().findLargestFlow()).iterator().next();
      if (refusable
          && added.createdNanos - oldest.createdNanos < RequestLimits.STALL_TIMEOUT.toNanos()) {
        context.meters().getMeter(Resource.RESPONSES, flow).refusedCount.increment();
        return null;
      }
      oldest.release();
      oldest.closeConnection.run();
    }
    budget.reservationsByFlow().put(flow, added);
    budget.shares().addUnits(flow, added.byteCount);
    return added;
  }
}
