package dev.tiller.core.placement;

import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.placement.reservation.PendingOffers;
import dev.tiller.core.placement.reservation.ReservationLedger;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.IntTrie;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntBidirectionalIterator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Offers freed capacity to the blocked jobs in the order of their ranks. It compares states instead
 * of listening for events, so no wake-up can be lost, whatever caused the change.
 */
final class CapacityOfferDispatcher {
  private static final int MAX_MISSED_WORKER_COUNT = 1024;
  private static final int MAX_TASKS_PER_OFFER = 64;
  private static final int ASSIGNMENT_WORK = 8;
  private static final int MAX_WORK_PER_UNIT = Work.MILLISECOND / 10;

  /** The leader matches workers itself up to this much work, and the classifier does the rest. */
  private static final int MAX_MATCH_WORK_PER_UNIT = Work.MILLISECOND / 3;

  record Offer(WaitingJob job, WorkerState worker, int taskCount) {}

  /**
   * How many of a job's tasks fit on the workers that its plan has missed.
   *
   * @param undecidedCount further tasks that may fit, depending on a worker's match or on what
   *     earlier jobs take of it
   * @param isComplete false if too many workers have changed to be listed
   */
  record MissedFits(int fitCount, int undecidedCount, boolean isComplete) {}

  private final ProposedState proposed;
  private final WorkQueue work;
  private final PendingOffers offers;
  private final WaitingJobs waitingJobs;
  private final BlockedJobs blockedJobs;
  private final WorkerClassifier classifier;
  private final ReservationLedger ledger;
  private final FaultyWorkers faultyWorkers;
  private final long firstSequence;

  // The last entry in which each worker gained capacity, and attributes; the oldest first.
  private final Int2LongLinkedOpenHashMap improvementSequences = new Int2LongLinkedOpenHashMap();
  private final Int2LongLinkedOpenHashMap infoSequences = new Int2LongLinkedOpenHashMap();

  private final BitSet cordonedWorkerIds = new BitSet();
  private IntTrie<WorkerState> seenWorkers;

  CapacityOfferDispatcher(
      ProposedState proposed,
      WorkQueue work,
      WaitingJobs waitingJobs,
      BlockedJobs blockedJobs,
      WorkerClassifier classifier,
      ReservationLedger ledger,
      FaultyWorkers faultyWorkers) {
    this.proposed = proposed;
    this.work = work;
    this.offers = ledger.offers;
    this.waitingJobs = waitingJobs;
    this.blockedJobs = blockedJobs;
    this.classifier = classifier;
    this.ledger = ledger;
    this.faultyWorkers = faultyWorkers;
    this.firstSequence = proposed.getState().getSequence();
    this.seenWorkers = proposed.getState().getWorkers();
    seenWorkers.forEach(worker -> {
      ledger.recordChange(
          new WorkerChanges.Change(worker.id(), null, worker, false, List.of()), true);
      faultyWorkers.recordChange(worker.id(), worker);
      cordonedWorkerIds.set(worker.id(), worker.isCordoned());
    });
  }

  @SuppressWarnings("ReferenceEquality")
  void pollChanges() {
    IntTrie<WorkerState> workers = proposed.getState().getWorkers();
    if (workers != seenWorkers) {
      recordChanges(WorkerChanges.compareWorkers(seenWorkers, workers));
    }
    ledger.gangs.wakeGangs();
  }

  /** Returns the comparison that {@link #pollChanges} would make now, for any thread to run. */
  Supplier<WorkerChanges> prepareComparison() {
    IntTrie<WorkerState> oldWorkers = seenWorkers;
    IntTrie<WorkerState> workers = proposed.getState().getWorkers();
    return () -> WorkerChanges.compareWorkers(oldWorkers, workers);
  }

  /** Does nothing if {@link #pollChanges} has seen these changes meanwhile. */
  @SuppressWarnings("ReferenceEquality")
  void recordChanges(WorkerChanges changes) {
    if (changes.oldWorkers() == seenWorkers) {
      seenWorkers = changes.workers();
      long workLimit = proposed.getWork() + MAX_MATCH_WORK_PER_UNIT;
      for (WorkerChanges.Change change : changes.changes()) {
        recordChange(change, workLimit);
        ledger.gangs.recordWorker(change.workerId(), change.worker());
      }
      ledger.gangs.wakeGangs();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void recordChange(WorkerChanges.Change change, long workLimit) {
    proposed.addWork(2);
    int workerId = change.workerId();
    WorkerState old = change.old();
    WorkerState worker = change.worker();
    boolean hasFreed = change.hasFreed();
    boolean hasNewRecord = old == null || worker == null || old.worker() != worker.worker();
    if (hasNewRecord) {
      faultyWorkers.recordChange(workerId, worker);
      cordonedWorkerIds.set(workerId, worker != null && worker.isCordoned());
    }
    boolean hasNewInfo =
        old == null
            || worker == null
            || (old.info() != worker.info() && !old.info().equals(worker.info()));
    ledger.recordChange(change, hasNewInfo);
    if (waitingJobs.hasSystemJobs()) {
      recordVacatedSystemSlots(change);
    }
    if (worker == null || !(hasNewRecord || hasFreed)) {
      return;
    }
    improvementSequences.putAndMoveToLast(workerId, proposed.getSequence());
    if (hasNewInfo) {
      infoSequences.putAndMoveToLast(workerId, proposed.getSequence());
    }
    if (blockedJobs.isEmpty()) {
      return;
    }
    if (hasNewInfo && !blockedJobs.matchWorker(worker, workLimit)) {
      classifier.requestMatch(workerId);
    }
    offers.addWorker(workerId);
  }

  /**
   * A system job's slot index is a worker's id. After a change of the job's type, the slot may have
   * a task on another worker, whose end makes the unchanged worker of that id usable for the job.
   */
  private void recordVacatedSystemSlots(WorkerChanges.Change change) {
    for (AssignedSlot vacated : change.vacatedSlots()) {
      int index = vacated.slot().getIndex();
      if (index != change.workerId() && waitingJobs.isSystemJob(vacated.jobName())) {
        proposed.addWork(2);
        improvementSequences.putAndMoveToLast(index, proposed.getSequence());
        offers.addWorker(index);
      }
    }
  }

  /**
   * Queues the workers that a planner has missed because they improved after its snapshot {@code
   * sequence} or were refused.
   */
  MissedFits enqueueMissedWorkers(WaitingJob job, WorkerClass workerClass, long sequence) {
    pollChanges();
    IntList improvedIds = listChangedWorkers(improvementSequences, sequence);
    IntList unclassifiedIds = listChangedWorkers(infoSequences, sequence);
    if (improvedIds == null || unclassifiedIds == null) {
      boolean mayFit =
          offers.size() > 0
              || classifier.hasUnmatchedWorkers()
              || !job.conflictingWorkerIds.isEmpty();
      return new MissedFits(0, mayFit ? job.getTaskCount() : 0, /* isComplete= */ false);
    }
    long undecidedCount = matchWorkers(job, workerClass, unclassifiedIds);
    job.conflictingWorkerIds.forEach(workerId -> {
      if (improvementSequences.get(workerId) <= sequence) {
        improvedIds.add(workerId);
      }
    });
    proposed.addWork(improvedIds.size());
    long workLimit = proposed.getWork() + 5 * MAX_WORK_PER_UNIT;
    long fitCount = 0;
    for (int index = 0; index < improvedIds.size(); index++) {
      int workerId = improvedIds.getInt(index);
      WorkerState worker =
          workerClass.containsWorker(workerId) ? proposed.getState().findWorker(workerId) : null;
      if (worker == null || job.countFits(worker) == 0) {
        continue;
      }
      // The offer decides. Only the count, which spares victims, needs the other tests.
      offers.addWorker(workerId);
      if (proposed.getWork() >= workLimit) {
        fitCount += job.countFits(worker);
      } else if (job.acceptsWorker(proposed, worker)) {
        if (ledger.hasPendingOffer(worker, job.rank)) {
          undecidedCount += job.countFits(worker);
        } else {
          fitCount += job.countFits(worker);
        }
      }
    }
    return new MissedFits(
        Math.clamp(fitCount, 0, job.getTaskCount()),
        Math.clamp(undecidedCount, 0, job.getTaskCount()),
        /* isComplete= */ true);
  }

  /**
   * Queues the cordoned workers of a newly blocked job with bound slots. No plan names one, so the
   * job would miss the capacity that they have gained during its search.
   */
  void enqueueCordonedWorkers(WaitingJob job, WorkerClass workerClass) {
    if (job.request.hasBoundSlot() != null) {
      proposed.addWork(cordonedWorkerIds.cardinality() / 4);
      cordonedWorkerIds.stream().filter(workerClass::containsWorker).forEach(offers::addWorker);
    }
  }

  /** Returns how many of the job's tasks fit on the workers that are left to the classifier. */
  private long matchWorkers(WaitingJob job, WorkerClass workerClass, IntList workerIds) {
    long workLimit = proposed.getWork() + MAX_MATCH_WORK_PER_UNIT;
    long unmatchedFitCount = 0;
    for (int index = 0; index < workerIds.size(); index++) {
      int workerId = workerIds.getInt(index);
      WorkerState worker =
          workerClass.containsWorker(workerId) ? null : proposed.getState().findWorker(workerId);
      if (worker != null && !blockedJobs.matchWorker(worker, workerClass, workLimit)) {
        classifier.requestMatch(workerId);
        unmatchedFitCount += job.countFits(worker);
      } else if (worker != null) {
        ledger.gangs.recordWorker(workerId, worker);
      }
    }
    return unmatchedFitCount;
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
        proposed.addWork(MAX_MISSED_WORKER_COUNT / 4);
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
      offers.addWorker(match.workerId());
      ledger.gangs.recordWorker(match.workerId(), proposed.getState().findWorker(match.workerId()));
    }
    return match != null;
  }

  /**
   * Queues a few unassigned workers for the flows of their jobs. Returns false if there is none.
   */
  boolean assignWorkers() {
    boolean hasWorkers = offers.hasUnassignedWorker();
    long workLimit = proposed.getWork() + MAX_WORK_PER_UNIT;
    while (offers.hasUnassignedWorker() && proposed.getWork() < workLimit) {
      long startWork = proposed.getWork();
      int workerId = offers.pollUnassignedWorker();
      WaitingJob job = findNextJob(workerId);
      if (job != null) {
        proposed.addWork(ASSIGNMENT_WORK);
        offers.assignWorker(workerId, job);
        work.chargeJob(job.name, proposed.getWork() - startWork);
      }
    }
    return hasWorkers;
  }

  /** Returns the job that gets the pending worker next. If none fits, it is pending no more. */
  private @Nullable WaitingJob findNextJob(int workerId) {
    proposed.addWork(2);
    WorkerState worker = proposed.getState().findWorker(workerId);
    boolean takesTasks = worker != null && Fit.takesBoundTasks(worker);
    if (takesTasks && classifier.isAwaitingMatch(workerId)) {
      // Its match, or the timeout of that, makes the worker unassigned again.
      return null;
    }
    WaitingJob job =
        worker != null && takesTasks ? ledger.findFirstFit(worker, Long.MAX_VALUE) : null;
    if (job == null) {
      offers.removeWorker(workerId);
      ledger.holds.requestCheck(worker);
    }
    return job;
  }

  /**
   * Returns null if no job of the flow and kind of {@code queued} is first any more. In any case
   * the worker goes to the end of a queue, so that a job's tasks are shared among the workers that
   * became free together.
   */
  @Nullable Offer findOffer(PendingOffers.QueuedOffer queued) {
    int workerId = queued.workerId();
    offers.recordDequeued(queued);
    pollChanges();
    WaitingJob job = offers.containsWorker(workerId) ? findNextJob(workerId) : null;
    WorkerState worker = proposed.getState().findWorker(workerId);
    if (worker == null || job == null || !offers.wasAssignedFor(workerId, job)) {
      return null;
    }
    if (job.remainingOfferCount-- <= 0) {
      job.offerShare = Math.clamp(job.getTaskCount() / offers.size(), 1, MAX_TASKS_PER_OFFER);
      job.remainingOfferCount = Math.min(offers.size(), job.getTaskCount()) - 1;
    }
    return new Offer(job, worker, Math.min(job.offerShare, job.countFits(worker)));
  }

  /** Lets the worker go to the jobs that rank after the offer's. */
  void declineOffer(Offer offer) {
    int workerId = offer.worker().id();
    offers.setDeclinedRank(workerId, offer.job().rank);
    BlockedJobs.Position position = offer.job().position;
    if (position != null
        && !Work.mayMatchPlacement(proposed, offer.worker(), position.workerClass().placement)) {
      blockedJobs.removeWorker(position.workerClass(), workerId);
    }
  }
}
