package dev.tiller.bench.check;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.core.model.StopReason;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the tasks that outlived their removal. A controller may skip a state that was superseded
 * before it acted, as in a scale-down and a scale-up, and keep the slot's task.
 */
final class SurvivingTasks {
  /** A task that runs this long after a change was acknowledged may have been kept by it. */
  private static final long MARGIN_US = 1_000_000;

  private final History history;
  private final StopCauses stopCauses;

  SurvivingTasks(History history) {
    this.history = history;
    stopCauses = new StopCauses(history);
  }

  /**
   * Gives each surviving task one expectation, and returns those that remain.
   *
   * @param ofSlot the expectations of one slot, in the order of their changes
   */
  List<Expectation> mergeExpectations(List<Expectation> ofSlot) {
    List<Expectation> remaining = new ArrayList<>(ofSlot.size());
    Expectation holder = null;
    for (Expectation next : ofSlot) {
      if (holder != null && !next.extra) {
        var run = new Run(holder.tasks.getLast(), holder);
        if (!survives(run, next)) {
          next.predecessor = run;
          // An outdated task that a new slot finds is replaced within the rollout's budget.
          next.replacement |=
              next.job.maxParallel() > 0
                  && !next.job.keepsTasksOf(holder.job)
                  && run.task().stopUs > next.change.ackUs;
        } else if (holder.extra) {
          next.tasks.addFirst(run.task());
          next.inherited = true;
          next.addSurplusInterval(run.task().startUs, next.change.ackUs);
          remaining.remove(remaining.lastIndexOf(holder));
        } else {
          if (next.equals(remaining.getLast().successor)) {
            remaining.getLast().successor = null;
          } else {
            holder.addSurplusInterval(holder.supersededUs, next.change.ackUs);
          }
          extendExpectation(holder, next);
          continue;
        }
      }
      remaining.add(next);
      holder = next.tasks.isEmpty() ? holder : next;
    }
    return remaining;
  }

  /** Whether the run was identical to the task that {@code next} expects, and continued into it. */
  static boolean overlapsExpectation(Run run, Expectation next) {
    return next.job.keepsTasksOf(run.cause().job)
        && run.task().stopUs - MARGIN_US > next.change.ackUs;
  }

  /** An ordered stop without another cause is the removal itself, however late it arrives. */
  private boolean survives(Run run, Expectation next) {
    TaskRecord task = run.task();
    if (next.tasks.isEmpty()
        && task.stopUs >= next.supersededUs - history.clockErrorUs
        && next.job.keepsTasksOf(run.cause().job)) {
      return true;
    }
    return overlapsExpectation(run, next)
        && (!next.isBatch() || next.tasks.isEmpty())
        && (task.reason != StopReason.JOB_STOPPED
            || stopCauses.wasDraining(task.worker, task.stopUs));
  }

  private static void extendExpectation(Expectation holder, Expectation next) {
    holder.tasks.addAll(next.tasks);
    holder.supersededUs = next.supersededUs;
    holder.supersedingChange = next.supersedingChange;
    holder.successor = next.successor;
  }
}
