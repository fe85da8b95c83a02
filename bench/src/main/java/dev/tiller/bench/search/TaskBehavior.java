package dev.tiller.bench.search;

import dev.tiller.core.model.StopReason;

/**
 * What the tasks of a job do once they have started.
 *
 * @param endReason NONE if they run until they are stopped
 * @param healthyMs {@link #NEVER} if they never become healthy
 */
record TaskBehavior(StopReason endReason, long runMs, long healthyMs, long stopMs) {
  static final long NEVER = -1;
  static final TaskBehavior STEADY = new TaskBehavior(StopReason.NONE, 0, 0, 0);
  static final TaskBehavior START_FAILURE = new TaskBehavior(StopReason.START_FAILED, 0, NEVER, 0);
}
