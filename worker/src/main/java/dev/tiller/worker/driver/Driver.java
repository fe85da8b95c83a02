package dev.tiller.worker.driver;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.PromiseTerms;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.RestartPolicyUpdate;
import dev.tiller.protocol.wire.TaskLaunch;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Runs the tasks of one worker incarnation, and ends each by its lease deadline without the agent's
 * help. It outlives an agent, and shares the agent's clock.
 */
public interface Driver {
  /** The {@code on_change} of a file whose change restarts its job. */
  String RESTART_ACTION = "restart";

  /** Of the agent's own report on a task that waits. A driver's preparing reports exceed it. */
  int WAITING_REPORT_NUMBER = 1;

  /** A task that has not been released, and its latest report or else the default instance. */
  record RetainedTask(TaskLaunch launch, TaskReport report) {}

  /**
   * Replaces the listener, which may be called from within any other method.
   *
   * @return the tasks that earlier agents started
   */
  List<RetainedTask> attachListener(Consumer<TaskReport> listener);

  /**
   * Moves each task's deadline to {@code renewalSentNanos} plus its lease, if that is later. The
   * time is that of {@link EventLoop#readRawNanos}. The grant's {@code terms} are only retained.
   */
  void extendLeases(long renewalSentNanos, PromiseTerms terms);

  /** Returns whether the next agent would get the terms of the last {@link #extendLeases}. */
  default boolean hasRetainedTerms() {
    return true;
  }

  /** For a grant without terms. */
  default void extendLeases(long renewalSentNanos) {
    extendLeases(renewalSentNanos, PromiseTerms.getDefaultInstance());
  }

  /** Takes effect with the next {@link #extendLeases} at the latest. Unknown tasks are ignored. */
  void updateRestartPolicies(List<RestartPolicyUpdate> updates);

  /** Returns false for a supervisor of release 0.3.0, which lacks {@link #extendOnPromises}. */
  boolean acceptsPromises();

  /**
   * Moves the deadline of each task to {@code promisedUntilNanos}, if that is later and the
   * deadline has not passed. No task starts on it.
   */
  void extendOnPromises(long promisedUntilNanos);

  /** Returns the latest time that an earlier agent passed to {@link #extendLeases}, if known. */
  OptionalLong findLeaseStartNanos();

  /**
   * Returns the latest time that an earlier agent passed to {@link #extendOnPromises}, or a past
   * one.
   */
  long getPromisedUntilNanos();

  /** Returns the terms that came with {@link #findLeaseStartNanos}. */
  PromiseTerms getPromiseTerms();

  /** Starts the task unless it is retained already. At least one report follows. */
  void startTask(TaskLaunch launch);

  /**
   * Retains a task that has not started as ended, so that no later agent starts it, and then passes
   * {@code report} to the listener. {@code launch} has no template.
   */
  void rejectTask(TaskLaunch launch, TaskReport report);

  /** Sends the stop signal, and SIGKILL after the task's stop timeout. */
  void stopTask(long taskId, StopReason reason);

  void killTask(long taskId, StopReason reason);

  /**
   * Replaces each of the task's inline files that has the path of one of {@code files}, atomically,
   * and then sends {@code signals} to its main process. A failed write is retried. {@code
   * secretValues} are those that the files may contain. The retained launch gets the new files,
   * except that one with {@link #RESTART_ACTION} equals no rendering afterwards.
   */
  void updateFiles(
      long taskId, List<InlineFile> files, List<String> signals, List<String> secretValues);

  /**
   * Names values to mask in the task's reports, beside those of its secret variables. It precedes
   * the start or the update whose files contain them. A driver that runs no program ignores it.
   */
  default void addSecretValues(long taskId, List<String> values) {}

  /** Only a worker with the capability {@code prefetch} may use the result. */
  Prefetcher getPrefetcher();

  /** Returns the unreleased final reports of earlier incarnations, each with its incarnation. */
  default List<TaskReport> listEarlierResults() {
    return List.of();
  }

  /** Forgets the first {@code count} of {@link #listEarlierResults}. */
  default void releaseEarlierResults(int count) {}

  /** Forgets a task that has ended. */
  void releaseTask(long taskId);
}
