package dev.tiller.core.jobs.perworker;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.JobEdit;
import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotOrBuilder;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.SlotVolumes;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.IntTrie;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps each volume of a system job in the slot of its worker. The slot's index is the worker's id,
 * which a removed worker loses to the next that joins, while its volume follows its name.
 */
public final class SystemVolumes {
  private final ProposedState proposed;
  private final String jobName;
  private int freeIndex;

  private SystemVolumes(ProposedState proposed, String jobName) {
    this.proposed = proposed;
    this.jobName = jobName;
  }

  /**
   * Moves some misplaced volumes into or out of the slots of {@code vacantIndexes}, and returns
   * whether there was one. Only after a result of false may those slots start a task.
   */
  public static boolean moveVolumes(
      ProposedState proposed, JobGoal goal, Supplier<IntStream> vacantIndexes) {
    if (!hasVolumePerWorker(goal)) {
      return false;
    }
    var volumes = new SystemVolumes(proposed, goal.job().name());
    int movedCount = 0;
    for (int index : vacantIndexes.get().toArray()) {
      if (movedCount < JobEdit.MAX_SLOT_COUNT && !volumes.hasOwnVolume(index)) {
        movedCount += volumes.moveOwnVolume(index) || volumes.moveVolume(index) ? 1 : 0;
      }
    }
    return movedCount > 0;
  }

  /** Returns whether a new volume would neither replace that of {@code slot} nor duplicate one. */
  public static boolean mayCreateVolume(JobState job, SlotOrBuilder slot, WorkerState worker) {
    return !slot.hasVolume() && SlotVolumes.streamSlots(job, worker).findAny().isEmpty();
  }

  private static boolean hasVolumePerWorker(JobGoal goal) {
    return goal.strategy().hasSlotPerWorker() && goal.usesVolumes();
  }

  private boolean moveOwnVolume(int workerId) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    if (worker == null) {
      return false;
    }
    proposed.addWork(Work.WORKER_LOOKUP_BY_NAME);
    for (int index : getJob().volumes().streamSlotIndexes(worker.info().getName()).toArray()) {
      if (Volumes.isOnWorker(getSlot(index), worker.info()) && moveVolume(index)) {
        return true;
      }
    }
    return false;
  }

  private boolean moveVolume(int index) {
    Slot source = getSlots().get(index);
    if (source == null || !source.hasVolume() || hasOwnVolume(index)) {
      return false;
    }
    WorkerState owner = proposed.getState().findWorker(source.getVolume().getWorkerName());
    if (owner != null && source.hasTask() && source.getTask().getWorkerId() == owner.id()) {
      return false;
    } else if (owner != null && !hasOwnVolume(owner.id()) && !getSlot(owner.id()).hasTask()) {
      swapVolumes(source, getSlot(owner.id()));
      return true;
    } else if (source.hasTask() || proposed.getState().findWorker(index) == null) {
      return false;
    }
    while (getSlots().get(freeIndex) != null || proposed.getState().findWorker(freeIndex) != null) {
      freeIndex++;
    }
    swapVolumes(source, getSlot(freeIndex));
    return true;
  }

  private void swapVolumes(Slot source, Slot target) {
    proposed.commitTransaction(
        JobWrite.newBuilder()
            .setName(jobName)
            .addPutSlots(
                target.hasVolume()
                    ? source.toBuilder().setVolume(target.getVolume())
                    : source.toBuilder().clearVolume())
            .addPutSlots(target.toBuilder().setVolume(source.getVolume())));
  }

  private boolean hasOwnVolume(int index) {
    WorkerState worker = proposed.getState().findWorker(index);
    return worker != null && Volumes.isOnWorker(getSlot(index), worker.info());
  }

  private Slot getSlot(int index) {
    Slot slot = getSlots().get(index);
    return slot == null ? Slot.newBuilder().setIndex(index).build() : slot;
  }

  private IntTrie<Slot> getSlots() {
    return getJob().slots();
  }

  private JobState getJob() {
    return Objects.requireNonNull(proposed.getState().findJob(jobName), jobName);
  }
}
