package dev.tiller.core.controller;

import dev.tiller.core.state.JobState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares the leader's thread among jobs. Each round gives small changes a fixed amount of {@link
 * Work}, and all bulk work another, in which its sources take turns. A job's priority plays no
 * part.
 */
final class JobScheduler implements Placer.Client {
  private static final int SMALL_WORK_PER_ROUND = Work.MILLISECOND;
  private static final int BULK_WORK_PER_ROUND = Work.MILLISECOND / 2;

  /** The work after which a source of bulk work yields to the next. */
  private static final int BULK_WORK_PER_TURN = Work.MILLISECOND / 3;

  /**
   * Bulk work adds no more to an entry once it has added this much. Few entries are in flight, so
   * bulk work slows down with the log, and a small change never queues behind much of it.
   */
  private static final int BULK_BYTES_PER_ENTRY = 4 << 10;

  private final Tip tip;
  private final JobQueue queue;
  private final Steps steps;
  private final Placer placer;
  private final TrackedJobs trackedJobs = new TrackedJobs();
  private final BulkWindow bulkWindow;
  private final WorkerWatcher workerWatcher;
  private final RecoveryScan recoveryScan;
  private final Reconciler reconciler;
  // Each takes one step, and returns false if it has none to take.
  private final List<BooleanSupplier> bulkSources = new ArrayList<>();
  private int sourceIndex;
  private long turnWork;
  private long bulkSequence;
  private int bulkBytes;
  private boolean startsHeld;

  JobScheduler(
      Tip tip, JobQueue queue, Steps steps, PlannerPool pool, ControllerCounters counters) {
    this.tip = tip;
    this.queue = queue;
    this.steps = steps;
    this.placer = new Placer(tip, this, pool, counters);
    this.bulkWindow = new BulkWindow(tip);
    this.workerWatcher = new WorkerWatcher(tip, queue, trackedJobs);
    this.recoveryScan = new RecoveryScan(tip, queue);
    var finishedJobs = new FinishedJobs(tip, queue);
    this.reconciler = new Reconciler(tip, queue, placer, trackedJobs, finishedJobs, bulkWindow);
    for (Lane lane : Lane.values()) {
      if (lane != Lane.CHANGES) {
        bulkSources.add(() -> reconcileJob(queue.pollJob(lane)));
      }
    }
    bulkSources.add(() -> steps.runStep(StepKind.PLACEMENT, () -> placer.runUnit(true)));
    bulkSources.add(() -> queue.size(Lane.RECOVERY) == 0 && reconcileJob(recoveryScan.pollJob()));
    bulkSources.add(() ->
        recoveryScan.isDone() && steps.runStep(StepKind.COLLECTION, finishedJobs::collectJob));
  }

  /** Has every job reconciled once more. */
  void recoverQueue() {
    recoveryScan.restartScan();
  }

  Placer getPlacer() {
    return placer;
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
   * @return whether another may find work before the open entry is sealed
   */
  boolean scheduleJobs() {
    boolean held = tip.getState().getClusterInfo().getHoldMs() > 0;
    if (startsHeld && !held) {
      recoverQueue();
    }
    startsHeld = held;
    // These steps only queue jobs.
    boolean moreWork = steps.runStep(StepKind.WORKER_CHANGES, workerWatcher::handleChanges);
    moreWork |= steps.runStep(StepKind.RECOVERY, recoveryScan::queueUnsettledJobs);
    moreWork |= steps.runStep(StepKind.TIMERS, queue::wakeJobs);
    moreWork |= runSmallWork();
    bulkWindow.setRecording(true);
    moreWork |= runBulkWork();
    bulkWindow.setRecording(false);
    return placer.flush() || moreWork;
  }

  /** Returns whether there was any. */
  private boolean runSmallWork() {
    long startWork = tip.getWork();
    boolean worked = true;
    while (worked && tip.getWork() - startWork < SMALL_WORK_PER_ROUND && !tip.isEntryFull()) {
      worked = steps.runStep(StepKind.PLACEMENT, () -> placer.runUnit(false));
      worked |= reconcileJob(queue.pollJob(Lane.CHANGES));
    }
    return worked;
  }

  /** Returns whether there was any, which may also have led to small work. */
  private boolean runBulkWork() {
    if (bulkSequence != tip.getSequence()) {
      bulkSequence = tip.getSequence();
      bulkBytes = 0;
    }
    long startWork = tip.getWork();
    int idleCount = 0;
    while (idleCount < bulkSources.size()
        && tip.getWork() - startWork < BULK_WORK_PER_ROUND
        && bulkBytes < BULK_BYTES_PER_ENTRY
        && bulkWindow.isOpen()
        && !tip.isEntryFull()) {
      long workBefore = tip.getWork();
      int bytesBefore = tip.getEntryBytes();
      boolean worked = bulkSources.get(sourceIndex).getAsBoolean();
      bulkBytes += tip.getEntryBytes() - bytesBefore;
      turnWork += tip.getWork() - workBefore;
      idleCount = worked ? 0 : idleCount + 1;
      if (!worked || turnWork >= BULK_WORK_PER_TURN) {
        sourceIndex = (sourceIndex + 1) % bulkSources.size();
        turnWork = 0;
      }
    }
    return tip.getWork() > startWork;
  }

  /** Returns false if {@code jobName} is null. */
  private boolean reconcileJob(@Nullable String jobName) {
    if (jobName == null) {
      return false;
    }
    steps.beginStep(jobName);
    queue.unwatchJobs(jobName);
    runGuarded(jobName, () -> reconciler.reconcileJob(jobName));
    steps.endStep(StepKind.RECONCILIATION);
    return true;
  }

  @Override
  public @Nullable WorkerRequest fillSlots(String jobName, List<Integer> workerIds) {
    return reconciler.fillSlots(jobName, workerIds);
  }

  @Override
  public void markDirty(String jobName) {
    queue.markDirty(jobName);
  }

  /** A job whose records make the scheduler throw is repaired or set aside; others go on. */
  @Override
  public void runGuarded(String jobName, Runnable action) {
    steps.setSubject(jobName);
    String failure = steps.tryDecision(action);
    if (failure == null) {
      return;
    }
    reconciler.forgetJob(jobName);
    JobState job = tip.getState().findJob(jobName);
    if (job != null && JobRepair.repairJob(tip, job)) {
      queue.markDirty(jobName);
    } else if (job != null) {
      JobRepair.quarantineJob(tip, job, failure);
    }
  }
}
