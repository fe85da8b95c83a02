package dev.tiller.core.planner;

import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.HashMap;
import java.util.Map;

/** The availability budgets of the jobs whose tasks one search may preempt. */
final class VictimBudgets {
  private static final int UNITS_PER_SLOT = 2;

  /** One job's budget, less the victims that the search has chosen so far. */
  static final class Budget {
    /** The job is within its budget while its summary counts at least this many healthy tasks. */
    final int minHealthyCount;

    /** How many more available tasks may stop. Negative beyond the budget. */
    int remainingCount;

    private Budget(int minHealthyCount, int remainingCount) {
      this.minHealthyCount = minHealthyCount;
      this.remainingCount = remainingCount;
    }
  }

  private final ClusterState state;
  private final WorkMeter meter;
  private final Map<String, Budget> budgetsByJobName = new HashMap<>();
  private final Budget unlimited = new Budget(0, Integer.MAX_VALUE);

  VictimBudgets(ClusterState state, WorkMeter meter) {
    this.state = state;
    this.meter = meter;
  }

  /**
   * Returns an unlimited budget for a batch task, and for one that is unavailable already. A gang
   * has none, because all its tasks stop with the victim.
   */
  Budget getBudget(AssignedSlot victim) {
    if (victim.slot().getTask().getGangSize() > 1) {
      return budgetsByJobName.computeIfAbsent(victim.jobName(), _ -> new Budget(0, 0));
    }
    return isHealthy(victim.slot().getTask())
        ? budgetsByJobName.computeIfAbsent(victim.jobName(), this::createBudget)
        : unlimited;
  }

  private Budget createBudget(String jobName) {
    JobState job = state.findVisibleJob(jobName);
    if (job == null || job.getSpec().getType() == JobType.BATCH) {
      return unlimited;
    }
    int slotCount =
        job.getSpec().getType() == JobType.SYSTEM ? job.slots().size() : job.getSpec().getCount();
    int healthyCount = job.getSummary().healthyCount();
    int minHealthyCount = slotCount - job.getSpec().getMaxUnavailable();
    if (healthyCount > minHealthyCount) {
      minHealthyCount += countUnreachableTasks(job);
    }
    return new Budget(minHealthyCount, healthyCount - minHealthyCount);
  }

  /** Returns how many tasks are unavailable although the job's summary counts them as healthy. */
  private int countUnreachableTasks(JobState job) {
    meter.addUnits((long) UNITS_PER_SLOT * job.slots().size());
    int count = 0;
    for (Slot slot : job.slots().toList()) {
      Task task = slot.getTask();
      WorkerState worker = state.findWorker(task.getWorkerId());
      boolean isReachable =
          worker != null
              && worker.status() == Worker.Status.READY
              && worker.incarnation() == task.getIncarnation();
      count += isHealthy(task) && !isReachable ? 1 : 0;
    }
    return count;
  }

  private static boolean isHealthy(Task task) {
    return task.getHealthy() && !Slots.isStopping(task);
  }
}
