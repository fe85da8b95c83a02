package dev.tiller.server.admission;

import dev.tiller.core.decision.Results;
import dev.tiller.core.fairness.CapacityShares;
import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.model.CommandResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Shares a capacity among flows. {@link CapacityShares} limits what each holds, and those that wait
 * are served by a {@link FairQueue}, in which a permit costs its units times the time it was held.
 * The owner of a pool with waiters calls {@link #expireWaiters} periodically. Thread-safe; futures
 * complete outside the lock. See journal/api-shares.md.
 */
public final class PermitPool {
  private static final int MAX_WAITER_COUNT = 8192;
  private static final long MAX_DEBT_NANOS = 10_000_000_000L;

  /** Charged for each unit at the grant, so that flows alternate before any permit is released. */
  private static final long GRANT_COST_NANOS = 100_000;

  /** A further condition for a grant. The pool calls it under its lock. */
  public interface Gate {
    Gate OPEN = _ -> true;

    boolean isOpen(Flow flow);

    default void recordGrant(Flow flow) {}

    /** Under overload the oldest waiter is about to expire, so the newest has the most use. */
    default boolean servesNewestFirst() {
      return false;
    }
  }

  /** Units that one flow holds. */
  public final class Permit {
    private final Flow flow;
    private final long grantedNanos;
    private long units;
    private boolean released;

    private Permit(Flow flow, long units, long grantedNanos) {
      this.flow = flow;
      this.units = units;
      this.grantedNanos = grantedNanos;
    }

    /** Throws {@link RefusedException} if the flow may not hold a permit of the larger size. */
    public void addUnits(long addedUnits) {
      synchronized (PermitPool.this) {
        if (released) {
          return;
        }
        shares.addUnits(flow, -units);
        boolean permitted = shares.mayHold(flow, units + addedUnits);
        units += permitted ? addedUnits : 0;
        shares.addUnits(flow, units);
        if (!permitted) {
          throw recordRefusal(flow);
        }
      }
    }

    /** A repeated call has no effect. */
    public void release() {
      long heldNanos = context.clock().getAsLong() - grantedNanos;
      synchronized (PermitPool.this) {
        if (released) {
          return;
        }
        released = true;
        shares.addUnits(flow, -units);
        getMeter(flow).usedNanos.add(heldNanos);
        if (queue.isEmpty()) {
          return;
        }
        queue.chargeFlow(flow, units * heldNanos);
      }
      grantPermits();
    }
  }

  private static final class Waiter {
    final long id;
    final long units;
    final long queuedNanos;
    final long deadlineNanos;
    final CompletableFuture<Permit> result = new CompletableFuture<>();
    FairQueue.@Nullable Entry<Waiter> entry;

    Waiter(long id, long units, long queuedNanos, long deadlineNanos) {
      this.id = id;
      this.units = units;
      this.queuedNanos = queuedNanos;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final ShareContext context;
  private final ShareMeters.Resource resource;
  private final String limitText;
  private final Gate gate;
  private final CapacityShares shares;
  private final FairQueue<Waiter> queue;
  private final TreeSet<Waiter> waitersByDeadline =
      new TreeSet<>(
          Comparator.<Waiter>comparingLong(waiter -> waiter.deadlineNanos)
              .thenComparingLong(waiter -> waiter.id));
  private long lastWaiterId;

  /** {@code unitName} follows {@code capacity} in a refusal, as in "100 requests in flight". */
  public PermitPool(
      ShareContext context, ShareMeters.Resource resource, long capacity, String unitName) {
    this(context, resource, capacity, unitName, Gate.OPEN);
  }

  /** Call {@link #grantPermits} whenever {@code gate} may have opened. */
  public PermitPool(
      ShareContext context,
      ShareMeters.Resource resource,
      long capacity,
      String unitName,
      Gate gate) {
    this.context = context;
    this.resource = resource;
    this.limitText = capacity + " " + unitName;
    this.gate = gate;
    this.shares = new CapacityShares(capacity, context.weights());
    this.queue = new FairQueue<>(context.weights(), MAX_DEBT_NANOS);
  }

  /** Never waits: throws {@link RefusedException} if {@code flow} may not hold {@code units}. */
  public synchronized Permit takePermit(Flow flow, long units) {
    if (!shares.mayHold(flow, units) || !gate.isOpen(flow)) {
      throw recordRefusal(flow);
    }
    return createPermit(flow, units, context.clock().getAsLong(), 0);
  }

  /**
   * Fails with {@link RefusedException} after {@code timeoutNanos}, or earlier if the queue is full
   * and {@code flow} has the largest part of it. The subjects of a flow take turns. The permit may
   * exceed the flow's share by {@code units - 1}, so that a large one is not overtaken forever.
   */
  public CompletableFuture<Permit> acquirePermit(
      Flow flow, Object subject, long units, long timeoutNanos) {
    return acquirePermit(flow, subject, units, timeoutNanos, /* continuesTurn= */ false);
  }

  /** If {@code continuesTurn} is true, the request precedes the other waiters of {@code flow}. */
  CompletableFuture<Permit> acquirePermit(
      Flow flow, Object subject, long units, long timeoutNanos, boolean continuesTurn) {
    long nowNanos = context.clock().getAsLong();
    Waiter waiter;
    FairQueue.Entry<Waiter> excess = null;
    synchronized (this) {
      if (queue.isEmpty() && isEligible(flow)) {
        return CompletableFuture.completedFuture(createPermit(flow, units, nowNanos, 0));
      }
      waiter = new Waiter(++lastWaiterId, units, nowNanos, nowNanos + timeoutNanos);
      if (continuesTurn) {
        waiter.entry = queue.addNextItem(flow, subject, waiter);
      } else if (gate.servesNewestFirst()) {
        waiter.entry = queue.addFirstItem(flow, subject, waiter);
      } else {
        waiter.entry = queue.addItem(flow, subject, waiter);
      }
      waitersByDeadline.add(waiter);
      if (queue.size() > MAX_WAITER_COUNT) {
        excess = Objects.requireNonNull(queue.pollExcessEntry());
        waitersByDeadline.remove(excess.getItem());
      }
    }
    if (excess != null) {
      refuseWaiter(excess);
    }
    grantPermits();
    return waiter.result;
  }

  public void expireWaiters() {
    long nowNanos = context.clock().getAsLong();
    List<FairQueue.Entry<Waiter>> expired = new ArrayList<>();
    synchronized (this) {
      while (!waitersByDeadline.isEmpty()
          && nowNanos - waitersByDeadline.getFirst().deadlineNanos >= 0) {
        var entry = Objects.requireNonNull(waitersByDeadline.removeFirst().entry);
        queue.removeEntry(entry);
        expired.add(entry);
      }
    }
    expired.forEach(this::refuseWaiter);
  }

  public void grantPermits() {
    while (true) {
      Waiter waiter;
      Permit permit;
      synchronized (this) {
        var entry = shares.getFree() > 0 ? queue.pollEntry(this::isEligible) : null;
        if (entry == null) {
          return;
        }
        waiter = entry.getItem();
        waitersByDeadline.remove(waiter);
        queue.chargeFlow(entry.getFlow(), waiter.units * GRANT_COST_NANOS);
        long nowNanos = context.clock().getAsLong();
        permit =
            createPermit(entry.getFlow(), waiter.units, nowNanos, nowNanos - waiter.queuedNanos);
      }
      waiter.result.complete(permit);
    }
  }

  /** Returns whether a waiter lacks a permit because of those that are held. */
  public synchronized boolean isPermitNeeded() {
    return waitersByDeadline.stream()
        .anyMatch(waiter -> !shares.mayHold(Objects.requireNonNull(waiter.entry).getFlow(), 1));
  }

  private boolean isEligible(Flow flow) {
    return shares.mayHold(flow, 1) && gate.isOpen(flow);
  }

  private Permit createPermit(Flow flow, long units, long nowNanos, long waitedNanos) {
    shares.addUnits(flow, units);
    gate.recordGrant(flow);
    getMeter(flow).recordWait(waitedNanos);
    return new Permit(flow, units, nowNanos);
  }

  private void refuseWaiter(FairQueue.Entry<Waiter> entry) {
    entry.getItem().result.completeExceptionally(recordRefusal(entry.getFlow()));
  }

  private RefusedException recordRefusal(Flow flow) {
    getMeter(flow).refusedCount.increment();
    return new RefusedException(
        Results.createError(
            CommandResult.Code.OVERLOADED,
            "the token would exceed its share, in namespace=%s, of this server's %s",
            flow.namespace(),
            limitText));
  }

  private ShareMeters.Meter getMeter(Flow flow) {
    return context.meters().getMeter(resource, flow);
  }
}
