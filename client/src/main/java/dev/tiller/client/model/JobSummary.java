package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A job's state. {@code count} is the number of slots; for a system job, those in use. */
public record JobSummary(
    String name,
    JobType type,
    JobStatus status,
    long version,
    int priority,
    int count,
    TaskCounts tasks,
    @Nullable RolloutProgress rollout,
    @Nullable String blockedReason,
    @Nullable String quarantineReason,
    Instant updatedAt,
    @Nullable String crashLoopReason,
    @Nullable RebalanceProgress rebalance,
    String namespace,
    @Nullable Map<String, String> labels) {

  /**
   * Counts of tasks by state. {@code healthy} is a subset of {@code running}. {@code completed} and
   * {@code failed} count slots without a live task, by how their last task ended. {@code unknown}
   * counts the tasks that were starting or running when their worker stopped renewing their lease;
   * a server of version 0.3.0 omits it.
   */
  public record TaskCounts(
      int starting,
      int running,
      int healthy,
      int stopping,
      int completed,
      int failed,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int unknown) {}
}
