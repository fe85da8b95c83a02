package dev.tiller.core.placement.reservation;

import com.google.common.primitives.Ints;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.WorkerTenants;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The tasks of one job that wait for the leader's thread, and how many of them each worker could
 * take. Workers are surveyed only as far as a decision needs.
 */
public final class Claim {
  final WaitingJob job;
  final WorkerMatches matches;
  final FitCounts fits = new FitCounts();
  final ClaimConflictIndex conflicts;

  /** The jobs and workers to try again when the claim ends or is scaled down. */
  final Set<String> refusedJobNames = new LinkedHashSet<>();

  final BitSet refusedWorkerIds = new BitSet();
  long firstRefusedRank = Long.MAX_VALUE;
  int taskCount;

  /** The job's count when {@code taskCount} was set. */
  int slotCount;

  /** The changes of workers that the job's flow has yet to pay for. */
  int unchargedChangeCount;

  boolean isSurveyQueued;

  private final ProposedState proposed;

  Claim(ProposedState proposed, WaitingJob job, WorkerMatches matches) {
    this.proposed = proposed;
    this.job = job;
    this.matches = matches;
    this.conflicts = new ClaimConflictIndex(proposed);
  }

  /** Returns how many tasks fit in {@code free}, or 0 if the job cannot use the worker. */
  int countFits(WorkerTenants tenants, WorkerUsage free) {
    int fitCount = job.countFits(subtractHolds(tenants.worker, free));
    return fitCount > 0
            && job.acceptsWorker(proposed.getState(), tenants)
            && matches.matchesWorker(tenants.worker)
        ? fitCount
        : 0;
  }

  WorkerUsage subtractHolds(WorkerState worker, WorkerUsage free) {
    return worker.hasHold()
        ? free.minus(
            HoldQueues.sumDemand(worker, HoldQueues.listEarlierHolds(worker, job.name, job.rank)))
        : free;
  }

  /** Returns a lower bound of the fits beyond the claimed tasks, which is negative if they lack. */
  int getSpareCount() {
    return Ints.saturatedCast(fits.getTotalCount() - taskCount);
  }

  /** Returns the most fits that a worker loses if its usage grows by {@code added}. */
  int countMaxLostFits(WorkerUsage added) {
    return Ints.max(
        countMaxLostFits(added.cpuMillis(), job.demand.cpuMillis()),
        countMaxLostFits(added.memoryMib(), job.demand.memoryMib()),
        countMaxLostFits(added.portCount(), job.demand.portCount()),
        (int) Math.ceil(added.devices().computeMaxRatio(job.demand.devices())));
  }

  private static int countMaxLostFits(int addedAmount, int demandedAmount) {
    return addedAmount <= 0 || demandedAmount <= 0 ? 0 : Math.ceilDiv(addedAmount, demandedAmount);
  }
}
