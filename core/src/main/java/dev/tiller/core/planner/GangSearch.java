package dev.tiller.core.planner;

import com.google.common.collect.Comparators;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Preemption;
import dev.tiller.core.model.Shortage;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Finds victims or workers to reserve for all tasks of a gang that does not fit, or for none. */
final class GangSearch {
  /** One more task on a worker. {@code shortfall} is 0 if it fits now. */
  private record Choice(int workerId, boolean needsServiceExit, double shortfall) {}

  private static final Comparator<Choice> NEAREST_FIRST =
      Comparator.comparing(Choice::needsServiceExit).thenComparingDouble(Choice::shortfall);

  private final Candidates candidates;
  private final Evaluation evaluation;
  private final WorkerSurvey survey;

  GangSearch(Candidates candidates, WorkerSurvey survey) {
    this.candidates = candidates;
    this.evaluation = candidates.evaluation;
    this.survey = survey;
  }

  /** The controller uses these in place of workers that other plans have filled meanwhile. */
  static void chooseSpareWorkers(Candidates candidates) {
    var groups = new SpreadGroups(candidates, candidates.listWorkers());
    int spareCount = candidates.evaluation.getTaskCount() / 8 + 2;
    while (spareCount > 0 && groups.placeTask(Integer.MAX_VALUE)) {
      spareCount--;
    }
  }

  void completeShortage(Shortage.Builder shortage, PreemptibleCapacities preemptibleCapacities) {
    int missingCount = candidates.getMissingTaskCount();
    shortage.setReason(
        "the gang needs room for all %d tasks at once, and has it for %d; for the others, %s"
            .formatted(
                evaluation.getTaskCount(),
                evaluation.getTaskCount() - missingCount,
                shortage.getReason()));
    // One server can mark a worker as disconnected, so that status must not cause a stop.
    if (evaluation.getAwaitedTaskCount() > 0 || survey.getDisconnectedFitCount() >= missingCount) {
      return;
    }
    var search = new VictimSearch(candidates, preemptibleCapacities);
    List<Preemption> preemptions =
        search.findPreemptions(
            search.addHeldWorkers(survey.getHostIds(), survey.getContendedIds()), missingCount);
    if (preemptions.size() == missingCount) {
      candidates
          .getChosenWorkerIds()
          .forEach(workerId -> shortage.addPreemptionsBuilder().setWorkerId(workerId));
      shortage.addAllPreemptions(preemptions);
    } else if (evaluation.getReservationCount() > 0) {
      shortage.addAllReservableWorkerIds(findReservableWorkers());
    }
  }

  /**
   * Returns a worker for each task, on which it fits once the batch tasks, and if need be the later
   * services, have ended. It gives up if a random sample has less than half its share of those.
   */
  private List<Integer> findReservableWorkers() {
    var hostIds = new IntLinkedOpenHashSet(survey.getHostIds());
    hostIds.addAll(candidates.getChosenWorkerIds());
    var workerIds = new IntArrayList(hostIds);
    List<Choice> choices = new ArrayList<>();
    for (int index = 0; index < workerIds.size(); index++) {
      if (index == ReservationSearch.SAMPLE_SIZE
          && 2L * choices.size() * workerIds.size() < (long) index * evaluation.getTaskCount()) {
        return List.of();
      }
      WorkerState worker = candidates.getWorker(candidates.drawElement(workerIds, index));
      if (worker.worker().getHold().getAwaitedTaskCount() == 0
          && candidates.listEarlierHolds(worker).isEmpty()) {
        addChoices(worker, choices);
      }
    }
    return choices.size() < evaluation.getTaskCount()
        ? List.of()
        : choices.stream()
            .collect(Comparators.least(evaluation.getTaskCount(), NEAREST_FIRST))
            .stream()
            .map(Choice::workerId)
            .toList();
  }

  private void addChoices(WorkerState worker, List<Choice> choices) {
    int count = countAttainableFits(worker, task -> ReservationSearch.isLater(candidates, task));
    int besideServicesCount = count == 0 ? 0 : countAttainableFits(worker, _ -> false);
    WorkerUsage free = Fit.getFreeResources(worker);
    for (int index = 0; index < count; index++) {
      choices.add(
          new Choice(
              worker.id(),
              index >= besideServicesCount,
              VictimSelector.computeShortfall(free, candidates.demand)));
      free = free.minus(candidates.demand);
    }
  }

  private int countAttainableFits(WorkerState worker, Predicate<AssignedSlot> ignored) {
    candidates.meter.addUnits((long) PreemptibleCapacities.UNITS_PER_SLOT * worker.getSlotCount());
    WorkerUsage attainable =
        ReservationSearch.computeAttainableCapacity(
            candidates.state, worker, Ranks.getPriority(evaluation.getRank()), ignored);
    return Math.min(
        Fit.countFits(attainable, candidates.demand),
        candidates.isOnePerWorker ? 1 : evaluation.getTaskCount());
  }
}
