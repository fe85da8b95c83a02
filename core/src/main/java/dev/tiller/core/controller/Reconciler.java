package dev.tiller.core.controller;

import dev.tiller.core.controller.SlotClassification.Vacancy;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.scheduler.Fit;
import dev.tiller.core.state.JobState;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Moves one job's slots towards its spec. Choosing workers for empty slots is left to planners. */
final class Reconciler {
  private final Tip tip;
  private final JobQueue queue;
  private final Preemptions preemptions;
  private final FinishedJobs finishedJobs;
  private final WorkerWatcher workerWatcher;
  private final Rollouts rollouts;

  Reconciler(
      Tip tip,
      JobQueue queue,
      Preemptions preemptions,
      FinishedJobs finishedJobs,
      WorkerWatcher workerWatcher) {
    this.tip = tip;
    this.queue = queue;
    this.preemptions = preemptions;
    this.finishedJobs = finishedJobs;
    this.workerWatcher = workerWatcher;
    this.rollouts = new Rollouts(tip, queue);
  }

  /**
   * Reconciles the job, and places tasks on those of {@code plannedWorkerIds} that pass every check
   * against the tip.
   */
  @Nullable Demand reconcileJob(String name, List<Integer> plannedWorkerIds) {
    JobState job = tip.getState().findJob(name);
    if (job != null && !job.job().getQuarantineReason().isEmpty()) {
      return null;
    }
    if (job != null && !job.job().getPurged() && !job.isVisible()) {
      JobRepair.repairJob(tip, job);
      queue.markDirty(name);
      return null;
    }
    boolean running = job != null && !job.job().getPurged() && !job.job().getStopped();
    workerWatcher.setSystemJob(
        name, job != null && running && job.getSpec().getType() == JobType.SYSTEM);
    if (job == null || !running) {
      rollouts.forgetJob(name);
      queue.cancelTimer(name);
      if (job != null) {
        reconcileStoppedJob(job);
      }
      return null;
    }
    if (JobSpecs.isTemplate(job.getSpec())) {
      stopAllTasks(job);
      if (job.getSpec().hasSchedule()) {
        Templates.launchDueChild(tip, queue, getJob(name));
      }
      return null;
    }
    if (job.job().getFinishedAtMs() != 0) {
      finishedJobs.addJob(job);
      return null;
    }
    if (job.getSpec().getDependsOnCount() > 0 && !job.job().getDependenciesMet()) {
      checkDependencies(job);
      return null;
    }
    preemptions.recordPriority(job.getSpec().getPriority());
    SlotClassification classification =
        new SlotClassification(tip, job, workerWatcher.isAnyWorkerDraining());
    if (rollouts.advanceRollout(job, classification)) {
      return reconcileJob(name, plannedWorkerIds);
    }
    return reconcileSlots(job, classification, plannedWorkerIds);
  }

  private JobState getJob(String name) {
    return Objects.requireNonNull(tip.getState().findJob(name), name);
  }

  private void reconcileStoppedJob(JobState job) {
    if (stopAllTasks(job)) {
      return;
    }
    if (job.job().getPurged()) {
      tip.commitTransaction(JobWrite.newBuilder().setName(job.name()).setDeleteJob(true));
      finishedJobs.removeJob(job.name());
      queue.notifyWatchers(job.name());
    } else if (job.job().getFinishedAtMs() == 0) {
      finishJob(job, false, "");
    } else {
      finishedJobs.addJob(job);
    }
  }

  /** Returns whether the job still has a live task. */
  private boolean stopAllTasks(JobState job) {
    JobEdit edit = new JobEdit(tip, job, preemptions);
    boolean hasLiveTask = false;
    for (Slot slot : job.slots().toList()) {
      hasLiveTask |= slot.hasTask();
      if (slot.hasTask() && !Slots.isStopping(slot.getTask()) && !edit.isFull()) {
        edit.stopTask(slot, StopReason.JOB_STOPPED);
      }
    }
    commitEdit(job, edit);
    return hasLiveTask;
  }

  private void finishJob(JobState job, boolean failed, String reason) {
    tip.commitTransaction(
        JobWrite.newBuilder()
            .setName(job.name())
            .setJob(
                job.job().toBuilder()
                    .setFinishedAtMs(tip.getWallMillis())
                    .setFailed(failed)
                    .setBlockedReason(reason)));
    finishedJobs.addJob(getJob(job.name()));
    queue.notifyWatchers(job.name());
  }

  private void checkDependencies(JobState job) {
    if (stopAllTasks(job)) {
      return;
    }
    String failureReason = Dependencies.checkDependencies(tip, queue, job);
    if (failureReason != null) {
      finishJob(job, true, failureReason);
    }
  }

  private @Nullable Demand reconcileSlots(
      JobState job, SlotClassification classification, List<Integer> plannedWorkerIds) {
    JobSpec spec = job.getSpec();
    if (spec.getType() == JobType.BATCH
        && spec.getCount() > 0
        && classification.liveCount == 0
        && classification.completedCount + classification.abandonedCount
            == classification.desiredCount) {
      finishJob(job, classification.abandonedCount > 0, "");
      return null;
    }
    if (classification.backoffMillis != Long.MAX_VALUE) {
      queue.markDirtyAfter(job.name(), classification.backoffMillis);
    }
    JobEdit edit = new JobEdit(tip, job, preemptions);
    removeSurplusSlots(spec, classification, edit);
    Set<Integer> drainedIndexes = new HashSet<>();
    if (!classification.drainingSlots.isEmpty()) {
      Drains.stopTasks(tip, queue, job, classification, edit)
          .forEach(slot -> drainedIndexes.add(slot.getIndex()));
    }
    updateSlots(job, classification, edit, drainedIndexes);

    List<Vacancy> unfilled = new ArrayList<>();
    Iterator<Integer> planned = plannedWorkerIds.iterator();
    int placedCount = 0;
    int filledCount = 0;
    for (Vacancy vacancy : classification.vacancies) {
      int previousWorkerId = findPreviousWorker(spec, vacancy);
      if (edit.isFull()) {
        unfilled.add(vacancy);
      } else if (previousWorkerId >= 0
          && edit.startTask(vacancy.index(), vacancy.version(), previousWorkerId)) {
        filledCount++;
      } else if (startOnPlannedWorker(spec, vacancy, planned, edit)) {
        filledCount++;
        placedCount++;
      } else {
        unfilled.add(vacancy);
      }
    }
    if (filledCount == classification.vacancyCount) {
      edit.setBlockedReason("");
    }
    commitEdit(job, edit);
    return unfilled.isEmpty() || edit.isFull()
        ? null
        : createDemand(getJob(job.name()), unfilled, placedCount);
  }

  private static void removeSurplusSlots(
      JobSpec spec, SlotClassification classification, JobEdit edit) {
    StopReason reason =
        spec.getType() == JobType.SYSTEM ? StopReason.WORKER_INELIGIBLE : StopReason.SCALED_DOWN;
    for (Slot slot : classification.surplusSlots) {
      if (edit.isFull()) {
        return;
      }
      if (slot.hasTask()) {
        edit.stopTask(slot, reason);
      } else {
        edit.deleteSlot(slot);
      }
    }
  }

  private static void updateSlots(
      JobState job, SlotClassification classification, JobEdit edit, Set<Integer> drainedIndexes) {
    JobVersion target = job.getCurrentVersion();
    for (Slot slot : classification.replaceableSlots) {
      if (!edit.isFull()) {
        edit.replaceTask(slot, target);
      }
    }
    int budget = Rollouts.getUpdateBudget(job.job(), target.getSpec(), classification);
    if (budget > 0 && budget < classification.outdatedSlots.size()) {
      classification.outdatedSlots.sort(Comparator.comparing(slot -> slot.getTask().getHealthy()));
    }
    for (Slot slot : classification.outdatedSlots) {
      if (edit.isFull()) {
        return;
      }
      if (drainedIndexes.contains(slot.getIndex())) {
        continue;
      }
      // A task of a purged job with the same name is no part of this job's rollout.
      boolean belongsToJob = job.findRevision(slot.getTask().getRevision()) != null;
      if (belongsToJob && budget-- <= 0) {
        continue;
      }
      if (!keepsSpread(job, slot) || !edit.replaceTask(slot, target)) {
        edit.stopTask(slot, StopReason.UPDATED);
      }
    }
  }

  /** A new spread attribute takes effect only if the planner places the task again. */
  private static boolean keepsSpread(JobState job, Slot slot) {
    String spread = job.getSpec().getPlacement().getSpread();
    JobVersion old = spread.isEmpty() ? null : job.findRevision(slot.getTask().getRevision());
    return old == null || old.getSpec().getPlacement().getSpread().equals(spread);
  }

  /** Returns the worker on which the slot stays if it fits there, or -1. */
  private static int findPreviousWorker(JobSpec spec, Vacancy vacancy) {
    if (spec.getType() == JobType.SYSTEM) {
      return vacancy.index();
    }
    Slot slot = vacancy.slot();
    if (slot == null || !slot.hasLastEnd() || isAvoidingWorker(spec, slot)) {
      return -1;
    }
    TaskEnd end = slot.getLastEnd();
    boolean stays =
        end.getReason() == StopReason.LEASE_EXPIRED
            || end.getReason() == StopReason.LOST
            || TaskEnds.isFailure(end.getReason(), spec.getType());
    return stays ? end.getWorkerId() : -1;
  }

  private static boolean isAvoidingWorker(JobSpec spec, Slot slot) {
    return slot.getLastEnd().getReason() == StopReason.WORKER_STOPPED
        || slot.getWorkerFailureCount() >= Math.max(1, spec.getRestart().getAttemptsPerWorker());
  }

  private static boolean startOnPlannedWorker(
      JobSpec spec, Vacancy vacancy, Iterator<Integer> planned, JobEdit edit) {
    while (spec.getType() != JobType.SYSTEM && planned.hasNext()) {
      if (edit.startTask(vacancy.index(), vacancy.version(), planned.next())) {
        return true;
      }
    }
    return false;
  }

  private void commitEdit(JobState job, JobEdit edit) {
    edit.commitWrite();
    queue.getPacer().recordPass(job, edit.getSlotWriteCount());
    if (edit.isFull()) {
      queue.markDirty(job.name());
    }
  }

  private static Demand createDemand(JobState job, List<Vacancy> vacancies, int placedCount) {
    JobVersion version = vacancies.getFirst().version();
    JobSpec spec = version.getSpec();
    Evaluation.Builder evaluation =
        Evaluation.newBuilder()
            .setJobName(job.name())
            .setResources(spec.getTask().getResources())
            .setPlacement(spec.getPlacement());
    IntSet slotIndexes = new IntOpenHashSet(vacancies.size());
    for (Vacancy vacancy : vacancies) {
      if (vacancy.version().getRevision() == version.getRevision()) {
        slotIndexes.add(vacancy.index());
        evaluation.setTaskCount(slotIndexes.size());
      }
      Slot slot = vacancy.slot();
      if (slot != null && isAvoidingWorker(spec, slot)) {
        evaluation.addAvoidedWorkerIds(slot.getLastEnd().getWorkerId());
      }
    }
    if (!spec.getPlacement().getSpread().isEmpty()
        || Fit.requiresDistinctHosts(spec.getPlacement())) {
      for (Slot slot : job.slots().toList()) {
        if (slot.hasTask()) {
          evaluation.addOccupiedWorkerIds(slot.getTask().getWorkerId());
        }
      }
    }
    return new Demand(
        spec,
        evaluation,
        placedCount,
        spec.getType() == JobType.SYSTEM ? slotIndexes::contains : _ -> true);
  }
}
