package dev.tiller.core.controller.queue;

/**
 * The jobs to reconcile: now, at a later time, or when another job changes. A dirty job waits in
 * one {@link Lane}. A rollback undoes what its decision did here.
 */
public interface JobQueue {
  default void markDirty(String jobName) {
    markDirty(jobName, Lane.CHANGES);
  }

  /** A job that is already dirty keeps its position, unless it moves up to {@code CHANGES}. */
  void markDirty(String jobName, Lane cause);

  /** While a job is large, it waits in {@link Lane#LARGE_JOBS}. */
  void setLarge(String jobName, boolean large);

  /** Marks the job dirty after at most {@code delayMillis}. */
  void markDirtyAfter(String jobName, long delayMillis);

  /** The same, in {@link Lane#RESTARTS}. */
  void markRestartAfter(String jobName, long delayMillis);

  void cancelTimers(String jobName);

  /** Marks {@code watcherName} dirty at the next {@link #notifyWatchers} for {@code jobName}. */
  void watchJob(String jobName, String watcherName);

  /** Ends every watch by {@code watcherName}. Call it outside a decision. */
  void unwatchJobs(String watcherName);

  void notifyWatchers(String jobName);
}
