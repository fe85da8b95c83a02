package dev.tiller.core.placement.reservation;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.Hold;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.WaitingJobs;
import dev.tiller.core.placement.WorkerChanges;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.planner.LongStops;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes and ends the reservations that are stored in workers' records. The index here follows the
 * records, so a hold survives a failover and no rollback.
 */
public final class Holds {
  private static final class JobHolds {
    final IntLinkedOpenHashSet workerIds = new IntLinkedOpenHashSet();
    int awaitedTaskCount;
    int reservedTaskCount;
  }

  private static final JobHolds NO_HOLDS = new JobHolds();

  private final ProposedState proposed;
  private final Consumer<String> requestSearch;
  private final Map<String, JobHolds> holdsByJob = new HashMap<>();
  private final IntLinkedOpenHashSet uncheckedWorkerIds = new IntLinkedOpenHashSet();

  Holds(ProposedState proposed, Consumer<String> requestSearch) {
    this.proposed = proposed;
    this.requestSearch = requestSearch;
  }

  /** A job searches again if it has lost a hold, or if a worker that it reserves has freed some. */
  void recordChange(WorkerChanges.Change change) {
    List<Hold> oldHolds = indexHolds(change.old(), -1);
    List<Hold> holds = indexHolds(change.worker(), 1);
    for (Hold hold : oldHolds) {
      boolean isKept = holds.contains(hold);
      if (!isKept || (change.hasFreed() && hold.getAwaitedTaskCount() == 0 && !isGang(hold))) {
        requestSearch.accept(hold.getJobName());
      }
      if (holds.stream().noneMatch(other -> other.getJobName().equals(hold.getJobName()))) {
        holdsByJob.computeIfPresent(
            hold.getJobName(),
            (_, jobHolds) -> {
              jobHolds.workerIds.remove(change.workerId());
              return jobHolds.workerIds.isEmpty() ? null : jobHolds;
            });
      }
    }
    requestCheck(change.worker());
  }

  boolean isGang(Hold hold) {
    JobState job = proposed.getState().findVisibleJob(hold.getJobName());
    return job != null && job.getSpec().getGang();
  }

  /** Adds the worker's holds to their jobs' counts {@code factor} times, and returns them. */
  private List<Hold> indexHolds(@Nullable WorkerState worker, int factor) {
    if (worker == null || !worker.hasHold()) {
      return List.of();
    }
    List<Hold> holds = HoldQueues.listHolds(worker);
    for (Hold hold : holds) {
      JobHolds jobHolds = holdsByJob.computeIfAbsent(hold.getJobName(), _ -> new JobHolds());
      jobHolds.workerIds.add(worker.id());
      jobHolds.reservedTaskCount += factor * hold.getReservedTaskCount();
      if (hold.getAwaitedTaskCount() > 0) {
        proposed.addWork(worker.getSlotCount() / 4);
        jobHolds.awaitedTaskCount += factor * HoldQueues.countUnplacedTasks(worker, hold);
      }
    }
    return holds;
  }

  public IntSet getWorkerIds(String jobName) {
    return holdsByJob.getOrDefault(jobName, NO_HOLDS).workerIds;
  }

  /** Returns for how many of the job's unplaced tasks victims are exiting. */
  public int getAwaitedTaskCount(String jobName) {
    return holdsByJob.getOrDefault(jobName, NO_HOLDS).awaitedTaskCount;
  }

  public int getReservedTaskCount(String jobName) {
    return holdsByJob.getOrDefault(jobName, NO_HOLDS).reservedTaskCount;
  }

  /** Queues the job's holds for {@link #checkHolds}. */
  public void requestChecks(String jobName) {
    if (!holdsByJob.isEmpty()) {
      uncheckedWorkerIds.addAll(getWorkerIds(jobName));
    }
  }

  public void requestCheck(@Nullable WorkerState worker) {
    if (worker != null && worker.hasHold()) {
      uncheckedWorkerIds.add(worker.id());
    }
  }

  /** Returns a held worker that has changed, or whose job has. */
  public @Nullable WorkerState pollUncheckedWorker() {
    while (!uncheckedWorkerIds.isEmpty()) {
      WorkerState worker = proposed.getState().findWorker(uncheckedWorkerIds.removeFirstInt());
      if (worker != null && worker.hasHold()) {
        return worker;
      }
    }
    return null;
  }

  /** Ends the worker's holds that have served their purpose. */
  void checkHolds(WorkerState worker, WaitingJobs waitingJobs, boolean isPaused) {
    List<Hold> oldHolds = HoldQueues.listHolds(worker);
    List<Hold> holds = new ArrayList<>();
    for (int index = 0; index < oldHolds.size(); index++) {
      Hold hold = oldHolds.get(index);
      proposed.addWork(worker.getSlotCount());
      WaitingJob job = findHolder(worker, hold, waitingJobs);
      int unplacedCount = HoldQueues.countUnplacedTasks(worker, hold);
      if (job == null
          || (isPaused && hold.getReservedTaskCount() > 0 && !job.isGang)
          || unplacedCount == 0) {
        continue;
      }
      // Without the hold, only a job in the index of blocked jobs gets the capacity in its turn.
      // After an earlier hold has ended, that turn has yet to come.
      boolean hasNoVictimLeft =
          hold.getAwaitedTaskCount() > 0
              && holds.size() == index
              && job.isBlocked()
              && !(job.isGang && job.countFits(worker) >= unplacedCount)
              && !hasExitingTask(worker, hold);
      if (!hasNoVictimLeft) {
        holds.add(
            hold.hasResources() ? hold.toBuilder().setResources(job.getResources()).build() : hold);
      } else if (oldHolds.size() == 1 && !job.isGang && job.countFits(worker) == 0) {
        // An earlier job took some of the capacity. The rest is kept for the job's next search.
        holds.add(createHold(job, 0, 0));
      }
    }
    if (!holds.equals(oldHolds)) {
      writeHolds(worker.id(), holds);
    }
  }

  private boolean hasExitingTask(WorkerState worker, Hold hold) {
    int priority = Ranks.getPriority(hold.getRank());
    return worker.slots().stream()
        .anyMatch(assigned ->
            assigned.slot().getTask().getId() <= hold.getLastTaskId()
                && !LongStops.getLastingUsage(proposed.getState(), worker, assigned, priority)
                    .equals(WorkerUsage.ofSlot(assigned.slot())));
  }

  /** A hold serves any request of its job, first one with its resources. Returns null for none. */
  private @Nullable WaitingJob findHolder(WorkerState worker, Hold hold, WaitingJobs waitingJobs) {
    return waitingJobs.listJobs(hold.getJobName()).stream()
        .filter(job -> isNeeded(hold, job) && isSuitable(worker, job))
        .max(Comparator.comparing(job -> job.getResources().equals(hold.getResources())))
        .orElse(null);
  }

  private boolean isNeeded(Hold hold, WaitingJob job) {
    return job.getTaskCount() > 0
        && job.rank == hold.getRank()
        && (hold.getAwaitedTaskCount() + hold.getReservedTaskCount() > 0 || job.awaitsSearch());
  }

  /** A job keeps its rank when its resources or placement change. */
  private boolean isSuitable(WorkerState worker, WaitingJob job) {
    if (!Fit.isPlaceable(worker)
        || (Fit.isFaulty(worker) && !job.usesFaultyWorkers)
        || !Fit.coversDemand(worker.capacity(), job.demand)) {
      return false;
    }
    // The holds of a job without a class are checked again once it is blocked.
    if (job.position == null || job.position.workerClass().containsWorker(worker.id())) {
      return true;
    }
    Placement placement = job.position.workerClass().placement;
    proposed.addWork(Work.estimateMatch(placement));
    return Work.mayMatchPlacement(proposed, worker, placement);
  }

  /** Adds a hold behind the earlier ones. It ends those of later jobs, which search again. */
  public void addHold(int workerId, WaitingJob job, int awaitedTaskCount, int reservedTaskCount) {
    WorkerState worker = Objects.requireNonNull(proposed.getState().findWorker(workerId));
    List<Hold> holds = HoldQueues.listEarlierHolds(worker, job.name, job.rank);
    holds.add(createHold(job, awaitedTaskCount, reservedTaskCount));
    writeHolds(workerId, holds);
  }

  public void removeHold(int workerId, String jobName) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    List<Hold> holds = worker == null ? new ArrayList<>() : HoldQueues.listHolds(worker);
    if (holds.removeIf(hold -> hold.getJobName().equals(jobName))) {
      writeHolds(workerId, holds);
    }
  }

  private Hold createHold(WaitingJob job, int awaitedTaskCount, int reservedTaskCount) {
    Hold.Builder hold =
        Hold.newBuilder()
            .setJobName(job.name)
            .setRank(job.rank)
            .setAwaitedTaskCount(awaitedTaskCount)
            .setReservedTaskCount(reservedTaskCount)
            .setLastTaskId(proposed.getState().getLastTaskId());
    return (awaitedTaskCount + reservedTaskCount > 0 ? hold.setResources(job.getResources()) : hold)
        .build();
  }

  void writeHolds(int workerId, List<Hold> holds) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    if (worker != null) {
      Worker.Builder record = worker.worker().toBuilder().clearHold().clearQueuedHolds();
      if (!holds.isEmpty()) {
        record.setHold(holds.getFirst()).addAllQueuedHolds(holds.subList(1, holds.size()));
      }
      proposed.commitTransaction(
          Transaction.newBuilder()
              .addPutWorkers(record)
              .setWorkerChange(Transaction.WorkerChange.HOLD)
              .build());
    }
  }
}
