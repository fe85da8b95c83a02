package dev.tiller.core.controller.queue;

/**
 * Why a job waits for the leader's thread. All lanes but {@link #CHANGES} are bulk work. Within a
 * flow, they take turns.
 */
public enum Lane {
  /** A user's change to a job, and the task starts and exits that follow from it. */
  CHANGES,
  /** A job with many slots to change, whatever the cause. */
  LARGE_JOBS,
  /** A worker joined, changed, drains or was lost. */
  WORKERS,
  RESTARTS,
  /** A schedule, a deadline or a shutdown delay is due. */
  TIMERS,
  /** A job that this one waits for has changed. */
  DEPENDENTS,
  /** A new leader has not visited the job yet. */
  RECOVERY
}
