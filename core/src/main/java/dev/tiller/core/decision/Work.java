package dev.tiller.core.decision;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.WorkLimit;
import dev.tiller.core.state.WorkerState;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Estimates of the leader's effort, by which steps are bounded and the thread is shared without a
 * clock. One unit is the visit of one record, about 0.1 microseconds.
 */
public final class Work {
  /** About a millisecond. */
  public static final int MILLISECOND = 10_000;

  public static final int NANOS_PER_UNIT = 100;

  /** The most cost by which a flow can be ahead of its share of the leader. */
  public static final int MAX_DEBT = 10 * MILLISECOND;

  /** Every server transfers, stores and parses an entry's bytes, at about 160 MB/s. */
  public static final int LOG_BYTES_PER_UNIT = 16;

  public static final int STEP = 20;
  public static final int SLOT_CLASSIFICATION = 2;
  public static final int WORKER_LOOKUP_BY_NAME = 6;
  private static final int PLACEMENT_CHECK = 10;

  private static final int RECORD_WRITE = 30;
  private static final int RENEWAL = 3;
  private static final int REGEXP_MATCH = 100;
  private static final int MAX_SHORT_VALUE_LENGTH = 64;
  private static final int REGEXP_MATCH_PER_CHARACTER = 16;
  private static final int BYTES_PER_UNIT = 64;
  private static final int COMPARISONS_PER_UNIT = 4;

  private Work() {}

  /**
   * Returns a counter of what flows pay for: the thread's work and the log's bytes. Only a
   * difference within one entry has a meaning.
   */
  public static long readCost(ProposedState proposed) {
    return proposed.getWork() + estimateLogCost(proposed.getEntryBytes());
  }

  public static int estimateLogCost(int byteCount) {
    return byteCount / LOG_BYTES_PER_UNIT;
  }

  static int estimateWrite(Transaction transaction) {
    int recordCount = 1 + transaction.getPutWorkersCount();
    for (int index = 0; index < transaction.getJobWritesCount(); index++) {
      JobWrite write = transaction.getJobWrites(index);
      recordCount += 1 + write.getPutSlotsCount() + write.getDeletedSlotIndexesCount();
    }
    return recordCount * RECORD_WRITE
        + transaction.getRenewedWorkerIdsCount() * RENEWAL
        + transaction.getSerializedSize() / BYTES_PER_UNIT;
  }

  /**
   * Returns the work of checking one task of {@code spec} on {@code worker}, and choosing its
   * ports.
   */
  public static int estimatePlacement(JobSpec spec, @Nullable WorkerState worker) {
    // The slot is classified again afterwards, which matches the worker a second time.
    int work = PLACEMENT_CHECK + 2 * estimateMatch(spec.getPlacement());
    work += worker == null ? 0 : estimateLongValues(spec.getPlacement(), worker.info());
    if (worker != null && spec.getTask().getResources().getDevicesCount() > 0) {
      work += worker.getSlotCount() + worker.info().getDevicesCount();
    }
    if (worker != null && spec.getTask().getResources().getPortNamesCount() > 0) {
      return work + worker.getSlotCount() + worker.usage().portCount();
    }
    return work
        + (worker != null && Fit.requiresDistinctHosts(spec.getPlacement())
            ? worker.getSlotCount()
            : 0);
  }

  /** Returns the work of testing one worker against {@code placement}. */
  public static int estimateMatch(Placement placement) {
    int work = placement.getDatacentersCount() / COMPARISONS_PER_UNIT;
    for (int index = 0; index < placement.getConstraintsCount(); index++) {
      Constraint constraint = placement.getConstraints(index);
      work +=
          constraint.getOperator() == Constraint.Operator.REGEXP
              ? REGEXP_MATCH
              : 1 + constraint.getValuesCount() / COMPARISONS_PER_UNIT;
    }
    return work;
  }

  private static int estimateLongValues(Placement placement, WorkerInfo worker) {
    int work = 0;
    for (int index = 0; index < placement.getConstraintsCount(); index++) {
      Constraint constraint = placement.getConstraints(index);
      String value =
          constraint.getOperator() == Constraint.Operator.REGEXP
              ? Fit.getAttribute(worker, constraint.getAttribute())
              : null;
      if (value != null && value.length() > MAX_SHORT_VALUE_LENGTH) {
        work += REGEXP_MATCH_PER_CHARACTER * value.length();
      }
    }
    return work;
  }

  /**
   * Tests a placement in a step that may be another job's, under a {@link WorkLimit} of its own.
   * Beyond that limit it returns true, which leaves the test to a step of the placement's job.
   */
  public static boolean mayMatchPlacement(
      ProposedState proposed, WorkerState worker, Placement placement) {
    return mayMatchPlacement(proposed::addWork, worker, placement);
  }

  /** The same, for an earlier version's placement, whose cost must not quarantine its job. */
  public static boolean mayMatchPlacement(
      LongConsumer onCharge, WorkerState worker, Placement placement) {
    boolean[] matches = {false};
    try {
      WorkLimit.runWithinLimit(
          onCharge, () -> matches[0] = Fit.matchesPlacement(worker, placement));
    } catch (WorkLimit.ExceededException _) {
      return true;
    }
    return matches[0];
  }
}
