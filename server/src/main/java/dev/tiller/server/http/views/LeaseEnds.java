package dev.tiller.server.http.views;

import com.google.common.base.Suppliers;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.ClusterState;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Supplier;

/** Estimates when leases end, for one request, from when this server applied their renewals. */
public final class LeaseEnds {
  private record Timeline(NavigableMap<Long, Long> agesBySequence, long wallMillis) {}

  private final Supplier<Timeline> timeline;

  /** Calls both at most once. {@code getAges} gives the ages of sequences in milliseconds. */
  public LeaseEnds(Supplier<NavigableMap<Long, Long>> getAges, Supplier<Long> readWallMillis) {
    timeline = Suppliers.memoize(() -> new Timeline(getAges.get(), readWallMillis.get()));
  }

  /** Rounds up to a second. Ages are lower bounds, so the lease does not last longer. */
  public Instant estimateEnd(ClusterState state, Task task) {
    // Renewals may be missing from an earlier epoch.
    long sequence =
        Math.max(state.getRenewalSequence(task), state.getClusterInfo().getEpochSequence());
    Map.Entry<Long, Long> age = timeline.get().agesBySequence().ceilingEntry(sequence);
    long renewalMillis = timeline.get().wallMillis() - (age == null ? 0 : age.getValue());
    return Instant.ofEpochSecond(Math.ceilDiv(renewalMillis + task.getLeaseMs(), 1000));
  }
}
