package dev.tiller.core.planner;

import dev.tiller.core.planner.VictimBudgets.Budget;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the victims on one worker, for one task of the preempting job at a time. */
final class VictimSelector {
  /** A slot that may be preempted. */
  record Candidate(AssignedSlot slot, int priority, WorkerUsage usage, Budget budget) {}

  /**
   * The victims that free capacity for one task. Ordered from the least to the most disruptive.
   *
   * @param excessCount the victims beyond their jobs' availability budgets, when they were selected
   */
  record Selection(
      VictimSelector selector,
      List<Candidate> victims,
      int highestPriority,
      int excessCount,
      long prioritySum) {
    static final Comparator<Selection> DISRUPTION_ORDER =
        Comparator.comparingInt(Selection::highestPriority)
            .thenComparing(selection -> selection.selector().isDeferred())
            .thenComparingInt(Selection::excessCount)
            .thenComparingInt(selection -> selection.victims().size())
            .thenComparing(selection -> selection.selector().hasEarlierVictims)
            .thenComparingLong(Selection::prioritySum);

    /** Returns whether other selections have since used a budget that this one relies on. */
    boolean isOutdated() {
      return countExcessVictims(victims) > excessCount;
    }
  }

  /** Exceeds every result of {@link #computeCoverage}, which adds at most 1 for each resource. */
  private static final double MAX_COVERAGE = 16;

  private final int workerId;
  private final boolean isDeferred;
  private final boolean hasEarlierVictims;
  private final WorkerUsage demand;
  private final List<Candidate> candidates;
  private WorkerUsage free;

  /** Takes ownership of {@code candidates}. */
  VictimSelector(
      int workerId,
      boolean isDeferred,
      boolean hasEarlierVictims,
      WorkerUsage free,
      WorkerUsage demand,
      List<Candidate> candidates) {
    this.workerId = workerId;
    this.isDeferred = isDeferred;
    this.hasEarlierVictims = hasEarlierVictims;
    this.free = free;
    this.demand = demand;
    this.candidates = candidates;
    candidates.sort(Comparator.comparingInt(Candidate::priority));
  }

  int getWorkerId() {
    return workerId;
  }

  /**
   * Returns whether the job can preempt on the worker only once its earlier victims have exited.
   */
  boolean isDeferred() {
    return isDeferred;
  }

  int getCandidateCount() {
    return candidates.size();
  }

  /**
   * Returns null if no set of candidates frees enough capacity. The highest priority among the
   * victims is the lowest possible, and no victim is redundant. The fewest victims in several
   * dimensions is an NP-hard covering problem, so the count of those beyond their budgets, and then
   * of all, is minimized greedily.
   */
  @Nullable Selection selectVictims() {
    int highestPriority = Integer.MIN_VALUE;
    int eligibleCount = 0;
    WorkerUsage attainable = free;
    while (eligibleCount < candidates.size()
        && (!Fit.coversDemand(attainable, demand)
            || candidates.get(eligibleCount).priority() == highestPriority)) {
      Candidate candidate = candidates.get(eligibleCount++);
      highestPriority = candidate.priority();
      attainable = attainable.plus(candidate.usage());
    }
    if (!Fit.coversDemand(attainable, demand)) {
      return null;
    }
    List<Candidate> eligible = candidates.subList(0, eligibleCount);
    Selection fewest =
        createSelection(coverDemand(eligible, /* prefersBudget= */ false), highestPriority);
    if (fewest.excessCount() == 0) {
      return fewest;
    }
    Selection budgeted =
        createSelection(coverDemand(eligible, /* prefersBudget= */ true), highestPriority);
    return budgeted.excessCount() < fewest.excessCount() ? budgeted : fewest;
  }

  private Selection createSelection(List<Candidate> victims, int highestPriority) {
    long prioritySum = victims.stream().mapToLong(Candidate::priority).sum();
    return new Selection(this, victims, highestPriority, countExcessVictims(victims), prioritySum);
  }

  private static int countExcessVictims(List<Candidate> victims) {
    int count = 0;
    for (Candidate victim : victims) {
      count += --victim.budget().remainingCount < 0 ? 1 : 0;
    }
    restoreBudgets(victims);
    return count;
  }

  private static void restoreBudgets(List<Candidate> victims) {
    victims.forEach(victim -> victim.budget().remainingCount++);
  }

  /** Accounts for the end of the victims and the start of one task. */
  void commitSelection(Selection selection) {
    for (Candidate victim : selection.victims()) {
      free = free.plus(victim.usage());
      victim.budget().remainingCount--;
    }
    candidates.removeAll(selection.victims());
    free = free.minus(demand);
  }

  double computeShortfall() {
    return computeShortfall(free, demand);
  }

  /** Returns the sum of the fractions of {@code demand} that {@code free} lacks. */
  static double computeShortfall(WorkerUsage free, WorkerUsage demand) {
    return computeCoverage(demand.minus(free).max(WorkerUsage.NONE), demand);
  }

  /** With {@code prefersBudget}, it exceeds a budget only once no other victim frees anything. */
  private List<Candidate> coverDemand(List<Candidate> eligible, boolean prefersBudget) {
    List<Candidate> remaining = new ArrayList<>(eligible);
    List<Candidate> victims = new ArrayList<>();
    WorkerUsage available = free;
    while (!Fit.coversDemand(available, demand)) {
      Candidate victim =
          remaining.remove(findBestIndex(remaining, demand.minus(available), prefersBudget));
      victims.add(victim);
      victim.budget().remainingCount--;
      available = available.plus(victim.usage());
    }
    restoreBudgets(victims);
    for (int i = victims.size() - 1; i >= 0; i--) {
      if (Fit.coversDemand(available.minus(victims.get(i).usage()), demand)) {
        available = available.minus(victims.remove(i).usage());
      }
    }
    return victims;
  }

  /**
   * {@code remaining} is in priority order, so a tie goes to the lower priority. Then it goes to
   * the larger budget, which leaves the smaller for a worker that has no other victim.
   */
  private static int findBestIndex(
      List<Candidate> remaining, WorkerUsage shortfall, boolean prefersBudget) {
    int bestIndex = 0;
    double bestScore = 0;
    for (int index = 0; index < remaining.size(); index++) {
      Candidate candidate = remaining.get(index);
      Candidate best = remaining.get(bestIndex);
      double score = computeCoverage(candidate.usage(), shortfall);
      if (prefersBudget && score > 0 && candidate.budget().remainingCount > 0) {
        score += MAX_COVERAGE;
      }
      if (score > bestScore
          || (score == bestScore
              && candidate.priority() == best.priority()
              && candidate.budget().remainingCount > best.budget().remainingCount)) {
        bestIndex = index;
        bestScore = score;
      }
    }
    return bestIndex;
  }

  private static double computeCoverage(WorkerUsage usage, WorkerUsage shortfall) {
    return computeFraction(usage.cpuMillis(), shortfall.cpuMillis())
        + computeFraction(usage.memoryMib(), shortfall.memoryMib())
        + computeFraction(usage.portCount(), shortfall.portCount())
        + Math.min(1, usage.devices().computeMaxRatio(shortfall.devices()));
  }

  private static double computeFraction(int amount, int shortfall) {
    return shortfall <= 0 ? 0 : Math.min(1, (double) amount / shortfall);
  }
}
