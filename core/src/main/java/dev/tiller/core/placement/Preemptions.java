package dev.tiller.core.placement;

import dev.tiller.core.decision.ExpeditedStops;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.decision.Tip;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Preemption;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.PreemptibleCapacities;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a plan's victims against the tip, stops them, and holds their workers. */
final class Preemptions {
  /** The capacity of one worker once its stopping tasks and the chosen victims have exited. */
  private static final class Target {
    final WorkerState worker;
    final List<AssignedSlot> victims = new ArrayList<>();
    WorkerUsage free;
    int taskCount;

    Target(WorkerState worker) {
      this.worker = worker;
      free = worker.capacity();
      for (AssignedSlot assigned : worker.slots()) {
        if (!Slots.isStopping(assigned.slot().getTask())) {
          free = free.minus(WorkerUsage.ofSlot(assigned.slot()));
        }
      }
    }
  }

  private final Tip tip;
  private final Holds holds;
  private final Consumer<String> onVictimStopped;

  /** {@code onVictimStopped} gets the victim's job. */
  Preemptions(Tip tip, Holds holds, Consumer<String> onVictimStopped) {
    this.tip = tip;
    this.holds = holds;
    this.onVictimStopped = onVictimStopped;
  }

  /** Frees capacity for at most {@code maxTaskCount} tasks, and returns for how many it did. */
  int preemptTasks(WaitingJob job, List<Preemption> preemptions, int maxTaskCount) {
    Map<Integer, Target> targets = new LinkedHashMap<>();
    int taskCount = 0;
    for (int index = 0; index < preemptions.size() && taskCount < maxTaskCount; index++) {
      Preemption preemption = preemptions.get(index);
      Target target =
          targets.computeIfAbsent(preemption.getWorkerId(), workerId -> findTarget(job, workerId));
      if (target != null && addTask(job, target, preemption.getVictimTaskIdsList())) {
        taskCount++;
      }
    }
    for (Target target : targets.values()) {
      target.victims.forEach(this::stopVictim);
      if (target.taskCount > 0) {
        expediteStops(job, target);
        holds.holdWorker(target.worker.id(), job, target.taskCount);
      }
    }
    return taskCount;
  }

  private @Nullable Target findTarget(WaitingJob job, int workerId) {
    WorkerState worker = tip.getState().findWorker(workerId);
    if (worker == null
        || !job.acceptsWorker(tip, worker)
        || !job.request.mayUseWorker().test(workerId)
        || !Fit.matchesPlacement(worker.info(), JobSpecs.getEffectivePlacement(job.request.spec()))
        || (worker.worker().getHold().getAwaitedTaskCount() > 0
            && worker.worker().getHold().getJobName().equals(job.name))) {
      return null;
    }
    tip.addWork(worker.getSlotCount());
    return new Target(worker);
  }

  /** Takes only the victims that are still needed, and none unless the task then fits. */
  private boolean addTask(WaitingJob job, Target target, List<Long> victimTaskIds) {
    List<AssignedSlot> victims = new ArrayList<>();
    WorkerUsage free = target.free;
    for (long taskId : victimTaskIds) {
      AssignedSlot victim = target.worker.findSlotOfTask(taskId);
      if (!Fit.coversDemand(free, job.demand)
          && victim != null
          && !Slots.isStopping(victim.slot().getTask())
          && PreemptibleCapacities.getVictimPriority(tip.getState(), victim.jobName())
              < Ranks.getPriority(job.rank)) {
        victims.add(victim);
        free = free.plus(WorkerUsage.ofSlot(victim.slot()));
      }
    }
    if (!Fit.coversDemand(free, job.demand)) {
      return false;
    }
    target.victims.addAll(victims);
    target.free = free.minus(job.demand);
    target.taskCount++;
    return true;
  }

  /** Expedites as many of the long stops of lower priority as the job's tasks would wait for. */
  private void expediteStops(WaitingJob job, Target target) {
    ClusterState state = tip.getState();
    WorkerState worker = Objects.requireNonNull(state.findWorker(target.worker.id()));
    WorkerUsage free = worker.capacity();
    List<AssignedSlot> longStops = new ArrayList<>();
    tip.addWork(worker.getSlotCount());
    for (AssignedSlot assigned : worker.slots()) {
      JobState owner = state.findJob(assigned.jobName());
      boolean stopping = Slots.isStopping(assigned.slot().getTask());
      boolean longStop =
          stopping && owner != null && ExpeditedStops.hasLongStop(state, owner, assigned.slot());
      if (longStop || !stopping) {
        free = free.minus(WorkerUsage.ofSlot(assigned.slot()));
      }
      if (longStop && getPriority(assigned) < Ranks.getPriority(job.rank)) {
        longStops.add(assigned);
      }
    }
    longStops.sort(Comparator.comparingInt(this::getPriority));
    for (AssignedSlot assigned : longStops) {
      if (Fit.countFits(free, job.demand) >= target.taskCount) {
        return;
      }
      free = free.plus(WorkerUsage.ofSlot(assigned.slot()));
      JobState owner = Objects.requireNonNull(state.findJob(assigned.jobName()));
      tip.commitTransaction(
          JobWrite.newBuilder()
              .setName(owner.name())
              .addPutSlots(ExpeditedStops.expediteStops(state, owner, assigned.slot()))
              .addUnreportedSlotIndexes(assigned.slot().getIndex()));
      onVictimStopped.accept(owner.name());
    }
  }

  /** A purged job keeps its priority. */
  private int getPriority(AssignedSlot assigned) {
    JobState job = tip.getState().findJob(assigned.jobName());
    JobVersion version = job == null ? null : job.findVersion(job.job().getVersion());
    return version == null ? Integer.MIN_VALUE : version.getSpec().getPriority();
  }

  private void stopVictim(AssignedSlot victim) {
    JobState job = Objects.requireNonNull(tip.getState().findJob(victim.jobName()));
    tip.commitTransaction(
        JobWrite.newBuilder()
            .setName(job.name())
            .addPutSlots(
                TaskEnds.orderStop(job, victim.slot(), StopReason.PREEMPTED, tip.getWallMillis())));
    onVictimStopped.accept(job.name());
  }
}
