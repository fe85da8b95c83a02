package dev.tiller.core.jobs;

import dev.tiller.core.jobs.rollout.CanaryHealth;

/**
 * What is true of one slot. A regular slot is one that the spec asks for; an extra slot is one that
 * the job needs for a while beyond those; any other is surplus. A slot is available while its task
 * is healthy, is not told to stop, and is on a worker that renews its lease.
 */
public enum SlotFlag {
  /** It has a live task. */
  LIVE,
  /** Only in a gang: its task is not told to stop. */
  RUNNING,
  /** The {@code shutdown_delay} of one of its tasks has ended, or its stop is to be expedited. */
  SIGNAL_DUE,
  /** One of its tasks is in its {@code shutdown_delay}. */
  STOP_DELAYED,
  /** The same, for a task that the rollout replaces. */
  UPDATE_DELAYED,
  /** Its task's health check has reached the failure threshold, and the task is reachable. */
  RESTART_DUE,
  /** It was restarted for that within the progress deadline, and has not been healthy since. */
  RESTARTING,

  // Regular slots.
  REGULAR,
  /** It counts against the availability budget. */
  UNAVAILABLE,
  /** Its task is starting, or is stopping and will get a successor. */
  STARTING,
  /** It desires the target revision. Any slot with a canary has it too. */
  UPDATE_BEGUN,
  /** It is available with the target revision. */
  UPDATED,
  /** The rollout cannot succeed before this slot changes. */
  AWAITED,
  /** A majority has not heard its worker for {@code surge_after}. */
  SILENT,
  COMPLETED,
  /** It has used up its restart attempts. */
  ABANDONED,
  /** It is empty and outside the canaries, but may become one. See {@link Vacancies}. */
  CANARY_CANDIDATE,
  /** It is empty, and desires an unpromoted or failed revision that it has not run yet. */
  UPDATE_PENDING,
  /** It counts towards a promotion by a user. See {@link CanaryHealth}. */
  HEALTHY_CANARY,
  /** It failed with the target revision, perhaps because of its worker, and runs the stable one. */
  RESTORED,
  /** It is updated only once the target revision is healthy in another slot. */
  UPDATE_DEFERRED,
  /** It is outdated, but keeps its task, because its only possible worker has disk pressure. */
  UPDATE_BLOCKED,
  /** It is a vacancy that the stable version had too, since before the rollout began. */
  PRIOR_VACANCY,
  /** A rebalance has stopped its task, and it has no new one yet. */
  MOVING,
  /** Its task is to be replaced or moved once it is reachable, and is not {@link #SILENT}. */
  REPLACEMENT_SUSPENDED,

  // Slots of system jobs.
  /** Only an earlier version matches its worker. It keeps that until the rollout succeeds. */
  RETAINED,
  /** It would be regular if its worker took tasks. */
  UNPLACEABLE,
  /** The target revision has failed on its worker, for which the job has no stable version. */
  FAILED_ON_NEW_WORKER,

  // Slots from count up.
  EXTRA_AVAILABLE,
  EXTRA_UPDATED,
  /** It is available with another revision than the target's, and the rollout is not held. */
  EXTRA_OUTDATED,
  EXTRA_SILENT,
  /** {@code Task.extra} is wrong, because a scaling has made the slot extra or regular. */
  EXTRA_UNMARKED,
  /** Its task is to stop, or its record is to be deleted. */
  SURPLUS,
  /** A scale-down removed it, but it may be kept while a regular slot is starting. */
  SURPLUS_AVAILABLE,
  /** It was an extra slot, and may be kept while a regular slot is unavailable. */
  SURPLUS_EXTRA,

  // Regular and extra slots whose task is to stop without regard to the budget.
  /** It must leave its worker. */
  EVICTED,
  /** It runs another revision, and no rollout governs its replacement. */
  OBSOLETE,
  /** It runs another revision, and is unavailable. */
  OUTDATED_UNAVAILABLE,

  // Regular and extra slots that are available, and whose task is to stop within the budget.
  OUTDATED,
  DRAINING,
  /** Its worker no longer satisfies the constraints. */
  MISPLACED,
  /** A rebalance moves it. */
  UNBALANCED,

  // Regular slots that are outdated or draining have one of the next three. See SlotDownloads.
  /** Its task's stop waits for no download. */
  DOWNLOADED,
  /** It needs a worker for the download of its next task. */
  DOWNLOAD_DUE,
  /** A worker is downloading for its next task. */
  DOWNLOADING,
  /** Its download has failed on the worker that has it. */
  DOWNLOAD_FAILED,
  /** It records a download, but its task is not about to stop. */
  DOWNLOAD_OBSOLETE,

  // Other regular and extra slots.
  /** Its worker does not renew, so an order to stop would have no effect. */
  UNREACHABLE,
  /** Its task is to be replaced or moved, but may be healthy: it has had no report yet. */
  UNREPORTED,
  /** A rebalance moves it once it is reachable. */
  UNBALANCED_UNREACHABLE,
  /** Its task is stopping, and a successor on the same worker has not been tried. */
  REPLACEABLE,
  BACKING_OFF,
  /** It keeps failing with the target revision. */
  FAILING,
  /** The same, but it was unavailable before its system job's rollout began. */
  FAILING_EXEMPT,
  /** It would be a vacancy, but its worker lacks its volume. */
  VOLUME_MISSING,
  /** It needs a task of the target version. */
  TARGET_VACANCY,
  /** It needs a task of the stable version, because the target may take no further slot. */
  STABLE_VACANCY,
  /** It is a vacancy whose own worker has not been tried. */
  LOCAL_VACANCY;

  static final int COUNT = values().length;

  @SuppressWarnings("EnumOrdinal")
  final int bitIndex = ordinal();

  public final long mask = 1L << bitIndex;

  /** Returns this flag's mask if {@code condition} holds, or else 0. */
  public long maskIf(boolean condition) {
    return condition ? mask : 0;
  }

  public boolean isIn(long flags) {
    return (flags & mask) != 0;
  }

  public static long createMask(SlotFlag... flags) {
    long union = 0;
    for (SlotFlag flag : flags) {
      union |= flag.mask;
    }
    return union;
  }
}
