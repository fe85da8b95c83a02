package dev.tiller.core.controller;

import dev.tiller.core.controller.partition.PartitionedRounds;
import dev.tiller.core.controller.partition.SharedComponents;
import dev.tiller.core.controller.queue.BulkWindow;
import dev.tiller.core.controller.queue.Lane;
import dev.tiller.core.controller.queue.SharedJobQueue;
import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.controller.queue.Steps;
import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.jobs.ClusterResourceQueue;
import dev.tiller.core.jobs.FinishedJobs;
import dev.tiller.core.jobs.GuardedReconciler;
import dev.tiller.core.jobs.HeldJobs;
import dev.tiller.core.jobs.Reconciler;
import dev.tiller.core.jobs.TrackedJobs;
import dev.tiller.core.jobs.WorkerWatcher;
import dev.tiller.core.jobs.repair.RecoveryScan;
import dev.tiller.core.placement.PlacementQueue;
import dev.tiller.core.placement.Placer;
import dev.tiller.core.placement.reservation.PlacementStep;
import dev.tiller.core.placement.search.PlannerPool;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes the steps of the {@link WorkQueue} in rounds of bounded {@link Work}. Bulk work has further
 * bounds, so that it fills no queue behind the leader. A job's priority orders only the steps that
 * follow from changes of workers.
 */
final class WorkRounds {
  private static final int SMALL_WORK_PER_ROUND = Work.MILLISECOND;
  private static final int BULK_WORK_PER_ROUND = Work.MILLISECOND / 2;

  /**
   * Recording losses takes this much of a round's bulk work. It then outpaces the replacements, so
   * their backlog forms in the queue, which orders it by priority.
   */
  private static final int MAX_CHARGED_LOSS_WORK = BULK_WORK_PER_ROUND * 3 / 4;

  /**
   * Bulk work adds no more to an entry once it has added this much. Few entries are in flight, so
   * bulk work slows down with the log, and a small change never queues behind much of it.
   */
  private static final int BULK_BYTES_PER_ENTRY = 4 << 10;

  /**
   * Ends a round whose steps cost more than their estimates, so that its decisions are proposed.
   */
  private static final long MAX_ROUND_NANOS = 20_000_000;

  private static final Flow CLUSTER_FLOW = new Flow(Flow.NO_NAMESPACE, "");

  private enum SourceKind {
    PERIODIC_SEARCHES,
    RECOVERY,
    COLLECTION
  }

  /** The cluster's own bulk work of one kind. It stays queued for as long as it finds some. */
  private final class BulkSource implements WorkQueue.Task {
    private final SourceKind kind;
    // Takes one step, and returns false if it has none to take.
    private final BooleanSupplier step;
    private boolean isQueued;

    BulkSource(SourceKind kind, BooleanSupplier step) {
      this.kind = kind;
      this.step = step;
    }

    void enqueue() {
      if (!isQueued) {
        isQueued = true;
        work.addTask(CLUSTER_FLOW, this);
      }
    }

    @Override
    public void run() {
      isQueued = false;
      if (step.getAsBoolean()) {
        enqueue();
      }
    }

    /**
     * The cluster precedes every busy flow, whose bulk work would otherwise find no budget left.
     */
    @Override
    public boolean isReady() {
      return bulkWork < BULK_WORK_PER_ROUND / 2;
    }

    @Override
    public Enum<?> getKind() {
      return kind;
    }

    @Override
    public boolean isBulk() {
      return true;
    }

    @Override
    public Resource getResource() {
      return Resource.SCHEDULING;
    }
  }

  private final ProposedState proposed;
  private final SharedJobQueue queue;
  private final WorkQueue work;
  private final Steps steps;
  private final PlacementQueue placements;
  private final Placer placer;
  private final TrackedJobs trackedJobs = new TrackedJobs();
  private final BulkWindow bulkWindow;
  private final WorkerWatcher workerWatcher;
  private final HeldJobs heldJobs;
  private final ClusterResourceQueue resourceQueue;
  private final RecoveryScan recoveryScan;
  private final GuardedReconciler reconciler;
  private final List<BulkSource> bulkSources;
  private final SharedComponents components;
  private @Nullable PartitionedRounds partitions;
  private long bulkSequence;
  private int bulkBytes;
  // Of the current round.
  private long bulkWork;
  private boolean startsHeld;

  WorkRounds(
      ProposedState proposed,
      SharedJobQueue queue,
      WorkQueue work,
      Steps steps,
      PlannerPool pool,
      ControllerCounters counters) {
    this.proposed = proposed;
    this.queue = queue;
    this.work = work;
    this.steps = steps;
    this.placements = new PlacementQueue(proposed, queue, work, pool, counters);
    this.bulkWindow = new BulkWindow(proposed);
    this.workerWatcher = new WorkerWatcher(proposed, queue, trackedJobs, placements);
    this.heldJobs = new HeldJobs(proposed, queue, placements);
    this.resourceQueue = new ClusterResourceQueue(proposed, queue, placements);
    this.recoveryScan = new RecoveryScan(proposed, queue, heldJobs);
    var finishedJobs = new FinishedJobs(proposed, queue);
    this.reconciler =
        new GuardedReconciler(
            proposed,
            queue,
            steps,
            new Reconciler(
                proposed,
                queue,
                placements,
                trackedJobs,
                workerWatcher,
                finishedJobs,
                bulkWindow,
                heldJobs,
                resourceQueue));
    this.placer = new Placer(proposed, queue, placements, reconciler, counters);
    this.components =
        new SharedComponents(
            proposed,
            steps,
            work,
            queue,
            placements,
            placer,
            reconciler,
            trackedJobs,
            workerWatcher,
            finishedJobs,
            bulkWindow,
            heldJobs,
            resourceQueue,
            counters);
    this.bulkSources =
        List.of(
            new BulkSource(
                SourceKind.PERIODIC_SEARCHES,
                () -> steps.runStep(StepKind.PLACEMENT, placer::startPeriodicSearch)),
            new BulkSource(
                SourceKind.RECOVERY,
                () ->
                    queue.size(Lane.RECOVERY) == 0
                        && reconciler.reconcileJob(recoveryScan.pollJob())),
            new BulkSource(
                SourceKind.COLLECTION,
                () ->
                    recoveryScan.isDone()
                        && steps.runStep(StepKind.COLLECTION, finishedJobs::collectJob)));
  }

  /** Has every job reconciled once more. */
  void recoverQueue() {
    recoveryScan.restartScan();
  }

  SharedComponents getComponents() {
    return components;
  }

  void setPartitions(PartitionedRounds newPartitions) {
    partitions = newPartitions;
  }

  RecoveryScan getRecoveryScan() {
    return recoveryScan;
  }

  PlacementQueue getPlacements() {
    return placements;
  }

  BulkWindow getBulkWindow() {
    return bulkWindow;
  }

  TrackedJobs getTrackedJobs() {
    return trackedJobs;
  }

  /**
   * Takes one round of steps.
   *
   * @param lossWork that of recording lost tasks in this round
   * @return whether another may find work before the open entry is sealed
   */
  boolean scheduleJobs(long lossWork) {
    boolean held = proposed.getState().getClusterInfo().getHoldMs() > 0;
    if (startsHeld && !held) {
      recoverQueue();
    }
    startsHeld = held;
    // These steps only queue jobs.
    boolean moreWork = steps.runStep(StepKind.WORKER_CHANGES, workerWatcher::handleChanges);
    if (proposed.isEntryFull()) {
      var _ = steps.runStep(StepKind.WORKER_CHANGES, placer::pollWorkerChanges);
    }
    moreWork |= steps.runStep(StepKind.RECOVERY, recoveryScan::queueUnsettledJobs);
    moreWork |= steps.runStep(StepKind.TIMERS, queue::wakeJobs);
    moreWork |= runQueuedSteps(Math.min(lossWork, MAX_CHARGED_LOSS_WORK));
    return placements.flush() || moreWork;
  }

  /** Returns whether there was any work. */
  private boolean runQueuedSteps(long priorBulkWork) {
    if (bulkSequence != proposed.getSequence()) {
      bulkSequence = proposed.getSequence();
      bulkBytes = 0;
    }
    bulkSources.forEach(BulkSource::enqueue);
    long startWork = proposed.getWork() - priorBulkWork;
    bulkWork = priorBulkWork;
    boolean worked = false;
    long startNanos = steps.getTotalStepNanos();
    BooleanSupplier hasTime = () -> steps.getTotalStepNanos() - startNanos < MAX_ROUND_NANOS;
    while (hasTime.getAsBoolean()
        && proposed.getWork() - startWork - bulkWork < SMALL_WORK_PER_ROUND
        && !proposed.isEntryFull()) {
      handleNewWorkerChanges();
      boolean placed = steps.runStep(StepKind.PLACEMENT, placer::runUnit);
      handleNewWorkerChanges();
      if (recoveryScan.isQuickScanDone()) {
        heldJobs.releaseNextJob();
      }
      resourceQueue.wakeJobs();
      boolean acceptsBulk =
          bulkWork < BULK_WORK_PER_ROUND && bulkBytes < BULK_BYTES_PER_ENTRY && bulkWindow.isOpen();
      boolean acceptsStep =
          !proposed.isEntryFull() && (partitions == null || partitions.acceptsStep());
      var entry = acceptsStep ? work.pollEntry(acceptsBulk) : null;
      if (entry != null) {
        bulkWork += runEntry(entry);
        worked |= !entry.getItem().item().isBulk();
      } else if (runCollectedSteps(hasTime)) {
        worked = true;
      } else if (!placed) {
        break;
      }
    }
    worked |= runCollectedSteps(hasTime);
    recoveryScan.setLeaderBusy(proposed.getWork() - startWork - bulkWork >= SMALL_WORK_PER_ROUND);
    return worked || proposed.getWork() > startWork + priorBulkWork;
  }

  /** Returns whether there were any. */
  private boolean runCollectedSteps(BooleanSupplier hasTime) {
    if (partitions == null || !partitions.hasSteps()) {
      return false;
    }
    partitions.runSteps(hasTime, this::handleNewWorkerChanges);
    return true;
  }

  /** A step may change a worker, as a drain does, and the next may be a pass over its jobs. */
  private void handleNewWorkerChanges() {
    if (workerWatcher.hasUnseenChanges()) {
      var _ = steps.runStep(StepKind.WORKER_CHANGES, workerWatcher::handleNewChanges);
    }
  }

  /** Returns the step's work if it was bulk work, or else 0. */
  private long runEntry(FairQueue.Entry<WorkQueue.Queued> entry) {
    WorkQueue.Item item = entry.getItem().item();
    if (partitions != null && partitions.offerItem(entry.getFlow(), item)) {
      return 0;
    }
    long startWork = proposed.getWork();
    long startCost = work.readOwnCost();
    int startBytes = proposed.getEntryBytes();
    bulkWindow.setRecording(item.isBulk());
    work.setRunningPriority(item.getPriority());
    if (item instanceof WorkQueue.Task task) {
      task.run();
    } else if (item instanceof SharedJobQueue.DirtyJob job) {
      queue.markClean(job.name());
      reconciler.reconcileJob(job.name());
    } else {
      steps.runStep(StepKind.PLACEMENT, () -> placer.takeStep((PlacementStep) item));
    }
    bulkWindow.setRecording(false);
    work.setRunningPriority(WorkQueue.NO_PRIORITY);
    work.chargeEntry(entry, work.readOwnCost() - startCost);
    bulkBytes += item.isBulk() ? proposed.getEntryBytes() - startBytes : 0;
    return item.isBulk() ? proposed.getWork() - startWork : 0;
  }
}
