package dev.tiller.client.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The whole cluster's scheduling over the last five minutes: a sample a second, oldest first. */
public record ClusterActivity(List<Sample> samples) {

  /**
   * The percentiles run from the decision that a task is needed to the record of its start. The job
   * counts are null while the server has no current status of a leader.
   */
  public record Sample(
      Instant time,
      int startCount,
      @Nullable Long startP50Ms,
      @Nullable Long startP99Ms,
      @Nullable Integer queuedJobCount,
      @Nullable Integer blockedJobCount) {}
}
