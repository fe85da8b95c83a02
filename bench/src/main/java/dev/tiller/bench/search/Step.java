package dev.tiller.bench.search;

import java.util.Comparator;

/**
 * One uninterrupted piece of a thread's work.
 *
 * @param index its position among the steps of its workload
 * @param limited whether it runs on the leader's thread, where it delays every job
 * @param action the workload's latest action
 */
record Step(
    long seed,
    long index,
    String kind,
    boolean limited,
    String subject,
    String action,
    long cpuNanos) {
  static final Comparator<Step> BY_COST = Comparator.comparingLong(Step::cpuNanos);
}
