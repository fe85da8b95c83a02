package dev.tiller.core.jobs;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.counted.SlotReservations;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.placement.WorkerRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes a job's vacancies to the {@code Placer}. */
final class WorkerRequests {
  private WorkerRequests() {}

  /**
   * Returns null if the job has no vacancy. Slots that volumes pin are requested once no other
   * waits; until then they take those of the offered workers that are theirs. Slots on their last
   * attempt come before those, but after the others, which need not avoid their workers.
   */
  static @Nullable WorkerRequest createRequest(
      ProposedState proposed, JobGoal goal, TrackedJob tracked) {
    SlotTable table = tracked.table;
    if (table.countVacancies() == 0) {
      return null;
    }
    SlotFlag flag = table.getFirstVacancyFlag();
    List<Integer> avoidedWorkerIds = new ArrayList<>();
    List<Integer> failedWorkerIds = new ArrayList<>();
    boolean hasVacatedWorker = false;
    List<String> pinnedWorkerNames = new ArrayList<>();
    int examinedCount = 0;
    for (int index = table.findNext(flag, 0);
        index >= 0 && examinedCount < goal.getVacancyWindow();
        index = table.findNext(flag, index + 1)) {
      examinedCount++;
      Slot slot = goal.job().slots().get(index);
      if (slot != null && goal.isPinned(slot)) {
        pinnedWorkerNames.add(slot.getVolume().getWorkerName());
      } else if (slot != null && goal.isAvoidingWorker(slot)) {
        (goal.isOnLastAttempt(slot) ? failedWorkerIds : avoidedWorkerIds)
            .add(slot.getLastEnd().getWorkerId());
      } else if (slot != null && slot.getLastEnd().getReason() == StopReason.UPDATED) {
        hasVacatedWorker = true;
      }
    }
    proposed.addWork(examinedCount / 4 + pinnedWorkerNames.size());
    JobSpec spec = goal.getVacancyVersion(flag).getSpec();
    boolean isPinned = pinnedWorkerNames.size() == examinedCount;
    int taskCount = table.getCount(flag) - pinnedWorkerNames.size();
    if (pinnedWorkerNames.size() + failedWorkerIds.size() < examinedCount) {
      taskCount -= failedWorkerIds.size();
      failedWorkerIds.clear();
    }
    var reservations = new SlotReservations(proposed, goal, tracked);
    if (!isPinned) {
      avoidedWorkerIds.addAll(reservations.listWorkersOfRemovedSlots(spec));
    }

    return new WorkerRequest(
        goal.job().name(),
        isPinned ? constrainToWorkers(spec, pinnedWorkerNames) : spec,
        isPinned ? examinedCount : taskCount,
        avoidedWorkerIds,
        failedWorkerIds,
        hasVacatedWorker,
        isPinned,
        goal.strategy().hasSlotPerWorker()
            ? workerId -> table.hasFlag(workerId, flag)
            : workerId -> isPinned || reservations.acceptsWorker(workerId, spec),
        isPinned ? "" : reservations.describeReservations());
  }

  private static JobSpec constrainToWorkers(JobSpec spec, List<String> workerNames) {
    JobSpec.Builder constrained = spec.toBuilder();
    constrained
        .getPlacementBuilder()
        .addConstraints(
            0,
            Constraint.newBuilder()
                .setAttribute("name")
                .setOperator(Constraint.Operator.IN)
                .addAllValues(workerNames.stream().distinct().toList()));
    return constrained.build();
  }
}
