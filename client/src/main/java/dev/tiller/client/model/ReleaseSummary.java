package dev.tiller.client.model;

import java.time.Instant;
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
    @Nullable Long succeededNumber) {

  /** Counts of changes. An {@code active} one has been submitted, and has no outcome yet. */
  public record ChangeCounts(int total, int pending, int active, int succeeded, int failed) {}
}
