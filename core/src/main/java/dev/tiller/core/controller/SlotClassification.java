package dev.tiller.core.controller;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.RestartPolicy;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.scheduler.Fit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts the primary slots of one running job by what each needs. */
final class SlotClassification {
  /** A rollout fails once one slot has failed this often in a row with the new revision. */
  private static final int ROLLOUT_FAILURE_COUNT = 3;

  /** A desired slot without a live task, and the version that it is to run. */
  record Vacancy(int index, @Nullable Slot slot, JobVersion version) {}

  /** Slots that the spec does not ask for. */
  final List<Slot> surplusSlots = new ArrayList<>();

  /** Slots whose task runs another revision. */
  final List<Slot> outdatedSlots = new ArrayList<>();

  /** Slots whose task is stopping, and may get a successor on the same worker. */
  final List<Slot> replaceableSlots = new ArrayList<>();

  final List<Slot> drainingSlots = new ArrayList<>();

  /** At most one chunk for a counted job. Those of the stable version come first. */
  final List<Vacancy> vacancies = new ArrayList<>();

  int desiredCount;
  int vacancyCount;
  int liveCount;
  int completedCount;
  int abandonedCount;

  /** Desired slots with a healthy task of any revision, and of the target revision. */
  int availableCount;

  int updatedCount;

  /** Slots that have given up their old task and have no healthy new one yet. */
  int updatingCount;

  /** The time until the next restart backoff ends. */
  long backoffMillis = Long.MAX_VALUE;

  /** The last end of a slot that keeps failing with the target revision. */
  @Nullable TaskEnd repeatedFailure;

  private final ClusterState state;
  private final JobState job;
  private final JobVersion target;
  private final JobSpec spec;
  private final JobVersion fallback;
  private final long wallMillis;
  private final boolean anyWorkerDrains;

  SlotClassification(Tip tip, JobState job, boolean anyWorkerDrains) {
    this.state = tip.getState();
    this.job = job;
    this.target = job.getCurrentVersion();
    this.spec = target.getSpec();
    this.wallMillis = tip.getWallMillis();
    this.anyWorkerDrains = anyWorkerDrains;
    // Until a revision is promoted, and after it has failed, it gets no further slots.
    Rollout rollout = job.job().getRollout();
    JobVersion stable = job.findVersion(job.job().getStableVersion());
    boolean held = !rollout.getPromoted() || rollout.getStatus() == Rollout.Status.FAILED;
    this.fallback =
        held && stable != null && stable.getSpec().getType() == spec.getType()
            ? withPriority(stable, spec.getPriority())
            : target;

    job.slots().forEach(this::classifySlot);
    if (spec.getType() == JobType.SYSTEM) {
      state.getWorkers().forEach(this::addSystemVacancy);
    } else {
      int presentCount = desiredCount;
      for (int index = 0; presentCount < spec.getCount() && index < spec.getCount(); index++) {
        if (job.slots().get(index) == null) {
          presentCount++;
          addVacancy(new Vacancy(index, null, fallback));
        }
      }
      desiredCount = spec.getCount();
    }
    if (fallback.getRevision() != target.getRevision()) {
      vacancies.sort(
          (left, right) -> Long.compare(left.version().getVersion(), right.version().getVersion()));
    }
  }

  /** A job has one priority, the current one. With another it could preempt its own tasks. */
  private static JobVersion withPriority(JobVersion version, int priority) {
    return version.toBuilder().setSpec(version.getSpec().toBuilder().setPriority(priority)).build();
  }

  private void addSystemVacancy(WorkerState worker) {
    if (job.slots().get(worker.id()) == null
        && Fit.isPlaceable(worker)
        && Fit.matchesPlacement(worker.info(), spec.getPlacement())) {
      desiredCount++;
      addVacancy(new Vacancy(worker.id(), null, fallback));
    }
  }

  private void addVacancy(Vacancy vacancy) {
    vacancyCount++;
    if (spec.getType() == JobType.SYSTEM || vacancies.size() < JobEdit.getChunkSize(job)) {
      vacancies.add(vacancy);
    }
  }

  private void classifySlot(Slot slot) {
    liveCount += slot.hasTask() ? 1 : 0;
    if (!isDesired(slot)) {
      if (slot.hasTask() ? !Slots.isStopping(slot.getTask()) : !isCompleted(slot)) {
        surplusSlots.add(slot);
      }
      return;
    }
    desiredCount++;
    if (slot.hasTask()) {
      classifyLiveSlot(slot, slot.getTask());
    } else {
      classifyEmptySlot(slot, slot.getLastEnd());
    }
  }

  private boolean isDesired(Slot slot) {
    if (spec.getType() != JobType.SYSTEM) {
      return slot.getIndex() < spec.getCount();
    }
    WorkerState worker = state.findWorker(slot.getIndex());
    return worker != null
        && (slot.hasTask() ? slot.getTask().getWorkerId() == worker.id() : Fit.isPlaceable(worker))
        && Fit.matchesPlacement(worker.info(), spec.getPlacement());
  }

  private boolean isCompleted(Slot slot) {
    return spec.getType() == JobType.BATCH
        && slot.getLastEnd().getReason() == StopReason.COMPLETED
        && slot.getLastEnd().getRevision() == target.getRevision();
  }

  private void classifyLiveSlot(Slot slot, Task task) {
    boolean isTarget = task.getRevision() == target.getRevision();
    if (Slots.isStopping(task)) {
      StopReason reason = task.getStopReason();
      updatingCount += reason == StopReason.UPDATED ? 1 : 0;
      // A batch task that is told to stop may still complete, and must not run again then.
      if ((reason == StopReason.SCALED_DOWN || reason == StopReason.JOB_STOPPED)
          && fallback.getRevision() == target.getRevision()
          && !(isTarget && spec.getType() == JobType.BATCH)
          && !isCompleted(slot)) {
        replaceableSlots.add(slot);
      }
      return;
    }
    availableCount += task.getHealthy() ? 1 : 0;
    if (!isTarget) {
      outdatedSlots.add(slot);
    } else if (task.getHealthy()) {
      updatedCount++;
    } else {
      updatingCount++;
    }
    if (anyWorkerDrains) {
      WorkerState worker = state.findWorker(task.getWorkerId());
      if (worker != null && worker.isDraining()) {
        drainingSlots.add(slot);
      }
    }
  }

  private void classifyEmptySlot(Slot slot, TaskEnd end) {
    if (isCompleted(slot)) {
      completedCount++;
      return;
    }
    boolean isTarget = end.getRevision() == target.getRevision();
    boolean updating = isTarget || end.getReason() == StopReason.UPDATED;
    updatingCount += updating ? 1 : 0;
    JobVersion version = updating ? target : fallback;
    if (slot.getFailureCount() > 0 && end.getRevision() == version.getRevision()) {
      RestartPolicy restart = spec.getRestart();
      boolean inRollout = isTarget && end.getJobVersion() >= job.job().getRollout().getVersion();
      // A rollout gives each slot of its revision another attempt.
      boolean abandoned =
          (inRollout || !isTarget)
              && restart.getMaxAttempts() > 0
              && slot.getFailureCount() >= restart.getMaxAttempts();
      if (inRollout && (abandoned || slot.getFailureCount() >= ROLLOUT_FAILURE_COUNT)) {
        repeatedFailure = end;
      }
      if (abandoned) {
        abandonedCount++;
        return;
      }
      long remainingMillis = getRemainingBackoffMillis(slot, restart);
      if (remainingMillis > 0) {
        backoffMillis = Math.min(backoffMillis, remainingMillis);
        return;
      }
    }
    addVacancy(new Vacancy(slot.getIndex(), slot, version));
  }

  private long getRemainingBackoffMillis(Slot slot, RestartPolicy restart) {
    long elapsedMillis = wallMillis - slot.getLastEnd().getEndedAtMs();
    if (elapsedMillis < 0 || !TaskEnds.isFailure(slot.getLastEnd().getReason(), spec.getType())) {
      return 0;
    }
    int doublings = Math.min(slot.getFailureCount() - 1, 20);
    return Math.min(restart.getDelayMs() << doublings, restart.getMaxDelayMs()) - elapsedMillis;
  }
}
