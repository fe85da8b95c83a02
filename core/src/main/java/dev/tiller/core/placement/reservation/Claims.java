package dev.tiller.core.placement.reservation;

import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.Placement;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.WorkerTenants;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The capacity that is kept for the jobs that are placed as bulk work, so that a job of a later
 * rank cannot take it by being faster. A system job claims one task on each worker that it has yet
 * to visit. A large job claims a number of tasks on any of its workers. {@link ClaimChecks} tests
 * new tasks against them. journal/capacity-claims.md has the reasons.
 */
public final class Claims {
  /** Bounds the work of one check. A further job gets its claim once another has ended. */
  private static final int MAX_CLAIM_COUNT = 64;

  private static final int WORKERS_PER_SURVEY_BATCH = 16;
  private static final int WORK_PER_SURVEY_STEP = Work.MILLISECOND / 4;

  /** To test one task against one claim. */
  private static final int WORK_PER_CHECK = 2;

  /** To add a refusal, and later to remove it. */
  private static final int WORK_PER_REFUSAL = 20;

  private static final int LOWERED_COUNTS_PER_UNIT = 8;

  /** The next step of a survey that refused jobs wait for. */
  public record QueuedSurvey(Claim claim) implements PlacementStep {
    private enum Kind {
      SURVEY
    }

    @Override
    public Enum<?> getKind() {
      return Kind.SURVEY;
    }

    @Override
    public boolean isBulk() {
      return false;
    }
  }

  private final ProposedState proposed;
  private final WorkQueue work;
  private final Consumer<Claim> onReleased;
  private final List<Claim> claims = new ArrayList<>();
  private int workerIdLimit;

  /** {@code onReleased} gets each claim that ends or is scaled down after it has refused a task. */
  Claims(ProposedState proposed, WorkQueue work, Consumer<Claim> onReleased) {
    this.proposed = proposed;
    this.work = work;
    this.onReleased = onReleased;
  }

  /** Returns the claims in the order of their ranks. The caller must not change the list. */
  List<Claim> getClaims() {
    return claims;
  }

  /** Claims capacity for {@code taskCount} tasks, or with 0 ends the job's claim. */
  public void setClaim(WaitingJob job, int taskCount) {
    if (taskCount > 0) {
      addClaim(job);
    }
    Claim claim = job.claim;
    if (claim == null) {
      return;
    }
    work.chargeJob(job.name, claim.unchargedChangeCount / LOWERED_COUNTS_PER_UNIT);
    claim.unchargedChangeCount %= LOWERED_COUNTS_PER_UNIT;
    if ((claim.taskCount == 0) != (taskCount == 0)) {
      restartSurveysAfter(job);
    }
    JobState state = proposed.getState().findVisibleJob(job.name);
    int slotCount = state == null ? 0 : state.getSpec().getCount();
    boolean isScaledDown = slotCount < claim.slotCount;
    claim.slotCount = slotCount;
    claim.taskCount = taskCount;
    if (taskCount == 0) {
      job.claim = null;
      claims.remove(claim);
    }
    if ((taskCount == 0 || isScaledDown) && !claim.refusedJobNames.isEmpty()) {
      onReleased.accept(claim);
    }
  }

  /** Adds a claim without a count, which suffices for a system job on a few workers. */
  public void addClaim(WaitingJob job) {
    if (job.claim == null && claims.size() < MAX_CLAIM_COUNT) {
      job.claim = new Claim(proposed, job, getMatches(job.getPlacement()));
      claims.add(job.claim);
      claims.sort(Comparator.comparingLong(claim -> claim.job.rank));
    }
  }

  private WorkerMatches getMatches(Placement placement) {
    for (Claim claim : claims) {
      // A message caches its hash code.
      Placement other = claim.matches.placement;
      if (other.hashCode() == placement.hashCode() && other.equals(placement)) {
        return claim.matches;
      }
    }
    return new WorkerMatches(proposed, placement);
  }

  /** The claim's flow pays, as for the claim's other upkeep. */
  void putRefusal(Claim claim, ClaimConflictIndex.Refusal refusal) {
    claim.conflicts.putRefusal(refusal);
    proposed.addWork(WORK_PER_REFUSAL);
    work.transferCost(claim.job.name, WORK_PER_REFUSAL);
  }

  /** Forgets the job, which has stopped waiting: its claim, and its refusals by other claims. */
  void removeJob(WaitingJob job) {
    setClaim(job, 0);
    for (int index = 0; job.wasRefused && index < claims.size(); index++) {
      claims.get(index).conflicts.removeRefusal(job);
    }
  }

  /** A survey leaves out the capacity that system jobs of an earlier rank claim. */
  private void restartSurveysAfter(WaitingJob job) {
    for (Claim claim : claims) {
      if (job.isSystemJob && claim.job.rank > job.rank) {
        claim.fits.restartSurvey();
      }
    }
  }

  boolean hasClaimBefore(long rank) {
    return !claims.isEmpty() && claims.getFirst().job.rank < rank;
  }

  /** Returns the most work of checking a task of {@code job} on the worker, apart from surveys. */
  public int estimateCheck(WaitingJob job, int workerId) {
    int work = 0;
    for (int index = 0; index < claims.size() && claims.get(index).job.rank < job.rank; index++) {
      Claim claim = claims.get(index);
      boolean mayRecordRefusal = job.claim == null && !claim.job.isSystemJob;
      work +=
          WORK_PER_CHECK
              + claim.matches.estimateMatch(workerId)
              + (mayRecordRefusal ? WORK_PER_REFUSAL : 0);
    }
    return work;
  }

  /**
   * Only lowers the worker's counts, by arithmetic. A survey makes them exact when that matters.
   */
  @SuppressWarnings("ReferenceEquality")
  void recordChange(
      int workerId, @Nullable WorkerState old, @Nullable WorkerState worker, boolean hasNewInfo) {
    workerIdLimit = Math.max(workerIdLimit, workerId + 1);
    if (claims.isEmpty()) {
      return;
    }
    proposed.addWork(claims.size() / LOWERED_COUNTS_PER_UNIT);
    WorkerUsage added =
        old != null && worker != null && old.worker() == worker.worker()
            ? worker.usage().minus(old.usage())
            : null;
    boolean hasSameUsage = WorkerUsage.NONE.equals(added);
    // Freed capacity may admit an earlier system task, which takes more than was freed.
    boolean mayAdmitSystemTask = false;
    for (Claim claim : claims) {
      claim.unchargedChangeCount++;
      if (hasNewInfo) {
        claim.matches.forgetMatch(workerId);
      }
      if (added == null || claim.job.isOnePerWorker || mayAdmitSystemTask) {
        claim.fits.lowerCount(workerId, Integer.MAX_VALUE);
      } else if (!hasSameUsage) {
        claim.fits.lowerCount(workerId, claim.countMaxLostFits(added));
      }
      mayAdmitSystemTask |= claim.job.isSystemJob && added != null && added.hasNegativeAmount();
    }
  }

  static WorkerUsage subtractSystemTask(WorkerUsage free, Claim claim, int fitCount) {
    return claim.job.isSystemJob && fitCount > 0 ? free.minus(claim.job.demand) : free;
  }

  boolean isSurveyComplete(Claim claim) {
    return claim.fits.isComplete(workerIdLimit);
  }

  /** Lets the claim's flow continue the survey in its turn, unless that is complete. */
  void queueSurvey(Claim claim) {
    if (!claim.isSurveyQueued && !isSurveyComplete(claim)) {
      claim.isSurveyQueued = true;
      work.addItem(claim.job.name, new QueuedSurvey(claim));
    }
  }

  public void runSurveyStep(QueuedSurvey step) {
    Claim claim = step.claim();
    claim.isSurveyQueued = false;
    if (claim.job.claim == claim && !claim.conflicts.isEmpty()) {
      advanceSurveyUntil(claim, proposed.getWork() + WORK_PER_SURVEY_STEP);
    }
  }

  /** Returns whether the survey is complete by {@code workLimit}. */
  boolean advanceSurveyUntil(Claim claim, long workLimit) {
    while (!isSurveyComplete(claim) && proposed.getWork() < workLimit) {
      advanceSurvey(claim);
    }
    return isSurveyComplete(claim);
  }

  /** Surveys a few workers. The claim's flow pays, whichever job needs it. */
  void advanceSurvey(Claim claim) {
    long startWork = proposed.getWork();
    for (int count = 0; count < WORKERS_PER_SURVEY_BATCH && !isSurveyComplete(claim); count++) {
      proposed.addWork(1);
      int workerId = claim.fits.selectInexactWorker(workerIdLimit);
      WorkerState worker = proposed.getState().findWorker(workerId);
      claim.fits.setExactCount(workerId, worker == null ? 0 : countUnclaimedFits(claim, worker));
    }
    work.transferCost(claim.job.name, proposed.getWork() - startWork);
  }

  private int countUnclaimedFits(Claim claim, WorkerState worker) {
    var tenants = new WorkerTenants(proposed, worker);
    WorkerUsage free = Fit.getFreeResources(worker);
    for (int index = 0; claims.get(index).job.rank < claim.job.rank; index++) {
      Claim earlier = claims.get(index);
      if (earlier.job.isSystemJob) {
        proposed.addWork(1);
        free = subtractSystemTask(free, earlier, earlier.countFits(tenants, free));
      }
    }
    return claim.countFits(tenants, free);
  }
}
