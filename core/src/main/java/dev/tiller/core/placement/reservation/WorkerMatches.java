package dev.tiller.core.placement.reservation;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.Placement;
import dev.tiller.core.state.WorkerState;
import java.util.BitSet;

/** Caches which workers match one placement. Claims with equal placements share an instance. */
final class WorkerMatches {
  /** Building the rules and loading a worker's attributes, beyond the comparisons. */
  private static final int RULE_SETUP_WORK = 6;

  final Placement placement;

  private final ProposedState proposed;
  private final int matchWork;
  private final BitSet testedWorkerIds = new BitSet();
  private final BitSet matchingWorkerIds = new BitSet();

  WorkerMatches(ProposedState proposed, Placement placement) {
    this.proposed = proposed;
    this.placement = placement;
    boolean hasRules = placement.getConstraintsCount() + placement.getDatacentersCount() > 0;
    this.matchWork = hasRules ? RULE_SETUP_WORK + Work.estimateMatch(placement) : 0;
  }

  boolean matchesWorker(WorkerState worker) {
    if (!testedWorkerIds.get(worker.id())) {
      proposed.addWork(matchWork);
      testedWorkerIds.set(worker.id());
      matchingWorkerIds.set(worker.id(), Work.mayMatchPlacement(proposed, worker, placement));
    }
    return matchingWorkerIds.get(worker.id());
  }

  int estimateMatch(int workerId) {
    return testedWorkerIds.get(workerId) ? 0 : matchWork;
  }

  void forgetMatch(int workerId) {
    testedWorkerIds.clear(workerId);
  }
}
