package dev.tiller.bench.search;

import java.util.Comparator;

/**
 * One uninterrupted piece of a thread's work.
 *
 * @param index its position among the steps of its workload
 * @param limitFactor multiplies the limit of the leader's steps for its thread; 0 if none applies
 * @param action the workload's latest action
 */
record Step(
    long seed,
    long index,
    String kind,
    int limitFactor,
    String subject,
    String action,
    long cpuNanos) {
  static final Comparator<Step> BY_COST = Comparator.comparingLong(Step::cpuNanos);

  /** {@code leaderLimitNanos} is the limit of the leader's steps. */
  boolean exceedsLimit(long leaderLimitNanos) {
    return limitFactor > 0 && cpuNanos / limitFactor > leaderLimitNanos;
  }
}
