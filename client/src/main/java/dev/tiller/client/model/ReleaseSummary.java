package dev.tiller.client.model;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A release, and the progress of its latest apply or revert.
 *
 * @param number counts its applies and reverts
 * @param generation the value for {@link ApplyRequest#expectedGeneration}
 * @param detail why it has halted, or which refused change blocks it
 * @param maxParallelJobs the present limit; the default one grows with each successful update
 * @param undoNumber a revert restores the jobs to what they were before this apply
 * @param succeededNumber the latest apply or revert that has succeeded
 * @param earlierSucceededNumbers up to 64 that succeeded before that one
 */
public record ReleaseSummary(
    String name,
    String namespace,
    long number,
    long generation,
    boolean revert,
    ReleaseStatus status,
    @Nullable String detail,
    String token,
    Instant startedAt,
    @Nullable Instant finishedAt,
    int maxParallelJobs,
    ReleaseCounts jobs,
    ChangeCounts changes,
    @Nullable Long undoNumber,
    @Nullable Long succeededNumber,
    @Nullable List<Long> earlierSucceededNumbers) {

  /** Returns whether the apply or revert {@code earlierNumber} is known to have succeeded. */
  public boolean hasSucceeded(long earlierNumber) {
    return Objects.equals(succeededNumber, earlierNumber)
        || (earlierSucceededNumbers != null && earlierSucceededNumbers.contains(earlierNumber));
  }

  /** Counts of changes. An {@code active} one has been submitted, and has no outcome yet. */
  public record ChangeCounts(int total, int pending, int active, int succeeded, int failed) {}
}
