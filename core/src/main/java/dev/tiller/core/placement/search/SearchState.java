package dev.tiller.core.placement.search;

import dev.tiller.core.placement.WaitingJob;

/** Whether a planner searches for a {@link WaitingJob}'s workers, or when one will. */
public sealed interface SearchState {
  SearchState IDLE = new Idle();

  /** No search is needed until the job's request changes. */
  record Idle() implements SearchState {}

  /** {@code isPeriodic} if nothing is known to have changed since the job's last search. */
  record Scheduled(long dueNanos, boolean isPeriodic) implements SearchState {}

  /**
   * The evaluation's plan has not been fully applied.
   *
   * @param sequence the entry that was open when the evaluation was made
   * @param isOutdated something has changed that the evaluation does not know, so another follows
   */
  record Running(long evaluationId, long sequence, boolean isOutdated) implements SearchState {}
}
