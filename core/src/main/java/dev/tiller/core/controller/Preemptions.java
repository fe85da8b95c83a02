package dev.tiller.core.controller;

import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Preemption;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.scheduler.Fit;
import dev.tiller.core.scheduler.PreemptibleCapacities;
import dev.tiller.core.scheduler.Ranks;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayList;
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
        || !Fit.matchesPlacement(worker.info(), job.request.spec().getPlacement())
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
