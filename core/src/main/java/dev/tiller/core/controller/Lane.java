package dev.tiller.core.controller;

/**
 * Why a job waits for the leader's thread. {@link #CHANGES} has its own share of the thread. The
 * other lanes are bulk work: they take turns within one budget.
 */
enum Lane {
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
