package dev.tiller.core.decision;

import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.NamedCount;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import java.util.List;

/**
 * The counted resources of the cluster, such as licence seats. See journal/cluster-resources.md.
 */
public final class ClusterResources {
  public static final int MAX_UNIT_COUNT = 1_000_000;

  /** Bounds the size of the cluster's record. */
  private static final int MAX_RESOURCE_COUNT = 256;

  private ClusterResources() {}

  public static NamedCounts getLimits(ClusterState state) {
    return NamedCounts.of(state.getClusterInfo().getResourceLimitsList());
  }

  /** Returns what one task of {@code spec} holds. */
  public static NamedCounts getDemand(JobSpec spec) {
    return NamedCounts.of(spec.getTask().getResources().getClusterResourcesList());
  }

  /** A lower limit stops no task. */
  public static CommandResult setLimit(ProposedState proposed, NamedCount limit) {
    NamedCounts oldLimits = getLimits(proposed.getState());
    long change = limit.getCount() - oldLimits.getCount(limit.getName());
    if (change == 0) {
      return Results.UNCHANGED;
    }
    NamedCounts limits =
        oldLimits.plus(NamedCounts.of(List.of(NamedCounts.createEntry(limit.getName(), change))));
    if (limits.getNames().size() > MAX_RESOURCE_COUNT) {
      return Results.createError(
          CommandResult.Code.CONFLICT,
          "a cluster has at most %d counted resources",
          MAX_RESOURCE_COUNT);
    }
    ClusterInfo.Builder info = proposed.getState().getClusterInfo().toBuilder();
    proposed.commitTransaction(
        Transaction.newBuilder()
            .setClusterInfo(info.clearResourceLimits().addAllResourceLimits(limits.toEntries()))
            .build());
    return CommandResult.newBuilder().setCreated(change == limit.getCount()).build();
  }
}
