package dev.tiller.core.placement;

import dev.tiller.core.decision.ProposedFork;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Plan;
import dev.tiller.core.placement.search.MoveSearches;
import dev.tiller.core.placement.search.Moves;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.apply.SerialTransactionException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition's {@link PlacementRequests}. It reads the {@link PlacementQueue}, which no thread
 * writes during a round, and defers each request. A step that competes with another job for
 * capacity is repeated serially.
 */
public final class ForkedPlacements implements PlacementRequests {
  private final ProposedFork fork;
  private final PlacementQueue shared;
  // The jobs that have a deferred request in this round.
  private final Set<String> requestingNames = new HashSet<>();
  // A rollback keeps these, because it does not restore the job's memory of having moves.
  private final Set<String> namesWithoutMoves = new LinkedHashSet<>();
  private List<Integer> grantedWorkerIds = List.of();

  public ForkedPlacements(ProposedFork fork, PlacementQueue shared) {
    this.fork = fork;
    this.shared = shared;
  }

  /** Sets the workers to which the following steps, and no other partition, may add usage. */
  public void setGrantedWorkers(List<Integer> workerIds) {
    grantedWorkerIds = workerIds;
  }

  /** Call it on the leader's thread, after the deferred actions. */
  public void endRound() {
    namesWithoutMoves.forEach(shared::forgetMoves);
    namesWithoutMoves.clear();
    requestingNames.clear();
  }

  @Override
  public void requireWorker(int workerId) {
    if (!grantedWorkerIds.contains(workerId)) {
      fork.requireSerial();
    }
  }

  @Override
  public void announceRequest(String jobName, JobSpec spec, int vacancyCount) {
    requestingNames.add(jobName);
    fork.runShared(() -> shared.announceRequest(jobName, spec, vacancyCount));
  }

  @Override
  public void setRequests(String jobName, List<WorkerRequest> requests) {
    if (!requests.isEmpty()
        || shared.waitingJobs.findJob(jobName) != null
        || requestingNames.contains(jobName)) {
      requestingNames.add(jobName);
      fork.runShared(() -> shared.setRequests(jobName, requests));
    }
  }

  @Override
  public void setSystemJob(String jobName, @Nullable JobSpec spec) {
    if (spec != null || shared.isSystemJob(jobName)) {
      fork.requireSerial();
    }
  }

  @Override
  public boolean admitTask(JobState job, NewTask task, long workLimit) {
    long rank = shared.computeRank(job);
    if (shared.ledger.needsSerialCheck(task.worker().id(), rank)) {
      fork.requireSerial();
    }
    return !task.worker().hasHold()
        || Fit.coversDemand(
            shared.ledger.getUsableResources(
                task.worker(), job.name(), shared.findWaitingJob(task), rank),
            task.addedUsage());
  }

  @Override
  public long assignWaitingSinceMicros(String jobName) {
    throw new SerialTransactionException();
  }

  @Override
  public @Nullable Moves findMoves(JobState job, long key) {
    if (namesWithoutMoves.contains(job.name())) {
      fork.requireSerial();
    }
    if (shared.moveSearches.hasSearch(job.name(), key)) {
      return shared.findMoves(job, key);
    }
    Evaluation.Builder evaluation = MoveSearches.createEvaluation(fork, job);
    fork.runShared(() -> shared.moveSearches.startSearch(job.name(), key, evaluation));
    return evaluation == null ? Moves.NONE : null;
  }

  @Override
  public void forgetMoves(String jobName) {
    namesWithoutMoves.add(jobName);
  }

  @Override
  public void requestPlan(Evaluation.Builder evaluation, Consumer<Plan> onPlan) {
    fork.requireSerial();
  }
}
