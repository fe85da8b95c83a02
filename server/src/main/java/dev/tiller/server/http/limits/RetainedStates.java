package dev.tiller.server.http.limits;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ReplacedRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the heap that the old states of streamed responses retain. Together they may hold one
 * state budget of records that the current state has replaced; beyond that the oldest response is
 * closed. Thread-safe; see journal/bug-N1629-slow-responses-retain-old-states.md.
 */
public final class RetainedStates {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Supplier<ClusterState> currentState;
  private final LongSupplier clock;

  /** Newest first. A response that ends within one interval is never listed. */
  private final List<Retention> retentions = new ArrayList<>();

  /** The last current state, while any response is listed. */
  private ClusterState comparedState = ClusterState.EMPTY;

  /** A running total, in which a record that is replaced repeatedly counts each time. */
  private long replacedBytes;

  public RetainedStates(Supplier<ClusterState> currentState, LongSupplier clock) {
    this.currentState = currentState;
    this.clock = clock;
  }

  public Retention retainState(ClusterState state) {
    return new Retention(state);
  }

  private synchronized void checkLimit(Retention retention) throws IOException {
    ClusterState current = currentState.get();
    if (!retentions.isEmpty()) {
      replacedBytes += ReplacedRecords.estimateBytes(comparedState, current);
    }
    comparedState = current;
    if (!retentions.contains(retention)) {
      retention.startBytes =
          replacedBytes - ReplacedRecords.estimateBytes(retention.state, current);
      retentions.add(retention);
      retentions.sort(Comparator.comparingLong(listed -> -listed.state.getSequence()));
    }
    // Each state adds what was replaced between it and the next newer one.
    long retainedBytes = 0;
    long endBytes = replacedBytes;
    for (Retention listed : retentions.subList(0, retentions.indexOf(retention) + 1)) {
      retainedBytes += Math.clamp(endBytes - listed.startBytes, 0, listed.getTotalBytes());
      endBytes = Math.min(endBytes, listed.startBytes);
    }
    long budgetBytes = current.getClusterInfo().getStateBudgetBytes();
    // Idempotency records are beside the budget, and one response alone can always finish.
    if (budgetBytes > 0 && retainedBytes > Math.max(budgetBytes, retention.getTotalBytes())) {
      throw new IOException(
          "slow responses retain retainedBytes=%d of old states; budgetBytes=%d"
              .formatted(retainedBytes, budgetBytes));
    }
  }

  private synchronized void removeRetention(Retention retention) {
    retentions.remove(retention);
    if (retentions.isEmpty()) {
      comparedState = ClusterState.EMPTY;
    }
  }

  /** The state of one response. For the thread that writes it. */
  public final class Retention implements AutoCloseable {
    private final ClusterState state;
    private long checkedNanos = clock.getAsLong();
    private boolean isListed;

    /** The total of replaced bytes at the time of {@link #state}. Guarded by the outer lock. */
    private long startBytes;

    private Retention(ClusterState state) {
      this.state = state;
    }

    /** Throws if the response must be closed. Call it often, also while the client stalls. */
    public void checkLimit() throws IOException {
      if (clock.getAsLong() - checkedNanos >= CHECK_INTERVAL_NANOS) {
        isListed = true;
        RetainedStates.this.checkLimit(this);
        checkedNanos = clock.getAsLong();
      }
    }

    private long getTotalBytes() {
      return ReplacedRecords.getTotalBytes(state);
    }

    @Override
    public void close() {
      // A quick response does not wait for the lock.
      if (isListed) {
        removeRetention(this);
      }
    }
  }
}
