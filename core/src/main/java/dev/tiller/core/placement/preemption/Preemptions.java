package dev.tiller.core.placement.preemption;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.decision.ExpeditedStops;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.model.Hold;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Preemption;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.reservation.Holds;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.planner.LongStops;
import dev.tiller.core.planner.PreemptibleCapacities;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a plan's victims against the proposed state, stops them, and holds their workers. */
public final class Preemptions {
  /** The capacity of one worker once its stopping tasks and the chosen victims have exited. */
  public static final class Target {
    public final WaitingJob job;
    public final WorkerState worker;
    final int maxTaskCount;

    /** The tasks for which the job already holds the worker. */
    final int awaitedTaskCount;

    /** The worker's capacity less the demand of those tasks, and of the earlier holds. */
    final WorkerUsage capacity;

    final ArrayDeque<Long> victimTaskIds = new ArrayDeque<>();
    WorkerUsage free;
    public int taskCount;

    Target(
        ClusterState state,
        WaitingJob job,
        WorkerState worker,
        int maxTaskCount,
        int awaitedTaskCount,
        WorkerUsage capacity) {
      this.job = job;
      this.maxTaskCount = maxTaskCount;
      this.worker = worker;
      this.awaitedTaskCount = awaitedTaskCount;
      this.capacity = capacity;
      free = capacity;
      for (AssignedSlot assigned : worker.slots()) {
        free =
            free.minus(
                LongStops.getLastingUsage(state, worker, assigned, Ranks.getPriority(job.rank)));
      }
    }
  }

  /** Bounds a step and its entry. Later steps stop the other victims. */
  private static final int MAX_STOPS_PER_STEP = 256;

  private final ProposedState proposed;
  private final Holds holds;
  private final Consumer<String> onVictimStopped;

  /** A new leader lacks these, and searches again once the stopped victims have exited. */
  private final ArrayDeque<Target> unfinishedTargets = new ArrayDeque<>();

  /** {@code onVictimStopped} gets the victim's job. */
  public Preemptions(ProposedState proposed, Holds holds, Consumer<String> onVictimStopped) {
    this.proposed = proposed;
    this.holds = holds;
    this.onVictimStopped = onVictimStopped;
  }

  /** Frees capacity for at most {@code maxTaskCount} tasks, and returns for how many it did. */
  public int preemptTasks(WaitingJob job, List<Preemption> preemptions, int maxTaskCount) {
    int taskCount = 0;
    int stopCount = 0;
    for (Target target : checkVictims(job, preemptions, maxTaskCount)) {
      stopCount += holdTarget(target, MAX_STOPS_PER_STEP - stopCount);
      taskCount += target.taskCount;
    }
    return taskCount;
  }

  /** Returns the workers on which the victims make room for a task. It changes nothing. */
  public List<Target> checkVictims(WaitingJob job, List<Preemption> preemptions, int maxTaskCount) {
    Map<Integer, Target> targets = new LinkedHashMap<>();
    Multiset<String> healthyVictimJobNames = HashMultiset.create();
    int taskCount = 0;
    for (int index = 0; index < preemptions.size() && taskCount < maxTaskCount; index++) {
      Preemption preemption = preemptions.get(index);
      Target target =
          targets.computeIfAbsent(preemption.getWorkerId(), workerId -> findTarget(job, workerId));
      if (target != null && addTask(job, target, preemption, healthyVictimJobNames)) {
        taskCount++;
      }
    }
    return targets.values().stream().filter(target -> target.taskCount > 0).toList();
  }

  /**
   * Holds a worker of a gang and stops its victims, unless it has changed hands since its check.
   */
  public void preemptForGang(Target target) {
    if (findTarget(target.job, target.worker.id()) != null) {
      holdTarget(target, MAX_STOPS_PER_STEP);
    }
  }

  /** Returns the number of stops. */
  private int holdTarget(Target target, int maxStopCount) {
    int stopCount = stopVictims(target, maxStopCount);
    holds.addHold(target.worker.id(), target.job, target.awaitedTaskCount + target.taskCount, 0);
    return stopCount;
  }

  public @Nullable Target pollUnfinishedTarget() {
    return unfinishedTargets.poll();
  }

  /** Stops further victims, unless the worker is no longer held for the target's job. */
  public void continuePreemption(Target target) {
    WorkerState worker = proposed.getState().findWorker(target.worker.id());
    if (worker != null && HoldQueues.findPreemptionHold(worker, target.job.name) != null) {
      stopVictims(target, MAX_STOPS_PER_STEP);
    }
  }

  /** Orders or expedites at most {@code maxCount} stops, and returns their number. */
  private int stopVictims(Target target, int maxCount) {
    WorkerState worker = Objects.requireNonNull(proposed.getState().findWorker(target.worker.id()));
    int count = 0;
    for (; count < maxCount && !target.victimTaskIds.isEmpty(); count++) {
      AssignedSlot victim = findVictim(target.job, worker, target.victimTaskIds.remove());
      if (victim != null) {
        stopVictim(victim);
      }
    }
    if (count < maxCount) {
      count += expediteStops(target.job, target, maxCount - count);
    }
    if (count == maxCount) {
      unfinishedTargets.add(target);
      proposed.addUndoAction(unfinishedTargets::removeLast);
    }
    return count;
  }

  /** Returns the slot of {@code taskId} if {@code job} may preempt it. */
  private @Nullable AssignedSlot findVictim(WaitingJob job, WorkerState worker, long taskId) {
    AssignedSlot victim = worker.findSlotOfTask(taskId);
    return victim != null
            && !Slots.isStopping(victim.slot().getTask())
            && !LongStops.awaitsLongLease(worker, victim.slot())
            && PreemptibleCapacities.getVictimPriority(proposed.getState(), victim.jobName())
                < Ranks.getPriority(job.rank)
        ? victim
        : null;
  }

  private @Nullable Target findTarget(WaitingJob job, int workerId) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    if (worker == null
        || !job.acceptsWorker(proposed, worker)
        || !job.request.mayUseWorker().test(workerId)
        || !Fit.matchesPlacement(
            worker.info(), JobSpecs.getEffectivePlacement(job.request.spec()))) {
      return null;
    }
    // A gang's plan replaces its holds.
    Hold ownHold = job.isGang ? null : HoldQueues.findPreemptionHold(worker, job.name);
    if (ownHold != null
        && (job.isOnePerWorker || job.request.isPinned() || hasUnfinishedTarget(workerId))) {
      return null;
    }
    List<Hold> earlierHolds = HoldQueues.listEarlierHolds(worker, job.name, job.rank);
    if (!earlierHolds.isEmpty() && !mayEnqueueHold(job, workerId, earlierHolds)) {
      return null;
    }
    proposed.addWork((earlierHolds.size() + 1L) * worker.getSlotCount());
    int awaitedCount = ownHold == null ? 0 : HoldQueues.countUnplacedTasks(worker, ownHold);
    WorkerUsage capacity =
        worker
            .capacity()
            .minus(HoldQueues.sumDemand(worker, earlierHolds))
            .minus(job.demand.times(awaitedCount));
    return new Target(
        proposed.getState(),
        job,
        worker,
        job.request.isPinned() ? countPinnedSlots(job, worker) : Integer.MAX_VALUE,
        awaitedCount,
        capacity);
  }

  private boolean mayEnqueueHold(WaitingJob job, int workerId, List<Hold> earlierHolds) {
    return !job.isSystemJob
        && HoldQueues.mayEnqueue(earlierHolds, job.getResources())
        && !hasUnfinishedTarget(workerId);
  }

  /** A further preemption would also free the capacity of that target's remaining victims. */
  private boolean hasUnfinishedTarget(int workerId) {
    return unfinishedTargets.stream().anyMatch(target -> target.worker.id() == workerId);
  }

  /** Returns how many of the job's empty slots have their volume on {@code worker}. */
  private int countPinnedSlots(WaitingJob job, WorkerState worker) {
    JobState state = Objects.requireNonNull(proposed.getState().findJob(job.name));
    int count = 0;
    for (int index : state.volumes().streamSlotIndexes(worker.info().getName()).toArray()) {
      Slot slot = index < state.getSpec().getCount() ? state.slots().get(index) : null;
      count += slot != null && !slot.hasTask() && Volumes.isOnWorker(slot, worker.info()) ? 1 : 0;
      proposed.addWork(1);
    }
    return count;
  }

  /**
   * Takes only the victims that are still needed. It takes none unless the task then fits, or if a
   * budget that the planner relied on has been used since.
   *
   * @param healthyVictimJobNames has an element for each healthy victim of the plan so far
   */
  private boolean addTask(
      WaitingJob job,
      Target target,
      Preemption preemption,
      Multiset<String> healthyVictimJobNames) {
    if (target.taskCount == target.maxTaskCount) {
      return false;
    }
    List<Long> neededIds = new ArrayList<>();
    Multiset<String> jobNames = HashMultiset.create();
    WorkerUsage free = target.free;
    for (long taskId : preemption.getVictimTaskIdsList()) {
      AssignedSlot victim = findVictim(job, target.worker, taskId);
      if (!Fit.coversDemand(free, job.demand) && victim != null) {
        neededIds.add(taskId);
        if (victim.slot().getTask().getHealthy()) {
          jobNames.add(victim.jobName());
        }
        free =
            free.plus(
                LongStops.getLastingUsage(
                    proposed.getState(), target.worker, victim, Ranks.getPriority(job.rank)));
      }
    }
    if (!Fit.coversDemand(free, job.demand)) {
      return false;
    }
    for (String name : jobNames.elementSet()) {
      JobState owner = Objects.requireNonNull(proposed.getState().findJob(name));
      int stopCount = healthyVictimJobNames.count(name) + jobNames.count(name);
      if (owner.getSummary().healthyCount() - stopCount
          < preemption.getMinHealthyCountsOrDefault(name, Integer.MIN_VALUE)) {
        return false;
      }
    }
    healthyVictimJobNames.addAll(jobNames);
    target.victimTaskIds.addAll(neededIds);
    target.free = free.minus(job.demand);
    target.taskCount++;
    return true;
  }

  /**
   * Expedites as many of the long stops of lower priority as the job's tasks would wait for, up to
   * {@code maxCount}, and returns their number.
   */
  private int expediteStops(WaitingJob job, Target target, int maxCount) {
    ClusterState state = proposed.getState();
    WorkerState worker = Objects.requireNonNull(state.findWorker(target.worker.id()));
    WorkerUsage free = target.capacity;
    List<AssignedSlot> longStops = new ArrayList<>();
    proposed.addWork(worker.getSlotCount());
    for (AssignedSlot assigned : worker.slots()) {
      // No stop can be expedited for the lowest priority.
      free = free.minus(LongStops.getLastingUsage(state, worker, assigned, Integer.MIN_VALUE));
      if (!getExpeditableUsage(state, job, worker, assigned).equals(WorkerUsage.NONE)) {
        longStops.add(assigned);
      }
    }
    longStops.sort(Comparator.comparingInt(assigned -> LongStops.getPriority(state, assigned)));
    int count = 0;
    for (AssignedSlot assigned : longStops) {
      if (count == maxCount || Fit.countFits(free, job.demand) >= target.taskCount) {
        break;
      }
      count++;
      free = free.plus(getExpeditableUsage(state, job, worker, assigned));
      JobState owner = Objects.requireNonNull(state.findJob(assigned.jobName()));
      proposed.commitTransaction(
          JobWrite.newBuilder()
              .setName(owner.name())
              .addPutSlots(ExpeditedStops.expediteStops(owner, assigned.slot()))
              .addUnreportedSlotIndexes(assigned.slot().getIndex()));
      onVictimStopped.accept(owner.name());
    }
    return count;
  }

  /** Returns the capacity that the slot frees soon only if {@code job} expedites its stops. */
  private static WorkerUsage getExpeditableUsage(
      ClusterState state, WaitingJob job, WorkerState worker, AssignedSlot assigned) {
    return LongStops.getLastingUsage(state, worker, assigned, Integer.MIN_VALUE)
        .minus(LongStops.getLastingUsage(state, worker, assigned, Ranks.getPriority(job.rank)));
  }

  private void stopVictim(AssignedSlot victim) {
    JobState job = Objects.requireNonNull(proposed.getState().findJob(victim.jobName()));
    Slot.Builder stopped =
        TaskEnds.orderStop(job, victim.slot(), StopReason.PREEMPTED, proposed.getWallMillis())
            .toBuilder();
    if (victim.slot().getTask().getHealthy()) {
      // A system job's slot cannot move, so it must not count against that job's rollout.
      stopped.clearInterruptedVersion();
    }
    proposed.commitTransaction(JobWrite.newBuilder().setName(job.name()).addPutSlots(stopped));
    onVictimStopped.accept(job.name());
  }
}
