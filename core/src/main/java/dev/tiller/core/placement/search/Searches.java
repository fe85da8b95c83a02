package dev.tiller.core.placement.search;

import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import dev.tiller.core.placement.FaultyWorkers;
import dev.tiller.core.placement.PlacementQueue;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.reservation.QueuedPlan;
import dev.tiller.core.placement.reservation.ReservationLedger;
import dev.tiller.core.placement.search.SearchState.Running;
import dev.tiller.core.placement.search.SearchState.Scheduled;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives waiting jobs to planners, now or later. It makes every change of a {@link SearchState}. */
public final class Searches {
  private static final Comparator<WaitingJob> DUE_ORDER =
      Comparator.comparingLong(Searches::getDueNanos)
          .thenComparing(job -> job.name)
          .thenComparingLong(job -> job.id);

  private final ProposedState proposed;
  private final EvaluationDispatcher dispatcher;
  private final WorkQueue work;
  private final EarlyPlans earlyPlans;
  private final ReservationLedger ledger;
  private final FaultyWorkers faultyWorkers;
  private final ControllerCounters counters;
  private final NavigableSet<WaitingJob> periodicJobs = new TreeSet<>(DUE_ORDER);
  private final NavigableSet<WaitingJob> otherJobs = new TreeSet<>(DUE_ORDER);

  /** See {@link PlacementQueue#setUrgentJob}. */
  public @Nullable String urgentJobName;

  public Searches(
      ProposedState proposed,
      EvaluationDispatcher dispatcher,
      WorkQueue work,
      EarlyPlans earlyPlans,
      ReservationLedger ledger,
      FaultyWorkers faultyWorkers,
      ControllerCounters counters) {
    this.proposed = proposed;
    this.dispatcher = dispatcher;
    this.work = work;
    this.earlyPlans = earlyPlans;
    this.ledger = ledger;
    this.faultyWorkers = faultyWorkers;
    this.counters = counters;
  }

  /** Starts a search at once, or else as soon as the running one has finished. */
  public void renewSearch(WaitingJob job) {
    if (!markOutdated(job)) {
      startSearch(job, false);
    }
  }

  /** Like {@link #renewSearch}, but leaves the start to a later step. */
  public void requestSearch(WaitingJob job) {
    boolean isDue =
        job.search instanceof Scheduled(long dueNanos, boolean isPeriodic)
            && !isPeriodic
            && dueNanos <= proposed.getNowNanos();
    if (!markOutdated(job) && !isDue) {
      setState(job, new Scheduled(proposed.getNowNanos(), false));
    }
  }

  private boolean markOutdated(WaitingJob job) {
    if (job.search instanceof Running(long evaluationId, long sequence, _)) {
      setState(job, new Running(evaluationId, sequence, true));
      return true;
    }
    return false;
  }

  /** Returns false if no search of that kind is due. */
  public boolean startDueSearch(boolean isPeriodic) {
    NavigableSet<WaitingJob> jobs = getScheduledJobs(isPeriodic);
    if (jobs.isEmpty() || getDueNanos(jobs.first()) > proposed.getNowNanos()) {
      return false;
    }
    startSearch(jobs.first(), isPeriodic);
    return true;
  }

  /** No search may be running for the job. */
  public void startSearch(WaitingJob job, boolean mayWait) {
    boolean isUrgent = job.name.equals(urgentJobName);
    boolean background = mayWait && !isUrgent;
    Evaluation.Builder evaluation =
        job.createEvaluation(proposed, faultyWorkers.getSuspectIds())
            .setBackground(background || job.isHuge())
            .setAwaitedTaskCount(ledger.countAwaitedTasks(job))
            .setReservationCount(ledger.starvation.countAllowedReservations(job));
    job.excludesClaimedWorkers = ledger.claimChecks.prepareSearch(job, evaluation);
    boolean hasConflicts = !job.conflictingWorkerIds.isEmpty();
    counters.repeatedEvaluations.add(hasConflicts ? 1 : 0);
    int priority = work.getRunningPriority();
    Consumer<Plan> onPlan =
        plan -> work.addItem(job.name, new QueuedPlan(job, plan, background, priority));
    Plan answer = earlyPlans.takePlan(evaluation);
    long evaluationId;
    if (answer == null) {
      evaluationId =
          dispatcher.dispatchEvaluation(
              evaluation, /* prefersLocal= */ (hasConflicts || isUrgent) && !job.isBulk(), onPlan);
    } else {
      counters.earlyPlans.increment();
      evaluationId = dispatcher.createEvaluationId();
      onPlan.accept(answer.toBuilder().setEvaluationId(evaluationId).build());
    }
    setState(job, new Running(evaluationId, proposed.getSequence(), false));
  }

  /** Returns whether {@code plan} answers the job's running search. */
  public static boolean isAwaited(WaitingJob job, Plan plan) {
    return job.search instanceof Running running
        && running.evaluationId() == plan.getEvaluationId();
  }

  /** Ends the running search, whose plan has been applied. */
  public void finishSearch(WaitingJob job, NextSearch next) {
    if (next.equals(NextSearch.NOW) || (job.search instanceof Running run && run.isOutdated())) {
      startSearch(job, false);
    } else if (next.equals(NextSearch.NEVER)) {
      setState(job, SearchState.IDLE);
    } else {
      setState(job, new Scheduled(proposed.getNowNanos() + next.delayNanos(), next.isPeriodic()));
    }
    if (!job.awaitsSearch() && !job.isGang) {
      ledger.holds.requestChecks(job.name);
    }
  }

  public void cancelSearch(WaitingJob job) {
    if (job.search instanceof Running running) {
      dispatcher.cancelEvaluation(running.evaluationId());
    }
    setState(job, SearchState.IDLE);
  }

  private void setState(WaitingJob job, SearchState state) {
    if (job.search instanceof Scheduled old) {
      getScheduledJobs(old.isPeriodic()).remove(job);
    }
    job.search = state;
    if (state instanceof Scheduled scheduled) {
      getScheduledJobs(scheduled.isPeriodic()).add(job);
    }
  }

  private NavigableSet<WaitingJob> getScheduledJobs(boolean isPeriodic) {
    return isPeriodic ? periodicJobs : otherJobs;
  }

  private static long getDueNanos(WaitingJob job) {
    return ((Scheduled) job.search).dueNanos();
  }
}
