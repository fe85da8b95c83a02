package dev.tiller.core.placement;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerFault;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import org.jspecify.annotations.Nullable;

/**
 * Finds the workers on which tasks fail that then succeed elsewhere. A failure alone is no
 * evidence, and the evidence must come from two jobs, so no job can exclude a healthy worker.
 * journal/faulty-workers.md has the reasons.
 */
public final class FaultyWorkers {
  private static final long MIN_AVOIDANCE_MILLIS = 30_000;
  private static final long MAX_AVOIDANCE_MILLIS = 32 * MIN_AVOIDANCE_MILLIS;
  private static final long EVIDENCE_LIFETIME_MILLIS = 3_600_000;

  /** Failures on more workers than this point to the jobs. */
  private static final int MAX_SUSPECT_COUNT = 64;

  private static final int CHECKS_PER_TICK = 8;

  /** A task of {@code family}, a job or a template's children, whose successor has succeeded. */
  private record Evidence(String family, TaskEnd failure) {}

  private final ProposedState proposed;
  private final Int2LongMap succeededTaskIds = new Int2LongOpenHashMap();
  private final Int2ObjectMap<Evidence> evidenceByWorker = new Int2ObjectOpenHashMap<>();
  private final IntSet suspectIds = new IntLinkedOpenHashSet();
  private final IntLinkedOpenHashSet avoidedIds = new IntLinkedOpenHashSet();

  FaultyWorkers(ProposedState proposed) {
    this.proposed = proposed;
  }

  /** Returns how many of {@code workerCount} workers may be taken for faulty: a tenth, or one. */
  public static int getLimit(int workerCount) {
    return Math.max(1, workerCount / 10);
  }

  /** Call it when the worker's record may have changed. */
  void recordChange(int workerId, @Nullable WorkerState worker) {
    if (worker != null && Fit.isFaulty(worker)) {
      avoidedIds.add(workerId);
    } else {
      avoidedIds.remove(workerId);
    }
    if (worker == null) {
      suspectIds.remove(workerId);
      evidenceByWorker.remove(workerId);
    }
  }

  /** Returns the workers on which the latest task with a known outcome has failed. */
  public IntSet getSuspectIds() {
    return suspectIds.size() > MAX_SUSPECT_COUNT ? IntSets.emptySet() : suspectIds;
  }

  /**
   * {@code slot}'s task has become healthy. A batch task proves only that it could start.
   *
   * @param step the proposed state of the calling step, which may be a partition's
   */
  public void recordHealthy(ProposedState step, JobState job, Slot slot) {
    if (job.isVisible()
        && (job.getSpec().getType() != JobType.BATCH
            || slot.getLastEnd().getReason() == StopReason.START_FAILED)) {
      recordSuccess(step, job, slot);
    }
  }

  /**
   * The task of {@code slot} has ended, which made it {@code ended}. Returns that, without the
   * failures on faulty workers in its count.
   */
  public Slot recordEnd(ProposedState step, JobState job, Slot slot, Slot ended) {
    Task task = slot.getTask();
    TaskEnd end = ended.getLastEnd();
    if (!job.isVisible() || end.getTaskId() != task.getId()) {
      return ended;
    }
    if (!TaskEnds.isFailure(end.getReason(), job.getSpec().getType())) {
      if (end.getReason() == StopReason.COMPLETED) {
        recordSuccess(step, job, slot);
      }
      return ended;
    }
    step.runShared(() -> {
      if (task.getId() > succeededTaskIds.get(task.getWorkerId())) {
        suspectIds.add(task.getWorkerId());
      }
    });
    if (job.getSpec().getType() == JobType.SYSTEM || TaskEnds.isAtMostOnce(job)) {
      return ended;
    }
    Slot.Builder excused = ended.toBuilder();
    TaskEnd previous = slot.getLastEnd();
    if (previous.getWorkerId() != task.getWorkerId()
        && ended.getFailureCount() > slot.getFailureCount()
        && isExcused(previous)) {
      excused.setFailureCount(excused.getFailureCount() - slot.getWorkerFailureCount());
    }
    if (isExcused(end)) {
      excused.setFailureCount(excused.getFailureCount() - excused.getWorkerFailureCount());
      excused.clearWorkerFailureCount();
    }
    return excused.getFailureCount() == ended.getFailureCount() ? ended : excused.build();
  }

  /** A task that was placed on a worker known to be faulty had no other, and its failure counts. */
  private boolean isExcused(TaskEnd failure) {
    WorkerState worker = proposed.getState().findWorker(failure.getWorkerId());
    return worker != null
        && worker.worker().hasFault()
        && failure.getTaskId() <= worker.worker().getFault().getLastTaskId();
  }

  /** The step reads the records, which leaves little to the leader's thread. */
  private void recordSuccess(ProposedState step, JobState job, Slot slot) {
    Task task = slot.getTask();
    int workerId = task.getWorkerId();
    long taskId = task.getId();
    WorkerState seen = step.getState().findWorker(workerId);
    boolean hasFault = seen != null && seen.hasFault();
    step.runShared(() -> {
      if (taskId > succeededTaskIds.get(workerId)) {
        succeededTaskIds.put(workerId, taskId);
        suspectIds.remove(workerId);
        WorkerState worker = hasFault ? proposed.getState().findWorker(workerId) : null;
        if (worker != null && worker.hasFault() && disprovesFault(task, worker)) {
          writeWorker(worker.worker().toBuilder().clearFault());
        }
      }
    });
    TaskEnd failure = slot.getLastEnd();
    if (slot.getWorkerFailureCount() > 0
        && failure.getWorkerId() != workerId
        && failure.getRevision() == task.getRevision()) {
      String templateName = JobSpecs.findTemplateName(job.name());
      var evidence = new Evidence(templateName == null ? job.name() : templateName, failure);
      step.runShared(() -> addEvidence(evidence));
    }
  }

  private boolean disprovesFault(Task task, WorkerState worker) {
    Evidence evidence = evidenceByWorker.get(worker.id());
    return task.getId()
        > (evidence == null
            ? worker.worker().getFault().getLastTaskId()
            : evidence.failure().getTaskId());
  }

  private void addEvidence(Evidence evidence) {
    WorkerState worker = proposed.getState().findWorker(evidence.failure().getWorkerId());
    if (worker == null || !isCurrent(evidence, worker)) {
      return;
    }
    Evidence earlier = evidenceByWorker.put(worker.id(), evidence);
    if (earlier == null
        || earlier.family().equals(evidence.family())
        || !isCurrent(earlier, worker)
        || Fit.isFaulty(worker)
        || avoidedIds.size() >= getLimit(proposed.getState().getWorkers().size())) {
      return;
    }
    int avoidanceCount = worker.worker().getFault().getAvoidanceCount();
    long avoidanceMillis =
        Math.min(MIN_AVOIDANCE_MILLIS << Math.min(avoidanceCount, 20), MAX_AVOIDANCE_MILLIS);
    WorkerFault.Builder fault =
        WorkerFault.newBuilder()
            .setReason(
                "tasks failed here and then succeeded on other workers: %s, and %s"
                    .formatted(formatEvidence(earlier), formatEvidence(evidence)))
            .setRetryAtMs(proposed.getWallMillis() + avoidanceMillis)
            .setAvoidanceCount(avoidanceCount + 1)
            .setLastTaskId(proposed.getState().getLastTaskId());
    writeWorker(worker.worker().toBuilder().setFault(fault));
  }

  /**
   * A later success on the worker voids a failure, and so does an avoidance that it was part of.
   */
  private boolean isCurrent(Evidence evidence, WorkerState worker) {
    TaskEnd failure = evidence.failure();
    return failure.getTaskId() > succeededTaskIds.get(worker.id())
        && failure.getTaskId() > worker.worker().getFault().getLastTaskId()
        && failure.getTaskId() > worker.worker().getPrecedingTaskId()
        && proposed.getWallMillis() - failure.getEndedAtMs() < EVIDENCE_LIFETIME_MILLIS;
  }

  /** Every token can read a worker, so this names no job. */
  private static String formatEvidence(Evidence evidence) {
    TaskEnd failure = evidence.failure();
    return "task %d ended as %s%s"
        .formatted(failure.getTaskId(), failure.getReason(), Slots.formatExitCode(failure));
  }

  /** Checks a few of the avoided workers, and lets those whose time is over take tasks again. */
  void retryWorkers() {
    for (int count = Math.min(CHECKS_PER_TICK, avoidedIds.size()); count > 0; count--) {
      int workerId = avoidedIds.removeFirstInt();
      WorkerState worker = proposed.getState().findWorker(workerId);
      recordChange(workerId, worker);
      if (worker == null || !Fit.isFaulty(worker)) {
        continue;
      }
      long remainingMillis = worker.worker().getFault().getRetryAtMs() - proposed.getWallMillis();
      // A step back of the wall clock cannot prolong it beyond the maximum.
      if (remainingMillis <= 0 || remainingMillis > MAX_AVOIDANCE_MILLIS) {
        Worker.Builder record = worker.worker().toBuilder();
        record.getFaultBuilder().clearRetryAtMs();
        writeWorker(record);
      }
    }
  }

  private void writeWorker(Worker.Builder record) {
    proposed.commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(record)
            .setWorkerChange(Transaction.WorkerChange.FAULT)
            .build());
    if (record.getFault().getRetryAtMs() != 0) {
      avoidedIds.add(record.getId());
    }
  }
}
