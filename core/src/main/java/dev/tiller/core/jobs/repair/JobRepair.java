package dev.tiller.core.jobs.repair;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.controller.queue.Lane;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.scrub.JobDamage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Repairs or quarantines a job whose primary records break an invariant. */
public final class JobRepair {
  /** Keeps a repair within an entry. The scrubber's next pass finds the remaining damage. */
  private static final int MAX_REPAIR_BYTES = 2 << 20;

  private JobRepair() {}

  /** Returns whether {@code job} was damaged. */
  public static boolean repairJob(ProposedState proposed, JobState job) {
    JobDamage damage = JobDamage.findDamage(proposed.getState(), job);
    if (damage == null) {
      return false;
    }
    JobWrite.Builder write = JobWrite.newBuilder().setName(job.name());
    switch (damage.kind()) {
      case MISSING_JOB -> write.setJob(job.record().toBuilder().setVersion(1).setPurged(true));
      case DUPLICATE_TASK -> rewriteSlots(job, write, JobRepair::stopDuplicateTasks);
      case MISSING_SPEC, MISSING_WORKER -> {
        quarantineJob(proposed, job, damage.detail());
        return true;
      }
    }
    commitRepair(proposed, write);
    proposed.recordIncident(Incident.Kind.PRIMARY_REPAIRED, "job:" + job.name(), damage.detail());
    return true;
  }

  public static void quarantineJob(ProposedState proposed, JobState job, String reason) {
    commitRepair(
        proposed,
        JobWrite.newBuilder()
            .setName(job.name())
            .setJob(job.record().toBuilder().setQuarantineReason(reason)));
    proposed.recordIncident(Incident.Kind.JOB_QUARANTINED, "job:" + job.name(), reason);
  }

  /**
   * Completes the stops that were ordered before the quarantine, whose capacity others await, and
   * stops the tasks on workers whose drain has reached its deadline.
   */
  public static void advanceStops(ProposedState proposed, JobQueue queue, JobState job) {
    JobWrite.Builder write = JobWrite.newBuilder().setName(job.name());
    long wallMillis = proposed.getWallMillis();
    proposed.addWork(job.slots().size());
    rewriteSlots(
        job,
        write,
        tasks -> {
          boolean changed = TaskEnds.endShutdownDelays(tasks, wallMillis);
          for (int index = 0; index < tasks.size(); index++) {
            Task task = tasks.get(index);
            WorkerState worker = proposed.getState().findWorker(task.getWorkerId());
            if (task.getShutdownDelayMs() > 0) {
              queue.markDirtyAfter(job.name(), TaskEnds.getRemainingDelayMillis(task, wallMillis));
            } else if (!Slots.isStopping(task) && worker != null && worker.isDraining()) {
              long remainingMillis = worker.worker().getDrainDeadlineAtMs() - wallMillis;
              if (remainingMillis > 0) {
                queue.markDirtyAfter(job.name(), remainingMillis);
              } else {
                tasks.set(index, TaskEnds.orderStop(job, task, StopReason.DRAINED, wallMillis));
                changed = true;
              }
            }
          }
          return changed;
        });
    if (write.getPutSlotsCount() > 0) {
      commitRepair(proposed, write);
      // The write may have been full.
      queue.markDirty(job.name(), Lane.TIMERS);
    }
  }

  /** Forgets the tasks that no worker can report or lose, when a user ends the quarantine. */
  public static void dropUnreachableTasks(ProposedState proposed, JobState job) {
    JobWrite.Builder write = JobWrite.newBuilder().setName(job.name());
    rewriteSlots(
        job,
        write,
        tasks -> tasks.removeIf(task -> !JobDamage.hasWorker(proposed.getState(), task)));
    commitRepair(proposed, write);
  }

  /** Keeps the newest of a slot's {@code tasks}, which has the highest fencing token. */
  private static boolean stopDuplicateTasks(List<Task> tasks) {
    if (tasks.size() < 2
        || tasks.subList(0, tasks.size() - 1).stream().allMatch(Slots::isStopping)) {
      return false;
    }
    tasks.sort(Comparator.comparingLong(Task::getId));
    for (int index = 0; index < tasks.size() - 1; index++) {
      tasks.set(index, tasks.get(index).toBuilder().setStopReason(StopReason.DUPLICATE).build());
    }
    return true;
  }

  /** {@code editTasks} edits a slot's live tasks in place, and returns whether it changed them. */
  private static void rewriteSlots(
      JobState job, JobWrite.Builder write, Predicate<List<Task>> editTasks) {
    int writeBytes = 0;
    for (Slot slot : job.slots().toList()) {
      List<Task> tasks = new ArrayList<>(Slots.getLiveTasks(slot));
      if (writeBytes < MAX_REPAIR_BYTES && editTasks.test(tasks)) {
        Slot repaired = Slots.replaceLiveTasks(slot, tasks).build();
        write.addPutSlots(repaired);
        writeBytes += repaired.getSerializedSize();
      }
    }
  }

  private static void commitRepair(ProposedState proposed, JobWrite.Builder write) {
    proposed.commitTransaction(
        Transaction.newBuilder().setRepair(true).addJobWrites(write).build());
  }
}
