package dev.tiller.core.planner;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Shortage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** The search for the workers of one evaluation's tasks. */
final class PlanSearch {
  private final Candidates candidates;
  private final Evaluation evaluation;
  private final PreemptibleCapacities preemptibleCapacities;
  private final Shortage.Builder shortage = Shortage.newBuilder();

  PlanSearch(Candidates candidates, PreemptibleCapacities preemptibleCapacities) {
    this.candidates = candidates;
    this.evaluation = candidates.evaluation;
    this.preemptibleCapacities = preemptibleCapacities;
  }

  /** Call it once, after {@link #placeTasks} unless the tasks are a system job's. */
  Plan.Builder completePlan(Plan.Builder plan) {
    if (evaluation.getKind() == Evaluation.Kind.SYSTEM_TASKS) {
      placeSystemTasks();
      // The planner does not know which of the workers' slots wait, so the controller chooses.
      int taskCount = evaluation.getTaskCount() == 0 ? 0 : VictimSearch.MAX_WORKER_COUNT;
      plan.setShortage(describeShortage(new WorkerSurvey(candidates), taskCount));
    } else if (candidates.getMissingTaskCount() > 0) {
      WorkerSurvey survey = new WorkerSurvey(candidates);
      boolean needsFaultyWorkers = survey.needsFaultyWorkers();
      if (needsFaultyWorkers || survey.needsFailedWorkers() || wouldPreemptNeedlessly(survey)) {
        relaxExclusions(needsFaultyWorkers);
        placeTasks();
        survey = new WorkerSurvey(candidates);
      }
      if (candidates.getMissingTaskCount() > 0 && evaluation.getGang()) {
        new GangSearch(candidates, survey)
            .completeShortage(describeShortage(survey, 0), preemptibleCapacities);
        return plan.setShortage(shortage);
      } else if (candidates.getMissingTaskCount() > 0) {
        // One faulty server can mark any worker as disconnected, so that status must not cause a
        // stop; only a majority can mark it as down.
        int taskCount =
            candidates.getMissingTaskCount()
                - evaluation.getAwaitedTaskCount()
                - survey.getDisconnectedFitCount();
        plan.setShortage(describeShortage(survey, taskCount));
      }
    }
    if (evaluation.getGang()) {
      GangSearch.chooseSpareWorkers(candidates);
    }
    IntList workerIds = candidates.getChosenWorkerIds();
    for (int i = 0; i < workerIds.size(); i++) {
      plan.addWorkerIds(workerIds.getInt(i));
    }
    return plan;
  }

  /** Avoiding a worker is a preference, for which no other job's task is stopped. */
  private boolean wouldPreemptNeedlessly(WorkerSurvey survey) {
    return survey.fitsFailedWorker()
        && new VictimSearch(candidates, preemptibleCapacities)
            .findPreemptions(survey.getHostIds(), candidates.getMissingTaskCount()).stream()
                .anyMatch(preemption -> preemption.getVictimTaskIdsCount() > 0);
  }

  private void relaxExclusions(boolean usesFaultyWorkers) {
    shortage.setUsesFailedWorkers(true).setUsesFaultyWorkers(usesFaultyWorkers);
    candidates.allowFailedWorkers();
    if (usesFaultyWorkers) {
      candidates.allowFaultyWorkers();
    }
  }

  private void placeSystemTasks() {
    candidates.allowAvoidedWorkers();
    relaxExclusions(true);
    IntArrayList workerIds = candidates.listWorkers();
    for (int i = 0; i < workerIds.size() && evaluation.getTaskCount() > 0; i++) {
      if (candidates.isEligible(workerIds.getInt(i))) {
        candidates.chooseWorker(workerIds.getInt(i));
      }
    }
  }

  /**
   * Returns whether every task has a worker. One server can mark any worker as unresponsive, so
   * such a worker is the last choice, and is never excluded.
   */
  boolean placeTasks() {
    candidates.setUnresponsiveWorkersAllowed(false);
    boolean complete = fillGroups();
    candidates.allowAvoidedWorkers();
    complete = complete || (evaluation.getAvoidedWorkerIdsCount() > 0 && fillGroups());
    candidates.setUnresponsiveWorkersAllowed(true);
    return complete || (candidates.capacities.hasUnresponsiveWorker() && fillGroups());
  }

  private boolean fillGroups() {
    var groups = new SpreadGroups(candidates, candidates.listWorkers());
    while (candidates.getMissingTaskCount() > 0) {
      if (!groups.placeTask(Integer.MAX_VALUE)) {
        return false;
      }
    }
    return true;
  }

  private Shortage.Builder describeShortage(WorkerSurvey survey, int victimTaskCount) {
    shortage
        .setReason(survey.formatReason())
        .setMatchingWorkers(ByteString.copyFrom(survey.getMatchingWorkers().toByteArray()))
        .setUnsatisfiable(survey.isUnsatisfiable());
    if (victimTaskCount > 0) {
      var search = new VictimSearch(candidates, preemptibleCapacities);
      shortage.addAllPreemptions(
          search.findPreemptions(
              search.addHeldWorkers(survey.getHostIds(), survey.getContendedIds()),
              victimTaskCount));
      shortage.setContended(
          shortage.getPreemptionsCount() < victimTaskCount
              && search.hasVictims(survey.getContendedIds()));
    }
    if (victimTaskCount > 0 && shortage.getPreemptionsCount() == 0) {
      shortage.addAllReservableWorkerIds(
          ReservationSearch.findWorkers(candidates, survey.getHostIds()));
    }
    return shortage;
  }
}
