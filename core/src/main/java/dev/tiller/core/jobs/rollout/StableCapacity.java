package dev.tiller.core.jobs.rollout;

import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.JobFacts;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.PreemptibleCapacities;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.SlotVolumes;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.Collections;
import java.util.function.Predicate;

/** Estimates how many of a service's slots would have a task after a revert. */
public final class StableCapacity {
  private StableCapacity() {}

  /**
   * Returns how many slots of the job may start {@code stable} once the job's own tasks, and those
   * that it can preempt, have ended. It visits the slots of all matching workers.
   */
  public static long countFillableSlots(JobFacts facts, JobSpec stable) {
    JobState job = facts.goal().job();
    Placement placement = JobSpecs.getEffectivePlacement(stable);
    int count = job.getSpec().getCount();
    boolean usesVolumes = Volumes.hasSlotVolume(stable);
    Predicate<Slot> isPinned = slot -> usesVolumes && slot.hasVolume() && slot.getIndex() < count;
    long pinnedFitCount = 0;
    long spareFitCount = 0;
    for (WorkerState worker : facts.state().getWorkers().toList()) {
      facts.workMeter().accept(Work.estimateMatch(placement));
      if (Fit.matchesPlacement(worker, placement)) {
        int fitCount = countFits(facts.state(), job, stable, worker);
        long pinnedCount =
            SlotVolumes.streamSlots(job, worker)
                .filter(slot -> isPinned.test(slot) && !slot.getVolume().getMissing())
                .limit(fitCount)
                .count();
        pinnedFitCount += pinnedCount;
        spareFitCount += fitCount - pinnedCount;
      }
    }
    long unpinnedCount = count - job.slots().toList().stream().filter(isPinned).count();
    return pinnedFitCount + Math.min(unpinnedCount, spareFitCount);
  }

  private static int countFits(
      ClusterState state, JobState job, JobSpec stable, WorkerState worker) {
    Resources resources = stable.getTask().getResources();
    WorkerUsage free = Fit.getFreeResources(worker);
    boolean hasOwnTask = false;
    for (AssignedSlot assigned : worker.slots()) {
      boolean isOwnSlot = assigned.jobName().equals(job.name());
      hasOwnTask |= isOwnSlot;
      if (isOwnSlot
          || PreemptibleCapacities.getVictimPriority(state, assigned.jobName())
              < job.getSpec().getPriority()) {
        free = free.plus(WorkerUsage.ofSlot(assigned.slot()));
      } else if (holdsStaticPort(assigned.slot(), resources)) {
        return 0;
      }
    }
    int fitCount =
        hasOwnTask || Fit.isPlaceable(worker) ? Fit.countFits(free, Fit.getDemand(resources)) : 0;
    return Fit.isOnePerWorker(stable.getPlacement(), resources) ? Math.min(1, fitCount) : fitCount;
  }

  private static boolean holdsStaticPort(Slot slot, Resources resources) {
    return resources.getStaticPortsCount() > 0
        && Slots.getLiveTasks(slot).stream()
            .anyMatch(
                task -> !Collections.disjoint(task.getPortsList(), resources.getStaticPortsList()));
  }
}
