package dev.tiller.core.controller;

import dev.tiller.core.scheduler.Fit;
import dev.tiller.core.state.IntTrie;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntBidirectionalIterator;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * Offers freed capacity to the blocked jobs in the order of their ranks. It compares states instead
 * of listening for events, so no wake-up can be lost, whatever caused the change.
 */
final class WakeUps {
  static final int UNKNOWN = -1;

  private static final long NO_RANK = -1;
  private static final int MAX_MISSED_WORKER_COUNT = 1024;
  private static final int MAX_TASKS_PER_OFFER = 64;
  private static final int MAX_WORK_PER_UNIT = Work.MILLISECOND / 10;

  record Offer(WaitingJob job, WorkerState worker, int taskCount) {}

  private final Tip tip;
  private final BlockedJobs blockedJobs;
  private final WorkerClassifier classifier;
  private final Holds holds;
  private final FaultyWorkers faultyWorkers;
  private final long firstSequence;

  // The workers to offer, each with the rank of the last job that has declined it.
  private final Int2LongLinkedOpenHashMap smallQueue = new Int2LongLinkedOpenHashMap();
  private final Int2LongLinkedOpenHashMap bulkQueue = new Int2LongLinkedOpenHashMap();

  // The last entry in which each worker gained capacity, and attributes; the oldest first.
  private final Int2LongLinkedOpenHashMap improvementSequences = new Int2LongLinkedOpenHashMap();
  private final Int2LongLinkedOpenHashMap infoSequences = new Int2LongLinkedOpenHashMap();

  private IntTrie<WorkerState> seenWorkers;

  WakeUps(
      Tip tip,
      BlockedJobs blockedJobs,
      WorkerClassifier classifier,
      Holds holds,
      FaultyWorkers faultyWorkers) {
    this.tip = tip;
    this.blockedJobs = blockedJobs;
    this.classifier = classifier;
    this.holds = holds;
    this.faultyWorkers = faultyWorkers;
    this.firstSequence = tip.getState().getSequence();
    this.seenWorkers = tip.getState().getWorkers();
    seenWorkers.forEach(worker -> {
      holds.recordChange(worker.id(), null, worker, false);
      faultyWorkers.recordChange(worker.id(), worker);
    });
  }

  @SuppressWarnings("ReferenceEquality")
  void pollChanges() {
    IntTrie<WorkerState> workers = tip.getState().getWorkers();
    IntTrie<WorkerState> oldWorkers = seenWorkers;
    if (workers != oldWorkers) {
      seenWorkers = workers;
      workers.forEachChangedKey(
          oldWorkers, id -> recordChange(id, oldWorkers.get(id), workers.get(id)));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void recordChange(int workerId, @Nullable WorkerState old, @Nullable WorkerState worker) {
    tip.addWork(2);
    boolean hasFreed = old != null && worker != null && hasFreedCapacity(old, worker);
    holds.recordChange(workerId, old, worker, hasFreed);
    boolean hasNewRecord = old == null || worker == null || old.worker() != worker.worker();
    if (hasNewRecord) {
      faultyWorkers.recordChange(workerId, worker);
    }
    if (worker == null || !(hasNewRecord || hasFreed)) {
      return;
    }
    improvementSequences.putAndMoveToLast(workerId, tip.getSequence());
    boolean hasNewInfo =
        old == null || (old.info() != worker.info() && !old.info().equals(worker.info()));
    if (hasNewInfo) {
      infoSequences.putAndMoveToLast(workerId, tip.getSequence());
    }
    if (blockedJobs.isEmpty()) {
      return;
    }
    if (hasNewInfo) {
      classifier.requestMatch(workerId);
    }
    enqueueWorker(workerId);
  }

  private static boolean hasFreedCapacity(WorkerState old, WorkerState worker) {
    WorkerUsage freed = old.usage().minus(worker.usage());
    return freed.cpuMillis() > 0
        || freed.memoryMib() > 0
        || freed.portCount() > 0
        || old.getSlotCount() > worker.getSlotCount();
  }

  void enqueueWorker(int workerId) {
    bulkQueue.remove(workerId);
    smallQueue.put(workerId, NO_RANK);
  }

  /** Returns whether the worker has yet to be offered to a blocked job before {@code rank}. */
  boolean isOwed(WorkerState worker, long rank) {
    if (!blockedJobs.hasJobBefore(rank)) {
      return false;
    }
    pollChanges();
    if (classifier.isAwaitingMatch(worker.id())) {
      return true;
    }
    Int2LongLinkedOpenHashMap queue = bulkQueue.containsKey(worker.id()) ? bulkQueue : smallQueue;
    return queue.containsKey(worker.id())
        && findFirstFit(worker, queue.get(worker.id()), rank) != null;
  }

  private @Nullable WaitingJob findFirstFit(WorkerState worker, long afterRank, long beforeRank) {
    var tenants = new WorkerTenants(tip, worker);
    return blockedJobs.findFirstFit(
        worker,
        beforeRank,
        job ->
            job.rank > afterRank
                && job.acceptsWorker(tip.getState(), tenants)
                && !holds.hasOwnVictims(job, worker));
  }

  /**
   * Queues the workers that a planner has missed because they improved after its snapshot {@code
   * sequence} or were refused. Returns how many of the job's tasks they can take, or {@link
   * #UNKNOWN} if too many have changed.
   */
  int enqueueMissedWorkers(WaitingJob job, WorkerClass workerClass, long sequence) {
    pollChanges();
    IntList improvedIds = listChangedWorkers(improvementSequences, sequence);
    IntList unclassifiedIds = listChangedWorkers(infoSequences, sequence);
    if (improvedIds == null || unclassifiedIds == null) {
      return UNKNOWN;
    }
    job.conflictingWorkerIds.forEach(workerId -> {
      if (improvementSequences.get(workerId) <= sequence) {
        improvedIds.add(workerId);
      }
    });
    tip.addWork(improvedIds.size());
    long workLimit = tip.getWork() + 5 * MAX_WORK_PER_UNIT;
    long fitCount = 0;
    for (int index = 0; index < improvedIds.size(); index++) {
      int workerId = improvedIds.getInt(index);
      WorkerState worker =
          workerClass.containsWorker(workerId) ? tip.getState().findWorker(workerId) : null;
      if (worker == null || job.countFits(worker) == 0) {
        continue;
      }
      // The offer decides. Only the count, which spares victims, needs the other tests.
      enqueueWorker(workerId);
      if (tip.getWork() >= workLimit
          || (job.acceptsWorker(tip, worker) && !isOwed(worker, job.rank))) {
        fitCount += job.countFits(worker);
      }
    }
    for (int index = 0; index < unclassifiedIds.size(); index++) {
      if (!workerClass.containsWorker(unclassifiedIds.getInt(index))) {
        classifier.requestMatch(unclassifiedIds.getInt(index));
      }
    }
    return Math.clamp(fitCount, 0, job.getTaskCount());
  }

  /** Returns whether a worker has joined or changed its attributes after {@code sequence}. */
  boolean hasNewWorkerAfter(long sequence) {
    return !infoSequences.isEmpty() && infoSequences.get(infoSequences.lastIntKey()) > sequence;
  }

  private @Nullable IntList listChangedWorkers(Int2LongLinkedOpenHashMap sequences, long sequence) {
    if (sequence < firstSequence) {
      return null;
    }
    IntList workerIds = new IntArrayList();
    if (sequences.isEmpty()) {
      return workerIds;
    }
    IntBidirectionalIterator iterator = sequences.keySet().iterator(sequences.lastIntKey());
    while (iterator.hasPrevious()) {
      int workerId = iterator.previousInt();
      if (sequences.get(workerId) <= sequence) {
        break;
      }
      if (workerIds.size() == MAX_MISSED_WORKER_COUNT) {
        return null;
      }
      workerIds.add(workerId);
    }
    return workerIds;
  }

  /** Records the classes of one worker. Returns false if none has been found. */
  boolean applyNextMatch() {
    WorkerClassifier.Match match = classifier.pollMatch();
    if (match != null) {
      match.classIds().forEach(classId -> blockedJobs.addWorker(classId, match.workerId()));
      enqueueWorker(match.workerId());
    }
    return match != null;
  }

  boolean isQueued(int workerId) {
    return smallQueue.containsKey(workerId) || bulkQueue.containsKey(workerId);
  }

  boolean hasQueuedWorkers(boolean bulk) {
    return !(bulk ? bulkQueue : smallQueue).isEmpty();
  }

  /**
   * Looks at a few queued workers, and returns the first offer. Its worker goes to the end of the
   * queue, so that a job's tasks are shared among the workers that became free together.
   */
  @Nullable Offer findOffer(boolean bulk) {
    Int2LongLinkedOpenHashMap queue = bulk ? bulkQueue : smallQueue;
    long workLimit = tip.getWork() + MAX_WORK_PER_UNIT;
    while (!queue.isEmpty() && tip.getWork() < workLimit) {
      tip.addWork(2);
      int workerId = queue.firstIntKey();
      long declinedRank = queue.removeFirstLong();
      WorkerState worker = tip.getState().findWorker(workerId);
      // Its match queues the worker again.
      WaitingJob job =
          worker == null || !Fit.isPlaceable(worker) || classifier.isAwaitingMatch(workerId)
              ? null
              : findFirstFit(worker, declinedRank, Long.MAX_VALUE);
      if (worker == null || job == null) {
        holds.requestCheck(worker);
        continue;
      }
      if (!bulk && job.isBulk() && !job.isSystemJob) {
        bulkQueue.put(workerId, declinedRank);
        continue;
      }
      queue.put(workerId, declinedRank);
      if (job.remainingOfferCount-- <= 0) {
        job.offerShare = Math.clamp(job.getTaskCount() / queue.size(), 1, MAX_TASKS_PER_OFFER);
        job.remainingOfferCount = Math.min(queue.size(), job.getTaskCount()) - 1;
      }
      return new Offer(job, worker, Math.min(job.offerShare, job.countFits(worker)));
    }
    return null;
  }

  /** Lets the worker go to the jobs that rank after the offer's. */
  void declineOffer(Offer offer) {
    int workerId = offer.worker().id();
    (bulkQueue.containsKey(workerId) ? bulkQueue : smallQueue).put(workerId, offer.job().rank);
    BlockedJobs.Position position = offer.job().position;
    if (position != null
        && !Fit.matchesPlacement(offer.worker().info(), position.workerClass().placement)) {
      blockedJobs.removeWorker(position.workerClass(), workerId);
    }
  }
}
