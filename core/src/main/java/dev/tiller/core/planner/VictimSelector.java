package dev.tiller.core.planner;

import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the victims on one worker, for one task of the preempting job at a time. */
final class VictimSelector {
  /** A slot that may be preempted. */
  record Candidate(AssignedSlot slot, int priority, WorkerUsage usage) {}

  /** The victims that free capacity for one task. Ordered from the least to the most disruptive. */
  record Selection(
      VictimSelector selector, List<Candidate> victims, int highestPriority, long prioritySum) {
    static final Comparator<Selection> DISRUPTION_ORDER =
        Comparator.comparingInt(Selection::highestPriority)
            .thenComparing(selection -> selection.selector().isDeferred())
            .thenComparingInt(selection -> selection.victims().size())
            .thenComparing(selection -> selection.selector().hasEarlierVictims)
            .thenComparingLong(Selection::prioritySum);
  }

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
   * dimensions is an NP-hard covering problem, so the count is minimized greedily.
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
    List<Candidate> victims = coverDemand(new ArrayList<>(candidates.subList(0, eligibleCount)));
    long prioritySum = victims.stream().mapToLong(Candidate::priority).sum();
    return new Selection(this, victims, highestPriority, prioritySum);
  }

  /** Accounts for the end of the victims and the start of one task. */
  void commitSelection(Selection selection) {
    for (Candidate victim : selection.victims()) {
      free = free.plus(victim.usage());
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

  private List<Candidate> coverDemand(List<Candidate> remaining) {
    List<Candidate> victims = new ArrayList<>();
    WorkerUsage available = free;
    while (!Fit.coversDemand(available, demand)) {
      WorkerUsage shortfall = demand.minus(available);
      int bestIndex = 0;
      double bestCoverage = 0;
      for (int i = 0; i < remaining.size(); i++) {
        double coverage = computeCoverage(remaining.get(i).usage(), shortfall);
        // The list is in priority order, so a tie goes to the lower priority.
        if (coverage > bestCoverage) {
          bestIndex = i;
          bestCoverage = coverage;
        }
      }
      victims.add(remaining.remove(bestIndex));
      available = available.plus(victims.getLast().usage());
    }
    for (int i = victims.size() - 1; i >= 0; i--) {
      if (Fit.coversDemand(available.minus(victims.get(i).usage()), demand)) {
        available = available.minus(victims.remove(i).usage());
      }
    }
    return victims;
  }

  private static double computeCoverage(WorkerUsage usage, WorkerUsage shortfall) {
    return computeFraction(usage.cpuMillis(), shortfall.cpuMillis())
        + computeFraction(usage.memoryMib(), shortfall.memoryMib())
        + computeFraction(usage.portCount(), shortfall.portCount());
  }

  private static double computeFraction(int amount, int shortfall) {
    return shortfall <= 0 ? 0 : Math.min(1, (double) amount / shortfall);
  }
}
