package dev.tiller.core.placement;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.RecentPlacements;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.placement.preemption.PreemptionDeferrals;
import dev.tiller.core.placement.reservation.Claim;
import dev.tiller.core.placement.reservation.Claims;
import dev.tiller.core.placement.search.SearchState;
import dev.tiller.core.placement.search.Searches;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.planner.Occupancies;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the placer knows of a job's slots that wait for workers for one revision. A system job
 * always has one, so that a joining worker is offered to it in its turn. A change of what the tasks
 * need makes a new one.
 */
public final class WaitingJob {
  /** Up to this many slots, the controller reads them itself and needs no planner's snapshot. */
  static final int MAX_LISTED_SLOT_COUNT = 256;

  /** In entries: more than the snapshots of two caught-up planners differ by. */
  static final int MAX_PLANNER_LAG = 64;

  /** A job with more waiting tasks than this is bulk work. */
  static final int BULK_TASK_COUNT = 512;

  private static final int MAX_TASKS_PER_EVALUATION = JobSpecs.MAX_GANG_SIZE;
  private static final int MAX_RECENT_PLACEMENT_COUNT = 3 * MAX_TASKS_PER_EVALUATION;
  private static final int HUGE_TASK_COUNT = 16 * BULK_TASK_COUNT;
  private static final int EVALUATION_WORK = 20;

  /** Orders the two requests of one job. */
  public final long id;

  public final String name;
  public final long rank;
  public final WorkerUsage demand;
  public final boolean isSystemJob;
  public final boolean isGang;
  public final boolean isOnePerWorker;
  public final long createdAtNanos;

  /** The workers that the controller has refused since the job was last found to fit nowhere. */
  public final IntSet conflictingWorkerIds = new IntLinkedOpenHashSet(0);

  /** The workers that the job's last search was to leave out, unless it could not. */
  final IntSet failedWorkerIds = new IntLinkedOpenHashSet(0);

  public WorkerRequest request;

  /**
   * 0 or 1, and differs from that of the job's other request. It is set before the first search.
   */
  int requestIndex;

  int peakTaskCount;

  /** Set while the job is in {@link BlockedJobs}. */
  public BlockedJobs.@Nullable Position position;

  /** The entry in which it entered that index; 0 once no earlier change can have been missed. */
  long unconfirmedSequence;

  /** Written only by {@link Searches}. */
  public SearchState search = SearchState.IDLE;

  /** Set while the job is in {@link Claims}. */
  public @Nullable Claim claim;

  /** A claim has refused one of its tasks at some time. */
  public boolean wasRefused;

  /** The latest search left out the workers that other jobs claim. */
  public boolean excludesClaimedWorkers;

  boolean hasSearchError;
  public boolean usesFaultyWorkers;
  public boolean isUnsatisfiable;

  /** How many tasks each worker gets in this round of offers, and how many offers remain of it. */
  int offerShare;

  int remainingOfferCount;
  long reasonWrittenAtNanos;
  public long reservationAllowedAtNanos;

  /** Set while consecutive plans find undecided capacity that may make victims needless. */
  PreemptionDeferrals.@Nullable Deferral deferral;

  private final ArrayDeque<RecentPlacements> recentPlacements = new ArrayDeque<>(0);
  private int recentPlacementCount;

  WaitingJob(long id, WorkerRequest request, long waitingSinceMicros, long nowNanos) {
    this.id = id;
    JobSpec spec = request.spec();
    this.name = request.jobName();
    this.request = request;
    this.peakTaskCount = request.taskCount();
    this.isSystemJob = spec.getType() == JobType.SYSTEM;
    this.isGang = spec.getGang();
    this.rank = Ranks.createRank(spec.getPriority(), isSystemJob, waitingSinceMicros);
    this.demand = Fit.getDemand(spec.getTask().getResources());
    this.isOnePerWorker =
        isSystemJob || Fit.isOnePerWorker(spec.getPlacement(), spec.getTask().getResources());
    this.createdAtNanos = nowNanos;
    this.reservationAllowedAtNanos = nowNanos;
  }

  boolean hasSameNeeds(JobSpec other) {
    JobSpec spec = request.spec();
    return spec.getPriority() == other.getPriority()
        && isSystemJob == (other.getType() == JobType.SYSTEM)
        && isGang == other.getGang()
        && (!isGang || spec.getCount() == other.getCount())
        && spec.getTask().getResources().equals(other.getTask().getResources())
        && spec.getPlacement().equals(other.getPlacement());
  }

  public int getTaskCount() {
    return request.taskCount();
  }

  public Resources getResources() {
    return request.spec().getTask().getResources();
  }

  public Placement getPlacement() {
    return JobSpecs.getEffectivePlacement(request.spec());
  }

  /** Returns whether a search has left tasks without a worker, so that it gets freed capacity. */
  public boolean isBlocked() {
    return position != null;
  }

  /**
   * Returns the last entry whose changes to workers are all known to {@code plan}. An evaluation
   * lists the workers that the job occupies, and those may be older than the planner's snapshot.
   */
  long getKnownSequence(Plan plan) {
    return isOnePerWorker && !isBlocked() && search instanceof SearchState.Running running
        ? Math.min(plan.getSequence(), running.sequence() - 1)
        : plan.getSequence();
  }

  /** Returns whether a search other than the periodic one is scheduled, or any is running. */
  public boolean awaitsSearch() {
    return switch (search) {
      case SearchState.Idle _ -> false;
      case SearchState.Scheduled scheduled -> !scheduled.isPeriodic();
      case SearchState.Running _ -> true;
    };
  }

  public boolean isBulk() {
    return peakTaskCount > BULK_TASK_COUNT;
  }

  /** Such jobs share one turn of the bulk work, so that they do not slow down smaller ones. */
  public boolean isHuge() {
    return peakTaskCount > HUGE_TASK_COUNT;
  }

  /** A step of the wall clock cannot shorten it below the time that this leader has seen. */
  public long getWaitedNanos(ProposedState proposed) {
    long wallNanos = (proposed.getWallMillis() * 1000 - Ranks.getWaitingSinceMicros(rank)) * 1000;
    return Math.max(wallNanos, proposed.getNowNanos() - createdAtNanos);
  }

  /** Tests everything but the worker's free capacity, its holds and its attributes. */
  public boolean acceptsWorker(ProposedState proposed, WorkerState worker) {
    return acceptsWorker(proposed.getState(), new WorkerTenants(proposed, worker));
  }

  public boolean acceptsWorker(ClusterState state, WorkerTenants tenants) {
    WorkerState worker = tenants.worker;
    if (isSystemJob && worker.isSlotListed(name, worker.id())) {
      return false;
    }
    Resources resources = getResources();
    for (int index = 0; index < resources.getStaticPortsCount(); index++) {
      int port = resources.getStaticPorts(index);
      if (port != 0 && tenants.containsPort(port)) {
        return false;
      }
    }
    if (!Fit.takesBoundTasks(worker)
        || (worker.isCordoned() && !hasBoundSlot(worker))
        || failedWorkerIds.contains(worker.id())
        || (!usesFaultyWorkers && Fit.isFaulty(worker))) {
      return false;
    }
    if (isSystemJob) {
      JobState job = state.findJob(name);
      Slot slot = job == null ? null : job.slots().get(worker.id());
      // The reconciler must see a failure before the slot starts again.
      return slot == null
          || (!slot.hasTask()
              && (slot.getFailureCount() == 0 || request.mayUseWorker().test(worker.id())));
    }
    return (!isOnePerWorker || !tenants.containsJob(name))
        && (getTaskCount() == 0 || request.mayUseWorker().test(worker.id()));
  }

  private boolean hasBoundSlot(WorkerState worker) {
    IntPredicate hasBoundSlot = request.hasBoundSlot();
    return hasBoundSlot != null && hasBoundSlot.test(worker.id());
  }

  /** Returns how many tasks fit in the free capacity that the earlier holds leave. */
  public int countFits(WorkerState worker) {
    return countFits(HoldQueues.getUnheldResources(worker, name, rank));
  }

  public int countFits(WorkerUsage free) {
    int fitCount = Fit.countFits(free, demand);
    return isOnePerWorker ? Math.min(1, fitCount) : fitCount;
  }

  /** Remembers them for planners whose snapshot is older than the entry {@code sequence}. */
  void recordPlacements(long sequence, List<Integer> workerIds) {
    recentPlacements.add(
        RecentPlacements.newBuilder().setSequence(sequence).addAllWorkerIds(workerIds).build());
    recentPlacementCount += workerIds.size();
    while (recentPlacementCount > MAX_RECENT_PLACEMENT_COUNT) {
      recentPlacementCount -= recentPlacements.remove().getWorkerIdsCount();
    }
  }

  /** The recorded placements up to the entry {@code sequence} are not sent any more. */
  void forgetPlacements(long sequence) {
    while (!recentPlacements.isEmpty() && recentPlacements.element().getSequence() <= sequence) {
      recentPlacementCount -= recentPlacements.remove().getWorkerIdsCount();
    }
  }

  /**
   * A task that leaves a worker because it failed there also avoids {@code suspectIds}. So does the
   * only attempt of a batch job's only task. Several tasks would be concentrated on the other
   * workers.
   */
  public Evaluation.Builder createEvaluation(ProposedState proposed, IntSet suspectIds) {
    failedWorkerIds.clear();
    if (!request.failedWorkerIds().isEmpty()) {
      failedWorkerIds.addAll(request.failedWorkerIds());
      failedWorkerIds.addAll(suspectIds);
    }
    Evaluation.Builder evaluation =
        createEvaluation(proposed, name, request.spec(), rank)
            .setKind(isSystemJob ? Evaluation.Kind.SYSTEM_TASKS : Evaluation.Kind.TASKS)
            .setTaskCount(Math.min(getTaskCount(), MAX_TASKS_PER_EVALUATION))
            .addAllAvoidedWorkerIds(request.avoidedWorkerIds())
            .addAllFailedWorkerIds(failedWorkerIds)
            .setRequestIndex(requestIndex)
            .setGang(isGang)
            .setHasVacatedWorker(request.hasVacatedWorker())
            .addAllConflictingWorkerIds(conflictingWorkerIds);
    JobSpec spec = request.spec();
    if (!request.avoidedWorkerIds().isEmpty()
        || (spec.getType() == JobType.BATCH
            && spec.getRestart().getMaxAttempts() == 1
            && spec.getCount() == 1)) {
      evaluation.addAllAvoidedWorkerIds(suspectIds);
    }
    if (!evaluation.hasOccupancy()) {
      evaluation.addAllRecentPlacements(recentPlacements);
    }
    return evaluation;
  }

  public static Evaluation.Builder createEvaluation(
      ProposedState proposed, String jobName, JobSpec spec, long rank) {
    proposed.addWork(EVALUATION_WORK);
    JobState job = proposed.getState().findJob(jobName);
    Evaluation.Builder evaluation =
        Evaluation.newBuilder()
            .setJobName(jobName)
            .setTokenName(job == null ? "" : job.getTokenName())
            .setRank(rank)
            .setResources(spec.getTask().getResources())
            .setPlacement(JobSpecs.getEffectivePlacement(spec))
            .addAllAffinities(spec.getAffinitiesList())
            .setSlotCount((job != null && job.isVisible() ? job.getSpec() : spec).getCount());
    if (job != null && job.slots().size() <= MAX_LISTED_SLOT_COUNT) {
      proposed.addWork(job.slots().size());
      evaluation.setOccupancy(Occupancies.listTasks(job, evaluation.getSlotCount()));
    }
    return evaluation;
  }
}
