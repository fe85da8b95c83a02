package dev.tiller.core.placement.reservation;

import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Hold;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.placement.BlockedJobs;
import dev.tiller.core.placement.NewTask;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.WaitingJobs;
import dev.tiller.core.placement.WorkerChanges;
import dev.tiller.core.placement.WorkerClassifier;
import dev.tiller.core.placement.WorkerTenants;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All capacity that is kept for waiting jobs. Each reservation has its job's rank, and one rule
 * applies to all: a task may use only what the reservations before its rank leave.
 *
 * <p>A reservation names its worker and is in the log ({@link Holds}), or is for any workers of a
 * job that is being placed ({@link Claims}), or is a blocked job's turn on a worker that has just
 * improved ({@link PendingOffers}).
 */
public final class ReservationLedger {
  public final Holds holds;
  public final StarvationGuard starvation;
  public final Claims claims;
  public final ClaimChecks claimChecks;
  public final PendingOffers offers;
  public final WaitingGangs gangs;

  private final ProposedState proposed;
  private final BlockedJobs blockedJobs;
  private final WorkerClassifier classifier;
  private final Consumer<String> requestSearch;
  // The jobs whose rollouts have ended a task that has a larger successor. Such a job gets a hold
  // only if a job of lower priority is about to take the capacity, and would be preempted again.
  private final Int2ObjectMap<String> vacatingJobNamesByWorker = new Int2ObjectOpenHashMap<>();

  /** {@code requestSearch} gets a job whose reservations or refusals have changed. */
  public ReservationLedger(
      ProposedState proposed,
      WorkQueue work,
      BlockedJobs blockedJobs,
      WorkerClassifier classifier,
      Consumer<String> requestSearch) {
    this.proposed = proposed;
    this.blockedJobs = blockedJobs;
    this.classifier = classifier;
    this.requestSearch = requestSearch;
    holds = new Holds(proposed, requestSearch);
    starvation = new StarvationGuard(proposed, holds, requestSearch);
    offers = new PendingOffers(work);
    claims = new Claims(proposed, work, this::retryRefusals);
    claimChecks = new ClaimChecks(proposed, claims, offers::addWorker);
    gangs = new WaitingGangs(proposed, claims, requestSearch);
  }

  public void recordChange(WorkerChanges.Change change, boolean hasNewInfo) {
    holds.recordChange(change);
    starvation.recordChange(change);
    claims.recordChange(change.workerId(), change.old(), change.worker(), hasNewInfo);
    if (change.worker() == null && offers.containsWorker(change.workerId())) {
      offers.removeWorker(change.workerId());
    }
    for (int index = 0; !blockedJobs.isEmpty() && index < change.vacatedSlots().size(); index++) {
      AssignedSlot vacated = change.vacatedSlots().get(index);
      if (hasLargerSuccessor(vacated)) {
        vacatingJobNamesByWorker.put(change.workerId(), vacated.jobName());
      }
    }
  }

  private boolean hasLargerSuccessor(AssignedSlot vacated) {
    JobState job =
        vacated.slot().getTask().getStopReason() == StopReason.UPDATED
            ? proposed.getState().findVisibleJob(vacated.jobName())
            : null;
    return job != null
        && !Fit.coversDemand(
            WorkerUsage.ofSlot(vacated.slot()),
            Fit.getDemand(job.getSpec().getTask().getResources()));
  }

  /**
   * Returns whether a job of a higher priority than that of {@code rank} has vacated the worker.
   */
  public boolean hasVacatingJob(int workerId, long rank) {
    String jobName = vacatingJobNamesByWorker.get(workerId);
    JobState job = jobName == null ? null : proposed.getState().findVisibleJob(jobName);
    return job != null && job.getSpec().getPriority() > Ranks.getPriority(rank);
  }

  public @Nullable String pollVacatingJob(int workerId, long rank) {
    return hasVacatingJob(workerId, rank) ? vacatingJobNamesByWorker.remove(workerId) : null;
  }

  /** Returns for how many tasks the job needs no further victims; for a gang, all or none. */
  public int countAwaitedTasks(WaitingJob job) {
    int count = holds.getAwaitedTaskCount(job.name);
    return job.isGang && count != job.getTaskCount() ? 0 : count;
  }

  /** The holders get their offers first, after which the worker is checked again. */
  public void checkHolds(WorkerState worker, WaitingJobs waitingJobs) {
    if (!offers.containsWorker(worker.id())) {
      holds.checkHolds(worker, waitingJobs, starvation.isPaused(worker.id()));
    }
  }

  /** Ends the job's reservations, because it has no task to place. */
  public void releaseJob(WaitingJob job) {
    starvation.removeJob(job);
    gangs.removeGang(job);
    holds.requestChecks(job.name);
  }

  /** The same for a job that no longer exists as a {@link WaitingJob}. */
  public void removeJob(WaitingJob job) {
    releaseJob(job);
    claims.removeJob(job);
  }

  /**
   * Returns whether the reservations before {@code rank} leave room for the task, and if so counts
   * it as placed. {@code job} is the task's, if that waits for workers.
   */
  public boolean admitTask(NewTask task, @Nullable WaitingJob job, long rank, long workLimit) {
    return Fit.coversDemand(
            getUsableResources(task.worker(), task.jobName(), job, rank), task.addedUsage())
        && !hasPendingOffer(task.worker(), rank)
        && (!claims.hasClaimBefore(rank) || claimChecks.admitTask(task, job, rank, workLimit));
  }

  /** Returns false only if {@link #admitTask} would admit any task. It only reads. */
  public boolean mayRefuseTask(WorkerState worker, long rank) {
    return worker.hasHold() || claims.hasClaimBefore(rank) || blockedJobs.hasJobBefore(rank);
  }

  /** Returns whether the worker has anything but holds against {@code rank}. It only reads. */
  public boolean needsSerialCheck(int workerId, long rank) {
    boolean mayBeOffered = classifier.isAwaitingMatch(workerId) || offers.containsWorker(workerId);
    return claims.hasClaimBefore(rank) || (mayBeOffered && blockedJobs.hasJobBefore(rank));
  }

  /**
   * Returns what the worker's holds leave to a job. One that has victims for all its tasks also
   * leaves what later jobs' victims free, or those jobs would stop further tasks. It only reads.
   */
  public WorkerUsage getUsableResources(
      WorkerState worker, String jobName, @Nullable WaitingJob job, long rank) {
    WorkerUsage free = Fit.getFreeResources(worker);
    if (!worker.hasHold()) {
      return free;
    }
    Hold ownHold = HoldQueues.findPreemptionHold(worker, jobName);
    boolean yields =
        job != null
            && holds.getAwaitedTaskCount(jobName) >= Math.max(1, job.getTaskCount())
            && (ownHold == null || HoldQueues.countUnplacedTasks(worker, ownHold) == 0);
    List<Hold> others = HoldQueues.listHolds(worker);
    others.removeIf(hold ->
        hold.getJobName().equals(jobName)
            || (hold.getRank() > rank && !(yields && hold.getAwaitedTaskCount() > 0)));
    return free.minus(HoldQueues.sumDemand(worker, others));
  }

  /** Returns whether the worker has yet to be offered to a blocked job before {@code rank}. */
  public boolean hasPendingOffer(WorkerState worker, long rank) {
    return blockedJobs.hasJobBefore(rank)
        && (classifier.isAwaitingMatch(worker.id())
            || (offers.containsWorker(worker.id()) && findFirstFit(worker, rank) != null));
  }

  /** Returns the first blocked job that may use the worker, which must have a pending offer. */
  public @Nullable WaitingJob findFirstFit(WorkerState worker, long beforeRank) {
    long afterRank = offers.getDeclinedRank(worker.id());
    var tenants = new WorkerTenants(proposed, worker);
    return blockedJobs.findFirstFit(
        worker,
        beforeRank,
        job ->
            job.rank > afterRank
                && job.countFits(getUsableResources(worker, job.name, job, job.rank)) > 0
                && job.acceptsWorker(proposed.getState(), tenants));
  }

  /** Blocked jobs get what the claim has left in the order of their ranks. */
  private void retryRefusals(Claim claim) {
    claim.refusedJobNames.forEach(requestSearch);
    BitSet workerIds = claim.refusedWorkerIds;
    claim.fits.collectUsableWorkers(workerIds);
    if (!blockedJobs.isEmpty()) {
      proposed.addWork(workerIds.cardinality() / 2);
      workerIds.stream().forEach(offers::addWorker);
    }
  }
}
