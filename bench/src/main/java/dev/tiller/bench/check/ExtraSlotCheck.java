package dev.tiller.bench.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.StopReason;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Checks that a job has extra slots only for a reason: up to {@code max_surge} during a rollout or
 * a drain, and one for each slot whose worker has been silent for {@code surge_after}.
 */
final class ExtraSlotCheck {
  /**
   * The silence begins with the last renewal, which is normally at most this long before the fault.
   */
  private static final long RENEWAL_MARGIN_US = 3_000_000;

  /** The default {@code progress_deadline}, after which an extra slot ends beside an empty one. */
  private static final long PROGRESS_DEADLINE_US = 600_000_000;

  private final History history;
  private final StopCauses stopCauses;
  private final Predicate<Run> wasPreempted;
  private final Consumer<Violation> violations;
  private final RangeSet<Long> outages;

  ExtraSlotCheck(
      History history,
      StopCauses stopCauses,
      Predicate<Run> wasPreempted,
      Consumer<Violation> violations) {
    this.wasPreempted = wasPreempted;
    this.history = history;
    this.stopCauses = stopCauses;
    this.violations = violations;
    this.outages = Outages.findCertain(history);
  }

  /** Checks each extra task at its start and, if it still runs, at the end. */
  void checkJob(MatchedJob job) {
    List<Expectation> extras =
        job.expectations().stream().filter(expectation -> expectation.extra).toList();
    for (Expectation extra : extras) {
      TaskRecord task = extra.tasks.getFirst();
      if (exceedsAllowance(job, extras, extra, task.startUs)
          || (task.isRunning() && exceedsAllowance(job, extras, extra, history.endUs))) {
        violations.accept(new Violation(Violation.Kind.NEEDLESS_EXTRA_SLOT, task.toString()));
      }
      if (wasStoppedWhileNeeded(job, extra, task)) {
        violations.accept(new Violation(Violation.Kind.HEALTHY_TASK_STOPPED, task.toString()));
      }
    }
  }

  /** Whether a healthy extra task stopped without a cause, while no other covered for a slot. */
  private boolean wasStoppedWhileNeeded(MatchedJob job, Expectation extra, TaskRecord task) {
    if (task.reason != StopReason.JOB_STOPPED
        || task.stopUs - task.startUs >= PROGRESS_DEADLINE_US - StopCauses.REACTION_US) {
      return false;
    }
    long orderUs = stopCauses.findEarliestOrderUs(task, StopCauses.REACTION_US);
    if (task.startUs >= orderUs
        || stopCauses.explainsStop(task, extra.job)
        || stopCauses.wasWorkerInDoubt(task)
        || mayHaveChanged(job, task)) {
      return false;
    }
    long availableCount =
        job.job().tasks.stream()
            .filter(other -> !other.equals(task) && other.startUs <= task.stopUs)
            .filter(other -> stopCauses.mayAppearRunning(other, orderUs))
            .filter(other -> !wasSilent(other, extra.job, orderUs, task.stopUs))
            .mapToInt(other -> other.slot)
            .distinct()
            .count();
    return availableCount < extra.job.count() && !wasPreempted.test(new Run(task, extra));
  }

  /** Whether a user's change or a failed rollout may have ended the need for {@code task}. */
  private static boolean mayHaveChanged(MatchedJob job, TaskRecord task) {
    long fromUs = task.startUs - StopCauses.REACTION_US;
    return job.expectations().stream()
            .filter(expectation -> !expectation.extra)
            .anyMatch(expectation ->
                expectation.supersedingChange != null
                    && expectation.supersededUs <= task.stopUs
                    && expectation.supersedingChange.ackUs > task.startUs)
        || job.job().tasks.stream()
            .anyMatch(other ->
                other.hasExited() && other.stopUs >= fromUs && other.stopUs <= task.stopUs);
  }

  /** Whether the servers certainly had the task's worker as silent throughout the interval. */
  private boolean wasSilent(TaskRecord task, TraceJob job, long fromUs, long toUs) {
    return job.surgeAfterMs() > 0
        && history.faults.stream()
            .anyMatch(fault ->
                fault.event.kind().disablesNode()
                    && fault.workers.get(task.worker.index())
                    && fault.effectiveUs
                        <= fromUs - job.surgeAfterMs() * 1_000L - StopCauses.REACTION_US
                    && fault.endUs >= toUs);
  }

  /**
   * Another extra task that stops soon is not counted, because it may have been told to already.
   * Nor is one in a slot below the count of the version that placed {@code extra}: a scale-up has
   * adopted that slot, even if its task is outdated.
   */
  private boolean exceedsAllowance(
      MatchedJob job, List<Expectation> extras, Expectation extra, long timeUs) {
    long otherCount =
        extras.stream()
            .filter(other -> !other.equals(extra) && other.slot >= extra.job.count())
            .map(other -> other.tasks.getFirst())
            .filter(task ->
                task.startUs <= timeUs
                    && (task.isRunning()
                        || stopCauses.findEarliestOrderUs(task, StopCauses.REACTION_US) > timeUs))
            .count();
    return otherCount
        >= (hasTaskToReplace(job, extra.job, timeUs) ? extra.job.maxSurge() : 0)
            + countSilentSlots(job, extra.job, timeUs);
  }

  private boolean hasTaskToReplace(MatchedJob job, TraceJob current, long timeUs) {
    return job.expectations().stream()
        .anyMatch(expectation ->
            expectation.tasks.stream()
                .anyMatch(task ->
                    task.startUs <= timeUs
                        && (!current.keepsTasksOf(expectation.job)
                            || stopCauses.wasDraining(task.worker, timeUs))
                        && stopCauses.mayAppearRunning(task, timeUs)));
  }

  private long countSilentSlots(MatchedJob job, TraceJob current, long timeUs) {
    Set<Integer> slots = new HashSet<>();
    for (FaultRecord fault : history.faults) {
      // A killed worker's tasks stay leased although its next incarnation is back.
      long aftermathUs =
          StopCauses.REACTION_US
              + (fault.event.kind().endsProcess()
                  ? Leases.getExpiryMillis(current.resolveLeaseMs()) * 1_000
                  : 0);
      if (current.surgeAfterMs() > 0
          && fault.event.kind().disablesNode()
          && fault.coversTime(timeUs, aftermathUs)) {
        long silentSinceUs = timeUs - current.surgeAfterMs() * 1_000L;
        job.job().tasks.stream()
            .filter(task ->
                fault.workers.get(task.worker.index())
                    && task.startUs <= fault.endUs
                    && task.stopUs >= fault.startUs
                    && findSilenceStartUs(fault, task.worker.index()) <= silentSinceUs)
            .forEach(task -> slots.add(task.slot));
        fault.assignedUntilUs.keySet().stream()
            .filter(slot -> slot.jobId().equals(current.id()))
            .filter(_ -> fault.startUs - RENEWAL_MARGIN_US <= silentSinceUs)
            .forEach(slot -> slots.add(slot.slot()));
      }
    }
    return slots.size();
  }

  /** A worker whose last renewal preceded an outage is silent from the end of that outage. */
  private long findSilenceStartUs(FaultRecord fault, int workerIndex) {
    long heardUs =
        outages.asRanges().stream()
            .filter(outage -> outage.lowerEndpoint() <= fault.startUs)
            .mapToLong(Range::upperEndpoint)
            .reduce(history.findLeaseStartUs(fault, workerIndex), Math::max);
    return Math.min(heardUs, fault.startUs - RENEWAL_MARGIN_US);
  }
}
